"""What tests do to files on a mount."""

import contextlib
import ctypes
import errno
import fcntl
import os
import random
import struct
import subprocess

import pytest

KiB, MiB, GiB, TiB = (1 << shift for shift in (10, 20, 30, 40))
KEEP_SIZE, PUNCH_HOLE, COLLAPSE_RANGE, ZERO_RANGE = 0x01, 0x02, 0x08, 0x10
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
QEMU_WRITES, QEMU_FORBIDS_WRITERS = 101, 201
NOBODY = 65534

_libc = ctypes.CDLL(None, use_errno=True)
_FLOCK = struct.Struct("hhqqi4x")


def _checked(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def fallocate(descriptor, mode, offset, length):
    _checked(_libc.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def rename(old, new, flags):
    _checked(_libc.renameat2(-100, os.fsencode(old), -100, os.fsencode(new), flags))


def set_lock(descriptor, kind, start, length=1, command=fcntl.F_OFD_SETLK):
    fcntl.fcntl(descriptor, command, _FLOCK.pack(kind, os.SEEK_SET, start, length, 0))


def conflicting_lock(descriptor, start, length=1):
    """(kind, start, length) of a lock that stands in the way of a write lock, or None."""
    question = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, length, 0)
    kind, _, start, length, _ = _FLOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, question))
    return None if kind == fcntl.F_UNLCK else (kind, start, length)


@contextlib.contextmanager
def opened(path, flags=os.O_RDWR | os.O_CREAT):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def doomed(path, flags=os.O_RDWR | os.O_CREAT):
    """Like opened(), for a host that will be killed or fenced, where close() fails."""
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@contextlib.contextmanager
def fails_with(number):
    with pytest.raises(OSError) as caught:
        yield
    assert errno.errorcode[caught.value.errno] == errno.errorcode[number]


def succeeds(action, refusals=(errno.EBUSY, errno.EAGAIN)):
    """For wait_until(): whether `action()` got through."""
    try:
        action()
    except OSError as error:
        if error.errno not in refusals:
            raise
        return False
    return True


def pattern(seed, size):
    return random.Random(str(seed)).randbytes(size)


def data_ranges(descriptor):
    ranges, offset = [], 0
    while True:
        try:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO
            return ranges
        offset = os.lseek(descriptor, start, os.SEEK_HOLE)
        ranges.append((start, offset))


def allocated(path):
    return os.stat(path).st_blocks * 512


def free_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bavail * status.f_frsize


def run(*command, check=True, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert not check or result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
    return result


def as_nobody(*command):
    return run(*command, check=False, user=NOBODY, group=NOBODY, extra_groups=[], cwd="/")
