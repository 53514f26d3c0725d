"""What QEMU does to an image on a FUSE mount when a guest starts, or migrates."""

import fcntl
import os
import struct
import time

from subjects import MIB

WRITE_LOCK_BYTE = 101
SPARE_OFFSET = MIB - 4096  # in no working set
PATIENCE_SECONDS = 60


class Guest:
    """Holds an image for writing. Each move takes it to another mount."""

    def __init__(self, path):
        self.name, self.moves = path.name, 0
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                self._lock(self.descriptor, fcntl.F_RDLCK)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.01)
        self._leave_mark()

    def close(self):
        os.close(self.descriptor)

    def scribble(self, random):
        """Writes all over the image, so that a move has changed map pages to save."""
        blocks = os.fstat(self.descriptor).st_size // MIB
        for _ in range(8):
            os.pwrite(self.descriptor, random.randbytes(4096), random.randrange(blocks) * MIB)

    def move_to(self, mount):
        """Milliseconds from the last fsync here until the target has read, written and synced."""
        source, target = self.descriptor, os.open(mount / self.name, os.O_RDWR)
        started = time.monotonic()
        os.fdatasync(source)
        self._lock(source, fcntl.F_UNLCK)
        self._lock(target, fcntl.F_RDLCK)
        if os.pread(target, 4096, SPARE_OFFSET) != self._mark():
            raise RuntimeError(f"{self.name} lost its last write on the way to {mount}")
        self.descriptor, self.moves = target, self.moves + 1
        self._leave_mark()
        elapsed = time.monotonic() - started
        os.close(source)
        return elapsed * 1000

    def _mark(self):
        return f"{self.name} {self.moves}".encode().ljust(4096)

    def _leave_mark(self):
        os.pwrite(self.descriptor, self._mark(), SPARE_OFFSET)
        os.fdatasync(self.descriptor)

    @staticmethod
    def _lock(descriptor, kind):
        request = struct.pack("hhqqi4x", kind, os.SEEK_SET, WRITE_LOCK_BYTE, 1, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
