"""Reading, writing and sparseness, as seen from the writing host and from another."""

import errno
import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import wait_until
from mounted import (
    COLLAPSE_RANGE, KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE, GiB, KiB, MiB, TiB, allocated, data_ranges,
    doomed, fails_with, fallocate, free_bytes, opened, pattern,
)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT, os.O_DSYNC], ids=["buffered", "direct", "dsync"])
def test_any_size_and_alignment(here, there, flags):
    model = bytearray(6 * MiB)
    writes = [(0, 1), (511, 2), (4095, 4098), (MiB - 1, 3), (MiB + 7, 3 * MiB + 1)]
    writes.append((len(model) - 5, 5))
    with opened(here / "file", os.O_RDWR | os.O_CREAT | flags) as file:
        for offset, length in writes:
            model[offset : offset + length] = pattern(offset, length)
            assert os.pwrite(file, pattern(offset, length), offset) == length
        for offset, length in writes:
            assert os.pread(file, length + 9, offset) == model[offset : offset + length + 9]
    assert (there / "file").read_bytes() == model


def test_neighbours_in_one_sector_are_written_in_parallel(here, there):
    with opened(here / "file") as file, ThreadPoolExecutor(32) as threads:
        os.ftruncate(file, MiB)
        list(threads.map(lambda index: os.pwrite(file, bytes([index]) * 5, index * 5), range(256)))
    assert (there / "file").read_bytes()[:1280] == b"".join(bytes([n]) * 5 for n in range(256))


def test_small_and_large_requests_in_flight_keep_their_own_data(here, there):
    """The daemon's two sizes of buffer meet at 32 KiB."""
    lengths = [1, 4 * KiB, 32 * KiB - 1, 32 * KiB, 32 * KiB + 1, 44 * KiB, MiB] * 8
    writes = [(pattern(index, length), index * MiB) for index, length in enumerate(lengths)]
    with opened(here / "file") as file, ThreadPoolExecutor(len(writes)) as threads:
        os.ftruncate(file, len(writes) * MiB)
        assert list(threads.map(lambda write: os.pwrite(file, *write), writes)) == lengths
        read = threads.map(lambda write: os.pread(file, len(write[0]), write[1]), writes)
        assert list(read) == [data for data, _ in writes]
    assert (there / "file").read_bytes() == b"".join(data.ljust(MiB, b"\0") for data, _ in writes)


def test_writes_to_one_image_reach_the_array_together(pair, here):
    with opened(here / "image") as file, ThreadPoolExecutor(8) as threads:
        os.pwrite(file, bytes([1]) * MiB, 0)
        os.fsync(file)
        stall = pair.san.fault("stall", host="h0", op="write")
        try:
            writes = [threads.submit(os.pwrite, file, b"x" * 4096, n * 4096) for n in range(8)]
            wait_until(lambda: len(pair.san.held()) >= 8, "eight writes at the array", 10)
        finally:
            pair.san.clear(stall)
        assert [write.result() for write in writes] == [4096] * 8


