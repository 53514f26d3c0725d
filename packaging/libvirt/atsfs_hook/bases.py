"""Refuses memory that is older than a backing file. The mark says who wrote each base last.

A guest is resumed with all its files of a volume or with none. So in a migration, a good ticket for
one vouches for the bases there. Nothing keeps writers off those of a saved guest.
"""

import contextlib
import os
from xml.etree.ElementTree import Element

from .commands import ask_about_image, can_migrate
from .domains import EXPORTS, Mark, Process, path_of, written_images
from .reverts import is_a_snapshots_mark

UNTOLD, LOST, UNPROVEN = "", "lost", "unproven"


def read_only_disks(domain: Element) -> list[str]:
    """Not its CD-ROMs, which may be made anew. One on a socket is judged by the ticket in its rings."""
    image_behind = {each.attrib["file"]: each.get("image", "") for each in domain.iterfind(f"{EXPORTS}[@file]")}
    paths = filter(None, map(path_of, domain.iterfind("devices/disk[@device='disk'][readonly]/source")))
    return [image_behind.get(path, path) for path in paths]


def backing_files(domain: Element) -> list[str]:
    """A disk that it only reads counts as one."""
    paths = filter(None, map(path_of, domain.iterfind("devices/disk//backingStore/source")))
    return list(dict.fromkeys([*paths, *read_only_disks(domain)]))


def key_of(answer: dict) -> str:
    return f"{answer['volume']}:{answer['inode']}"


def as_seen_by(guest: dict, earlier: str | None) -> str:
    """`guest` is from the daemon's list. One that has no lease knows only what it knew."""
    if guest.get("written_in") is not None:
        return str(guest["written_in"])
    return earlier or (LOST if guest.get("is_stopped") else UNTOLD)


def objection_to(path: str, answer: dict, mark: Mark | None) -> str:
    if not mark:
        return f"{path}: this guest brings nothing that says how it stood"
    volumes = {*mark.volumes.values(), *(key.partition(":")[0] for key in mark.bases)}
    seen = mark.bases.get(key_of(answer))
    if seen == UNTOLD or answer["volume"] not in volumes:  # then it is a copy
        return ""
    if seen is None:
        return f"{path}: the domain's XML does not say that this is its guest's backing file. Try again"
    if seen == UNPROVEN:
        return f"{path}: this save's XML has been replaced, or it has no stamp, so nothing shows how that file stood"
    present = ask_about_image(answer, "last_ticket")
    if not present:
        return f"{path}: the daemon cannot say who wrote it last. Try again"
    if seen == LOST:
        return f"{path}: its guest lost it in a takeover, and it may have changed since. Try 'atsfs resume' there"
    return "" if seen == str(present.get("written_in", seen)) else f"{path}: it has changed since this guest had it"


def objection_by_times(path: str, domain: Element) -> str:
    """Nobody could write a base while its guest ran. So that guest has seen what is older than its own last write."""
    with contextlib.suppress(OSError, ValueError):
        if os.stat(path).st_mtime_ns < max(os.stat(image).st_mtime_ns for image in written_images(domain).values()):
            return ""
    return f"{path}: it is newer than this guest's disks, and an earlier version's save does not say how it stood"


def with_the_way_on(problem: str, path: str) -> str:
    return (f"{problem}. If you know that the guest's memory fits the image, first run "
            f"'atsfs handoff {path} --here --unchecked' here")


def objection_to_old_bases(domain: Element, process: Process) -> str:
    """For a revert to memory, whose XML has the snapshot's mark. An earlier version's says nothing of bases."""
    mark = Mark.of(domain)
    for path in backing_files(domain) if mark and mark.bases and is_a_snapshots_mark(domain, mark) else ():
        answer = can_migrate(path, "--from-any")
        if answer["volume"] is None:
            return f"{path}: {answer['problem']}"
        is_judged = answer["volume"] and not process.among(answer["guests"] or []).get("has_a_word")
        if is_judged and (problem := objection_to(path, answer, mark)):
            return with_the_way_on(problem, path)
    return ""


def objection_to_bases(domain: Element, mark: Mark | None, process: Process, is_restored: bool) -> str:
    """libvirt names the bases that it has found by itself only once QEMU has started."""
    if not (paths := backing_files(domain)):
        return ""
    vouched_for = {can_migrate(image)["volume"] for image in written_images(domain).values()
                   if not (is_restored and mark)}
    is_older = mark and not mark.needs_a_stamp and not mark.bases  # an earlier version's notes none
    if is_older and not is_restored:
        paths = [path for path in paths if path not in read_only_disks(domain)]
    for path in paths:
        answer = can_migrate(path, "--from-any")
        if answer["volume"] is None:
            return f"{path}: {answer['problem']}"
        if answer["volume"] in ("", *vouched_for) or process.among(answer["guests"] or []).get("needs_no_ticket"):
            continue
        problem = objection_by_times(path, domain) if is_older and is_restored else objection_to(path, answer, mark)
        if problem:
            return with_the_way_on(problem, path)
    return ""
