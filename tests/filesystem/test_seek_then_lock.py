"""QEMU seeks to the end of an image, then locks it, and takes all beyond that end for zeros."""

import errno
import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from mounted import QEMU_FORBIDS_WRITERS, QEMU_WRITES, MiB, fails_with, opened, run, set_lock
from processes import ROOT, wait_until
from program import Program
from qemu_io import QemuIo

each_byte = pytest.mark.parametrize("byte", [QEMU_WRITES, QEMU_FORBIDS_WRITERS])


def resize_under_its_lock(image, size):
    with opened(image) as holder:
        set_lock(holder, fcntl.F_RDLCK, QEMU_WRITES)
        os.ftruncate(holder, size)
        set_lock(holder, fcntl.F_UNLCK, QEMU_WRITES)


@each_byte
@pytest.mark.parametrize("size", [MiB // 2, 2 * MiB])
@pytest.mark.parametrize("holder", ["here", "there"])
def test_a_lock_is_refused_until_the_new_end_has_been_sought(here, there, byte, size, holder):
    resize_under_its_lock(here / "image", MiB)
    with opened(here / "image") as image:
        assert os.lseek(image, 0, os.SEEK_END) == MiB
        resize_under_its_lock((here if holder == "here" else there) / "image", size)
        for _ in range(2):
            with fails_with(errno.EAGAIN):
                set_lock(image, fcntl.F_RDLCK, byte)
        with opened(there / "image") as peers:  # the refused lock has kept no lease
            set_lock(peers, fcntl.F_RDLCK, QEMU_WRITES)
            set_lock(peers, fcntl.F_UNLCK, QEMU_WRITES)
        assert os.lseek(image, 0, os.SEEK_END) == size
        set_lock(image, fcntl.F_RDLCK, byte)


@each_byte
@pytest.mark.parametrize("seeks, size", [(True, MiB), (False, 2 * MiB)])
def test_a_lock_is_granted_if_no_seek_was_misled(here, there, byte, seeks, size):
    resize_under_its_lock(there / "image", MiB)
    with opened(here / "image") as image:
        if seeks:
            os.lseek(image, 0, os.SEEK_END)
        resize_under_its_lock(there / "image", size)
        set_lock(image, fcntl.F_RDLCK, byte)


def test_a_seek_is_remembered_over_a_restart(make_lab):
    lab = make_lab(hosts=2)
    host, peer = lab.hosts
    resize_under_its_lock(host.mount / "image", MiB)
    program = Program(host.mount).do("image = os.open('image', os.O_RDWR)")
    try:
        assert program.ask("os.lseek(image, 0, os.SEEK_END)") == MiB
        host.kill_daemon().start()
        resize_under_its_lock(peer.mount / "image", 2 * MiB)
        assert program.ask("set_lock(image, fcntl.F_RDLCK, QEMU_WRITES)") == "EAGAIN"
    finally:
        program.process.communicate()


def copy_as_the_writer_ends(lab, copy):
    """The exit code of a copy that has sought the end, and waits for its lock while the image grows."""
    image, peers_name = (host.mount / "disk" for host in lab.hosts)
    run("qemu-img", "create", "-f", "qcow2", image, "64M")
    file = lab.hosts[1].directory / "disk.file"
    with QemuIo(image, "qcow2", "on") as writer:
        assert writer.ask("write -q -P 1 0 64k") + writer.ask("flush") == ""
        lab.atsfs("export", peers_name, "--file", file, "--wait", "60s")
        copier = subprocess.Popen(["qemu-img", "convert", "-f", "qcow2", "-O", "raw", file, copy])
        calls = []

        def waits_for_its_lock():
            calls.append(Path(f"/proc/{copier.pid}/syscall").read_text().split())
            return calls[-20:] == 20 * calls[-1:] and calls[-1][2:3] == [hex(fcntl.F_OFD_SETLK)]

        wait_until(waits_for_its_lock, "the copy to wait for its lock")
        assert writer.ask("write -q -P 2 1M 64k") + writer.ask("flush") == ""
    return copier.wait()


def test_a_copy_that_waited_for_its_lock_does_not_miss_the_last_writes(make_lab, tmp_path):
    lab = make_lab(hosts=2)
    assert copy_as_the_writer_ends(lab, tmp_path / "copy") != 0
    run("qemu-img", "convert", "-O", "raw", lab.hosts[1].mount / "disk", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes()[MiB] == 2


def test_without_its_guard_a_copy_misses_the_last_writes(make_lab, monkeypatch, tmp_path):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "lock_vouches_for_the_sought_end")
    lab = make_lab(hosts=2, bin_directory=ROOT / "build-hooks/bin")
    assert copy_as_the_writer_ends(lab, tmp_path / "copy") == 0
    assert (tmp_path / "copy").read_bytes()[MiB] == 0
