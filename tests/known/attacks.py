"""What a hostile user or QEMU does, in a Program. Each goes on until its process is killed."""

import ctypes
import errno
import mmap
import os
import select
import struct
import threading
import time

from floods import Requests
from front_end import BUFFER, READ, SET_VRING_CALL, FrontEnd
from hung_mount import FILE, FORGET, GETATTR, INIT, INTERRUPT, LOOKUP, OPEN, ROOT
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, fallocate

FULL = 2**64 - 2
FUSE_READ, BATCH_FORGET, NOTIFY_STORE, KEEP_CACHE, READ_PARTS = 15, 42, 4, 2, 7
_libc = ctypes.CDLL(None)


def address_of(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def in_child(work, *arguments):
    if child := os.fork():
        return child
    try:
        work(*arguments)
    finally:
        os._exit(0)


def slow_interrupts(path, rings=255):
    """A new table of memory has each ring's interrupt sent. Each blocks, for less than the watchdog allows."""
    disk, calls = FrontEnd(path, rings), [os.eventfd(0) for _ in range(rings)]
    for ring, call in enumerate(calls):
        disk.send(SET_VRING_CALL, struct.pack("Q", ring), [call])
    assert disk.is_heard()

    def attack():
        while True:
            for call in calls:
                if select.select([call], [], [], 0)[0]:
                    os.eventfd_read(call)
                os.eventfd_write(call, FULL)
            disk.share()
            for call in calls:
                time.sleep(0.03)
                os.eventfd_read(call)

    in_child(attack)


def punch_slowly(path, size=512 * MiB):
    """A fault on the ring waits for the punch, whose process is starved. Returns that process."""
    disk, processor = FrontEnd(path, size=size), {max(os.sched_getaffinity(0))}
    assert disk.succeeds(READ, length=4096)
    os.posix_fallocate(disk.file, 0, size)
    disk.memory[BUFFER] = 1
    wait, go = os.pipe()

    def spin():
        os.sched_setaffinity(0, processor)
        os.read(wait, 1)
        end = time.monotonic() + 15
        while time.monotonic() < end:
            pass

    def punch():
        os.sched_setaffinity(0, processor)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        fallocate(disk.file, PUNCH_HOLE | KEEP_SIZE, 0, size)

    def kick():
        while True:
            os.eventfd_write(disk.kicks[0], 1)
            time.sleep(0.2)

    for _ in range(4):
        in_child(spin)
    puncher, end = in_child(punch), time.monotonic() + 20
    with open("/proc/self/pagemap", "rb", 0) as pages:  # the punch begins by unmapping
        entry = (address_of(disk.memory) + BUFFER) // 4096 * 8
        while os.pread(pages.fileno(), 8, entry)[7] & 0x80 and time.monotonic() < end:
            time.sleep(0.0005)
    os.write(go, bytes(4))
    in_child(kick)
    return puncher


def serve_two_pages(device):
    """A FUSE mount of one file, whose second page never comes."""
    def attributes(node):
        return struct.pack("6Q10I", node, 8192, *[0] * 7, 0o40777 if node == ROOT else 0o100666, 1, *[0] * 5)

    while True:
        request = os.read(device, 2 * MiB)
        _, verb, number, node = struct.unpack_from("IIQQ", request)
        if verb in (FORGET, BATCH_FORGET, INTERRUPT) or verb == FUSE_READ and any(request[48:56]):
            continue
        answer = {
            INIT: struct.pack("4I2HI40x", 7, 31, 0, 0, 0, 0, 4096),
            LOOKUP: struct.pack("4Q8x", FILE, 0, 1000, 1000) + attributes(FILE),
            GETATTR: struct.pack("Q8x", 1000) + attributes(node),
            OPEN: struct.pack("QI4x", 0, KEEP_CACHE),
            FUSE_READ: bytes(4096),
        }.get(verb)
        error, answer = (-errno.ENOSYS, b"") if answer is None else (0, answer)
        os.write(device, struct.pack("IiQ", 16 + len(answer), error, number) + answer)


def read_into_a_locked_page(directory, path):
    """Any user can make such a mount, with fusermount3."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    assert _libc.mount(b"own", directory.encode(), b"fuse", 0, options.encode()) == 0
    in_child(serve_two_pages, device)

    def attack():
        pages = mmap.mmap(os.open(f"{directory}/file", os.O_RDWR), 8192)
        pages[0] = 1
        # This notice locks the first page, and then faults on the second.
        notice = struct.pack("IiQQQII", 41, NOTIFY_STORE, 0, FILE, 0, 1, 0)
        threading.Thread(target=os.writev, args=(device, [notice, memoryview(pages)[4096:4097]])).start()
        time.sleep(0.5)
        Requests(1, 4096)._submit(READ, os.open(path, os.O_RDONLY | os.O_DIRECT), address_of(pages), 4096, 0)
        time.sleep(600)

    in_child(attack)


def flood_with_reads(path):
    """The kernel makes a request of each of the 65,536 parts."""
    def attack():
        file, memory, requests = os.open(path, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, MiB), Requests(128, 4096)
        parts = ctypes.create_string_buffer(struct.pack("QQ", address_of(memory), MiB) * 1024)
        for turn in range(128):
            requests._submit(READ_PARTS, file, ctypes.addressof(parts), 1024, 0)
            time.sleep(0.5 * (turn > 63))
        time.sleep(600)

    in_child(attack)