def test_a_synchronous_write_flushes_the_array(pair, here):
    def flushes():
        return pair.san.counters()["h0"]["flush"]["commands"]

    with opened(here / "file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as file:
        before = flushes()
        for _ in range(50):
            os.pwrite(file, b"x" * 4096, 0)
        assert flushes() - before >= 50


@pytest.mark.parametrize("change", ["copy", "punch", "truncate", "open", "close"])
def test_a_change_that_was_promised_durable_survives_a_power_cut(make_lab, change):
    lab = make_lab(hosts=1, size="4G")
    host = lab.hosts[0]
    old, new = pattern("old", 8 * KiB), pattern("new", 8 * KiB)
    expected = {"punch": bytes(8 * KiB), "truncate": old[:5], "open": b""}.get(change, new)
    (host.mount / "from").write_bytes(new)
    (host.mount / "to").write_bytes(old)
    flags = os.O_RDWR | {"open": os.O_TRUNC | os.O_SYNC, "close": 0}.get(change, os.O_DSYNC)
    with doomed(host.mount / "from") as source, doomed(host.mount / "to", flags) as file:
        if change == "copy":
            os.copy_file_range(source, file, len(new), 0, 0)
        elif change == "punch":
            fallocate(file, PUNCH_HOLE | KEEP_SIZE, 0, len(old))
        elif change == "truncate":
            os.ftruncate(file, 5)
        elif change == "close":
            os.pwrite(file, new, 0)
            os.close(os.dup(file))
        host.kill()
    lab.san.fault("power-cut", lose="everything")
    assert (host.start().mount / "to").read_bytes() == expected


def test_the_largest_image_is_thin(here, there):
    with opened(here / "image") as file:
        os.ftruncate(file, 64 * TiB)
        os.pwrite(file, b"end", 64 * TiB - 3)
        os.pwrite(file, b"middle", 5 * GiB)
        with fails_with(errno.EFBIG):
            os.pwrite(file, b"x", 64 * TiB)
    with opened(there / "image") as file:
        assert data_ranges(file) == [(5 * GiB, 5 * GiB + MiB), (64 * TiB - MiB, 64 * TiB)]
        assert os.pread(file, 9, 64 * TiB - 5) == b"\0\0end"
        assert os.pread(file, MiB, 9 * TiB) == bytes(MiB)
    assert allocated(there / "image") == 2 * MiB


def test_reserve_zero_and_punch(here, there):
    model = bytearray(pattern("data", 8 * MiB))
    with opened(here / "image") as file:
        fallocate(file, KEEP_SIZE, 0, 8 * MiB)
        assert (os.fstat(file).st_size, allocated(here / "image")) == (0, 8 * MiB)
        os.pwrite(file, model, 0)
        fallocate(file, PUNCH_HOLE | KEEP_SIZE, MiB - 3, 2 * MiB + 7)
        model[MiB - 3 : 3 * MiB + 4] = bytes(2 * MiB + 7)
        assert data_ranges(file) == [(0, MiB), (3 * MiB, 8 * MiB)]
        assert allocated(here / "image") == 6 * MiB
        fallocate(file, ZERO_RANGE, 7 * MiB + 1, 2 * MiB)
        model[7 * MiB + 1 :] = bytes(2 * MiB)
        fallocate(file, 0, 12 * MiB, MiB)
        model += bytes(13 * MiB - len(model))
    assert (there / "image").read_bytes() == model
    assert allocated(there / "image") == 9 * MiB


def test_truncated_bytes_do_not_come_back(here, there):
    (here / "file").write_bytes(pattern("old", 3 * MiB))
    os.truncate(there / "file", 1000)
    os.truncate(here / "file", 3 * MiB)
    assert (there / "file").read_bytes() == pattern("old", 3 * MiB)[:1000] + bytes(3 * MiB - 1000)
    (there / "file").write_bytes(b"short")
    assert (here / "file").read_bytes() == b"short"


def test_append_finds_the_end_that_another_host_made(here, there):
    (here / "log").write_bytes(b"1")
    with opened(here / "log", os.O_WRONLY | os.O_APPEND) as late:
        with opened(there / "log", os.O_WRONLY | os.O_APPEND) as early:
            os.write(early, b"2")
        os.write(late, b"3")
    assert (there / "log").read_bytes() == b"123"


def test_copy_file_range_keeps_holes(here, there):
    size = 10 * GiB + 5
    with opened(here / "from") as source, opened(here / "to") as destination:
        os.ftruncate(source, size)
        os.pwrite(source, pattern("copy", 20 * MiB), 7 * GiB)
        os.pwrite(destination, b"to be punched", 2 * MiB)
        offset = 0
        while copied := os.copy_file_range(source, destination, size, offset, offset):
            offset += copied
        assert offset == size
    with opened(there / "to") as copy:
        assert os.fstat(copy).st_size == size
        assert data_ranges(copy) == [(7 * GiB, 7 * GiB + 20 * MiB)]
        assert os.pread(copy, 20 * MiB, 7 * GiB) == pattern("copy", 20 * MiB)


def test_one_copy_file_range_stays_within_what_its_answer_can_count(here):
    """Some kernels ask for more than 4 GiB, and take the answer modulo 2**32."""
    with opened(here / "from") as source, opened(here / "to") as destination:
        os.ftruncate(source, 8 * GiB)
        copied = os.copy_file_range(source, destination, 8 * GiB, 0, 0)
        assert 0 < copied <= 2 * GiB and os.fstat(destination).st_size == copied


def test_a_reader_on_another_host_follows_an_open_writer(here, there):
    with opened(here / "image") as writer, opened(there / "image", os.O_RDONLY) as reader:
        for step in range(3):
            data = pattern(step, 4 * KiB)
            os.pwrite(writer, data, step * MiB)
            os.pwrite(writer, data, 0)
            wait_until(lambda: os.pread(reader, 4 * KiB, step * MiB) == data, "the new block")
            assert os.pread(reader, 4 * KiB, 0) == data


def test_writing_moves_the_modification_time(here, there):
    (here / "file").write_bytes(b"old")
    os.utime(there / "file", (5, 5))
    started = time.time()
    with opened(here / "file") as file:
        os.write(file, b"new")
    assert os.stat(there / "file").st_mtime >= started - 1


def test_statfs_follows_use_on_another_host(here, there):
    before = free_bytes(there)
    with opened(here / "image") as file:
        fallocate(file, 0, 0, 8 * GiB)
    wait_until(lambda: free_bytes(there) < before - 7 * GiB, "less free space")
    os.unlink(here / "image")
    wait_until(lambda: free_bytes(there) > before - GiB, "the space to come back")


def test_what_is_not_supported_says_so(here):
    ficlone, get_flags = 0x40049409, 0x80086601
    with opened(here / "file") as file, opened(here / "other") as other:
        os.pwrite(file, pattern("mapped", 2 * MiB), 0)
        with fails_with(errno.EOPNOTSUPP):
            fallocate(file, COLLAPSE_RANGE, 0, MiB)
        with fails_with(errno.EOPNOTSUPP):
            fcntl.ioctl(other, ficlone, file)
        with pytest.raises(OSError, match="Inappropriate ioctl|not supported"):
            fcntl.ioctl(file, get_flags, bytes(8))
        with fails_with(errno.ENODEV):
            mmap.mmap(file, MiB, mmap.MAP_SHARED)
