"""A migration's target runs only if its memory matches the disk, and its source left nothing undone."""

import contextlib
import itertools
import os

import pytest
from guest import QmpError, qemu_version
from machines import BOTH_PATHS, IO_ERROR, MOUNT, VHOST, Disk
from processes import wait_until
from slow_start import CRAWL, until_connection_is_seen

both_paths = pytest.mark.parametrize("disk", BOTH_PATHS, ids=str)


def source_and_target(fleet, disk, host=1):
    """The target waits for `cont` before it takes the image, as it does under libvirt."""
    fleet.create_image(disk)
    source = fleet.wake(fleet.lab.hosts[0], disk).start_load()
    target = fleet.target(fleet.lab.hosts[host], disk, arguments=["-S"])
    target.set_capabilities("late-block-activate")
    return source, target


def assert_refused(target):
    if target.disk.way == "vhost":
        target.qmp("cont")
        wait_until(lambda: target.export()["state"] != "connected", "the claim to end")
        assert target.export()["state"] == "refused"
        return
    for _ in range(2):
        with pytest.raises(QmpError, match="lock"):
            target.qmp("cont")


LATE_TARGETS = [
    pytest.param(disk, host, False, id=f"running-{disk}-{place}")
    for disk in (MOUNT, Disk("blockdev", "qcow2"))
    for host, place in ((1, "another host"), (0, "the same host"))
] + [pytest.param(disk, 1, True, id=f"paused-{disk}") for disk in BOTH_PATHS]


def run_on_and_end(source, target):
    source.qmp("cont")
    source.wait_for_progress().kill()
    assert_refused(target)


@pytest.mark.parametrize("disk, host, paused", LATE_TARGETS)
def test_target_is_refused_once_the_source_has_run_on(make_fleet, disk, host, paused):
    fleet = make_fleet()
    source, target = source_and_target(fleet, disk, host)
    if paused:
        source.qmp("stop")
    source.migrate_to(target)
    run_on_and_end(source, target)
    fleet.wake(target.host, disk).verify(source.synced())


def fill_attributes(image):
    numbers = itertools.count()
    for size in (256, 64, 16, 1):
        for _ in range(100):
            with contextlib.suppress(OSError):
                os.setxattr(image, f"user.{next(numbers)}", b"x" * size)


def test_target_of_a_paused_guest_is_refused_although_no_note_can_be_left(make_fleet):
    fleet = make_fleet()
    source, target = source_and_target(fleet, VHOST)
    image = source.host.mount / source.image
    fill_attributes(image)
    source.qmp("stop")
    source.migrate_to(target)
    run_on_and_end(source, target)


def set_driver(machine, action):
    """Without a driver the device is reset, as between the firmware and the kernel."""
    machine.run(f"echo virtio0 >/sys/bus/virtio/drivers/virtio_blk/{action}")


@pytest.mark.parametrize("meanwhile", ["nothing", "source writes", "other guest writes"])
def test_target_whose_guest_has_no_rings_yet(make_fleet, meanwhile):
    fleet = make_fleet()
    fleet.create_image(VHOST)
    source = fleet.wake(fleet.lab.hosts[0], VHOST)
    set_driver(source, "unbind")
    target = fleet.target(fleet.lab.hosts[1], VHOST, arguments=["-S"])
    with until_connection_is_seen(fleet.lab.hosts, source, target, has_no_ring=True):
        source.begin_migration(target, CRAWL)
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    for side in (source, target):
        side.wait_for_migration("completed")
    if meanwhile == "source writes":
        source.qmp("cont")
        set_driver(source, "bind")
        source.start_load()
    source.kill()
    if meanwhile == "other guest writes":
        fleet.wake(source.host, VHOST).start_load().kill()
    target.qmp("cont")
    set_driver(target, "bind")
    assert target.export()["state"] == ("serving" if meanwhile == "nothing" else "refused")


@both_paths
def test_target_is_refused_once_another_guest_has_written(make_fleet, disk):
    fleet = make_fleet()
    source, target = source_and_target(fleet, disk)
    source.migrate_to(target)
    source.kill()
    with fleet.wake(source.host, disk) as other:
        other.run("blkdiscard /dev/vda")
    assert_refused(target)


@both_paths
def test_first_target_is_refused_once_a_second_has_run(make_fleet, disk):
    fleet = make_fleet()
    source, first = source_and_target(fleet, disk)
    source.migrate_to(first)
    source.qmp("cont")
    source.wait_for_progress()
    with fleet.target(first.host, disk) as second:
        source.migrate_to(second)
        second.wait_for_progress()
    assert_refused(first)


