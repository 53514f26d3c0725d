"""Debian packages that are unpacked into a cache and not installed, because installing them would
change the machine: a kernel, or a server that starts itself."""

import subprocess
import tempfile
from pathlib import Path

from debian_root import mirror
from fetch_cache import cached

KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"


def _apt(program, *arguments, **options):
    command = [program, "-o", "APT::Sandbox::User=root", "-o", "Acquire::Retries=5", *arguments]
    return subprocess.check_output(command, text=True, **options)


def _download_and_extract(packages, directory, options=()):
    _apt("apt-get", "-qq", *options, "download", *packages, cwd=directory)
    for archive in list(directory.glob("*.deb")):
        subprocess.run(["dpkg-deb", "--extract", archive, directory], check=True)
        archive.unlink()


def _fetch_from_suite(suite, find_packages, directory):
    """From wherever this machine gets Debian, with lists of its own, which are then thrown away."""
    with tempfile.TemporaryDirectory() as state:
        Path(state, "lists/partial").mkdir(parents=True)
        Path(state, "sources.list").write_text(f"deb [signed-by={KEYRING}] {mirror()} {suite} main\n")
        settings = {"Dir::Etc::SourceList": f"{state}/sources.list", "Dir::Etc::SourceParts": "/dev/null",
                    "Dir::State::Lists": f"{state}/lists", "Dir::State::status": "/dev/null",
                    "Dir::Cache": state}
        options = [f"-o{name}={value}" for name, value in settings.items()]
        _apt("apt-get", "-qq", *options, "--error-on=any", "update")
        _download_and_extract(find_packages(*options), directory, options)


def _fetch(find_packages, directory):
    try:
        _download_and_extract(find_packages(), directory)
    except subprocess.CalledProcessError:  # most often, the package lists are out of date
        _apt("apt-get", "-qq", "update")
        _download_and_extract(find_packages(), directory)


def unpacked(name, find_packages=None, prepare=None, suite=None):
    """The directory that holds a package's files. It is fetched on first use.

    The package is `name`, or what `find_packages(*options_for_apt)` lists. It comes from `suite`, or
    else from this machine's own release. `prepare(directory)` runs once.
    """
    find_packages = find_packages or (lambda *_: [name])

    def fill(directory):
        if suite:
            _fetch_from_suite(suite, find_packages, directory)
        else:
            _fetch(find_packages, directory)
        if prepare:
            prepare(directory)

    return cached(name, fill)
