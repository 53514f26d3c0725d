"""P7: ENOSPC means that the volume is full, and all of its space comes back."""

import errno
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

from processes import wait_until
from mounted import (
    KEEP_SIZE, PUNCH_HOLE, MiB, allocated, fails_with, fallocate, free_bytes, opened, pattern,
)

STAMP_BYTES = 4096


def fill(path, offset_in_block):
    """Stamps block after block until ENOSPC, and returns how many it got."""
    with opened(path) as file:
        for block in itertools.count():
            stamp = pattern((path.name, block), STAMP_BYTES)
            try:
                os.pwrite(file, stamp, block * MiB + offset_in_block)
            except OSError as error:
                assert error.errno == errno.ENOSPC
                os.ftruncate(file, block * MiB)
                return block


def verify(path, blocks, offset_in_block):
    """Each block has its stamp, and zeros where any other file had one."""
    with opened(path, os.O_RDONLY) as file:
        for block in range(blocks):
            expected = bytearray(2 * STAMP_BYTES)
            stamp = pattern((path.name, block), STAMP_BYTES)
            expected[offset_in_block : offset_in_block + STAMP_BYTES] = stamp
            assert os.pread(file, len(expected), block * MiB) == expected


def test_all_hosts_fill_a_volume_and_then_one_gets_it_all(make_lab):
    lab = make_lab(hosts=6, size="2G")
    first, last = lab.hosts[0].mount, lab.hosts[-1].mount
    capacity = os.statvfs(first).f_blocks * os.statvfs(first).f_frsize
    with ThreadPoolExecutor(len(lab.hosts)) as threads:
        counts = list(threads.map(lambda host: fill(host.mount / host.name, 0), lab.hosts))
    assert sum(counts) * MiB >= 0.99 * capacity
    for host, blocks in zip(lab.hosts, counts):
        assert allocated(first / host.name) == blocks * MiB
        verify(first / host.name, blocks, 0)
    lab.check()

    for host in lab.hosts:
        os.unlink(first / host.name)
    blocks = fill(last / "alone", STAMP_BYTES)  # without a pause for the frees
    assert blocks * MiB >= 0.99 * capacity
    verify(first / "alone", blocks, STAMP_BYTES)

    os.unlink(last / "alone")
    wait_until(lambda: free_bytes(first) == capacity, "all of the space to be free")
    lab.stop_hosts()
    report = lab.check()["blocks"]
    assert (report["free"] * MiB, report["in_files"], report["leaked"]) == (capacity, 0, 0)


def test_overwrite_discard_and_delete_work_on_a_full_volume(make_lab):
    lab = make_lab(hosts=2, size="1G")
    here, there = (host.mount for host in lab.hosts)
    blocks = fill(here / "image", 0)
    fill(there / "rest", 0)
    with opened(there / "image") as image:
        with fails_with(errno.ENOSPC):
            fallocate(image, 0, blocks * MiB, 16 * MiB)
        os.pwrite(image, b"overwritten", 0)
        fallocate(image, PUNCH_HOLE | KEEP_SIZE, MiB, 64 * MiB)
        os.pwrite(image, pattern("new", 32 * MiB), blocks * MiB)
        os.fsync(image)
    os.unlink(here / "image")
    (here / "next").write_bytes(pattern("next", 64 * MiB))
    lab.check()
