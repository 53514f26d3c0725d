"""Overwrites that need space on a full volume, although no snapshot shares their data."""

import errno
import os
import time

from backups import atsfs, take
from known_issues import expect, known_issue
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, fails_with, fallocate, opened, pattern, succeeds


@known_issue("zeros are merged with the block beneath them only into a new block")
def test_an_overwrite_works_on_a_full_volume_once_the_last_snapshot_is_deleted(make_lab):
    image = make_lab(hosts=1, size="256M").hosts[0].mount / "disk"
    image.write_bytes(pattern("disk", 4 * MiB))
    snapshot = take(image, "nightly")
    with opened(image) as disk, opened(image.with_name("filler")) as filler:
        fallocate(disk, PUNCH_HOLE | KEEP_SIZE, 0, 4096)
        with fails_with(errno.ENOSPC):
            for block in range(256):
                os.pwrite(filler, b"x", block * MiB)
        atsfs("snapshot", "delete", snapshot)
        deadline = time.monotonic() + 10
        while not succeeds(lambda: os.pwrite(disk, b"n" * 4096, 8192), [errno.ENOSPC]):
            expect(time.monotonic() < deadline, "the overwrite still needs a block")


@known_issue("a rollback grows the file first, and to clear the rest of a shared last page takes a block")
def test_an_image_that_was_shrunk_on_a_full_volume_is_rolled_back(make_lab):
    image = make_lab(hosts=1, size="256M").hosts[0].mount / "disk"
    image.write_bytes(pattern("disk", 8 * MiB))
    snapshot = take(image, "nightly")
    with opened(image.with_name("filler")) as filler, fails_with(errno.ENOSPC):
        for block in range(256):
            os.pwrite(filler, b"x", block * MiB)
    os.truncate(image, 4 * MiB + 512)
    expect(atsfs("snapshot", "rollback", snapshot, check=False).returncode == 0, "it is refused")
