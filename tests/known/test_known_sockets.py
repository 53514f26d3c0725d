"""Open bugs of guests whose disk is an export on a socket."""

import os

from cast import comes_true
from machines import VHOST

from known_issues import expect, known_issue
from mounted import GiB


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
