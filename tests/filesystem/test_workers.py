"""Workers serve the mount's busy guests, and no caller can tell."""

import contextlib
import errno
import json
import fcntl
import mmap
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, doomed, fallocate, opened
from processes import ROOT, wait_until

PAGE = 4096


@pytest.fixture
def new_lab(make_lab, monkeypatch):
    def make(hosts=1, eager=True, without_guard=None, cache="protected", **options):
        monkeypatch.delenv("ATSFS_EAGER_WORKERS", raising=False)
        if without_guard:
            monkeypatch.setenv("ATSFS_REMOVE_GUARD", without_guard)
            options["bin_directory"] = ROOT / "build-hooks/bin"
        mount_options = ["--workers=3", *["--eager-workers"] * eager]
        return make_lab(hosts=hosts, size="16G", latency="200us", mount_options=mount_options,
                        cache=cache, **options)

    return make


def calls_of(host, field):
    """How many such system calls each worker has made, and last the core."""
    def count(thread):
        lines = (thread / "io").read_text().splitlines()
        return int(dict(line.split(": ") for line in lines)[field])

    def is_worker(thread):
        with contextlib.suppress(OSError):  # some other threads come and go
            return (thread / "comm").read_text().startswith("worker ")

    threads = Path(f"/proc/{host.pid}/task")
    return [*map(count, sorted(filter(is_worker, threads.iterdir()))), count(threads / str(host.pid))]


def wait_until_workers_answer(host, work=lambda: time.sleep(0.05)):
    def they_do():
        before = calls_of(host, "syscw")
        work()
        *workers, core = (now - then for now, then in zip(calls_of(host, "syscw"), before))
        return sum(workers) > max(50, 4 * core)

    wait_until(they_do, "the workers to answer most requests")


def warm_up(host, file):
    """Leaves the workers serving overwrites of the file's first page."""
    page = os.pread(file, PAGE, 0)
    wait_until_workers_answer(host, lambda: [os.pwrite(file, page, 0) for _ in range(100)])


@contextlib.contextmanager
def verifying_guests(host):
    fio = subprocess.Popen(
        ["fio", "--output-format=json", f"--directory={host.mount}", "--ioengine=libaio",
         "--direct=1", "--iodepth=64", "--size=16M", "--fallocate=none", "--verify=crc32c",
         "--verify_backlog=256", "--verify_state_save=0", "--time_based", "--runtime=10m",
         "--name=small", "--rw=randwrite", "--bs=4k", "--fsync=64",
         "--name=synchronous", "--rw=randwrite", "--bs=16k", "--sync=dsync",
         "--name=large", "--rw=write", "--bs=1m", "--iodepth=8"],
        stdout=subprocess.PIPE, text=True)
    try:
        yield
        assert fio.poll() is None
    finally:
        fio.terminate()
        output = fio.communicate(timeout=60)[0]
    for job in json.loads(output[output.index("{"):])["jobs"]:
        assert job["error"] == 0 and job["read"]["total_ios"] > 0


def test_workers_come_with_the_load_and_go_with_it(new_lab):
    lab = new_lab(eager=False)
    host = lab.hosts[0]

    def workers_read_beside_a_quiet_guest():
        before = calls_of(host, "syscr")
        with opened(host.mount / "quiet") as file:
            for _ in range(200):
                os.pwrite(file, bytes(PAGE), 0)
        return calls_of(host, "syscr")[:-1] != before[:-1]

    assert not workers_read_beside_a_quiet_guest()
    with verifying_guests(host):
        wait_until_workers_answer(host)
        time.sleep(1)
    wait_until(lambda: not workers_read_beside_a_quiet_guest(), "the workers to go")
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("cache", ["protected", "volatile"])
def test_a_successor_inherits_the_requests_of_workers(new_lab, cache):
    lab = new_lab(cache=cache)
    host = lab.hosts[0]
    with verifying_guests(host):
        for _ in range(10):
            wait_until_workers_answer(host)
            host.kill_daemon(signal.SIGKILL).start()
    lab.stop_hosts()
    lab.check()


def test_a_fence_stops_the_workers_and_a_rejoin_brings_them_back(new_lab):
    lab = new_lab(hosts=2)
    victim, survivor = lab.hosts
    with doomed(victim.mount / "image") as old:
        os.pwrite(old, b"old!" * MiB, 0)
        os.ftruncate(old, 8 * MiB)
        warm_up(victim, old)
        survivor.call("evict", host=victim.name)
        with opened(survivor.mount / "image") as new:
            wait_until(lambda: error_of(os.pwrite, new, b"new!" * MiB, 0) is None, "the image")
        assert error_of(os.pwrite, old, bytes(PAGE), 0) == errno.EIO
        assert error_of(os.pread, old, PAGE, 0) == errno.EIO
        assert error_of(os.pread, old, PAGE, 6 * MiB) == errno.EIO
        assert error_of(os.fsync, old) == errno.EIO
        victim.wait_for_rejoin()
        with opened(victim.mount / "image") as reopened:
            warm_up(victim, reopened)
            assert os.pread(reopened, 4 * MiB, 0) == b"new!" * MiB


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return None


