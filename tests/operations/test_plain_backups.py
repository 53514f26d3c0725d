"""A backup that is on no volume stays one whole night, whatever else happens to it."""

import os
import subprocess

import pytest
from backups import receive, send, take, write_at
from mounted import KiB, MiB, opened, run
from processes import program, wait_until
from receivers import Receiver, two_nights


def receive_failing(calls, error, copy, stream):
    return subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", f"inject={calls}:error={error}",
                           program("atsfs"), "receive", "--force", copy], input=stream, check=False).returncode


@pytest.mark.parametrize("base", ["old", None], ids=["changes", "full"])
@pytest.mark.parametrize("has_gone", [False, True], ids=["open", "gone"])
def test_a_writer_that_came_meanwhile_stops_it(here, tmp_path, base, has_gone):
    copy = tmp_path / "copy"
    two_nights(here / "image", copy, MiB, MiB)
    with Receiver(copy, send(f"{here}/image@new", base)) as receiver, copy.open("r+b") as writer:
        if has_gone:
            writer.write(b"meanwhile")
            writer.close()
        before = copy.read_bytes()
        assert receiver.go_on().outcome()[0] == 1
    assert copy.read_bytes() == before and os.listdir(tmp_path) == ["copy"]


def test_zeros_are_written_where_holes_cannot_be_punched(here, tmp_path):
    image, copy = here / "image", tmp_path / "copy"
    write_at(image, 0, 4 * MiB)
    receive(copy, send(take(image, "old")))
    run("fallocate", "--punch-hole", "-o", str(64 * KiB), "-l", str(2 * MiB + 64 * KiB), image)
    assert receive_failing("fallocate", "EOPNOTSUPP", copy, send(take(image, "new"), "old")) == 0
    assert copy.read_bytes() == image.read_bytes()


@pytest.mark.parametrize("base", ["old", None], ids=["changes", "full"])
@pytest.mark.parametrize(("calls", "error"), [("fallocate,pwrite64", "ENOSPC"), ("ftruncate", "EFBIG")])
def test_a_filesystem_without_room_keeps_the_old_night(here, tmp_path, base, calls, error):
    copy = tmp_path / "copy"
    old, new = two_nights(here / "image", copy, MiB, 3 * MiB)
    assert receive_failing(calls, error, copy, send(f"{here}/image@new", base)) == 1
    assert os.listdir(tmp_path) == ["copy"] and copy.read_bytes() == old
    receive(copy, send(f"{here}/image@new", "old"))
    assert copy.read_bytes() == new


@pytest.mark.parametrize("base", ["old", None], ids=["changes", "full"])
def test_another_name_keeps_its_night_and_the_copy_its_attributes(here, tmp_path, base):
    copy, earlier = tmp_path / "copy", tmp_path / "earlier"
    old, new = two_nights(here / "image", copy, 2 * MiB, MiB)
    os.link(copy, earlier)
    os.chown(copy, 12, 34)
    copy.chmod(0o640)
    os.setxattr(copy, "user.note", b"kept")
    receive(copy, send(f"{here}/image@new", base))
    assert (earlier.read_bytes(), copy.read_bytes()) == (old, new)
    assert (copy.stat().st_uid, copy.stat().st_gid, copy.stat().st_mode & 0o777) == (12, 34, 0o640)
    assert os.getxattr(copy, "user.note") == b"kept"


def test_a_name_whose_file_is_being_changed_is_not_free(here, tmp_path):
    copy = tmp_path / "copy"
    two_nights(here / "image", copy, MiB, MiB)
    stream = send(f"{here}/image@new")
    with subprocess.Popen([program("atsfs"), "receive", "--force", copy], stdin=subprocess.PIPE,
                          stderr=subprocess.PIPE) as late:
        wait_until(lambda: "pipe" in run("cat", f"/proc/{late.pid}/wchan").stdout, "it to wait for its stream")
        assert receive_failing("pwrite64", "EIO", copy, send(f"{here}/image@new", "old")) == 1
        assert b"another `atsfs receive`" in late.communicate(stream)[1]
    assert not copy.exists()
    receive(copy, stream)
    with opened(copy) as descriptor:
        assert os.read(descriptor, 2 * MiB) == (here / "image").read_bytes()
