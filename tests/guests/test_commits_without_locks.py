"""QEMU opens a base to write it for a commit, and then again to read. It stays protected."""

import pytest
from bare_qemu import DEVICE, drive
from cast import comes_true, create
from test_tickets import save
from test_what_guests_keep import is_refused, write_to

from known_issues import expect, known_issue
from mounted import MiB, run
from processes import wait_until


def commit(guest):
    return guest.qmp("human-monitor-command", **{"command-line": "commit top"})


def wait_until_only_read(lab, host):
    wait_until(lambda: lab.atsfs("can-migrate", host.mount / "base", "--from-any", check=False).returncode,
               "the end of its writer lease", 120)


def assert_is_kept_until_its_end(lab, guest):
    wait_until_only_read(lab, lab.hosts[1])
    assert all(is_refused(write_to, host.mount / "base") for host in lab.hosts)
    assert guest.writes("C", 2 * MiB)
    guest.kill()
    wait_until(lambda: not is_refused(write_to, lab.hosts[1].mount / "base"), "its end", 120)


@pytest.mark.parametrize("is_refused_first", [False, True])
def test_the_base_of_a_temporary_overlay_is_kept_after_a_commit(cast, is_refused_first):
    lab = cast.lab()
    disk = [*drive(create(lab.hosts[0].mount / "base", size=8 * MiB), locking="off"), "-snapshot"]
    lab.wait_for_release("base")
    guest = cast.qemu(disk)
    assert guest.writes("B", 2 * MiB)
    if is_refused_first:
        second = cast.qemu(disk)
        assert "busy" in commit(guest)
        second.kill()
    else:
        assert not commit(guest) and guest.writes("B", 3 * MiB) and not commit(guest)
    assert_is_kept_until_its_end(lab, guest)


def test_so_is_one_into_which_a_middle_overlay_was_merged(cast):
    lab = cast.lab()
    base = create(lab.hosts[0].mount / "base")
    middle, top = base.with_name("middle"), base.with_name("top")
    for path, beneath, format in (middle, base, "raw"), (top, middle, "qcow2"):
        run("qemu-img", "create", "-u", "-f", "qcow2", "-b", beneath, "-F", format, path, "1G", timeout=120)
    for path in (base, middle, top):
        lab.wait_for_release(path.name)
    off = "".join(f",{'backing.' * depth}file.locking=off" for depth in range(3))
    guest = cast.qemu(["-drive", f"if=none,id=top,file={top},format=qcow2,cache=none{off}", *DEVICE])
    assert guest.writes("B", 2 * MiB)
    assert not guest.qmp("block-commit", device="top", top=str(middle), base=str(base), **{"job-id": "merge"})
    wait_until(lambda: not guest.qmp("query-block-jobs"), "the commit", 120)
    assert_is_kept_until_its_end(lab, guest)


def overlay_elsewhere(lab):
    base, top = create(lab.hosts[0].mount / "base", size=8 * MiB), lab.directory / "top"
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", base, "-F", "raw", top, "8M", timeout=120)
    lab.wait_for_release("base")
    return top, base


def test_so_is_one_that_was_plugged_in_beneath_an_overlay_on_other_storage(cast):
    lab = cast.lab()
    top, base = ({"driver": "file", "filename": str(path), "locking": "off", "auto-read-only": True}
                 for path in overlay_elsewhere(lab))
    guest = cast.qemu([])
    assert not guest.qmp("blockdev-add", driver="qcow2", file=top, backing={"driver": "raw", "file": base},
                         **{"node-name": "top"})
    assert not guest.qmp("device_add", driver="virtio-blk-pci", id="disk", drive="top")
    assert guest.writes("B", 2 * MiB)
    assert not guest.qmp("human-monitor-command", **{"command-line": "commit all"})
    assert_is_kept_until_its_end(lab, guest)


@known_issue("QEMU opens it as it opens a base for a commit: to read, and later to write")
def test_a_disk_that_was_plugged_in_is_no_base_and_is_free_after_a_save(cast):
    lab = cast.lab()
    disk = create(lab.hosts[0].mount / "disk")
    lab.wait_for_release("disk")
    guest = cast.qemu([])
    file = {"driver": "file", "filename": str(disk), "locking": "off", "auto-read-only": True}
    assert not guest.qmp("blockdev-add", driver="raw", file=file, **{"node-name": "top"})
    assert not guest.qmp("device_add", driver="virtio-blk-pci", id="disk", drive="top")
    assert guest.writes("A", 0)
    save(guest, lab.directory / "saved")
    expect(comes_true(lambda: not is_refused(write_to, lab.hosts[1].mount / "disk"), 10), "its source keeps it")


def test_a_base_is_kept_from_a_neighbour_after_a_cancelled_commit(cast):
    lab = cast.lab()
    top, base = overlay_elsewhere(lab)
    off = "file.locking=off,backing.file.locking=off"
    guest = cast.qemu(["-drive", f"if=none,id=top,file={top},format=qcow2,{off}", *DEVICE])
    assert guest.writes("B", 2 * MiB) and is_refused(write_to, base)
    assert not guest.qmp("block-commit", device="top", **{"job-id": "merge"})
    wait_until(lambda: guest.qmp("query-block-jobs")[0]["ready"], "the commit", 120)
    assert not guest.qmp("block-job-cancel", device="merge")
    wait_until(lambda: not guest.qmp("query-block-jobs"), "its cancellation", 120)
    assert is_refused(write_to, base)
