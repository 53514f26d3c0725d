"""Hosts go on past a destroyed page, and mend it. tests/simulation/scenarios/mending.cc has every kind."""

import ctypes
import errno
import os
import shutil
import struct
import subprocess
import time

import pytest
from cast import outcome
from test_between_daemons import SAVE, damage_first_sector, outlives_a_restart

from check.test_restored_superblock import stranger_on
from lab_host import Host
from mounted import GiB, data_ranges, opened
from processes import wait_until


def spoil(lab, *place):
    sector = lab.json("inspect", lab.url, *place)["records"][0]["sector"]
    lab.san.fault("bad-sector", sectors=str(sector))


def test_a_file_whose_name_no_host_knows_is_set_aside_while_hosts_run(make_lab):
    lab = make_lab(hosts=1, size="4G", stale_window="8s", mount_options=["--no-mending"])  # which leaves no copies
    host, = lab.hosts
    for number in range(4):  # so that its page is not the root directory's
        (host.mount / f"image{number}").write_bytes(b"data")
    name = max(host.mount.iterdir(), key=lambda path: path.stat().st_ino).name
    neighbours = [path for path in host.mount.iterdir() if path.name != name]
    for path in neighbours:
        path.unlink()
    host.stop()
    spoil(lab, "inode", f"/{name}")
    host.options.remove("--no-mending")
    host.start()
    with open(host.mount / "running", "wb", buffering=0) as running:
        with pytest.raises(OSError) as refusal:
            (host.mount / name).read_bytes()
        assert refusal.value.errno == errno.EIO

        asked = lab.atsfs("check", host.mount, "--repair", check=False)
        assert asked.returncode == 1 and "nothing was changed" in asked.stderr
        outcome = lab.json("check", host.mount, "--repair", "--yes")
        running.write(b"goes on")
        os.fsync(running.fileno())

    aside, = host.mount.glob("lost+found-*-unnamed")
    assert outcome["consistent"] and any(aside.name in line for line in outcome["done"])
    assert aside.read_bytes() == b"data" and aside.stat().st_mode & 0o777 == 0o600
    assert sorted(os.listdir(host.mount)) == [aside.name, "running"]


def test_the_images_of_a_dead_host_whose_slot_is_bad_are_freed(cast):
    lab = cast.lab(stale_window="8s", size="4G")
    host, peer = lab.hosts
    cast.holder(host.mount / "image").do(SAVE)
    neighbour = cast.holder(peer.mount / "other").do(SAVE)
    host.kill()
    spoil(lab, "slot", host.name)
    wait_until(lambda: peer.counters()["takeovers"], "the takeover", seconds=300)
    assert (peer.mount / "image").read_bytes() == b"A" * 4096
    assert outcome(neighbour, SAVE, seconds=120) is None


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


def test_a_destroyed_map_does_not_keep_a_daemon_from_restarting(cast):
    lab = cast.lab(hosts=1, cache="protected", mount_options=["--restart-wait", "60s"])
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
    assert outlives_a_restart(host, guest), "the guest of a sound image has lost its disk"


def assert_is_mended_with_its_grow(lab):
    def sizes():
        return [shutil.disk_usage(host.mount).total for host in lab.hosts]

    wait_until(lambda: lab.atsfs("check", lab.url, check=False).returncode == 0, "the mending", 120)
    wait_until(lambda: min(sizes()) > 31 * GiB, "every host to know of the grow", 120)


def test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow(cast):
    lab = cast.lab(hosts=2, stale_window="60s", mount_options=["--restart-wait", "60s"])
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon()
    lab.san.grow("32G")
    lab.atsfs("grow", peer.mount)
    with open(lab.san.directory / "lun/000", "r+b") as lun:
        lun.write(b"Z" * 512)
    assert outlives_a_restart(host, guest), "no daemon can start"
    assert_is_mended_with_its_grow(lab)


def test_a_grow_that_has_reached_only_the_copy_is_finished_by_the_mending(cast):
    lab = cast.lab(hosts=1, mount_options=["--restart-wait", "60s"])
    host, = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    lab.san.grow("32G")
    stall = lab.san.fault("stall", op="compare_and_write", sectors="0+1")
    grow = subprocess.Popen([host.program, "grow", host.mount], stderr=subprocess.DEVNULL)
    cast.callback(grow.kill)
    lab.san.wait_until_held()
    grow.kill()
    host.kill_daemon()
    lab.san.fault("drop", host=host.name)
    lab.san.clear(stall)
    damage_first_sector(lab)
    assert outlives_a_restart(host, guest), "no daemon can start"
    assert_is_mended_with_its_grow(lab)


def test_a_crash_outlasts_a_damaged_first_sector_just_after_an_upgrade(cast):
    lab = cast.lab(hosts=0, mount_options=["--restart-wait", "60s"])
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    with opened(lab.san.directory / "lun/000") as lun:
        record = bytearray(os.pread(lun, 504, 8))
        record[40] &= ~0x20  # a feature that has reached only the copy
        os.pwrite(lun, struct.pack("<Q", checksum(bytes(record), ctypes.c_size_t(504))) + record, 0)
        host = lab.add_host()
        guest = cast.holder(host.mount / "image").do(SAVE)
        os.pwrite(lun, b"Z" * 512, 0)
    assert outlives_a_restart(host.kill_daemon(), guest), "the guest has lost its disk"


def test_a_lun_that_was_given_to_something_else_is_not_mended(make_lab):
    lab = make_lab(hosts=1, size="1G")
    host, = lab.hosts
    lab.stop_hosts()
    lab.san.stop()
    (lab.san.directory / "reservations.json").unlink()
    foreign = b"XFSB".ljust(512, b"\1")
    with opened(lab.san.directory / "lun/000") as lun:
        os.pwrite(lun, foreign, 0)
        lab.san.start()
        host.options.append("--restore-reservation")
        host.start(wait=False)
        wait_until(lambda: host.is_mounted() or not host.is_running(), "the mount or its refusal")
        assert not host.is_running() and "given to something else" in host.log_tail()
        assert os.pread(lun, 512, 0) == foreign


def test_a_host_mounts_by_the_copy_of_a_damaged_superblock(make_lab):
    lab = make_lab(hosts=1, size="1G")
    with stranger_on(lab.url) as stranger:
        stranger.write(0, bytes(512), fua=True)
    late = Host("late", lab.url, lab.directory / "late")
    try:
        late.start(wait=False)
        wait_until(lambda: late.is_mounted() or not late.is_running(), "the mount or its refusal")
        assert late.is_running(), "it cannot mount"
    finally:
        late.remove()
