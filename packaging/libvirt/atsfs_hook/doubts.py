"""Looks for a change of a lost domain's disks that its host died too soon to keep.

libvirt calls no hook for such a change. A disk that was taken away shows in its lease (evidence.py).
One that was added, or that another guest has held since, shows by the stamp in its ticket. If it
is on a volume that a recovery may be unable to search, a daemon has left a note (definitions.py).
"""

import contextlib
import os
from xml.etree.ElementTree import Element

from .commands import can_migrate
from .definitions import FAILED, GIVEN, KEPT, MOVED, OUTDATED, STARTING, inode_of
from .domains import EXPORTS, shared_disks
from .kept_domains import KeptDomain, ask, domains_of, hosts_with_definitions, states_of_hosts
from .mounts import volumes_besides


def disks_on_other_storage(domain: Element, answers: dict[str, dict]) -> list[str]:
    """Those that it writes: files, block devices and network disks alike."""
    only_read = {export.attrib["socket"] for export in domain.iterfind(f"{EXPORTS}[@socket][@read-only='yes']")}
    names = [target.get("dev", "") for disk in domain.iterfind("devices/disk") for source in disk.iterfind("source")
             if disk.find("readonly") is None and disk.get("device") != "cdrom" and source.get("path") not in only_read
             for target in disk.iterfind("target")]
    return [name for name in names if name not in answers]


def stamps_of_lost_files(kept: KeptDomain, answers: dict[str, dict]) -> dict[str, int]:
    """By path, on the domain's own volumes."""
    places = {(answers[disk]["mountpoint"], use.host) for disk, use in kept.evidence().disks.items()
              if disk in answers and use.host}
    if not kept.evidence().disks:
        places = {(answer["mountpoint"], kept.host) for answer in answers.values()}
    return {mountpoint + file["path"]: file["guest"] for mountpoint, host in places
            if host in states_of_hosts(mountpoint)
            for file in ask("ls", mountpoint, f"--lost-by={host}")["files"] if "guest" in file}


def files_on_other_volumes(kept: KeptDomain, answers: dict[str, dict]) -> list[str]:
    """Those that have its guest's stamp. Its host may be alive there, or have another name."""
    stamp, found = kept.evidence().stamp, []
    for mountpoint in volumes_besides({answer["mountpoint"] for answer in answers.values()}):
        try:
            hosts = states_of_hosts(mountpoint)
            for host in [kept.host] if kept.host in hosts else hosts:
                for state in ("holder", "lost-by"):  # in the order in which a takeover changes it
                    files = ask("ls", mountpoint, f"--{state}={host}")["files"]
                    found += [mountpoint + file["path"] for file in files if file.get("guest") == stamp]
        except OSError as error:
            raise OSError(f"its guest may have been given a disk on {mountpoint}, which cannot be searched: {error}. "
                          "Try again, or unmount that volume here") from error
    own = {answer["volume"] for answer in answers.values()}
    return [path for path in found if can_migrate(path)["volume"] not in own]  # a copy of the LUN has all its stamps


def identity_of(path: str) -> tuple[int, int] | str:
    """A bind mount gives a file a second path, with no link."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return status.st_dev, status.st_ino
    return path


def named_files(kept: KeptDomain) -> set[tuple[int, int] | str]:
    """Also logs, extents, and what a block job or a backup was writing."""
    words = [word.strip() for element in kept.domain.iter() for word in (*element.attrib.values(), element.text or "")]
    paths = [*words, *kept.images().values(), *kept.evidence().other_files]
    return {identity_of(path) for path in paths if path.startswith("/")}


def is_anothers(stamp: int, kept: KeptDomain, mountpoint: str, host: str) -> bool:
    """A claim has no stamp, since it is older than its QEMU."""
    if (own := kept.evidence().stamp) is not None:
        return stamp != own
    return any(other.name != kept.name and other.evidence().stamp == stamp
               for other in domains_of(mountpoint, host, (KEPT, OUTDATED)))


def files_of_no_domain(stamps: dict[str, int], answers: dict[str, dict]) -> list[str]:
    """Those that no XML names. It looks at every host's, since recoveries move them."""
    left = {identity_of(path): path for path in stamps}
    passes = 3  # A recovery renames an XML twice, and each time one pass can miss it.
    for mountpoint in passes * sorted({answer["mountpoint"] for answer in answers.values()}):
        for host in hosts_with_definitions(mountpoint):
            for other in domains_of(mountpoint, host, (KEPT, OUTDATED, STARTING, FAILED, MOVED)) if left else ():
                for identity in named_files(other):
                    left.pop(identity, None)
    return sorted(left.values())


def doubt_about(kept: KeptDomain, answers: dict[str, dict]) -> str:
    """Why its XML cannot be shown to be the last, or nothing. `answers` are of its disks on volumes."""
    if elsewhere := disks_on_other_storage(kept.domain, answers):
        return f"{elsewhere[0]} is on other storage, and nothing shows whether its disks were changed"
    evidence, stamps = kept.evidence(), stamps_of_lost_files(kept, answers)
    for disk, image in kept.images().items():
        stamp = stamps.get(os.path.realpath(image))
        if stamp is None or disk not in evidence.disks or disk in shared_disks(kept.domain):
            continue
        if is_anothers(stamp, kept, answers[disk]["mountpoint"], evidence.disks[disk].host):
            return f"{image} was given to another guest"
    held = {identity_of(path): path for path, stamp in stamps.items() if stamp == evidence.stamp}
    if evidence.stamp is not None:
        held |= {identity_of(path): path for path in files_on_other_volumes(kept, answers)}
    if added := held and held.keys() - named_files(kept):
        return f"its guest was given {min(held[each] for each in added)}"
    if evidence.stamp is None:
        own = named_files(kept)
        others = {path: stamp for path, stamp in stamps.items() if identity_of(path) not in own}
        if strays := files_of_no_domain(others, answers):
            return f"its guest may have been given {strays[0]}"
    if inode_of(kept.mountpoint, kept.host, kept.name, GIVEN):
        return "its guest was given a file on another volume"
    return ""
