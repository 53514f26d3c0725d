"""What an `atsfs receive` leaves if it is cut off, and what the next attempt makes of that."""

import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest
from backups import names, receive, send, take, try_receive, write_at
from mounted import MiB, succeeds
from processes import program, wait_until
from receivers import Receiver, content, two_nights


def test_a_host_that_dies_as_a_receive_grows_an_image_leaves_no_zeros(make_lab):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count():
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        old, new = two_nights(image, copy, MiB + 17, 2 * MiB)
        with Receiver(copy, send(f"{image}@new", "old")) as receiver:
            is_cut = receiver.go_on_for(lab, host, writes)
            host.kill()
        receiver.outcome()
        lab.san.clear()
        host.start()
        expected = new if "new" in names(copy) else old
        assert content(copy) == expected
        if not is_cut:
            break


def kill_a_receive(copy, stream, call):
    killed = subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL",
                             program("atsfs"), "receive", "--force", copy], input=stream, timeout=120)
    assert killed.returncode == -signal.SIGKILL and not copy.exists()


@pytest.mark.parametrize("offset", [0, 2 * MiB + 9, 5 * MiB], ids=["before", "behind", "in_a_hole"])
def test_a_half_changed_backup_that_has_been_edited_is_not_finished(here, tmp_path, offset):
    image, copy = here / "image", tmp_path / "copy"
    write_at(image, 0, 3 * MiB)
    os.truncate(image, 8 * MiB)
    receive(copy, send(take(image, "a")))
    write_at(image, MiB, 4096, "b")
    stream = send(take(image, "b"), "a")
    kill_a_receive(copy, stream, "pwrite64")
    write_at(tmp_path / "copy.receiving", offset, 8, "edit")
    code, said = try_receive(copy, stream)
    assert code == 1 and "send a full stream" in said and not copy.exists()


@pytest.mark.parametrize("call", ["pwrite64", "fsetxattr:when=2", "fsetxattr:when=3", "renameat2:when=2"])
def test_one_that_is_left_alone_is_finished_night_after_night(here, tmp_path, call):
    image, copy = here / "image", tmp_path / "copy"
    write_at(image, 0, 3 * MiB + 100)
    receive(copy, send(take(image, "0")))
    for night, size in enumerate([3 * MiB + 100, 2 * MiB + 7, 5 * MiB + 1, 5000, MiB], 1):
        os.truncate(image, size)
        write_at(image, size // 2, 100, night)
        stream = send(take(image, str(night)), str(night - 1))
        kill_a_receive(copy, stream, call)
        receive(copy, stream)
        assert copy.read_bytes() == image.read_bytes()


def test_so_is_one_behind_a_symbolic_link(here, tmp_path):
    link = tmp_path / "link"
    link.symlink_to("copy")
    _, new = two_nights(here / "image", tmp_path / "copy", MiB, MiB)
    stream = send(here / "image@new", "old")
    kill_a_receive(link, stream, "pwrite64")
    receive(link, stream)
    assert link.is_symlink() and link.read_bytes() == new


def test_an_image_that_a_peer_grows_just_before_a_receive_is_still_on_its_volume(pair, here, there, tmp_path):
    _, new = two_nights(here / "image", here / "copy", 4096, MiB)
    pair.wait_for_release(f"{here.name}/copy")
    (tmp_path / "stream").write_bytes(send(here / "image@new"))
    trace = tmp_path / "trace"
    trace.touch()
    with open(tmp_path / "stream") as stream, subprocess.Popen(
            ["strace", "-o", trace, "-P", here / "copy", "-e", "inject=fcntl:when=5:signal=STOP",
             program("atsfs"), "receive", "--force", here / "copy"], stdin=stream, start_new_session=True) as receiver:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), "its first lock for writing", 120)
            wait_until(lambda: succeeds(lambda: os.truncate(there / "copy", 8192)), "the peer's growth", 120)
            (stopped,) = Path(f"/proc/{receiver.pid}/task/{receiver.pid}/children").read_text().split()
            wait_until(lambda: (here / "copy").stat() and "copy (deleted)" in
                       [file.readlink().name for file in Path(f"/proc/{stopped}/fd").iterdir()], "a new inode", 60)
            pair.wait_for_release(f"{here.name}/copy")
        finally:
            os.killpg(receiver.pid, signal.SIGCONT)
    assert receiver.returncode == 0 and content(here / "copy") == new and names(here / "copy") == ["old", "new"]


def test_a_half_changed_backup_of_a_version_that_noted_no_digest_is_refused(here, tmp_path):
    copy = tmp_path / "copy"
    _, new = two_nights(here / "image", copy, MiB, MiB)
    stream = send(here / "image@new", "old")
    kill_a_receive(copy, stream, "pwrite64")
    os.removexattr(f"{copy}.receiving", "user.atsfs.staying")
    left = content(f"{copy}.receiving")
    code, said = try_receive(copy, stream)
    assert code == 1 and "has no checksum" in said and not copy.exists() and content(f"{copy}.receiving") == left
    os.rename(f"{copy}.receiving", tmp_path / "aside")
    receive(copy, send(here / "image@new"))
    assert copy.read_bytes() == new
