"""A real guest's first writes over a snapshot are answered on promises, and its daemon or host is killed."""

import os

import pytest
from machines import FILE, MOUNT, VHOST
from mounted import MiB, opened
from test_snapshotted_guests import PLACES, newest_blocks


@pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)
def test_no_answered_write_is_lost_with_its_daemon_or_its_host(make_fleet, disk):
    fleet = make_fleet()
    lab, (first, second) = fleet.lab, fleet.lab.hosts
    with opened(fleet.create_image(disk)) as image:
        for place in range(PLACES):  # between the load's lanes, so that no MiB is a hole
            os.pwrite(image, b"older", place * MiB + MiB // 8)
    lab.wait_for_release("disk", 120)
    guest = fleet.wake(first, disk).start_load()
    for name in ("a", "b", "c"):
        lab.atsfs("snapshot", "create", first.mount / f"disk@{name}")
        guest.wait_for_progress()
        first.kill_daemon().start()
        guest.wait_for_progress()
    lab.atsfs("snapshot", "create", first.mount / "disk@d")
    synced = guest.wait_for_progress().synced()
    first.kill()
    guest.kill()
    lab.atsfs("evict", second.mount, first.name)
    # A write that a restart had lost would be a gap in the next snapshot.
    newest = [newest_blocks(second.mount / name) for name in ("disk@b", "disk@c", "disk@d", "disk")]
    assert newest == sorted(newest)
    fleet.wake(second, disk).verify(synced)
    lab.check()
