"""A guest on a socket stops its rings, and something happens before they start again."""

import json
import os

import pytest
from bare_qemu import BareQemu, blockdev
from cast import comes_true, create
from machines import VHOST
from test_fenced_socket_migrations import assert_goes_on, fence, finish, source_and_target, switchover_after_a_fence
from test_socket_tickets import WRITE, verdict_on
from test_what_guests_keep import arrivals, is_refused, write_to

from known_issues import expect, known_issue
from processes import wait_until


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(stale_window="60s")


def paused_in_a_fence(fleet):
    source, target = source_and_target(fleet, "--hold", "--wait", "2s")
    fence(fleet, source.host)
    source.qmp("stop")
    return source, target


def test_a_guest_that_was_paused_before_its_resume_migrates(fleet):
    source, target = paused_in_a_fence(fleet)
    fleet.lab.atsfs("resume", source.host.mount)
    source.migrate_to(target)
    source.kill()
    fleet.lab.wait_for_release("disk")
    assert_goes_on(target)


@pytest.mark.parametrize("source_does", ["nothing", "cont, resume", "resume, cont"])
def test_but_not_if_it_is_never_resumed_or_has_gone_on(fleet, source_does):
    source, target = paused_in_a_fence(fleet)
    source.migrate_to(target)
    if source_does != "nothing":
        for step in source_does.split(", "):
            source.qmp("cont") if step == "cont" else fleet.lab.atsfs("resume", source.host.mount)
        source.run(WRITE.format("B"))
    source.kill()
    fleet.lab.wait_for_release("disk")
    target.qmp("cont")
    assert verdict_on(target) == "refused"


@pytest.mark.parametrize("is_refused_first", [False, True])
def test_a_guest_arrives_although_its_switchover_did_not_wait_for_the_resume(fleet, is_refused_first):
    source, target = switchover_after_a_fence(fleet, "--wait", "1s")
    finish(source, target)
    if is_refused_first:
        target.qmp("cont")
        assert verdict_on(target) == "refused"
    fleet.lab.atsfs("resume", source.host.mount)
    source.kill()
    fleet.lab.wait_for_release("disk")
    if is_refused_first:
        fleet.lab.atsfs("handoff", target.file, "--here", "--unchecked", "--process", target.process.pid)
        wait_until(lambda: target.export()["state"] == "serving", "its claim", 120)
    assert_goes_on(target)


def writes_after_loadvm(fleet, has_written, dead_at):
    fleet.create_image(VHOST)
    store = create(fleet.lab.directory / "store", "qcow2")
    guest = fleet.wake(fleet.lab.hosts[0], VHOST, arguments=["-drive", f"file={store},format=qcow2,if=none"])

    def monitor(line):
        is_unseen = line.split()[0] in dead_at
        if is_unseen:
            guest.host.kill()
            wait_until(lambda: "disconnected" in str(guest.qmp("query-chardev")), "QEMU to notice", 120)
        assert guest.qmp("human-monitor-command", {"command-line": line}) == ""
        if is_unseen:
            guest.host.start()

    guest.run(WRITE.format("A"))
    guest.qmp("set-action", {"reboot": "reset"})
    monitor("savevm old")
    if has_written:
        guest.run(WRITE.format("B"))
    monitor("loadvm old")
    return guest.attempt(WRITE.format("C"))[0] == 0


@pytest.mark.parametrize("has_written, dead_at", [(True, ""), (False, ""), (True, "savevm"), (True, "loadvm")])
def test_loadvm_is_refused_once_the_disk_has_changed(fleet, has_written, dead_at):
    assert writes_after_loadvm(fleet, has_written, dead_at) != has_written


def test_loadvm_is_refused_although_no_daemon_saw_either_command(fleet):
    assert not writes_after_loadvm(fleet, True, "savevm loadvm")


def saved(fleet, guest):
    """The arguments that restore it."""
    path = fleet.lab.directory / "saved"
    guest.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    guest.qmp("migrate", {"uri": f"exec:cat >{path}.part; mv {path}.part {path}"})
    guest.wait_for_migration("completed")
    wait_until(path.exists, "the save", 120)
    return ["-incoming", f"exec:cat {path}"]


