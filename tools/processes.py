"""Where our programs are, and how to wait for them."""

import os
import socket
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def program(name, bin_directory=None):
    return str(Path(bin_directory or os.environ.get("ATSFS_BIN") or ROOT / "build/bin") / name)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_until(condition, what, seconds=60):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + seconds
    pause = 0.002
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(pause)
        pause = min(pause * 2, 0.05)
    return value
