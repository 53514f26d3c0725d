"""IMAGE@NAME is a read-only file on every host, and `list` and `diff` describe it."""

import errno
import fcntl
import hashlib
import json
import mmap
import os
import shutil
import subprocess
import sys

import pytest
from backups import atsfs, listed, take, write_at
from mounted import (KEEP_SIZE, PUNCH_HOLE, KiB, MiB, TiB, as_nobody, data_ranges, fails_with, fallocate,
                     opened, pattern, run)
from processes import wait_until

PAGE = 4 * KiB


def punch(image, offset, length):
    with opened(image) as descriptor:
        fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, offset, length)


def diff(image, old, new):
    found = json.loads(atsfs("diff", f"{image}@{old}", f"{image}@{new}", "--json").stdout)
    assert all(list(extent) == ["offset", "length", "zero"] for extent in found)
    return [tuple(extent.values()) for extent in found]


@pytest.fixture
def image(here):
    (here / "disk").write_bytes(pattern("disk", 3 * MiB + 17))
    return here / "disk"


def test_it_keeps_its_bytes_on_every_host_and_is_in_no_listing(image, here, there):
    before = image.read_bytes()
    snapshot = take(image, "a")
    with opened(image) as descriptor:
        os.pwrite(descriptor, b"x" * 5000, 100)
        os.ftruncate(descriptor, MiB)
        assert snapshot.read_bytes() == (there / "disk@a").read_bytes() == before
    with opened(there / "disk@a", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 7001, MiB - 3000) == before[MiB - 3000:MiB + 4001]
        assert os.pread(descriptor, 100, len(before) - 5) == before[-5:]
        assert mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:] == before
    status = snapshot.stat()
    assert status.st_size == len(before) <= status.st_blocks * 512 and status.st_ino != image.stat().st_ino
    assert os.listdir(here) == ["disk"]
    for absent in ("disk@b", "disk@", "@a", "other@a", "disk@a@a", "disk@-"):
        assert not (here / absent).exists()


