"""A lookup uses what was read for its own system call, and nothing older (src/fuse/walks.h)."""

import contextlib
import os

import pytest
from test_restart import new_lab  # noqa: F401

from mounted import opened


@pytest.mark.parametrize("without_guard", [None, "each_call_has_its_own_round"])
def test_a_lookup_sees_what_a_peer_did_after_a_stat_of_its_directory(new_lab, without_guard):  # noqa: F811
    here, there = (host.mount for host in new_lab(hosts=2, without_guard=without_guard).hosts)
    seen, expected = [], []
    (there / "image").touch()
    (here / "other").mkdir()
    with opened(here, os.O_RDONLY) as directory, opened(here / "other", os.O_RDONLY) as other:
        for size in range(1, 17):
            os.fstat(other)
            os.fstat(directory)  # this reads the name that was last looked up there
            (there / "next").write_bytes(bytes(size))
            if size > 8:  # a replaced file may be freed at once, and then the kernel looks again by itself
                os.rename(there / "image", there / f"old{size}")
            os.rename(there / "next", there / "image")
            expected.append(((there / "image").stat().st_ino, size))
            with contextlib.suppress(OSError):
                found = os.stat("image", dir_fd=directory)
                seen.append((found.st_ino, found.st_size))
    assert (seen == expected) == (without_guard is None)


def test_a_path_follows_directories_that_a_peer_swaps(here, there):
    for name in "ab":
        (here / name / "inner").mkdir(parents=True)
        (here / name / "inner/disk").write_text(name)
    for letter in "abab":
        for _ in range(2):
            assert (here / "a/inner/disk").read_text() == letter
        for old, new in ("a", "c"), ("b", "a"), ("c", "b"):
            os.rename(there / old, there / new)
