"""What a hostile user or QEMU does, in a Program. Each goes on until its process is killed."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import re
import select
import signal
import socket
import struct
import threading
import time
from pathlib import Path

from floods import Requests
from front_end import BUFFER, GET_FEATURES, READ, SET_VRING_CALL, FrontEnd
from hung_mount import FILE, FORGET, GETATTR, INIT, INTERRUPT, LOOKUP, OPEN, ROOT
from mounted import KEEP_SIZE, PUNCH_HOLE, QEMU_WRITES, MiB, fallocate, set_lock
from processes import wait_until

FULL = 2**64 - 2
FUSE_READ, BATCH_FORGET, NOTIFY_STORE, KEEP_CACHE, READ_PARTS = 15, 42, 4, 2, 7
SET_DUMPABLE, SO_PEERPIDFD, CLONE3 = 4, 77, 435
_libc, _kept = ctypes.CDLL(None), []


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
    """A new table of memory has each ring's interrupt sent. Each would block for 30 ms."""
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


def spin(processor, wait):
    os.sched_setaffinity(0, processor)
    os.read(wait, 1)
    end = time.monotonic() + 15
    while time.monotonic() < end:
        pass


def punch_slowly(path, size=512 * MiB):
    """A fault on the ring waits for the punch, whose process is starved. Returns that process."""
    disk, processor = FrontEnd(path, size=size), {max(os.sched_getaffinity(0))}
    assert disk.succeeds(READ, length=4096)
    os.posix_fallocate(disk.file, 0, size)
    disk.memory[BUFFER] = 1
    wait, go = os.pipe()

    def punch():
        os.sched_setaffinity(0, processor)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        fallocate(disk.file, PUNCH_HOLE | KEEP_SIZE, 0, size)

    def kick():
        while True:
            os.eventfd_write(disk.kicks[0], 1)
            time.sleep(0.2)

    for _ in range(4):
        in_child(spin, processor, wait)
    puncher, end = in_child(punch), time.monotonic() + 20
    with open("/proc/self/pagemap", "rb", 0) as pages:  # the punch begins by unmapping
        entry = (address_of(disk.memory) + BUFFER) // 4096 * 8
        while os.pread(pages.fileno(), 8, entry)[7] & 0x80 and time.monotonic() < end:
            time.sleep(0.0005)
    os.write(go, bytes(4))
    in_child(kick)
    return puncher


def share_during_a_slow_punch(path, size=16 * MiB):
    """The punch keeps the file's mappings locked while it goes through them. Returns its starved process."""
    disk, processor, file = FrontEnd(path), {max(os.sched_getaffinity(0))}, os.memfd_create("more")
    os.posix_fallocate(file, 0, size)
    wait, go = os.pipe()

    def punch():
        os.sched_setaffinity(0, processor)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        fallocate(file, PUNCH_HOLE | KEEP_SIZE, 0, size)

    for _ in range(4):
        in_child(spin, processor, wait)
    views = [mmap.mmap(file, size, mmap.MAP_SHARED | mmap.MAP_POPULATE) for _ in range(900)]
    for view in views:
        view.madvise(mmap.MADV_DONTFORK)
    entries = [address_of(view) // 4096 * 8 for view in (views[0], views[-1])]
    puncher, end = in_child(punch), time.monotonic() + 20
    with open("/proc/self/pagemap", "rb", 0) as pages:
        while all(os.pread(pages.fileno(), 8, entry)[7] & 0x80 for entry in entries) and time.monotonic() < end:
            time.sleep(0.0005)
    os.write(go, bytes(4))
    disk.share(file)
    _kept.append((disk, views))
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


def keep_a_page_locked(directory, user):
    """Becomes that user, who could have made the same mount with fusermount3."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id={user},group_id={user}"
    assert _libc.mount(b"own", directory.encode(), b"fuse", 0, options.encode()) == 0
    os.setgroups([])
    os.setgid(user)
    os.setuid(user)
    in_child(serve_two_pages, device)
    pages = mmap.mmap(os.open(f"{directory}/file", os.O_RDWR), 8192)
    pages[0] = 1
    # This notice locks the first page, and then faults on the second.
    notice = struct.pack("IiQQQII", 41, NOTIFY_STORE, 0, FILE, 0, 1, 0)
    thread = threading.Thread(target=os.writev, args=(device, [notice, memoryview(pages)[4096:4097]]))
    thread.start()
    _libc.prctl(SET_DUMPABLE, 1)
    wchan = Path(f"/proc/self/task/{thread.native_id}/wchan")
    wait_until(lambda: re.search("folio_wait|fuse_|request_wait", wchan.read_text()), "the page to be locked")
    return pages


def read_into(pages, path):
    Requests(1, 4096)._submit(READ, os.open(path, os.O_RDONLY | os.O_DIRECT), address_of(pages), 4096, 0)


def hold_read_buffers(pages, paths):
    """The first reads take up the user's threads. Each file counts as a guest's disk."""
    requests, files = Requests(128, MiB), [os.open(path, os.O_RDWR | os.O_DIRECT) for path in paths]
    for file in files:
        set_lock(file, fcntl.F_RDLCK, QEMU_WRITES)
    for _ in range(16):
        requests._submit(READ, files[0], address_of(pages), 4096, 0)
    for file in [files[0]] * 12 + files[1:]:
        requests.submit(READ, file, 0)
        time.sleep(0.1)  # or the later files would be served first
    return requests


def knows_peers_pidfd():
    with contextlib.suppress(OSError):
        return socket.socketpair()[0].getsockopt(socket.SOL_SOCKET, SO_PEERPIDFD) >= 0


def connect_from_a_child(connection, path):
    wait, done = os.pipe()
    child = in_child(lambda: (connection.connect(path), os.write(done, b"x"), time.sleep(600)))
    os.read(wait, 1)
    return child


def start_process_with_id(wanted):
    """Only root can choose, but anybody can fork until the id comes round. It may have done so."""
    ids = ctypes.c_int(wanted)
    arguments = struct.pack("10Q", 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(ids), 1)
    libc = ctypes.PyDLL(None)
    if libc.syscall(CLONE3, arguments, ctypes.c_size_t(len(arguments))) == 0:
        libc.sleep(600)
        libc._exit(0)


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
