"""A command for snapshots takes effect once, on what it was meant for. The simulation cuts each off at
every step; here the real program loses an answer, and repeats itself after others have gone on."""

import contextlib
import fcntl
import json
import os
import socket
import subprocess
from pathlib import Path

import pytest
from lab_host import device_number
from mounted import MiB, opened
from processes import program, wait_until

OLD, NEW, NEWER = (letter * 4096 for letter in (b"1", b"2", b"3"))


@contextlib.contextmanager
def answer_lost(host, *arguments):
    """The body runs once the daemon has done the work. Then the command's connection breaks, as at a crash."""
    path = Path("/run/atsfs/control", device_number(host.mount))
    real = path.rename(path.with_suffix(".real"))
    with socket.socket(socket.AF_UNIX) as relay:
        relay.bind(str(path))
        relay.listen()
        relay.settimeout(120)
        command = subprocess.Popen([program("atsfs"), *map(str, arguments)])
        try:
            while True:
                client, _ = relay.accept()
                with socket.socket(socket.AF_UNIX) as daemon, client.makefile("rb") as question:
                    daemon.connect(str(real))
                    daemon.sendall(question.readline())
                    answer = daemon.makefile("rb").readline()
                if "aim" not in json.loads(answer)["result"]:
                    break
                client.sendall(answer)
                client.close()
        finally:
            real.rename(path)
    with client:
        yield command
    command.wait(120)


@pytest.fixture
def image(pair, there):
    """On the second host. Its snapshot `s` has OLD, and it has NEW."""
    (there / "disk").write_bytes(OLD)
    pair.atsfs("snapshot", "create", there / "disk@s")
    (there / "disk").write_bytes(NEW)
    settle(pair)
    return there / "disk"


def settle(lab):
    wait_until(lambda: not any(file["holder"] for file in lab.json("ls")["files"]), "the release", 120)


@pytest.mark.parametrize("content, code", [(NEWER, 0), (OLD + NEWER, 1)], ids=["same_size", "longer"])
def test_a_repeated_rollback_keeps_later_writes(pair, here, image, content, code):
    with answer_lost(pair.hosts[0], "snapshot", "rollback", here / "disk@s") as command:
        assert image.read_bytes() == OLD
        image.write_bytes(content)
        settle(pair)
    assert (image.read_bytes(), command.returncode) == (content, code)


@pytest.mark.parametrize("words", ["{}/disk@s", "-r {}@s", "--all {}/disk"])
def test_a_repeated_deletion_spares_a_later_snapshot(pair, here, there, image, words):
    with answer_lost(pair.hosts[0], "snapshot", "delete", *(word.format(here) for word in words.split())) as command:
        pair.atsfs("snapshot", "create", there / "disk@s")
    assert ((there / "disk@s").read_bytes(), command.returncode) == (NEW, 0)


def test_a_repeated_create_does_not_bring_back_a_deleted_snapshot(pair, here, there, image):
    with answer_lost(pair.hosts[0], "snapshot", "create", here / "disk@t") as command:
        pair.atsfs("snapshot", "delete", there / "disk@t")
    assert ((there / "disk@t").exists(), command.returncode) == (False, 0)


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_repeated_clone_makes_no_second_one(pair, here, there, image, is_moved):
    with answer_lost(pair.hosts[0], "clone", here / "disk@s", here / "clone") as command:
        if is_moved:
            (there / "clone").rename(there / "moved")
    assert (len(os.listdir(there)), command.returncode) == (2, is_moved)


@pytest.mark.parametrize("lock", [fcntl.lockf, fcntl.flock])
@pytest.mark.parametrize("side", ["here", "there"])
def test_a_rollback_is_refused_under_a_lock(pair, request, image, lock, side):
    snapshot = request.getfixturevalue(side) / "disk@s"
    with opened(image, os.O_RDONLY) as file:
        lock(file, fcntl.LOCK_SH)
        assert "has locked it" in pair.atsfs("snapshot", "rollback", snapshot, check=False).stderr
        assert os.pread(file, MiB, 0) == NEW
        lock(file, fcntl.LOCK_UN)
    pair.atsfs("snapshot", "rollback", snapshot)
    with opened(image) as file:
        lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert os.pread(file, MiB, 0) == OLD


def test_brackets_are_part_of_a_name(pair, there, image):
    (there / "[disk]").touch()
    pair.atsfs("snapshot", "create", there / "[disk]@s")
    subprocess.run([program("atsfs"), "snapshot", "delete", "[disk]", "--all"], cwd=there, check=True, timeout=120)
    assert (there / "disk@s").exists() and not (there / "[disk]@s").exists()


def test_a_snapshot_of_the_longest_name_can_be_read(pair, image):
    longest = image.rename(image.with_name("d" * 255))
    with open(f"{longest}@s", "rb") as snapshot:
        assert snapshot.read() == OLD
    with pytest.raises(OSError, match="too long"):
        os.stat(f"{longest}@t")


def test_more_snapshots_are_deleted_than_one_request_holds(pair, here):
    for number in range(65):
        (here / str(number)).touch()
    for letter in "abcd":
        pair.atsfs("snapshot", "create", "-r", f"{here}@{letter * 63}")
    assert "Deleted 260 " in pair.atsfs("snapshot", "delete", "-r", "--all", here).stdout
    assert "Deleted 0 " in pair.atsfs("snapshot", "delete", "-r", "--all", here).stdout
