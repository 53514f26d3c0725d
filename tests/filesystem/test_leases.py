"""One writing host at a time: by plain writes, by QEMU's locks, and by `atsfs handoff`."""

import errno
import fcntl
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from imitation import pass_to_a_guest, pass_to_a_target
from mounted import (
    QEMU_FORBIDS_WRITERS, QEMU_WRITES, MiB, conflicting_lock, doomed, fails_with, opened, pattern,
    run, set_lock,
)
from processes import ROOT, program, wait_until


def test_a_second_writer_is_refused_and_told_who_holds_the_image(pair, here, there):
    (here / "other").touch()
    with opened(here / "held.raw") as held, opened(there / "held.raw") as second:
        os.write(held, b"first")
        changes = [
            lambda: os.write(second, b"second"),
            lambda: os.ftruncate(second, 0),
            lambda: os.open(there / "held.raw", os.O_WRONLY | os.O_TRUNC),
            lambda: os.unlink(there / "held.raw"),
            lambda: os.rename(there / "other", there / "held.raw"),
        ]
        for change in changes:
            with fails_with(errno.EBUSY):
                change()
        assert f'"/{here.name}/held.raw": h0 ' in pair.hosts[1].log_tail()
        listing = pair.atsfs("ls", pair.hosts[1].mount).stdout.splitlines()
        assert any("held.raw" in line and "h0" in line.split() for line in listing)
    assert (there / "held.raw").read_bytes() == b"first"


def test_close_on_one_host_then_write_at_once_on_another(here, there):
    for turn in range(200):
        with opened((here, there)[turn % 2] / "image") as file:
            assert os.fstat(file).st_size == turn * 20_000
            assert turn == 0 or os.pread(file, 20_000, (turn - 1) * 20_000) == pattern(turn, 20_000)
            os.pwrite(file, pattern(turn + 1, 20_000), turn * 20_000)


def test_qemus_lock_takes_the_image_even_when_read_only(here, there):
    (here / "image").touch()
    with opened(here / "image", os.O_RDONLY) as source, opened(there / "image") as target:
        set_lock(source, fcntl.F_RDLCK, QEMU_WRITES)
        with fails_with(errno.EAGAIN):
            set_lock(target, fcntl.F_RDLCK, QEMU_WRITES)
        assert conflicting_lock(source, QEMU_WRITES) is None
        set_lock(target, fcntl.F_WRLCK, 1)  # libvirt's, while it relabels

        set_lock(source, fcntl.F_UNLCK, QEMU_WRITES)
        set_lock(target, fcntl.F_RDLCK, QEMU_WRITES)
        os.write(target, b"newer than the source's memory")
        set_lock(target, fcntl.F_UNLCK, QEMU_WRITES)
        with fails_with(errno.EAGAIN):
            set_lock(source, fcntl.F_RDLCK, QEMU_WRITES)


def test_a_backing_file_is_shared_and_nobody_writes_it(here, there):
    (here / "base").write_bytes(b"base")
    with opened(here / "base", os.O_RDONLY) as first, opened(there / "base") as writer:
        with opened(there / "base", os.O_RDONLY) as second:
            set_lock(first, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)
            set_lock(second, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)
        with fails_with(errno.EBUSY):
            os.write(writer, b"edit")
        set_lock(first, fcntl.F_UNLCK, QEMU_FORBIDS_WRITERS)
        os.write(writer, b"edit")


@pytest.mark.parametrize("guarded", [True, False])
def test_a_stray_unlock_waits_for_a_late_release(make_lab, monkeypatch, guarded):
    """QEMU's source closes the descriptor with the lock, and unlocks through another one."""
    if not guarded:
        monkeypatch.setenv("ATSFS_REMOVE_GUARD", "stray_unlock_waits_for_release")
    lab = make_lab(hosts=1, bin_directory=None if guarded else ROOT / "build-hooks/bin")
    image = lab.hosts[0].mount / "image"
    old = os.open(image, os.O_RDWR | os.O_CREAT)
    set_lock(old, fcntl.F_RDLCK, QEMU_WRITES)
    with opened(image, os.O_RDONLY) as new, ThreadPoolExecutor(1) as threads:
        delays_the_release = os.dup(old)
        os.close(old)
        unlock = threads.submit(set_lock, new, fcntl.F_UNLCK, QEMU_WRITES)
        answered_early = bool(wait([unlock], timeout=0.3 if guarded else 1.5).done)
        os.close(delays_the_release)
        unlock.result()
    assert answered_early != guarded


