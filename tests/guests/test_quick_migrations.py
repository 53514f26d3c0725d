"""Migrations that are not slowed until the daemons have seen them, as slow_start.py has the others."""

import pytest
from bare_qemu import blockdev, drive
from cast import vouch
from mounted import MiB
from test_stale_guests import assert_is_refused, images, with_and_without_locks, writing
from test_tickets import save, settled

LATE_ACTIVATION = [{"capability": "late-block-activate", "state": True}]


def send_at_once(source, target, uri):
    assert not source.qmp("migrate-set-parameters", **{"max-bandwidth": 10**10})
    assert not target.qmp("migrate-incoming", uri=uri)
    assert not source.qmp("migrate", uri=uri)
    settled(source)
    return settled(target)


def send_unseen(cast, source, disk, host, uri=None):
    """The target's daemon is paused for the whole copy. Returns the target, after its `cont`."""
    target = cast.target(disk, "-S")
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    host.pause()
    try:
        send_at_once(source, target, uri or f"unix:{host.directory}/migration")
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
    target = send_at_once(source, cast.target(blockdev(there, locking=locking)), f"unix:{lab.directory}/migration")
    assert target.status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)


@pytest.mark.parametrize("way", [blockdev, drive])
def test_the_targets_host_need_not_see_a_unix_socket(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(way(here)))
    target = send_unseen(cast, source, way(there), lab.hosts[1])
    assert target.status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)


def test_a_unix_socket_vouches_for_no_other_process_than_its_peer(cast):
    """Both targets, like the source, have a connection to this test."""
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    saved = save(source, lab.directory / "saved")
    assert not source.qmp("cont")
    stale, target = (cast.target(blockdev(there), "-S") for _ in range(2))
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    send_at_once(writing(source, "B"), target, f"unix:{lab.directory}/migration")
    assert not stale.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    assert_is_refused(settled(stale), there)
    stale.kill()
    assert not target.qmp("cont") and target.reads("B", MiB)


@with_and_without_locks
def test_a_host_that_was_told_the_source_need_not_see_the_connection(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    vouch(lab, there, "--from", "h0")
    target = send_unseen(cast, source, blockdev(there, locking=locking), lab.hosts[1])
    assert target.status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)
