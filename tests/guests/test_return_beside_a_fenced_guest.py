"""A guest migrates back to a host on which its fenced, older self has not been ended."""

import pytest
from bare_qemu import blockdev, drive
from cast import fence, peek
from mounted import MiB
from test_stale_guests import images, writing
from test_tickets import settled


@pytest.mark.parametrize("way, format", [(blockdev, "qcow2"), (drive, "raw")])
def test_the_locks_of_a_guest_whose_disk_was_taken_keep_no_target_out(cast, way, format):
    lab = cast.lab(stale_window="60s")
    here, there = images(lab, format)
    stale = writing(cast.qemu(way(here, format)))
    fence(lab, lab.hosts[0])
    source = writing(cast.qemu(way(there, format)), "B")
    target = cast.target(way(here, format))
    assert source.migrates_to(target) and settled(target).status() == "running"
    assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == 1
    assert not stale.writes("Z", MiB)
    stale.kill()
    assert target.reads("B", MiB) and target.writes("C", MiB)
    assert cast.qemu(way(here, format)).status() == "ended"


def test_those_of_one_that_can_be_resumed_keep_a_second_qemu_out(cast):
    lab = cast.lab(stale_window="60s")
    here, _ = images(lab)
    guest = writing(cast.qemu(blockdev(here)))
    fence(lab, lab.hosts[0])
    assert cast.qemu(blockdev(here)).status() == "ended"
    lab.atsfs("resume", lab.hosts[0].mount)
    assert guest.writes("B", MiB) and peek(here, MiB) == b"B"
