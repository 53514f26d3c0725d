"""Stock QEMU hands an image from host to host, and never has two writers on it."""

import fcntl
import itertools

import pytest
from guest import GuestError, QmpError
from machines import BOTH_PATHS, FILE, IO_ERROR, MOUNT, VHOST, Disk
from processes import wait_until

SHORT_WAIT = ["--wait", "1s"]
both_paths = pytest.mark.parametrize("disk", BOTH_PATHS, ids=str)


def running_guest(fleet, disk):
    fleet.create_image(disk)
    return fleet.wake(fleet.lab.hosts[0], disk, export_options=SHORT_WAIT).start_load()


def migrate_back_and_forth(fleet, machine, times):
    for host in itertools.islice(itertools.cycle(fleet.lab.hosts[::-1]), times):
        target = fleet.target(host, machine.disk)
        machine.migrate_to(target)
        target.wait_for_progress()  # while the source is still there
        machine.kill()
        machine = target
    machine.finish_load()
    machine.kill()
    fleet.lab.check()


def assert_cannot_resume(machine):
    if machine.disk.way == "vhost":
        machine.qmp("cont")
        machine.wait_for(IO_ERROR)
    else:
        with pytest.raises(QmpError, match="lock"):
            machine.qmp("cont")


def assert_second_guest_is_refused(fleet, host, disk):
    if disk.way == "vhost":
        second = fleet.wake(host, disk, export_options=SHORT_WAIT)
        assert second.attempt("dd if=/dev/zero of=/dev/vda count=1 oflag=direct")[0] != 0
        assert second.export()["state"] == "refused"
        second.kill()
    else:
        with pytest.raises(GuestError, match="(?s)QEMU ended.*Failed to .*lock"):
            fleet.boot(host, disk)


@both_paths
def test_twenty_migrations_under_load(make_fleet, disk):
    fleet = make_fleet()
    fleet.create_image(disk)
    migrate_back_and_forth(fleet, fleet.boot(fleet.lab.hosts[0], disk).start_load(), 20)
    assert fleet.writers() == ["h0", "h1"] * 10 + ["h0"]


# libvirt uses -blockdev with auto-read-only, under which QEMU reopens the file at each handoff.
@pytest.mark.parametrize("disk", [
    Disk("drive", "qcow2"), Disk("blockdev"), Disk("blockdev", "qcow2"),
    Disk("blockdev", "qcow2", "auto-read-only=on"), Disk("blockdev", options="aio=native"),
    FILE, Disk("blockdev", "qcow2", "auto-read-only=on,aio=io_uring", exported=True),
], ids=str)
def test_every_way_to_attach_an_image_migrates(make_fleet, disk):
    fleet = make_fleet()
    migrate_back_and_forth(fleet, running_guest(fleet, disk), 2)


@both_paths
def test_migration_within_one_host(make_fleet, disk):
    fleet = make_fleet(hosts=1)
    migrate_back_and_forth(fleet, running_guest(fleet, disk), 2)


@pytest.mark.parametrize("format", ["raw", "qcow2"])
def test_migration_between_a_file_export_and_the_mount(make_fleet, format):
    fleet = make_fleet()
    here, there = fleet.lab.hosts
    mounted, exported = (Disk("blockdev", format, exported=is_so) for is_so in (False, True))
    machine = running_guest(fleet, exported)
    for host, disk in [(there, mounted), (there, exported), (here, mounted), (here, exported)]:
        target = fleet.target(host, disk)
        machine.migrate_to(target)
        target.wait_for_progress()
        machine.kill()
        machine = target
    machine.finish_load()
    assert not any("make the call again" in host.log_text() for host in (here, there))


def test_postcopy(make_fleet):
    fleet = make_fleet()
    source = running_guest(fleet, MOUNT)
    target = fleet.target(fleet.lab.hosts[1], MOUNT)
    try:
        target.set_capabilities("postcopy-ram")
    except QmpError as refusal:
        pytest.skip(f"this kernel does not let QEMU use userfaultfd: {refusal}")
    source.set_capabilities("postcopy-ram")
    source.begin_migration(target, bytes_per_second=10**6)
    source.qmp("migrate-start-postcopy")
    assert source.wait_for_migration("completed")["ram"]["postcopy-requests"] > 0
    target.wait_for_progress().finish_load()
    assert fleet.writers() == ["h0", "h1"]


