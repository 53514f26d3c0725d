"""Refuses to boot a domain that a stall of the array would freeze whole. See journal/only-the-disk-waits.md.

The kernel holds a file's lock throughout an fsync or a discard, and an asynchronous write waits
for that lock in the thread that submits it. Without an I/O thread, that is QEMU's main thread.
Before QEMU 9.0 that also waits for an I/O thread, as soon as anybody asks for the disk's statistics.
"""

import re
import subprocess
from pathlib import Path
from xml.etree.ElementTree import Element

from .arrival import NOTE_NAMESPACE
from .commands import can_migrate
from .definitions import DIRECTORY, STARTING
from .domains import Mark, written_images

ASYNCHRONOUS = ("native", "io_uring")


def has_an_io_thread(domain: Element, disk: Element) -> bool:
    devices = [disk]
    if disk.find("target[@bus='scsi']") is not None:
        index = "".join(address.get("controller", "") for address in disk.iterfind("address")) or "0"
        devices = [each for each in domain.iterfind("devices/controller[@type='scsi']") if each.get("index") == index]
    return any(driver.get("iothread") or driver.find("iothreads") is not None
               for device in devices for driver in device.iterfind("driver"))


def is_qemu_9_or_later(domain: Element) -> bool:
    said = subprocess.run([domain.findtext("devices/emulator", ""), "--version"], capture_output=True).stdout
    return any(int(major) >= 9 for major in re.findall(rb"emulator version (\d+)", said))


def objection_to_boot(name: str, domain: Element) -> str:
    """A guest that was running already is let in: one that migrates, is restored or reverted, or is recovered."""
    if Mark.of(domain) or domain.find(f"metadata/{{{NOTE_NAMESPACE}}}note") is not None:
        return ""
    modes = {target.get("dev"): driver.get("io") for disk in domain.iterfind("devices/disk")
             for target in disk.iterfind("target") for driver in disk.iterfind("driver")
             if driver.get("io") in ASYNCHRONOUS
             and not (has_an_io_thread(domain, disk) and is_qemu_9_or_later(domain))}
    answers = {disk: can_migrate(image) for disk, image in written_images(domain).items()} if modes else {}
    on_volumes = {disk: answer for disk, answer in answers.items() if answer["volume"]}
    if any(Path(answer["mountpoint"], DIRECTORY, answer["host"], name + STARTING).exists()
           for answer in on_volumes.values()):
        return ""
    return next((f"with io='{modes[disk]}' on {disk}, a stall of the array would freeze the whole VM. Give its "
                 "<driver> io='threads', or from QEMU 9.0 on an iothread" for disk in on_volumes if disk in modes), "")