def test_locks_exclude_local_processes(here):
    with opened(here / "file") as first, opened(here / "file") as second:
        set_lock(first, fcntl.F_WRLCK, 10, 20)
        set_lock(first, fcntl.F_UNLCK, 10, 5)
        assert conflicting_lock(second, 0, 0) == (fcntl.F_WRLCK, 15, 15)
        with fails_with(errno.EAGAIN):
            set_lock(second, fcntl.F_RDLCK, 29)
        with ThreadPoolExecutor(1) as threads:
            waiter = threads.submit(set_lock, second, fcntl.F_WRLCK, 20, 1, fcntl.F_OFD_SETLKW)
            assert not wait([waiter], timeout=0.2).done
            set_lock(first, fcntl.F_UNLCK, 0, 0)
            waiter.result()


def test_unlocks_cannot_split_a_lock_without_bound(here):
    with opened(here / "file") as file:
        set_lock(file, fcntl.F_WRLCK, 1000, 0)
        with fails_with(errno.ENOLCK):
            for byte in range(1001, 11001, 2):
                set_lock(file, fcntl.F_UNLCK, byte)
        set_lock(file, fcntl.F_UNLCK, 0, 0)
        set_lock(file, fcntl.F_WRLCK, 1000, 0)


def test_a_posix_lock_goes_with_any_close_and_a_waiter_can_be_killed(here):
    wait_for_lock = "import fcntl, sys; f = open(sys.argv[1], 'w'); print(); fcntl.lockf(f, 2)"
    command = [sys.executable, "-u", "-c", wait_for_lock, here / "file"]
    with opened(here / "file") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as waiter:
            waiter.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                waiter.wait(0.3)
            waiter.terminate()
            assert waiter.wait(30) == -signal.SIGTERM
        os.close(os.open(here / "file", os.O_RDONLY))
        subprocess.run(command, check=True, timeout=30)


def test_handoff_keeps_a_third_host_out(make_lab):
    lab = make_lab(hosts=3)
    paths = [host.mount / "image" for host in lab.hosts]
    with opened(paths[0]) as source, opened(paths[1]) as target, opened(paths[2]) as third:
        os.pwrite(source, pattern("source", MiB), 0)
        assert "nobody" in lab.atsfs("handoff", paths[0], "--to", "nobody", check=False).stderr
        lab.atsfs("handoff", paths[0], "--to", "h1")
        with fails_with(errno.EBUSY):
            os.write(third, b"third")
        with fails_with(errno.EBUSY):
            paths[2].unlink()
        os.pwrite(target, b"target", MiB)
        assert os.pread(target, MiB, 0) == pattern("source", MiB)

        lab.atsfs("handoff", paths[1], "--to", "h0", "--name-only")
        os.pwrite(target, b"still mine", MiB)
        lab.atsfs("handoff", paths[1], "--cancel")
        lab.atsfs("handoff", paths[1], "--to", "h2")
        os.write(third, b"third")
    with opened(paths[0]) as again:
        os.write(again, b"a new opening is welcome")
    lab.check()


def evict_and_await_rejoin(lab, host):
    lab.atsfs("evict", lab.hosts[-1].mount, host.name)
    host.wait_for_rejoin()


def test_handoff_outlives_the_eviction_of_its_source(make_lab):
    lab = make_lab(hosts=3)
    paths = [host.mount / "image" for host in lab.hosts]
    with doomed(paths[0]) as source, opened(paths[1]) as target, opened(paths[2]) as third:
        set_lock(source, fcntl.F_RDLCK, QEMU_WRITES)
        lab.atsfs("handoff", paths[0], "--to", "h1")
        evict_and_await_rejoin(lab, lab.hosts[0])
        with fails_with(errno.EBUSY):
            os.write(third, b"third")
        with opened(paths[0]) as resumed:
            set_lock(resumed, fcntl.F_RDLCK, QEMU_WRITES)
        with fails_with(errno.EBUSY):
            paths[2].unlink()
        os.write(target, b"target")
    lab.check()


def test_a_rejoined_host_cannot_hand_off_an_image_that_another_has_taken(make_lab):
    lab = make_lab(hosts=3)
    paths = [host.mount / "image" for host in lab.hosts]
    with doomed(paths[0]) as source, opened(paths[2]) as third:
        os.write(source, b"source")
        evict_and_await_rejoin(lab, lab.hosts[0])
        os.write(third, b"third")
        refused = lab.atsfs("handoff", paths[0], "--to", "h1", check=False)
        assert refused.returncode != 0 and "--name-only" in refused.stderr


def name_successor(lab, image):
    lab.atsfs("handoff", image, "--here", "--name-only")


def successor_of(lab, image):
    (lease,) = lab.json("inspect", lab.url, "lease", f"/{image.relative_to(lab.hosts[0].mount)}")["records"]
    return lease["fields"]["successor"]["number"]


def expect_the_holder(lab, image):
    lab.atsfs("handoff", image, "--here", "--from", "h0")


