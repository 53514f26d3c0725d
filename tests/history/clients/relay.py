"""The Python end of guest_relay.cc: one guest's disk, which many threads may use at once."""

import concurrent.futures
import contextlib
import errno
import math
import os
import queue
import struct
import subprocess
import threading

from processes import program

REQUEST = struct.Struct("<QQQQ")
READ, WRITE, FLUSH, DISCARD, WRITE_ZEROES = 0, 1, 4, 11, 13
RUN_GUEST, SWITCH_OVER, GREET, PROBE, READ_BUSILY = 100, 101, 102, 103, 104
SLOTS = 32
CHANGED_READ = 3  # the exit code of a relay or a busy reader
MIGRATED_BYTES = 128 << 10


def built(name):
    """Clients take any OSError for the system's answer, and go on. So this must not be one."""
    if not os.access(path := program(name), os.X_OK):
        raise RuntimeError(f"{path} is missing; run ./dev build")
    return path


class Relay:
    def __init__(self, socket, seconds, incoming, sealed):
        command = [built("qemu-system-relay"), socket, str(math.ceil(seconds))]
        command += ["-incoming" if incoming else "running", "sealed" if sealed else "unsealed"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.process = self._process.pid
        self._turn, self._waiting, self._ended = threading.Lock(), {}, False
        self._free_slots = queue.LifoQueue()
        for slot in range(SLOTS):
            self._free_slots.put(slot)
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()

    def end(self):
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.close()
        self._listener.join()
        self._process.stdout.close()
        return self._process.wait()

    def perform(self, kind, offset=0, length=0, data=b""):
        """EIO is the daemon's answer. ENOTCONN means that there was no daemon when the run ended."""
        slot, answer = self._free_slots.get(), concurrent.futures.Future()
        try:
            with self._turn, contextlib.suppress(BrokenPipeError):
                if self._ended:
                    raise OSError(errno.ENOTCONN, "the export is gone")
                self._waiting[slot] = answer, length if kind in (READ, SWITCH_OVER, PROBE) else 0
                self._process.stdin.write(REQUEST.pack(kind, slot, offset, length) + data)
                self._process.stdin.flush()
            return answer.result()
        finally:
            self._free_slots.put(slot)

    def _listen(self):
        while header := self._process.stdout.read(2):
            slot, status = header
            answer, length = self._waiting.pop(slot)
            if status:
                answer.set_exception(OSError(errno.EIO, "the export failed"))
            else:
                answer.set_result(self._process.stdout.read(length))
        with self._turn:
            self._ended = True
        for answer, _ in self._waiting.values():
            answer.set_exception(OSError(errno.ENOTCONN, "the export is gone"))
