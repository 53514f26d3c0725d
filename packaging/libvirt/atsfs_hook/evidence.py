"""Ties a kept XML to its disks, and judges by their leases whether it is still the domain's last.

The evidence is a comment at the XML's end, so both are replaced in one step and libvirt ignores it.
journal/restarting-domains.md has the table that judge_disk() follows.
"""

import json
from collections.abc import Sequence
from typing import NamedTuple

OPENING, CLOSING = b"\n<!-- atsfs ", b" -->\n"
# What a disk says. WAITING is like LOST if the domain's host has died, which no lease shows.
LOST, WAITING, SILENT, CHANGED = "lost", "waiting", "silent", "changed"


class Use(NamedTuple):
    """How a domain stood to one disk. The default is for an XML with no evidence."""

    host: str = ""  # where it runs or is being started, by its name on that disk's volume
    inode: int | None = None
    has_held: bool = True
    ticket: str | None = None  # with which it has arrived, if it has yet to hold the disk
    tenure: int | None = None  # the disk's last, when a recovery found the XML current


class Evidence(NamedTuple):
    boot: str  # of its host's kernel
    disks: dict[str, Use]
    stamp: int | None = None  # of its QEMU, once a daemon has put that in a ticket
    other_files: Sequence[str] = ()  # that its QEMU was known to use

    @staticmethod
    def of(xml: bytes) -> "Evidence":
        _, found, text = xml.rpartition(OPENING)
        if not found or not text.endswith(CLOSING):
            return Evidence("", {})
        boot, disks, *more = json.loads(text.removesuffix(CLOSING))
        return Evidence(boot, {disk: Use(*use) for disk, use in disks.items()}, *more[:2])

    def added_to(self, xml: bytes) -> bytes:
        text = json.dumps(self).replace("-", r"\u002d")  # a comment cannot have two in a row
        return without_evidence(xml) + OPENING + text.encode() + CLOSING


def without_evidence(xml: bytes) -> bytes:
    return xml.rpartition(OPENING)[0] if xml.endswith(CLOSING) else xml


def stamp_of(guest: dict) -> int | None:
    """As in src/lease/ticket_stamp.h. A ticket that it has brought, or an older daemon's, has none."""
    if not guest.get("ticket"):
        return None
    stamp = (guest["birth"] * 4099 + guest["process"]) % 2**24
    return stamp if (int(guest["ticket"], 16) >> 39) % 2**24 == stamp else None


def this_boot() -> str:
    with open("/proc/sys/kernel/random/boot_id") as file:
        return file.read().strip()


def judge_disk(use: Use, lease: dict, hosts: set[str], is_shared: bool) -> str:
    """`lease` is need_writer's answer, with the inode. `hosts` are those where the XML may have run."""
    if use.inode not in (None, lease["inode"]):
        return CHANGED
    if lease["holder"]:
        return WAITING if is_shared else CHANGED
    was_theirs = lease["last_holder"] in hosts
    if use.tenure == lease["tenure"] or (was_theirs and lease["is_lost"]):
        return LOST
    if use.ticket and use.ticket == lease["ticket"]:
        return WAITING
    if is_shared and not was_theirs:
        return SILENT
    return CHANGED if use.has_held or use.ticket else SILENT
