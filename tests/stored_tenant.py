"""What the stored volumes, streams and backups of 0.4 hold in /acme, where its new features are in use.

- `db` has a snapshot for each of KEPT_DAYS, and their changes are packed. That of Wednesday has been deleted.
- `clone` is a clone of `db@tue`, and has CLONE, as has its snapshot `first`.
- `large` is nearly all holes. Its snapshot `first` has the first two of LARGE_PAGES, and it has all.
- `received` has received both snapshots of /vms/disk, which changed its size.

All were backed up on each of BACKUP_DAYS, to a directory and to a volume."""

import os
from pathlib import Path

from stored_volumes import FOLDER, MIB

PAGE, BLOCKS = 4096, 24
DAYS = ["mon", "tue", "wed", "thu", "fri"]
KEPT_DAYS = [day for day in DAYS if day != "wed"]
BACKUP_DAYS = ["tue", "thu"]
QUOTA, WEIGHT, TOTAL_IOPS = 900 * MIB, 3, 20000
LARGE_SIZE = 100 << 30
LARGE_PAGES = [0, 30 << 30, (30 << 30) + PAGE, LARGE_SIZE - PAGE]
BACKUP_DIRECTORY, BACKUP_VOLUME = FOLDER / "0.4-backups.tar.xz", "0.4-backup-volume"


def page(label: str) -> bytes:
    return label.ljust(16).encode() * (PAGE // 16)


def changes(day: str) -> dict[int, bytes]:
    """Monday fills each block. Each later day has one page of its own there, and one that the next overwrites."""
    number = DAYS.index(day)
    pages = 2 if number else MIB // PAGE
    return {block * MIB + number * PAGE: page(f"{day} {block}") * pages for block in range(BLOCKS)}


def changed(content: bytes, writes: dict[int, bytes]) -> bytes:
    result = bytearray(content)
    for offset, data in writes.items():
        result[offset:offset + len(data)] = data
    return bytes(result)


def db_on(day: str) -> bytes:
    number = DAYS.index(day)
    return changed(db_on(DAYS[number - 1]) if number else b"", changes(day))


CLONE_CHANGES = {5 * MIB + PAGE: page("clone"), BLOCKS * MIB: b"its own end"}
CLONE = changed(db_on("tue"), CLONE_CHANGES)


def large_pages(count: int = len(LARGE_PAGES)) -> dict[int, bytes]:
    return {offset: page(str(offset)) for offset in LARGE_PAGES[:count]}


def pages_with_data(path: Path) -> dict[int, bytes]:
    """Those that are not all zeros. It skips the holes."""
    found, offset = {}, 0
    with open(path, "rb", buffering=0) as file:
        while offset < path.stat().st_size:
            try:
                offset = file.seek(offset, os.SEEK_DATA)
            except OSError:
                break
            if any(data := file.read(PAGE)):
                found[offset] = data
            offset += PAGE
    return found
