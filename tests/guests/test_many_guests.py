"""P12: 125 guests take 256 MiB of their host, and 32 for each worker, whatever they ask for."""

import contextlib
import fcntl
import mmap
import os
import re
import socket
import struct
from pathlib import Path

import pytest
from mounted import KiB, MiB, pattern
from processes import program, wait_until

GET_FEATURES, SET_FEATURES, SET_MEMORY_TABLE = 1, 2, 5
SET_RING_SIZE, SET_RING_ADDRESS, SET_RING_KICK = 8, 9, 12
VERSION_1, INDIRECT_TABLES, FLUSHES = 1 << 32, 1 << 28, 1 << 9
NEXT, WRITABLE, INDIRECT = 1, 2, 4
READ, WRITE = 0, 1
GUESTS, QUEUES, RING_SIZE, WORKERS = 125, 4, 128, 4
# Each ring has a page, with one request that it offers many times. The data follows the rings.
AVAILABLE, USED, HEADER, STATUS, TABLE = 16, 288, 1328, 1344, 2048
DATA, SEGMENT_BYTES = QUEUES * 4 * KiB, 64 * KiB


class Guest:
    """Its memory is small, because the daemon's figure includes what it has touched of that."""

    def __init__(self, stack, lab, name, is_sealed, data_bytes=SEGMENT_BYTES):
        self.image, path = lab.hosts[0].mount / name, lab.directory / f"{name}.sock"
        self.image.write_bytes(b"x")
        os.truncate(self.image, 32 * MiB)
        lab.atsfs("export", self.image, "--socket", path)
        file, size = os.memfd_create("guest", os.MFD_ALLOW_SEALING), DATA + data_bytes
        self._kicks = [os.eventfd(0) for _ in range(QUEUES)]
        for descriptor in file, *self._kicks:
            stack.callback(os.close, descriptor)
        os.ftruncate(file, size)
        if is_sealed:
            fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
        self.memory = stack.enter_context(mmap.mmap(file, size))
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(str(path))

        def send(verb, payload=b"", *descriptors):
            socket.send_fds(connection, [struct.pack("III", verb, 1, len(payload)) + payload], descriptors)

        send(SET_FEATURES, struct.pack("Q", VERSION_1 | INDIRECT_TABLES | FLUSHES))
        send(SET_MEMORY_TABLE, struct.pack("IIQQQQ", 1, 0, 0, size, 0, 0), file)
        for queue, kick in enumerate(self._kicks):
            page = queue * 4 * KiB
            send(SET_RING_SIZE, struct.pack("II", queue, RING_SIZE))
            send(SET_RING_ADDRESS, struct.pack("IIQQQQ", queue, 0, page, page + USED, page + AVAILABLE, 0))
            send(SET_RING_KICK, struct.pack("Q", queue), kick)
        send(GET_FEATURES)
        connection.recv(20)

    def _index(self, queue, part):
        return struct.unpack_from("H", self.memory, queue * 4 * KiB + part + 2)[0]

    def offer(self, kind, size, depth, queues=QUEUES):
        """A request that is longer than our data uses that again and again."""
        most = len(self.memory) - DATA
        data = [(DATA, min(most, size - done), NEXT | (WRITABLE if kind == READ else 0))
                for done in range(0, size, most)]
        for queue, kick in enumerate(self._kicks[:queues]):
            page = queue * 4 * KiB
            struct.pack_into("IIQB", self.memory, page + HEADER, kind, 0, 0, 0xFF)
            chain = [(page + HEADER, 16, NEXT), *data, (page + STATUS, 1, WRITABLE)]
            for index, part in enumerate(chain):
                struct.pack_into("QIHH", self.memory, page + TABLE + 16 * index, *part, index + 1)
            struct.pack_into("QIHH", self.memory, page, page + TABLE, 16 * len(chain), INDIRECT, 0)
            struct.pack_into("H", self.memory, page + AVAILABLE + 2, self._index(queue, AVAILABLE) + depth)
            os.eventfd_write(kick, 1)

    def is_served(self):
        if any(self._index(queue, USED) != self._index(queue, AVAILABLE) for queue in range(QUEUES)):
            return False
        assert not any(self.memory[queue * 4 * KiB + STATUS] for queue in range(QUEUES))
        return True


def make_host(make_lab, has_swap=False, workers=WORKERS, **options):
    lab = make_lab(hosts=1, cache="protected", stale_window="120s", grace="100s",
                   mount_options=["--workers", str(workers)], **options)
    host = lab.hosts[0]
    if has_swap:
        host.stop()
        host.environment |= {"LD_PRELOAD": program("pretend-swap")}
        host.start()
    return lab, host


def peak_memory(host):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{host.pid}/status").read_text())[1]) * KiB


def wait_for(guests):
    wait_until(lambda: all(guest.is_served() for guest in guests), "every answer", seconds=300)


@pytest.mark.parametrize("is_sealed, has_swap", [(True, False), (False, False), (True, True)],
                         ids=["lent", "unsealed", "swap"])
def test_guests_that_all_wait_out_a_stall_take_bounded_memory(make_lab, is_sealed, has_swap):
    lab, host = make_host(make_lab, has_swap)
    with contextlib.ExitStack() as stack:
        guests = [Guest(stack, lab, f"guest{index}", is_sealed) for index in range(GUESTS)]
        for kind, size, depth in (WRITE, MiB, 2), (READ, 4 * KiB, RING_SIZE), (READ, 7 * MiB, 1):
            lab.san.fault("stall", seconds=1)
            for guest in guests:
                guest.offer(kind, size, depth)
            wait_for(guests)
    assert peak_memory(host) < (256 + 32 * WORKERS) * MiB


def test_copies_that_wait_for_space_stop_no_other_guest_and_its_pieces_are_in_order(make_lab):
    """They have all the memory that one thread gives, so the neighbour's data goes in pieces."""
    lab, host = make_host(make_lab, workers=0, size="1G")
    data = pattern("neighbour", 5 * MiB + 512)
    with contextlib.ExitStack() as stack:
        guests = [Guest(stack, lab, f"guest{index}", is_sealed=False) for index in range(20)]
        neighbour = Guest(stack, lab, "neighbour", is_sealed=False, data_bytes=len(data))
        neighbour.offer(WRITE, len(data), 1)
        wait_for([neighbour])
        with open(host.mount / "filler", "wb", buffering=0) as filler:
            for step in 8 * MiB, MiB:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
        for guest in guests:
            guest.offer(WRITE, 2 * MiB, 4)
        wait_until(lambda: all(f"{guest.image.name}: the guest is waiting" in host.log.read_text()
                               for guest in guests), "all to wait for space")

        neighbour.memory[DATA:] = data
        neighbour.offer(WRITE, len(data), 1, queues=1)
        wait_for([neighbour])
        neighbour.memory[DATA:] = bytes(len(data))
        neighbour.offer(READ, len(data), 1, queues=1)
        wait_for([neighbour])
        assert neighbour.memory[DATA:] == data == neighbour.image.read_bytes()[: len(data)]
        assert not any(guest.is_served() for guest in guests)
        assert peak_memory(host) < 128 * MiB

        os.unlink(host.mount / "filler")
        wait_for(guests)
