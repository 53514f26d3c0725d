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
from .domains import MARK_NAMESPACE, RUNNING, VIRSH, Mark, Process, read_status, running_names, written_images

LABEL = "trusted.atsfs.domain"
TICK_SECONDS = 0.1
# A new ticket mostly comes just after libvirt has noted some change. At other times we ask seldom.
ALERT_SECONDS, POLL_SECONDS, RETRY_SECONDS = 1, 1, 2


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
        self.kept: dict[tuple[str, str], bytes] = {}  # the XML, by mountpoint and host
        self.kept_for = b""  # the live XML from which that was made
        self.swept: set[tuple[str, str]] = set()  # where no other host has the XML any more
        self.labelled: set[str] = set()

    def update(self, domain: Element) -> None:
        images = written_images(domain)
        known = {image: answer for image, answer in self.answers.items() if answer["volume"] is not None}
        if known.keys() != set(images.values()) or not self.kept_for:
            self.answers = {image: known.get(image) or can_migrate(image) for image in images.values()}
            write_list(self.process, self.answers.values())
        mark, held = Mark(), set()
        for disk, image in images.items():
            guest, answer = self.guest_on(image), self.answers[image]
            mark.add(disk, answer, guest.get("ticket"))
            if guest.get("holds"):
                held.add((answer["mountpoint"], answer["host"]))
        if mark != Mark.of(domain):
            output_of(marking(domain, mark))
        else:  # it comes second, since a save must not find an old mark
            self.keep_definition(domain, held)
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

    def keep_definition(self, domain: Element, held: set[tuple[str, str]]) -> None:
        places = {(answer["mountpoint"], answer["host"]) for answer in self.answers.values() if answer["volume"]}
        self.drop_definitions(self.kept.keys() - places)
        live = ElementTree.tostring(domain)
        if places and (live != self.kept_for or places != self.kept.keys()):
            xml = with_mark(output_of(virsh(domain, "dumpxml", "--migratable", "--security-info")), None)
            for place in places:
                if self.kept.get(place) != xml:
                    definitions.keep(*place, self.name, xml)
                    self.kept[place] = xml
        self.kept_for = live
        for place in held - self.swept:
            definitions.drop_elsewhere(*place, self.name, domain.findtext("uuid"))
            self.swept.add(place)

    def drop_definitions(self, places: set[tuple[str, str]]) -> None:
        for place in places:
            definitions.drop(*place, self.name)
            del self.kept[place]

    def end(self) -> None:
        list_of(self.process).unlink(missing_ok=True)
        self.drop_definitions(set(self.kept))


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
            ended.end()
        if not self.current and process and list_of(process).exists():  # `started` has written that
            self.current = Run(self.name, process)
        if self.current and status is not None:
            self.current.update(status.findall("domain")[0])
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
