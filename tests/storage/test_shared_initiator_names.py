"""Two machines are given one initiator name. src/device/name_handover.h has the rule."""

import contextlib
import os
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from cast import outcome
from relay import Relay
from separate_machine import NAME, Machine

from lio import Lio
from processes import program, wait_until
from san import San

PAGES = 16
SAVE = "os.pwrite(f, b'{}' * 4096 * 16, 0); os.fsync(f)"


class Site:
    def __init__(self, cast, directory, array, portals=1, fencing=(), older=None):
        self.cast, self.directory, self.count = cast, directory, 0
        self.doubts_every_newcomer = bool(older) and array == "initiator"
        if array == "lio":
            self.urls = [cast.enter_context(Lio(directory / "lio", size=512 << 20)).url]
        else:
            self.san = cast.enter_context(San(directory / "san", size="2G", cache="protected", portals=portals,
                                              **({"reservations": array} if array != "nexus" else {})))
            self.urls = self.san.urls
        subprocess.run([program("atsfs", older), "format", self.urls[0], "--skip-qualify", "--grace", "8s",
                        "--stale-window", "600s", *fencing], check=True, timeout=300)

    def machine(self, name, initiator, urls=None, **options):
        self.count += 1
        machine = Machine(name, ",".join(urls or self.urls), self.directory / str(self.count), initiator,
                          ["--pool-blocks", "16"], **options)
        self.cast.callback(lambda: print(f"---- log of {name}\n{machine.log_tail()}"))
        self.cast.callback(machine.remove)
        return machine

    def admits(self, machine):
        """A first mount. On an array with one key for a name, an older version's format makes it need a word."""
        if not self.doubts_every_newcomer or machine.is_older or machine.log_text():
            return machine.mounts()
        return machine.mounts_once_vouched_for()

    def evict(self, name):
        subprocess.run([program("atsfs"), "evict", self.urls[0], name], check=True)

    def guest(self, machine):
        guest = self.cast.holder(machine.seen_at / "vm")
        self.cast.callback(machine.kill)  # first, since a guest that waits for it cannot end
        return guest

    def fence_with_writes_on_their_way(self, peers_options=(), **options):
        """kvm1 is taken over, and a peer saves the pages that it was writing."""
        relays = [self.cast.enter_context(contextlib.closing(Relay(urlsplit(url).port))) for url in self.urls]
        urls = [url.replace(f":{relay.array_port}/", f":{relay.port}/") for url, relay in zip(self.urls, relays)]
        peer, first = self.machine("peer", "peer"), self.machine("kvm1", "kvm1", urls, **options)
        peer.options += peers_options
        assert self.admits(peer) and self.admits(first)
        guest = self.guest(first).do(SAVE.format("0"))
        self.heir = self.guest(peer)
        time.sleep(3)  # for the host to have nothing else to send
        self.stalled = [connection for relay in relays for connection in relay.connections]
        for connection in self.stalled:
            connection.hold()
        guest.do("[threading.Thread(target=libc.pwrite, args=(f, b'A' * 4096, 4096, n * 4096), daemon=True).start()"
                 f" for n in range({PAGES})]")
        wait_until(lambda: sum(len(each.held) for each in self.stalled) > PAGES * 4096, "the writes to be held")
        first.pause()
        wait_until(lambda: outcome(self.heir, SAVE.format("B"), 180) is None, "the peer's write", 180)
        assert "took over from kvm1" in peer.log_text()
        return first

    def late_writes_land(self):
        for connection in self.stalled:
            connection.release()
        time.sleep(4)
        return self.heir.ask(f"os.pread(f, 4096 * {PAGES}, 0)[::4096]") != b"B" * PAGES


@pytest.fixture
def make_site(cast, tmp_path_factory):
    return lambda *arguments, **options: Site(cast, tmp_path_factory.mktemp("site"), *arguments, **options)


