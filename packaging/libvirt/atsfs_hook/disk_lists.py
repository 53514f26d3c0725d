"""Lists each domain's disks for the daemons, which then ask no ticket for one that is plugged in.

src/guest/plugged_disks.h has the format.
"""

import json
from collections.abc import Iterable
from pathlib import Path

from .domains import Process

LISTS = Path("/run/atsfs/domains")


def list_of(process: Process) -> Path:
    return LISTS / (f"{process.birth}" if process.is_birth_unique else f"{process.birth}-{process.id}")


def records_of(process: Process) -> Path:
    return list_of(process).with_suffix(".records")


def replace(path: Path, content: object) -> None:
    LISTS.parent.mkdir(mode=0o711, exist_ok=True)
    LISTS.mkdir(mode=0o700, exist_ok=True)
    draft = path.with_name(f"{path.name}.draft")
    draft.write_text(json.dumps(content))
    draft.rename(path)


def write_records(process: Process, name: str, answers: Iterable[dict]) -> None:
    """Says where the domain's XML is kept, and so comes before that is."""
    places = {answer["control_socket"]: answer for answer in answers if answer["volume"]}
    replace(records_of(process), [{"control_socket": socket, "mountpoint": answer["mountpoint"],
                                   "host": answer["host"], "name": name} for socket, answer in places.items()])


def write_list(process: Process, answers: Iterable[dict] | None) -> None:
    """`answers` are can_migrate()'s. Unless every disk is known, the list excuses none."""
    paths: dict[str, list[str]] = {}
    is_whole = answers is not None
    for answer in answers or ():
        if answer["volume"] and answer["path"]:
            paths.setdefault(answer["volume"], []).append(answer["path"])
        elif answer["volume"] != "":
            is_whole = False
    replace(list_of(process), paths if is_whole else None)
