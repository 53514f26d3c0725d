"""Lets one process do each of the hook's lasting tasks, and that one of the installed version."""

import contextlib
import fcntl
import hashlib
import os
import signal
import time
from pathlib import Path

LOCK_SECONDS = 4


def note_of(process: int) -> bytes:
    """What a holder of the installed version writes into the lock."""
    code = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
    return f"{process:10} {hashlib.sha256(code).hexdigest()}\n".encode()


def take(lock: int) -> bool:
    """Its holder may be just about to end."""
    deadline = time.monotonic() + LOCK_SECONDS
    while time.monotonic() < deadline:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        except BlockingIOError:
            time.sleep(0.05)
    return False


def holder_of(lock: int) -> int | None:
    status = os.fstat(lock)
    file = f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}:{status.st_ino}"
    rows = (line.split() for line in Path("/proc/locks").read_text().splitlines())
    return next((int(row[4]) for row in rows if row[1] == "FLOCK" and row[5] == file), None)


def end_another_version(lock: int) -> bool:
    """Returns whether the lock is worth another try."""
    if not (holder := holder_of(lock)):
        return True
    with contextlib.suppress(ProcessLookupError):
        process = os.pidfd_open(holder)
        if holder_of(lock) != holder or os.pread(lock, 256, 0) == note_of(holder):
            return False
        signal.pidfd_send_signal(process, signal.SIGTERM)
    return True


def becomes_the_only(task: str) -> bool:
    """Takes that task's lock until this process ends."""
    note = note_of(os.getpid())
    lock = os.open(f"/run/libvirt/atsfs-{task}.lock", os.O_RDWR | os.O_CREAT, 0o600)
    if is_taken := take(lock) or (end_another_version(lock) and take(lock)):
        os.pwrite(lock, note, 0)
    return is_taken
