"""Resumes, after a takeover, the domains that have <atsfs:resume/> in their metadata.

libvirt calls no hook at an I/O error. So one process stays behind while any such domain runs. With
end-if-taken='yes' it ends those whose disk another host has taken.
"""

import os
import subprocess
import time
from collections.abc import Iterator
from xml.etree.ElementTree import Element

from .commands import answer_of
from .domains import VIRSH, Process, read_status, running_names, written_images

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


def resumable_domains() -> dict[str, Element]:
    """libvirt's record of each running domain that asks to be resumed, by its name."""
    return {name: status for name in running_names()
            if (status := read_status(name)) is not None and status.find(f"domain/{RESUME}") is not None}


def resume_suspended(domains: dict[str, Element], refused: set[Process]) -> Iterator[str]:
    """Yields the names of those that it has resumed."""
    waiting = {}  # of each mountpoint: the birth of each suspended guest, with each of its paths
    for name, status in domains.items():
        wish, process = status.findall(f"domain/{RESUME}")[0], Process.of(status)
        mountpoint = wish.get("mountpoint", "")
        if mountpoint not in waiting:
            waiting[mountpoint] = {(guest["birth"], os.path.normpath(f"{mountpoint}/{file['path']}"))
                                   for guest in guests("--list", mountpoint) for file in guest["files"]}
        if not waiting[mountpoint] or not process or process in refused:
            continue
        # Any other program may have the image open too, and be refused for a file of its own.
        images = {os.path.realpath(image) for image in written_images(status.findall("domain")[0]).values()}
        for image in sorted(path for path in images if (process.birth, path) in waiting[mountpoint])[:1]:
            answers = [guest for guest in guests(image) if guest["birth"] == process.birth]
            states = {guest["state"] for guest in answers}
            if "resumed" in states:
                yield name
            elif "refused" in states:
                refused.add(process)
                if process.among(answers).get("taken") and wish.get("end-if-taken") == "yes":
                    subprocess.run([*VIRSH, "destroy", name])


def watch() -> None:
    resumed_at: dict[str, float] = {}
    refused: set[Process] = set()
    while domains := resumable_domains():
        refused &= set(map(Process.of, domains.values()))
        for name in resume_suspended(domains, refused):
            resumed_at[name] = time.monotonic()
        for name, status in domains.items():
            is_due = name in resumed_at and time.monotonic() < resumed_at[name] + PAUSE_MAY_FOLLOW_SECONDS
            if is_due and (status.get("state"), status.get("reason")) == ("paused", "ioerror"):
                subprocess.run([*VIRSH, "resume", name])
        time.sleep(POLL_SECONDS)
