"""A daemon of the last release is replaced while its guest is in the middle of something."""

import pytest
from machines import FILE, MOUNT, VHOST, Disk
from older_programs import LAST_RELEASE, built_from
from processes import program, wait_until
from test_resume import STOPPING, evict_and_rejoin, wait_until_stopped
from test_upgrade_under_load import reload, run_on

pytestmark = pytest.mark.timeout(2400)  # the first case builds that release
every_front_end = pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(bin_directory=built_from(LAST_RELEASE))


def busy_guest(fleet, disk, **keywords):
    fleet.create_image(disk)
    return fleet.boot(fleet.lab.hosts[0], disk, **keywords).start_load()


def upgrade(host):
    reload(host, program("atsfs"))


def finish(fleet, guest):
    guest.wait_for_progress().finish_load()
    guest.kill()
    fleet.lab.bin_directory = None
    fleet.lab.check()


@pytest.mark.parametrize("disk", [
    MOUNT, FILE, VHOST, Disk("blockdev", "qcow2", "auto-read-only=on"), Disk("blockdev", options="locking=off"),
    Disk("blockdev", "qcow2", "aio=io_uring", exported=True)], ids=str)
def test_the_old_daemon_crashes_with_stalled_writes_and_the_new_one_follows(fleet, disk):
    guest = busy_guest(fleet, disk)
    stall = fleet.lab.san.fault("stall", "h0", op="write")
    fleet.lab.san.wait_until_held()
    guest.host.program = program("atsfs")
    guest.host.kill_daemon()
    fleet.lab.san.clear(stall)
    guest.host.start()
    guest.wait_for_progress()
    guest.host.kill_daemon().start()
    finish(fleet, guest)


@pytest.mark.parametrize("disk", [STOPPING, FILE, VHOST], ids=str)
@pytest.mark.parametrize("fenced", ["before", "after"])
def test_a_fenced_guest_is_resumed_by_the_new_daemon(fleet, disk, fenced):
    guest = busy_guest(fleet, disk, export_options=["--hold"])
    if fenced == "after":
        upgrade(guest.host)
    evict_and_rejoin(fleet.lab)
    wait_until_stopped(guest)
    if fenced == "before":
        upgrade(guest.host)
    run_on(guest.host, "resume", guest.host.mount)
    if disk == STOPPING:
        guest.qmp("cont")
    finish(fleet, guest)


@every_front_end
@pytest.mark.parametrize("first", [0, 1], ids=["source", "target"])
def test_a_migration_that_was_prepared_before_the_reload(fleet, disk, first):
    source = busy_guest(fleet, disk)
    target = fleet.target(fleet.lab.hosts[1], disk)
    target.status()
    upgrade(fleet.lab.hosts[first])
    source.wait_for_progress()
    source.migrate_to(target)
    target.wait_for_progress()
    source.kill()
    finish(fleet, target)


@every_front_end
def test_a_paused_guest_goes_on_after_the_whole_upgrade(fleet, disk):
    guest = busy_guest(fleet, disk)
    guest.qmp("stop")
    for host in fleet.lab.hosts:
        upgrade(host)
    run_on(guest.host, "upgrade", guest.host.mount)
    guest.qmp("cont")
    finish(fleet, guest)


@every_front_end
def test_a_guest_that_was_saved_before_the_upgrade_is_restored_after_it(fleet, disk):
    source, saved = busy_guest(fleet, disk), fleet.lab.directory / "saved"
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    source.qmp("migrate", {"uri": f"exec:cat >{saved}.part; mv {saved}.part {saved}"})
    source.wait_for_migration("completed")
    wait_until(saved.exists, "the save", 120)
    ticket = None if disk == VHOST else fleet.lab.atsfs("ticket", source.host.mount / "disk").stdout.strip()
    source.kill()
    for host in fleet.lab.hosts:
        upgrade(host)
    fleet.lab.bin_directory = None
    run_on(host, "upgrade", host.mount)
    if ticket:
        run_on(host, "handoff", host.mount / "disk", "--here", "--ticket", ticket)
    restored = fleet.launch(host, disk, arguments=["-incoming", f"exec:cat {saved}"])
    restored.wait_for_migration("completed")
    finish(fleet, restored)


@pytest.mark.parametrize("disk", [MOUNT, VHOST], ids=str)
@pytest.mark.parametrize("new", [0, 1], ids=["the_dead", "the_survivor"])
def test_each_release_replays_the_others_journal(fleet, disk, new):
    dead, survivor = fleet.lab.hosts
    upgrade(fleet.lab.hosts[new])
    guest = busy_guest(fleet, disk)
    for name in "first", "second", "third":
        run_on(dead, "snapshot", "create", dead.mount / f"disk@{name}")
        guest.wait_for_progress()
    run_on(dead, "snapshot", "delete", dead.mount / "disk@second")
    synced = guest.wait_for_progress().synced()
    dead.kill()
    guest.kill()
    run_on(survivor, "evict", survivor.mount, dead.name)
    fleet.boot(survivor, disk).verify(synced)
    fleet.lab.check()