def test_a_target_with_no_locks_opens_an_image_that_has_just_been_cut(pair, here, there):
    with opened(here / "image") as source:
        os.ftruncate(pass_to_a_guest(source), 8 * MiB)
        os.close(os.dup(source))  # which shows every host that size
        os.ftruncate(source, 4 * MiB)
        with opened(there / "image") as target:
            expect_the_holder(pair, there / "image")
            pass_to_a_target(target)
            assert os.lseek(target, 0, os.SEEK_END) == 4 * MiB
            os.pwrite(target, b"arrived", 0)


def test_a_host_cancels_only_its_own_name(pair, here, there):
    with opened(here / "image") as source, opened(there / "image") as first, opened(there / "image") as second:
        os.pwrite(pass_to_a_guest(source), b"source", 0)
        expect_the_holder(pair, there / "image")
        pair.atsfs("handoff", there / "image", "--here", "--cancel")
        assert not successor_of(pair, here / "image")
        with fails_with(errno.EBUSY):
            os.pwrite(pass_to_a_target(first), b"target", 0)
        expect_the_holder(pair, there / "image")
        pair.atsfs("handoff", here / "image", "--here", "--cancel")
        assert successor_of(pair, here / "image")
        os.pwrite(pass_to_a_target(second), b"target", 0)


@pytest.mark.parametrize("executable, option, arrives", [
    ("kvm", "-incoming", True), ("qemu-kvm", "--incoming", True), ("qemu-system-aarch64", "-incoming", True),
    ("kvm", "-loadstate", True),
    ("kvm", "-incoming-soon", False), ("qemu-backup", "-incoming", False), ("qemu-nbd", "-incoming", False)])
def test_a_target_is_known_by_its_executable_even_after_an_upgrade(pair, here, there, tmp_path, executable, option, arrives):
    target = "import os, sys; os.unlink(sys.executable); os.write(os.open(sys.argv[1], os.O_RDWR), b'target')"
    with opened(here / "image") as source:
        os.pwrite(pass_to_a_guest(source), b"source", 0)
        expect_the_holder(pair, there / "image")
        run(shutil.copy(sys.executable, tmp_path / executable), "-ISc", target, there / "image", option, check=False)
    assert (here / "image").read_bytes() == (b"target" if arrives else b"source")


def test_the_command_that_gives_a_name_is_not_the_one_that_cancels_it(pair, here, tmp_path):
    """An older daemon would give the name."""
    (here / "image").touch()
    run("strace", "-f", "-s999", "-o", tmp_path / "trace", program("atsfs"), "handoff", here / "image", "--here", "--cancel")
    assert re.findall(r'command\\":\\"(\w*handoff)', (tmp_path / "trace").read_text()) == ["cancel_handoff"]


def test_a_name_lets_no_copy_overwrite_a_running_guests_disk(pair, here, there):
    with opened(here / "image") as guest:
        os.pwrite(guest, b"running", 0)
        pair.atsfs("handoff", there / "image", "--here", "--name-only")
        with fails_with(errno.EBUSY):
            os.open(there / "image", os.O_WRONLY | os.O_TRUNC)
        os.pwrite(guest, b"on", 7)


def test_a_sound_image_is_released_while_another_keeps_the_journal_full(cast):
    lab = cast.lab(hosts=1, format_options=["--journal-size", "4M"])
    host, append = lab.hosts[0], "os.write(f, b'A' * 4096)"
    bad, sound, busy = (cast.holder(host.mount / name).do(append) for name in ("bad", "sound", "busy"))
    for page in lab.json("inspect", lab.url, "root", "/bad")["records"]:
        lab.san.fault("medium-error", op="write", sectors=f"{page['sector']}+8")
    try:
        bad.do(append)
        sound.do(append)
        busy.begin(f"while True: {append}")
        used = []

        def is_full():
            time.sleep(0.5)
            counters = host.counters()
            used.append(counters["journal_used_bytes"])
            return used[-1] > counters["journal_bytes"] / 2 and used[-4:] == used[-1:] * 4

        wait_until(is_full, "a full journal", 120)
        sound.begin("os.close(f)")
        lab.wait_for_release("sound", 40)
    finally:
        lab.san.clear()


def test_nor_does_a_full_array_hold_up_a_release(cast):
    """It takes no page of the journal, and the tail cannot pass the file's records."""
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    bad, writer = (cast.holder(host.mount / name).do("os.write(f, b'A')") for name in ("bad", "image"))
    for page in lab.json("inspect", lab.url, "root", "/bad")["records"]:
        lab.san.fault("medium-error", op="write", sectors=f"{page['sector']}+8")
    table = lab.json("inspect", lab.url, "lease", "/image")["records"][0]["sector"] - 2
    try:
        bad.do("os.write(f, b'B')")
        writer.do("os.write(f, b'B')")
        lab.san.fault("no-space", op="write", sectors=f"0+{table}")
        writer.begin("os.close(f)")
        lab.wait_for_release("image", 40)
    finally:
        lab.san.clear()
