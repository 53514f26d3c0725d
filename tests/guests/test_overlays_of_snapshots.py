"""A snapshot cannot be deleted while a guest runs on an overlay of it."""

import subprocess

import pytest
from bare_qemu import drive
from cast import fence
from mounted import MiB
from processes import wait_until


@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_snapshot_outlasts_the_guest_on_its_overlay(cast, tmp_path, locking):
    lab = cast.lab()
    first, second = lab.hosts
    (first.mount / "base").write_bytes(b"b" * MiB)
    for name in ("gold", "other"):
        lab.atsfs("snapshot", "create", f"{first.mount}/base@{name}")
    overlay = tmp_path / "overlay"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", first.mount / "base@gold", overlay],
                   check=True, timeout=120)
    option, value, *device = drive(overlay, "qcow2")
    guest = cast.qemu([option, f"{value},backing.file.locking={locking}", *device])

    def delete(host):
        return lab.atsfs("snapshot", "delete", host.mount / "base@gold", check=False)

    assert "is in use" in delete(first).stderr and "is in use" in delete(second).stderr
    lab.atsfs("snapshot", "rollback", second.mount / "base@other")
    lab.atsfs("snapshot", "delete", second.mount / "base@other")
    first.kill_daemon().start()
    assert "is in use" in delete(second).stderr

    def lockers():
        return lab.json("inspect", lab.url, "locks", "/base")["records"][0]["fields"]["hosts"]

    before = lockers()
    fence(lab, first)
    wait_until(lambda: lockers() not in ([], before), "the new hold", 120)
    assert "is in use" in delete(second).stderr
    assert guest.reads("b", 0)
    guest.process.kill()
    wait_until(lambda: delete(second).returncode == 0, "the deletion", 120)
