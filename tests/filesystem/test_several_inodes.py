"""One file can have several inodes in one kernel, each with a size and a lock of its own, and a
fence gives them a false size. Nothing that was acknowledged is lost or hidden by that.
src/fuse/nodes.h has the rules."""

import contextlib
import ctypes
import errno
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from floods import READ, WRITE, Requests
from kernels import OldestKernel
from test_guests_sizes import Qemu, create_image
from test_restart import restart_while_held, start_program  # noqa: F401

from mounted import KiB, MiB, doomed, fails_with, opened, run, succeeds
from processes import ROOT, program, thread_states, wait_until

APPEND = os.O_RDWR | os.O_APPEND
FALSE_SIZE = 2**46 + 1
CLONE_FILES = 0x400


class Scene:
    """A file of eight bytes, by three names."""

    def __init__(self, lab, *export_options):
        self.lab, (self.host, self.peer) = lab, lab.hosts
        self.mount, self.theirs = self.host.mount / "file", self.peer.mount / "file"
        self.export = self.host.directory / "file.export"
        self.theirs.write_bytes(b"AAAAAAAA")
        lab.atsfs("export", self.mount, "--file", self.export, *export_options)
        self.root, last_copy = (copy["sector"] for copy in lab.json("inspect", lab.url, "root", "/file")["records"])
        self.data = f"{last_copy + 8}+{2**30}"

    def stall_a_read(self, sectors, count=1, **options):
        return self.lab.san.fault("stall", host=self.host.name, op="read", count=count, sectors=sectors, **options)

    def fence(self, descriptor):
        rejoins = self.host.state()["rejoins"]
        self.lab.atsfs("evict", self.peer.mount, self.host.name)
        self.host.wait_for_rejoin(rejoins + 1)
        wait_until(lambda: kernels_size(descriptor) == FALSE_SIZE, "the false size")

    def resume(self):
        self.lab.atsfs("resume", self.host.mount)

    @contextlib.contextmanager
    def restarter(self):
        """Gives a function that restarts the daemon, from a thread that has none of the descriptors
        that are opened later. See program.py."""
        with ThreadPoolExecutor(1) as thread:
            assert thread.submit(ctypes.CDLL(None).unshare, CLONE_FILES).result() == 0
            yield lambda: thread.submit(lambda: self.host.kill_daemon().start()).result()


@pytest.fixture
def make_scene(make_lab, monkeypatch):
    def make(*export_options, without=None):
        if without:
            monkeypatch.setenv("ATSFS_REMOVE_GUARD", without)
        programs = {"bin_directory": ROOT / "build-hooks/bin"} if without else {}
        return Scene(make_lab(hosts=2, size="4G", grace="60s", stale_window="60s", **programs), *export_options)
    return make


def kernels_size(descriptor):
    return int(run("stat", "--cached=always", "-Lc%s", f"/proc/{os.getpid()}/fd/{descriptor}").stdout)


def call(descriptor, *words):
    return run(program("file-call"), descriptor, *words, pass_fds=[descriptor]).stdout.strip()


def begin(threads, action, *arguments):
    """Returns once the action has ended, or has been waiting in the kernel for a while."""
    thread = []
    outcome = threads.submit(lambda: thread.append(threading.get_native_id()) or action(*arguments))

    def is_waiting():
        time.sleep(0.03)
        return thread and "R" != Path(f"/proc/self/task/{thread[0]}/stat").read_text().rsplit(")")[1].split()[0]

    wait_until(lambda: outcome.done() or all(is_waiting() for _ in range(10)), "the call")
    return outcome


@contextlib.contextmanager
def behind_a_reader(scene, descriptor):
    """What would move the end has to wait. Gives a function that begins a call."""
    os.pwrite(descriptor, b"A", 0)  # under the lease, a read needs nothing but the data
    with ThreadPoolExecutor(3) as threads:
        stall = scene.stall_a_read(scene.data)
        try:
            threads.submit(os.pread, descriptor, 8, 0)
            scene.lab.san.wait_until_held()
            yield lambda *words: begin(threads, *words)
        finally:
            scene.lab.san.clear(stall)