def test_memory_that_was_saved_with_a_snapshot_is_restored(fleet):
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    guest = fleet.wake(here, VHOST)
    guest.run(WRITE.format("A"))
    restore = saved(fleet, guest)
    fleet.lab.atsfs("snapshot", "create", f"{image}@a")
    assert_goes_on(guest)
    guest.kill()
    fleet.lab.wait_for_release("disk")
    fleet.lab.atsfs("snapshot", "rollback", f"{image}@a")
    guest = fleet.launch(there, VHOST, arguments=restore, export_options=["--snapshot", "a"])
    guest.wait_for_migration("completed")
    assert_goes_on(guest)


def paused_in_a_cancelled_copy(fleet):
    source, target = source_and_target(fleet)
    source.begin_migration(target, 1000)
    source.wait_for_migration("active")
    source.qmp("stop")
    wait_until(lambda: len(arrivals(fleet.lab, "disk")) == 2, "both hosts to show their guests", 120)
    source.qmp("migrate_cancel")
    source.wait_for_migration("cancelled")
    target.kill()
    wait_until(lambda: len(arrivals(fleet.lab, "disk")) == 1, "the target's end", 120)
    return source


def test_nobody_deletes_the_disk_of_a_guest_that_was_paused_in_a_copy(fleet):
    guest = paused_in_a_cancelled_copy(fleet)
    assert all(is_refused(os.unlink, host.mount / "disk") for host in fleet.lab.hosts)
    assert_goes_on(guest)


@known_issue("a pause during a copy looks like the switchover, at which the lease must go")
def test_nobody_writes_the_disk_of_a_guest_that_was_paused_in_a_copy(fleet):
    paused_in_a_cancelled_copy(fleet)
    expect(is_refused(write_to, fleet.lab.hosts[1].mount / "disk"), "a peer has written it")


@pytest.mark.parametrize("meanwhile", ["nothing", "write", "restart, write", "upgrade, write"])
def test_a_write_on_its_own_host_voids_the_save_of_a_paused_guest(fleet, meanwhile):
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    guest = fleet.wake(here, VHOST)
    guest.run(WRITE.format("A"))
    guest.qmp("stop")
    restore = saved(fleet, guest)
    if "restart" in meanwhile:
        here.kill_daemon().start()
    if "upgrade" in meanwhile:
        here.kill_daemon()
        for record in here.run_directory.glob("exports/*.json"):  # as an older daemon leaves it
            fields = json.loads(record.read_text())
            del fields["stopped_with"], fields["settled"]
            record.write_text(json.dumps(fields))
        here.start()
    if "write" in meanwhile:
        assert is_refused(write_to, image)
        with BareQemu(blockdev(image, locking="off")) as neighbour:
            assert neighbour.writes("B", 0)
    guest.kill()
    fleet.lab.wait_for_release("disk")
    guest = fleet.launch(there, VHOST, arguments=restore)
    guest.wait_for_migration("completed")
    guest.qmp("cont")
    assert verdict_on(guest) == ("refused" if "write" in meanwhile else "serving")


@known_issue("QEMU reconnects, but does not start the rings again")
def test_a_guest_that_goes_on_beside_a_dead_keeper_gets_its_disk_back(fleet):
    fleet.create_image(VHOST)
    guest = fleet.wake(fleet.lab.hosts[0], VHOST)
    guest.run(WRITE.format("A"))
    guest.qmp("stop")
    guest.host.kill()
    wait_until(lambda: "disconnected" in str(guest.qmp("query-chardev")), "QEMU to notice", 120)
    guest.qmp("cont")
    guest.host.start()
    guest.send(WRITE.format("B") + "; echo status $?.")
    expect(comes_true(lambda: guest.said("status 0."), 20), "its write hangs")


def test_unsettled_rings_are_refused_whatever_the_operator_says(fleet):
    """A guest that cannot be resumed is promised no ticket."""
    source, target = source_and_target(fleet)
    fence(fleet, source.host)
    write_to(target.file)
    assert "refused" in fleet.lab.atsfs("resume", source.host.mount, check=False).stdout
    fleet.lab.atsfs("handoff", target.file, "--here", "--unchecked", "--process", target.process.pid)
    source.migrate_to(target)
    target.qmp("cont")
    assert verdict_on(target) == "refused"
