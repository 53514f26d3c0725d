"""A rollback that fails has changed nothing, or says that it may have."""

import itertools

import pytest
from backups import atsfs, take
from mounted import MiB, pattern
from receivers import content


@pytest.mark.parametrize("size", [MiB + 5, 3 * MiB + 5], ids=["shrinks", "grows"])
def test_a_rollback_that_meets_a_full_array_at_any_write_hides_no_change(make_lab, size):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    old, new = pattern("old", size), pattern("new", 2 * MiB)
    for writes in itertools.count():
        image = host.mount / f"image{writes}"
        image.write_bytes(old)
        snapshot = take(image, "old")
        image.write_bytes(new)
        lab.wait_for_release(image.name)
        lab.san.fault("no-space", host=host.name, op="write", skip=writes, count=6)
        done = atsfs("snapshot", "rollback", snapshot, check=False)
        lab.san.clear()
        lab.wait_for_release(image.name)
        if done.returncode == 0:
            assert content(image) == old
            if writes > 16:  # some earlier failures do not fail the command
                break
        else:
            assert content(image) == new or "may have been made; run it again" in done.stderr, done.stderr
