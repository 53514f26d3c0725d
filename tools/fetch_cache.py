"""Where the tests keep what they fetch from Debian. All checkouts on a machine share it."""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

# Not under root's home, because some tests read from it as another user.
CACHE = (Path("/var/cache") if os.geteuid() == 0 else Path.home() / ".cache") / "atsfs-dev"


def cached(name: str, fill: Callable[[Path], None]) -> Path:
    """A directory that `fill` has filled, now or earlier. Any number of processes may ask at once."""
    CACHE.mkdir(parents=True, exist_ok=True)
    whole, partial = CACHE / name, CACHE / f"{name}.partial"
    with open(CACHE / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not whole.exists():
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            fill(partial)
            # So that a crash cannot leave half of it under its final name.
            subprocess.run(["sync", "--file-system", partial], check=True)
            partial.rename(whole)
    return whole
