"""Finds the mark that was saved with a domain's memory.

`virsh restore --xml` shows the hook that XML instead, whose tickets may be a later guest's. libvirt
does not name the file, but by then it has it open, or its helper for --bypass-cache has. Of a sparse
save it has read nothing through that descriptor.

`virsh save-image-define` replaces the save's own XML, but its header goes on showing how long the
first was. A mark's length follows from its tickets, so it fits no other save, but for one in 4,096.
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
HEADER = struct.Struct("=16s4xI68x")  # the magic, and the length of the XML, a cookie and room for changes
ROOM = 64 * 1024


class Save(NamedTuple):
    mark: Mark | None
    is_anothers: bool = False  # that mark was not saved with this memory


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


def judge(domain: Element, xml: bytes, spare_bytes: int) -> Save:
    """An XML that has been edited passes if its mark says how long the rest was. An earlier version's does not."""
    mark = Mark.of(domain)
    if not mark or spare_bytes == ROOM:
        return Save(mark)
    first_length = len(xml.rstrip()) + spare_bytes - ROOM
    return Save(mark, mark.length != first_length - length_of_mark(mark))


def save_in(path: Path, uuid: str | None) -> Save | None:
    with contextlib.suppress(OSError, struct.error, ElementTree.ParseError), path.open("rb") as file:
        magic, length = HEADER.unpack(file.read(HEADER.size))
        if magic == MAGIC:
            used = file.read(length).rstrip(b"\0")
            xml = used.partition(b"\0")[0]
            if (domain := ElementTree.fromstring(xml)).findtext("uuid") == uuid:
                return judge(domain, xml, length - len(used) - 1)
    return None


def find_save(uuid: str | None) -> Save:
    """It has no mark if no save of that domain is open, or two that differ are."""
    saves = [save for path in files_being_read() if (save := save_in(path, uuid))]
    return saves[0] if saves and saves.count(saves[0]) == len(saves) else Save(None)
