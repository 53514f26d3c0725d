"""A TCP relay that can hold a host's commands back, for an array that has no faults of its own."""

import contextlib
import socket
import threading


class Connection:
    def __init__(self, client, server):
        self.client, self.server = client, server
        self.held = None  # bytes, while it is holding
        self.answers = b""  # what the array has said since the release
        self._released = False
        self._lock = threading.Lock()
        for direction in (self._forward, self._answer):
            threading.Thread(target=direction, daemon=True).start()

    def hold(self):
        with self._lock:
            self.held = b""

    def hang_up_on_host(self):
        """The array's side stays open, and what is held can still reach it."""
        with contextlib.suppress(OSError):  # the host has hung up already
            self.client.shutdown(socket.SHUT_RDWR)

    def release(self):
        with self._lock, contextlib.suppress(OSError):
            held, self.held, self._released = self.held, None, True
            self.server.sendall(held)

    def _forward(self):
        with contextlib.suppress(OSError):
            while data := self.client.recv(1 << 16):
                with self._lock:
                    if self.held is None:
                        self.server.sendall(data)
                    else:
                        self.held += data
        # LIO takes one login at a time, and would wait 15 s for each that the host has given up.
        with self._lock, contextlib.suppress(OSError):
            if self.held is None:
                self.server.shutdown(socket.SHUT_RDWR)

    def _answer(self):
        with contextlib.suppress(OSError):
            while data := self.server.recv(1 << 16):
                if self._released:
                    self.answers += data
                with contextlib.suppress(OSError):
                    self.client.sendall(data)
        with contextlib.suppress(OSError):
            self.client.shutdown(socket.SHUT_RDWR)


class Relay:
    def __init__(self, array_port):
        self.array_port = array_port
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        self.connections = []
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                server = socket.create_connection(("127.0.0.1", self.array_port))
                for end in (client, server):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.connections.append(Connection(client, server))

    def limit_buffers(self, size):
        """Of later connections, for what their hosts send."""
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)

    def close(self):
        ends = [end for each in self.connections for end in (each.client, each.server)]
        for end in [self._listener, *ends]:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
            end.close()
