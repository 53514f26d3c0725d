"""The array refuses a source's release for longer than its target waits."""

from bare_qemu import blockdev
from cast import create
from test_fenced_unlocks import lease_sector
from test_stale_guests import writing
from test_tickets import settled

from mounted import MiB
from processes import wait_until


def test_a_target_goes_on_once_the_array_takes_its_sources_release(cast):
    lab = cast.lab(stale_window="60s")
    home, peer = lab.hosts
    source = writing(cast.qemu(blockdev(create(home.mount / "disk", "qcow2"), "qcow2")))
    target = cast.target(blockdev(peer.mount / "disk", "qcow2"))
    lab.san.fault("medium-error", host=home.name, op="compare_and_write", sectors=lease_sector(lab))
    assert source.migrates_to(target) and settled(target).status() == "paused"
    lab.san.clear()
    wait_until(lambda: not target.qmp("cont"), "its lock", 60)
    assert target.reads("A", MiB) and target.writes("B", MiB)
