"""What a private mapping shows is never older than an open, a lock or a write on its host, and
follows other hosts within a moment, even if the daemon does not run."""

import contextlib
import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from program import Program

from mounted import KEEP_SIZE, PUNCH_HOLE, KiB, fallocate, opened, set_lock
from processes import ROOT, wait_until

PAGE = 4 * KiB
READER_LAG, PAGE_LIFE = 2, 1
ROUNDS = 20  # a page lasts a tenth of a second anyway, which must not be what passes a test


@pytest.fixture
def make_scene(make_lab, monkeypatch):
    with contextlib.ExitStack() as cleanup:
        def make(without_guard=None, size=PAGE, **options):
            if without_guard:
                monkeypatch.setenv("ATSFS_REMOVE_GUARD", without_guard)
                options["bin_directory"] = ROOT / "build-hooks/bin"
            lab = make_lab(hosts=2, size="4G", grace="60s", stale_window="60s", **options)
            return Scene(lab, size, cleanup)
        yield make


class Scene:
    """A program on `host` has mapped a file that `peer` has written."""

    def __init__(self, lab, size, cleanup):
        self.lab, (self.host, self.peer) = lab, lab.hosts
        self.here, self.there = self.host.mount / "file", self.peer.mount / "file"
        self.there.write_bytes(b"o" * size)
        self.program = Program(self.host.mount)
        cleanup.callback(self.program.process.wait)
        cleanup.callback(self.program.process.kill)
        cleanup.callback(lab.san.clear)
        cleanup.callback(self.host.resume)
        self.program.do("import fcntl, mmap; file = os.open('file', os.O_RDONLY)")
        self.program.do("view = mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)")

    def shown(self):
        return self.program.ask("view[0]")

    def peer_writes(self, data, offset=0):
        with opened(self.there) as descriptor:
            os.pwrite(descriptor, data, offset)

    def part_the_inodes(self):
        """Whoever opens the file from now on has another inode, with a cache of its own."""
        self.peer_writes(b"end", self.there.stat().st_size)


def stop_keeper(host, cleanup):
    keeper = wait_until(host.keepers, "the keeper")[0]
    os.kill(keeper, signal.SIGSTOP)
    cleanup.callback(os.kill, keeper, signal.SIGCONT)


@pytest.mark.parametrize("absence, without_guard",
                         [("pause", None), ("kill", None), ("pause", "keeper_drops_pages")])
def test_no_page_outlasts_the_daemons_absence(make_scene, absence, without_guard):
    scene = make_scene(without_guard)

    def shows_a_page():
        scene.shown()
        scene.host.pause() if absence == "pause" else scene.host.kill_daemon()
        time.sleep(PAGE_LIFE)
        scene.program.begin("answer = view[0]")
        has_answered = scene.program.has_answered(0.5)
        scene.host.resume() if absence == "pause" else scene.host.start()
        assert scene.program.answer() == ord("o")
        return has_answered

    if without_guard:
        wait_until(shows_a_page, "a pause that comes before the daemon's own sweep")
    else:
        assert not shows_a_page()


def test_pages_that_a_paused_daemon_owes_keep_no_others_in_the_cache(make_scene):
    """Each of many reads brings two pages, and the first is asked for again during the pause."""
    reads = 200
    scene = make_scene(size=2 * reads * PAGE)
    program, firsts = scene.program, f"range(0, {2 * reads * PAGE}, {2 * PAGE})"
    program.do("import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p")
    program.do("size = ctypes.c_size_t(len(view)); found = (ctypes.c_ubyte * (len(view) // 4096))()")
    program.do("start = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, file, 0))")

    def cached():
        answer, pages = program.ask("libc.mincore(start, size, found), list(found)")
        assert answer == 0
        return sum(page & 1 for page in pages)

    def advise(pages, advice):
        program.do(f"for at in {firsts}: os.posix_fadvise(file, at, {pages * PAGE}, os.POSIX_FADV_{advice})")

    def pauses_with_all_cached():
        scene.host.resume()
        advise(2, "WILLNEED")
        time.sleep(0.1)
        scene.host.pause()
        return cached() == 2 * reads

    with contextlib.ExitStack() as cleanup:
        stop_keeper(scene.host, cleanup)
        wait_until(pauses_with_all_cached, "a pause that comes before the daemon's own sweep")
        advise(1, "DONTNEED")
        advise(1, "WILLNEED")
    wait_until(lambda: cached() == 0, "the keeper to drop the second pages", 30)


@pytest.mark.parametrize("without_guard", [None, "daemon_sweeps_pages"])
def test_a_mapping_follows_a_peer_while_the_keeper_is_stopped(make_scene, without_guard):
    scene = make_scene(without_guard)
    with contextlib.ExitStack() as cleanup:
        stop_keeper(scene.host, cleanup)
        assert scene.shown() == ord("o")
        scene.peer_writes(b"n")
        deadline = time.monotonic() + READER_LAG + PAGE_LIFE
        while scene.shown() == ord("o") and time.monotonic() < deadline:
            time.sleep(0.01)
        assert scene.shown() == ord("o" if without_guard else "n")


def test_a_daemon_sweeps_the_pages_that_its_predecessor_served(make_scene):
    scene = make_scene("keeper_drops_pages")
    scene.shown()
    scene.host.kill_daemon()
    scene.peer_writes(b"n")
    scene.host.start()
    wait_until(lambda: scene.shown() == ord("n"), "the new data")


