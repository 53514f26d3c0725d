"""What `atsfs move` needs of libvirt, for a domain of this host. Requests are as in backups.py.

A running guest first gets an overlay, so that its image stands still while it is copied. QEMU then
mirrors the overlay into that copy. The guest is paused for both switches, so it writes nothing
until libvirt's definition, and the XML that is kept on the volumes, name its new disk.
"""

import contextlib
import os
import select
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .backups import (answer, board_part, images_of, is_migrating, leave_the_command, other_paths_of, release,
                      try_lock, virsh, with_files_replaced)
from .commands import can_migrate
from .definitions import DIRECTORY, KEPT, outdate_unless_of
from .domains import VIRSH, path_of, written_images

Place = tuple[str, str]  # a mountpoint, and this host's name there

NOT_KEPT = "its new XML has not been kept on the volumes; restart libvirtd, and run this again"
SETTLING_SECONDS = 20
MIRRORED = "trusted.atsfs.mirror"  # on a copy that nothing but a mirror has written, and that may be made anew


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
    if order("snapshot-list", "--name", uuid).strip() or (virsh("checkpoint-list", "--name", uuid) or "").strip():
        return "has snapshots or checkpoints in libvirt, which name its files; delete those first"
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
    if any(disk.find(f".//{part}") is not None for part in ("encryption", "slices", "dataStore")):
        return "is running, and that disk is encrypted, or has slices or a data file; shut it down first"
    if disk.findall("driver")[0].get("type") not in ("raw", "qcow2"):
        return "is running, and that disk is neither raw nor qcow2; shut it down first"
    if disk.find("shareable") is not None or disk.find("mirror") is not None:
        return "shares that disk, or has a block job on it"
    return ""


def look(uuid: str, image: str) -> None:
    live, xml = live_domain(uuid), lasting_xml(uuid)
    domain = ElementTree.fromstring(xml) if live is None and xml else live
    if domain is None:
        return answer({"runs": False, "images": [], "objection": "is not defined here; recover or define it first"})
    answer({"runs": live is not None, "images": sorted(written_by(domain)), "objection": objection(uuid, live, image)})


def places_of(images: Iterable[str]) -> set[Place]:
    return {(known["mountpoint"], known["host"]) for known in map(can_migrate, images) if known["volume"]}


def kept_disks(place: Place, name: str) -> dict[str, str] | None:
    try:
        return written_images(ElementTree.parse(Path(place[0], DIRECTORY, place[1], name + KEPT)).getroot())
    except (FileNotFoundError, ElementTree.ParseError):
        return None


def wait_until_kept(uuid: str, former_places: set[Place]) -> bool:
    """If the follower is late, the old XML is marked as outdated, so that no recovery boots it."""
    if (domain := live_domain(uuid)) is None:
        return True
    name, disks = domain.findtext("name", ""), written_images(domain)
    places, deadline = places_of(disks.values()), time.monotonic() + SETTLING_SECONDS
    while time.monotonic() < deadline:
        if all(kept_disks(place, name) == disks for place in places) and all(
                kept_disks(place, name) in (disks, None) for place in former_places):
            return True
        time.sleep(0.02)
    for place in places | former_places:
        outdate_unless_of(*place, name, disks)
    return False


@contextlib.contextmanager
def switching(mountpoint: str, uuid: str, image: str) -> Iterator[None]:
    """The guest is paused while it leaves `image`, and until that has been written down."""
    former_places = places_of([image])
    with board_part(mountpoint, "frozen") as directory:
        mark = directory / f"{uuid}.paused"
        while (lock := try_lock(mark, os.O_CREAT)) is None:  # a backup holds it
            time.sleep(0.2)
        was_running = virsh("domstate", uuid) != "paused\n\n"
        try:
            if was_running:
                order("suspend", uuid)
            yield
            is_kept = wait_until_kept(uuid, former_places)
        finally:
            if not was_running or release(uuid, "paused"):
                mark.unlink()
            os.close(lock)
    if not is_kept:
        raise OSError(NOT_KEPT)