def append_after_a_resume(scene, name):
    with doomed(getattr(scene, name), APPEND) as log:
        os.write(log, b"B")
        scene.fence(log)
        scene.resume()
        return kernels_size(log), call(log, "write", "sync", 0, "C", "once")


@pytest.mark.parametrize("name", ["mount", "export"])
def test_a_resume_takes_the_false_size_back(make_scene, name):
    scene = make_scene()
    assert append_after_a_resume(scene, name) == (9, "1")
    assert scene.theirs.read_bytes() == b"AAAAAAAABC"


def test_without_its_guard_a_resumed_file_keeps_a_false_size(make_scene):
    assert append_after_a_resume(make_scene(without="false_size_is_taken_back"), "mount")[0] == FALSE_SIZE


def test_the_false_size_is_taken_back_from_an_inode_that_no_name_leads_to(make_scene):
    """It is old, its file has been renamed, and the daemon that gave it the size has gone."""
    scene = make_scene()
    with scene.restarter() as restart, doomed(scene.mount, APPEND) as log:
        with opened(scene.export, APPEND) as other:
            os.write(other, b"B")
        os.write(log, b"C")
        scene.fence(log)
        scene.theirs.rename(scene.peer.mount / "renamed")
        restart()
        scene.resume()
        assert kernels_size(log) == 10


@pytest.mark.parametrize("name", ["mount", "export"])
def test_a_fenced_file_has_no_end_and_refuses_an_append_as_any_write(make_scene, name):
    scene = make_scene()
    with doomed(getattr(scene, name), APPEND) as log:
        os.write(log, b"B")
        scene.fence(log)
        assert [call(log, "read", "aio", 9, 1), call(log, "write", "sync", 0, "C")] == ["EIO", "EIO"]


def test_a_held_append_is_made_at_the_true_end(make_scene):
    scene = make_scene("--hold")
    with doomed(scene.export, APPEND) as log, ThreadPoolExecutor(1) as thread:
        os.write(log, b"B")
        scene.fence(log)
        append = begin(thread, os.write, log, b"C")
        scene.resume()
        assert append.result() == 1
        assert call(log, "write", "sync", FALSE_SIZE, "D", "noappend") in ("EFBIG", "EOPNOTSUPP")
    assert scene.theirs.read_bytes() == b"AAAAAAAABC"


def hold_two_appends(scene, names, restarts):
    """The first is at the array when its host is fenced, and the second waits for the same end."""
    exports = {"first": scene.export, "second": scene.host.directory / "second.export"}
    scene.lab.atsfs("export", scene.mount, "--file", exports["second"], "--hold")
    with scene.restarter() as restart, ThreadPoolExecutor(2) as threads, \
            doomed(exports[names[0]], APPEND) as early, doomed(exports[names[1]], APPEND) as late:
        os.write(late, b"B")
        os.write(early, b"C")
        os.fsync(early)
        os.lseek(late, 0, os.SEEK_END)
        stall = scene.lab.san.fault("stall", host=scene.host.name, op="compare_and_write", sectors=scene.data)
        try:
            appends = [threads.submit(os.write, early, b"X")]
            scene.lab.san.wait_until_held()
            appends.append(begin(threads, os.write, late, b"Y"))
            scene.lab.atsfs("evict", scene.peer.mount, scene.host.name)
        finally:
            scene.lab.san.clear(stall)
        scene.host.wait_for_rejoin()
        for _ in range(restarts):
            restart()
        scene.resume()
        assert [append.result() for append in appends] == [1, 1]
    return scene.mount.read_bytes()[8:]


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("names", [("first", "second"), ("second", "first")], ids="-".join)
def test_held_appends_do_not_land_on_each_other(make_scene, names, restarts):
    assert hold_two_appends(make_scene("--hold"), names, restarts) in (b"BCXY", b"BCYX")


def test_without_its_guard_a_held_append_lands_on_another(make_scene):
    """It goes by which export is served first."""
    orders = itertools.cycle([("first", "second"), ("second", "first")])
    wait_until(lambda: len(hold_two_appends(make_scene("--hold", without="cut_off_append_loses_its_place"),
                                            next(orders), restarts=1)) == 3, "an append that overtakes")


