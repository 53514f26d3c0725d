"""Open bugs of guests on the mount: stale ones that are let in, and rightful ones that are not."""

import time

import pytest
from bare_qemu import blockdev, drive
from cast import NAMED_QEMU, comes_true, create, fence, name_successor, peek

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


def qcow2_has(path, letter, offset):
    read = f"read -P {ord(letter)} {offset} 4k"
    return run("qemu-io", "-r", "-U", "-f", "qcow2", "-c", read, path, check=False, timeout=120).returncode == 0


@known_issue("nothing tells a target that its source was fenced")
@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_guest_that_cannot_be_resumed_cannot_be_migrated(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking=locking)))
    fence(lab, lab.hosts[0])
    writing(cast.qemu(blockdev(there, locking=locking)), "B").quit()
    assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == 1

    if locking == "off":
        lab.atsfs("handoff", there, "--here", "--name-only", check=False)
    target = cast.target(blockdev(there, locking=locking))
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    expect(peek(there, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("a target is checked for later writers only when it takes QEMU's lock")
def test_the_target_of_a_failed_migration_without_locks_cannot_write_later(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(drive(here, locking="off")))
    name_successor(lab, there)
    target = cast.target(drive(there, locking="off"), "-S")
    assert source.migrates_to(target)
    lab.atsfs("handoff", here, "--cancel")
    source.qmp("cont")
    writing(source, "B").quit()
    writing(cast.qemu(drive(here, locking="off")), "C").quit()
    target.qmp("cont")
    target.writes("D", MiB)
    expect(peek(there, MiB) == b"C", "it overwrote what a later guest had flushed")


@known_issue("a resume looks for other writers only on disks that the guest has written")
def test_a_guest_without_locks_is_not_resumed_over_a_write_on_its_own_host(cast):
    lab = cast.lab()
    here, _ = images(lab, "qcow2")
    guest = cast.qemu(blockdev(here, "qcow2", locking="off"))
    assert guest.reads("\0", 0)
    fence(lab, lab.hosts[0])
    run("qemu-io", "-f", "qcow2", "-c", f"write -P {ord('B')} 600M 4k", "-c", "flush", here, timeout=120)
    lab.atsfs("resume", lab.hosts[0].mount, check=False)
    guest.writes("C", 800 * MiB)
    expect(qcow2_has(here, "B", 600 * MiB), "its old tables destroyed the other program's write")


@known_issue("a QEMU that takes no locks gets no lease on a backing image")
def test_an_overlay_without_locks_keeps_writers_off_its_backing_image(cast):
    lab = cast.lab()
    here, there = images(lab)
    top = there.with_name("top")
    writing(cast.qemu(blockdev(there))).quit()
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", there, "-F", "raw", top, "1G", timeout=120)
    overlay = cast.qemu(blockdev(top, "qcow2", "off", ",backing.driver=raw,backing.file.driver=file,"
                                 f"backing.file.filename={there},backing.file.locking=off"))
    assert overlay.reads("A", MiB)
    cast.qemu(blockdev(here)).writes("B", MiB)
    time.sleep(3)
    expect(overlay.reads("A", MiB), "its backing image has changed beneath it")


@known_issue("a restore over a changed disk looks like one beside a copy")
def test_a_saved_guest_is_not_restored_over_a_newer_disk(cast):
    lab = cast.lab(hosts=1)
    (image,), saved = images(lab), lab.directory / "saved"
    guest = writing(cast.qemu(blockdev(image)))
    guest.qmp("migrate", uri=f"exec:cat >{saved}; touch {saved}.whole")
    wait_until(saved.with_suffix(".whole").exists, "the guest to be saved", 120)
    guest.quit()
    writing(cast.qemu(blockdev(image)), "B").quit()
    restored = cast.qemu(blockdev(image), "-incoming", f"exec:cat {saved}")
    if comes_true(lambda: restored.status() == "running", 20):
        restored.writes("C", MiB)
    expect(peek(image, MiB) == b"B", "it overwrote what a later guest had flushed")


@known_issue("each volume judges a guest alone")
def test_a_guest_that_has_lost_a_disk_on_one_volume_is_not_resumed_on_another(cast):
    taken, spared = labs = cast.lab(), cast.lab()
    guest = cast.program("/", name=NAMED_QEMU)
    for lab in labs:
        guest.do(f"f = os.open('{images(lab)[0]}', os.O_RDWR); os.pwrite(f, b'A' * 4096, 0); os.fsync(f)")
        fence(lab, lab.hosts[0])
    cast.holder(taken.hosts[1].mount / "disk").do("os.pwrite(f, b'B' * 4096, 0); os.fsync(f)")
    assert taken.atsfs("resume", taken.hosts[0].mount, check=False).returncode == 1
    spared.atsfs("resume", spared.hosts[0].mount, check=False)
    expect(guest.ask("os.pwrite(f, b'C' * 4096, 0)") != 4096, "it writes again")
