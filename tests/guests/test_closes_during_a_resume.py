"""A guest resumes with all of its disks or with none, whenever it closes one."""

import json
import subprocess

import pytest
from cast import fence
from processes import program

LOCK_AS_QEMU = "fcntl.fcntl({}, fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', fcntl.F_RDLCK, 0, {}, 1, 0))"


@pytest.mark.parametrize("awaited", ["x", "y"])
@pytest.mark.parametrize("closed, other", ["xy", "yx"])
def test_a_guest_that_closes_a_disk_during_its_resume_has_all_or_none(cast, awaited, closed, other):
    lab = cast.lab()
    host = lab.hosts[0]
    guest = cast.program(host.mount).do("import fcntl, struct")
    for disk in "xy":
        guest.do(f"{disk} = os.open('{disk}', os.O_RDWR | os.O_CREAT)")
        for byte in 100, 101:
            guest.do(LOCK_AS_QEMU.format(disk, byte))
        guest.do(f"os.pwrite({disk}, b'A' * 4096, 0); os.fsync({disk})")
    lease = lab.json("inspect", lab.url, "lease", f"/{awaited}")["records"][0]["sector"]
    fence(lab, host)
    lab.san.fault("stall", host.name, op="compare_and_write", sectors=f"{lease}+1")
    with subprocess.Popen([program("atsfs"), "resume", host.mount, "--json"], stdout=subprocess.PIPE) as resume:
        try:
            lab.san.wait_until_held()
            guest.ask(f"os.close({closed})")
        finally:
            lab.san.clear()
        (row,) = json.load(resume.stdout)["guests"]

    # The kernel tells of a close in the background, so that may come after the resume.
    reopened = guest.ask(f"os.close(os.open('{closed}', os.O_RDWR))")
    written = guest.ask(f"os.pwrite({other}, b'B' * 4096, 0)")
    if row["state"] == "resumed":
        assert (reopened, written) == (None, 4096)
    else:
        assert (row["state"], reopened, written) == ("refused", "EIO", "EIO")
        assert row["problem"].startswith(f"/{closed}: this guest closed the disk")