@pytest.mark.parametrize("array", ["name", "lio"])
@pytest.mark.parametrize("isids", ["", "isid_follows_the_name"], ids=["present", "older"])
def test_a_spare_with_a_fenced_hosts_initiator_name_lets_no_write_in(make_site, array, isids):
    """Without that guard, a host has the ISIDs that it had in older versions."""
    site = make_site(array)
    site.fence_with_writes_on_their_way(without_guard=isids)
    spare = site.machine("kvm2", "kvm1")
    assert spare.mounts()
    assert not site.late_writes_land()
    (spare.seen_at / "other").write_text("served")


@pytest.mark.parametrize("isids", ["", "isid_follows_the_name"], ids=["present", "older"])
def test_only_an_older_hosts_sessions_need_its_slot_to_be_found(make_site, isids):
    site = make_site("name")
    site.fence_with_writes_on_their_way(without_guard=isids)
    assert site.machine("kvm2", "kvm1", without_guard="joiner_looks_for_namesakes").mounts()
    assert site.late_writes_land() == bool(isids)


@pytest.mark.parametrize("array", ["port", "initiator"])
def test_nor_does_a_spare_that_has_the_urls_in_another_order(make_site, array):
    site = make_site(array, portals=2)
    site.fence_with_writes_on_their_way()
    assert site.machine("kvm2", "kvm1", site.urls[::-1]).mounts()
    assert not site.late_writes_land()


def test_a_spare_must_reach_each_of_the_fenced_hosts_portals_once(make_site):
    site = make_site("initiator", portals=2)
    site.fence_with_writes_on_their_way()
    spare = site.machine("kvm2", "kvm1", site.urls[1:])
    assert not spare.mounts() and "a portal that this machine does not reach" in spare.log_text()
    spare.url = ",".join(site.urls)
    assert spare.mounts()
    spare.stop()
    spare.url = site.urls[1]
    assert spare.mounts()
    assert not site.late_writes_land()


def reuse_the_slot(site, **options):
    other = site.machine("kvm3", "kvm3", **options)
    assert site.admits(other)
    other.stop()


def test_nor_does_a_reused_slot_excuse_it(make_site):
    site = make_site("initiator", portals=2, fencing=["--max-hosts", "2"])
    site.fence_with_writes_on_their_way()
    reuse_the_slot(site)
    spare = site.machine("kvm2", "kvm1", site.urls[1:])
    assert not spare.mounts() and "a portal that this machine does not reach" in spare.log_text()
    spare.url = ",".join(site.urls)
    assert spare.mounts()
    spare.stop()
    spare.url = site.urls[1]
    assert spare.mounts()
    assert not site.late_writes_land()


@pytest.mark.parametrize("guard", ["", "reused_slot_is_remembered"], ids=["remembered", "forgotten"])
def test_an_older_hosts_sessions_are_found_after_its_slot_was_reused(make_site, guard):
    site = make_site("name", fencing=["--max-hosts", "2"])
    site.fence_with_writes_on_their_way(without_guard="isid_follows_the_name")
    reuse_the_slot(site, without_guard=guard)
    assert site.machine("kvm2", "kvm1").mounts()
    assert site.late_writes_land() == bool(guard)


def put_its_clock_ahead(machine):
    """As far as its own disk shows."""
    tomorrow = time.time() + 24 * 3600
    for file in (machine.directory / "disk").iterdir():
        os.utime(file, (tomorrow, tomorrow))


@pytest.mark.parametrize("name", ["kvm2", "kvm1"])
def test_a_machine_that_takes_its_name_back_from_a_fenced_spare_is_a_spare_too(make_site, name):
    site = make_site("initiator", portals=2)
    first, spare = site.machine("kvm1", "kvm1", site.urls[1:]), site.machine(name, "kvm1")
    assert site.admits(first)
    first.stop()
    put_its_clock_ahead(first)
    assert site.admits(spare)
    spare.pause()
    site.evict(name)
    assert not first.mounts()
    assert "a portal that this machine does not reach" in first.log_tail(1)


