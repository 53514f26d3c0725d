"""Open bugs in the life of a daemon: restarts and stops."""

import os
import signal
import struct
import time

import pytest
from cast import abort_mount, comes_true, fence, outcome

from known_issues import expect, known_issue
from lab_host import RESTART, Host, device_number
from mounted import MiB, data_ranges, opened, run
from processes import wait_until

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"
FIRST_JOURNAL = 2056  # the sector


def outlives_a_restart(host, guest, seconds=12):
    """With the daemon started again whenever it ends, as by a service manager."""
    def has_answered():
        if not host.is_running():
            host.start(wait=False)
        return guest.has_answered(0.5)

    guest.begin(SAVE)
    return comes_true(has_answered, seconds) and guest.answer() is None


@known_issue("a new daemon waits 5 s for the keeper, and then for its own mount")
def test_a_restart_outlasts_a_late_keeper(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    keeper, = host.keepers()
    os.kill(keeper, signal.SIGSTOP)
    try:
        host.kill_daemon(RESTART).start(wait=False)
        time.sleep(8)
    finally:
        os.kill(keeper, signal.SIGCONT)
    expect(outlives_a_restart(host, guest), "the guest's write hangs or fails")


@known_issue("a mount reads only the first superblock")
def test_a_restart_outlasts_a_damaged_first_sector(cast):
    lab = cast.lab(hosts=1, mount_options=["--restart-wait", "5s"])
    host, = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    with open(lab.san.directory / "lun/000", "r+b") as lun:
        lun.write(b"Z" * 512)
    if lab.atsfs("restart", "--check", host.mount, check=False).returncode == 0:
        host.kill_daemon(RESTART)
        expect(outlives_a_restart(host, guest), "the check passed, and the guest has lost its disk")


def destroy_root_page(lab, sector):
    """The array's files are striped, but both copies state that address. Returns how many there were."""
    copies = 0
    for stripes in (lab.san.directory / "lun").iterdir():
        with opened(stripes) as file:
            for start, end in data_ranges(file):
                for offset in range(start, end, 4096):
                    envelope = os.pread(file, 48, offset)
                    if b"RMAP" in envelope and struct.pack("<Q", sector) in envelope:
                        os.pwrite(file, b"Z" * 4096, offset)
                        copies += 1
    return copies


@known_issue("a replay stops at a map that it cannot read")
def test_a_destroyed_map_does_not_keep_a_daemon_from_restarting(cast):
    lab = cast.lab(hosts=1, cache="protected", mount_options=["--restart-wait", "5s"])
    host, = lab.hosts
    guest, grower = (cast.holder(host.mount / name).do(SAVE) for name in ("image", "other"))
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    root = lab.json("inspect", lab.url, "root", "/other")["records"][0]["sector"]
    stall = lab.san.fault("stall", op="write", sectors=f"{root}+1")  # so that no checkpoint mends it
    grower.do("os.pwrite(f, b'B', MiB); os.fsync(f)")
    host.kill_daemon()
    lab.san.fault("drop", host=host.name)
    lab.san.clear(stall)
    time.sleep(1)
    assert destroy_root_page(lab, root) == 2
    expect(outlives_a_restart(host, guest), "the guest of a sound image has lost its disk")


@known_issue("zeros in one copy of a journal do not show its end")
def test_one_copy_of_a_new_journal_is_enough_for_a_takeover(cast):
    lab = cast.lab(hosts=0, stale_window="3s")
    host, peer = lab.add_host(), lab.add_host()
    cast.holder(host.mount / "image").do(SAVE)
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    lab.san.fault("medium-error", op="read", sectors=f"{FIRST_JOURNAL}+2040")
    host.kill()
    expect(comes_true(lambda: peer.counters()["takeovers"], 20), "the host is not taken over")


@known_issue("a child that drops pages keeps the mount's connection open")
def test_a_mount_with_neither_daemon_nor_keeper_gives_errors(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (host.mount / "image").write_bytes(b"x" * 8 * MiB)
    reader = cast.holder(host.mount / "image", "os.O_RDONLY").do("copy = os.memfd_create('copy')")
    reader.do("for offset in 0, 7 * MiB: os.sendfile(copy, f, offset, 4096)")
    lab.san.fault("stall", op="read")
    reader.begin("os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED); os.sendfile(copy, f, 0, 4096)")
    time.sleep(2)
    for process in (host.pid, *host.keepers()):
        os.kill(process, signal.SIGKILL)
    expect(reader.has_answered(8), "the call hangs")


@known_issue("a child that tells of a new size keeps an export's connection open")
def test_a_file_export_with_neither_daemon_nor_keeper_gives_errors(cast):
    lab = cast.lab(mount_options=["--restart-wait", "2s"])
    host, peer = lab.hosts
    file, controls = host.directory / "file", lab.directory / "fusectl"
    (host.mount / "image").write_bytes(b"A" * 100)
    lab.atsfs("export", host.mount / "image", "--file", file)
    prefetcher, reader = (cast.holder(file, "os.O_RDONLY") for _ in range(2))
    controls.mkdir()
    run("mount", "-t", "fusectl", "fusectl", controls)
    try:  # so that the page stays locked, and the notice waits for it
        (controls / device_number(file).removeprefix("0:") / "max_background").write_text("0")
    finally:
        run("umount", "--lazy", controls)
    prefetcher.begin("os.posix_fadvise(f, 0, 0, os.POSIX_FADV_WILLNEED)")
    time.sleep(0.5)
    cast.holder(peer.mount / "image").do("os.pwrite(f, b'B', 100); os.close(f)")
    time.sleep(2)
    host.kill_daemon()
    wait_until(lambda: not host.keepers(), "the keeper to give up")
    expect(outcome(reader, "os.pread(f, 1, 0)", seconds=8) != "no answer", "a read hangs")


@known_issue("the keeper gives up long before the stale window ends")
def test_open_files_wait_for_a_daemon_for_half_a_minute(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon()
    expect(outcome(guest, SAVE, seconds=30) == "no answer", "the guest got an error")


@pytest.mark.alone  # another test's mount would take the device number
@known_issue("a stopping daemon knows its mount by a device number that is used again")
def test_a_daemon_that_is_slow_to_stop_leaves_the_next_mount_alone(cast):
    first, second = cast.lab(hosts=1), cast.lab(hosts=0)
    old, new = first.hosts[0], Host("h0", second.url, second.directory / "h0")
    (old.mount / "file").write_text("x")
    stall = first.san.fault("stall", host=old.name)
    abort_mount(old.mount)
    new.mount = old.mount
    second.hosts.append(new)
    new.start()
    first.san.clear(stall)
    old.wait_for_exit()
    expect(device_number(new.mount), "the second volume is unmounted")


@pytest.mark.alone
@known_issue("requests that are held fill the table that a thread's exports share")
def test_hundreds_of_held_exports_do_not_stop_another(cast):
    lab = cast.lab(cache="protected", mount_options=["--workers", "0", "--zero-ahead", "0"])
    host, held = lab.hosts[0], 450
    for name in [*map(str, range(held)), "idle"]:
        (host.mount / name).write_bytes(b"A" * 4096)
        os.truncate(host.mount / name, 2 * MiB)
        lab.atsfs("export", host.mount / name, "--file", host.directory / name, *["--hold"] * (name != "idle"))
    guests, reader = cast.program(host.directory, imports="floods"), cast.program(host.directory)
    guests.do(f"files = [os.open(str(name), os.O_RDWR | os.O_DIRECT) for name in range({held})]")
    guests.do(f"requests = Requests({2 * held}, MiB)\nfor f in files: os.pwrite(f, bytes(4096), 0)")
    fence(lab, host)
    guests.begin("for f in files: requests.submit(WRITE, f, 0); requests.submit(WRITE, f, MiB); time.sleep(0.02)")
    guests.has_answered(30)
    answer = outcome(reader, "os.pread(os.open('idle', os.O_RDONLY), 1, 0)")
    expect(answer != "no answer", "an idle export cannot be read")
