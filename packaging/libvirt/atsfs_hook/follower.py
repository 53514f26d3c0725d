"""Keeps the mark, the list of disks and the kept XML of each running domain up to date.

libvirt calls no hook when a domain's disks change, and none when it gets a new ticket. So one
process stays behind, with a thread for each domain, and a stalled volume holds up only its own.
"""

import contextlib
import os
import subprocess
import syslog
import threading
import time
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from . import definitions
from .arrival import with_mark
from .commands import ask_about_image, can_migrate, detach
from .disk_lists import list_of, write_list
from .domains import (MARK_NAMESPACE, RUNNING, VIRSH, Mark, Process, is_arriving, read_status, running_names,
                      written_images)
from .evidence import Evidence, Use, this_boot

LABEL = "trusted.atsfs.domain"
TICK_SECONDS = 0.1
# A new ticket mostly comes just after libvirt has noted some change. At other times we ask seldom.
ALERT_SECONDS, POLL_SECONDS, RETRY_SECONDS = 1, 1, 2
# A peer that tried to recover the domain, in a takeover too short to be noticed, has taken its XML.
RECHECK_SECONDS = 10
MOST_FAILED_ENDS = 1000

Place = tuple[str, str]  # a mountpoint, and this host's name there


def guests_of(answer: dict) -> list[dict]:
    """Renews can_migrate()'s "guests" from the daemon's memory, with no process and no read of the LUN."""
    return ask_about_image(answer, "ticket").get("guests", [])


def virsh(domain: Element, command: str, *arguments: str) -> list[str]:
    """The command names the domain by its number, which no later run of it has."""
    return [*VIRSH, command, "--domain", domain.attrib["id"], *arguments]


def marking(domain: Element, mark: Mark) -> list[str]:
    """The command that sets a mark. libvirt keeps it waiting during a start or a migration."""
    element = Element("hosts", mark.attributes())
    element.text = mark.text()
    return virsh(domain, "metadata", "--live", "--uri", MARK_NAMESPACE, "--key", "atsfs",
                 "--set", ElementTree.tostring(element, "unicode"))


def output_of(command: list[str]) -> bytes:
    return subprocess.run(command, capture_output=True, check=True).stdout


def note_start(domain: Element, process: Process) -> None:
    """Does at once what a migration, a save or a new disk straight after the start would miss."""
    answers = {disk: can_migrate(image) for disk, image in written_images(domain).items()}
    write_list(process, answers.values())
    mark = Mark()
    for disk, answer in answers.items():
        mark.add(disk, answer, process.among(answer.get("guests") or []).get("ticket"))
    if not process.is_incoming():
        detach(marking(domain, mark))


