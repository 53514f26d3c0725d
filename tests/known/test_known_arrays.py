"""Open bugs that take a bad day of the array, or of a path to it."""

import contextlib
import time
from urllib.parse import urlsplit

import pytest
import relay
from cast import comes_true, outcome, place_of_write

from known_issues import expect, known_issue
from lab_host import Host
from mounted import run
from processes import program

BROKEN_PROMISE = 3  # the simulator's exit code
FIRST_JOURNAL = 2056  # the sector at which slot 0's first copy begins
PIECE = 56 * 512  # no record of the volume has this length
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


def join_by(lab, url):
    lab.hosts.append(Host("h0", url, lab.directory / "h0"))
    return lab.hosts[-1].start()


def join_by_relay(cast, lab):
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    return join_by(lab, lab.url.replace(f":{port}/", f":{way.port}/")), way


@pytest.mark.compute
@known_issue("nothing stops a plain write that comes late")
def test_timed_fencing_keeps_out_a_write_that_is_later_than_it_allows():
    done = run(program("atsfs-sim"), "scenario", "timed_fencing_fails_beyond_its_delay", check=False)
    assert done.returncode in (0, BROKEN_PROMISE), done.stderr
    expect(done.returncode == 0, done.stderr)


def expect_green(seed):
    done = run(program("atsfs-sim"), "seeds", "--seed", seed, check=False)
    assert done.returncode in (0, BROKEN_PROMISE), done.stderr
    expect(done.returncode == 0, done.stderr)


@pytest.mark.compute
@known_issue("each write waits for the release by itself, one after another")
def test_writes_that_wait_for_a_handoff_are_refused_together():
    expect_green(34042266)


@pytest.mark.compute
@known_issue("the causes have not been found")
@pytest.mark.parametrize("seed", [536020592, 1036014853, 10036001164, 10036010492])
def test_takeovers_come_neither_early_nor_late(seed):
    expect_green(seed)


@pytest.mark.compute
@known_issue("only the slots show who has ended, and what is used")
@pytest.mark.parametrize("seed", [273648352, 1099660099, 373647132])
def test_destroyed_slots_mislead_nobody(seed):
    expect_green(seed)


@pytest.mark.compute
@known_issue("an event is the last trace of a life")
@pytest.mark.parametrize("seed", [79648349, 573647418])
def test_destroyed_events_cost_nothing(seed):
    expect_green(seed)


@pytest.mark.compute
@known_issue("only its holder remembers a lease")
@pytest.mark.parametrize("seed", [1079647857, 1073650698, 99660018, 299647146])
def test_a_dead_hosts_lease_is_mended_whole(seed):
    expect_green(seed)


@pytest.mark.compute
@known_issue("it reads a lease and its inode one after the other")
def test_a_stalled_mender_takes_no_new_file_for_damage():
    expect_green(73649807)


@known_issue("guest data has no checksum")
def test_a_bit_that_is_flipped_on_the_way_is_not_returned_without_digests(cast, monkeypatch):
    class Flipping(relay.Connection):
        def _answer(self):
            with contextlib.suppress(OSError):
                while data := self.server.recv(1 << 16):
                    self.client.sendall(data.replace(b"flip me", b"glip me"))

    monkeypatch.setattr(relay, "Connection", Flipping)
    lab = cast.lab(hosts=0)
    guest = cast.holder(join_by_relay(cast, lab)[0].mount / "image")
    guest.do("os.write(f, b'flip me'.ljust(4096)); os.fsync(f)")
    expect(outcome(guest, "answer = os.pread(f, 7, 0)") != b"glip me", "it read the flipped bit")


@known_issue("a login that is never answered is waited for, whatever is left of the stale window")
def test_logins_that_are_swallowed_for_most_of_the_stale_window_cost_only_time(cast, monkeypatch):
    """The second login begins after 5 s and is waited for until 25, as by default the fifth is from 105 to 125."""
    class Swallowing(relay.Connection):
        def __init__(self, client, server):
            self.client, self.server = client, server

    lab = cast.lab(hosts=0, stale_window="20s")
    host, way = join_by_relay(cast, lab)
    lab.add_host(name="peer")
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    with monkeypatch.context() as outage:
        outage.setattr(relay, "Connection", Swallowing)
        for connection in list(way.connections):
            connection.hang_up_on_host()
        guest.begin(SAVE.format("B"))
        time.sleep(10)
    expect(guest.has_answered(60) and guest.answer() is None, "the guest failed, though the way was sound in time")


@known_issue("a page that cannot be written to one copy stops the whole journal")
def test_one_unwritable_sector_of_a_journal_does_not_fail_an_overwrite(cast):
    lab = cast.lab(hosts=1)
    guest = cast.holder(lab.hosts[0].mount / "image").do("os.ftruncate(f, GiB)").do(SAVE.format("A"))
    lab.san.fault("medium-error", op="write", sectors=f"{FIRST_JOURNAL + 20 * 8}+1")
    answer = outcome(guest, "for block in range(1, 40): os.pwrite(f, b'B' * 4096, block * MiB)", seconds=30)
    if answer != "no answer":
        expect(outcome(guest, "os.pwrite(f, b'C' * 4096, 0)") is None, "an overwrite fails")


@known_issue("a path is judged by its probes alone")
def test_a_path_that_is_slow_only_for_data_is_avoided(cast):
    lab = cast.lab(hosts=1, cache="protected", sessions=2, san_options={"portals": 2})
    guest = cast.holder(lab.hosts[0].mount / "image").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    for portal in (1, 2):
        slow = lab.san.fault("slow", op="read", sectors=f"{place_of_write(lab, PIECE)}+1", portal=portal, delay="1s")
        expect(outcome(guest, "for _ in range(40): os.pread(f, 4096, 0)") is None, "reads keep taking the slow path")
        lab.san.clear(slow)


@known_issue("a takeover begins with a write to that very sector")
def test_the_images_of_a_host_whose_slot_cannot_be_read_are_freed(cast):
    lab = cast.lab(stale_window="3s")
    host, peer = lab.hosts
    cast.holder(host.mount / "image").do(SAVE.format("A"))
    slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"]
    lab.san.fault("medium-error", sectors=f"{slot}+1")
    expect(comes_true(lambda: peer.counters()["takeovers"], 10), "the host is not taken over")