def test_a_restart_does_not_refuse_a_write_that_may_have_begun(make_scene):
    """It goes across the end, through an old inode."""
    scene = make_scene()
    pwrite = ctypes.CDLL(None).pwrite
    with scene.restarter() as restart, opened(scene.mount) as file, ThreadPoolExecutor(1) as thread:
        with opened(scene.export, APPEND) as other:
            os.write(other, b"BBBB")
            os.pwrite(file, b"A", 0)
        assert pwrite(file, b"CCCC", ctypes.c_size_t(4), ctypes.c_long(10)) == -1
        stall = scene.lab.san.fault("stall", where="reply", host=scene.host.name, op="compare_and_write", count=1,
                                    sectors=scene.data)
        try:
            write = thread.submit(pwrite, file, b"CCCC", ctypes.c_size_t(4), ctypes.c_long(10))
            scene.lab.san.wait_until_held()
            restart()
        finally:
            scene.lab.san.clear(stall)
        assert write.result() == 4
    assert scene.theirs.read_bytes() == b"AAAAAAAABBCCCC"


def grow_by_a_held_write(scene):
    """The kernel takes it for an overwrite. Returns what a read finds, and what a failure leaves."""
    with doomed(scene.export, os.O_RDWR | os.O_DIRECT) as disk:
        os.pwrite(disk, b"A", 0)
        scene.fence(disk)
        requests = Requests(1, 4 * KiB)
        requests.submit(WRITE, disk, MiB)
        scene.resume()
        assert requests.outcomes() == {4 * KiB: 1}
        requests.submit(READ, disk, MiB)
        (found,) = requests.outcomes()
        assert call(disk, "write", "aio", 2 * MiB, "CC", "unmapped") == "EFAULT"
    return found, scene.theirs.read_bytes()[MiB:]


def test_the_kernels_size_follows_a_write_that_it_did_not_wait_for(make_scene):
    assert grow_by_a_held_write(make_scene("--hold")) == (4 * KiB, b"f" * 4 * KiB)


def test_without_its_guard_a_write_is_hidden_but_still_not_cut_off(make_scene):
    scene = make_scene("--hold", without="kernel_hears_of_its_own_write")
    assert grow_by_a_held_write(scene) == (0, b"f" * 4 * KiB)


@pytest.mark.parametrize("exported", [False, True], ids=["mount", "export"])
def test_a_stat_hides_no_write_of_a_resumed_guest(make_lab, exported):
    lab = make_lab(hosts=2, size="4G", grace="60s", stale_window="60s",
                   mount_options=["--zero-ahead", "0", "--pool-blocks", "2"])
    host, peer = lab.hosts
    path = create_image(lab, exported)
    with Qemu(path, "--nocache --aio=native", "on") as qemu:
        assert qemu.write(0) == ""
        lab.atsfs("evict", peer.mount, host.name)
        host.wait_for_rejoin()
        (disk,) = (link for link in Path(f"/proc/{qemu.process.pid}/fd").iterdir() if link.readlink() == path)
        wait_until(lambda: int(run("stat", "--cached=always", "-Lc%s", disk).stdout) == FALSE_SIZE, "the false size")
        lab.atsfs("resume", host.mount)
        stall = lab.san.fault("stall", host=host.name, op="write_same,unmap")
        try:
            qemu.process.stdin.write(b"write -q -P 7 1M 7M\n")
            lab.san.wait_until_held()
            time.sleep(0.3)
            path.stat()
        finally:
            lab.san.clear(stall)
        assert qemu.answer() == ""
        qemu.process.stdin.write(b"read -q -P 7 1M 7M\n")
        assert qemu.answer() == ""


def test_no_name_leads_to_an_inode_but_its_own(make_scene):
    """A resume has just found the file by a name of another kind."""
    scene = make_scene()
    (share := scene.host.mount / "share").mkdir()
    with doomed(scene.mount) as file:
        scene.fence(file)
        scene.resume()
        for node in range(2**63, 2**63 + 200, 2):
            for path in share / f"{node:0256}", scene.host.mount / f"{node:0256}", scene.host.mount / f"{node}-".ljust(260, "0"):
                with fails_with(errno.ENAMETOOLONG):
                    path.stat()


