"""A guest with no locks reads no base that has changed under it, wherever its overlay is."""

import os

import pytest
from bare_qemu import blockdev
from mounted import MiB, run
from test_stale_guests import images, overlay_on, writing
from test_what_guests_keep import is_refused, write_to


@pytest.mark.parametrize("host", [0, 1])
def test_an_overlay_elsewhere_reads_nothing_of_a_running_guests_disk(cast, tmp_path, host):
    lab = cast.lab()
    paths = images(lab)
    owner = writing(cast.qemu(blockdev(paths[0])))
    guest = cast.qemu(overlay_on(tmp_path / "top", paths[host]))
    for offset in 0, MiB:
        assert "busy" in guest.request(f"read {offset} 4k")
    writing(owner, "B").quit()
    lab.wait_for_release("disk")
    assert not guest.reads("B", MiB)
    guest.quit()
    assert cast.qemu(overlay_on(tmp_path / "top", paths[host])).reads("B", MiB)
    assert is_refused(write_to, paths[0])


def test_a_base_is_kept_before_its_guest_has_read_it(cast, tmp_path):
    lab = cast.lab()
    here, there = images(lab)
    lab.wait_for_release("disk")
    assert cast.qemu(overlay_on(tmp_path / "top", there), "-S").status() == "prelaunch"
    assert is_refused(write_to, here)


def test_a_guest_may_look_into_a_running_disk_that_is_marked_as_rewritable(cast, tmp_path):
    here, there = images(cast.lab())
    writing(cast.qemu(blockdev(here)))
    os.setxattr(here, "user.atsfs.rewritable", b"1")
    assert cast.qemu(overlay_on(tmp_path / "top", there)).reads("A", MiB)


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_disk_that_has_become_a_base_is_read_only_while_it_is_unchanged(cast, tmp_path, is_elsewhere, is_written):
    lab = cast.lab()
    here, there = images(lab)
    guest = writing(cast.qemu(["-drive", f"if=none,id=top,file={here},format=raw,cache=none,file.locking=off",
                               "-device", "virtio-blk-pci,id=disk,drive=top"]))
    top = tmp_path / "top" if is_elsewhere else here.with_name("top")
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", here, "-F", "raw", top, "1G", timeout=120)
    file = {"driver": "file", "filename": str(top), "locking": "off"}
    assert not guest.qmp("blockdev-add", driver="qcow2", file=file, backing=None, **{"node-name": "new"})
    assert not guest.qmp("blockdev-snapshot", node="top", overlay="new")
    lab.wait_for_release("disk")
    if is_written:
        write_to(there)
    else:
        lab.atsfs("snapshot", "create", f"{there}@nightly")
    lab.wait_for_release("disk")
    assert guest.reads("A", MiB) != is_written
    assert guest.writes("B", 64 * MiB) != is_written
    assert guest.reads("A", MiB) != is_written
