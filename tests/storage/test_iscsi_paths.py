"""Daemons with several iSCSI paths, and with CHAP, on our SAN."""

import collections
import contextlib
import functools
import itertools
import multiprocessing
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from relay import Relay
from storage_support import atsfs, succeed

from lab import Host
from processes import wait_until
from san import San

MIB = 1 << 20


class Load:
    """Writers that overwrite and grow, read back what they wrote, and must see no error."""

    WRITERS, PLACES = 8, 16

    def __init__(self, directory):
        # In processes of their own: one that has files open on a stalled mount cannot start the
        # program that would end the stall.
        self.writes = multiprocessing.RawArray("q", self.WRITERS)
        self._stopping = multiprocessing.RawValue("b", False)
        self._writers = [
            multiprocessing.Process(target=self._write, args=(directory / f"{writer}.raw", writer))
            for writer in range(self.WRITERS)]
        for writer in self._writers:
            writer.start()

    @classmethod
    def content(cls, number):
        return number.to_bytes(8, "big") * (512 if number % 5 else 40960)

    def _write(self, path, writer):
        with open(path, "w+b", buffering=0) as image:
            for number in itertools.takewhile(lambda _: not self._stopping.value, itertools.count()):
                data, offset = self.content(number), number % self.PLACES * MIB
                os.pwrite(image.fileno(), data, offset)
                if number % 3 == 0:
                    os.fsync(image.fileno())
                assert os.pread(image.fileno(), len(data), offset) == data
                self.writes[writer] = number + 1
                time.sleep(0.005)
            os.fsync(image.fileno())

    def wait_for_progress(self):
        goals = [writes + 20 for writes in self.writes]

        def advanced():
            assert all(writer.is_alive() for writer in self._writers), "a writer met an error"
            return all(writes >= goal for writes, goal in zip(self.writes, goals))

        wait_until(advanced, "every writer to go on")

    def stop(self):
        self._stopping.value = True

    def verify(self, directory):
        self.stop()
        for writer, process in enumerate(self._writers):
            process.join(60)
            assert process.exitcode == 0
            with open(directory / f"{writer}.raw", "rb", buffering=0) as image:
                for number in range(self.writes[writer] - self.PLACES, self.writes[writer]):
                    data = self.content(number)
                    assert os.pread(image.fileno(), len(data), number % self.PLACES * MIB) == data


@pytest.fixture
def make_lab(make_lab):
    """No host here needs the other, so under the default window a silence would go unpunished."""
    return functools.partial(make_lab, stale_window="15s")


@contextlib.contextmanager
def loaded(lab):
    """On leaving, another host must read what the first wrote, and nobody has been fenced."""
    load = Load(lab.hosts[0].mount)
    try:
        load.wait_for_progress()
        yield load
        load.wait_for_progress()
        load.verify(lab.hosts[1].mount)
    finally:
        load.stop()
    assert [host.state()["rejoins"] for host in lab.hosts] == [0, 0]
    lab.stop_hosts()
    lab.check()


def wait_for_paths(host, usable):
    wait_until(lambda: [path["usable"] for path in host.state()["paths"]] == usable,
               f"the paths to be {usable}")


def test_load_is_spread_and_outlives_the_failure_of_each_path(make_lab):
    lab = make_lab(hosts=2, latency="100us-2ms", san_options={"portals": 2})
    with loaded(lab) as load:
        writes = collections.Counter(event["portal"] for event in lab.san.audit()
                                     if event.get("host") == "h0" and event.get("op") == "write")
        assert min(writes[1], writes[2]) > writes.total() / 4

        for kind, portal, usable in [("cut-off", 1, [False, True]), ("stall", 2, [True, False])]:
            fault = lab.san.fault(kind, host="h0", portal=portal)
            wait_for_paths(lab.hosts[0], usable)
            load.wait_for_progress()
            lab.san.clear(fault)
            wait_for_paths(lab.hosts[0], [True, True])


def portals_written_through(lab, load):
    """By h0 from now on. What it had sent already has ended once every writer has gone on."""
    load.wait_for_progress()
    earlier = len(list(lab.san.audit()))
    load.wait_for_progress()
    return {event["portal"] for event in list(lab.san.audit())[earlier:]
            if event.get("host") == "h0" and event.get("op") == "write"}


def wait_for_states(host, *states):
    wait_until(lambda: [path["state"] for path in host.state()["paths"]] == list(states),
               f"the paths to be {states}")


def test_ports_are_followed_through_failover_and_failback(make_lab):
    lab = make_lab(hosts=2, san_options={"portals": 2, "alua": "announced"})
    host = lab.hosts[0]
    with loaded(lab) as load:
        for portal, state in [(1, "standby"), (2, "unavailable"), (1, "non-optimised")]:
            lab.san.clear()
            lab.san.fault("transitioning", seconds=0.3)
            lab.san.fault(state, portal=portal)
            wait_for_states(host, *[state if each == portal else "optimised" for each in (1, 2)])
            assert portals_written_through(lab, load) == {3 - portal}
            status = lab.atsfs("status", host.mount, check=False).stdout
            assert f"{lab.san.urls[portal - 1]}: {state}" in status
            assert ("this host's path" in status) == (state == "unavailable")
        assert "is down" not in host.log.read_text()


def test_a_slow_path_is_avoided_and_reported(make_lab):
    lab = make_lab(hosts=2, san_options={"portals": 2})
    host = lab.hosts[0]
    with loaded(lab) as load:
        lab.san.fault("slow", host="h0", portal=1, delay="500ms")
        wait_until(lambda: [path["in_use"] for path in host.state()["paths"]] == [False, True],
                   "the slow path to be avoided")
        assert portals_written_through(lab, load) == {2}
        assert "path_avoided" in [each["code"] for each in lab.json("status", host.mount)["warnings"]]
        assert f"path {lab.san.urls[0]} is slow, and is avoided" in host.log.read_text()
        lab.san.clear()


