"""Open bugs of initiator names and logins."""

import contextlib
from urllib.parse import urlsplit

from cast import outcome
from test_commands_late_writes import late_writes_of_a_killed_format
from test_renumbered_groups import host_behind_a_relay
from test_taking_a_name import Story

from known_issues import expect, known_issue
from older_programs import built_from

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


@known_issue("a joiner must register as NAME:observer before it can read any record")
def test_no_write_lands_that_an_older_versions_command_left(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", older=built_from("3b9bbe59"))
    expect(late_writes_of_a_killed_format(story, story.older) == [], "it wrote into the next volume")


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
