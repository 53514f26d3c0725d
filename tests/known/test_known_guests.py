"""Open bugs of guests on the mount."""

import time

from bare_qemu import blockdev
from cast import create, vouch

from known_issues import expect, known_issue
from mounted import MiB, run
from processes import wait_until


def images(lab, format="raw"):
    """One new image, as each host sees it."""
    create(lab.hosts[0].mount / "disk", format)
    return [host.mount / "disk" for host in lab.hosts]


def writing(guest, letter="A", offset=MiB):
    assert guest.writes(letter, offset)
    return guest


@known_issue("a QEMU that takes no locks gets no lease on a backing image that is being written")
def test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    top = there.with_name("top")
    guest = writing(cast.qemu(blockdev(here)))
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", there, "-F", "raw", top, "1G", timeout=120)
    overlay = cast.qemu(blockdev(top, "qcow2", "off", ",backing.driver=raw,backing.file.driver=file,"
                                 f"backing.file.filename={there},backing.file.locking=off"))
    writing(guest, "B")
    time.sleep(3)
    expect(not overlay.reads("B", MiB), "its backing image has changed beneath it")


def save(guest, path):
    assert not guest.qmp("migrate", uri=f"exec:cat >{path}.part; mv {path}.part {path}")
    wait_until(lambda: guest.status() == "postmigrate" and path.exists(), "the save", 120)


@known_issue("a restored guest with no locks holds its image only from its first write")
def test_a_restored_guest_without_locks_can_be_named_as_a_source_before_it_writes(cast):
    lab = cast.lab()
    (here, there), saved = images(lab), lab.directory / "saved"
    guest = writing(cast.qemu(blockdev(here, locking="off")))
    save(guest, saved)
    ticket = lab.atsfs("ticket", here).stdout.strip()
    guest.quit()
    lab.wait_for_release("disk")
    vouch(lab, here, "--ticket", ticket)
    guest = cast.qemu(blockdev(here, locking="off"), "-incoming", f"exec:cat {saved}")
    wait_until(lambda: guest.status() == "running", "the restore", 120)
    named = lab.atsfs("handoff", there, "--here", "--from", "h0", check=False)
    expect(named.returncode == 0, named.stderr)
