"""Either a fenced guest's disk is deleted, or the guest is resumed, but not both."""

import subprocess
import time

import pytest
from bare_qemu import drive
from cast import create, fence

from mounted import MiB


@pytest.mark.parametrize("locking", ["on", "off"])
@pytest.mark.parametrize("lead, removal", [(0.1, "unlink disk"), (0.1, "mv other disk"), (-0.1, "unlink disk")])
def test_no_guest_is_resumed_on_a_disk_that_is_being_deleted(cast, lead, removal, locking):
    lab = cast.lab()
    home = lab.hosts[0]
    guest = cast.qemu(drive(disk := create(home.mount / "disk"), locking=locking))
    assert guest.writes("A", MiB)
    (home.mount / "other").touch()
    inode = disk.stat().st_ino
    fence(lab, home)
    lab.san.fault("slow", host=home.name, delay="30ms")
    tool, *names = removal.split()
    commands = [[tool, *(home.mount / name for name in names)], [home.program, "resume", home.mount]]
    with subprocess.Popen(commands[lead < 0]):
        time.sleep(abs(lead))  # any order must be right
        subprocess.run(commands[lead > 0], timeout=120)
    assert (disk.exists() and disk.stat().st_ino == inode) or not guest.writes("B", MiB)
