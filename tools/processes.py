"""Where our programs are, and how to wait for them."""

import contextlib
import os
import socket
import time
from pathlib import Path

from needs import EMULATOR, need

ROOT = Path(__file__).resolve().parent.parent
EMULATOR_CORES = "ATSFS_EMULATOR_CORES"  # where emulated hosts are to run, as the test runner says
EVIDENCE = "ATSFS_EVIDENCE"  # where a test that fails leaves its logs, for the runner to keep
MOST_PORTS_HELD = 64

_port_holders: list[socket.socket] = []


def program(name, bin_directory=None):
    return str(Path(bin_directory or os.environ.get("ATSFS_BIN") or ROOT / "build/bin") / name)


def on_emulator_cores() -> list[str]:
    """The words before the command of an emulated host, whose daemon has deadlines in real time."""
    need(EMULATOR)
    cores = os.environ.get(EMULATOR_CORES)
    return ["taskset", "-c", cores] if cores else []


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def thread_states(pid: int) -> set[str]:
    """Letters such as R, D and T. Some threads are brief, and end before they can be looked at."""
    states = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
    return states


def free_port():
    """A port for a server that sets SO_REUSEADDR. It stays bound here, so the kernel gives it to no
    other test before that server starts, or while it restarts."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    _port_holders.append(holder)
    if len(_port_holders) > MOST_PORTS_HELD:
        _port_holders.pop(0).close()
    return holder.getsockname()[1]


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
