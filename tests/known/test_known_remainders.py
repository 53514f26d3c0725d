"""Open bugs of which the usual case is mended, and has a passing test elsewhere."""

import pytest
from bare_qemu import blockdev
from cast import comes_true, name_successor
from known_issues import expect, known_issue
from mounted import MiB
from processes import wait_until
from test_known_arrays import FIRST_JOURNAL
from test_known_hosts import SAVE
from test_quick_migrations import send_unseen
from test_stale_guests import images, writing
from test_tickets import tcp_address


@known_issue("only a poll finds a paused target's TCP connection")
@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_guest_arrives_although_no_poll_saw_its_connection(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    if locking == "off":
        name_successor(lab, there)
    target = send_unseen(cast, source, blockdev(there, locking=locking), lab.hosts[1], tcp_address())
    has_arrived = target.status() == "running" and target.writes("B", MiB)
    assert has_arrived or (not source.qmp("cont") and source.writes("B", MiB)), "neither side can go on"
    expect(has_arrived, "the rightful target was refused")


@known_issue("zeros in one copy of a journal do not show its end")
def test_one_copy_of_an_unfilled_journal_is_enough_for_a_takeover(cast):
    lab = cast.lab(hosts=0, stale_window="3s", mount_options=["--zero-ahead", "0"])
    host, peer = lab.add_host(), lab.add_host()
    cast.holder(host.mount / "image").do(SAVE)
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    lab.san.fault("medium-error", op="read", sectors=f"{FIRST_JOURNAL}+2040")
    host.kill()
    expect(comes_true(lambda: peer.counters()["takeovers"], 20), "the host is not taken over")
