"""A fence in the migration of a guest on a socket.

QEMU completes such a migration whatever its disk says, and a manager then ends the source.
"""

import json
import os
import time

import pytest
from lab_host import RESTART
from machines import VHOST
from mounted import opened
from processes import wait_until
from test_socket_tickets import READ, WRITE, verdict_on

SLOW, FAST = 10**5, 10**10  # bytes a second
UNFLUSHED_WRITE = "yes A | dd of=/dev/vda bs=4096 count=1 iflag=fullblock oflag=direct"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(stale_window="60s")


def source_and_target(fleet, *options):
    fleet.create_image(VHOST)
    source = fleet.wake(fleet.lab.hosts[0], VHOST, export_options=options)
    source.run(UNFLUSHED_WRITE)
    target = fleet.target(fleet.lab.hosts[1], VHOST, arguments=["-S"], export_options=options)
    wait_until(lambda: target.status() and has_heard_its_source(target), "the target's host to hear the source's")
    return source, target


def has_heard_its_source(target):
    records = (json.loads(path.read_text()) for path in target.host.run_directory.glob("exports/*.json"))
    return any(record["credential"].split()[4] == "1" for record in records)


def stall_the_lease(fleet, host):
    lease = fleet.lab.json("inspect", None, "lease", "/disk")["records"][0]
    return fleet.lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=lease["sector"])


def fence(fleet, host):
    peer = next(other for other in fleet.lab.hosts if other is not host)
    fleet.lab.atsfs("evict", peer.mount, host.name)
    fleet.lab.san.clear()
    host.wait_for_rejoin()


def finish(source, target):
    source.wait_for_migration("completed")
    target.wait_for_migration("completed")


def assert_goes_on(guest):
    guest.qmp("cont")
    guest.run(READ.format("A"))
    guest.run(WRITE.format("B"))


def fence_in_the_release(fleet):
    source, target = source_and_target(fleet)
    stall_the_lease(fleet, source.host)
    source.begin_migration(target)
    fleet.lab.san.wait_until_held()
    fence(fleet, source.host)
    finish(source, target)
    return source, target


def test_a_guest_arrives_although_its_source_was_fenced_in_the_release(fleet):
    source, target = fence_in_the_release(fleet)
    source.kill()
    assert_goes_on(target)


@pytest.mark.parametrize("winner", ["source", "target"])
def test_after_that_only_one_side_goes_on(fleet, winner):
    source, target = fence_in_the_release(fleet)
    first, second = (source, target) if winner == "source" else (target, source)
    assert_goes_on(first)
    first.kill()
    second.qmp("cont")
    assert second.attempt(WRITE.format("C"))[0] != 0
    assert verdict_on(second) == "refused"


def switchover_after_a_fence(fleet, *options):
    """The guest has no request that would hold QEMU up."""
    source, target = source_and_target(fleet, *options)
    source.begin_migration(target, SLOW)
    source.wait_for_migration("active")
    fence(fleet, source.host)
    source.qmp("migrate-set-parameters", {"max-bandwidth": FAST})
    wait_until(lambda: "its switchover waits" in source.host.log_text() or target.status() != "inmigrate",
               "the switchover", 120)
    return source, target


@pytest.mark.parametrize("options, is_restarted", [
    (["--hold"], False), (["--hold"], True), (["--wait", "5m"], False)], ids=["hold", "restart", "wait"])
def test_a_switchover_waits_for_the_resume_of_its_source(fleet, options, is_restarted):
    source, target = switchover_after_a_fence(fleet, *options)
    if is_restarted:
        source.host.kill_daemon(RESTART).start()
    fleet.lab.atsfs("resume", source.host.mount)
    finish(source, target)
    source.kill()
    assert_goes_on(target)


def test_it_waits_only_until_that_is_refused(fleet):
    source, target = switchover_after_a_fence(fleet, "--hold")
    with opened(target.file, os.O_RDWR) as image:
        os.pwrite(image, b"other", 0)
    assert "refused" in fleet.lab.atsfs("resume", source.host.mount, check=False).stdout
    finish(source, target)
    target.qmp("cont")
    assert verdict_on(target) == "refused"


def test_a_target_outlasts_a_long_stall_and_a_fence_in_its_claim(fleet):
    patience = 5
    source, target = source_and_target(fleet, "--hold", "--wait", f"{patience}s")
    source.migrate_to(target)
    source.kill()
    claims = stall_the_lease(fleet, target.host)
    target.qmp("cont")
    fleet.lab.san.wait_until_held()
    time.sleep(patience)
    san = fleet.lab.san
    san.fault("stall", host=target.host.name, op="reserve_out", skip=1)  # so that it cannot rejoin
    fleet.lab.atsfs("evict", source.host.mount, target.host.name)
    san.clear(claims)
    wait_until(lambda: target.host.state()["state"] != "mounted", "the fence", 120)
    time.sleep(1)  # for the claim to meet it
    san.clear()
    assert_goes_on(target)
