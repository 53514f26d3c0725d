"""A stale guest is refused although no host knows of it."""

import os
import shutil
import time

import pytest
from bare_qemu import blockdev, vhost
from cast import comes_true, create, name_successor, peek, vouch
from imitation import pass_to_a_target
from lab_host import remove_witness
from machines import VHOST
from mounted import MiB, opened, run
from processes import wait_until
from test_stale_guests import images, wait_until_free, writing


def test_a_saved_guest_is_not_restored_over_a_newer_disk(cast):
    lab = cast.lab(hosts=1)
    (image,), saved = images(lab), lab.directory / "saved"
    guest = writing(cast.qemu(blockdev(image)))
    guest.qmp("migrate", uri=f"exec:cat >{saved}; touch {saved}.whole")
    wait_until(saved.with_suffix(".whole").exists, "the guest to be saved", 120)
    guest.quit()
    writing(cast.qemu(blockdev(image)), "B").quit()
    restored = cast.qemu(blockdev(image), "-incoming", f"exec:cat {saved}")
    if comes_true(lambda: restored.status() == "running", 20):
        restored.writes("C", MiB)
    assert peek(image, MiB) == b"B"


def test_a_lost_guest_cannot_be_migrated_over_one_that_runs(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    guest = writing(cast.qemu(blockdev(there)), "B")
    target = cast.target(blockdev(third))
    guest.quit()
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    assert peek(third, MiB) == b"B"


def test_nor_can_one_that_had_only_read_its_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = cast.qemu(blockdev(here, locking="off"))
    assert stale.reads("\0", MiB)
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    writing(cast.qemu(blockdev(there, locking="off")), "B").quit()
    target = cast.target(blockdev(there, locking="off"))
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    assert peek(there, MiB) == b"B"


def test_a_target_whose_source_had_not_written_does_not_overwrite_a_later_guest(cast):
    lab = cast.lab()
    here, there = images(lab)
    lab.wait_for_release("disk")
    source = cast.qemu(blockdev(here, locking="off"))
    target = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(target)
    source.quit()
    writing(cast.qemu(blockdev(here, locking="off")), "B").quit()
    target.qmp("cont")
    target.writes("C", MiB)
    assert peek(there, MiB) == b"B"


@pytest.mark.parametrize("way", ["renamed", "removed while its host is away"])
def test_a_stale_guest_is_not_migrated_onto_a_file_that_took_its_images_name(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    lab.hosts[0].stop()
    there.rename(there.with_name("old")) if way == "renamed" else there.unlink()
    writing(cast.qemu(blockdev(create(there))), "B").quit()
    target = cast.target(blockdev(there))
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 60):
        target.writes("C", MiB)
    assert peek(there, MiB) == b"B"


def test_a_host_that_has_lost_its_witness_too_does_not_vouch_for_its_guests(cast):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    host.stop()
    remove_witness(host.run_directory)
    shutil.rmtree(host.run_directory)
    host.start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    target = cast.target(blockdev(there))
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    assert peek(there, MiB) == b"B"


def test_a_guest_is_not_migrated_over_a_rollback_while_its_host_is_away(cast):
    lab = cast.lab(size="1G", stale_window="6s")
    peer, (here, there) = lab.hosts[1], images(lab)
    lun, snapshot = lab.san.directory / "lun", lab.directory / "snapshot"
    guest = writing(cast.qemu(blockdev(here)))
    for each in lab.hosts:
        each.pause()
    run("cp", "-a", "--sparse=always", lun, snapshot)
    for each in lab.hosts:
        each.resume()
    writing(guest, "B")
    lab.stop_hosts()
    lab.san.stop()
    shutil.rmtree(lun)
    run("cp", "-a", "--sparse=always", snapshot, lun)
    lab.san.start()
    peer.start()
    lab.atsfs("evict", peer.mount, "h0", check=False)  # unless its start has seen to that
    assert peek(there, MiB) == b"A"
    target = cast.target(blockdev(there))
    runs = (target.status() == "inmigrate" and guest.migrates_to(target)
            and comes_true(lambda: target.status() == "running", 10))
    assert not (runs and target.writes("C", 2 * MiB))


def test_a_left_over_target_cannot_be_migrated_over_a_guest_that_runs(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    stale = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(stale)
    source.qmp("cont")
    lab.atsfs("handoff", here, "--cancel")
    writing(source, "B")
    target = cast.target(blockdev(third, locking="off"))
    source.quit()
    wait_until_free(lab, third)
    if stale.migrates_to(target):
        target.qmp("cont")
        target.writes("C", MiB)
    assert peek(third, MiB) == b"B"


def overwrites(cast, stale, path):
    """Whether its next target replaces the B that was flushed."""
    target = cast.target(blockdev(path, locking="off"))
    if stale.migrates_to(target):
        target.qmp("cont")
        comes_true(lambda: target.status() == "running", 10)
        target.writes("C", MiB)
    return peek(path, MiB) != b"B"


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
    assert not overwrites(cast, stale, third)


def test_nor_is_a_guest_that_was_made_to_let_go_as_it_ran(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking="off")))
    vouch(lab, there, "--from", "h0")  # a false word
    with opened(there) as target:
        os.pwrite(pass_to_a_target(target), b"B" * 4096, MiB)
        os.fsync(target)
    wait_until_free(lab, there)
    assert not overwrites(cast, stale, there)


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
    assert state(last) != "serving"


def test_nor_is_an_old_source_whose_export_was_just_forced_off(cast):
    fleet = cast.fleet(cast.lab())
    fleet.create_image(VHOST)
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    there = peer.mount / "disk"
    write = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock oflag=direct conv=fsync"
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
    assert peek(there, 0) == b"B"
