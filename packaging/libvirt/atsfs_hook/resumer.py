"""Resumes, after a takeover, the domains that have <atsfs:resume/> in their metadata.

libvirt calls no hook at an I/O error. So one process stays behind while any such domain runs. With
end-if-taken='yes' it ends those whose disk another host has taken. <atsfs:restart/> implies
both, since its domain may have been started elsewhere.
"""

import os
import subprocess
import time
from collections.abc import Iterator
from xml.etree.ElementTree import Element

from .commands import answer_of, can_migrate
from .domains import RESTART, VIRSH, Process, read_status, running_names, used_images

# With this element a domain goes on after a takeover with no operator, and with end-if-taken one
# that never can is cleared away; neither gain was measured. They are off because they act on a
# guest unasked, the second by destroying it, and a process then asks the daemon every 2 s. Give the
# first to domains that nobody attends, and the second if they are also restarted elsewhere. See
# journal/resume.md.
RESUME = "metadata/{urn:atsfs:libvirt:resume}resume"
POLL_SECONDS = 2
# A request that failed just before the resume may pause its guest just after it.
PAUSE_MAY_FOLLOW_SECONDS = 30


def guests(*arguments: str) -> list[dict]:
    return answer_of("resume", *arguments).get("guests", [])


def asks_for_it(domain: Element) -> bool:
    return domain.find(RESUME) is not None or domain.find(RESTART) is not None


def is_to_end_if_taken(domain: Element) -> bool:
    return domain.find(f"{RESUME}[@end-if-taken='yes']") is not None or domain.find(RESTART) is not None


def resumable_domains() -> dict[str, Element]:
    """libvirt's record of each running domain that asks to be resumed, by its name."""
    return {name: status for name in running_names()
            if (status := read_status(name)) is not None and any(map(asks_for_it, status.iterfind("domain")))}


def mountpoint_of(image: str, known: dict[str, str]) -> str:
    """It is "" on other storage, and while that is not known."""
    if image not in known and (answer := can_migrate(image))["volume"] is not None:
        known[image] = answer["mountpoint"] or ""
    return known.get(image, "")


def tell_libvirt(command: str, name: str, status: Element) -> None:
    """Unless the domain has been started anew. virsh would try a name as another domain's id first."""
    present = read_status(name)
    if present is None or present.get("pid") == status.get("pid"):
        subprocess.run([*VIRSH, command, "--domain", status.findtext("domain/uuid", "")])


def resume_suspended(domains: dict[str, Element], refused: set[Process],
                     mountpoints: dict[str, str] | None = None) -> Iterator[str]:
    """Yields the names of those that it has resumed. `mountpoints` is a cache, by image."""
    mountpoints = {} if mountpoints is None else mountpoints
    # Of each mountpoint: the birth of each suspended guest, with each of its paths.
    waiting: dict[str, set[tuple[int, str]]] = {"": set()}
    for name, status in domains.items():
        domain, process = status.findall("domain")[0], Process.of(status)
        if not process or process in refused:
            continue
        images = {}  # one on each volume, since each needs a resume
        for image in used_images(domain):
            mountpoint = mountpoint_of(image, mountpoints)
            if mountpoint not in waiting:
                waiting[mountpoint] = {(guest["birth"], os.path.normpath(f"{mountpoint}/{file['path']}"))
                                       for guest in guests("--list", mountpoint) for file in guest["files"]}
            # Any other program may have the image open too, and be refused for a file of its own.
            if waiting[mountpoint] and (process.birth, os.path.realpath(image)) in waiting[mountpoint]:
                images[mountpoint] = image
        for image in images.values():
            answers = [guest for guest in guests(image) if guest["birth"] == process.birth]
            states = {guest["state"] for guest in answers}
            if "resumed" in states:
                for state in domain.iterfind("devices/tpm/backend/source[@type='file'][@path]"):
                    guests(state.attrib["path"])  # its swtpm is a guest of its own
                yield name
            elif "refused" in states:
                refused.add(process)
                if process.among(answers).get("taken") and is_to_end_if_taken(domain):
                    tell_libvirt("destroy", name, status)


def watch() -> None:
    resumed_at: dict[str, float] = {}
    refused: set[Process] = set()
    mountpoints: dict[str, str] = {}
    while domains := resumable_domains():
        refused &= set(map(Process.of, domains.values()))
        for name in resume_suspended(domains, refused, mountpoints):
            resumed_at[name] = time.monotonic()
        for name, status in domains.items():
            is_due = name in resumed_at and time.monotonic() < resumed_at[name] + PAUSE_MAY_FOLLOW_SECONDS
            if is_due and (status.get("state"), status.get("reason")) == ("paused", "ioerror"):
                tell_libvirt("resume", name, status)
        time.sleep(POLL_SECONDS)
