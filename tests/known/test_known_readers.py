"""Open bugs of files that a guest only reads, or has only waited for."""

import errno

from bare_qemu import drive
from cast import create, vouch
from known_issues import expect, known_issue
from mounted import MiB, succeeds
from processes import wait_until
from test_known_hosts import SAVE
from test_tickets import settled
from test_what_guests_keep import arrivals, is_refused, overlay, overlay_on, write_to


@known_issue("only the last part of a base's name is compared")
def test_a_guest_with_no_locks_reads_a_written_image_that_has_the_name_of_its_base(cast):
    home, peer = cast.lab().hosts
    top = overlay_on(create(home.mount / "base"), home.mount / "top")
    (peer.mount / "other").mkdir()
    cast.holder(peer.mount / "other/base").do(SAVE)
    guest = cast.qemu(overlay(top, "off"), "-blockdev",
                      f"node-name=other,driver=file,filename={home.mount}/other/base,locking=off,read-only=on")
    expect(guest.status() == "running" and guest.writes("A", MiB), "it is refused")


@known_issue("with no locks, only a write shows that a guest that has arrived runs")
def test_a_migrated_guest_with_no_locks_reads_on_from_a_file_that_a_peer_writes(cast):
    lab = cast.lab()
    home, peer = lab.hosts

    def disk(host):
        return ["-drive", f"if=none,id=top,file={host.mount}/medium,format=raw,cache=none,readonly=on,file.locking=off",
                "-device", "virtio-blk-pci,id=disk,drive=top,share-rw=on"]

    writer = cast.holder(home.mount / "medium").do("os.write(f, b'b' * MiB); os.fsync(f)")
    source = cast.qemu(disk(home))  # beside a writer, so that the daemon does not lock the file for it
    assert not source.reads("b", 4096)
    writer.do("os.close(f)")
    lab.wait_for_release("medium", 120)
    ticket = lab.atsfs("ticket", home.mount / "medium", "--before-start").stdout.strip()
    vouch(lab, peer.mount / "medium", "--ticket", ticket)
    guest = cast.target(disk(peer))
    assert source.migrates_to(guest) and settled(guest).status() == "running"
    source.quit()
    assert guest.reads("b", 4096)
    wait_until(lambda: not is_refused(write_to, home.mount / "medium"), "the peer's write", 120)
    lab.wait_for_release("medium", 120)
    expect(guest.reads("b", 4096), "its read failed")


@known_issue("the mark of the dead target stays in the lock record, and counts again in each new life of its host")
def test_a_target_that_died_with_its_host_does_not_keep_its_disk_at_a_later_mount(cast):
    lab = cast.lab(grace="3s", stale_window="10m")
    peer, host = lab.hosts
    create(peer.mount / "disk")
    lab.wait_for_release("disk", 120)
    target = cast.target(drive(host.mount / "disk"))
    wait_until(lambda: arrivals(lab, "disk"), "its mark", 120)
    host.kill()
    target.kill()
    lab.atsfs("evict", peer.mount, host.name)
    host.start()
    wait_until(lambda: lab.json("inspect", lab.url, "slot", host.name)["records"][0]["fields"]["beats"] > 35,
               "the end of its time to lock the file anew", 180)
    host.stop()
    host.start()
    expect(succeeds((peer.mount / "disk").unlink, [errno.EBUSY]), "it cannot be deleted")