def test_a_new_program_truncates_a_file_that_was_open_at_a_fence(make_scene):
    scene = make_scene()
    with doomed(scene.mount, os.O_RDONLY) as file:
        scene.fence(file)
    with opened(scene.mount, APPEND) as log:
        os.write(log, b"BBBB")
    run("truncate", "-s", 10, scene.mount)
    assert scene.theirs.read_bytes() == b"AAAAAAAABB"


@pytest.mark.parametrize("grow", [lambda log: os.write(log, bytes(4)), lambda log: os.posix_fallocate(log, 0, 12)],
                         ids=["write", "fallocate"])
def test_a_new_program_truncates_a_resumed_file(make_scene, grow):
    scene = make_scene()
    with doomed(scene.mount, APPEND) as log:
        scene.fence(log)
        scene.resume()
        grow(log)
        run("truncate", "-s", 10, scene.mount)
    assert scene.theirs.read_bytes() == b"AAAAAAAA" + bytes(2)


def test_a_resumed_guest_shrinks_its_image(make_scene):
    scene = make_scene()
    path = create_image(scene.lab)
    with opened(path, os.O_RDONLY) as watcher, Qemu(path, "--nocache --aio=native", "on") as qemu:
        assert qemu.write(0) == ""
        qemu.process.stdin.write(b"flush\n")
        assert qemu.answer() == ""
        scene.fence(watcher)
        scene.resume()
        assert [qemu.write(cluster) for cluster in range(1, 40)] == [""] * 39
        before = path.stat().st_size
        qemu.process.stdin.write(b"truncate 1M\n")
        assert qemu.answer() == "" and path.stat().st_size < before


def test_an_old_reader_does_not_cost_a_new_program_its_truncate(make_scene):
    scene = make_scene()
    with doomed(scene.mount, os.O_RDONLY) as reader:
        scene.fence(reader)
        with opened(scene.mount, APPEND) as log:
            os.write(log, b"BBBB")
            assert ctypes.CDLL(None).ftruncate(log, ctypes.c_long(10)) == 0


def test_a_resumed_program_takes_back_its_own_growth(make_scene):
    scene = make_scene()
    with doomed(scene.mount, APPEND) as log:
        scene.fence(log)
        scene.resume()
        os.write(log, b"BBBB")
        assert ctypes.CDLL(None).ftruncate(log, ctypes.c_long(10)) == 0
        assert os.fstat(log).st_size == 10


@contextlib.contextmanager
def behind_a_notice(scene):
    """Each notice stands behind another file's, which waits for a page."""
    def a_notice_is_held_up():
        time.sleep(0.05)
        return "D" in thread_states(scene.host.pid)

    (scene.peer.mount / "other").write_bytes(b"AAAAAAAA")
    with opened(scene.host.mount / "other") as other:
        os.pread(other, 8, 0)
        stall = scene.stall_a_read(scene.data)
        try:
            os.posix_fadvise(other, 0, 0, os.POSIX_FADV_WILLNEED)
            scene.lab.san.wait_until_held()
            os.truncate(scene.peer.mount / "other", 16)
            wait_until(lambda: all(a_notice_is_held_up() for _ in range(10)), "the notice")
            yield
        finally:
            scene.lab.san.clear(stall)


def test_a_late_notice_does_not_undo_a_truncate(make_scene):
    scene = make_scene()
    with doomed(scene.mount, os.O_RDWR | os.O_DIRECT) as file:
        os.pwrite(file, b"A", 0)
        os.fsync(file)
        scene.fence(file)
        scene.resume()
        os.posix_fallocate(file, 0, MiB)
        requests = Requests(1, 4 * KiB)
        with behind_a_notice(scene):
            requests.submit(WRITE, file, 4 * KiB)
            wait_until(lambda: os.pread(file, 1, 4 * KiB) == b"f", "the write")
            os.ftruncate(file, 0)
        assert requests.outcomes() == {4 * KiB: 1}
        os.pwritev(file, [b"B"], 0, os.RWF_APPEND)
    assert scene.theirs.read_bytes() == b"B"


