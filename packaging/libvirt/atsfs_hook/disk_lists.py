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


def write_list(process: Process, answers: Iterable[dict] | None) -> None:
    """`answers` are can_migrate()'s. Unless every disk is known, the list excuses none."""
    paths: dict[str, list[str]] = {}
    is_whole = answers is not None
    for answer in answers or ():
        if answer["volume"] and answer["path"]:
            paths.setdefault(answer["volume"], []).append(answer["path"])
        elif answer["volume"] != "":
            is_whole = False
    LISTS.parent.mkdir(mode=0o711, exist_ok=True)
    LISTS.mkdir(mode=0o700, exist_ok=True)
    draft = list_of(process).with_suffix(".draft")
    draft.write_text(json.dumps(paths if is_whole else None))
    draft.rename(list_of(process))