class Run:
    """One domain, for as long as it has one QEMU."""

    def __init__(self, name: str, process: Process) -> None:
        self.name, self.process = name, process
        self.answers: dict[str, dict] = {}  # can_migrate()'s, of each image
        self.images: dict[str, str] = {}  # no XML that names others is in force
        self.ever_held: set[str] = set()
        self.xml, self.xml_for = b"", b""  # to be kept, and the live XML from which that was made
        self.places: set[Place] = set()  # where it may have an XML
        self.kept: dict[Place, tuple[bytes, int]] = {}  # what was written, and its inode
        self.swept: set[Place] = set()  # where no other host has the XML any more
        self.arrived: set[str] = set()  # the disks whose tickets note_arrival() has looked at
        self.recheck_at = 0.0
        self.failed_ends = 0
        self.labelled: set[str] = set()

    def update(self, status: Element) -> None:
        domain = status.findall("domain")[0]
        images = written_images(domain)
        known = {image: answer for image, answer in self.answers.items() if answer["volume"] is not None}
        if known.keys() != set(images.values()) or not self.xml_for:
            self.answers = {image: known.get(image) or can_migrate(image) for image in images.values()}
            write_list(self.process, self.answers.values())
        self.note_disks(images)
        mark, held, uses = Mark(), set(), {}
        for disk, image in images.items():
            guest, answer = self.guest_on(image), self.answers[image]
            mark.add(disk, answer, guest.get("ticket"))
            if guest.get("has_held"):
                self.ever_held.add(image)
            uses[disk] = Use(answer.get("host") or "", answer.get("inode"))
            if image not in self.ever_held and not is_arriving(status):  # until then only a hold shows that it came
                uses[disk] = uses[disk]._replace(has_held=False, ticket=guest.get("ticket"))
            if guest.get("holds"):
                held.add((answer["mountpoint"], answer["host"]))
        if mark != Mark.of(domain):
            output_of(marking(domain, mark))
        else:  # it comes second, since a save must not find an old mark
            self.keep_definition(domain, uses, held)
            self.label({image for image, answer in self.answers.items()
                        if (answer.get("mountpoint"), answer.get("host")) in held})

    def label(self, images: set[str]) -> None:
        """Only for `atsfs info`, so a failure does not matter."""
        for image in images - self.labelled:
            with contextlib.suppress(OSError):
                if LABEL not in os.listxattr(image) or os.getxattr(image, LABEL) != self.name.encode():
                    os.setxattr(image, LABEL, self.name.encode())
        self.labelled |= images

    def guest_on(self, image: str) -> dict:
        """What the image's daemon knows of this domain, if anything."""
        try:
            guests = guests_of(self.answers[image]) if self.answers[image]["volume"] else []
        except (OSError, ValueError):
            if (answer := can_migrate(image))["volume"]:  # the next daemon may have another socket
                self.answers[image] = answer
            raise
        return self.process.among(guests)

    def present_places(self) -> set[Place]:
        return {(answer["mountpoint"], answer["host"]) for answer in self.answers.values() if answer["volume"]}

    def note_disks(self, images: dict[str, str]) -> None:
        """A volume that fails is tried again, and holds up neither the others nor the mark."""
        places = self.places | self.present_places()
        if (images, places) == (self.images, self.places):
            return
        self.images, self.places = images, places
        self.ever_held &= set(images.values())
        self.kept.clear()
        self.swept.clear()
        for place in places:
            try:
                definitions.outdate_unless_of(*place, self.name, images)
            except OSError:
                self.images = {}

    def recheck(self, held: set[Place]) -> None:
        self.swept &= held
        is_due = time.monotonic() >= self.recheck_at
        for place in (held if is_due else held - self.swept) & self.kept.keys():
            if not definitions.is_kept(*place, self.name, self.kept[place][1]):
                del self.kept[place]
                self.swept.discard(place)
        if is_due:
            self.recheck_at = time.monotonic() + RECHECK_SECONDS

    def keep_definition(self, domain: Element, uses: dict[str, Use], held: set[Place]) -> None:
        self.recheck(held)
        places, live = self.present_places(), ElementTree.tostring(domain)
        if live != self.xml_for:
            self.xml, self.xml_for = b"", live
        if places and not self.xml:
            xml = with_mark(output_of(virsh(domain, "dumpxml", "--migratable", "--security-info")), None)
            if ElementTree.fromstring(xml).findtext("uuid") != domain.findtext("uuid"):
                return  # it has ended, and virsh has taken its id for another's name
            self.xml = xml
        try:
            for place in places:
                text = Evidence(this_boot(), uses).added_to(self.xml)
                if place not in self.kept or self.kept[place][0] != text:
                    self.kept[place] = text, definitions.keep(*place, self.name, text)
        finally:  # on a full volume too
            for place in held - self.swept:
                definitions.drop_elsewhere(*place, self.name, domain.findtext("uuid"))
                definitions.outdate_former_users(*place, domain)
                self.swept.add(place)
        self.note_arrival(domain, uses)
        self.drop_definitions(self.places - places)

    def note_arrival(self, domain: Element, uses: dict[str, Use]) -> None:
        """One that has come back paused holds nothing, so only its ticket tells it from a stale twin."""
        for disk, image in written_images(domain).items():
            if uses[disk].ticket and disk not in self.arrived:
                answer = self.answers[image]
                if uses[disk].ticket == ask_about_image(answer, "last_ticket").get("ticket"):
                    definitions.note_return(answer["mountpoint"], answer["host"], self.name, domain.findtext("uuid"))
                self.arrived.add(disk)

    def drop_definitions(self, places: set[Place]) -> None:
        for place in places:
            definitions.drop(*place, self.name)
            self.kept.pop(place, None)
            self.places.remove(place)

    def end(self) -> None:
        list_of(self.process).unlink(missing_ok=True)
        self.drop_definitions(set(self.places))


class Follower(threading.Thread):
    """It ends once no domain has that name, and it has cleared up after the last."""

    def __init__(self, name: str) -> None:
        super().__init__(name=name)
        self.changed = threading.Event()
        self.current: Run | None = None

    def look(self) -> bool:
        """Returns whether there is such a domain."""
        status = read_status(self.name)
        process = Process.of(status)
        if self.current and self.current.process != process:
            ended, self.current = self.current, None
            try:
                ended.end()
            except OSError:  # as in a fence; an XML that stayed would pass for a lost domain's
                ended.failed_ends += 1
                self.current = None if process or ended.failed_ends > MOST_FAILED_ENDS else ended
                raise
        if not self.current and process and list_of(process).exists():  # `started` has written that
            self.current = Run(self.name, process)
        if self.current and status is not None:
            self.current.update(status)
        return status is not None

    def run(self) -> None:
        alert_until, last_trouble = time.monotonic() + ALERT_SECONDS, ""
        while True:
            try:
                self.changed.clear()
                if not self.look():
                    return
            except Exception as error:
                if (trouble := f"atsfs cannot follow the domain {self.name} for now: {error}") != last_trouble:
                    syslog.syslog(syslog.LOG_WARNING, last_trouble := trouble)
                self.changed.wait(RETRY_SECONDS)
            if self.changed.wait(TICK_SECONDS if time.monotonic() < alert_until else POLL_SECONDS):
                alert_until = time.monotonic() + ALERT_SECONDS


def version_of(name: str) -> tuple[int, int] | None:
    try:
        status = (RUNNING / f"{name}.xml").stat()
    except OSError:
        return None
    return status.st_ino, status.st_mtime_ns


def follow() -> None:
    followers: dict[str, Follower] = {}
    versions: dict[str, tuple[int, int] | None] = {}
    while (names := running_names()) or followers:
        followers = {name: follower for name, follower in followers.items() if follower.is_alive()}
        earlier, versions = versions, {name: version_of(name) for name in names}
        for name in names:
            if name not in followers:
                followers[name] = Follower(name)
                followers[name].start()
            elif versions[name] != earlier.get(name):
                followers[name].changed.set()
        time.sleep(TICK_SECONDS)
