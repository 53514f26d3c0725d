"""An `atsfs receive` that a test can stop at a chosen point."""

import contextlib
import subprocess
from pathlib import Path

from backups import receive, send, take
from mounted import pattern
from processes import program, wait_until


def content(path):
    """By a child, so that this process never has a file open on a stalled mount."""
    return subprocess.run(["cat", path], capture_output=True, check=True, timeout=120).stdout


def two_nights(image, copy, old_size, new_size):
    """`copy` gets the snapshot "old". Returns both contents."""
    old, new = pattern("old", old_size), pattern("new", new_size)
    image.write_bytes(old)
    receive(copy, send(take(image, "old")))
    image.write_bytes(new)
    take(image, "new")
    return old, new


class Receiver:
    """It holds its image, and has been given all of the stream but the last byte."""

    def __init__(self, image, stream):
        self.last = stream[-1:]
        self.process = subprocess.Popen([program("atsfs"), "receive", "--force", image], stdin=subprocess.PIPE,
                                        stderr=subprocess.PIPE)
        self.process.stdin.write(stream[:-1])
        self.process.stdin.flush()
        wait_until(self.is_waiting, "the receiver to wait for the rest", 120)

    def is_waiting(self):
        assert self.process.poll() is None, self.process.stderr.read()
        own = Path(f"/proc/{self.process.pid}")
        with contextlib.suppress(OSError):
            has_staged = any(file.readlink().name.endswith("(deleted)") for file in (own / "fd").iterdir())
            call = (own / "syscall").read_text().split()
            return has_staged and call[0] == "0" and (own / f"fd/{int(call[1], 16)}").is_fifo()
        return False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def go_on(self):
        self.process.stdin.write(self.last)
        self.process.stdin.close()
        return self

    def go_on_for(self, lab, host, writes, **narrowing):
        """The array holds the host's writes after so many. False if the receiver ended first."""
        lab.san.fault("stall", host=host.name, op="write", skip=writes, **narrowing)
        self.go_on()
        wait_until(lambda: lab.san.held() or self.process.poll() is not None, "a write to be held", 120)
        return self.process.poll() is None

    def outcome(self):
        """Its exit code, and what it said."""
        return self.process.wait(240), self.process.stderr.read().decode()
