"""Open bugs of left-over QEMUs: ones that are not listed, and rightful guests that a listed one stops."""

import os
import subprocess
import time

from bare_qemu import blockdev, vhost
from cast import comes_true, fence, name_successor, peek
from test_known_guests import images, wait_until_free, writing

from imitation import pass_to_a_target
from known_issues import expect, known_issue
from machines import VHOST
from mounted import MiB, opened
from processes import wait_until


@known_issue("its host takes a few seconds to list it")
def test_a_stale_guest_on_a_socket_is_not_migrated_on_before_it_is_listed(cast):
    def state(host):
        return host.call("exports")[0]["state"]

    lab = cast.lab(hosts=3)
    (first, _, last), (here, _, _) = lab.hosts, images(lab)
    for host in lab.hosts:
        lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    disks = [vhost(host.directory / "socket") for host in lab.hosts]
    source = cast.qemu(disks[0])
    wait_until(lambda: state(first) == "serving", "the guest to be served", 120)
    time.sleep(3)  # for the firmware to give up booting
    source.qmp("stop")
    stale = cast.target(disks[1], "-S")
    assert source.migrates_to(stale)
    source.kill()
    wait_until(lambda: state(first) == "idle", "the source to be gone", 120)
    writing(cast.qemu(blockdev(here)), "B").quit()
    target = cast.target(disks[2], "-S")
    if stale.migrates_to(target):
        target.qmp("cont")
        wait_until(lambda: state(last) not in ("connected", "idle"), "the export to judge its guest", 120)
    expect(state(last) != "serving", "it was served a disk that a later guest had written")


@known_issue("likewise")
def test_nor_is_an_old_source_whose_export_was_just_forced_off(cast):
    fleet = cast.fleet(cast.lab())
    fleet.create_image(VHOST)
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    write, there = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock oflag=direct conv=fsync", peer.mount / "disk"
    stale = fleet.wake(host, VHOST)
    stale.run(write.format("A"))
    first = fleet.target(peer, VHOST, arguments=["-S"])
    stale.migrate_to(first)
    first.kill()
    wait_until(lambda: stale.export()["state"] == "released", "the release", 120)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    wait_until_free(lab, there)
    writing(cast.qemu(blockdev(there)), "B", 0).quit()
    stale.qmp("cont")
    target = fleet.target(peer, VHOST)
    stale.migrate_to(target)
    stale.kill()
    wait_until(lambda: target.status() != "inmigrate", "the switchover", 120)
    target.qmp("cont")
    target.attempt(write.format("C"))
    expect(peek(there, 0) == b"B", "it overwrote what a later guest had flushed")


def overwrites(cast, stale, path):
    """Whether its next target replaces the B that was flushed."""
    target = cast.target(blockdev(path, locking="off"))
    if stale.migrates_to(target):
        target.qmp("cont")
        comes_true(lambda: target.status() == "running", 10)
        target.writes("C", MiB)
    return peek(path, MiB) != b"B"


@known_issue("it is listed as a stopped guest, by the hold in which its source then writes on")
def test_nor_is_a_target_whose_host_was_stopped_before_its_source_went_on(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    stale = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(stale)
    lab.hosts[1].stop()
    lab.hosts[1].start()
    source.qmp("cont")
    writing(source, "B").quit()
    wait_until_free(lab, third)
    time.sleep(4)  # for its host to list it, if it does
    expect(not overwrites(cast, stale, third), "it overwrote what its source had flushed")


@known_issue("it looks like the old source of any migration, which is not listed")
def test_nor_is_a_guest_that_was_made_to_let_go_as_it_ran(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    with opened(there) as target:
        os.pwrite(pass_to_a_target(target), b"B" * 4096, MiB)
        os.fsync(target)
    wait_until_free(lab, there)
    time.sleep(4)  # for its host to list it, if it does
    expect(not overwrites(cast, stale, there), "it overwrote what its successor had flushed")


@known_issue("a source that goes on under its lease may have written since, and nothing shows whether it has")
def test_a_guest_that_has_not_written_since_a_failed_migration_moves_twice_beside_its_target(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    assert source.migrates_to(cast.target(blockdev(there, locking="off"), "-S"))
    assert not source.qmp("cont")
    time.sleep(4)  # for that target to be listed, if it is
    lab.atsfs("handoff", here, "--cancel")
    name_successor(lab, third)
    assert source.migrates_to(cast.target(blockdev(third, locking="off")))
    source.quit()
    wait_until_free(lab, here)
    expect(cast.target(blockdev(here, locking="off")).status() == "inmigrate", "the guest's next target is refused")


@known_issue("the guest that goes on looks like the target's source")
def test_a_target_is_not_refused_when_another_guest_of_its_shared_disk_is_saved(cast):
    lab = cast.lab(hosts=1)
    disk = blockdev(images(lab)[0], locking="off")
    other, first = cast.qemu(disk), cast.qemu(disk)
    writing(first)
    target = cast.target(disk)
    assert not other.qmp("migrate", uri="exec:cat >/dev/null")
    wait_until(lambda: other.status() == "postmigrate", "the save", 120)
    assert not other.qmp("cont")
    first.migrates_to(target)
    expect(comes_true(lambda: target.status() == "running", 8), "the target does not run")


@known_issue("nothing shows whether a target has received a guest")
def test_a_guest_migrates_elsewhere_after_its_waiting_targets_host_was_fenced(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    cast.target(blockdev(there, locking="off"), "-S")
    fence(lab, lab.hosts[1])
    lab.atsfs("handoff", here, "--cancel", check=False)
    assert source.writes("B", MiB)
    time.sleep(4)  # in which that host lists its target
    name_successor(lab, third)
    expect(source.migrates_to(cast.target(blockdev(third, locking="off"))), "the migration is refused")


@known_issue("the removal has the file's turn while it waits for that host's word")
def test_a_removal_that_is_refused_holds_up_no_write(cast):
    lab = cast.lab()
    host, (image, _) = lab.hosts[0], images(lab)
    writing(cast.qemu(blockdev(image)))
    fence(lab, host)
    writer = cast.holder(image).do("os.pwrite(f, b'B' * 4096, 0)")
    time.sleep(4)  # in which the host says that it has a stopped guest
    slowest = 0
    with subprocess.Popen(["rm", image]) as removal:
        while removal.poll() is None:
            began = time.monotonic()
            writer.do("os.pwrite(f, b'B' * 512, os.fstat(f).st_size)")
            slowest = max(slowest, time.monotonic() - began)
    expect(slowest < 3, f"a write took {slowest:.1f} s")