@both_paths
def test_cancelled_migration_leaves_the_source_running(make_fleet, disk):
    fleet = make_fleet()
    source = running_guest(fleet, disk)
    source.set_capabilities("pause-before-switchover")
    for speed, moment in ((10**5, "active"), (10**10, "pre-switchover")):
        with fleet.target(fleet.lab.hosts[1], disk) as target:
            source.begin_migration(target, speed)
            source.wait_for_migration(moment)
            source.qmp("migrate_cancel")
            source.wait_for_migration("cancelled")
            source.wait_for_progress()
    source.finish_load()
    assert fleet.writers() == ["h0"]


@both_paths
def test_source_runs_on_if_the_target_dies_before_writing(make_fleet, disk):
    fleet = make_fleet()
    source = running_guest(fleet, disk)
    with fleet.target(fleet.lab.hosts[1], disk, arguments=["-S"]) as target:
        source.migrate_to(target)
    source.qmp("cont")
    source.wait_for_progress().finish_load()


@pytest.mark.parametrize("disk", [*BOTH_PATHS, Disk("blockdev", "qcow2")], ids=str)
@pytest.mark.parametrize("target_host", [1, 0], ids=["another host", "the same host"])
def test_source_is_refused_once_the_target_has_written(make_fleet, disk, target_host):
    fleet = make_fleet()
    source = running_guest(fleet, disk)
    with fleet.target(fleet.lab.hosts[target_host], disk) as target:
        source.migrate_to(target)
        target.wait_for_progress()
    assert_cannot_resume(source)
    fleet.wake(fleet.lab.hosts[0], disk).verify(target.synced())


def test_target_on_an_export_is_refused_once_the_source_has_run_on(make_fleet):
    fleet = make_fleet()
    source = running_guest(fleet, VHOST)
    target = fleet.target(fleet.lab.hosts[1], VHOST, arguments=["-S"])
    source.migrate_to(target)
    source.qmp("cont")
    source.wait_for_progress().kill()
    target.qmp("cont")
    wait_until(lambda: target.export()["state"] != "connected", "the claim to end")
    assert target.export()["state"] == "refused"
    fleet.wake(target.host, VHOST).verify(source.synced())


@both_paths
def test_pause_in_the_middle_of_a_migration(make_fleet, disk):
    fleet = make_fleet()
    source = running_guest(fleet, disk)
    target = fleet.target(fleet.lab.hosts[1], disk)
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    source.qmp("stop")
    source.qmp("cont")
    source.wait_for_progress()
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    target.wait_for_progress().finish_load()


@pytest.mark.parametrize("first, second", [
    *itertools.product(BOTH_PATHS, repeat=2), (FILE, MOUNT), (FILE, VHOST), (VHOST, FILE)], ids=str)
def test_second_guest_is_refused_on_any_host_even_while_the_first_is_paused(make_fleet, first,
                                                                            second):
    fleet = make_fleet()
    machine = running_guest(fleet, first)
    machine.qmp("stop")
    for host in fleet.lab.hosts:
        assert_second_guest_is_refused(fleet, host, second)
    machine.qmp("cont")
    machine.wait_for_progress().finish_load()


@both_paths
def test_a_guest_and_a_lock_of_its_whole_image_on_another_host_exclude_each_other(make_fleet, disk):
    fleet = make_fleet()
    machine = running_guest(fleet, disk)
    with open(fleet.lab.hosts[1].mount / "disk", "r+b") as image:
        with pytest.raises(BlockingIOError):
            fcntl.lockf(image, fcntl.LOCK_EX | fcntl.LOCK_NB)
        machine.wait_for_progress().finish_load()
        machine.kill()
        fcntl.lockf(image, fcntl.LOCK_EX)
        assert_second_guest_is_refused(fleet, fleet.lab.hosts[0], disk)


def test_without_locks_there_is_still_one_writing_host(make_fleet):
    fleet, disk = make_fleet(), Disk("drive", options="locking=off")
    first = running_guest(fleet, disk)
    second = fleet.wake(fleet.lab.hosts[1], disk)
    second.send("numbered-blocks run /dev/vda &")
    second.wait_for(IO_ERROR)
    first.wait_for_progress().finish_load()
    assert fleet.writers() == ["h0"]


def test_paused_guest_on_an_export_moves_when_its_source_ends(make_fleet):
    fleet = make_fleet()
    source = running_guest(fleet, VHOST)
    source.qmp("stop")
    target = fleet.target(fleet.lab.hosts[1], VHOST, export_options=["--wait", "2m"])
    source.migrate_to(target)
    target.qmp("cont")
    assert target.export()["state"] == "connected"
    source.kill()
    target.wait_for_progress().finish_load()
