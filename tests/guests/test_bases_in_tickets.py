"""The ticket of a guest without libvirt also says how the files stood that it only read on that volume."""

import subprocess

import pytest
from bare_qemu import blockdev, drive
from cast import create, vouch
from lab_host import RESTART
from test_tickets import restore, save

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
    disk = way(top, "qcow2", locking)
    if locking == "off":
        disk[1] += f",backing.driver=raw,backing.file.driver=file,backing.file.filename={base},backing.file.locking=off"
    guest = cast.qemu(disk)
    lab.hosts[0].kill_daemon(RESTART).start()
    saved, ticket = save_and_end(lab, guest, top)
    vouch(lab, top, "--ticket", ticket)
    saved, ticket = save_and_end(lab, restore(cast, disk, saved), top)
    change(lab, base)
    assert "reads /base, which has changed" in complaint(lab, top, ticket)
    create(base.with_name("new")).rename(base)
    wait_until(lambda: "deleted or replaced" in complaint(lab, top, ticket), "the old base to go", 120)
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
