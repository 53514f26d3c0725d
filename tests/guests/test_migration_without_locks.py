"""A QEMU that takes no locks, as Proxmox's, migrates by the name of its successor alone."""

import itertools

import pytest
from guest import QmpError
from machines import IO_ERROR, WRONG_DATA, Disk
from processes import wait_until

RAW = Disk("blockdev", options="locking=off")
QCOW2 = Disk("blockdev", "qcow2", "locking=off")
# Under -drive, QEMU closes the descriptor that writes at the switchover, and opens a new one.
REOPENS = Disk("drive", "qcow2", "locking=off")
EXPORTED = [Disk("drive", format, "locking=off,aio=native", exported=True) for format in ("raw", "qcow2")]
both_formats = pytest.mark.parametrize("disk", [RAW, QCOW2], ids=str)


def running_guest(fleet, disk):
    fleet.create_image(disk)
    return fleet.wake(fleet.lab.hosts[0], disk).start_load()


def handoff(fleet, host, *options):
    fleet.lab.atsfs("handoff", host.mount / "disk", *options)


def named_target(fleet, host, disk, arguments=()):
    handoff(fleet, host, "--here", "--name-only")
    return fleet.target(host, disk, arguments=arguments)


@pytest.mark.parametrize("disk", [RAW, QCOW2, REOPENS, *EXPORTED], ids=str)
def test_there_and_back_under_load(make_fleet, disk):
    fleet = make_fleet(latency="1ms")
    machine = running_guest(fleet, disk)
    namers = [1, 1, 0, 0]  # so each host names itself, and the other
    for host, namer in zip(itertools.cycle(fleet.lab.hosts[::-1]), namers):
        handoff(fleet, fleet.lab.hosts[namer], "--to", host.name, "--name-only")
        target = fleet.target(host, disk)
        machine.migrate_to(target)
        target.wait_for_progress()  # while the source is still there
        machine.kill()
        machine = target
    machine.finish_load()
    machine.kill()
    assert fleet.writers() == ["h0", "h1", "h0", "h1", "h0"]
    fleet.lab.check()


@pytest.mark.parametrize("aio", ["threads", "native", "io_uring"])
def test_an_image_may_grow_after_the_target_has_opened_it(make_fleet, aio):
    """The target's kernel then has an old size for it, and QEMU does not always repeat a write."""
    fleet, disk = make_fleet(), Disk("blockdev", "qcow2", f"locking=off,aio={aio}")
    source = running_guest(fleet, disk)
    target = named_target(fleet, fleet.lab.hosts[1], disk)
    target.status()
    image = source.host.mount / source.image
    size = image.stat().st_size
    wait_until(lambda: image.stat().st_size > size, "the image to grow")
    source.migrate_to(target)
    target.wait_for_progress().finish_load()
    assert "make the call again" not in target.host.log_text()


@pytest.mark.parametrize("disk", [RAW, QCOW2, REOPENS, *EXPORTED], ids=str)
def test_source_runs_on_after_a_cancellation_and_after_a_failure(make_fleet, disk):
    fleet = make_fleet()
    source, other = running_guest(fleet, disk), fleet.lab.hosts[1]
    with named_target(fleet, other, disk) as target:
        source.begin_migration(target, 10**5)
        source.wait_for_migration("active")
        source.qmp("migrate_cancel")
        source.wait_for_migration("cancelled")
        source.wait_for_progress()
    with named_target(fleet, other, disk, ["-S"]) as target:
        source.migrate_to(target)
    source.qmp("cont")
    source.wait_for_progress()

    handoff(fleet, other, "--cancel")
    with open(other.mount / "disk", "r+b", buffering=0) as image, pytest.raises(OSError, match="busy"):
        image.write(bytes(512))
    source.wait_for_progress().finish_load()
    assert fleet.writers() == ["h0"]


@both_formats
def test_source_runs_on_if_the_targets_host_is_killed(make_fleet, disk):
    fleet = make_fleet(stale_window="3s")
    source = running_guest(fleet, disk)
    with named_target(fleet, fleet.lab.hosts[1], disk, ["-S"]) as target:
        source.migrate_to(target)
        target.host.kill()
    source.qmp("cont")
    source.wait_for_progress().finish_load()


@pytest.mark.parametrize("disk", [RAW, QCOW2, REOPENS, *EXPORTED], ids=str)
def test_source_never_writes_again_though_the_targets_host_is_killed(make_fleet, disk):
    fleet = make_fleet(stale_window="3s")
    source = running_guest(fleet, disk)
    with named_target(fleet, fleet.lab.hosts[1], disk) as target:
        source.migrate_to(target)
        target.wait_for_progress().qmp("stop")
        target.host.kill()
    with pytest.raises(QmpError, match="Device or resource busy"):
        source.qmp("cont")
    assert source.status() != "running"
    source.kill()
    assert not source.said(WRONG_DATA)
    assert fleet.writers() == ["h0", "h1"]
    fleet.wake(source.host, disk).verify(target.synced())


@both_formats
def test_target_runs_on_if_the_sources_host_is_killed_at_the_switchover(make_fleet, disk):
    fleet = make_fleet(stale_window="3s")
    source = running_guest(fleet, disk)
    target = named_target(fleet, fleet.lab.hosts[1], disk, ["-S"])
    source.migrate_to(target)
    source.host.kill()
    target.qmp("cont")
    target.wait_for_progress().finish_load()
    assert fleet.writers() == ["h0", "h1"]


def test_a_guest_that_is_started_elsewhere_within_the_grace_gets_no_error(make_fleet):
    fleet = make_fleet(grace="10s", stale_window="100s")
    write = "dd if=/bin/busybox of=/dev/vda bs=64k count=1 oflag=direct conv=fsync"
    fleet.create_image(QCOW2)
    old = fleet.wake(fleet.lab.hosts[0], QCOW2)
    old.run(write)
    old.host.kill()
    old.process.kill()
    new = fleet.wake(fleet.lab.hosts[1], QCOW2)
    assert "1+0 records out" in new.run(write) and not new.said(IO_ERROR)
