"""rsync goes by a file's time, tar by its blocks, and sendfile by the kernel's size. None of them
may hide what a writer that still has the file open has done."""

import errno
import os
import time

import pytest
from lab_host import RESTART
from test_restart import start_program  # noqa: F401

from mounted import MiB, opened
from processes import wait_until

LONG_AGO = 10**18
OVERWRITE = "os.pwrite(f, b'new', 0); os.fsync(f)"
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"
LAG_SECONDS = 2
ENDINGS = ["close", "restart", "crash"]


class Scene:
    def __init__(self, lab, start_program):
        self.lab, (self.host, self.peer) = lab, lab.hosts
        self.ours, self.theirs = self.host.mount / "file", self.peer.mount / "file"
        self.writer = start_program(self.host).do("f = os.open('file', os.O_RDWR | os.O_CREAT)")

    def times(self):
        status = self.theirs.stat()
        return status.st_mtime_ns, status.st_ctime_ns

    def end(self, how):
        """Returns once the file is at rest."""
        if how == "crash":
            self.writer.do("os.write(os.open('witness', os.O_RDWR | os.O_CREAT), b'new')")
            self.host.kill()
            died = time.time_ns()
            self.lab.atsfs("evict", self.peer.mount, self.host.name)
            wait_until(lambda: (self.peer.mount / "witness").stat().st_mtime_ns > died, "the sweep")
            return
        if how == "restart":
            self.host.kill_daemon(RESTART).start()
        self.writer.do("os.close(f)")
        wait_until(lambda: not self.record("lease")["writer"]["number"], "the release")

    def record(self, kind):
        return self.lab.json("inspect", self.lab.url, kind, "/file")["records"][0]["fields"]

    def stall_checkpoints(self):
        self.writer.do("os.close(os.dup(f))")
        wait_until(lambda: self.host.counters()["journal_used_bytes"] == 0, "the checkpoint")
        root = self.lab.json("inspect", self.lab.url, "root", "/file")["records"][0]["sector"]
        self.lab.san.fault("stall", host=self.host.name, op="write", sectors=f"{root}+16")


@pytest.fixture
def scene(make_lab, start_program):
    lab = make_lab(hosts=2, size="4G")
    yield Scene(lab, start_program)
    lab.san.clear()


def test_a_peer_sees_the_time_of_each_overwrite_while_the_file_is_open(scene):
    for _ in range(3):
        began = time.time_ns()
        scene.writer.do(OVERWRITE)
        written = scene.ours.stat().st_mtime_ns
        assert written >= began
        wait_until(lambda: scene.times() == (written, written), "the time of the write", seconds=20)
    scene.end("close")
    assert scene.times() == (written, written)


@pytest.mark.parametrize("ending", ENDINGS)
def test_an_overwritten_file_never_rests_under_an_earlier_time(scene, ending):
    scene.writer.do(f"{OVERWRITE}; os.close(os.dup(f))")
    began = time.time_ns()
    scene.writer.do(OVERWRITE)
    scene.end(ending)
    wait_until(lambda: min(scene.times()) >= began, "a later time", seconds=20)


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_time_that_was_set_stays(scene, ending):
    scene.writer.do(OVERWRITE)
    os.utime(scene.ours, ns=(LONG_AGO, LONG_AGO))
    assert scene.ours.stat().st_mtime_ns == LONG_AGO
    scene.end(ending)
    assert scene.times()[0] == LONG_AGO


@pytest.mark.parametrize("is_stalled", [False, True])
def test_a_peer_sets_no_time_until_the_writer_has_closed(scene, is_stalled):
    """That writer could not be told, and its crash would then hide a later write under that time."""
    scene.writer.do(OVERWRITE)
    if is_stalled:
        scene.lab.san.fault("stall", host=scene.host.name, op="compare_and_write")
    with pytest.raises(OSError) as refusal:
        os.utime(scene.theirs, ns=(LONG_AGO, LONG_AGO))
    assert refusal.value.errno == errno.EBUSY and scene.times()[0] != LONG_AGO
    scene.lab.san.clear()
    scene.end("close")
    os.utime(scene.theirs, ns=(LONG_AGO, LONG_AGO))
    assert scene.ours.stat().st_mtime_ns == LONG_AGO


def test_a_write_after_a_time_was_set_moves_it_on(scene):
    scene.writer.do(f"{OVERWRITE}; os.utime(f, ns=({LONG_AGO}, {LONG_AGO})); {OVERWRITE}")
    wait_until(lambda: scene.times()[0] > LONG_AGO, "the time of the write", seconds=20)


@pytest.mark.parametrize("change", ["os.utime(f, (1000, 1000))", "time.sleep(3); os.fchmod(f, 0o600)"])
def test_a_write_just_before_a_crash_moves_a_time_that_was_set(cast, change):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A")).do(change)
    before = (peer.mount / "file").stat().st_mtime_ns
    inode = lab.json("inspect", lab.url, "inode", "/file")["records"][0]["sector"]
    lab.san.fault("stall", where="fabric", host=host.name, op="compare_and_write", sectors=f"{inode}+1")
    writer.do(SAVE.format("B"))
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    time.sleep(LAG_SECONDS + 1)
    assert (peer.mount / "file").stat().st_mtime_ns != before, "rsync would skip the file"


@pytest.mark.parametrize("change", [lambda path: os.setxattr(path, "user.a", b"2"),
                                    lambda path: os.removexattr(path, "user.a")], ids=["set", "remove"])
def test_a_change_of_an_extended_attribute_moves_ctime(here, there, change):
    (here / "file").touch()
    os.setxattr(here / "file", "user.a", b"1")
    before = (there / "file").stat()
    change(here / "file")
    after = (there / "file").stat()
    assert after.st_ctime_ns > before.st_ctime_ns and after.st_mtime_ns == before.st_mtime_ns


def test_an_open_file_has_the_blocks_that_its_stalled_writer_has_fsynced(scene):
    scene.writer.do("os.ftruncate(f, 64 * MiB)")
    scene.stall_checkpoints()
    scene.writer.do(OVERWRITE)
    with opened(scene.theirs, os.O_RDONLY) as file:
        assert os.fstat(file).st_blocks > 0


def test_sendfile_copies_all_that_a_stalled_writer_fsynced_before_the_open(scene, tmp_path):
    scene.writer.do("os.write(f, b'a' * MiB)")
    scene.stall_checkpoints()
    scene.writer.do("os.write(f, b'b' * MiB); os.fsync(f)")
    with open(tmp_path / "copy", "wb") as copy, opened(scene.theirs, os.O_RDONLY) as file:
        while os.sendfile(copy.fileno(), file, None, 8 * MiB):
            pass
    assert (tmp_path / "copy").read_bytes() == b"a" * MiB + b"b" * MiB


def test_a_peer_sees_the_time_that_a_new_file_was_given(here, there):
    for number in range(10):  # a checkpoint may come in between
        with opened(here / str(number)) as file:
            os.write(file, b"new")
            os.utime(file, (1000, 1000))
            assert (there / str(number)).stat().st_mtime == 1000
