"""Debian packages that are unpacked under build/ and not installed, because installing them would
change the machine: a kernel, or a server that starts itself."""

import fcntl
import shutil
import subprocess
from pathlib import Path

CACHE = Path(__file__).resolve().parent.parent / "build/unpacked"


def _download_and_extract(package, directory):
    subprocess.run(["apt-get", "-qq", "-o", "APT::Sandbox::User=root", "download", package],
                   cwd=directory, check=True)
    archive = next(directory.glob("*.deb"))
    subprocess.run(["dpkg-deb", "--extract", archive, directory], check=True)
    archive.unlink()


def unpacked(name, find_package=None, prepare=None):
    """The directory that holds a package's files. It is fetched on first use.

    The package is `name`, or what `find_package()` says. `prepare(directory)` runs once.
    """
    find_package = find_package or (lambda: name)
    CACHE.mkdir(parents=True, exist_ok=True)
    whole, partial = CACHE / name, CACHE / f"{name}.partial"
    with open(CACHE / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not whole.exists():
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            try:
                _download_and_extract(find_package(), partial)
            except subprocess.CalledProcessError:  # most often, the package lists are out of date
                subprocess.run(["apt-get", "-qq", "update"], check=True)
                _download_and_extract(find_package(), partial)
            if prepare:
                prepare(partial)
            partial.rename(whole)
    return whole
