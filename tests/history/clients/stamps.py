"""Sectors that say which file and offset they belong to, and which write put them there.

A sector is the unit because a write may tear between sectors. The stamp fills the whole sector.
"""

import struct

SECTOR = 512
MAGIC = b"history."
STAMP = struct.Struct("<8sQQQ")
COPIES = SECTOR // STAMP.size
ZEROS = 0
ZERO_SECTOR = bytes(SECTOR)


def stamped(file, write, offset, length):
    return b"".join(
        [
            STAMP.pack(MAGIC, file, write, at) * COPIES
            for at in range(offset, offset + length, SECTOR)
        ]
    )


def file_of(data):
    """The file that the first sector claims to belong to."""
    return STAMP.unpack_from(data)[1] if data.startswith(MAGIC) and len(data) >= SECTOR else 0


def identify(sector, file, offset):
    """ZEROS, the id of a write to this very place, or words for bytes that do not belong here."""
    if sector == ZERO_SECTOR:
        return ZEROS
    if not sector.startswith(MAGIC) or sector != sector[: STAMP.size] * COPIES:
        return f"garbage that starts {sector[:16].hex()}"
    _, its_file, write, its_offset = STAMP.unpack_from(sector)
    if its_file != file:
        return f"bytes of file {its_file:x}, write {write:x}"
    if its_offset != offset:
        return f"bytes from {its_offset - offset:+} bytes away, write {write:x}"
    return write


def describe(data, file, offset):
    """What a read returned, as runs of [bytes, what identify() says]."""
    if data == bytes(len(data)):
        return [[len(data), ZEROS]] if data else []
    runs = []
    for at in range(0, len(data), SECTOR):
        sector = data[at : at + SECTOR]
        content = identify(sector, file, offset + at)
        if runs and runs[-1][1] == content:
            runs[-1][0] += len(sector)
        else:
            runs.append([len(sector), content])
    return runs
