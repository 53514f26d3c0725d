"""Open bugs of guests whose disk is an export on a socket."""

import os

from cast import comes_true, fill
from machines import VHOST

from known_issues import expect, known_issue
from mounted import GiB

WRITE = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock conv=fsync"


def linux_guest(cast, export_options=(), **options):
    fleet = cast.fleet(cast.lab(**options))
    fleet.create_image(VHOST)
    return fleet, fleet.wake(fleet.lab.hosts[0], VHOST, export_options=export_options)


@known_issue("a stop of the rings fails the writes that wait for space")
def test_a_write_that_waits_for_space_outlasts_a_pause_of_its_guest(cast):
    fleet, guest = linux_guest(cast, hosts=1, size="4G")
    host = guest.host
    fill(cast.program(host.mount))
    guest.send(WRITE.format("A") + " seek=5000 &")
    comes_true(lambda: "the guest is waiting" in host.log_text(), 30)
    guest.qmp("stop")
    os.unlink(host.mount / "filler0")
    guest.qmp("cont")
    expect(guest.attempt("wait $!")[0] == 0, "the guest got an I/O error")


@known_issue("only a QEMU that has asked for the size on this connection is told of a new one")
def test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected(cast):
    _, guest = linux_guest(cast, hosts=1)
    guest.host.stop()
    guest.host.start()
    guest.run(WRITE.format("A"))
    os.truncate(guest.host.mount / "disk", GiB)
    expect(comes_true(lambda: str(GiB // 512) in guest.run("sleep 0.5; cat /sys/block/vda/size"), 8),
           "the guest has its old size")
