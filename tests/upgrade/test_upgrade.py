"""`atsfs upgrade` on real processes: from the last program of format 1, and between versions."""

import contextlib
import errno
import fcntl
import os
import subprocess
import threading

import old_volume
import pytest

from lab import Host
from mounted import MiB, doomed, fails_with, opened
from older_programs import built_from
from processes import ROOT, program, wait_until

WITH_HOOKS = ROOT / "build-hooks/bin"
AS_OLDER = {"ATSFS_LACKS_FEATURES": "event_versions,locks,resume,two_deadlines,receipts"}
SLOT_TABLE = "128+260"  # docs/format.md


@pytest.fixture(scope="module")
def old():
    return built_from(old_volume.LAST_OF_FORMAT_1)


def atsfs(bin_directory, *arguments, environment=None):
    return subprocess.run(
        [program("atsfs", bin_directory), *map(str, arguments)], env=os.environ | (environment or {}),
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300,
    )


def refusal(bin_directory, *arguments, environment=None):
    result = atsfs(bin_directory, *arguments, environment=environment)
    assert result.returncode == 1, result
    return result.stderr


def refused_mount(lab, bin_directory, environment=None):
    host = Host("refused", lab.url, lab.directory / "refused", bin_directory=bin_directory)
    host.environment = environment or {}
    try:
        assert host.start(wait=False).wait_for_exit() == 1
    finally:
        host.remove()
    return host.log_tail(1)


def filled_by(old, make_lab, **options):
    lab = make_lab(hosts=2, stale_window="3s", bin_directory=old, **options)
    old_volume.fill(*(host.mount for host in lab.hosts))
    return lab


def upgrade_and_mount(lab):
    lab.bin_directory = None
    lab.atsfs("upgrade", lab.url)
    assert lab.check()["warnings"] == []
    host = lab.add_host()
    old_volume.verify(host.mount)
    return host


@pytest.mark.parametrize("size", ["1G", "200T"])
def test_a_volume_of_format_1_keeps_its_data_and_the_old_program_refuses_it(old, make_lab, size):
    lab = filled_by(old, make_lab, size=size)
    assert "unmount the volume on every host" in refusal(None, "upgrade", lab.hosts[0].mount)
    assert "still mounted by" in refusal(None, "upgrade", lab.url)
    lab.stop_hosts()
    assert "run 'atsfs upgrade'" in refused_mount(lab, None)

    host = upgrade_and_mount(lab)
    with doomed(host.mount / "new.raw") as image:  # more than the journal of the small one holds
        for mebibyte in range(40):
            os.pwrite(image, b"new", mebibyte * MiB)
            os.fsync(image)
        host.kill()
    with opened(host.start().mount / "new.raw") as image:
        assert [os.pread(image, 3, mebibyte * MiB) for mebibyte in range(40)] == [b"new"] * 40
    lab.stop_hosts()

    assert "has format 2" in refused_mount(lab, old)
    for command in (["check"], ["check", "--repair", "--yes"], ["grow"], ["format", "--force"]):
        assert "has format 2" in refusal(old, *command, lab.url)
    assert "already has every feature" in lab.atsfs("upgrade", lab.url).stdout
    old_volume.verify(host.start().mount)


def test_a_crashed_hosts_journal_is_replayed_as_the_refusal_advises(old, make_lab):
    lab = filled_by(old, make_lab)
    lab.hosts[1].stop()
    with doomed(lab.hosts[0].mount / "growing.raw") as image:
        os.pwrite(image, b"synced", 500 * MiB)
        os.fsync(image)
        lab.hosts[0].kill()
    assert "'atsfs evict URL h0'" in refusal(None, "upgrade", lab.url)
    lab.atsfs("evict", lab.url, "h0")
    lab.bin_directory = None
    lab.atsfs("upgrade", lab.url)
    mount = lab.add_host().mount
    old_volume.verify(mount)
    with opened(mount / "growing.raw") as image:
        assert os.pread(image, 6, 500 * MiB) == b"synced"


def test_an_old_daemon_that_is_about_to_take_a_slot_never_does(old, make_lab):
    lab = filled_by(old, make_lab)
    lab.stop_hosts()
    lab.san.fault("stall", host="late", where="fabric", op="compare_and_write", sectors=SLOT_TABLE)
    late = lab.add_host("late", wait=False)
    wait_until(lab.san.held, "the old daemon to ask for a slot")
    upgrade_and_mount(lab)
    lab.san.clear()
    assert late.wait_for_exit() == 1
    assert "late" not in [host["name"] for host in lab.json("hosts")["hosts"]]


