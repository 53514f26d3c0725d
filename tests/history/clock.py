"""One time line for every record of a run, without comparing the clocks of two machines.

On one machine all processes share the monotonic clock. On several, each reading is a round trip to
a time server, so the answer is an instant that really lay between the question and the reply.
"""

import socket
import struct
import threading
import time

REPLY = struct.Struct("<Qd")
QUESTION = struct.Struct("<Q")
RESEND_SECONDS = 0.2
PATIENCE_SECONDS = 600


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def serve_time(address):
    """Answers with Unix time as it was at the start, plus the monotonic time since."""
    origin = time.time() - time.monotonic()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(split_address(address))
        while True:
            question, sender = server.recvfrom(QUESTION.size)
            server.sendto(question + struct.pack("<d", origin + time.monotonic()), sender)


class Clock:
    def __init__(self, time_server=""):
        self.time_server = time_server
        self._thread = threading.local()

    def now(self):
        return round(self._ask() if self.time_server else time.monotonic(), 6)

    def sleep_until(self, instant):
        while (left := instant - self.now()) > 0:
            time.sleep(min(left, 1))

    def _ask(self):
        thread = self._thread
        if not hasattr(thread, "socket"):
            thread.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            thread.socket.settimeout(RESEND_SECONDS)
            host, port = split_address(self.time_server)
            thread.address = socket.getaddrinfo(host, port, socket.AF_INET)[0][4]
            thread.questions = 0
        thread.questions += 1
        for _ in range(int(PATIENCE_SECONDS / RESEND_SECONDS)):
            try:
                thread.socket.sendto(QUESTION.pack(thread.questions), thread.address)
                while True:  # a late answer to an earlier question would lie in the past
                    answered, instant = REPLY.unpack(thread.socket.recv(REPLY.size))
                    if answered == thread.questions:
                        return instant
            except TimeoutError:
                continue
        raise RuntimeError(f"the time server at {self.time_server} does not answer")
