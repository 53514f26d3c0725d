"""Gets a domain that brings memory the tickets of its disks, or refuses it before any is copied.

Only `migrate` and `restore` show the source's mark, and neither is the place to refuse. The first
is called in just the same way to move the definition of a domain that is shut off. If the second
fails, libvirt 11 says that it has started the domain. So they leave a note, and `prepare` acts on it.
"""

import dataclasses
import json
import sys
from pathlib import Path
from xml.dom import minidom
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from . import definitions
from .commands import can_migrate, complaint_of
from .domains import MARK_NAMESPACE, Mark, Process, written_images

NOTES = Path("/run/libvirt/atsfs-arrivals")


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


def announce(name: str, event: str, xml: bytes) -> None:
    """For `migrate` and `restore`. It prints the XML with this host in its mark, so that the domain
    can move on as soon as it has arrived."""
    domain = ElementTree.fromstring(xml)
    if "objection" in take_note(name):  # libvirtd died after `prepare`, whose tickets would pass for an operator's
        withdraw(domain)
    brought = Mark.of(domain)
    leave_note(name, event=event, mark=brought and dataclasses.asdict(brought))
    if not brought:
        return
    mark = Mark()
    for disk, image in written_images(domain).items():
        answer = can_migrate(image)
        mark.add(disk, answer, brought.tickets.get(disk))
    if mark != brought:
        sys.stdout.buffer.write(with_mark(xml, mark))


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
                 f"Undefine it or, if you know better, remove {path}")


def prepare(name: str, domain: Element) -> None:
    note = take_note(name)
    leave_note(name, objection="")
    for disk, image in written_images(domain).items():
        answer = can_migrate(image, "--from-any")
        if answer.get("is_drained"):
            sys.exit(f"{image}: this host is drained, and takes no guests; 'atsfs host undrain' ends that")
        if "event" not in note:  # a boot, or a revert, in which libvirt puts back the disk too
            refuse_if_moved(name, domain, answer)
            complaint_of("handoff", image, "--here", "--unchecked")
            continue
        if objection := vouch(note["event"], note["mark"] and Mark(**note["mark"]), disk, image, answer):
            may_be_a_boot = note["event"] == "migrate" and answer["volume"] and not answer["can_migrate"]
            if not may_be_a_boot:
                sys.exit(objection)
            leave_note(name, objection=objection)


def check_started(name: str, process: Process | None) -> None:
    """Its QEMU has started, and a migration has not sent it anything yet."""
    objection = take_note(name).get("objection")
    if objection and (not process or process.is_incoming()):
        sys.exit(objection)
