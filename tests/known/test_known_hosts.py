"""Open bugs in the life of a daemon: restarts and stops."""

import ctypes
import os
import struct
import time

from cast import comes_true, outcome
from stuck_notice import export_with_a_stuck_notice

from known_issues import expect, known_issue
from mounted import data_ranges, opened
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


@known_issue("nobody is left to abort the connection, and no signal ends the child's wait")
def test_a_file_export_gives_errors_before_a_killed_keeper_is_replaced(cast):
    host, reader = export_with_a_stuck_notice(cast)
    host.kill()
    expect(outcome(reader, "os.pread(f, 1, 0)", seconds=8) != "no answer", "a read hangs")


@known_issue("only the daemon and its keeper hold the mount")
def test_open_files_outlive_both_daemon_and_keeper(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.restart()
    expect(outcome(guest, SAVE) is None, "the guest got an error")


@known_issue("the copy stands in only if it has the size that the last daemon knew")
def test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow(cast):
    lab = cast.lab(hosts=2, stale_window="60s", mount_options=["--restart-wait", "60s"])
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon()
    lab.san.grow("32G")
    lab.atsfs("grow", peer.mount)
    with open(lab.san.directory / "lun/000", "r+b") as lun:
        lun.write(b"Z" * 512)
    expect(outlives_a_restart(host, guest, seconds=5), "no daemon can start")


@known_issue("the copy stands in only if it has the features that the last daemon knew")
def test_a_crash_outlasts_a_damaged_first_sector_just_after_an_upgrade(cast):
    lab = cast.lab(hosts=0, mount_options=["--restart-wait", "1s"])
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    with opened(lab.san.directory / "lun/000") as lun:
        record = bytearray(os.pread(lun, 504, 8))
        record[39] &= ~1  # a feature that has reached only the copy
        os.pwrite(lun, struct.pack("<Q", checksum(bytes(record), ctypes.c_size_t(504))) + record, 0)
        host = lab.add_host()
        guest = cast.holder(host.mount / "image").do(SAVE)
        os.pwrite(lun, b"Z" * 512, 0)
    expect(outlives_a_restart(host.kill_daemon(), guest, seconds=5), "the guest has lost its disk")