def append_after_a_slow_seek(scene):
    with opened(scene.export, APPEND) as first, opened(scene.mount, APPEND) as second, ThreadPoolExecutor(1) as thread:
        with behind_a_notice(scene):
            os.write(second, b"B")
            seek = begin(thread, os.lseek, first, 0, os.SEEK_END)
            os.write(second, b"C")
        seek.result()
        os.write(first, b"D")
    return scene.theirs.read_bytes()[8:]


def test_an_inode_is_not_renewed_with_a_size_that_another_has_changed(make_scene):
    assert append_after_a_slow_seek(make_scene()) == b"BCD"


def test_without_its_guard_a_renewed_inode_overwrites_an_append(make_scene):
    wait_until(lambda: append_after_a_slow_seek(make_scene(without="renewed_node_is_compared_again")) == b"BD",
               "a seek that waits")


@pytest.mark.parametrize("name", ["mount", "export"])
def test_no_piece_of_an_asynchronous_write_overtakes_one_that_waits(make_scene, name):
    """Only the first piece has a page in common with the reader."""
    scene = make_scene()
    requests = Requests(1, 3 * MiB)
    with opened(scene.mount) as reader, opened(getattr(scene, name), os.O_RDWR | os.O_DIRECT) as file:
        with behind_a_reader(scene, reader) as start:
            write = start(requests.submit, WRITE, file, 8, 2 * MiB, 8)
            time.sleep(1)  # for the second piece to land, if it would
            size = os.fstat(reader).st_size
        write.result()
        assert (size, requests.outcomes()) == (8, {2 * MiB: 1})
    assert scene.theirs.read_bytes() == b"A" * 8 + b"f" * 2 * MiB


def test_a_truncate_between_the_pieces_of_a_write_leaves_no_gap(make_scene):
    scene = make_scene()
    requests = Requests(1, 3 * MiB)
    with opened(scene.mount) as reader, opened(scene.export, os.O_RDWR | os.O_DIRECT) as file:
        with behind_a_reader(scene, reader) as start:
            calls = start(requests.submit, WRITE, file, 8, 2 * MiB, 8), start(os.truncate, scene.mount, 8)
        for each in calls:
            each.result()
        requests.outcomes()
    assert 0 not in scene.mount.read_bytes()


def fail_a_write_beside_an_append(scene):
    with opened(scene.export) as first, opened(scene.mount) as reader, opened(scene.mount, APPEND) as second:
        with behind_a_reader(scene, reader) as start:
            append = start(os.write, second, b"B")
            failure = start(call, first, "write", "aio", 100, "CC", "unmapped")
        assert (append.result(), failure.result()) == (1, "EFAULT")
    return scene.theirs.read_bytes()[8:]


def test_a_failed_write_cuts_off_no_append_through_another_inode(make_scene):
    assert fail_a_write_beside_an_append(make_scene()) == b"B"


def test_without_its_guard_a_failed_write_cuts_off_an_append(make_scene):
    wait_until(lambda: not fail_a_write_beside_an_append(make_scene(without="undoing_cuts_no_later_growth")),
               "a truncate that waits")


def append_beside_a_truncate(scene, name):
    with opened(getattr(scene, name), APPEND) as log, opened(scene.mount) as reader:
        with behind_a_reader(scene, reader) as start:
            emptied = start(scene.mount.write_bytes, b"")
            append = start(succeeds, lambda: os.write(log, b"B"))
        emptied.result()
        return append.result(), scene.mount.read_bytes()


def test_an_append_follows_an_open_that_truncates(make_scene):
    assert append_beside_a_truncate(make_scene(), "mount") in [(True, b"B"), (True, b"")]


def test_an_append_leaves_no_gap_behind_a_truncate_through_another_inode(make_scene):
    assert append_beside_a_truncate(make_scene(), "export") in [(False, b""), (True, b"")]


def test_without_its_guard_an_append_leaves_a_gap_behind_a_truncate(make_scene):
    def leaves_a_gap():
        return append_beside_a_truncate(make_scene(without="append_waits_for_a_resize"), "export")[1] == bytes(8) + b"B"

    wait_until(leaves_a_gap, "an append that waits")


