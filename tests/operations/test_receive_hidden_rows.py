"""A deleted snapshot that has clones counts among the 64, but is in no list."""

import pytest
from cast import peek
from mounted import MiB, run


@pytest.mark.parametrize("has_a_clone", [False, True])  # the first is the control
def test_a_receive_that_finds_no_room_for_its_snapshot_changes_nothing(cast, has_a_clone):
    lab = cast.lab(hosts=1)
    mount, atsfs = lab.hosts[0].mount, lab.hosts[0].program
    (mount / "new").write_bytes(b"N" * MiB)
    lab.atsfs("snapshot", "create", mount / "new@sent")
    (mount / "image").write_bytes(b"T" * MiB)
    for number in range(64):
        lab.atsfs("snapshot", "create", mount / f"image@{number}")
    if has_a_clone:
        lab.atsfs("clone", mount / "image@0", mount / "clone")
    lab.atsfs("snapshot", "delete", mount / "image@0")
    (mount / "image").write_bytes(b"U" * MiB)
    done = run("sh", "-c", f"{atsfs} send {mount}/new@sent | {atsfs} receive --force {mount}/image", check=False)
    assert peek(mount / "image") == (b"U" if done.returncode else b"N"), done.stderr