def test_a_reboot_whose_first_mount_fails_needs_no_more_portals_for_its_second(make_site):
    site = make_site("nexus", portals=2)
    host = site.machine("kvm1", "kvm1")
    assert host.mounts()
    host.lose_power()
    host.url = site.urls[0]
    fault = site.san.fault("medium-error", op="compare_and_write")
    assert not host.mounts()
    site.san.clear(fault)
    assert host.mounts()


def test_no_file_of_settings_can_vouch_for_ever(tmp_path):
    (tmp_path / "vms.toml").write_text("no-old-writes = true")
    mount = subprocess.run([program("atsfs"), "mount", "--config", tmp_path / "vms.toml"],
                           capture_output=True, text=True)
    assert mount.returncode != 0 and "on the command line, for one mount" in mount.stderr


@pytest.mark.parametrize("array, name, fencing", [
    ("nexus", "kvm2", []), ("nexus", "kvm1", []), ("name", "kvm2", []), ("name", "kvm1", []), ("lio", "kvm2", []),
    ("nexus", "kvm2", ["--fencing", "timed", "--max-io-delay", "1s"])])
def test_a_live_hosts_initiator_name_is_refused_and_it_notices_nothing(make_site, array, name, fencing):
    site = make_site(array, fencing=fencing)
    first, second = site.machine("kvm1", "kvm1"), site.machine(name, "kvm1")
    assert first.mounts()
    guest = site.guest(first).do(SAVE.format("A"))
    for _ in range(2):
        assert not second.mounts() and "host kvm1 has this volume mounted with the initiator" in second.log_tail(1)
    guest.do(SAVE.format("B") + "; os.close(f)")
    assert "path " not in first.log_text() and "fenced" not in first.log_text()
    first.stop()
    assert second.mounts()


def test_a_fenced_host_does_not_take_its_name_back_from_the_spare(make_site):
    site = make_site("name")
    first, spare = site.fence_with_writes_on_their_way(), site.machine("kvm2", "kvm1")
    assert spare.mounts()
    assert not site.late_writes_land()
    first.resume()
    wait_until(lambda: "cannot rejoin yet: host kvm2 has" in first.log_text(), "its refusal", 120)
    (spare.seen_at / "other").write_text("served")
    assert "fenced" not in spare.log_text()
    spare.stop()
    wait_until(lambda: first.log_text().count("joined in slot") == 2, "it to rejoin", 120)


def test_nor_does_a_command_on_its_machine_where_no_other_name_is_admitted(make_site):
    site = make_site("nexus")
    site.san.options.append(f"--admit={NAME.format('kvm1')}")
    site.san.restart()
    first, spare = site.machine("kvm1", "kvm1"), site.machine("kvm2", "kvm1")
    named = ["--initiator-name", NAME.format("kvm1")]
    assert first.mounts()
    first.lose_power()
    subprocess.run([spare.program, "evict", spare.url, "kvm1", *named], check=True)
    assert spare.mounts()
    subprocess.run([first.program, "hosts", first.url, *named], check=True)
    (spare.seen_at / "other").write_text("served")
    assert "path " not in spare.log_text() and "fenced" not in spare.log_text()


@pytest.mark.parametrize("array", ["name", "lio"])
def test_a_host_changes_over_from_the_older_isids(make_site, array):
    """LIO shuts out every other ISID of the name that holds the reservation, as a lone host's does."""
    site = make_site(array)
    for end in (Machine.stop, Machine.kill, Machine.lose_power):
        host = site.machine("kvm1", "kvm1", without_guard="isid_follows_the_name")
        assert host.mounts()
        (host.seen_at / "file").write_text(end.__name__)
        end(host)
        host.environment = {}
        assert host.mounts() and (host.seen_at / "file").read_text() == end.__name__
        host.stop()
