"""Open bugs of initiator names and logins."""

import contextlib
from urllib.parse import urlsplit

from cast import outcome
from test_renumbered_groups import host_behind_a_relay

from known_issues import expect, known_issue

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


@known_issue("a test at the new port cannot show that a key there admits no session at the old")
def test_a_host_mounts_again_after_its_portal_group_is_renumbered(cast):
    lab, host, relay = host_behind_a_relay(cast, "name")
    relay.array_port = urlsplit(lab.san.urls[1]).port
    with contextlib.suppress(RuntimeError):
        host.kill_daemon().start()
    expect(host.is_mounted(), "the array refuses its new name")


@known_issue("a path that is coming up is given 2 s at least")
def test_one_stuck_command_costs_no_host_whose_grace_is_short(cast):
    lab = cast.lab(grace="2s", stale_window="60s", sessions=1)
    ours, theirs = (cast.holder(host.mount / "image") for host in lab.hosts)
    ours.do(SAVE)
    lab.san.fault("stall", host="h0", op="reserve_out", count=1)
    lab.san.fault("drop", host="h0")
    lab.san.wait_until_held()
    outcome(theirs, SAVE, 60)
    expect(outcome(ours, SAVE, 60) is None, "it was taken over before it tried again")