def make_overlay(overlay: str, image: str, kind: str, size: int) -> None:
    """With a subcluster for each sector, QEMU widens no zeroing: see journal/bugs/qemu-widens-a-zeroing.md."""
    os.close(os.open(overlay, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))
    if subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-o", "cluster_size=16k,extended_l2=on",
                       "-u", "-b", image, "-F", kind, overlay, str(size)]).returncode:
        os.unlink(overlay)
        raise OSError(f"cannot create {overlay}; is the volume full?")


def capacity_of(uuid: str, disk_name: str) -> int:
    return int(order("domblkinfo", uuid, disk_name).split()[1])


def divert(mountpoint: str, uuid: str, image: str, overlay: str) -> None:
    leave_the_command()
    moving, name = require_disk(uuid, image)
    live, request = live_domain(uuid), Element("domainsnapshot")
    disks = ElementTree.SubElement(request, "disks")
    for target in [] if live is None else live.findall("devices/disk/target"):
        disk = ElementTree.SubElement(disks, "disk", name=target.attrib["dev"], snapshot="no")
        if target.attrib["dev"] == name:
            disk.set("snapshot", "external")
            ElementTree.SubElement(disk, "source", file=overlay)
    with switching(mountpoint, uuid, image):
        make_overlay(overlay, image, moving.findall("driver")[0].attrib["type"], capacity_of(uuid, name))
        # If this fails the overlay stays, since QEMU may have it all the same.
        order("snapshot-create", uuid, "/dev/stdin", "--disk-only", "--no-metadata", "--atomic",
              "--reuse-external", given=ElementTree.tostring(request))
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


def size_of(image: str, kind: str) -> int:
    with open(image, "rb") as file:
        return int.from_bytes(file.read(32)[24:], "big") if kind == "qcow2" else os.fstat(file.fileno()).st_size


def mirror(mountpoint: str, uuid: str, overlay: str, copy: str) -> None:
    """`copy` has the content of the overlay's backing file."""
    leave_the_command()
    disk, name = require_disk(uuid, overlay)
    kind = disk.findall("backingStore/format")[0].attrib["type"]
    size = capacity_of(uuid, name)
    if size != size_of(copy, kind):  # the disk has been resized since it got the overlay
        if subprocess.run(["qemu-img", "resize", "-q", "--shrink", "-f", kind, copy, str(size)]).returncode:
            raise OSError(f"cannot resize {copy}")
    order("blockcopy", uuid, name, "--dest", copy, "--format", kind, "--shallow", "--reuse-external",
          "--transient-job", "--synchronous-writes")
    note = os.getxattr(copy, MIRRORED)
    try:
        wait_until_mirrored(uuid, overlay)
        with switching(mountpoint, uuid, overlay):
            os.removexattr(copy, MIRRORED)
            order("blockjob", uuid, name, "--pivot")
    except OSError:
        with contextlib.suppress(OSError):
            end_job(uuid, overlay)
            require_disk(uuid, overlay)  # so the guest has never had the copy
            os.setxattr(copy, MIRRORED, note)
        raise
    answer({})


def names_any(domain: Element, paths: list[str]) -> bool:
    return any(os.path.realpath(path) in paths for path in images_of(domain) + other_paths_of(domain))


def redefine(uuid: str, image: str, overlay: str, copy: str) -> None:
    """Returns once no definition of this host names the old files."""
    leave_the_command()
    old = [image, overlay]
    if (xml := lasting_xml(uuid)) and image in written_by(ElementTree.fromstring(xml)):
        order("define", "/dev/stdin", given=with_files_replaced(xml, {image: copy}).toxml().encode())
        # If the command has been killed, nothing has kept the guest from starting on the old file.
        if (started := live_domain(uuid)) is not None and image in written_by(started):
            order("define", "/dev/stdin", given=os.fsencode(xml))
    if (xml := lasting_xml(uuid)) and names_any(ElementTree.fromstring(xml), old):
        raise OSError("its definition still names the old file; edit that, and run this again")
    if not wait_until_kept(uuid, places_of([image])):
        raise OSError(NOT_KEPT)
    answer({})


REQUESTS: dict[str, Any] = {"move-look": look, "move-divert": divert, "move-abort": abort, "move-mirror": mirror,
                            "move-redefine": redefine}
