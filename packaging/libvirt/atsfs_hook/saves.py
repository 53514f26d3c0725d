"""Finds the mark that was saved with a domain's memory.

`virsh restore --xml` shows the hook that XML instead, whose tickets may be a later guest's. libvirt
does not name the file, but by then it has it open, or its helper for --bypass-cache has.
"""

import contextlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .domains import Mark

MAGIC = b"LibvirtQemudSave"
HEADER = struct.Struct("=16s4xI68x")  # the magic, and the length of the XML and its padding


def files_being_read() -> Iterator[Path]:
    libvirtd = Path(f"/proc/{os.getppid()}")
    descriptors = [(libvirtd, each.name) for each in (libvirtd / "fd").iterdir()]
    for thread in (libvirtd / "task").iterdir():
        with contextlib.suppress(OSError):
            descriptors += [(Path("/proc", child), "0") for child in (thread / "children").read_text().split()]
    for process, number in descriptors:
        with contextlib.suppress(OSError):
            _, position, _, flags, *_ = (process / "fdinfo" / number).read_text().split()
            path, is_read = process / "fd" / number, int(position) and int(flags, 8) & os.O_ACCMODE == os.O_RDONLY
            if is_read and (path.is_file() or path.is_block_device()):
                yield path


def domain_in(path: Path) -> Element | None:
    with contextlib.suppress(OSError, struct.error, ElementTree.ParseError), path.open("rb") as file:
        magic, length = HEADER.unpack(file.read(HEADER.size))
        if magic == MAGIC:
            return ElementTree.fromstring(file.read(length).partition(b"\0")[0])
    return None


def saved_mark(uuid: str | None) -> Mark | None:
    """None too if no save of that domain is open, or two that differ are."""
    domains = [domain for path in files_being_read() if (domain := domain_in(path)) is not None]
    marks = [Mark.of(domain) for domain in domains if domain.findtext("uuid") == uuid]
    return marks[0] if marks and marks.count(marks[0]) == len(marks) else None
