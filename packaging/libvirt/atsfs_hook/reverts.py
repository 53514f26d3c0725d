"""Refuses a revert that would give old memory a disk which it has not put back.

libvirt allows an external snapshot of memory and only some disks, and since 9.9 it reverts to one.
It tells the hook nothing of that, and a hook that asked it would deadlock. So this reads its files.
"""

import contextlib
import os
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .domains import Mark, Process

SNAPSHOTS = Path("/var/lib/libvirt/qemu/snapshot")


def snapshots_of(name: str) -> list[Element]:
    found = []
    for path in sorted((SNAPSHOTS / name).glob("*.xml")):
        with contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
            found.append(ElementTree.parse(path).getroot())
    return found


def snapshots_by_memory(name: str) -> dict[str, Element]:
    return {os.path.realpath(memory.attrib["file"]): snapshot
            for snapshot in snapshots_of(name) for memory in snapshot.iterfind("memory[@file]")}


def is_a_snapshots_mark(domain: Element, mark: Mark) -> bool:
    """Of one with memory. Nothing else shows a revert, since a later libvirt starts its QEMU as for a boot."""
    return any(Mark.of(kept) == mark for snapshot in snapshots_of(domain.findtext("name", ""))
               if snapshot.find("memory[@snapshot='no']") is None for kept in snapshot.iterfind("domain"))


def objection_to_revert(name: str, process: Process, disks: list[str]) -> str:
    """It holds if `process` brings memory, by neither a migration nor a restore. `disks` are on volumes."""
    snapshots = snapshots_by_memory(name)
    # Memory that is compressed comes through a pipe, and may then be any snapshot's.
    for memory in sorted(snapshots.keys() & process.open_files() or snapshots):
        for disk in snapshots[memory].iterfind("disks/disk[@snapshot='no']"):
            if disk.get("name") in disks:
                return (f"the snapshot {snapshots[memory].findtext('name')} has memory but not {disk.get('name')}, "
                        "which that memory could ruin. Boot the domain instead, and delete that snapshot")
    return ""
