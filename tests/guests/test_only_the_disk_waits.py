"""While the array stalls or the volume is full, a guest's console and its QEMU's monitor go on."""

import contextlib
import os
import string
import time
from pathlib import Path

import pytest
from guest import Guest, build_initramfs, qemu_version
from test_kept_definitions import second_disk, wait_until_kept
from test_leftover_definitions import lose
from test_lost_domains import PATIENCE, make_site, running

from mounted import MiB, opened, run
from processes import wait_until

__all__ = ["make_site"]
WRITE = "dd if=/dev/zero bs=4k count=1 oflag=direct 2>/dev/null"
VOUCHER_SECONDS = 0.05  # for so long, a write vouches for an fsync (SyncVouchers::lifetime)


def file_disk(lab, name, is_exported, aio, has_a_thread):
    path = lab.hosts[0].mount / name
    run("truncate", "-s", "1G", path)
    if is_exported:
        lab.atsfs("export", path, "--file", path := lab.directory / name)
    thread = ["-object", f"iothread,id={name}-io"] * has_a_thread
    return [*thread, "-drive", f"if=none,id={name},file={path},format=raw,cache=none,aio={aio},werror=report",
            "-device", f"virtio-blk-pci,drive={name}" + f",iothread={name}-io" * has_a_thread]


def socket_disk(lab):
    run("truncate", "-s", "1G", image := lab.hosts[0].mount / "socket")
    lab.atsfs("export", image, "--socket", socket := lab.directory / "socket")
    return ["-chardev", f"socket,id=socket,path={socket}", "-device", "vhost-user-blk-pci,chardev=socket"]


def threads_in(guest, function):
    found = set()
    for thread in Path(f"/proc/{guest.process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if function in (thread / "stack").read_text():
                found.add(int(thread.name))
    return found


def on_each(guest, disks, command):
    guest.run(f"for disk in {' '.join('/dev/vd' + letter for letter in string.ascii_lowercase[:disks])}; "
              f"do {command} & done; true")


def stall_a_write_behind_a_flush(lab, guest, disks, files):
    """Returns QEMU's threads that wait for a file's lock."""
    on_each(guest, disks, f"{WRITE} of=$disk")
    guest.run("wait")
    time.sleep(2 * VOUCHER_SECONDS)  # or a flush might need no command, and so not wait
    lab.san.fault("stall")
    lab.san.wait_until_held()
    on_each(guest, disks, "sync $disk")
    wait_until(lambda: len(threads_in(guest, "fuse_fsync")) == files, "the flushes to wait", PATIENCE)
    guest.send(f"for disk in /dev/vd?; do {WRITE} of=$disk seek=9 & done")
    return wait_until(lambda: len(found := threads_in(guest, "fuse_file_write_iter")) == files and found,
                      "the writes to wait", PATIENCE)


@contextlib.contextmanager
def booted(lab, arguments):
    initramfs = build_initramfs(lab.directory / "initramfs", ["virtio_pci", "virtio_blk"])
    os.truncate(initramfs, initramfs.stat().st_size + MiB)  # with many disks, its end was overwritten in the boot
    with Guest(initramfs, arguments) as guest:
        try:
            yield guest.wait_until_ready()
        finally:
            lab.san.clear()


@pytest.fixture
def lab(make_lab):
    return make_lab(hosts=1, size="2G", cache="protected", grace="600s", stale_window="900s")


@pytest.mark.parametrize("modes", [["threads"], ["native", "io_uring"]], ids=["threads", "io-thread"])
def test_each_front_end_in_each_mode_that_we_advise(lab, modes):
    has_a_thread = "threads" not in modes
    files = [file_disk(lab, f"{aio}{int(is_exported)}", is_exported, aio, has_a_thread)
             for is_exported in (False, True) for aio in modes]
    with booted(lab, sum(files, []) + socket_disk(lab)) as guest:
        assert guest.process.pid not in stall_a_write_behind_a_flush(lab, guest, len(files) + 1, len(files))
        guest.run("true")
        assert guest.qmp("query-status")["status"] == "running"
        if not has_a_thread or qemu_version() >= (9, 0):
            assert guest.qmp("query-blockstats")
        lab.san.clear()
        guest.run("wait")

        with opened(lab.hosts[0].mount / "hog") as hog, pytest.raises(OSError, match="No space"):
            for offset in range(0, 2048 * MiB, MiB):
                os.posix_fallocate(hog, offset, MiB)
        on_each(guest, len(files) + 1, f"for block in $(seq 99); do {WRITE} of=$disk seek=$((256 * block)) conv=fsync "
                                       "|| break; done")
        for aio in modes:
            for is_exported in (0, 1):
                guest.wait_for_event("BLOCK_IO_ERROR", device=f"{aio}{is_exported}", reason="No space left on device")
        wait_until(lambda: "has waited" in lab.atsfs("exports", lab.hosts[0].mount).stdout,
                   "the socket's write", PATIENCE)
        guest.run("true")
        assert guest.qmp("query-status")["status"] == "running"


def test_without_an_io_thread_it_is_qemus_main_thread_that_waits(lab):
    """This is why the hook refuses that."""
    with booted(lab, file_disk(lab, "disk", True, "native", False)) as guest:
        assert stall_a_write_behind_a_flush(lab, guest, 1, 1) == {guest.process.pid}


def test_the_hook_boots_no_such_domain_but_recovers_and_migrates_one(make_site):
    site = make_site(3)
    dead, heir, last = site.hosts

    def disk(path, driver):
        return second_disk(path).replace("cache='none'", f"cache='none' {driver}")

    def complaint(devices):
        xml = site.xml(dead).read_text().replace("<devices>", "<iothreads>1</iothreads><devices>")
        done = dead.attempt("create", site.file_with(xml.replace("</devices>", devices + "</devices>")))
        dead.attempt("destroy", "vm")
        return done.stderr.strip()

    data = site.create_image("data", format="raw")
    (site.scratch / "local").write_bytes(bytes(MiB))
    scsi = disk(data, "io='native'").replace("'vdb' bus='virtio'", "'sda' bus='scsi'")
    controller = "<controller type='scsi' model='virtio-scsi'>{}</controller>"
    threaded = disk(data, "io='native' iothread='1'")

    def as_qemu(version):
        emulator = site.scratch / f"qemu-{version}"
        emulator.write_text(f'#!/bin/sh\n[ "$1" != --version ] || exec echo QEMU emulator version {version}\n'
                            'exec qemu-system-x86_64 "$@"\n')
        emulator.chmod(0o755)
        return f"<emulator>{emulator}</emulator>"

    new = as_qemu("10.0.2")
    for devices in (disk(data, "io='io_uring'") + new, scsi + controller.format("") + new, threaded + as_qemu("7.2.0")):
        assert "would freeze the whole VM" in complaint(devices)
    for devices in (threaded + new, scsi + controller.format("<driver iothread='1'/>") + new,
                    disk(site.scratch / "local", "io='io_uring'").replace(" cache='none'", "")):
        assert complaint(devices) == ""

    site.define_and_start(dead, "vm")
    dead.virsh("attach-device", "vm", site.file_with(disk(data, "io='native'")))
    wait_until_kept(dead, "/data")
    lose(site, dead, heir)
    assert site.vm(heir, "recover", "h0").returncode == 0
    site.wait_until_marked(heir)
    assert not site.migrate(heir, last) and running(last) == ["vm"]
