"""A busy iSCSI target may close its window of commands (RFC 7143, 4.2.2.1). With timed fencing, a write that
waits for room must not be sent once the host's heartbeat is overdue."""

import contextlib
import socket
import struct
import threading
from urllib.parse import urlsplit

import pytest
from cast import comes_true, peek

from lab_host import Host

ROOM = 8


class Throttle:
    """Holds nothing back. It only narrows MaxCmdSN in the array's answers, so it needs a session without digests."""

    def __init__(self, array_port):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port, self.is_busy, self._last, self._lock = self._listener.getsockname()[1], False, {}, threading.Lock()
        threading.Thread(target=self._accept, args=[array_port], daemon=True).start()

    def _accept(self, array_port):
        while True:
            host, array = self._listener.accept()[0], socket.create_connection(("127.0.0.1", array_port))
            for end in host, array:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for direction in self._forward, self._answer:
                threading.Thread(target=direction, args=[host, array], daemon=True).start()

    def _forward(self, host, array):
        with contextlib.suppress(OSError):
            while data := host.recv(1 << 16):
                array.sendall(data)
        with contextlib.suppress(OSError):
            array.shutdown(socket.SHUT_RDWR)

    def _answer(self, host, array):
        stream, most = array.makefile("rb"), None
        with contextlib.suppress(OSError):
            while len(header := bytearray(stream.read(48))) == 48:
                rest = stream.read(header[4] * 4 + (int.from_bytes(header[5:8], "big") + 3) // 4 * 4)
                with self._lock:
                    status, expected = self._last[host] = struct.unpack_from(">II", header, 24)
                    if most is None or not self.is_busy:
                        most = expected + ROOM
                    struct.pack_into(">I", header, 32, most)
                    host.sendall(header + rest)
            host.shutdown(socket.SHUT_RDWR)

    def open(self):
        """By a NOP-In, as the RFC has it."""
        with self._lock:
            self.is_busy = False
            for host, (status, expected) in self._last.items():
                with contextlib.suppress(OSError):
                    host.sendall(struct.pack(">BB14xiiIII12x", 0x20, 0x80, -1, -1, status + 1, expected,
                                             expected + ROOM))


@pytest.mark.parametrize("way", ["status_busy", "closed_window"])
def test_with_timed_fencing_a_busy_array_gets_no_write_after_the_takeover(cast, way):
    lab = cast.lab(hosts=1, grace="4s", stale_window="60s", cache="protected", san_options={"no_digests": True},
                   format_options=["--fencing", "timed", "--max-io-delay", "2s", "--new-lun"],
                   mount_options=["--allow-no-digests"])
    port = urlsplit(lab.url).port
    throttle = Throttle(port)
    peer = lab.hosts[0]
    victim = Host("h1", lab.url.replace(f":{port}/", f":{throttle.port}/"), lab.directory / "h1",
                  ["--allow-no-digests"])
    lab.hosts.append(victim)
    old = cast.holder(victim.start().mount / "image").do("os.pwrite(f, b'O' * 4096, 0); os.fsync(f)")

    if way == "closed_window":
        throttle.is_busy = True
    else:
        lab.san.fault("busy", host="h1")
    old.begin("while True: os.pwrite(f, b'O' * 4096, 0)")
    new = cast.holder(peer.mount / "image")
    assert comes_true(lambda: new.ask("os.pwrite(f, b'N' * 4096, 0)") == 4096, 60)
    new.do("os.fsync(f)")
    assert peek(peer.mount / "image") == b"N"

    throttle.open()
    lab.san.clear()
    assert old.answer() == "EIO"
    assert peek(peer.mount / "image") == b"N"
