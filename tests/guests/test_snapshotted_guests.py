"""Real guests on each front end are snapshotted and resized from another host while they write."""

import struct

import pytest
from machines import FILE, MOUNT, VHOST
from mounted import MiB
from processes import wait_until

LANES, PLACES, BLOCK_BYTES = 4, 512, 40 * 512  # see numbered_blocks.cc


def newest_blocks(path):
    """For each lane. It writes one block at a time, so an instant has every block up to its newest."""
    newest = []
    with open(path, "rb", buffering=0) as disk:
        for lane in range(LANES):
            numbers = []
            for place in range(PLACES):
                disk.seek(place * MiB + lane * MiB // LANES)
                numbers += struct.unpack("Q", disk.read(8))
            last = max(numbers)
            assert sorted(filter(None, numbers)) == list(range(max(1, last - PLACES + 1), last + 1))
            newest.append(last)
    return newest


@pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)
def test_a_running_guest_is_snapshotted_from_elsewhere_and_rolled_back(make_fleet, disk):
    fleet = make_fleet()
    lab, (holder, other) = fleet.lab, fleet.lab.hosts
    fleet.create_image(disk)
    image = other.mount / "disk"
    guest = fleet.wake(holder, disk).start_load()
    synced = {}
    for name in ("first", "second"):
        synced[name] = guest.synced()
        lab.atsfs("snapshot", "create", f"{image}@{name}")
        guest.wait_for_progress()
    lab.atsfs("resize", image, "+1G")
    if disk != VHOST:
        guest.qmp("block_resize", {"device": "top", "size": image.stat().st_size})
    wait_until(lambda: str(1536 * MiB // 512) in guest.run("cat /sys/block/vda/size"), "the size", 120)
    assert "in use" in lab.atsfs("snapshot", "rollback", f"{image}@first", check=False).stderr
    guest.wait_for_progress().finish_load()
    guest.kill()
    lab.wait_for_release("disk", 120)

    latest = newest_blocks(image)
    for name in ("second", "first"):
        lab.atsfs("snapshot", "rollback", f"{image}@{name}")
        later, latest = latest, newest_blocks(image)
        assert all(low <= found <= high for low, found, high in zip(synced[name], latest, later))
        assert latest != later
    assert image.stat().st_size == 512 * MiB
    fleet.wake(holder, disk).verify(synced["first"])
    lab.check()
