"""Open bugs of guests on the mount: stale ones that are let in, and rightful ones that are not."""

import time

import pytest
from bare_qemu import blockdev, drive
from cast import NAMED_QEMU, comes_true, create, fence, name_successor, peek

from known_issues import expect, known_issue
from lab_host import RESTART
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


@known_issue("any new descriptor on the named host passes for the guest")
def test_a_name_does_not_let_truncate_empty_a_running_guests_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    run("truncate", "-s", "0", there, check=False, timeout=120)
    expect(peek(there, MiB) == b"A", "the disk is empty")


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


@known_issue("a name is no obstacle to a reader")
def test_a_reader_on_a_third_host_does_not_take_a_named_image(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(drive(here)))
    name_successor(lab, there)
    target = cast.target(drive(there), "-S")
    target.qmp("migrate-set-capabilities", capabilities=[{"capability": "late-block-activate", "state": True}])
    assert source.migrates_to(target)  # which has not claimed the image yet
    cast.holder(third, "os.O_RDONLY").ask("set_lock(f, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)")
    target.qmp("cont")
    expect(target.status() == "running", "the migration has completed, and the guest cannot run")


@known_issue("a name is for one life of a host")
def test_a_name_outlives_a_restart_of_the_named_host(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    lab.hosts[1].kill_daemon(RESTART).start()
    target = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(target)
    expect(target.writes("B", MiB), "the migrated guest cannot write")


@known_issue("a takeover keeps the name that the dead host left")
def test_a_dead_sources_name_does_not_fail_a_guest_on_a_third_host(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[2].mount, "h0")
    expect(cast.qemu(blockdev(third, locking="off")).writes("B", MiB), "the new guest cannot write")


@known_issue("a second name replaces that of a guest which has not written yet")
def test_a_guest_whose_old_source_lingered_can_write_after_a_second_name(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    guest = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(guest)
    lab.atsfs("handoff", third, "--here", "--name-only", check=False)
    source.quit()
    time.sleep(1)
    expect(guest.writes("B", MiB), "the running guest cannot write")


@known_issue("a lease stays marked as locked after the lock has gone")
def test_a_tools_brief_lock_does_not_defeat_a_later_name(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    run("qemu-img", "resize", "-f", "raw", here, "1G", timeout=120)
    writing(source)
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(target)
    expect(target.writes("B", MiB), "the migrated guest cannot write")


@known_issue("an unlock is answered before a slow release has ended")
def test_a_migration_outlasts_slow_flushes(cast):
    lab = cast.lab(grace="100s")
    here, there = images(lab, "qcow2")
    source = writing(cast.qemu(drive(here, "qcow2")))
    target = cast.target(drive(there, "qcow2"))
    lab.san.fault("slow", op="flush", delay="2500ms")
    source.migrates_to(target)
    expect(comes_true(lambda: "running" in (source.status(), target.status()), 5), "the guest runs nowhere")
