"""A FUSE mount of one file, which caches writes and never finishes one. Any user can make such."""

import contextlib
import ctypes
import errno
import os
import select
import stat
import struct
import subprocess
import sys
import threading
from subprocess import PIPE

LOOKUP, FORGET, GETATTR, OPEN, WRITE, RELEASE, INIT, INTERRUPT = 1, 2, 3, 14, 16, 18, 26, 36
WRITEBACK_CACHE, DETACH, ROOT, FILE = 1 << 16, 2, 1, 2
WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_RDWR), bytes(4096)); print(); os.read(0, 1)"
libc = ctypes.CDLL(None)


def attributes(node):
    mode = stat.S_IFDIR if node == ROOT else stat.S_IFREG
    return struct.pack("6Q10I", node, *[0] * 8, mode | 0o700, 1, *[0] * 5)


def serve(device, ended):
    while not ended.is_set():
        if not select.select([device], [], [], 0.05)[0]:
            continue
        _, verb, number, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
        if verb in (WRITE, FORGET, INTERRUPT):
            continue
        answer = {
            INIT: struct.pack("4I2HI40x", 7, 31, 0, WRITEBACK_CACHE, 0, 0, 4096),
            LOOKUP: struct.pack("4Q8x", FILE, 0, 1000, 1000) + attributes(FILE),
            GETATTR: struct.pack("Q8x", 1000) + attributes(node),
            OPEN: bytes(16),
            RELEASE: b"",
        }.get(verb)
        error, answer = (-errno.ENOSYS, b"") if answer is None else (0, answer)
        os.write(device, struct.pack("IiQ", 16 + len(answer), error, number) + answer)


@contextlib.contextmanager
def hung_mount(directory):
    """Yields the file's path, and a call after which even dropping a last reference to it blocks."""
    directory.mkdir()
    device, ended = os.open("/dev/fuse", os.O_RDWR), threading.Event()
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    assert libc.mount(b"hung", bytes(directory), b"fuse", 0, options.encode()) == 0
    server = threading.Thread(target=serve, args=(device, ended))
    server.start()
    path, writers = directory / "file", []

    def hang():
        # Its descriptor must stay open, and a program that inherited that would hang in closing it.
        writers.append(subprocess.Popen([sys.executable, "-uc", WRITER, path], stdin=PIPE, stdout=PIPE))
        assert writers[-1].stdout.readline() == b"\n"

    try:
        yield path, hang
    finally:
        ended.set()
        server.join()
        os.close(device)
        for writer in writers:
            writer.communicate()
        libc.umount2(bytes(directory), DETACH)
