"""Callers that keep many requests in flight, each in a process of its own."""

import collections
import ctypes
import errno
import mmap
import multiprocessing
import os
import struct
import traceback

from processes import wait_until

IO_SETUP, IO_GETEVENTS, IO_SUBMIT, GETDENTS = 206, 208, 209, 217
READ, WRITE, WRITE_PARTS = 0, 1, 8

_libc = ctypes.CDLL(None, use_errno=True)
_long = ctypes.c_long


class Requests:
    """Linux's native asynchronous I/O. All requests of a kind share one buffer."""

    def __init__(self, count, size, flags=0):
        self._context = ctypes.c_ulong()
        wait_until(lambda: self._set_up(count), f"room for {count} requests in fs.aio-max-nr")
        self._size, self._flags, self._pending = size, flags, 0
        self._buffer = mmap.mmap(-1, size)
        self._buffer.write(b"f" * size)

    def _set_up(self, count):
        """The limit is the whole machine's, and our deepest flood takes more than half of it."""
        if _libc.syscall(IO_SETUP, count, ctypes.byref(self._context)) == 0:
            return True
        assert ctypes.get_errno() == errno.EAGAIN, os.strerror(ctypes.get_errno())
        return False

    def submit(self, kind, descriptor, offset, size=None, start=0):
        address = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer, start))
        self._submit(kind, descriptor, address, size or self._size, offset)

    def submit_parts(self, descriptor, count):
        """One write of the buffer, `count` times over."""
        address = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer))
        parts = ctypes.create_string_buffer(struct.pack("<QQ", address, self._size) * count)
        self._submit(WRITE_PARTS, descriptor, ctypes.addressof(parts), count, 0)

    def _submit(self, kind, descriptor, address, size, offset):
        block = ctypes.create_string_buffer(
            struct.pack("<12xIHhIQQq16x", self._flags, kind, 0, descriptor, address, size, offset))
        blocks = ctypes.c_void_p(ctypes.addressof(block))
        assert _libc.syscall(IO_SUBMIT, self._context, _long(1), ctypes.byref(blocks)) == 1
        self._pending += 1

    def outcomes(self):
        """Waits for all, and counts them by their length, or their negative errno."""
        return collections.Counter(self.outcomes_in_order())

    def outcomes_in_order(self):
        outcomes = []
        events = ctypes.create_string_buffer(32 * self._pending)
        while self._pending:
            count = _libc.syscall(
                IO_GETEVENTS, self._context, _long(1), _long(self._pending), events, None)
            outcomes.extend(result for result, in struct.iter_unpack("<16xq8x", events[: 32 * count]))
            self._pending -= count
        return outcomes


def read_first_entries(descriptor):
    entries = ctypes.create_string_buffer(64)
    assert _libc.syscall(GETDENTS, descriptor, entries, len(entries)) > 0


class Caller:
    """Runs a generator in a child. Each step begins when the last one's answer has been taken."""

    def __init__(self, steps, user=0):
        self._pipe, theirs = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(
            target=self._run, args=(steps, user, theirs), daemon=True)
        self._process.start()
        theirs.close()

    @staticmethod
    def _run(steps, user, pipe):
        os.setuid(user)
        try:
            for answer in steps:
                pipe.send(answer)
                pipe.recv()
        except Exception:
            pipe.send(ChildProcessError(traceback.format_exc()))

    def begin(self):
        self._pipe.send(None)

    def has_answered(self, seconds=0):
        return self._pipe.poll(seconds)

    def answer(self):
        assert self.has_answered(100)
        answer = self._pipe.recv()
        if isinstance(answer, ChildProcessError):
            raise answer
        return answer

    def step(self):
        self.begin()
        return self.answer()

    def __enter__(self):
        self.answer()
        return self

    def __exit__(self, *_):
        self._process.kill()


def flood(kind, paths, depth, size, offset=0):
    """Its steps open the files, submit the requests, and wait for them."""
    flags = os.O_DIRECT | (os.O_RDWR if kind == WRITE else os.O_RDONLY)
    descriptors = [os.open(path, flags) for path in paths]
    requests = Requests(depth * len(paths), size)
    yield
    for _ in range(depth):
        for descriptor in descriptors:
            requests.submit(kind, descriptor, offset)
    yield
    yield requests.outcomes()
