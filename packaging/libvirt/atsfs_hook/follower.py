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
from functools import partial
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from . import bases, definitions, resumer
from .arrival import with_mark
from .commands import ask_about_image, can_migrate, detach, stay_behind
from .disk_lists import list_of, records_of, write_list, write_records
from .domains import (MARK_NAMESPACE, RUNNING, VIRSH, Mark, Process, is_arriving, read_status, running_names,
                      used_images, written_images)
from .evidence import Evidence, Use, stamp_of, this_boot
from .mounts import mounted_volumes
from .saves import stamp_new_saves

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


def is_last_ticket(ticket: str | None, answer: dict) -> bool:
    return ticket == ask_about_image(answer, "last_ticket").get("ticket")


def virsh(domain: Element, command: str, *arguments: str) -> list[str]:
    """The command names the domain by its number, which no later run of it has."""
    return [*VIRSH, command, "--domain", domain.attrib["id"], *arguments]


def marking(domain: Element, mark: Mark) -> list[str]:
    """The command that sets a mark. libvirt keeps it waiting during a start or a migration."""
    element = Element("hosts", mark.attributes())
    element.text = mark.text()
    return virsh(domain, "metadata", "--live", "--uri", MARK_NAMESPACE, "--key", "atsfs",
                 "--set", ElementTree.tostring(element, "unicode"))


def is_left_paused(status: Element) -> bool:
    """Not by an I/O error, and not for a migration or a save that is under way."""
    is_busy = any(job.get("async", "none") != "none" for job in status.iterfind("job"))
    return status.get("state") == "paused" and status.get("reason") != "ioerror" and not is_busy


def output_of(command: list[str]) -> bytes:
    return subprocess.run(command, capture_output=True, check=True).stdout


def note_start(domain: Element, process: Process) -> None:
    """Does at once what a migration, a save or a new disk straight after the start would miss."""
    answers = {disk: can_migrate(image) for disk, image in written_images(domain).items()}
    write_records(process, domain.findtext("name", ""), answers.values())
    write_list(process, answers.values())
    mark = Mark()
    for disk, answer in answers.items():
        mark.add(disk, answer, process.among(answer.get("guests") or []).get("ticket"))
    if not process.is_incoming():
        for answer in map(can_migrate, bases.backing_files(domain)):
            if answer["volume"]:
                mark.bases[bases.key_of(answer)] = bases.as_seen_by(process.among(answer["guests"] or []), None)
        detach(marking(domain, mark))


