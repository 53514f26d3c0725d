"""A rightful guest is not refused for what some other QEMU does."""

import subprocess
import time

from bare_qemu import blockdev, vhost
from cast import comes_true, create, fence, name_successor
from mounted import MiB, run
from processes import wait_until
from test_stale_guests import images, migrated, wait_until_closed, wait_until_free, wait_until_held, writing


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
    assert state() == "serving"


def test_a_guest_migrates_although_an_old_one_lives_on_a_dead_mount(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here)))
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    lab.hosts[0].start()
    guest = writing(cast.qemu(blockdev(there)), "B")
    migrated(cast, lab, guest, blockdev(here), here)


def test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again(cast):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    active = writing(cast.qemu(blockdev(here, locking="off")))
    standby = cast.qemu(blockdev(here, locking="off"))
    assert standby.reads("A", MiB)
    active.quit()
    wait_until_closed(lab.hosts[0], active)
    writing(cast.qemu(blockdev(here, locking="off")), "B")
    assert standby.reads("B", MiB) and standby.writes("C", MiB)


def test_a_guest_keeps_an_unwritten_shared_disk_when_one_on_another_host_is_saved(cast):
    lab = cast.lab()
    here, there = images(lab)
    lab.wait_for_release("disk")
    other, first = (cast.qemu(blockdev(here, locking="off")) for _ in range(2))
    name_successor(lab, there)
    guest = cast.target(blockdev(there, locking="off"))
    assert first.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    first.quit()
    assert guest.reads("\0", 0) and not other.qmp("migrate", uri="exec:cat >/dev/null")
    wait_until(lambda: other.status() == "postmigrate", "the save", 120)
    assert not other.qmp("cont")
    other.quit()
    assert guest.writes("B", MiB)


def test_a_guest_goes_on_after_a_save_beside_one_that_shares_its_unwritten_disk(cast):
    lab = cast.lab()
    disk = blockdev(create(lab.hosts[0].mount / "disk"))
    disk[-1] += ",share-rw=on"
    lab.wait_for_release("disk")
    guest, _ = cast.qemu(disk), cast.qemu(disk)
    assert guest.qmp("migrate", uri="exec:cat >/dev/null") == {}
    wait_until(lambda: guest.status() == "postmigrate", "the save", 60)
    assert guest.qmp("cont") == {} and guest.writes("B", 0)


def test_a_guest_that_has_not_written_since_a_failed_migration_moves_twice_beside_its_target(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    assert source.migrates_to(cast.target(blockdev(there, locking="off"), "-S"))
    assert not source.qmp("cont")
    lab.atsfs("handoff", here, "--cancel")
    name_successor(lab, third)
    guest = cast.target(blockdev(third, locking="off"))
    assert source.migrates_to(guest)
    source.quit()
    wait_until_held(lab, here, "h2")
    migrated(cast, lab, guest, blockdev(here, locking="off"), here)


def test_a_target_is_not_refused_when_another_guest_of_its_shared_disk_is_saved(cast):
    lab = cast.lab(hosts=1)
    disk = blockdev(images(lab)[0], locking="off")
    other, first = cast.qemu(disk), cast.qemu(disk)
    writing(first)
    target = cast.target(disk)
    assert not other.qmp("migrate", uri="exec:cat >/dev/null")
    wait_until(lambda: other.status() == "postmigrate", "the save", 120)
    assert other.qmp("cont")  # it has never been seen to run beside the writer
    lab.atsfs("handoff", lab.hosts[0].mount / "disk", "--here", "--unchecked", "--process", other.process.pid)
    assert not other.qmp("cont")
    first.migrates_to(target)
    assert comes_true(lambda: target.status() == "running", 8)


def test_a_guest_migrates_elsewhere_after_its_waiting_targets_host_was_fenced(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    cast.target(blockdev(there, locking="off"), "-S")
    fence(lab, lab.hosts[1])
    lab.atsfs("handoff", here, "--cancel", check=False)
    assert source.writes("B", MiB)
    migrated(cast, lab, source, blockdev(third, locking="off"), third)


def test_a_removal_that_is_refused_holds_up_no_write(cast):
    lab = cast.lab()
    host, (image, _) = lab.hosts[0], images(lab)
    writing(cast.qemu(blockdev(image)))
    fence(lab, host)
    writer = cast.holder(image).do("os.pwrite(f, b'B' * 4096, 0)")
    slowest = 0
    with subprocess.Popen(["rm", image]) as removal:
        while removal.poll() is None:
            began = time.monotonic()
            writer.do("os.pwrite(f, b'B' * 512, os.fstat(f).st_size)")
            slowest = max(slowest, time.monotonic() - began)
    assert slowest < 3
