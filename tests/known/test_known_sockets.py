"""Open bugs of guests whose disk is an export on a socket."""

import os

from cast import comes_true
from machines import VHOST

from known_issues import expect, known_issue
from mounted import GiB
from processes import wait_until


@known_issue("the target's QEMU has asked for the size already, so it is not announced")
def test_a_guest_is_told_of_a_resize_that_came_just_before_its_migration(cast):
    fleet = cast.fleet(cast.lab())
    host, peer = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    source = fleet.wake(host, VHOST)
    source.qmp("stop")
    os.truncate(image, GiB)
    guest = fleet.target(peer, VHOST)
    source.migrate_to(guest)
    source.process.kill()
    guest.qmp("cont")
    expect(comes_true(lambda: str(GiB // 512) in guest.run("sleep 0.5; cat /sys/block/vda/size"), 8),
           "the guest has its old size")


@known_issue("a paused guest goes on in the same tenure, so the stamp of that pause stays good")
def test_the_left_over_target_of_a_paused_guest_is_not_cleared_by_a_second_migration(cast):
    write = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock conv=fsync"
    fleet = cast.fleet(cast.lab())
    host, peer = fleet.lab.hosts
    fleet.create_image(VHOST)
    source = fleet.wake(host, VHOST)
    source.run(write.format("A"))
    source.qmp("stop")
    stale = fleet.target(peer, VHOST)
    source.migrate_to(stale)
    source.qmp("cont")
    source.run(write.format("B"))
    source.kill()
    wait_until(lambda: source.export()["state"] == "idle", "the source to be gone", 120)
    target = fleet.target(host, VHOST)
    stale.migrate_to(target)
    target.qmp("cont")
    wait_until(lambda: target.export()["state"] not in ("connected", "idle"), "the export to judge its guest", 120)
    expect(target.export()["state"] != "serving", "it was served a disk that its source had gone on to write")


@known_issue("any change after a hand-over counts as another guest's use, though it alters no byte")
def test_a_guest_that_is_resized_while_it_is_paused_in_a_migration_keeps_its_disk(cast):
    fleet = cast.fleet(cast.lab())
    host, peer = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    source, target = fleet.wake(host, VHOST), fleet.target(peer, VHOST)
    target.status()
    source.begin_migration(target, 1000)
    source.wait_for_migration("active")
    source.qmp("stop")
    wait_until(lambda: source.export()["state"] == "released", "the hand-over")
    os.truncate(image, GiB)
    source.qmp("cont")
    wait_until(lambda: source.export()["state"] != "released", "the export to judge its guest")
    expect(source.export()["state"] == "serving", "a guest that nobody had overtaken was refused")
