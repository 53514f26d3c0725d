"""Reads the definitions that hosts have kept on a volume (definitions.py), and the hosts' states."""

import contextlib
import os
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .commands import answer_of, complaint_of
from .definitions import FAILED, KEPT, MOVED, OUTDATED, STARTING, directory_on, is_of
from .domains import RESTART, written_images
from .evidence import Evidence


@dataclass
class KeptDomain:
    mountpoint: str
    host: str
    name: str
    kind: str  # the ending of its file
    domain: Element
    xml: bytes

    def evidence(self) -> Evidence:
        return Evidence.of(self.xml)

    def path(self, directory: str, host: str = "", kind: str = "") -> Path:
        return Path(directory, host or self.host, self.name + (kind or self.kind))

    def images(self) -> dict[str, str]:
        """NVRAM comes last."""
        return dict(sorted(written_images(self.domain).items(), key=lambda item: (item[0] == "nvram", item[0])))

    def is_on_a_copy(self) -> bool:
        """On a copy of the LUN every host looks dead, and the XML names the original's disks."""
        paths = (Path(os.path.realpath(image)) for image in self.images().values())
        return not any(path.is_relative_to(self.mountpoint) for path in paths)

    def asks_for_a_restart(self) -> bool:
        return self.domain.find(RESTART) is not None

    def priority(self) -> int:
        """The lowest starts first, and one that has none starts last."""
        given = "".join(wish.get("priority", "") for wish in self.domain.iterfind(RESTART))
        return int(given) if given.isdecimal() else 2**31


def ask(*arguments: str) -> dict:
    """What atsfs prints with --json, or else its complaint as an OSError."""
    if answer := answer_of(*arguments):
        return answer
    raise OSError(complaint_of(*arguments).partition(": ")[2] or f"atsfs {arguments[0]} gave no answer")


def name_of_this_host(mountpoint: str) -> str:
    if daemon := ask("status", mountpoint).get("daemon"):
        return daemon["host"]
    raise OSError(f"the daemon of {mountpoint} does not answer")


def states_of_hosts(mountpoint: str) -> dict[str, str]:
    """Each is "live", "left" or "lost", which is from its silence on."""
    states: dict[str, str] = {}
    for host in ask("hosts", mountpoint)["hosts"]:
        is_lost = host["silent"] or host["state"] in ("fencing", "recovered")
        if states.get(host["name"]) != "live":
            states[host["name"]] = "lost" if is_lost else "left" if host["state"] == "left" else "live"
    return states


def hosts_with_definitions(mountpoint: str) -> list[str]:
    with directory_on(mountpoint) as directory:
        return sorted(os.listdir(directory))


def domains_of(mountpoint: str, host: str, kinds: tuple[str, ...] = (KEPT, STARTING, FAILED, OUTDATED),
               but: frozenset[str] = frozenset()) -> list[KeptDomain]:
    """In the order in which to start them. What a stale domain has kept after its restart is left out."""
    found = []
    with directory_on(mountpoint) as directory, contextlib.suppress(FileNotFoundError, NotADirectoryError):
        for path in sorted(Path(directory, host).iterdir()):
            if path.suffix not in kinds or path.stem in but:
                continue
            with contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
                domain = ElementTree.fromstring(xml := path.read_bytes())
                if path.suffix != KEPT or not is_of(path.with_suffix(MOVED), domain.findtext("uuid")):
                    found.append(KeptDomain(mountpoint, host, path.stem, path.suffix, domain, xml))
    return sorted(found, key=KeptDomain.priority)
