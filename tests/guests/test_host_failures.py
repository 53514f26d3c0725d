"""Hosts die or stall under running and migrating guests."""

import collections
import contextlib
import fcntl
import subprocess
import time

import pytest
from guest import GuestError
from machines import BOTH_PATHS
from processes import wait_until

STALE_WINDOW = "3s"
STEPS = ["copying", "stopped", "releasing", "released", "claiming", "claimed"]
both_paths = pytest.mark.parametrize("disk", BOTH_PATHS, ids=str)


def lease_sector(fleet):
    """The sector that a host changes each time that it locks the image as QEMU does."""
    def changes():
        return collections.Counter(event["ranges"][0][0] for event in fleet.lab.san.audit()
                                   if event.get("op") == "compare_and_write")
    before = changes()
    with open(fleet.lab.hosts[0].mount / "disk", "rb") as image:
        for _ in range(50):
            fcntl.lockf(image, fcntl.LOCK_SH, 1, 101)
            fcntl.lockf(image, fcntl.LOCK_UN, 1, 101)
    return (changes() - before).most_common(1)[0][0]


def urge(machine, command, arguments=None):
    """An order to a QEMU that may be dead, hung, or right to refuse."""
    with contextlib.suppress(GuestError):
        machine.qmp(command, arguments, timeout=0.2)


def migrate_as_far_as(step, source, target, san, lease):
    def hold_lease_change_of(machine):
        san.fault("stall", host=machine.host.name, op="compare_and_write", sectors=f"{lease}+1")

    source.set_capabilities("pause-before-switchover")
    target.set_capabilities("late-block-activate")
    if step == "releasing":
        hold_lease_change_of(source)
    source.begin_migration(target, 10**5 if step == "copying" else 10**10)
    if step == "copying":
        return source.wait_for_migration("active")
    # An export lets go when the guest stops; an image on the mount, one move later.
    if step != "releasing" or source.disk.way != "vhost":
        source.wait_for_migration("pre-switchover")
        if step == "stopped":
            return None
        if step == "releasing":  # it may be in the stall before it has answered
            urge(source, "migrate-continue", {"state": "pre-switchover"})
        else:
            source.qmp("migrate-continue", {"state": "pre-switchover"})
    if step == "releasing":
        return san.wait_until_held()
    source.wait_for_migration("completed")
    target.wait_for_migration("completed")
    if step == "claiming":
        hold_lease_change_of(target)
        urge(target, "cont")
        return san.wait_until_held()
    if step == "claimed":
        target.qmp("cont")
        target.wait_for_progress()
    return None


def urge_both_to_run(source, target):
    """Worse than any real manager."""
    urge(source, "migrate-set-parameters", {"max-bandwidth": 10**10})
    urge(source, "migrate-continue", {"state": "pre-switchover"})
    urge(target, "cont")
    urge(source, "cont")
    time.sleep(0.1)


def takeovers(hosts):
    return sum(host.counters()["takeovers"] for host in hosts)


@both_paths
@pytest.mark.parametrize("fault", ["killed", "stalled"])
@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("step", STEPS)
@pytest.mark.campaign
def test_host_fails_during_a_handoff(make_fleet, disk, fault, side, step):
    fleet = make_fleet(hosts=3, stale_window=STALE_WINDOW)
    san, hosts = fleet.lab.san, fleet.lab.hosts
    fleet.create_image(disk)
    lease = lease_sector(fleet)
    source = fleet.wake(hosts[0], disk).start_load()
    target = fleet.target(hosts[1], disk, arguments=["-S"])
    migrate_as_far_as(step, source, target, san, lease)

    victim = source if side == "source" else target
    if fault == "killed":
        victim.process.kill()
        victim.host.kill()
    else:
        san.fault("stall", host=victim.host.name)
    for hold in san.status()["faults"]:
        if hold["host"] != victim.host.name:
            san.clear(hold["id"])
    survivors = [host for host in hosts if host is not victim.host]
    wait_until(lambda: urge_both_to_run(source, target) or takeovers(survivors), "the takeover")
    san.clear()
    if fault == "stalled":
        victim.host.wait_for_rejoin()
    for _ in range(3):
        urge_both_to_run(source, target)

    for machine in (source, target):
        machine.process.kill()
    for machine in (source, target):
        machine.kill()
    again = fleet.wake(hosts[2], disk)
    again.verify(map(max, source.synced(), target.synced()))
    again.run("blkdiscard /dev/vda")
    again.start_load().kill()
    assert fleet.writers() in (["h0", "h2"], ["h0", "h1", "h2"])
    fleet.lab.check()


FILL = "n=0; while dd if=/bin/busybox of=/mnt/{0}$n bs=8k count=5 conv=fsync 2>&-; do " \
       "sync /mnt || break; echo saved {0}$n.; n=$((n + 1)); [ $n = {1} ] && break; done"


@both_paths
def test_guest_is_restarted_elsewhere_while_its_host_stalls(make_fleet, disk):
    fleet = make_fleet(stale_window=STALE_WINDOW)
    stalling, healthy = fleet.lab.hosts
    subprocess.run(["mke2fs", "-q", "-t", "ext4", fleet.create_image(disk)], check=True)
    old = fleet.boot(stalling, disk)
    old.run("mount -t ext4 /dev/vda /mnt")
    old.send(FILL.format("old", "never") + "; echo the disk has failed")
    old.wait_for(r"saved old20\.")

    fleet.lab.san.fault("stall", host=stalling.name, op="write")
    late = {command["command"] for command in fleet.lab.san.wait_until_held()}
    fleet.lab.san.fault("stall", host=stalling.name)
    wait_until(lambda: takeovers([healthy]), "the takeover")
    new = fleet.boot(healthy, disk)
    new.run("mount -t ext4 /dev/vda /mnt")
    new.run(FILL.format("new", 30))

    assert late <= {command["command"] for command in fleet.lab.san.held()}
    fleet.lab.san.clear()
    old.wait_for("the disk has failed")
    stalling.wait_for_rejoin()
    assert old.attempt("dd if=/dev/zero of=/dev/vda count=8 oflag=direct")[0] != 0

    new.run(FILL.format("later", 30))
    saved = [line.split()[1].rstrip(".") for machine in (old, new) for line in machine.console
             if line.startswith("saved ")]
    new.run("umount /mnt && mount -t ext4 /dev/vda /mnt && head -c 40960 /bin/busybox >/tmp/wanted")
    wanted = new.run("md5sum </tmp/wanted").split()[0]
    found = dict(reversed(line.split()) for line in new.run("(cd /mnt; md5sum *[0-9])").splitlines())
    assert {found.get(name) for name in saved} == {wanted}
    new.run("umount /mnt")
    new.kill()
    subprocess.run(["e2fsck", "-f", "-n", healthy.mount / "disk"], check=True)
    fleet.lab.check()
