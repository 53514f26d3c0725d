"""The ticket of a guest without libvirt also says how the files stood that it only read on that volume."""

import os
import re
import subprocess

import pytest
from bare_qemu import blockdev, drive
from cast import create, peek, vouch
from lab_host import RESTART
from test_tickets import restore, save, settled

from mounted import MiB, run
from processes import wait_until


def overlay(top, base):
    run("qemu-img", "create", "-q", "-u", "-f", "qcow2", "-b", base, "-F", "raw", top, "1G")
    return top


def change(lab, base):
    command = ["qemu-io", "-f", "raw", "-c", "write 2M 4k", base]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the end of its readers", 120)
    lab.wait_for_release(base.name)


def save_and_end(lab, guest, top):
    assert guest.writes("A", MiB)
    saved = save(guest, lab.directory / f"saved-{guest.process.pid}")
    ticket = lab.atsfs("ticket", top).stdout.strip()
    guest.quit()
    lab.wait_for_release(top.name)
    return saved, ticket


def disk_of(base, top, locking, way=blockdev):
    disk = way(top, "qcow2", locking)
    if locking == "off":
        disk[1] += f",backing.driver=raw,backing.file.driver=file,backing.file.filename={base},backing.file.locking=off"
    return disk


def complaint(lab, top, ticket):
    return lab.atsfs("handoff", top, "--here", "--ticket", ticket, check=False).stderr


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_save_is_restored_until_its_base_changes(cast, way, locking):
    lab = cast.lab(hosts=1)
    base = create(lab.hosts[0].mount / "base")
    top = overlay(base.with_name("top"), base)
    change(lab, base)
    lab.wait_for_release("top")
    disk = disk_of(base, top, locking, way)
    guest = cast.qemu(disk)
    lab.hosts[0].kill_daemon(RESTART).start()
    saved, ticket = save_and_end(lab, guest, top)
    vouch(lab, top, "--ticket", ticket)
    saved, ticket = save_and_end(lab, restore(cast, disk, saved), top)
    change(lab, base)
    assert "reads /base, which has changed" in complaint(lab, top, ticket)
    create(base.with_name("new")).rename(base)
    other = create(base.with_name("other"))  # which has no header to show it
    wait_until(lambda: "deleted or replaced" in complaint(lab, other, ticket), "the old base to go", 120)
    assert "not one that this guest has had" in complaint(lab, top, ticket)
    assert "not a ticket" in complaint(lab, top, ticket + ".")


def test_so_is_one_whose_disk_has_become_a_base(cast):
    lab = cast.lab(hosts=1)
    base = create(lab.hosts[0].mount / "base")
    top = overlay(base.with_name("top"), base)
    for name in ("base", "top"):
        lab.wait_for_release(name)
    guest = cast.qemu(drive(base))
    assert guest.writes("B", 0)
    assert not guest.qmp("blockdev-snapshot-sync", device="top", mode="existing", **{"snapshot-file": str(top)})
    _, ticket = save_and_end(lab, guest, top)
    assert not complaint(lab, top, ticket)
    change(lab, base)
    assert "reads /base, which has changed" in complaint(lab, top, ticket)


def chain(lab):
    base = create(lab.hosts[0].mount / "base")
    top = overlay(base.with_name("top"), base)
    for name in ("base", "top"):
        lab.wait_for_release(name)
    return base, top


@pytest.mark.parametrize("options", ["auto-read-only=on", "auto-read-only=off", "locking=off"])
def test_a_second_disk_is_no_base(cast, options):
    lab = cast.lab(hosts=1)
    _, top = chain(lab)
    second = create(top.with_name("second"))
    lab.wait_for_release("second")
    disks = [*blockdev(top, "qcow2"), "-blockdev", f"driver=file,node-name=second,filename={second},{options}",
             "-device", "virtio-blk-pci,id=more,drive=second"]
    guest = cast.qemu(disks)
    for turn in (1, 2):
        write = f'qemu-io -d /machine/peripheral/more/virtio-backend "write -P {turn} 0 4k"'
        guest.qmp("human-monitor-command", **{"command-line": write})
        assert guest.writes("A", MiB) and peek(second) == bytes([turn])
        saved = save(guest, lab.directory / f"saved-{guest.process.pid}")
        tickets = {image: lab.atsfs("ticket", image).stdout.strip() for image in (top, second)}
        assert [ticket.count("+") for ticket in tickets.values()] == [1, 1]
        guest.quit()
        for image, ticket in tickets.items():
            lab.wait_for_release(image.name)
            vouch(lab, image, "--ticket", ticket)
        guest = restore(cast, disks, saved)
    assert guest.writes("B", MiB)


def rename_away(lab, base):
    base.rename(base.with_name("old"))
    create(base)
    lab.wait_for_release(base.name)


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("locking", ["on", "off"])
@pytest.mark.parametrize("event, reason", [(change, "/base, which has changed"),
                                           (rename_away, '/old, which its new|/base": its guest comes from elsewhere')])
def test_a_base_is_judged_again_as_its_guest_starts(cast, way, locking, event, reason):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    disk = disk_of(base, top, locking, way)
    saved, ticket = save_and_end(lab, cast.qemu(disk), top)
    vouch(lab, top, "--ticket", ticket)
    event(lab, base)
    lab.hosts[0].kill_daemon(RESTART).start()
    guest = cast.target(disk)
    guest.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    assert guest.status() == "ended" or settled(guest).status() != "running"
    guest.qmp("cont")
    assert guest.status() != "running"
    wait_until(lambda: re.search(reason, lab.hosts[0].log_text()), "the reason in the log", 120)
    guest.kill()
    lab.wait_for_release(top.name)
    vouch(lab, top, "--ticket", ticket[:16])
    vouch(lab, base)
    assert restore(cast, disk, saved).writes("B", MiB)


