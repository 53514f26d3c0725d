"""A vhost-user front end that does only as it is told, and so can do what no honest QEMU would."""

import fcntl
import mmap
import os
import socket
import struct

from mounted import KiB, MiB
from processes import wait_until

GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE = 1, 2, 5, 8, 9, 10
GET_VRING_BASE, SET_VRING_KICK, SET_VRING_CALL = 11, 12, 13
VERSION_1, INDIRECT, HAS_FLUSH = 1 << 32, 1 << 28, 1 << 9
READ, WRITE, FLUSH = 0, 1, 4
NEXT, FILLED, TABLE = 1, 2, 4

# Each ring has 64 KiB of the guest's memory. Only the first carries requests, one at a time.
RING_BYTES, AVAILABLE, USED, HEADER, STATUS, CHAIN = 64 * KiB, 0x4000, 0x8000, 0xB000, 0xB100, 0xC000
BUFFER = 32 * MiB


class FrontEnd:
    def __init__(self, path, rings=1, size=64 * MiB):
        self.path, self.size, self._sent, self._socket = path, size, 0, None
        self.file = os.memfd_create("ram", os.MFD_ALLOW_SEALING)
        os.ftruncate(self.file, size)
        fcntl.fcntl(self.file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
        self.memory = mmap.mmap(self.file, size)
        self.kicks = [os.eventfd(0) for _ in range(rings)]
        self.connect()

    def connect(self):
        """Returns whether the daemon has listened to all of it."""
        if self._socket:
            self._socket.close()
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(50)
        wait_until(lambda: self._socket.connect_ex(self.path) == 0, "the export to listen", 50)
        try:
            self.send(SET_FEATURES, struct.pack("Q", VERSION_1 | INDIRECT | HAS_FLUSH))
            self.share()
            for ring, kick in enumerate(self.kicks):
                start = ring * RING_BYTES
                self.send(SET_VRING_NUM, struct.pack("II", ring, 128))
                self.send(SET_VRING_BASE, struct.pack("II", ring, self._answered(ring)))
                self.send(SET_VRING_ADDR, struct.pack("II4Q", ring, 0, start, start + USED, start + AVAILABLE, 0))
                self.send(SET_VRING_KICK, struct.pack("Q", ring), [kick])
        except ConnectionError:
            return False
        return self.is_heard()

    def send(self, verb, payload=b"", files=()):
        socket.send_fds(self._socket, [struct.pack("III", verb, 1, len(payload)) + payload], files)

    def is_heard(self):
        try:
            self.send(GET_FEATURES)
            return bool(self._socket.recv(20))
        except ConnectionError:
            return False

    def share(self, *more):
        """Its own memory, and each further file at an address that is that file's size."""
        sizes = [os.fstat(file).st_size for file in more]
        regions = [(0, self.size, 0, 0), *((size, size, size, 0) for size in sizes)]
        table = struct.pack("II", len(regions), 0) + b"".join(struct.pack("4Q", *each) for each in regions)
        self.send(SET_MEM_TABLE, table, [self.file, *more])

    def _answered(self, ring=0):
        return struct.unpack_from("H", self.memory, ring * RING_BYTES + USED + 2)[0]

    def succeeds(self, kind, address=BUFFER, length=0, seconds=50, offset=0, copies=1):
        """A request for the disk's bytes from `offset` on. Its copies come with the same kick."""
        struct.pack_into("IIQ", self.memory, HEADER, kind, 0, offset // 512)
        self.memory[STATUS] = 255
        data = [(address, length, NEXT | FILLED * (kind == READ))] if length else []
        chain = [(HEADER, 16, NEXT), *data, (STATUS, 1, FILLED)]
        for index, link in enumerate(chain):
            struct.pack_into("QIHH", self.memory, CHAIN + 16 * index, *link, index + 1)
        struct.pack_into("QIHH", self.memory, 0, CHAIN, 16 * len(chain), TABLE, 0)
        self._sent += copies
        struct.pack_into("H", self.memory, AVAILABLE + 2, self._sent)
        os.eventfd_write(self.kicks[0], 1)
        try:
            wait_until(lambda: self._answered() == self._sent, "an answer", seconds)
        except TimeoutError:
            return False
        return self.memory[STATUS] == 0

    def writes(self, letter, seconds=50):
        self.memory[BUFFER:BUFFER + 4096] = letter * 4096
        return self.succeeds(WRITE, length=4096, seconds=seconds) and self.succeeds(FLUSH)

    def read(self, seconds=50):
        """The disk's first byte, or None."""
        return self.memory[BUFFER:BUFFER + 1] if self.succeeds(READ, length=4096, seconds=seconds) else None
