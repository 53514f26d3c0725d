"""A host on a multipath map finds its way back. Each test boots an emulated host of its own."""

import time

import kernel_host
from cast import place_of_write
from kernel_host import MAP, NAME
from test_known_kernel_devices import SAVE, array, begin, boot, ends, mapped

from mounted import KiB, MiB


def test_disks_that_a_stall_has_left_offline_come_back(cast):
    host = mapped(cast, array(cast))
    assert host.start()
    # As the kernel's error handling does, in a race, after a stall of some 90 s.
    host.run("for state in /sys/block/sd?/device/state; do echo offline > $state; done")
    begin(host, SAVE.format("/mnt"))
    assert ends(host), "a write hangs, although both sessions are logged in"


def test_a_takeover_ends_although_resets_are_slow(cast):
    lab = array(cast, san_options={"lio_preemption": True})
    host = mapped(cast, lab)
    assert host.start()
    victim = lab.add_host()
    (victim.mount / "image").write_bytes(b"x" * MiB)
    lab.san.fault("slow-abort", host=victim.name, delay="8s", portal=1)
    victim.kill()
    begin(host, f"atsfs evict /mnt {victim.name}")
    assert ends(host, 35), "the takeover has not ended"


def test_two_volumes_that_swap_their_addresses_go_on(cast):
    labs = {name: array(cast, portals=1, san_options={"target_name": f"iqn.2027-01.dev.atsfs:{name}"})
            for name in ("mnt", "other")}
    host = boot(cast, labs["mnt"])

    def table(disk):
        groups = f"1 1 service-time 0 1 0 /dev/{disk}" if disk else "0 0"
        return f'--noudevsync --table "0 {16 << 21} multipath 1 queue_if_no_path 0 {groups}"'

    def update_map(name, disk=None):
        host.run(f"dmsetup reload {name} {table(disk)} && dmsetup resume --noudevsync --noflush {name}")

    for name, lab in labs.items():
        host.run(f"dmsetup create {name} --uuid mpath-3600{name} {table(host.log_in(lab.url))} && dmsetup mknodes")
        assert host.start(f"/dev/mapper/{name}", f"/{name}")
    host.run("iscsiadm -m node --logoutall=all")
    for name in labs:
        update_map(name)
    time.sleep(3)
    for name in reversed(labs):
        update_map(name, host.log_in(labs[name].url))
    begin(host, SAVE.format("/mnt") + " && " + SAVE.format("/other"))
    assert ends(host), "a write hangs"


def test_a_long_write_that_waits_is_split_for_a_narrower_path(cast, monkeypatch):
    guest = kernel_host.Guest
    monkeypatch.setattr(kernel_host, "Guest", lambda initramfs, devices, **options: guest(
        initramfs, [*devices, "-global", "virtio-scsi-pci.max_sectors=512"], **options))
    lab = array(cast)
    wide, narrow = lab.san.urls
    host = boot(cast, lab, adapters=[narrow])
    host.run("until [ -e /dev/sda ]; do sleep 0.1; done")
    host.disks = []
    host.log_in(wide)
    host.make_map()
    assert host.start()
    write = "dd if=/dev/zero of=/mnt/image bs=508k count=1 oflag=direct conv=notrunc,fsync"
    host.run(write)
    lab.san.fault("stall", op="write", portal=1, sectors=f"{place_of_write(lab, 508 * KiB)}+1")
    begin(host, write)
    lab.san.wait_until_held()
    lab.san.fault("cut-off", host=NAME, portal=1)
    host.log_out(wide)
    host.disks = ["sda"]
    host.update_map()
    assert ends(host), "the write hangs"


def test_a_restart_is_refused_beside_a_silent_path(cast):
    lab = array(cast)
    host = mapped(cast, lab)
    host.run("echo 600 > /sys/block/sdb/device/timeout")  # so that the kernel does not give up first
    assert host.start()
    host.wait_for_paths([True, True])
    stall = lab.san.fault("stall", host=NAME, portal=2)
    host.wait_for_log("sdb is down")
    status, output = host.attempt("atsfs restart --check /mnt")
    assert status == 1 and "the kernel holds a command" in output, output
    lab.san.clear(stall)
    host.wait_until("atsfs restart --check /mnt")