@pytest.mark.parametrize("event", [change, rename_away])
def test_a_ticket_that_names_its_process_covers_a_base(cast, event):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    guest = cast.qemu(blockdev(top, "qcow2"))
    assert guest.writes("A", MiB)
    saved = save(guest, lab.directory / "saved")
    ticket = lab.atsfs("ticket", top, "--process", guest.process.pid).stdout.strip()
    guest.quit()
    vouch(lab, top, "--ticket", ticket)
    guest = restore(cast, blockdev(top, "qcow2"), saved)
    assert guest.status() == "running"
    guest.quit()
    event(lab, base)
    assert ("/base, which has changed" if event is change else "not one that") in complaint(lab, top, ticket)


@pytest.mark.parametrize("event", [None, change, rename_away, lambda lab, base: base.unlink()],
                         ids=["untouched", "change", "rename_away", "unlink"])
def test_a_guest_that_has_ended_gets_no_ticket_if_its_base_can_have_changed(cast, event):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    save_and_end(lab, cast.qemu(blockdev(top, "qcow2")), top)
    if event:
        lab.wait_for_release("base")
        event(lab, base)
    asked = lab.atsfs("ticket", top, "--last", check=False)
    assert not asked.stdout and "nothing shows how that stood" in asked.stderr


@pytest.mark.parametrize("way", ["protocol", "other storage"])
def test_a_name_that_cannot_be_followed_hides_no_base(cast, way):
    lab = cast.lab(hosts=1)
    base = create(lab.hosts[0].mount / "base")
    top = overlay(base.with_name("top"), f"file:{base}")
    if way == "other storage":
        run("qemu-img", "rebase", "-u", "-b", overlay(lab.directory / "middle", base), "-F", "qcow2", top)
    for each in base, top:
        lab.wait_for_release(each.name)
    guest = cast.qemu(blockdev(top, "qcow2"))
    assert guest.writes("A", MiB)
    save(guest, lab.directory / "saved")
    ticket = lab.atsfs("ticket", top, "--no-media").stdout.strip()
    guest.quit()
    assert "nothing shows how that stood" in lab.atsfs("ticket", top, "--last", check=False).stderr
    change(lab, base)
    assert "/base, which has changed" in complaint(lab, top, ticket)


def test_a_snapshot_that_is_made_again_is_another_base(cast):
    lab = cast.lab(hosts=1)
    gold = create(lab.hosts[0].mount / "base").with_name("base@gold")
    lab.atsfs("snapshot", "create", gold)
    top = overlay(gold.with_name("top"), gold)
    saved, ticket = save_and_end(lab, cast.qemu(blockdev(top, "qcow2")), top)
    vouch(lab, top, "--ticket", ticket)
    _, ticket = save_and_end(lab, restore(cast, blockdev(top, "qcow2"), saved), top)
    assert lab.atsfs("ticket", top, "--last").stdout.strip() == ticket
    wait_until(lambda: not lab.atsfs("snapshot", "delete", gold, check=False).returncode, "its deletion", 120)
    lab.atsfs("snapshot", "create", gold)
    assert "not one that this guest has had" in complaint(lab, top, ticket)


def test_a_medium_can_be_left_out_if_it_is_marked(cast):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    medium = create(base.with_name("medium"))
    lab.wait_for_release("medium")
    guest = cast.qemu(blockdev(top, "qcow2"), "-drive", f"if=none,id=cd,file={medium},format=raw,read-only=on",
                      "-device", "virtio-blk-pci,drive=cd")
    assert guest.writes("A", MiB)
    ask = "ticket", top, "--process", guest.process.pid, "--no-media"
    whole = lab.atsfs(*ask).stdout.strip()
    os.setxattr(medium, "user.atsfs.rewritable", b"1")
    part = lab.atsfs(*ask).stdout.strip()
    guest.quit()
    os.removexattr(medium, "user.atsfs.rewritable")
    change(lab, medium)
    assert "/medium, which has changed" in complaint(lab, top, whole) and not complaint(lab, top, part)
    change(lab, base)
    assert "/base, which has changed" in complaint(lab, top, part)


@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_base_that_its_guest_has_committed_into_is_still_covered(cast, locking):
    lab = cast.lab(hosts=1)
    base, middle = chain(lab)
    run("qemu-io", "-c", "write -P 77 0 4k", middle)
    top = base.with_name("upper")
    run("qemu-img", "create", "-q", "-f", "qcow2", "-b", middle, "-F", "qcow2", top)
    for image in (middle, top):
        lab.wait_for_release(image.name)
    disk = drive(top, "qcow2", locking)
    disk[1] += f",backing.file.locking={locking}"
    guest = cast.qemu([disk[0], f"{disk[1]},backing.backing.file.locking={locking}", *disk[2:]])
    assert guest.writes("A", MiB) and not guest.qmp("block-commit", device="top", top=str(middle), base=str(base))
    wait_until(lambda: guest.qmp("block-job-set-speed", device="top", speed=0), "the job to end", 120)
    saved, ticket = save_and_end(lab, guest, top)
    vouch(lab, top, "--ticket", ticket)
    guest = restore(cast, disk, saved)
    assert guest.reads("M", 0)
    _, ticket = save_and_end(lab, guest, top)
    change(lab, base)
    assert "/base, which has changed" in complaint(lab, top, ticket)