def test_nothing_changes_it(image):
    snapshot, before = take(image, "a"), image.read_bytes()
    for change in (lambda: os.open(snapshot, os.O_WRONLY), lambda: os.open(snapshot, os.O_RDWR | os.O_CREAT),
                   lambda: os.open(snapshot, os.O_RDONLY | os.O_TRUNC), lambda: os.truncate(snapshot, 0),
                   lambda: os.chmod(snapshot, 0o777), lambda: os.setxattr(snapshot, "user.a", b"1"),
                   lambda: os.unlink(snapshot)):
        with fails_with(errno.EROFS):
            change()
    with opened(snapshot, os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        with fails_with(errno.ENOLCK):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "has snapshots" in atsfs("cp", "--force", snapshot, image, check=False).stderr
    assert snapshot.read_bytes() == image.read_bytes() == before


@pytest.mark.parametrize("command", ["info", "ls", "du", "limit", "protect", "handoff --here",
                                     "export --read-only --socket {tmp_path}/socket"])
def test_a_command_for_images_does_not_call_it_empty_or_deleted(image, tmp_path, command):
    done = atsfs(*command.format(tmp_path=tmp_path).split(), take(image, "a"), check=False)
    assert done.returncode == 1 and "is a snapshot; name its image" in done.stderr, done


def test_it_can_be_vouched_for_as_a_backing_file_but_has_no_source(image):
    snapshot = take(image, "a")
    assert f"open {snapshot} on this host" in atsfs("handoff", "--here", "--unchecked", snapshot).stdout
    done = atsfs("handoff", "--here", "--from", "h0", snapshot, check=False)
    assert done.returncode == 1 and "a snapshot takes only --ticket or --unchecked" in done.stderr, done


def test_a_real_file_wins(image, here):
    (here / "real").write_text("real")
    assert (here / "real").rename(take(image, "a")).read_text() == "real"
    assert "hides the snapshot" in atsfs("send", here / "disk@a", check=False).stderr
    (here / "disk@a").unlink()
    assert (here / "disk@a").read_bytes() == image.read_bytes()


def test_it_has_the_rights_that_its_image_has_now(image):
    snapshot = take(image, "a")
    image.chmod(0o644)
    assert as_nobody("cmp", snapshot, image).returncode == 0
    image.chmod(0o600)
    assert "Permission denied" in as_nobody("head", "-c1", snapshot).stderr


def test_a_deleted_one_gives_errors_even_in_holes_and_even_if_its_name_comes_back(image, there):
    os.truncate(image, 8 * MiB)
    take(image, "a")
    with opened(there / "disk@a", os.O_RDONLY) as old:
        assert os.pread(old, PAGE, 0) == image.read_bytes()[:PAGE]
        atsfs("snapshot", "delete", f"{image}@a")
        assert not (there / "disk@a").exists()
        write_at(image, 0, PAGE, "new")
        take(image, "a")
        assert (there / "disk@a").read_bytes() == image.read_bytes()
        for use in (lambda: os.pread(old, PAGE, 0), lambda: os.pread(old, PAGE, 6 * MiB),
                    lambda: os.lseek(old, 0, os.SEEK_DATA), lambda: os.fstat(old)):
            with fails_with(errno.ESTALE):
                use()


def test_programs_copy_it_sparsely_while_its_image_is_locked(here, there, tmp_path):
    image = here / "disk"
    write_at(image, MiB, PAGE)
    os.truncate(image, TiB)
    take(image, "a")
    write_at(image, TiB // 2 + PAGE, PAGE)
    punch(image, MiB, MiB)
    take(image, "b")
    write_at(image, 9 * MiB, PAGE)
    for name, start in {"a": MiB, "b": TiB // 2}.items():
        with opened(there / f"disk@{name}", os.O_RDONLY) as descriptor:
            assert data_ranges(descriptor) == [(start, start + MiB)]
    with opened(image) as guest:
        os.pwrite(guest, b"x", 0)
        fcntl.lockf(guest, fcntl.LOCK_SH, 1, 101)
        run("qemu-img", "convert", "-f", "raw", "-O", "raw", there / "disk@b", tmp_path / "converted")
        atsfs("cp", here / "disk@b", here / "copied")
        run("cp", there / "disk@b", there / "plain")
    for copy in (tmp_path / "converted", there / "copied", here / "plain"):
        run("qemu-img", "compare", "-f", "raw", "-F", "raw", there / "disk@b", copy)
        assert copy.stat().st_blocks * 512 <= MiB
        with opened(copy, os.O_RDONLY) as descriptor:
            assert os.pread(descriptor, PAGE, TiB // 2 + PAGE) == pattern(("data", TiB // 2 + PAGE), PAGE)


def test_the_kernel_copies_a_range_of_it(image, here):
    snapshot = take(image, "a")
    with opened(snapshot, os.O_RDONLY) as source, opened(here / "copy") as copy:
        while os.copy_file_range(source, copy, MiB):
            pass
    shutil.copyfile(snapshot, here / "sent")
    assert (here / "copy").read_bytes() == (here / "sent").read_bytes() == image.read_bytes()


def test_a_diff_is_exact_to_a_page_and_crosses_a_rollback(image, there):
    os.truncate(image, 8 * MiB)
    take(image, "a")
    write_at(image, PAGE, 2 * PAGE)
    write_at(image, MiB + 10, 10)
    punch(image, 2 * MiB, MiB)
    write_at(image, 5 * MiB + PAGE, PAGE)
    take(image, "b")
    changed = [(PAGE, 2 * PAGE, False), (MiB, PAGE, False)]
    assert diff(there / "disk", "a", "b") == [*changed, (2 * MiB, MiB, True), (5 * MiB, MiB, False)]
    assert diff(image, "b", "a") == [*changed, (2 * MiB, MiB, False), (5 * MiB, MiB, True)]
    assert diff(image, "a", "a") == []
    wait_until(lambda: atsfs("snapshot", "rollback", f"{image}@a", check=False).returncode == 0, "a rollback")
    write_at(image, 0, PAGE)
    take(image, "c")
    assert diff(image, "a", "c") == [(0, PAGE, False)]
    assert diff(image, "b", "c")[0] == (0, 3 * PAGE, False)
    (there / "other").write_text("other")
    other = take(there / "other", "a")
    assert "different images" in atsfs("diff", other, there / "disk@b", check=False).stderr


def test_a_long_diff_comes_whole(here):
    image, pages = here / "disk", range(0, 20 * MiB, 2 * PAGE)
    image.write_bytes(bytes(20 * MiB))
    take(image, "a")
    with opened(image) as descriptor:
        for offset in pages:
            os.pwrite(descriptor, b"x" * PAGE, offset)
    take(image, "b")
    assert diff(image, "a", "b") == [(offset, PAGE, False) for offset in pages]


def test_the_list_says_what_deleting_each_would_free(image, there):
    assert listed(image) == []
    take(image, "z")
    write_at(image, 0, PAGE)
    write_at(image, MiB, PAGE)
    os.truncate(image, 5 * MiB)
    take(image, "y")
    take(image, "x")
    punch(image, 2 * MiB, MiB)
    assert [(row["name"], row["size"], row["frees"]) for row in listed(there / "disk")] == [
        ("z", 3 * MiB + 17, 2 * MiB), ("y", 5 * MiB, 0), ("x", 5 * MiB, 0)]
    assert atsfs("snapshot", "list", image).stdout.splitlines()[1].startswith("z ")
    for name in "zy":
        atsfs("snapshot", "delete", f"{image}@{name}")
    assert [(row["name"], row["frees"]) for row in listed(image)] == [("x", MiB)]


READER = """import hashlib, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
for line in sys.stdin:
    print(hashlib.md5(os.pread(descriptor, 2 << 20, 0)).hexdigest(), flush=True)"""


def test_an_open_one_outlives_a_restart_a_fence_and_its_writers_host(make_lab):
    """Another process has it open, since ours could start no daemon then."""
    lab = make_lab(hosts=2)
    writer, host = lab.hosts
    content = pattern("disk", 2 * MiB)
    (writer.mount / "disk").write_bytes(content)
    take(writer.mount / "disk", "a")
    write_at(writer.mount / "disk", 0, MiB)

    def fence():
        lab.atsfs("evict", writer.mount, host.name)
        host.wait_for_rejoin(seconds=120)

    with subprocess.Popen([sys.executable, "-c", READER, host.mount / "disk@a"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as reader:
        for event in (lambda: None, lambda: host.kill_daemon().start(), fence, writer.kill):
            event()
            print(file=reader.stdin, flush=True)
            assert reader.stdout.readline().strip() == hashlib.md5(content).hexdigest()
