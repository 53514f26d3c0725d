"""Finds the mark that was saved with a domain's memory.

`virsh restore --xml` shows the hook that XML instead, whose tickets may be a later guest's. libvirt
does not name the file, but by then it has it open, or its helper for --bypass-cache has. Of a sparse
save it has read nothing through that descriptor.

`virsh save-image-define` replaces the save's own XML, and keeps its header. So a new save gets a stamp
of its mark there, in bytes that libvirt does not use. One that has none still shows how long its first XML
was. A mark's length follows from its tickets, so it fits no other save, but for one in 4,096.
"""

import contextlib
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .domains import Mark

MAGIC = b"LibvirtQemudSave"
HEADER = struct.Struct("=16s4xI52x16s")  # the magic; the length of the XML, a cookie and room for changes; the stamp
TAG = b"atsf"
FRESH_SECONDS = 60
ROOM = 64 * 1024
LONGEST = 16 << 20  # more than libvirt allows; a guest's disk may begin with any header


class Save(NamedTuple):
    mark: Mark | None
    is_anothers: bool = False  # that mark was not saved with this memory
    has_room_for_a_stamp: bool = False


def length_of_mark(mark: Mark | None) -> int:
    """Only of its values, since an editor may change its prefix and its quotes."""
    return sum(map(len, (mark.text(), *mark.attributes().values()))) if mark else 0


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


def judge(domain: Element, xml: bytes, spare_bytes: int, stamp: bytes) -> Save:
    """With no stamp, an edited XML passes if its mark says how long the rest was. An earlier version's does not."""
    mark = Mark.of(domain)
    if mark and stamp.startswith(TAG):
        return Save(mark, stamp != stamp_of(mark))
    if not mark or spare_bytes == ROOM:
        return Save(mark, has_room_for_a_stamp=not any(stamp))
    first_length = len(xml.rstrip()) + spare_bytes - ROOM
    return Save(mark, mark.length != first_length - length_of_mark(mark))


def save_in(path: Path, uuid: str | None) -> Save | None:
    with contextlib.suppress(OSError, struct.error, ElementTree.ParseError), path.open("rb") as file:
        magic, length, stamp = HEADER.unpack(file.read(HEADER.size))
        if magic == MAGIC:
            used = file.read(min(length, LONGEST)).rstrip(b"\0")
            xml = used.partition(b"\0")[0]
            if (domain := ElementTree.fromstring(xml)).findtext("uuid") == uuid:
                return judge(domain, xml, length - len(used) - 1, stamp)
    return None


def stamp_new_save(note: Path, uuid: str | None) -> None:
    """For `stopped`, which comes after libvirt has finished the header, and before `virsh save` returns.
    The note is the daemon's: see src/guest/plugged_disks.h. An old file is a snapshot's, and is left alone."""
    paths = []
    with contextlib.suppress(FileNotFoundError):
        paths = [Path(os.fsdecode(each)) for each in note.read_bytes().split(b"\0")[:-1]]
        note.unlink()
    for path in paths:
        with contextlib.suppress(OSError):
            is_fresh = path.is_file() and path.stat().st_mtime > time.time() - FRESH_SECONDS
            if is_fresh and (save := save_in(path, uuid)) and save.mark and save.has_room_for_a_stamp:
                with os.fdopen(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | os.O_DSYNC), "wb", buffering=0) as file:
                    file.seek(HEADER.size - len(stamp_of(save.mark)))
                    file.write(stamp_of(save.mark))


def find_save(uuid: str | None) -> Save:
    """It has no mark if no save of that domain is open, or two that differ are."""
    saves = [Save(*save[:2]) for path in files_being_read() if (save := save_in(path, uuid))]
    return saves[0] if saves and saves.count(saves[0]) == len(saves) else Save(None)
