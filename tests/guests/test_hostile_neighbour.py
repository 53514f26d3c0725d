"""A hostile front end on a real daemon. src/vhost/vhost_fuzz.cc goes much deeper."""

import contextlib
import mmap
import os
import random
import socket
import struct

from machines import VHOST

GET_FEATURES, SET_MEMORY_TABLE, SET_RING_SIZE, SET_RING_ADDRESS, SET_RING_KICK = 1, 5, 8, 9, 12
MEMORY_BYTES, RING_SIZE, AVAILABLE, USED, HEADERS = 2**20, 64, 1024, 2048, 4096
NEXT, WRITABLE = 1, 2


def send(connection, verb, payload=b"", descriptors=()):
    socket.send_fds(connection, [struct.pack("III", verb, 1, len(payload)) + payload], descriptors)


def fill_ring(memory, chance):
    """Requests that are nearly right, for anywhere on any disk."""
    for head in range(0, RING_SIZE - 2, 3):
        header, kind = HEADERS + 32 * head, chance.choice([0, 1, 1, 4, 11, 13])
        sector = chance.getrandbits(chance.choice([16, 21, 32, 64]))
        struct.pack_into("IIQ", memory, header, kind, 0, sector)
        parts = [(header, 16, NEXT), (2**16, chance.choice([16, 512, 2**19]),
                                      NEXT | (WRITABLE if kind == 0 else 0)),
                 (header + 16, 1, WRITABLE)]
        for index, part in enumerate(parts, head):
            struct.pack_into("QIHH", memory, 16 * index, *part, index + 1)
        struct.pack_into("H", memory, AVAILABLE + 4 + 2 * (head // 3), head)
    struct.pack_into("H", memory, AVAILABLE + 2, RING_SIZE // 3)
    for _ in range(chance.choice([0, 0, 8])):
        memory[chance.randrange(USED)] = chance.getrandbits(8)


def attack(path, chance, image):
    """Returns how many requests were answered."""
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        file, kick = os.memfd_create("guest"), os.eventfd(1)
        stack.callback(os.close, file)
        stack.callback(os.close, kick)
        os.ftruncate(file, MEMORY_BYTES)
        with mmap.mmap(file, MEMORY_BYTES) as memory:
            memory[2**16:] = b"\xEE" * (MEMORY_BYTES - 2**16)
            fill_ring(memory, chance)
        connection.connect(str(path))
        send(connection, SET_MEMORY_TABLE, struct.pack("IIQQQQ", 1, 0, 0, MEMORY_BYTES, 0, 0), [file])
        send(connection, SET_RING_SIZE, struct.pack("II", 0, RING_SIZE))
        send(connection, SET_RING_ADDRESS, struct.pack("IIQQQQ", 0, 0, 0, USED, AVAILABLE, 0))
        send(connection, SET_RING_KICK, bytes(8), [kick])
        for _ in range(50):
            send(connection, GET_FEATURES)
            connection.recv(20)
        answered = struct.unpack("H", os.pread(file, 2, USED + 2))[0]

        with contextlib.suppress(ConnectionError):
            os.ftruncate(file, chance.choice([0, HEADERS, MEMORY_BYTES]))
            os.eventfd_write(kick, 1)
            for _ in range(5):
                send(connection, chance.randrange(34), chance.randbytes(chance.randrange(48)),
                     chance.choice([[], [file], [kick], [image.fileno()]]))
        return answered


def test_hostile_neighbour_harms_neither_the_daemon_nor_another_guest(make_fleet):
    fleet = make_fleet(hosts=1)
    host, path = fleet.lab.hosts[0], fleet.sockets / "hostile"
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST).start_load()
    image = fleet.create_image(VHOST, "hostile", "32M")
    fleet.lab.atsfs("export", image, "--socket", path)

    with open(image, "rb") as on_own_mount:
        answered = sum(attack(path, random.Random(seed), on_own_mount) for seed in range(200))
        # An attack hangs up in mid-flight, so a busy machine needs more of them to get as far.
        for seed in range(200, 1000):
            if answered > 500:
                break
            answered += attack(path, random.Random(seed), on_own_mount)
    assert answered > 500 and b"\xEE" in image.read_bytes()
    assert image.stat().st_size == 32 * 2**20
    machine.wait_for_progress().finish_load()
    fleet.lab.check()
