"""Nights of skewed writes, snapshots, streams and deletions on real daemons, which are killed in their chores."""

import os
import random
import time

import pytest
from backups import atsfs, receive, send, take
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, fallocate, opened, pattern
from processes import wait_until

PAGE = 4096
BLOCKS = 48
KEPT = 4


def write_a_day(image, content, dice):
    """A few MiB get most of it."""
    with opened(image) as disk:
        for _ in range(120):
            offset = int(BLOCKS * dice.random() ** 2) * MiB + dice.randrange(250) * PAGE + dice.choice([0, 0, 512])
            length = dice.choice([PAGE, PAGE, 2 * PAGE, 5000])
            if dice.random() < 0.05:
                fallocate(disk, PUNCH_HOLE | KEEP_SIZE, offset, length)
                content[offset:offset + length] = bytes(length)
            else:
                content[offset:offset + length] = data = dice.randbytes(length)
                os.pwrite(disk, data, offset)
        os.fsync(disk)


def blocks_in_files(lab):
    """`check` must also find the volume consistent."""
    totals = lab.check()["blocks"]
    return totals["in_files"] + totals["being_freed"]


def test_packs_that_fill_a_leaf_take_no_plane_each(make_lab):
    lab = make_lab(hosts=1, size="4G", region_size="16M")
    disk = lab.hosts[0].mount / "disk"
    disk.write_bytes(pattern("base", 100 * MiB))
    take(disk, "base")
    for night in range(1, 7):
        with opened(disk) as file:
            for block in range(100):
                os.pwrite(file, bytes([night]) * PAGE, block * MiB + night * PAGE)
            take(disk, f"n{night}")
            wait_until(lambda packs=night: blocks_in_files(lab) == 100 + packs, "a pack", 100)
    assert lab.check()["blocks"]["in_maps"] <= 2 + 2 * (6 + 2)  # the index, and two for each plane


@pytest.mark.parametrize("nights", [6, pytest.param(30, marks=pytest.mark.campaign)])
def test_every_night_is_restored_exactly_and_no_block_is_leaked(make_lab, nights):
    lab = make_lab(hosts=2, size="4G", region_size="16M", stale_window="15s")
    dice = random.Random(nights)
    content = bytearray(pattern("base", BLOCKS * MiB))
    (lab.hosts[0].mount / "disk").write_bytes(content)
    kept = {}
    for night in range(nights):
        host, name = dice.choice(lab.hosts), f"n{night}"
        disk, copy = host.mount / "disk", host.mount / "copy"
        write_a_day(disk, content, dice)
        snapshot = take(disk, name)
        kept[name] = bytes(content)
        receive(copy, send(snapshot, f"n{night - 1}" if night else None))
        if len(kept) > KEPT:
            doomed = list(kept)[night % 3]  # the oldest, or one whose neighbours are both packed
            del kept[doomed]
            for image in (disk, copy):
                atsfs("snapshot", "delete", f"{image}@{doomed}")
        time.sleep(dice.uniform(0, 0.2))  # which only moves the fault
        if night % 2 == 0:
            host.kill_daemon().start()
        else:
            host.restart()

    def wait_for_packs():
        # Each image has its own blocks. Unpacked, a night would add more than half as many again.
        return blocks_in_files(lab) < 2 * BLOCKS + 2 * 16

    wait_until(wait_for_packs, "the versions to be packed", 100)
    for name, then in kept.items():
        for image in ("disk", "copy"):
            assert (dice.choice(lab.hosts).mount / f"{image}@{name}").read_bytes() == then, (image, name)
    for image in ("disk", "copy"):
        atsfs("snapshot", "delete", "--all", lab.hosts[0].mount / image)
    wait_until(lambda: blocks_in_files(lab) == 2 * BLOCKS, "every other block to come back", 100)
    for image in ("disk", "copy"):
        assert (lab.hosts[1].mount / image).read_bytes() == content
