"""What `atsfs move` needs of libvirt, for a domain of this host. Requests are as in backups.py.

A running guest first gets an overlay, so that its image stands still while it is copied. QEMU then
mirrors the overlay into that copy. The guest is paused for both switches, so it writes nothing
while QEMU and libvirt's definition disagree.
"""

import contextlib
import os
import select
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .backups import (answer, board_part, images_of, is_migrating, leave_the_command, other_paths_of, release,
                      running_here, try_lock, virsh, with_files_replaced)
from .definitions import DIRECTORY, KEPT
from .domains import VIRSH, path_of, written_images

SETTLING_SECONDS = 60


def order(*arguments: str, given: bytes = b"") -> str:
    done = subprocess.run([*VIRSH, *arguments], input=given, capture_output=True, env=os.environ | {"LC_ALL": "C"})
    if done.returncode:
        raise OSError(f"virsh {arguments[0]}: {' '.join(done.stderr.decode(errors='replace').split())}")
    return os.fsdecode(done.stdout)


def live_domain(uuid: str) -> Element | None:
    is_running = uuid in order("list", "--uuid")
    return ElementTree.fromstring(order("dumpxml", uuid)) if is_running else None


def lasting_xml(uuid: str) -> str:
    """Empty unless it is defined here."""
    is_defined = uuid in order("list", "--all", "--persistent", "--uuid")
    return order("dumpxml", "--inactive", "--security-info", uuid) if is_defined else ""


def written_by(domain: Element) -> set[str]:
    return {os.path.realpath(image) for image in images_of(domain)}


def disk_with(domain: Element | None, image: str) -> Element | None:
    """None for NVRAM and for an export."""
    disks = [] if domain is None else domain.findall("devices/disk")
    return next((disk for disk in disks if os.path.realpath(path_of(disk.find("source")) or "/") == image), None)


def require_disk(uuid: str, image: str) -> tuple[Element, str]:
    disk = disk_with(live_domain(uuid), image)
    if disk is None:
        raise OSError(f"it no longer runs here on {image}")
    return disk, disk.findall("target")[0].attrib["dev"]


def objection(uuid: str, live: Element | None, image: str) -> str:
    if order("snapshot-list", "--name", uuid).strip():
        return "has snapshots in libvirt, which name its files; delete those first"
    if live is None:
        is_saved = uuid in order("list", "--all", "--with-managed-save", "--uuid")
        return "has saved memory, which names its files; start it first" if is_saved else ""
    if is_migrating(live.findtext("name", "")):
        return "is migrating"
    if image not in written_by(live):
        return ""
    disk = disk_with(live, image)
    if disk is None:
        kind = "NVRAM" if os.path.realpath(written_images(live).get("nvram", "/")) == image else "an exported disk"
        return f"is running, and QEMU cannot mirror {kind}; shut it down first"
    if disk.find("shareable") is not None or disk.find("mirror") is not None:
        return "shares that disk, or has a block job on it"
    return ""


def look(uuid: str, image: str) -> None:
    live, xml = live_domain(uuid), lasting_xml(uuid)
    domain = ElementTree.fromstring(xml) if live is None and xml else live
    if domain is None:
        return answer({"runs": False, "images": [], "objection": "is not defined here; recover or define it first"})
    answer({"runs": live is not None, "images": sorted(written_by(domain)), "objection": objection(uuid, live, image)})


@contextlib.contextmanager
def paused(mountpoint: str, uuid: str) -> Iterator[None]:
    with board_part(mountpoint, "frozen") as directory:
        if virsh("domstate", uuid) != "running\n\n":
            yield
            return
        mark = directory / f"{uuid}.paused"
        while (lock := try_lock(mark, os.O_CREAT)) is None:  # a backup holds it
            time.sleep(0.2)
        try:
            order("suspend", uuid)
            yield
        finally:
            if release(uuid, "paused"):
                mark.unlink()
            os.close(lock)


