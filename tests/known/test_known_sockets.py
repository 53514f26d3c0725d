"""Open bugs of guests whose disk is an export on a socket."""

import os

from cast import comes_true, create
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


@known_issue("the end of any refused export lists its guest")
def test_a_guest_that_is_served_again_is_not_listed_when_its_refused_export_is_forced_off(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    image, first = create(host.mount / "disk"), host.directory / "first"
    lab.atsfs("export", image, "--socket", first)
    guest = cast.program(host.directory, imports="front_end").do("disk = FrontEnd('first')")
    assert guest.ask("disk.writes(b'A')")
    lab.atsfs("unexport", image, "--force")
    lab.atsfs("export", image, "--socket", first)
    guest.do("disk.connect()")
    wait_until(lambda: host.call("exports")[0]["state"] == "refused", "the refusal")
    lab.atsfs("export", image, "--socket", host.directory / "again")
    assert guest.do("other = FrontEnd('again')").ask("other.writes(b'B')")
    lab.atsfs("unexport", image, "--socket", first, "--force")
    expect(comes_true(lambda: not host.call("state")["stopped_guests"], 3), "a running guest counts as stopped")
