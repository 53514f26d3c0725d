"""Gets a domain that brings memory the tickets of its disks, or refuses it before any is copied.

Only `migrate` and `restore` show the source's mark, and neither is the place to refuse. The first
is called in just the same way to move the definition of a domain that is shut off. If the second
fails, libvirt 11 says that it has started the domain. So they leave a note, and `prepare` acts on it.
libvirt calls both before it locks the domain, so several may be under way. Each has a note of its
own, whose name it puts in the XML.
"""

import contextlib
import dataclasses
import json
import sys
import time
import uuid
from pathlib import Path
from xml.dom import minidom
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from . import definitions
from .bases import UNPROVEN, objection_to_bases, objection_to_old_bases
from .commands import can_migrate, complaint_of
from .domains import MARK_NAMESPACE, Mark, Process, socket_images, written_images
from .reverts import objection_to_revert
from .saves import UNSTAMPED, Save, find_save
from .tpms import has_a_passing_state, with_lasting_state

NOTES = Path("/run/libvirt/atsfs-arrivals")
DEFINED = Path("/etc/libvirt/qemu")
NOTE_NAMESPACE = "urn:atsfs:libvirt:arrival"
NOTE_SECONDS = 24 * 3600  # after which no `prepare` will come for it


def leave_note(name: str, **note: object) -> None:
    NOTES.mkdir(mode=0o700, parents=True, exist_ok=True)
    (NOTES / name).write_text(json.dumps(note))


def take_note(name: str) -> dict:
    try:
        text = (NOTES / name).read_text()
    except FileNotFoundError:
        return {}
    (NOTES / name).unlink()
    return json.loads(text)


