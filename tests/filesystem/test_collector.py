"""The space of deleted snapshots comes back on real daemons, and no content changes on the way."""

import errno
import os
import random

import pytest
from mounted import MiB, fails_with, fallocate, opened, pattern
from processes import wait_until

PAGE = 4096
PUNCH_HOLE = 3  # with FALLOC_FL_KEEP_SIZE
POISON = b"\xdb"


def wait_for_blocks(lab, blocks):
    """`check` must also find the volume consistent, each time."""
    def in_files():
        totals = lab.check()["blocks"]
        return totals["in_files"] + totals["being_freed"]

    wait_until(lambda: in_files() == blocks, f"{blocks} blocks in files", 100)


def change(disk, content, offset, data):
    os.pwrite(disk, data, offset)
    content[offset:offset + len(data)] = data


def fill_volume(disk, data):
    """Returns the first offset that there is no block for."""
    offset = 0
    with fails_with(errno.ENOSPC):
        while True:
            os.pwrite(disk, data, offset)
            offset += MiB
    return offset


@pytest.mark.parametrize("meanwhile", ["it runs", "it stops", "it migrates", "a restart", "a takeover"])
def test_the_space_of_deleted_snapshots_comes_back(make_lab, cast, meanwhile):
    blocks = 24
    lab = make_lab(hosts=2, size="4G", region_size="16M", stale_window="15s")
    source, target = lab.hosts
    content = bytearray(pattern("base", blocks * MiB))
    (source.mount / "disk").write_bytes(content)
    guest = cast.holder(source.mount / "disk")
    for night in range(3):
        lab.atsfs("snapshot", "create", f"{source.mount}/disk@n{night}")
        guest.do(f"[os.pwrite(f, b'{night}' * 5000, block * {MiB} + {night * 9000}) for block in range({blocks})]")
        for offset in range(night * 9000, blocks * MiB, MiB):
            content[offset:offset + 5000] = str(night).encode() * 5000
    guest.do("os.fsync(f)")
    wait_for_blocks(lab, 2 * blocks + 2)  # two nights' versions are sealed, and each has a pack

    lab.atsfs("snapshot", "delete", "--all", source.mount / "disk")
    if meanwhile in ("it stops", "it migrates"):
        guest.do("os.close(f)")
    if meanwhile == "it migrates":
        lab.wait_for_release("disk")
        cast.holder(target.mount / "disk").do(f"os.pwrite(f, {bytes(content[:PAGE])!r}, 0)")
    if meanwhile == "a restart":
        source.kill_daemon().start()
    if meanwhile == "a takeover":
        source.kill()
    wait_for_blocks(lab, blocks)
    assert (target.mount / "disk").read_bytes() == content
    wait_until(lambda: target.counters()["blocks_waiting_to_be_freed"] == 0, "a true count", 100)


def test_a_full_volume_refuses_an_overwrite_until_a_snapshot_is_deleted(make_lab):
    lab = make_lab(hosts=2, size="512M", region_size="8M")
    here, there = (host.mount for host in lab.hosts)
    content = bytearray(pattern("base", 8 * MiB))
    with opened(here / "disk") as disk, opened(there / "ballast") as ballast:
        os.pwrite(disk, content, 0)
        lab.atsfs("snapshot", "create", f"{here}/disk@old")
        for block in range(4):
            change(disk, content, block * MiB, b"new" * 100)
        lab.atsfs("snapshot", "create", f"{here}/disk@kept")
        change(disk, content, 0, b"newer")
        fill_volume(ballast, b"x")
        with fails_with(errno.ENOSPC):
            os.pwrite(disk, b"y" * PAGE, 7 * MiB)
        lab.atsfs("snapshot", "delete", f"{here}/disk@old")
        change(disk, content, 7 * MiB, b"y" * PAGE)
        assert os.pread(disk, len(content), 0) == content
    lab.stop_hosts()
    lab.check()


def test_nothing_shows_what_a_dirty_block_held(make_lab):
    """This array keeps what is unmapped, so a deleted file leaves its bytes in every free block."""
    lab = make_lab(hosts=2, size="384M", region_size="4M", san_options={"no_unmap_zeroes": True},
                   mount_options=["--zero-ahead", "0"])
    host, peer = lab.hosts
    with opened(host.mount / "stranger") as stranger:
        fill_volume(stranger, POISON * MiB)
    (host.mount / "stranger").unlink()
    wait_for_blocks(lab, 0)

    dice, size = random.Random(1), 12 * MiB
    content = bytearray(pattern("base", size - 2 * MiB) + bytes(2 * MiB))
    with opened(host.mount / "disk") as disk:
        os.pwrite(disk, content[:-2 * MiB], 0)
        os.ftruncate(disk, size)
        for night in range(4):
            lab.atsfs("snapshot", "create", f"{host.mount}/disk@n{night}")
            kept = bytes(content)
            for _ in range(60):
                unit = dice.choice([1, 512, PAGE, PAGE])
                length = unit * dice.randint(1, 3 * PAGE // unit)
                offset = dice.randrange(size - length) // unit * unit
                if dice.random() < 0.25:
                    fallocate(disk, PUNCH_HOLE, offset, length)
                    content[offset:offset + length] = bytes(length)
                else:
                    change(disk, content, offset, dice.randbytes(length))
            assert os.pread(disk, size, 0) == content
        lab.atsfs("snapshot", "delete", *(f"{host.mount}/disk@n{night}" for night in range(3)))
        wait_until(lambda: host.counters()["blocks_waiting_to_be_freed"] == 0, "the collection", 100)
    assert (peer.mount / "disk").read_bytes() == content
    lab.wait_for_release("disk")
    lab.atsfs("snapshot", "rollback", f"{peer.mount}/disk@n3")
    lab.atsfs("snapshot", "delete", f"{peer.mount}/disk@n3")
    wait_for_blocks(lab, size // MiB)
    assert (host.mount / "disk").read_bytes() == kept
