"""What a listener for FAN_ACCESS_PERM costs readers of a file on the mount. See ../fanotify.md.

Run it as root from the top of the tree, after `./dev build`.
"""

import ctypes
import mmap
import os
import select
import signal
import struct
import sys
import tempfile
import time
from pathlib import Path

sys.path.append("tools")
from lab import Lab  # noqa: E402

CONTENT, ADD, ACCESS_PERM, ALLOW, HERE = 4, 1, 0x20000, 1, -100
libc = ctypes.CDLL(None, use_errno=True)


def listen(group: int) -> int:
    """In a child, which lets every read go at once."""
    if child := os.fork():
        return child
    while True:
        (file,) = struct.unpack_from("i", os.read(group, 24), 16)
        os.write(group, struct.pack("iI", file, ALLOW))
        os.close(file)


def mark(group: int, path: Path) -> None:
    assert libc.fanotify_mark(group, ADD, ctypes.c_uint64(ACCESS_PERM), HERE, bytes(path)) == 0


def milliseconds_for_a_read(file: int) -> float:
    page, began = mmap.mmap(-1, 4096), time.time()
    for _ in range(200):
        os.preadv(file, [page], 0)
    return round((time.time() - began) * 5, 2)


def waits(file: int) -> bool:
    """Whether a read takes over 3 s. Its process is killed then."""
    near, far = os.pipe()
    if not (child := os.fork()):
        os.write(far, os.pread(file, 1, 0))
        os._exit(0)
    has_waited = not select.select([near], [], [], 3)[0]
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
    return has_waited


with tempfile.TemporaryDirectory(dir="/dev/shm") as top, Lab(top, hosts=1, size="4G", latency="1ms") as lab:
    path = lab.hosts[0].mount / "image"
    path.write_bytes(b"A" * 4096)
    group = libc.fanotify_init(CONTENT, os.O_RDONLY)
    listener = listen(group)
    early = os.open(path, os.O_RDONLY)
    print("unmarked, ms:", [milliseconds_for_a_read(early) for _ in range(3)])
    mark(group, path)
    late = os.open(path, os.O_RDONLY)
    print("opened before the mark, ms:", [milliseconds_for_a_read(early) for _ in range(3)])
    print("opened after the mark, ms:", [milliseconds_for_a_read(late) for _ in range(3)])
    os.kill(listener, signal.SIGSTOP)
    print("with the listener stopped, a read waits:", {"before": waits(early), "after": waits(late)})
    guest = os.open(path, os.O_RDWR)
    os.pwrite(guest, b"B" * 4096, 0)
    print("and that of a writer which has the lease:", waits(guest))
    os.kill(listener, signal.SIGKILL)
    os.waitpid(listener, 0)
    for descriptor in group, early, late, guest:
        os.close(descriptor)
