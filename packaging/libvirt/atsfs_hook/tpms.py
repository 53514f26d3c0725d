"""Keeps a recovery from losing the state of a domain's TPM, which nothing can replace."""

import os
from pathlib import Path
from xml.dom import minidom
from xml.etree.ElementTree import Element

from .commands import can_migrate

STATES = "/var/lib/libvirt/swtpm"


def with_lasting_state(xml: bytes) -> bytes:
    """libvirt would delete the state if the domain failed or ended before it is defined."""
    document = minidom.parseString(xml)
    backends = [backend for tpm in document.getElementsByTagName("tpm")
                for backend in tpm.getElementsByTagName("backend") if backend.getAttribute("type") == "emulator"]
    for backend in backends:
        backend.setAttribute("persistent_state", "yes")
    return document.toxml().encode() if backends else xml


def states_of(domain: Element) -> dict[str, Element]:
    """Each emulator's element, by the path of its state."""
    states = {}
    for backend in domain.iterfind("devices/tpm/backend[@type='emulator']"):
        source = backend.find("source")
        states[f"{STATES}/{domain.findtext('uuid')}" if source is None else source.get("path", "")] = backend
    return states


def state_elsewhere(domain: Element) -> str:
    """The path of a state that this host finds on no volume. Any that it finds elsewhere may be old."""
    for path in states_of(domain):
        if not can_migrate(str(next(Path(path).rglob("*.permall"), path)))["volume"]:
            return path
    return ""


def has_a_passing_state(domain: Element, answer: dict) -> bool:
    """On that volume. If it is transient, its end would delete that under a twin that was recovered."""
    return bool(answer["volume"]) and any(
        backend.get("persistent_state") != "yes" and os.path.realpath(path).startswith(f"{answer['mountpoint']}/")
        for path, backend in states_of(domain).items())
