"""Open bugs of guests on the mount: stale ones that are let in."""

import shutil
import struct
import time

import pytest
from bare_qemu import blockdev, vhost
from cast import NAMED_QEMU, comes_true, create, name_successor, peek

from known_issues import expect, known_issue
from lab_host import remove_witness
from mounted import NOBODY, MiB, run
from processes import wait_until


def images(lab, format="raw"):
    """One new image, as each host sees it."""
    create(lab.hosts[0].mount / "disk", format)
    return [host.mount / "disk" for host in lab.hosts]


def writing(guest, letter="A", offset=MiB):
    assert guest.writes(letter, offset)
    return guest


def wait_until_free(lab, path):
    wait_until(lambda: lab.atsfs("can-migrate", path, "--from-any", check=False).returncode, "the release", 120)


@known_issue("a restore over a changed disk looks like one beside a copy")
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
    expect(peek(image, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("while its host is away, nothing tells a lost guest's target from that of the image's holder")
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
    expect(peek(third, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("only its own host knows of a guest that has no lease")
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
    expect(peek(there, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("a later guest's first write looks like that of a source which is still being copied")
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
    expect(peek(there, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("a QEMU that takes no locks gets no lease on a backing image that is being written")
def test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    top = there.with_name("top")
    guest = writing(cast.qemu(blockdev(here)))
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", there, "-F", "raw", top, "1G", timeout=120)
    overlay = cast.qemu(blockdev(top, "qcow2", "off", ",backing.driver=raw,backing.file.driver=file,"
                                 f"backing.file.filename={there},backing.file.locking=off"))
    writing(guest, "B")
    time.sleep(3)
    expect(not overlay.reads("B", MiB), "its backing image has changed beneath it")


@known_issue("any change counts as a use, though it alters no byte")
def test_a_qemu_that_has_yet_to_run_outlasts_a_reservation_of_space(cast):
    def state():
        return host.call("exports")[0]["state"]

    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    lab.atsfs("export", here, "--socket", host.directory / "socket")
    wait_until_free(lab, there)
    guest = cast.qemu(vhost(host.directory / "socket"), "-S")
    assert guest.status() == "prelaunch"
    run("fallocate", "--keep-size", "--length", "8M", here, timeout=120)
    guest.qmp("cont")
    wait_until(lambda: state() not in ("connected", "idle"), "the export to judge its guest", 120)
    expect(state() == "serving", "a guest that had never run was refused")


@known_issue("nothing shows whose target a QEMU is")
def test_a_guest_migrates_although_an_old_one_lives_on_a_dead_mount(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here)))
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    lab.hosts[0].start()
    guest = writing(cast.qemu(blockdev(there)), "B")
    expect(guest.migrates_to(cast.target(blockdev(here))), "the rightful guest's target was refused")


@known_issue("it looks like a migration to a copy of the disk")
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
    expect(peek(there, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("with its System V memory gone too, a run directory that was removed looks like a reboot")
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
    expect(peek(there, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("a stranger's segment may have replaced the witness")
def test_a_user_who_takes_the_witnesss_key_stops_no_migration(cast):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    [segment] = struct.unpack_from("i", (host.run_directory / "lock").read_bytes(), 16)
    with open("/proc/sysvipc/shm") as table:
        [key] = [int(row[0]) for row in map(str.split, table) if row[1] == str(segment)]
    lost = writing(cast.qemu(blockdev(here)))
    host.stop()
    lost.kill()
    remove_witness(host.run_directory)  # a reboot
    shutil.rmtree(host.run_directory)
    user = cast.program(lab.directory, name=NAMED_QEMU, user=NOBODY)
    taken = user.ask(f"libc.shmget({key}, 16, 0o1666)")
    cast.callback(run, "ipcrm", "-m", str(taken), check=False)
    host.start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    expect(comes_true(lambda: cast.target(blockdev(there)).status() == "inmigrate", 15), "a rightful target is refused")


@known_issue("it looks like a source that has only read, or like a left-over target")
def test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again(cast):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    active = writing(cast.qemu(blockdev(here, locking="off")))
    standby = cast.qemu(blockdev(here, locking="off"))
    assert standby.reads("A", MiB)
    active.quit()
    lab.wait_for_release("disk")
    writing(cast.qemu(blockdev(here, locking="off")), "B")
    expect(standby.reads("B", MiB) and standby.writes("C", MiB), "the standby has lost its disk")


@known_issue("it looks like the left-over target of the guest that goes on")
def test_a_guest_keeps_an_unwritten_shared_disk_when_one_on_another_host_is_saved(cast):
    lab = cast.lab()
    here, there = images(lab)
    lab.wait_for_release("disk")
    other, first = (cast.qemu(blockdev(here, locking="off")) for _ in range(2))
    guest = cast.target(blockdev(there, locking="off"))
    assert first.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    first.quit()
    assert guest.reads("\0", 0) and not other.qmp("migrate", uri="exec:cat >/dev/null")
    wait_until(lambda: other.status() == "postmigrate", "the save", 120)
    assert not other.qmp("cont")
    other.quit()
    expect(guest.writes("B", MiB), "the guest has lost its disk")


@known_issue("nothing tells a left-over QEMU's target from that of the image's holder")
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
    expect(peek(third, MiB) == b"B", "it overwrote what its source had flushed")


@known_issue("the older lease names the same hold, and only the guest's own host knows better")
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
    expect(not (runs and target.writes("C", 2 * MiB)), "it runs on an older disk")


@known_issue("a guest that shares the disk looks like the paused target of a migration")
def test_a_guest_goes_on_after_a_save_beside_one_that_shares_its_unwritten_disk(cast):
    lab = cast.lab()
    disk = blockdev(create(lab.hosts[0].mount / "disk"))
    disk[-1] += ",share-rw=on"
    lab.wait_for_release("disk")
    guest, _ = cast.qemu(disk), cast.qemu(disk)
    assert guest.qmp("migrate", uri="exec:cat >/dev/null") == {}
    wait_until(lambda: guest.status() == "postmigrate", "the save", 60)
    expect(guest.qmp("cont") == {} and guest.writes("B", 0), "it cannot go on")
