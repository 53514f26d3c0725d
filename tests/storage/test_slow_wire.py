"""With timed fencing, a host whose heartbeat is overdue sends no write. Nor may its kernel, from a socket."""

import contextlib
import socket
import time
from urllib.parse import urlsplit

import relay
from cast import comes_true, peek

from lab_host import Host
from processes import wait_until

PIECE, PIECES = 64 << 10, 16
BURST = (f"threads = [threading.Thread(target=libc.pwrite, args=(f, b'O' * {PIECE}, {PIECE}, n * {PIECE}))"
         f" for n in range({PIECES})]; [each.start() for each in threads]; [each.join() for each in threads]")


def test_with_timed_fencing_no_write_leaves_a_socket_after_the_takeover(cast, monkeypatch):
    class Wire(relay.Connection):
        """Once narrow, it takes 25 kB a second. Its buffer is so small that the rest waits in the host."""
        is_narrow, narrow_bytes, has_ended = False, 0, False

        def _forward(self):
            while Wire.is_narrow:  # or a new session's heartbeat would prevent the takeover
                time.sleep(0.05)
            with contextlib.suppress(OSError):
                while data := self.client.recv(1250 if Wire.is_narrow else 1 << 16):
                    self.server.sendall(data)
                    if Wire.is_narrow:
                        self.narrow_bytes += len(data)
                        time.sleep(0.05)
            with contextlib.suppress(OSError):
                self.server.shutdown(socket.SHUT_WR)
            self.has_ended = True

    monkeypatch.setattr(relay, "Connection", Wire)
    lab = cast.lab(hosts=1, grace="4s", stale_window="120s", cache="protected",
                   format_options=["--fencing", "timed", "--max-io-delay", "2s", "--new-lun"])
    way = cast.enter_context(contextlib.closing(relay.Relay(urlsplit(lab.url).port)))
    way.limit_buffers(2048)
    peer, victim = lab.hosts[0], Host("h1", lab.url.replace(f":{way.array_port}/", f":{way.port}/"),
                                      lab.directory / "h1")
    lab.hosts.append(victim)
    old = cast.holder(victim.start().mount / "image", "os.O_RDWR | os.O_CREAT | os.O_DIRECT")
    old.do(f"os.pwrite(f, b'O' * {PIECE * PIECES}, 0); os.fsync(f)")
    for _ in range(5):
        old.do(BURST)
    new = cast.holder(peer.mount / "image")

    Wire.is_narrow = True
    old.begin(BURST)
    busy = wait_until(lambda: [each for each in way.connections if each.narrow_bytes > 8192], "the writes", 120)
    assert comes_true(lambda: new.ask(f"os.pwrite(f, b'N' * {PIECE * PIECES}, 0)") == PIECE * PIECES, 120)
    new.do("os.fsync(f)")
    Wire.is_narrow = False
    old.answer()
    wait_until(lambda: all(each.has_ended for each in busy), "the end of the old sessions", 120)
    assert peek(peer.mount / "image", 0, PIECE * PIECES)[::PIECE] == b"N" * PIECES