def test_an_upgrade_that_is_killed_keeps_both_programs_out_until_it_is_run_again(old, make_lab):
    lab = filled_by(old, make_lab)
    lab.stop_hosts()
    lab.san.fault("stall", where="inside", op="compare_and_write", sectors="0", skip=1, count=1)
    with subprocess.Popen([program("atsfs"), "upgrade", lab.url]) as upgrade:
        try:
            wait_until(lab.san.held, "the first step")
        finally:
            upgrade.kill()
    assert "has format 2" in refused_mount(lab, old)
    assert "has not finished; run 'atsfs upgrade'" in refused_mount(lab, None)
    assert "has not finished; run 'atsfs upgrade'" in refusal(None, "check", lab.url, "--repair")
    upgrade_and_mount(lab)


class Guest:
    """Syncs numbered sectors into new blocks of its image, on whichever host it is run."""

    def __init__(self, name):
        self.name, self.synced, self.failure = name, 0, None

    def place(self, number):
        return number % 4000 * MiB + number // 4000 * 512

    def content(self, number):
        return f"{self.name} {number}".encode().ljust(512)

    def verify(self, host):
        with opened(host.mount / self.name, os.O_RDONLY) as image:
            for number in range(self.synced):
                assert os.pread(image, 512, self.place(number)) == self.content(number)

    def makes_progress(self):
        goal = self.synced + 10
        wait_until(lambda: self.failure or self.synced >= goal, f"{self.name} to write")
        assert not self.failure

    def _work(self, host, stopping):
        try:
            with opened(host.mount / self.name) as image:
                while not stopping.wait(0.005):
                    os.pwrite(image, self.content(self.synced), self.place(self.synced))
                    os.fsync(image)
                    self.synced += 1
        except OSError as error:
            self.failure = error

    def run_on(self, host):
        self.host, self._stopping = host, threading.Event()
        self._thread = threading.Thread(target=self._work, args=(host, self._stopping))
        self._thread.start()
        self.makes_progress()

    def stop(self):
        self._stopping.set()
        self._thread.join()


def test_hosts_are_upgraded_one_at_a_time_under_load(make_lab, monkeypatch):
    with monkeypatch.context() as older:
        older.setenv(*next(iter(AS_OLDER.items())))
        lab = make_lab(hosts=4, stale_window="5s", bin_directory=WITH_HOOKS)
    *hosts, dying = lab.hosts
    guests = [Guest(f"vm{number}") for number in range(3)]

    def listed(key):
        return {host["name"]: host[key] for host in lab.json("hosts")["hosts"] if host["state"] == "live"}

    def take_over(victim):
        victim.kill()
        lab.atsfs("evict", hosts[0].mount, victim.name)
        return lab.json("events")["events"][-1]["victim_version"]

    with contextlib.ExitStack() as running:
        for guest, host in zip(guests, hosts):
            running.callback(guest.stop)
            guest.run_on(host)
        assert lab.json("status")["volume"]["features"] == []
        assert set(listed("version").values()) == {lab.atsfs("--version").stdout.split()[1] + "~older"}

        for turn, host in enumerate(hosts):
            for target in (hosts[0].mount, lab.url):
                assert f"{host.name} (atsfs" in refusal(WITH_HOOKS, "upgrade", target)
            neighbour = hosts[(turn + 1) % len(hosts)]
            for guest in guests:
                if guest.host is host:
                    guest.stop()
                    guest.verify(neighbour)
                    guest.run_on(neighbour)
            host.stop()
            host.start()
            assert listed("known_features")[host.name] and not listed("known_features")[dying.name]

        assert f"lack it: {dying.name} (atsfs" in refusal(WITH_HOOKS, "upgrade", hosts[0].mount)
        assert take_over(dying) is None, "a new field was written while its feature was off"
        with opened(hosts[0].mount / "lock") as first, fails_with(errno.ENOLCK):
            fcntl.flock(first, fcntl.LOCK_EX)
        upgraded = lab.atsfs("upgrade", hosts[1].mount).stdout
        assert "Switched on: event_versions, locks, resume, two_deadlines, receipts" in upgraded
        assert listed("features_in_use") == listed("known_features")
        with opened(hosts[0].mount / "lock") as first, opened(hosts[2].mount / "lock") as second:
            fcntl.flock(first, fcntl.LOCK_EX)
            with fails_with(errno.EAGAIN):
                fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert "features that this atsfs lacks" in refused_mount(lab, WITH_HOOKS, AS_OLDER)
        assert "install a newer atsfs" in refusal(WITH_HOOKS, "check", lab.url, environment=AS_OLDER)
        assert take_over(dying.start()) == listed("version")["h0"]
        for guest in guests:
            guest.makes_progress()

    for guest in guests:
        assert not guest.failure
        guest.verify(hosts[2])
    assert [host.state()["rejoins"] for host in hosts] == [0, 0, 0]
    lab.check()
