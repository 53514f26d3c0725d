"""A file stays with whoever has a right to it: a running guest, a named host, or the rename that replaces it."""

import errno
import os
import time

import pytest
from bare_qemu import BareQemu, drive
from cast import outcome
from lab_host import RESTART
from mounted import MiB, run


def test_a_peer_cannot_begin_to_write_a_file_that_a_dead_daemon_has_replaced(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    mover = cast.program(host.mount).do("os.mknod('disk'); os.mknod('new')")
    user = cast.holder(peer.mount / "disk")
    old, new = (lab.json("inspect", lab.url, "inode", path)["records"][0]["sector"] for path in ("/disk", "/new"))
    commit = lab.san.fault("stall", host.name, op="compare_and_write", where="reply", existing=True, sectors=f"{new}+1")
    mover.begin("os.rename('new', 'disk')")
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.clear(commit)
    unlinking = lab.san.fault("stall", op="compare_and_write", sectors=f"{old}+1")
    host.start()
    written = outcome(user, "os.pwrite(f, b'lost', 0)", 30)
    lab.san.clear(unlinking)
    assert mover.answer() is None
    assert written in ("EBUSY", "ESTALE")


@pytest.mark.parametrize("restarts", [1, 4])
def test_a_name_keeps_a_third_host_out_through_restarts_of_its_host(cast, restarts):
    lab = cast.lab(hosts=3)
    source, named, third = lab.hosts
    (source.mount / "disk").write_bytes(b"A" * 4096)
    began = time.monotonic()
    lab.atsfs("handoff", source.mount / "disk", "--to", named.name)
    for _ in range(restarts):
        named.kill_daemon(RESTART).start()
    for change in ("os.unlink('disk')", "os.pwrite(os.open('disk', os.O_RDWR), b'B', 0)"):
        answer = outcome(cast.program(third.mount), change, 30)
        assert answer == "EBUSY", f"{time.monotonic() - began:.0f} s after the handoff"
    (named.mount / "disk").write_bytes(b"C")


@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_running_guests_disk_and_template_are_not_removed_on_its_own_host(cast, locking):
    mount = cast.lab(hosts=1).hosts[0].mount
    template, disk, other = mount / "template", mount / "disk", mount / "other"
    run("qemu-img", "create", "-q", "-f", "raw", template, "16M")
    run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", template, disk)
    other.touch()
    with BareQemu(drive(disk, format="qcow2", locking=locking)) as guest:
        assert guest.writes("A", MiB)
        for path in (template, disk):
            for remove in (os.unlink, other.rename):
                with pytest.raises(OSError) as refusal:
                    remove(path)
                assert refusal.value.errno == errno.EBUSY
        assert guest.writes("B", MiB)
    disk.unlink()
    other.rename(template)


def test_a_guest_may_remove_its_own_temporary_overlay(cast, monkeypatch):
    mount = cast.lab(hosts=1).hosts[0].mount
    run("qemu-img", "create", "-q", "-f", "raw", mount / "disk", "16M")
    (mount / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(mount / "tmp"))
    with BareQemu([*drive(mount / "disk"), "-snapshot"]) as guest:
        assert guest.writes("A", MiB)
        assert os.listdir(mount / "tmp") == []