def test_a_write_stranded_on_a_dead_path_never_lands(make_lab):
    lab = make_lab(hosts=2, san_options={"portals": 2})
    with loaded(lab) as load:
        lab.san.fault("stall", host="h0", portal=1, op="write", count=3)
        stranded = lab.san.wait_until_held(3)
        cut = lab.san.fault("cut-off", host="h0", portal=1)
        load.wait_for_progress()
        seen = max(event["seq"] for event in lab.san.audit())
        for command in stranded:
            lab.san.release(command)

        def late():
            events = [event for event in lab.san.audit() if event["seq"] > seen
                      and (event.get("host"), event.get("portal"), event.get("op")) == ("h0", 1, "write")]
            return len(events) == 3 and events

        assert [event["event"] for event in wait_until(late, "the stranded writes")] == ["refused"] * 3
        lab.san.clear(cut)
        wait_for_paths(lab.hosts[0], [True, True])


def test_every_path_down_for_90_seconds_costs_only_time(make_lab):
    lab = make_lab(hosts=2, san_options={"portals": 2})
    with loaded(lab):
        lab.san.fault("power-cut", lose="everything", seconds=90)
        wait_for_paths(lab.hosts[0], [False, False])
        time.sleep(88)
        wait_for_paths(lab.hosts[0], [True, True])


def test_a_restart_of_the_array_costs_only_time(make_lab):
    lab = make_lab(hosts=2)
    with loaded(lab) as load:
        for _ in range(3):
            lab.san.restart()
            load.wait_for_progress()


def test_a_host_logs_in_again_under_the_same_identity(make_lab):
    lab = make_lab(hosts=1)

    def is_back():
        logins = [event["isid"] for event in lab.san.audit()
                  if event["event"] == "login" and event["host"] == "h0"]
        return len(logins) >= 8 and set(logins[4:]) == set(logins[:4]) and len(set(logins)) == 4

    lab.san.fault("drop", host="h0")
    wait_until(is_back, "a second login of each session", 60)


@pytest.mark.parametrize("removed_guard", ["", "login_stays_in_its_portal_group"])
def test_a_login_at_another_portal_group_proves_no_old_write_dead(make_lab, removed_guard):
    """The address moves to the array's other port, as one may at a failover. With timed fencing
    there is no key whose absence would give that away."""
    lab = make_lab(hosts=0, san_options={"portals": 2}, cache="protected", grace="60s", stale_window="60s",
                   format_options=["--fencing", "timed", "--max-io-delay", "60s", "--new-lun"],
                   bin_directory=Path(__file__).parents[2] / "build-hooks" / "bin")
    first, second = (urlsplit(url).port for url in lab.san.urls)
    with contextlib.closing(Relay(first)) as relay, ThreadPoolExecutor() as writer:
        url = lab.san.url.replace(f":{first}/", f":{relay.port}/")
        host = Host("h0", url, lab.directory / "h0", bin_directory=lab.bin_directory)
        lab.hosts.append(host)
        host.environment = {"ATSFS_REMOVE_GUARD": removed_guard}
        image = host.start().mount / "image"

        def write(*letters):
            for letter in letters:
                subprocess.run(["dd", f"of={image}", "bs=24k", "iflag=fullblock", "status=none",
                                "conv=notrunc,fsync"], input=letter * 24576, check=True)

        write(b"a")
        data = next(event["ranges"][0] for event in lab.san.audit()
                    if event.get("op") == "write" and event["ranges"][0][1] == 48)
        lab.san.fault("stall", host="h0", op="write", sectors="{}+{}".format(*data), count=1)
        writing = writer.submit(write, b"b", b"c")
        try:
            lab.san.wait_until_held()
            relay.array_port = second
            lab.san.fault("drop", host="h0")
            wait_until(lambda: writing.done() or "portal group 2" in host.log_text(), "a login")
        finally:
            lab.san.clear()
            relay.array_port = first
        writing.result(60)
        assert image.read_bytes()[:1] == (b"b" if removed_guard else b"c")


def test_chap_takes_its_secret_from_a_file_and_shows_it_nowhere(tmp_path):
    secret, right, wrong = "correct-horse-battery", tmp_path / "right", tmp_path / "wrong"
    right.write_text(f"{secret}\n")
    wrong.write_text("some-other-secret\n")
    with San(tmp_path / "san", size="1T", chap=f"larkspur:{secret}") as san:
        url = san.url.replace("://", "://larkspur@")
        for refused in ([url], [url, "--chap-secret-file", wrong]):
            result = atsfs("format", *refused)
            assert result.returncode == 1 and "CHAP" in result.stderr
        result = atsfs("format", url.replace("@", f"%{secret}@"))
        assert "--chap-secret-file" in result.stderr and secret not in result.stderr

        succeed("format", url, "--chap-secret-file", right)
        host = Host("h0", url, tmp_path / "h0", ["--chap-secret-file", right])
        try:
            host.start()
            san.fault("drop", host="h0")
            (host.mount / "file").write_text("logged in again")
            shown = [atsfs("status", host.mount, "--json").stdout, host.log_text()]
            shown += [Path(f"/proc/{host.pid}/{name}").read_text()
                      for name in ("cmdline", "environ", "mounts")]
            assert all(shown) and not any(secret in text for text in shown)
        finally:
            host.remove()
