"""Whom a successor's name lets in, whom it keeps out, and for how long."""

from bare_qemu import blockdev
from cast import create, name_successor

from mounted import MiB


def images(lab, format="raw"):
    """One new image, as each host sees it."""
    create(lab.hosts[0].mount / "disk", format)
    return [host.mount / "disk" for host in lab.hosts]


def writing(guest, letter="A", offset=MiB):
    assert guest.writes(letter, offset)
    return guest


def migrated(cast, source, disk):
    target = cast.target(disk)
    assert source.migrates_to(target)
    return target


def test_a_renamed_source_cannot_read_its_targets_blocks(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off"), "-name", "vm,process=vm100"))
    name_successor(lab, there)
    writing(migrated(cast, source, blockdev(there, locking="off")), "B")
    assert not source.reads("B", MiB)