@both_paths
def test_first_target_is_refused_once_the_source_has_handed_over_to_a_second(make_fleet, disk):
    fleet = make_fleet()
    source, first = source_and_target(fleet, disk)
    source.migrate_to(first)
    source.qmp("cont")
    source.wait_for_progress()
    second = fleet.target(first.host, disk, arguments=["-S"])
    second.set_capabilities("late-block-activate")
    source.migrate_to(second)
    assert_refused(first)
    second.qmp("cont")
    second.wait_for_progress().finish_load()


def test_first_target_of_a_paused_guest_is_refused_likewise(make_fleet):
    fleet = make_fleet()
    source, first = source_and_target(fleet, VHOST)
    source.qmp("stop")
    source.migrate_to(first)
    source.qmp("cont")
    source.wait_for_progress()
    source.migrate_to(fleet.target(first.host, VHOST, arguments=["-S"]))
    assert_refused(first)


@both_paths
def test_target_runs_if_the_source_first_wrote_after_its_arrival(make_fleet, disk):
    fleet = make_fleet()
    fleet.create_image(disk)
    source = fleet.wake(fleet.lab.hosts[0], disk)
    target = fleet.target(fleet.lab.hosts[1], disk)
    source.start_load().migrate_to(target)
    target.wait_for_progress().finish_load()


@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_migration_goes_on_after_a_restart_of_the_sources_daemon(make_fleet, ending):
    fleet = make_fleet()
    source, target = source_and_target(fleet, VHOST)
    source.begin_migration(target, bytes_per_second=10**7)
    source.wait_for_migration("active")
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**5})
    getattr(source.host, ending)()
    source.host.start()
    source.wait_for_progress()
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    target.wait_for_migration("completed")
    target.qmp("cont")
    target.wait_for_progress().finish_load()


def assert_source_goes_on(source):
    """QEMU 11 does not switch over unless the export has stopped its rings."""
    report = source.wait_for_migration("failed")
    assert "Failed to stop the VM" in report["error-desc"]
    source.host.start()
    source.wait_for_progress().finish_load()


def test_a_host_that_has_just_mounted_takes_the_guest_of_a_stopped_daemon(make_fleet):
    fleet = make_fleet(hosts=1)
    fleet.create_image(VHOST)
    source = fleet.wake(fleet.lab.hosts[0], VHOST).start_load()
    target = fleet.target(fleet.lab.add_host(), VHOST)
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    source.host.stop()
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    if qemu_version() >= (11, 0):
        return assert_source_goes_on(source)
    target.wait_for_migration("completed")
    target.wait_for_progress().finish_load()


def test_switchover_while_the_daemon_is_down_after_an_orderly_stop(make_fleet):
    fleet = make_fleet()
    source, target = source_and_target(fleet, VHOST)
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    source.host.stop()
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    if qemu_version() >= (11, 0):
        return assert_source_goes_on(source)
    target.wait_for_migration("completed")
    target.qmp("cont")
    target.wait_for_progress().finish_load()


@pytest.mark.parametrize("source_ends", [True, False])
def test_switchover_while_the_daemon_is_down_after_a_kill(make_fleet, source_ends):
    fleet = make_fleet()
    source, target = source_and_target(fleet, VHOST)
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    # Later requests overtake this one, so the ring alone cannot tell that it is unanswered.
    stall = fleet.lab.san.fault("stall", host="h0", op="read", count=1)
    fleet.lab.san.wait_until_held()
    source.wait_for("synced")
    source.host.kill()
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    if qemu_version() >= (11, 0):
        fleet.lab.san.clear(stall)
        return assert_source_goes_on(source)
    source.wait_for_migration("completed")
    target.wait_for_migration("completed")
    if source_ends:
        source.kill()
    source.host.start()
    fleet.lab.san.clear(stall)
    assert_refused(target)
    if source_ends:
        fleet.wake(target.host, VHOST).verify(source.synced())
    else:
        source.qmp("cont")
        source.wait_for_progress().finish_load()


def test_guest_of_a_dead_export_cannot_escape_by_migrating(make_fleet):
    fleet = make_fleet()
    source, target = source_and_target(fleet, VHOST)
    fleet.lab.atsfs("evict", target.host.mount, source.host.name)
    source.wait_for(IO_ERROR)
    source.migrate_to(target)
    assert_refused(target)
