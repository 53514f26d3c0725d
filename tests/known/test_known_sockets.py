"""Open bugs of guests whose disk is an export on a socket."""

import os
import shutil
import time

from bare_qemu import vhost
from cast import comes_true, create, fence, fill, name_successor, peek
from machines import VHOST

from known_issues import expect, known_issue
from mounted import GiB, run
from processes import wait_until

WRITE = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock conv=fsync"


def linux_guest(cast, export_options=(), **options):
    fleet = cast.fleet(cast.lab(**options))
    fleet.create_image(VHOST)
    return fleet, fleet.wake(fleet.lab.hosts[0], VHOST, export_options=export_options)


def verdict(export):
    """The state of an export, once it has judged its guest."""
    wait_until(lambda: export()["state"] not in ("connected", "idle"), "the export to judge its guest", 120)
    return export()["state"]


def bare_guest(cast, lab):
    """A program that has written and flushed A through its FrontEnd, `disk`."""
    host = lab.hosts[0]
    lab.atsfs("export", create(host.mount / "disk"), "--socket", host.directory / "socket")
    guest = cast.program(host.directory, imports="front_end").do("disk = FrontEnd('socket')")
    assert guest.ask("disk.writes(b'A')")
    return guest


@known_issue("a rollback of the LUN can pass for a takeover")
def test_a_guest_is_not_resumed_over_a_rollback(cast):
    lab = cast.lab(hosts=1)
    host, lun, snapshot = lab.hosts[0], lab.san.directory / "lun", lab.directory / "snapshot"
    guest = bare_guest(cast, lab)
    host.stop()
    lab.san.stop()
    run("cp", "-a", "--sparse=always", lun, snapshot)
    lab.san.start()
    host.start()
    assert guest.ask("disk.connect() and disk.writes(b'B')")
    host.stop()
    lab.san.stop()
    shutil.rmtree(lun)
    snapshot.rename(lun)
    lab.san.start()

    lab.atsfs("upgrade", lab.url)  # which takes the host's slot, as the next host does
    lab.add_host()
    time.sleep(8)
    host.start()
    lab.atsfs("resume", host.mount, check=False)
    expect(guest.ask("disk.connect() and disk.read(seconds=10)") != b"A", "it read what it had overwritten")


@known_issue("unexport --force forgets a living guest")
def test_a_guest_whose_export_was_forced_off_is_not_served_a_newer_disk(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    writer = cast.holder(peer.mount / "disk")
    wait_until(lambda: writer.ask("os.pwrite(f, b'B' * 4096, 0)") == 4096, "the image to be free")
    writer.do("os.fsync(f); os.close(f)")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    guest.ask("disk.connect() and disk.writes(b'C', seconds=15)")
    expect(peek(host.mount / "disk") == b"B", "it overwrote what a peer had saved")


@known_issue("the rings of a guest that was paused at the fence are marked as settled")
def test_a_paused_guest_that_cannot_be_resumed_cannot_be_migrated_to_a_socket(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    lab.atsfs("export", create(host.mount / "disk"), "--socket", host.directory / "socket")
    source = cast.qemu(vhost(host.directory / "socket"))
    assert verdict(lambda: host.call("exports")[0]) == "serving"
    time.sleep(3)  # for the firmware to give up booting
    source.qmp("stop")
    fence(lab, host)
    cast.holder(peer.mount / "disk").do("os.pwrite(f, b'B' * 4096, MiB); os.close(f)")
    assert lab.atsfs("resume", host.mount, check=False).returncode == 1

    lab.atsfs("export", peer.mount / "disk", "--socket", peer.directory / "socket")
    target = cast.target(vhost(peer.directory / "socket"))
    if source.migrates_to(target):
        source.kill()
        target.qmp("cont")
        expect(not comes_true(lambda: peer.call("exports")[0]["state"] == "serving", 15),
               "it is served a disk that another has written")


@known_issue("a guest that had no driver at its switchover carries no stamp")
def test_the_first_of_two_targets_is_refused_although_its_guest_had_no_driver(cast):
    fleet, source = linux_guest(cast, hosts=3)
    driver = "echo virtio0 > /sys/bus/virtio/drivers/virtio_blk/{}"
    first, second = (fleet.target(host, VHOST, arguments=["-S"]) for host in fleet.lab.hosts[1:])
    source.run(driver.format("unbind"))
    source.migrate_to(first)
    wait_until(lambda: source.status() == "postmigrate", "the source to stop")
    source.qmp("cont")
    source.run(driver.format("bind"))
    source.run(WRITE.format("A"))
    source.migrate_to(second)
    source.process.kill()
    first.qmp("cont")
    first.send(driver.format("bind"))
    expect(verdict(first.export) != "serving", "it is served a disk that is newer than its memory")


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


@known_issue("a resume begins a tenure that the target takes for another guest's")
def test_a_guest_that_is_resumed_during_its_migration_is_served_at_the_target(cast):
    fleet, source = linux_guest(cast, export_options=["--hold"])
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    source.run(WRITE.format("A"))
    name_successor(lab, peer.mount / "disk")
    target = fleet.target(peer, VHOST, export_options=["--hold"])
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    fence(lab, host)
    lab.atsfs("resume", host.mount)
    source.run(WRITE.format("B"))
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    source.wait_for_migration("completed")
    target.wait_for_migration("completed")
    source.process.kill()
    expect(verdict(target.export) == "serving", "the rightful guest is refused")


@known_issue("only a QEMU that has asked for the size on this connection is told of a new one")
def test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected(cast):
    _, guest = linux_guest(cast, hosts=1)
    guest.host.stop()
    guest.host.start()
    guest.run(WRITE.format("A"))
    os.truncate(guest.host.mount / "disk", GiB)
    expect(comes_true(lambda: str(GiB // 512) in guest.run("sleep 0.5; cat /sys/block/vda/size"), 8),
           "the guest has its old size")
