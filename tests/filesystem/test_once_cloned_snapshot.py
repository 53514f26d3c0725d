"""A deleted snapshot whose clones have all gone shares nothing."""

import errno
import os
import time

import pytest
from backups import atsfs, take
from mounted import MiB, fails_with, opened, pattern, succeeds
from processes import wait_until


@pytest.mark.parametrize("wanted", ["an overwrite", "its space"])
def test_deleting_a_snapshot_that_had_a_clone_relieves_a_full_volume(make_lab, wanted):
    lab = make_lab(hosts=1, size="256M")
    image = lab.hosts[0].mount / "disk"
    image.write_bytes(pattern("disk", 8 * MiB))
    snapshot = take(image, "ready")
    atsfs("clone", snapshot, image.with_name("clone"))
    image.with_name("clone").unlink()
    wait_until(lambda: lab.json("check", image.parent)["orphans"] == 0, "the clone's end")
    with opened(image) as disk, opened(image.with_name("filler")) as filler:
        if wanted == "its space":
            os.pwrite(disk, pattern("new", 8 * MiB), 0)
        with fails_with(errno.ENOSPC):
            for block in range(256):
                os.pwrite(filler, b"x", block * MiB)
        atsfs("snapshot", "delete", snapshot)
        target, offset = (disk, 0) if wanted == "an overwrite" else (filler, block * MiB)
        began, refusals = time.monotonic(), 0
        while not succeeds(lambda: os.pwrite(target, b"n" * 4096, offset), [errno.ENOSPC]):
            refusals += 1
            assert time.monotonic() < began + 20, "ENOSPC for good"
        assert refusals == 0, f"ENOSPC for {time.monotonic() - began:.2f} s"