@pytest.mark.parametrize("give_back", ["discard", "truncate"])
def test_overwrites_race_with_giving_their_blocks_back(new_lab, give_back):
    lab = new_lab()
    host = lab.hosts[0]
    change = {"discard": lambda file: fallocate(file, PUNCH_HOLE | KEEP_SIZE, 0, 2 * MiB),
              "truncate": lambda file: (os.ftruncate(file, 0), os.ftruncate(file, 2 * MiB))}
    done = threading.Event()
    with opened(host.mount / "image") as file, ThreadPoolExecutor(4) as threads:
        def overwrite(offset):
            while not done.is_set():
                os.pwrite(file, b"x" * PAGE, offset)
                assert set(os.pread(file, PAGE, offset)) <= set(b"x\0")

        os.pwrite(file, b"x" * 2 * MiB, 0)
        warm_up(host, file)
        writers = threads.map(overwrite, range(0, 2 * MiB, MiB // 2))
        try:
            for number in range(100):
                change[give_back](file)
                (host.mount / f"heir{number}").write_bytes(b"h" * MiB)
        finally:
            done.set()
        list(writers)
    assert all(heir.read_bytes() == b"h" * MiB for heir in host.mount.glob("heir*"))
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("without_guard", [None, "workers_write_is_published"])
def test_a_close_publishes_the_time_of_a_workers_write(new_lab, without_guard):
    lab = new_lab(hosts=2, without_guard=without_guard)
    writer, peer = lab.hosts
    with opened(writer.mount / "image") as file:
        os.pwrite(file, b"x" * MiB, 0)
        warm_up(writer, file)

        def is_published():
            os.close(os.dup(file))
            before = os.stat(peer.mount / "image").st_mtime_ns
            time.sleep(0.01)
            os.pwrite(file, b"y" * PAGE, 0)
            os.close(os.dup(file))
            return os.stat(peer.mount / "image").st_mtime_ns > before

        assert all(is_published() for _ in range(10)) == (not without_guard)


@pytest.mark.parametrize("without_guard", [None, "worker_leaves_appends_to_the_core"])
def test_no_piece_of_an_append_overwrites_what_a_peer_appended(new_lab, without_guard):
    lab = new_lab(hosts=2, without_guard=without_guard)
    appender, peer = lab.hosts
    with opened(appender.mount / "warm") as file:
        os.pwrite(file, b"x" * MiB, 0)
        warm_up(appender, file)
    aligned = mmap.mmap(-1, 4 * MiB)  # so that each piece is a whole block
    aligned.write(b"c" * 4 * MiB)

    def is_whole(name, has_the_lease):
        (peer.mount / name).write_bytes(b"a" * MiB)
        with opened(appender.mount / name, os.O_RDWR | os.O_APPEND) as file:
            with opened(peer.mount / name) as other:
                os.pwrite(other, b"b" * 4 * MiB, MiB)
            if has_the_lease:  # and a read lets workers serve the descriptor
                fcntl.fcntl(file, fcntl.F_SETFL, 0)
                os.pwrite(file, b"a", 0)
                fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
                os.pread(file, 1, 0)
            os.write(file, aligned)
        return (peer.mount / name).read_bytes() == b"a" * MiB + b"b" * 4 * MiB + b"c" * 4 * MiB

    assert all(is_whole(f"log{number}", number >= 10) for number in range(20)) == (not without_guard)


def test_a_synchronous_write_that_has_landed_is_not_refused_for_a_handoff(new_lab):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    image = host.mount / "image"
    with opened(image, os.O_RDWR | os.O_CREAT | os.O_DSYNC) as file, ThreadPoolExecutor(2) as threads:
        os.pwrite(file, b"x" * PAGE, 0)
        warm_up(host, file)
        stall = lab.san.fault("stall", host=host.name, op="write", count=1)
        writing = threads.submit(os.pwrite, file, b"y" * PAGE, 0)
        lab.san.wait_until_held()
        handing = threads.submit(lab.atsfs, "handoff", image, "--to", peer.name)
        time.sleep(0.5)  # for the release to begin
        lab.san.clear(stall)
        handing.result()
        assert (peer.mount / "image").read_bytes() == b"y" * PAGE
        assert writing.result() == PAGE
