"""A volume that the last release has filled and crashed on opens whole, and can be upgraded."""

import ctypes
import errno
import itertools
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, doomed, fallocate, free_bytes, pattern
from older_programs import LAST_RELEASE, built_from
from processes import program, wait_until

PAGE = 4096
SUPERBLOCKS, FEATURES_OFFSET, ALWAYS_ON = (0, MiB), 46, 0b11111  # docs/format.md


def switch_features_off(lab):
    """As on a volume of a still earlier release that was never upgraded."""
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    lab.san.stop()
    with open(lab.san.directory / "lun/000", "r+b") as lun:
        for offset in SUPERBLOCKS:
            record = bytearray(os.pread(lun.fileno(), 512, offset))
            struct.pack_into("<I", record, FEATURES_OFFSET, ALWAYS_ON)
            struct.pack_into("<Q", record, 0, checksum(bytes(record[8:]), ctypes.c_size_t(504)))
            os.pwrite(lun.fileno(), record, offset)
    lab.san.start()


class Image:
    """An open file, and every byte of it that was synced."""

    def __init__(self, stack, host):
        self.name, self.synced = f"{host.name}.raw", bytearray()
        self.descriptor = stack.enter_context(doomed(host.mount / self.name))

    def grows(self):
        """By a part of one more block. False if the volume is full."""
        block = -(-len(self.synced) // MiB)
        offset, data = block * MiB + block * 37, pattern((self.name, block), 3 * PAGE + block)
        try:
            assert os.pwrite(self.descriptor, data, offset) == len(data)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return False
        os.fsync(self.descriptor)
        self.synced += bytes(offset - len(self.synced)) + data
        return True

    def discard(self, block):
        fallocate(self.descriptor, PUNCH_HOLE | KEEP_SIZE, block * MiB, MiB)
        os.fsync(self.descriptor)
        self.synced[block * MiB:(block + 1) * MiB] = bytes(MiB)

    def is_in(self, path):
        """The crash cut off a write of the first page, so each sector there may be old or new."""
        found = path.read_bytes()
        return found[PAGE:] == self.synced[PAGE:] and all(
            found[at:at + 512] in (self.synced[at:at + 512], b"w" * 512) for at in range(0, PAGE, 512))


def fill_and_crash(lab):
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        images = [Image(stack, host) for host in lab.hosts]
        for image in itertools.cycle(images):
            if not image.grows():
                break
        assert sum(len(image.synced) for image in images) > 100 * MiB
        for image in images:
            image.discard(block=5)
        try:
            for host, image in zip(lab.hosts, images):
                lab.san.fault("stall", host.name, where="inside", op="write")
                pool.submit(os.pwrite, image.descriptor, b"w" * PAGE, 0)
            wait_until(lambda: len({command["host"] for command in lab.san.held()}) == 2, "both hosts' writes")
        finally:
            for host in lab.hosts:
                host.kill()
    lab.san.fault("power-cut", lose="everything")
    lab.san.clear()
    return images


@pytest.mark.timeout(2400)  # the first case builds that release
@pytest.mark.parametrize("features", [["handoffs", "stale_guests"], []], ids=["features-on", "features-off"])
def test_a_full_volume_that_the_last_release_crashed_on_opens_whole(make_lab, features):
    lab = make_lab(hosts=2, size="128M", grace="10m", stale_window="10m", bin_directory=built_from(LAST_RELEASE),
                   format_options=["--max-hosts", "4"], before_mount=None if features else switch_features_off)
    images = fill_and_crash(lab)

    host, scrapped = lab.hosts
    lab.bin_directory, host.program = None, program("atsfs")
    lab.check()
    host.start()
    lab.atsfs("evict", host.mount, scrapped.name)
    assert lab.json("status")["volume"]["features"] == features
    assert all(image.is_in(host.mount / image.name) for image in images)
    lab.check()

    lab.atsfs("upgrade", host.mount)
    assert "already has every feature" in lab.atsfs("upgrade", host.mount).stdout
    newcomer = lab.add_host()
    assert all(image.is_in(newcomer.mount / image.name) for image in images)

    kept, deleted = images
    (newcomer.mount / deleted.name).unlink()
    wait_until(lambda: free_bytes(newcomer.mount) >= len(deleted.synced), "its space to come back", 300)
    lab.atsfs("snapshot", "create", newcomer.mount / f"{kept.name}@old")
    lab.atsfs("clone", newcomer.mount / f"{kept.name}@old", newcomer.mount / "clone.raw")
    assert kept.is_in(host.mount / "clone.raw")
    lab.stop_hosts()
    lab.check()
