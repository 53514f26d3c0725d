"""The part of make.py that makes what tests/stored_tenant.py describes."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from lab import Lab
from mounted import opened
from processes import wait_until
from stored_tenant import (BACKUP_DAYS, CLONE_CHANGES, DAYS, LARGE_SIZE, QUOTA, TOTAL_IOPS, WEIGHT, changes,
                           large_pages)


def write(image: Path, writes: dict[int, bytes]) -> None:
    with opened(image) as file:
        for offset, data in writes.items():
            os.pwrite(file, data, offset)
        os.fsync(file)


def sent(lab: Lab, *arguments: object) -> bytes:
    return subprocess.check_output([lab.hosts[0].program, "send", *map(str, arguments)])


def is_packing(lab: Lab) -> bool:
    """Whether h0's journal has records of that which are not yet checkpointed."""
    journal = lab.atsfs("inspect", lab.url, "journal", "h0", "--json").stdout
    return '"open_packed"' in journal or '"shed"' in journal


def wait_until_collected(lab: Lab) -> None:
    def is_due() -> bool:
        return lab.json("inspect", lab.url, "root", "/acme/db")["records"][0]["fields"]["collection_due"]

    wait_until(lambda: not is_due() and not is_packing(lab), "the collector")


def add_other_images(lab: Lab, folder: Path) -> None:
    lab.atsfs("clone", folder / "db@tue", folder / "clone")
    write(folder / "clone", CLONE_CHANGES)
    write(folder / "large", large_pages(2))
    os.truncate(folder / "large", LARGE_SIZE)
    for name in "clone", "large":
        lab.atsfs("snapshot", "create", folder / f"{name}@first")
    write(folder / "large", large_pages())
    for name, base in ("first", []), ("second", ["-i", "first"]):
        subprocess.run([lab.hosts[0].program, "receive", folder / "received"], check=True,
                       input=sent(lab, *base, folder.parent / f"vms/disk@{name}"))


def live_through(lab: Lab, day: str) -> None:
    image = lab.hosts[0].mount / "acme/db"
    write(image, changes(day))
    lab.atsfs("snapshot", "create", f"{image}@{day}")


def fill_until_thursday(lab: Lab, destinations: Sequence[Path]) -> None:
    (folder := lab.hosts[0].mount / "acme").mkdir()
    lab.atsfs("quota", folder, QUOTA)
    lab.atsfs("weight", folder, WEIGHT)
    lab.atsfs("limit", folder, "--total", "--iops", TOTAL_IOPS)
    for day in DAYS[:-1]:
        live_through(lab, day)
        wait_until_collected(lab)
        if day == "tue":
            add_other_images(lab, folder)
        if day in BACKUP_DAYS:
            for destination in destinations:
                lab.atsfs("backup", "run", folder, "--to", destination)
    lab.atsfs("snapshot", "delete", folder / "db@wed")
    wait_until_collected(lab)


def streams(lab: Lab) -> dict[str, bytes]:
    folder = lab.hosts[0].mount / "acme"
    return {"mon": sent(lab, folder / "db@mon"), "tue": sent(lab, "-i", "mon", folder / "db@tue"),
            "clone": sent(lab, "-i", folder / "db@tue", folder / "clone@first")}
