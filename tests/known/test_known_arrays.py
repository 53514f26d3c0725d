"""Open bugs that take a bad day of the array, or of a path to it."""

import pytest
from cast import comes_true, outcome, place_of_write

from known_issues import expect, known_issue
from mounted import run
from processes import program

BROKEN_PROMISE = 3  # the simulator's exit code
FIRST_JOURNAL = 2056  # the sector at which slot 0's first copy begins
PIECE = 56 * 512  # no record of the volume has this length
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


@pytest.mark.compute
@known_issue("nothing stops a plain write that comes late")
def test_timed_fencing_keeps_out_a_write_that_is_later_than_it_allows():
    done = run(program("atsfs-sim"), "scenario", "timed_fencing_fails_beyond_its_delay", check=False)
    assert done.returncode in (0, BROKEN_PROMISE), done.stderr
    expect(done.returncode == 0, done.stderr)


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
