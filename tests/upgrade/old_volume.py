"""A volume of format 1, filled by the last program that wrote that format.

conversion_test.cc converts a saved one, and knows what fill() puts there. To save it again:

    PYTHONPATH=tools:tests python3 tests/upgrade/old_volume.py > tests/upgrade/old_volume.txt
"""

import os
import tempfile
import time
from pathlib import Path

from lab import Lab
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, data_ranges, fallocate, opened, run
from older_programs import built_from

LAST_OF_FORMAT_1 = "83db35a"
IMAGES = ("a.raw", "dir/b.raw")
# In the root page, in two leaves, and under two more map blocks.
WRITTEN = (0, 1, 300, 1300, 200_000, 300_000)
DISCARDED = 2
EMPTY_FILES = 30  # more than a directory's own bucket holds
SECTOR = 512


def content(path, mebibyte):
    return f"{path}@{mebibyte}".encode().ljust(SECTOR, b"\0")


def fill(first, second):
    """Through two mounts."""
    (first / "dir").mkdir()
    for mount, path in zip((first, second), IMAGES):
        with opened(mount / path) as image:
            for mebibyte in (*WRITTEN, DISCARDED):
                os.pwrite(image, content(path, mebibyte), mebibyte * MiB)
            fallocate(image, PUNCH_HOLE | KEEP_SIZE, DISCARDED * MiB, MiB)
            os.fsync(image)
    os.setxattr(first / IMAGES[0], "user.guest", b"web")
    for number in range(EMPTY_FILES):
        (second / f"dir/f{number}").touch()
    (first / "deleted").write_bytes(b"secret")
    (first / "deleted").unlink()


def verify(mount):
    for path in IMAGES:
        with opened(mount / path, os.O_RDONLY) as image:
            assert os.fstat(image).st_size == max(WRITTEN) * MiB + SECTOR
            for mebibyte in WRITTEN:
                assert os.pread(image, SECTOR, mebibyte * MiB) == content(path, mebibyte)
            assert os.pread(image, SECTOR, DISCARDED * MiB) == bytes(SECTOR)
    assert os.getxattr(mount / IMAGES[0], "user.guest") == b"web"
    assert len(os.listdir(mount / "dir")) == EMPTY_FILES + 1
    assert not (mount / "deleted").exists()


def save():
    """A line for each sector that is not zeros: its number, and its bytes up to the last such."""
    # With no reservation, anybody can read the LUN.
    options = "--fencing timed --max-io-delay 2s --max-hosts 4 --max-files 64".split()
    options += ["--journal-size", "1M"]
    with tempfile.TemporaryDirectory() as directory, Lab(
        directory, size="96M", stale_window="3s", region_size="4M", format_options=options,
        bin_directory=built_from(LAST_OF_FORMAT_1),
    ) as lab:
        fill(*(host.mount for host in lab.hosts))
        time.sleep(3)  # for the pools to fill, so that some regions are given back as zeroed
        lab.stop_hosts()
        copy = Path(directory) / "lun.raw"
        run("qemu-img", "convert", "-f", "raw", "-O", "raw", lab.url, copy)
        with opened(copy) as file:
            for start, end in data_ranges(file):
                for offset in range(start, end, SECTOR):
                    if data := os.pread(file, SECTOR, offset).rstrip(b"\0"):
                        print(offset // SECTOR, data.hex())


if __name__ == "__main__":
    save()