class Run:
    """One domain, for as long as it has one QEMU."""

    def __init__(self, name: str, process: Process) -> None:
        self.name, self.process = name, process
        self.answers: dict[str, dict] = {}  # can_migrate()'s, of each image
        self.bases: dict[str, dict] = {}  # likewise, of each backing file
        self.images: dict[str, str] = {}  # no XML that names others is in force
        self.ever_held: set[str] = set()
        self.xml, self.xml_for = b"", b""  # to be kept, and the live XML from which that was made
        self.places: set[Place] = set()  # where it may have an XML
        self.kept: dict[Place, tuple[bytes, int]] = {}  # what was written, and its inode
        self.given: dict[Place, int] = {}  # the inodes of the daemons' notes that are older than self.xml
        self.has_new_daemons = False
        self.stamped: set[int] = set()
        self.pauses: dict[Place, tuple[bool, int | None]] = {}  # what was noted, and on which inode
        self.swept: set[Place] = set()  # where no other host has the XML any more
        self.arrived: set[str] = set()  # the disks whose tickets note_arrival() has looked at
        self.recheck_at = 0.0
        self.failed_ends = 0
        self.labelled: set[str] = set()
        self.on_volumes: set[str] = set()  # its images and their bases, which may have its label
        self.stamps: dict[str, int | None] = {}  # in the latest ticket of each image that it has held
        self.job_files: list[str] = []
        self.open_files: list[str] = []  # as the XML was made; it names no extent or data file of a disk
        self.has_a_resumer = True  # or needs none, at its start

    def update(self, status: Element) -> None:
        domain = status.findall("domain")[0]
        images = written_images(domain)
        known = {image: answer for image, answer in self.answers.items() if answer["volume"] is not None}
        if known.keys() != set(images.values()) or not self.xml_for:
            self.answers = {image: known.get(image) or can_migrate(image) for image in images.values()}
            write_records(self.process, self.name, self.answers.values())
            write_list(self.process, self.answers.values())
        self.on_volumes |= {image for image, answer in self.answers.items() if answer["volume"]}
        self.note_disks(images)
        mark, held, uses = Mark(bases=self.bases_as_seen(domain)), set(), {}
        for disk, image in images.items():
            guest, answer = self.guest_on(image), self.answers[image]
            mark.add(disk, answer, guest.get("ticket"))
            if guest.get("has_held"):
                self.ever_held.add(image)
            uses[disk] = Use(answer.get("host") or "", answer.get("inode"))
            if image not in self.ever_held and not is_arriving(status):  # until then only a hold shows that it came
                uses[disk] = uses[disk]._replace(has_held=False, ticket=guest.get("ticket"))
            elif image in self.ever_held and is_left_paused(status) and guest.get("ticket") and not guest.get("holds"):
                uses[disk] = uses[disk]._replace(ticket=guest["ticket"])  # a dump of its memory has made it let go
                self.arrived.add(disk)
            if guest.get("holds"):
                self.stamps[image] = stamp_of(guest)
                held.add((answer["mountpoint"], answer["host"]))
        self.job_files = [each.attrib["file"] for jobs in ("backups", "blockjobs", "domain/devices/disk/mirror")
                          for each in status.iterfind(f"{jobs}//*[@file]")]
        mark.needs_a_stamp = self.has_new_daemons or self.are_saves_noted()
        # libvirt calls no hook for a snapshot of memory. It has finished that before the guest gets new tickets.
        stamp_new_saves(list_of(self.process).with_suffix(".save"), domain.findtext("uuid"), self.stamped)
        if mark != Mark.of(domain):
            output_of(marking(domain, mark))
        else:  # it comes second, since a save must not find an old mark
            self.note_pause(is_left_paused(status) or status.get("reason") == "ioerror")
            self.unlabel(set(used_images(domain)))
            self.keep_definition(domain, uses, held)
            self.label({image for image, answer in self.answers.items()
                        if (answer.get("mountpoint"), answer.get("host")) in held})

    def are_saves_noted(self) -> bool:
        """An earlier version's daemon runs until it is reloaded. It notes none, and its guests lack a field."""
        guests = []
        for answer in (*self.answers.values(), *self.bases.values()):
            with contextlib.suppress(OSError, ValueError):
                guests += guests_of(answer) if answer["volume"] else []
        self.has_new_daemons = bool(guests) and all("reads" in guest for guest in guests)
        return self.has_new_daemons or not guests

    def bases_as_seen(self, domain: Element) -> dict[str, str]:
        """A base whose daemon cannot be asked stays as it was, and holds up nothing else."""
        earlier = (Mark.of(domain) or Mark()).bases
        seen: dict[str, str] = {}
        known = {path: answer for path, answer in self.bases.items() if answer["volume"] is not None}
        self.bases = {path: known.get(path) or can_migrate(path) for path in bases.backing_files(domain)}
        for path, answer in list(self.bases.items()):
            if answer["volume"] is None:
                seen = earlier | seen
            elif answer["volume"]:
                key, guest = bases.key_of(answer), {}
                try:
                    guest = self.process.among(guests_of(answer))
                except (OSError, ValueError):
                    del self.bases[path]  # the next daemon may have another socket
                seen[key] = bases.as_seen_by(guest, earlier.get(key))
        return seen

    def note_pause(self, is_paused: bool) -> None:
        """A failure is tried again."""
        for place in self.places:
            due = is_paused, self.kept.get(place, (b"", None))[1]
            if self.pauses.get(place) != due:
                with contextlib.suppress(OSError):
                    definitions.note_pause(*place, self.name, is_paused)
                    self.pauses[place] = due

    def label(self, images: set[str]) -> None:
        """Only for `atsfs info`, so a failure does not matter."""
        for image in images - self.labelled:
            with contextlib.suppress(OSError):
                if LABEL not in os.listxattr(image) or os.getxattr(image, LABEL) != self.name.encode():
                    os.setxattr(image, LABEL, self.name.encode())
        self.labelled |= images

    def unlabel(self, in_use: set[str]) -> None:
        """Takes its name from the files that it has left. A failure is tried again."""
        self.on_volumes |= {path for path, answer in self.bases.items() if answer["volume"]}
        for image in self.on_volumes - in_use:
            with contextlib.suppress(OSError):
                with contextlib.suppress(FileNotFoundError):
                    if LABEL in os.listxattr(image) and os.getxattr(image, LABEL) == self.name.encode():
                        os.removexattr(image, LABEL)
                self.on_volumes.remove(image)
                self.labelled.discard(image)

    def guest_on(self, image: str) -> dict:
        """What the image's daemon knows of this domain, if anything."""
        try:
            guests = guests_of(self.answers[image]) if self.answers[image]["volume"] else []
        except (OSError, ValueError):
            if (answer := can_migrate(image))["volume"]:  # the next daemon may have another socket
                self.answers[image] = answer
                write_records(self.process, self.name, self.answers.values())
            raise
        return self.process.among(guests)

    def guests_at(self, place: Place) -> list[dict]:
        return [self.guest_on(image) for image, answer in self.answers.items()
                if (answer.get("mountpoint"), answer.get("host")) == place]

    def holds_at(self, place: Place) -> bool:
        return any(guest.get("holds") for guest in self.guests_at(place))

    def may_run_at(self, place: Place) -> bool:
        return not any(guest.get("is_stopped") for guest in self.guests_at(place))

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
            if self.find_given(held):  # as after a hot-plug that has failed
                self.xml = b""
            self.recheck_at = time.monotonic() + RECHECK_SECONDS

    def find_given(self, places: set[Place]) -> dict[Place, int]:
        """One that cannot be seen now stays for later."""
        found = {}
        for place in places:
            with contextlib.suppress(OSError):
                if inode := definitions.inode_of(*place, self.name, definitions.GIVEN):
                    found[place] = inode
        return found

    def files_beyond(self, domain: Element, places: set[Place]) -> list[str]:
        """What QEMU has open for the disks of any XML that is dumped afterwards."""
        volumes = tuple(f"{mountpoint}/" for mountpoint in (*dict(places), *mounted_volumes()))
        paths = {path for path in self.process.open_files() if path.startswith(volumes)}
        if self.given or paths - set(used_images(domain)):
            # QEMU opens a new disk before libvirt names it. A marking waits for the end of that job.
            output_of(marking(domain, Mark.of(domain) or Mark()))
        return sorted(paths & self.process.open_files())

    def keep_definition(self, domain: Element, uses: dict[str, Use], held: set[Place]) -> None:
        self.recheck(held)
        places, live = self.present_places(), ElementTree.tostring(domain)
        if live != self.xml_for:
            self.xml, self.xml_for = b"", live
            had_one, self.has_a_resumer = self.has_a_resumer, resumer.asks_for_it(domain)
            if self.has_a_resumer and not had_one:
                stay_behind("watch")
        if (places or any(answer["volume"] for answer in self.bases.values())) and not self.xml:
            self.given = self.find_given(places)
            self.open_files = self.files_beyond(domain, places)
            xml = with_mark(output_of(virsh(domain, "dumpxml", "--migratable", "--security-info")), None)
            if ElementTree.fromstring(xml).findtext("uuid") != domain.findtext("uuid"):
                return  # it has ended, and virsh has taken its id for another's name
            later = read_status(self.name)
            if later is None or written_images(later.findall("domain")[0]) != written_images(domain):
                return  # the daemons may not have been told of this XML's volumes
            self.xml = xml
        stamps = {stamp for image, stamp in self.stamps.items() if image in self.answers}
        stamp = stamps.pop() if len(stamps) == 1 else None
        try:
            for place in places:
                text = Evidence(this_boot(), uses, stamp, self.job_files + self.open_files).added_to(self.xml)
                if place not in self.kept or self.kept[place][0] != text:
                    if inode := definitions.keep(*place, self.name, text, partial(self.may_run_at, place)):
                        self.kept[place] = text, inode
                if place in self.given and self.kept.get(place, (b"",))[0] == text:
                    definitions.drop_given(*place, self.name, self.given[place])
                    del self.given[place]
        finally:  # on a full volume too
            for place in held - self.swept:
                definitions.drop_elsewhere(*place, self.name, domain.findtext("uuid"), partial(self.holds_at, place))
                definitions.outdate_former_users(*place, domain, is_still_rightful=partial(self.holds_at, place))
                self.swept.add(place)
        self.note_arrival(domain, uses)
        self.drop_definitions(self.places - places)

    def note_arrival(self, domain: Element, uses: dict[str, Use]) -> None:
        """One that has come back paused holds nothing, so only its ticket tells it from a stale twin."""
        for disk, image in written_images(domain).items():
            if uses[disk].ticket and disk not in self.arrived:
                answer = self.answers[image]
                if (is_rightful := partial(is_last_ticket, uses[disk].ticket, answer))():
                    definitions.note_return(answer["mountpoint"], answer["host"], self.name, domain.findtext("uuid"),
                                            is_rightful)
                self.arrived.add(disk)

    def drop_definitions(self, places: set[Place]) -> None:
        for place in places:
            definitions.drop(*place, self.name)
            self.kept.pop(place, None)
            self.places.remove(place)

    def end(self) -> None:
        list_of(self.process).unlink(missing_ok=True)
        records_of(self.process).unlink(missing_ok=True)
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
