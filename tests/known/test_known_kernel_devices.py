"""Open bugs of a host on a multipath map. Each test boots an emulated host of its own."""

import time

import kernel_host
from cast import comes_true, place_of_write
from kernel_host import MAP, NAME, KernelHost

from known_issues import expect, known_issue
from mounted import KiB, MiB

SAVE = "echo data > {0}/file && sync {0}/file"


def array(cast, portals=2, cache="protected", san_options=None, **options):
    return cast.lab(hosts=0, cache=cache, san_options={"portals": portals, **(san_options or {})}, **options)


def boot(cast, lab, **options):
    host = KernelHost(lab.directory, **options)
    cast.enter_context(host.guest).wait_until_ready()
    return host


def mapped(cast, lab, **options):
    host = boot(cast, lab, **options)
    for url in lab.san.urls:
        host.log_in(url)
    host.make_map()
    return host


def begin(host, command):
    host.run(f"rm -f /tmp/done; ({command} && touch /tmp/done) > /dev/null 2>&1 &")


def ends(host, seconds=15):
    return comes_true(lambda: host.attempt("sleep 0.5; ls /tmp/done")[0] == 0, seconds)


@known_issue("a disk that the kernel has set offline is never used again")
def test_disks_that_a_stall_has_left_offline_come_back(cast):
    host = mapped(cast, array(cast))
    assert host.start()
    # As the kernel's error handling does, in a race, after a stall of some 90 s.
    host.run("for state in /sys/block/sd?/device/state; do echo offline > $state; done")
    begin(host, SAVE.format("/mnt"))
    expect(ends(host), "a write hangs, although both sessions are logged in")


@known_issue("a path that is busy with a reset is dropped as silent, and the reset is forgotten")
def test_a_takeover_ends_although_resets_are_slow(cast):
    lab = array(cast, san_options={"lio_preemption": True})
    host = mapped(cast, lab)
    assert host.start()
    victim = lab.add_host()
    (victim.mount / "image").write_bytes(b"x" * MiB)
    lab.san.fault("slow-abort", host=victim.name, delay="8s", portal=1)
    victim.kill()
    begin(host, f"atsfs evict /mnt {victim.name}")
    expect(ends(host, 35), "the takeover has not ended")


@known_issue("a daemon keeps the locks of its old addresses until it has a new path")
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
    expect(ends(host), "a write hangs")


@known_issue("a daemon cannot end while the kernel has its probe of a silent path")
def test_a_restart_beside_a_silent_path_is_quick(cast):
    lab = array(cast)
    host = mapped(cast, lab)
    host.run(f"atsfs mount {MAP} /mnt --host {NAME} --metrics off --background")
    lab.san.fault("stall", host=NAME, portal=2)
    time.sleep(10)
    begin(host, "atsfs restart /mnt && " + SAVE.format("/mnt"))
    expect(ends(host, 20), "the host has no daemon")


@known_issue("removed paths keep their places until a new one works")
def test_sixteen_paths_can_all_go_and_come_back(cast):
    lab = array(cast, portals=16, format_options=["--skip-qualify"])
    host = mapped(cast, lab)
    assert host.start()
    host.wait_for_paths([True] * 16)
    outage = lab.san.fault("cut-off", host=NAME)
    time.sleep(1)
    host.run("for disk in /sys/block/sd?; do echo 1 > $disk/device/delete & done; sleep 1; "
             "iscsiadm -m node --logoutall=all; true")
    host.wait_until("! ls /sys/block/sd?")
    host.disks = []
    host.update_map()
    time.sleep(3)
    lab.san.clear(outage)
    host.log_in(lab.san.urls[0])
    host.update_map()
    begin(host, SAVE.format("/mnt"))
    expect(ends(host), "a write hangs")


@known_issue("a write that the kernel refuses as too long passes for a lost connection")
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
    expect(ends(host), "the write hangs")