def leave_a_new_note(xml: bytes, **note: object) -> bytes:
    """Returns the XML with its name."""
    for path in NOTES.glob("*.arrival"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_mtime < time.time() - NOTE_SECONDS:
                path.unlink()
    document, name = minidom.parseString(xml), uuid.uuid4().hex
    leave_note(f"{name}.arrival", **note)
    for element in document.getElementsByTagNameNS(NOTE_NAMESPACE, "note"):
        element.parentNode.removeChild(element)
    domain, element = document.documentElement, document.createElement("atsfs:note")
    element.setAttribute("xmlns:atsfs", NOTE_NAMESPACE)
    element.appendChild(document.createTextNode(name))
    metadata = next((each for each in domain.childNodes if each.nodeName == "metadata"), None)
    (metadata or domain.appendChild(document.createElement("metadata"))).appendChild(element)
    return domain.toxml().encode()


def take_its_note(domain: Element, definition: Path) -> dict:
    """One that its definition names is an offline migration's, and says nothing of this start."""
    name = Path(domain.findtext(f"metadata/{{{NOTE_NAMESPACE}}}note", "")).name
    note = take_note(f"{name}.arrival")
    return {} if note and definition.exists() and name in definition.read_text() else note


def with_mark(xml: bytes, mark: Mark | None) -> bytes:
    """Replaces or removes a domain's mark. Unlike ElementTree, minidom keeps others' prefixes."""
    document = minidom.parseString(xml)
    for element in document.getElementsByTagNameNS(MARK_NAMESPACE, "hosts"):
        if mark:
            replacement = element.cloneNode(False)
            replacement.appendChild(document.createTextNode(mark.text()))
            for name, value in mark.attributes().items():
                replacement.setAttribute(name, value)
            element.parentNode.insertBefore(replacement, element)
        element.parentNode.removeChild(element)
    return document.documentElement.toxml().encode()


def withdraw(domain: Element) -> None:
    """Takes back this host's name, and the tickets that no QEMU has used."""
    for image in written_images(domain).values():
        complaint_of("handoff", image, "--here", "--cancel")  # it may be on other storage


def announce(event: str, xml: bytes) -> None:
    """For `migrate` and `restore`. It prints the XML with this host in its mark, so that the domain
    can move on as soon as it has arrived."""
    domain = ElementTree.fromstring(xml)
    brought, doubt, _ = find_save(domain.findtext("uuid")) if event == "restore" else Save(Mark.of(domain))
    if brought and doubt:
        # No daemon hears of a save that has only sockets. Such a guest has its tickets in its memory.
        on_sockets = [disk for disk, image in written_images(domain).items() if image in socket_images(domain)]
        tickets = {disk: each for disk, each in brought.tickets.items() if disk in on_sockets and doubt == UNSTAMPED}
        brought = Mark(volumes=brought.volumes, tickets=tickets, bases=dict.fromkeys(brought.bases, UNPROVEN))
    if brought:
        mark = Mark(bases=brought.bases)
        for disk, image in written_images(domain).items():
            mark.add(disk, answer := can_migrate(image), brought.tickets.get(disk))
            if has_a_passing_state(domain, answer):
                xml = with_lasting_state(xml)
        xml = with_mark(xml, mark)
    sys.stdout.buffer.write(leave_a_new_note(xml, event=event, mark=brought and dataclasses.asdict(brought),
                                             doubt=doubt))


def vouch(event: str, mark: Mark | None, disk: str, image: str, answer: dict) -> str:
    """Returns the objection, if there is one. `answer` says whether any host holds the image."""
    def hand_over(option: str) -> str:
        return complaint_of("handoff", image, "--here", option)

    volume, is_held = answer["volume"], answer["can_migrate"]
    if volume is None:
        return f"{image}: {answer['problem']}"
    if not volume or answer["vouched_for"]:
        return ""
    mark = mark or Mark()
    if event == "migrate" and is_held:
        if volume in mark.hosts:
            return hand_over(f"--from={mark.hosts[volume]}")
        return (f"{image}: the domain's XML does not say which host it comes from. Try again, with any --xml made "
                f"from 'virsh dumpxml --migratable', or first run 'atsfs handoff {image} --here --from HOST' here")
    if event == "migrate" and mark.volumes.get(disk, volume) != volume:  # the migration will copy the disk here
        return hand_over("--unchecked")
    problem = f"{image}: this guest brings no ticket for it"
    if disk in mark.tickets:
        problem = hand_over(f"--ticket={mark.tickets[disk]}")
    if problem and event == "migrate":
        problem = f"{image}: {answer['problem']}"
    return problem and (f"{problem}. If you know that the guest's memory fits the image, first run "
                        f"'atsfs handoff {image} --here --unchecked' here")


def refuse_if_moved(name: str, domain: Element, answer: dict) -> None:
    """A boot from an old definition can spoil the disks that the domain has now."""
    path = f"{answer.get('mountpoint')}/{definitions.DIRECTORY}/{answer.get('host')}/{name}{definitions.MOVED}"
    if answer["volume"] and definitions.is_of(path, domain.findtext("uuid")):
        sys.exit(f"{name} was restarted on another host, so its definition here may be out of date. "
                 f"Undefine it with --keep-nvram and --keep-tpm or, if you know better, remove {path}")


def outdate_claims(domain: Element, answer: dict) -> None:
    """A claim has no stamp, so it must be out of force before another guest holds its disk."""
    own = Path(f"{answer.get('mountpoint')}/{definitions.DIRECTORY}/{answer.get('host')}")
    if answer["volume"] and any(path.stem != domain.findtext("name") for path in own.glob(f"*{definitions.STARTING}")):
        definitions.outdate_former_users(answer["mountpoint"], answer["host"], domain, (definitions.STARTING,))


def note_of_judgement(domain: Element) -> str:
    """While it exists, the daemons leave this domain's backing files to check_started()."""
    return f"{domain.findtext('uuid')}.judged"


def prepare(name: str, domain: Element) -> None:
    if "objection" in take_note(name):  # libvirtd died after a `prepare`, whose tickets would pass for an operator's
        withdraw(domain)
    definition = DEFINED / f"{name}.xml"
    note = take_its_note(domain, definition)
    leave_note(name, objection="")
    unchecked = []
    for disk, image in written_images(domain).items():
        answer = can_migrate(image, "--from-any")
        if answer["volume"] and answer.get("is_drained", False) is None:
            sys.exit(f"{image}: cannot read whether this host is drained; try again")
        if answer.get("is_drained"):
            sys.exit(f"{image}: this host is drained, and takes no guests; 'atsfs host undrain' ends that")
        if "event" not in note:  # a boot, or a revert, which check_started() judges
            if answer["volume"] and not answer.get("vouched_for"):
                unchecked.append(disk)
                leave_note(name, objection="", unchecked=unchecked)
            if has_a_passing_state(domain, answer) and not definition.exists():
                sys.exit("libvirt would delete this TPM's state at the domain's end, even after a recovery "
                         "elsewhere. Define the domain, or give its TPM's backend persistent_state='yes'")
            refuse_if_moved(name, domain, answer)
            outdate_claims(domain, answer)
            complaint_of("handoff", image, "--here", "--unchecked")
            continue
        if objection := vouch(note["event"], note["mark"] and Mark(**note["mark"]), disk, image, answer):
            may_be_a_boot = note["event"] == "migrate" and answer["volume"] and not answer["can_migrate"]
            if not may_be_a_boot:
                sys.exit(f"{note['doubt']}. {objection}" if note.get("doubt") else objection)
            leave_note(name, objection=objection)
        elif note.get("doubt") and answer["volume"] and not answer["vouched_for"]:
            complaint_of("handoff", image, "--here", "--cancel")  # so that only the ticket in its memory counts
    if note.get("mark") or note.get("event") == "restore":
        leave_note(name, **take_note(name), mark=note["mark"], is_restored=note["event"] == "restore")
    leave_note(note_of_judgement(domain))


def check_started(name: str, xml: bytes, process: Process | None) -> None:
    """Its QEMU has started, and a migration has not sent it anything yet. From now on the daemon
    notices a write to a base."""
    note = take_note(name)
    objection = note.get("objection")
    if process and not objection and "mark" in note:
        objection = objection_to_bases(ElementTree.fromstring(xml), note["mark"] and Mark(**note["mark"]), process,
                                       note.get("is_restored", False))
    if process and note.get("unchecked"):
        objection = objection_to_revert(name, process, note["unchecked"])
    if process and "mark" not in note and (problem := objection_to_old_bases(ElementTree.fromstring(xml), process)):
        sys.exit(problem)
    if objection and (not process or process.is_incoming()):
        sys.exit(objection)
