"""A stopped guest is stale even where the lease alone would pass it for the last holder."""

import shutil

import pytest
from bare_qemu import blockdev
from cast import fence, peek
from lab_host import RESTART
from machines import VHOST
from mounted import MiB, run
from test_stale_guests import WRITE, assert_cannot_move, images, linux_guest, verdict, wait_until_free, writing


def take_snapshot(lab):
    for host in lab.hosts:
        host.pause()
    run("cp", "-a", "--sparse=always", lab.san.directory / "lun", lab.directory / "snapshot")
    for host in lab.hosts:
        host.resume()


def roll_back(lab):
    """No host is mounted afterwards."""
    lab.stop_hosts()
    lab.san.stop()
    shutil.rmtree(lab.san.directory / "lun")
    (lab.directory / "snapshot").rename(lab.san.directory / "lun")
    lab.san.start()


def test_a_guest_is_not_migrated_over_a_snapshot_that_was_taken_as_it_ran(cast):
    lab = cast.lab(size="1G", stale_window="6s")
    (host, peer), (here, there) = lab.hosts, images(lab)
    guest = writing(cast.qemu(blockdev(here)))
    take_snapshot(lab)
    writing(guest, "B")
    roll_back(lab)
    peer.start()
    host.start()
    assert peek(there, MiB) == b"A"
    assert_cannot_move(cast, lab, guest, there)


def test_nor_is_one_on_a_socket_although_its_stamp_is_that_of_the_snapshot(cast):
    fleet, guest = linux_guest(cast, size="2G", stale_window="6s")
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    guest.run(WRITE.format("A"))
    take_snapshot(lab)
    guest.run(WRITE.format("B"))
    guest.qmp("stop")
    roll_back(lab)
    peer.start()
    host.start()
    target = fleet.target(peer, VHOST)
    guest.migrate_to(target)
    guest.kill()
    target.qmp("cont")
    assert verdict(target.export) == "refused"


@pytest.mark.parametrize("loss", ["fence", "stop"])
def test_a_later_guest_of_its_own_host_does_not_pass_for_a_stopped_one(cast, loss):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    stale = writing(cast.qemu(blockdev(here, locking="off")))
    if loss == "fence":
        fence(lab, host)
    else:
        host.stop()
        host.start()
    writing(cast.qemu(blockdev(here, locking="off")), "B").quit()
    wait_until_free(lab, there)
    host.kill_daemon(RESTART).start()
    assert_cannot_move(cast, lab, stale, there)