def divert(mountpoint: str, uuid: str, image: str, overlay: str) -> None:
    leave_the_command()
    _, name = require_disk(uuid, image)
    live, request = live_domain(uuid), Element("domainsnapshot")
    disks = ElementTree.SubElement(request, "disks")
    for target in [] if live is None else live.findall("devices/disk/target"):
        disk = ElementTree.SubElement(disks, "disk", name=target.attrib["dev"], snapshot="no")
        if target.attrib["dev"] == name:
            disk.set("snapshot", "external")
            ElementTree.SubElement(disk, "source", file=overlay)
    with paused(mountpoint, uuid):
        order("snapshot-create", uuid, "/dev/stdin", "--disk-only", "--no-metadata", "--atomic",
              given=ElementTree.tostring(request))
    answer({})


def end_job(uuid: str, overlay: str) -> None:
    disk, name = require_disk(uuid, overlay)
    if disk.find("mirror") is not None:
        order("blockjob", uuid, name, "--abort")


def abort(uuid: str, overlay: str) -> None:
    end_job(uuid, overlay)
    answer({})


def wait_until_mirrored(uuid: str, overlay: str) -> None:
    while (job := require_disk(uuid, overlay)[0].find("mirror")) is None or job.get("ready") != "yes":
        if job is None:
            raise OSError("QEMU's mirror has failed; is the volume full?")
        if select.select([0], [], [], 0.2)[0]:
            raise OSError("the command has ended")


def mirror(mountpoint: str, uuid: str, overlay: str, copy: str) -> None:
    """`copy` has the content of the overlay's backing file."""
    leave_the_command()
    disk, name = require_disk(uuid, overlay)
    kind = disk.findall("backingStore/format")[0].attrib["type"]
    order("blockcopy", uuid, name, "--dest", copy, "--format", kind, "--shallow", "--reuse-external",
          "--transient-job", "--synchronous-writes")
    try:
        wait_until_mirrored(uuid, overlay)
        with paused(mountpoint, uuid):
            order("blockjob", uuid, name, "--pivot")
    except OSError:
        with contextlib.suppress(OSError):
            end_job(uuid, overlay)
        raise
    answer({})


def names_any(domain: Element, paths: list[str]) -> bool:
    return any(os.path.realpath(path) in paths for path in images_of(domain) + other_paths_of(domain))


def is_kept_without(place: list[str], name: str, old: list[str], must_be_kept: bool) -> bool:
    try:
        return not names_any(ElementTree.parse(Path(place[0], DIRECTORY, place[1], name + KEPT)).getroot(), old)
    except (OSError, ElementTree.ParseError):
        return not must_be_kept


def redefine(uuid: str, image: str, overlay: str, copy: str, source: list[str], target: list[str]) -> None:
    """Returns once no definition of this host names the old files. A volume is a mountpoint and our name there."""
    old = [image, overlay]
    if (xml := lasting_xml(uuid)) and image in written_by(ElementTree.fromstring(xml)):
        order("define", "/dev/stdin", given=with_files_replaced(xml, {image: copy}).toxml().encode())
    if (xml := lasting_xml(uuid)) and names_any(ElementTree.fromstring(xml), old):
        raise OSError("its definition still names the old file; edit that, and run this again")
    deadline = time.monotonic() + SETTLING_SECONDS
    while live := [domain for domain in running_here() if domain.findtext("uuid") == uuid]:
        name = live[0].findtext("name", "")
        if is_kept_without(source, name, old, False) and is_kept_without(target, name, old, True):
            break
        if time.monotonic() > deadline:
            raise OSError("its new XML has not been kept on the volumes; run this again")
        time.sleep(0.1)
    answer({})


REQUESTS: dict[str, Any] = {"move-look": look, "move-divert": divert, "move-abort": abort, "move-mirror": mirror,
                            "move-redefine": redefine}