@pytest.mark.parametrize("step, without_guard", [
    ("os.close(os.open('file', os.O_RDONLY))", None),
    ("fcntl.flock(file, fcntl.LOCK_SH); fcntl.flock(file, fcntl.LOCK_UN)", None),
    ("fcntl.lockf(file, fcntl.LOCK_SH); fcntl.lockf(file, fcntl.LOCK_UN)", None),
    ("fcntl.flock(file, fcntl.LOCK_SH); fcntl.flock(file, fcntl.LOCK_UN)", "changes_and_locks_drop_pages"),
], ids=["open", "flock", "fcntl", "without_its_guard"])
def test_a_mapping_is_as_new_as_an_open_or_a_lock(make_scene, step, without_guard):
    scene = make_scene(without_guard)

    def follows(number):
        scene.shown()
        scene.peer_writes(bytes([number]))
        scene.program.do(step)
        return scene.shown() == number

    assert all(map(follows, range(ROUNDS))) == (not without_guard)


@pytest.mark.parametrize("mount_options", [["--workers=0"], ["--workers=2", "--eager-workers"]],
                         ids=["core", "workers"])
def test_a_mapping_is_as_new_as_any_change_through_its_mount(make_scene, mount_options):
    scene = make_scene(mount_options=mount_options)
    scene.part_the_inodes()
    with opened(scene.here) as file, opened(scene.host.mount / "other") as other:
        os.write(other, bytes(range(256)))
        for number in range(1, ROUNDS):
            for change, result in (
                (lambda: os.pwrite(file, bytes([number]) * PAGE, 0), number),
                (lambda: os.pwrite(file, bytes([number + 50]) * PAGE, 0), number + 50),
                (lambda: fallocate(file, PUNCH_HOLE | KEEP_SIZE, 0, PAGE), 0),
                (lambda: os.copy_file_range(other, file, 1, number, 0), number),
                (lambda: (os.ftruncate(file, 0), os.ftruncate(file, PAGE)), 0),
            ):
                scene.shown()
                change()
                assert scene.shown() == result


def test_a_guest_waits_for_no_page(make_scene):
    scene = make_scene()
    scene.part_the_inodes()
    scene.program.do("os.pread(file, 1, 0)")
    last_copy = scene.lab.json("inspect", scene.lab.url, "root", "/file")["records"][1]["sector"]
    with opened(scene.here) as disk, opened(scene.here) as other, ThreadPoolExecutor(1) as thread:
        stall = scene.lab.san.fault("stall", host=scene.host.name, op="read", where="reply", count=1,
                                    sectors=f"{last_copy + 8}+{2**30}")
        scene.program.begin("answer = view[0]")
        scene.lab.san.wait_until_held()
        set_lock(disk, fcntl.F_RDLCK, 101)
        os.pwrite(disk, b"g" * PAGE, 0)
        os.fsync(disk)
        set_lock(disk, fcntl.F_UNLCK, 101)
        write = thread.submit(os.pwrite, other, b"n" * PAGE, 0)
        time.sleep(0.5)
        assert not write.done() and not scene.program.has_answered()
        scene.lab.san.clear(stall)
        assert write.result() == PAGE
    scene.program.answer()
    assert scene.shown() == ord("n")


@pytest.mark.parametrize("without_guard", [None, "growth_drops_the_last_page"])
def test_growth_never_shows_zeros_or_an_early_end(make_scene, without_guard):
    scene = make_scene(without_guard, size=1)
    scene.program.do("import socket; near, far = socket.socketpair()")
    sent = "far.recv(count) if (count := os.sendfile(near.fileno(), file, 0, 4096)) else b''"

    def is_whole(size):
        scene.program.ask(sent)
        os.pwrite(log, b"o", size - 1)
        os.fsync(log)
        if size % 2:
            scene.program.do("os.fstat(file)")
        else:
            scene.program.do("os.lseek(file, 0, os.SEEK_END)")  # which sends a notice
        return scene.program.ask(sent) == b"o" * size

    with opened(scene.there) as log:
        assert all(map(is_whole, range(2, 2 + ROUNDS))) == (not without_guard)


def test_fstat_shows_growth_although_a_page_is_dropped_meanwhile(make_scene):
    """The kernel keeps no size from an answer that the keeper's notice has overtaken."""
    scene = make_scene(size=1)
    scene.program.do("import socket; near, far = socket.socketpair()")
    sent = "far.recv(os.sendfile(near.fileno(), file, 0, 4096))"
    with opened(scene.there) as log:
        for size in range(2, 10):
            scene.program.ask(sent)
            scene.host.pause()
            scene.program.begin(f"answer = os.fstat(file).st_size, {sent}")
            os.pwrite(log, b"o", size - 1)
            os.fsync(log)
            time.sleep(0.2)  # for the keeper
            scene.host.resume()
            assert scene.program.answer() == (size, b"o" * size)


@pytest.mark.parametrize("without_guard", [None, "short_page_outdates_a_node"])
def test_a_short_page_does_not_misplace_an_append(make_scene, without_guard):
    """The kernel lowers its size at such a page, and the file then grows back to what we told it."""
    scene = make_scene(without_guard, size=8)

    def is_misplaced(_):
        scene.there.write_bytes(b"o" * 8)
        with opened(scene.here, os.O_RDWR | os.O_APPEND) as log:
            os.truncate(scene.there, 4)
            os.posix_fadvise(log, 0, 0, os.POSIX_FADV_WILLNEED)
            time.sleep(0.02)
            scene.peer_writes(b"nnnn", 4)
            os.write(log, b"end")
        return scene.there.read_bytes() != b"oooonnnnend"

    assert any(map(is_misplaced, range(ROUNDS))) == bool(without_guard)
