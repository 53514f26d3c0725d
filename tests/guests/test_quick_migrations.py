"""Migrations that are not slowed until the daemons have seen them, as slow_start.py has the others."""

import pytest
from bare_qemu import blockdev
from cast import vouch
from mounted import MiB
from test_stale_guests import images, with_and_without_locks, writing
from test_tickets import settled

LATE_ACTIVATION = [{"capability": "late-block-activate", "state": True}]


def send_at_once(source, target, socket):
    assert not source.qmp("migrate-set-parameters", **{"max-bandwidth": 10**10})
    assert not target.qmp("migrate-incoming", uri=f"unix:{socket}")
    assert not source.qmp("migrate", uri=f"unix:{socket}")
    settled(source)
    return settled(target)


def send_unseen(cast, source, disk, host):
    """The target's daemon is paused for the whole copy. Returns the target, after its `cont`."""
    target = cast.target(disk, "-S")
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    host.pause()
    try:
        send_at_once(source, target, host.directory / "migration")
    finally:
        host.resume()
    target.qmp("cont")
    return target


@pytest.mark.parametrize("locking, is_told", [("on", False), ("off", True)])
def test_a_guest_arrives_however_short_its_migration(cast, locking, is_told):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    if is_told:
        vouch(lab, there, "--from", "h0")
    target = send_at_once(source, cast.target(blockdev(there, locking=locking)), lab.directory / "migration")
    assert target.status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)


@with_and_without_locks
def test_a_host_that_was_told_the_source_need_not_see_the_connection(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    vouch(lab, there, "--from", "h0")
    target = send_unseen(cast, source, blockdev(there, locking=locking), lab.hosts[1])
    assert target.status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)
