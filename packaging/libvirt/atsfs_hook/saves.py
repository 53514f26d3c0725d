"""Finds the mark that was saved with a domain's memory.

`virsh restore --xml` shows the hook that XML instead, whose tickets may be a later guest's. libvirt
does not name the file, but by then it has it open, or its helper for --bypass-cache has. Of a sparse
save it has read nothing through that descriptor.

`virsh save-image-define` replaces the save's own XML, and keeps its header. So each save gets a stamp
of its mark there, in bytes that libvirt does not use, and a mark counts only with its own stamp. An
earlier version's has none. It counts if its XML is as long as the header says that the first one was.
"""

import contextlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .domains import Mark

MAGIC = b"LibvirtQemudSave"
HEADER = struct.Struct("=16s4xI52x16s")  # the magic; the length of the XML, a cookie and room for changes; the stamp
TAG = b"atsf"
ROOM = 64 * 1024
ANOTHERS_XML = "this save's XML has been replaced, and does not show that it came from 'virsh save-image-dumpxml'"
UNSTAMPED = "this save has no stamp that shows its XML to be its own, as when root cannot write the file"
LONGEST = 16 << 20  # more than libvirt allows; a guest's disk may begin with any header


class Save(NamedTuple):
    mark: Mark | None
    doubt: str = ""  # why that mark may not have been saved with this memory
    awaits_its_stamp: bool = False


def files_being_read() -> Iterator[Path]:
    libvirtd = Path(f"/proc/{os.getppid()}")
    descriptors = [(libvirtd, each.name) for each in (libvirtd / "fd").iterdir()]
    for thread in (libvirtd / "task").iterdir():
        with contextlib.suppress(OSError):
            descriptors += [(Path("/proc", child), "0") for child in (thread / "children").read_text().split()]
    for process, number in descriptors:
        with contextlib.suppress(OSError):
            _, _, _, flags, *_ = (process / "fdinfo" / number).read_text().split()
            path, is_read = process / "fd" / number, int(flags, 8) & os.O_ACCMODE == os.O_RDONLY
            if is_read and (path.is_file() or path.is_block_device()):
                yield path


def stamp_of(mark: Mark) -> bytes:
    return TAG + mark.digest()[:12]


def judge(domain: Element, spare_bytes: int, stamp: bytes) -> Save:
    mark = Mark.of(domain)
    if not mark:
        return Save(None)
    if stamp.startswith(TAG):
        return Save(mark, "" if stamp == stamp_of(mark) else ANOTHERS_XML)
    if spare_bytes != ROOM:
        return Save(mark, ANOTHERS_XML)
    return Save(mark, UNSTAMPED if mark.needs_a_stamp else "", not any(stamp))


def save_in(path: Path, uuid: str | None) -> Save | None:
    with contextlib.suppress(OSError, struct.error, ElementTree.ParseError), path.open("rb") as file:
        magic, length, stamp = HEADER.unpack(file.read(HEADER.size))
        if magic == MAGIC:
            used = file.read(min(length, LONGEST)).rstrip(b"\0")
            xml = used.partition(b"\0")[0]
            if (domain := ElementTree.fromstring(xml)).findtext("uuid") == uuid:
                return judge(domain, length - len(used) - 1, stamp)
    return None


def stamp_new_saves(note: Path, uuid: str | None, done: set[int]) -> None:
    """The note is the daemon's, and only grows: see src/guest/plugged_disks.h. `done` has the places in it that have
    led to a finished save.

    A save is stamped at `stopped`, before `virsh save` returns. A snapshot's memory is stamped by the follower, before
    it marks the domain anew. So no later XML exists by then."""
    latest = {}
    with contextlib.suppress(FileNotFoundError):
        latest = {Path(os.fsdecode(each)): place for place, each in enumerate(note.read_bytes().split(b"\0")[:-1])}
    for path, place in latest.items():
        with contextlib.suppress(OSError):
            if place not in done and (path.is_file() or path.is_block_device()) and (save := save_in(path, uuid)):
                if save.mark and save.awaits_its_stamp:
                    write_stamp(path, save.mark)
                done.add(place)


def write_stamp(path: Path, mark: Mark) -> None:
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | os.O_DSYNC), "wb", buffering=0) as file:
        file.seek(HEADER.size - len(stamp_of(mark)))
        file.write(stamp_of(mark))


def find_save(uuid: str | None) -> Save:
    """It has no mark if no save of that domain is open, or two that differ are."""
    saves = [Save(*save[:2]) for path in files_being_read() if (save := save_in(path, uuid))]
    return saves[0] if saves and saves.count(saves[0]) == len(saves) else Save(None)