def test_an_open_that_truncates_keeps_the_lease_and_a_truncate_does_not(make_scene):
    scene = make_scene()
    with opened(scene.mount, os.O_WRONLY | os.O_TRUNC), opened(scene.theirs) as theirs, fails_with(errno.EBUSY):
        os.write(theirs, b"B")
    with opened(scene.mount, os.O_WRONLY):
        os.truncate(scene.mount, 0)
        wait_until(lambda: succeeds(lambda: scene.theirs.write_bytes(b"B")), "the lease")


def test_an_open_that_truncates_keeps_the_lease_across_a_restart(make_scene, start_program):
    scene = make_scene()
    writer = start_program(scene.host)
    lease = scene.lab.json("inspect", scene.lab.url, "lease", "/file")["records"][0]["sector"]
    stall = scene.lab.san.fault("stall", host=scene.host.name, op="compare_and_write", sectors=f"{lease}+1", count=1)
    writer.begin("f = os.open('file', os.O_WRONLY | os.O_TRUNC)")
    scene.lab.san.wait_until_held()
    restart_while_held(scene.lab, scene.host, stall)
    assert writer.answer() is None
    with opened(scene.theirs) as theirs, fails_with(errno.EBUSY):
        os.write(theirs, b"B")


def test_without_its_guard_a_peer_slips_in_after_an_open_that_truncates(make_scene):
    scene = make_scene(without="truncating_open_keeps_the_lease")
    with opened(scene.mount, os.O_WRONLY | os.O_TRUNC):
        scene.theirs.write_bytes(b"B")


def append_after_a_stat_has_crossed_a_shrink(scene):
    """The kernel takes the stat's answer, and so drops the later one that the open has asked for."""
    san = scene.lab.san
    with ThreadPoolExecutor(2) as threads:
        try:
            first = scene.stall_a_read(f"{scene.root}+1", where="reply")
            stat = threads.submit(scene.export.stat)
            san.wait_until_held()
            os.truncate(scene.theirs, 4)
            scene.stall_a_read(f"{scene.root}+1", count=2, where="reply")  # again once it sees the new lease
            log = threads.submit(os.open, scene.export, APPEND)
            san.wait_until_held(3)
            san.clear(first)
            stat.result()
        finally:
            san.clear()
    os.write(log.result(), b"B")
    os.close(log.result())
    return scene.theirs.read_bytes()


def test_an_append_to_an_export_leaves_no_gap_after_a_shrink(make_scene):
    assert append_after_a_stat_has_crossed_a_shrink(make_scene()) == b"AAAAB"


def test_without_its_guard_an_append_to_an_export_would_leave_a_gap(make_scene):
    scene = make_scene(without="shrunk_root_is_seen_to_have_its_size")
    with fails_with(errno.EINVAL):
        append_after_a_stat_has_crossed_a_shrink(scene)
    assert "would leave a gap" in scene.host.log_text()


def test_stat_shows_what_a_stalled_writer_has_fsynced(make_scene, start_program):
    scene = make_scene()
    writer = start_program(scene.peer).do("f = os.open('file', os.O_RDWR | os.O_APPEND); os.write(f, b'B')")
    wait_until(lambda: scene.peer.counters()["journal_used_bytes"] == 0, "the checkpoint")
    stall = scene.lab.san.fault("stall", host=scene.peer.name, op="write", sectors=f"{scene.root}+16")
    try:
        writer.do("os.write(f, b'C'); os.fsync(f)")
        assert [scene.mount.stat().st_size, scene.export.stat().st_size] == [10, 10]
    finally:
        scene.lab.san.clear(stall)


def test_the_kernel_may_read_a_large_file_into_its_own_memory(make_scene, tmp_path):
    scene = make_scene()
    scene.theirs.write_bytes(b"A" * 3 * MiB)
    mounts = [line for line in Path("/proc/mounts").read_text().splitlines()
              if line.split()[1] in (str(scene.host.mount), str(scene.export))]
    with contextlib.ExitStack() as cleanup:
        kernel = OldestKernel(scene.lab, tmp_path, cleanup)
        assert "invalid module format" in kernel.shell("insmod /mnt/file").lower(), kernel.log()
        assert kernel.shell("head -c 4 /mnt/file") == "AAAA"
    assert [f"max_read={MiB}" in line for line in mounts] == [True, True]
