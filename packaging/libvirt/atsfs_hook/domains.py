"""What libvirt says of a domain: its disks, its mark and its process."""

import contextlib
import hashlib
import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

EXPORTS = "metadata/{urn:atsfs:libvirt}exports/{urn:atsfs:libvirt}export"
# libvirt keeps only one element of each namespace.
MARK_NAMESPACE = "urn:atsfs:libvirt:hosts"
# With this element a dead host's domain runs again within a minute. It is off because it boots a
# guest unasked, and has a silent host taken over after the grace. See journal/restarting-domains.md.
RESTART = "metadata/{urn:atsfs:libvirt:restart}restart"
VIRSH = ["virsh", "--connect", "qemu:///system"]
RUNNING = Path("/run/libvirt/qemu")


@dataclass
class Mark:
    """A running domain's <atsfs:hosts>, which libvirt copies into migrations and save files."""

    # The name of the domain's host on each volume that it writes to.
    hosts: dict[str, str] = field(default_factory=dict)
    # The volume of each disk, which is "" on other storage, and the ticket of each that has one.
    volumes: dict[str, str] = field(default_factory=dict)
    tickets: dict[str, str] = field(default_factory=dict)
    bases: dict[str, str] = field(default_factory=dict)  # see bases.py
    needs_a_stamp: bool = True  # not if its hook or a daemon is an earlier version's: see saves.py

    @staticmethod
    def of(domain: Element) -> "Mark | None":
        element = domain.find(f"metadata/{{{MARK_NAMESPACE}}}hosts")
        if element is None:
            return None
        texts = element.text, *map(element.get, ("volumes", "tickets", "bases"))
        hosts, volumes, tickets, bases = (json.loads(text or "{}") for text in texts)
        return Mark(hosts, volumes, tickets, bases, "stamped" in element.attrib)

    def add(self, disk: str, answer: dict, ticket: str | None) -> None:
        """`answer` is can_migrate()'s. A disk that is out of reach stays out, and so cannot arrive."""
        if answer["volume"] is not None:
            self.volumes[disk] = answer["volume"]
        if answer["volume"]:
            self.hosts[answer["volume"]] = answer["host"]
        if ticket:
            self.tickets[disk] = ticket

    def digest(self) -> bytes:
        """Of what it vouches for."""
        return hashlib.sha256(json.dumps([self.tickets, self.bases], sort_keys=True).encode()).digest()

    def attributes(self) -> dict[str, str]:
        values = {name: json.dumps(getattr(self, name)) for name in ("volumes", "tickets", "bases")}
        return values | ({"stamped": "yes"} if self.needs_a_stamp else {})

    def text(self) -> str:
        return json.dumps(self.hosts)


def read_status(name: str) -> Element | None:
    """libvirt's record of a running domain, which has the domain's XML in it."""
    try:
        return ElementTree.parse(RUNNING / f"{name}.xml").getroot()
    except (OSError, ElementTree.ParseError):
        return None


def running_names() -> list[str]:
    return [path.stem for path in RUNNING.glob("*.xml")]


def path_of(source: Element | None) -> str | None:
    """None unless it is a file. A hook that asked libvirt about a pool would deadlock."""
    if source is None:
        return None
    if not source.get("pool"):
        return source.get("file")
    try:
        pool = ElementTree.parse(f"/run/libvirt/storage/{source.get('pool')}.xml")
    except (OSError, ElementTree.ParseError):
        return None
    directory = pool.findtext("pool[@type='dir']/target/path")
    return directory and f"{directory}/{source.get('volume')}"


def written_images(domain: Element) -> dict[str, str]:
    """Each image's own path, which is all that atsfs's commands know, by a name of its disk that no
    migration changes."""
    image_behind = {os.path.normpath(export.attrib["file"]): export.get("image", "")
                    for export in domain.iterfind(f"{EXPORTS}[@file]")}
    paths = {"nvram": path_of(domain.find("os/nvram/source")) or domain.findtext("os/nvram", "").strip()}
    disk_at = {}  # of each socket
    for disk in domain.iterfind("devices/disk"):
        source, target = disk.find("source"), disk.find("target")
        if source is not None and target is not None and disk.find("readonly") is None:
            name = disk_at[source.get("path")] = target.get("dev", "")
            paths[name] = path_of(source) or ""
            paths[f"{name} data"] = path_of(source.find("dataStore/source")) or ""
    images = {name: image_behind.get(os.path.normpath(path), path) for name, path in paths.items() if path}
    for export in domain.iterfind(f"{EXPORTS}[@socket][@image]"):
        if export.get("read-only") != "yes":
            images[disk_at.get(export.get("socket"), export.attrib["image"])] = export.attrib["image"]
    return images


def socket_images(domain: Element) -> set[str]:
    return {export.attrib["image"] for export in domain.iterfind(f"{EXPORTS}[@socket][@image]")}


def shared_disks(domain: Element) -> set[str | None]:
    return {target.get("dev") for target in domain.iterfind("devices/disk[shareable]/target")}


def used_images(domain: Element) -> list[str]:
    """Also those that it only reads: backing images, CD-ROMs and firmware."""
    paths = [*written_images(domain).values(), *map(path_of, domain.iterfind("devices/disk//source")),
             *(export.get("image") for export in domain.iterfind(EXPORTS)), domain.findtext("os/loader")]
    return list(dict.fromkeys(filter(None, paths)))


def is_arriving(status: Element) -> bool:
    return status.find("job[@async='migration in']") is not None or status.get("reason") == "starting up"


def pidfd_number(process: int) -> int:
    pidfd = os.pidfd_open(process)
    try:
        return os.fstat(pidfd).st_ino
    finally:
        os.close(pidfd)


def start_time(process: int) -> int:
    """In ticks, and as it looks from outside any time namespace."""
    offsets = Path("/proc/self/timens_offsets")
    seconds = int(offsets.read_text().split()[4]) if offsets.exists() else 0
    ticks = int(Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[19])
    return ticks - seconds * os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Process:
    """The daemon knows a process by its birth, whatever PID namespace libvirt is in. Before Linux
    6.9 all pidfds have one number, so a birth is a time, which others may share."""

    id: int
    birth: int
    is_birth_unique: bool

    @staticmethod
    def of(status: Element | None) -> "Process | None":
        try:
            process = 0 if status is None else int(status.get("pid", 0))
            number = pidfd_number(process)
            is_unique = number != pidfd_number(os.getpid())
            return Process(process, number if is_unique else start_time(process), is_unique)
        except OSError:
            return None

    def among(self, guests: list[dict]) -> dict:
        """Its entry in a daemon's list, or an empty one."""
        return next((guest for guest in guests
                     if guest["birth"] == self.birth and (self.is_birth_unique or guest["process"] == self.id)), {})

    def open_files(self) -> set[str]:
        paths = set()
        for link in Path(f"/proc/{self.id}/fd").glob("*"):
            with contextlib.suppress(OSError):
                paths.add(os.readlink(link).removesuffix(" (deleted)"))
        return paths

    def is_incoming(self) -> bool:
        return b"-incoming" in Path(f"/proc/{self.id}/cmdline").read_bytes().split(b"\0")
