"""Open bugs of guests on the mount."""

import time

from bare_qemu import blockdev
from cast import create

from known_issues import expect, known_issue
from mounted import MiB, run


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
