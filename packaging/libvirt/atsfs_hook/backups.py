"""What `atsfs backup` needs of libvirt: every host's definitions, and a guest that is held still.

A request is one line of JSON, and so is each answer, with strings as in src/cli/backup/documents.h.
In a volume's .backups it keeps these:

    definitions/HOST.json   the domains that HOST has defined with a disk on the volume
    frozen/UUID.frozen      made before a freeze and removed after the thaw; likewise UUID.paused

Whoever holds a guest has a lock on its mark. One with no lock was left by a helper that was killed,
or by a guest that migrated, and the host that has the guest releases it.
"""

import contextlib
import fcntl
import json
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import quote_from_bytes, unquote_to_bytes
from xml.dom import minidom
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .definitions import DIRECTORY, KEPT
from .domains import VIRSH, path_of, read_status, running_names, used_images, written_images
from .evidence import without_evidence
from .kept_domains import KeptDomain, domains_of, hosts_with_definitions

DEFINED = Path("/etc/libvirt/qemu")
AGENT = "devices/channel/target[@name='org.qemu.guest_agent.0']"
JOINED = "trusted.atsfs.joined"  # when that host's timer last fired
TIMER_SECONDS, FREEZE_SECONDS, LONGEST_HOLD_SECONDS = 180, 120, 30
BEGINNINGS, ENDINGS = {"frozen": "domfsfreeze", "paused": "suspend"}, {"frozen": "domfsthaw", "paused": "resume"}
PLAIN = bytes(range(128)).replace(b"%", b"")


def with_strings(value: Any, change: Any) -> Any:
    if isinstance(value, dict):
        return {key: with_strings(part, change) for key, part in value.items()}
    if isinstance(value, list):
        return [with_strings(part, change) for part in value]
    return change(value) if isinstance(value, str) else value


def answer(message: dict) -> None:
    with contextlib.suppress(BrokenPipeError):  # the command has been killed, and the guest must still thaw
        line = json.dumps(with_strings(message, lambda text: quote_from_bytes(os.fsencode(text), PLAIN))) + "\n"
        with open(os.dup(1), "w") as output:
            output.write(line)


def virsh(*arguments: str, seconds: int = 30) -> str | None:
    try:
        done = subprocess.run([*VIRSH, *arguments], stdin=subprocess.DEVNULL, capture_output=True, timeout=seconds,
                              env=os.environ | {"LC_ALL": "C"})
    except (OSError, subprocess.TimeoutExpired):
        return None
    return None if done.returncode else os.fsdecode(done.stdout)


@contextlib.contextmanager
def board_part(mountpoint: str, part: str) -> Iterator[Path]:
    """As definitions.directory_on(), no user can redirect the path."""
    with contextlib.suppress(FileExistsError):
        os.mkdir(f"{mountpoint}/.backups", 0o700)
    directory = os.open(f"{mountpoint}/.backups", os.O_DIRECTORY)
    try:
        status = os.fstat(directory)
        if status.st_uid != 0 or status.st_mode & 0o077:
            raise PermissionError(f"{mountpoint}/.backups must be root's, with mode 0700")
        path = Path(f"/proc/self/fd/{directory}", part)
        path.mkdir(exist_ok=True)
        yield path
    finally:
        os.close(directory)


def images_of(domain: Element) -> list[str]:
    """Also disks that are no files, so that a backup can say that it lacks them."""
    sources = (disk.find("source") for disk in domain.iterfind("devices/disk") if disk.find("readonly") is None)
    others = {source.get("dev") or f"{source.get('protocol')}:{source.get('name')}" for source in sources
              if source is not None and (source.get("dev") or source.get("protocol"))}
    return sorted(others.union(written_images(domain).values()))


def other_paths_of(domain: Element) -> list[str]:
    texts = {text.strip() for element in domain.iter() for text in (element.text or "", *element.attrib.values())}
    return sorted({text for text in texts.union(used_images(domain)) if text.startswith("/")} - set(images_of(domain)))


def described(domain: Element, host: str, xml: bytes, is_live: bool, written: int) -> dict:
    return {"uuid": domain.findtext("uuid", ""), "name": domain.findtext("name", ""), "host": host,
            "xml": os.fsdecode(xml), "images": images_of(domain), "other_paths": other_paths_of(domain),
            "is_live": is_live, "has_agent": domain.find(AGENT) is not None, "written": written}


def defined_here(host: str) -> list[dict]:
    found = []
    for path in sorted(DEFINED.glob("*.xml")):
        with contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
            xml = path.read_bytes()
            found.append(described(ElementTree.fromstring(xml), host, xml, False, path.stat().st_mtime_ns))
    return found


def running_here() -> list[Element]:
    statuses = (read_status(name) for name in running_names())
    return [domain for status in statuses if status is not None for domain in status.iterfind("domain")]


def is_on(mountpoint: str, images: list[str]) -> bool:
    return any(image.startswith(f"{mountpoint}/") for image in images) or any(
        os.path.realpath(image).startswith(f"{mountpoint}/") for image in images)


def publish(mountpoint: str, host: str, has_a_timer: bool) -> None:
    """A host that has never had a domain on the volume writes nothing."""
    defined = [each for each in defined_here(host) if is_on(mountpoint, each["images"])]
    is_concerned = defined or any(is_on(mountpoint, images_of(domain)) for domain in running_here())
    if not is_concerned and not os.path.exists(f"{mountpoint}/.backups/definitions/{host}.json"):
        return
    with board_part(mountpoint, "definitions") as directory:
        path, text = directory / f"{host}.json", json.dumps(defined)
        if not path.exists() or path.read_text() != text:
            draft = directory / f"{host}.draft"
            with open(draft, "a") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                if draft.exists() and os.path.samestat(os.fstat(file.fileno()), draft.stat()):
                    file.truncate(0)
                    file.write(text)
                    file.flush()
                    draft.rename(path)
        if has_a_timer:
            os.setxattr(path, JOINED, str(int(time.time())).encode())


def try_lock(mark: Path, flags: int = 0) -> int | None:
    try:
        lock = os.open(mark, os.O_RDWR | flags, 0o600)
    except FileNotFoundError:
        return None
    with contextlib.suppress(BlockingIOError, FileNotFoundError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.path.samestat(os.fstat(lock), mark.stat()):
            return lock
    os.close(lock)
    return None


def release(uuid: str, way: str) -> bool:
    """A pause that is not ours, as for an I/O error, is left alone."""
    if way == "paused" and (state := virsh("domstate", "--reason", uuid)) != "paused (user)\n\n":
        return state is not None
    return virsh(ENDINGS[way], uuid, seconds=FREEZE_SECONDS) is not None


def release_leftovers(mountpoint: str) -> None:
    if not os.path.isdir(f"{mountpoint}/.backups/frozen"):
        return
    running = {domain.findtext("uuid") for domain in running_here()}
    with board_part(mountpoint, "frozen") as directory:
        for mark in list(directory.iterdir()):
            if mark.stem in running and mark.suffix[1:] in ENDINGS and (lock := try_lock(mark)) is not None:
                if release(mark.stem, mark.suffix[1:]):
                    mark.unlink()
                os.close(lock)


def release_all(mountpoint: str) -> None:
    release_leftovers(mountpoint)
    answer({})


def announce(mountpoint: str, host: str) -> None:
    release_leftovers(mountpoint)
    publish(mountpoint, host, True)
    answer({})


def kept_on(mountpoint: str, host: str) -> list[dict]:
    def written(kept: KeptDomain) -> int:
        with contextlib.suppress(OSError):
            return kept.path(f"{mountpoint}/{DIRECTORY}").stat().st_mtime_ns
        return 0

    with ThreadPoolExecutor(16) as pool:
        hosts = hosts_with_definitions(mountpoint) if os.path.isdir(f"{mountpoint}/{DIRECTORY}") else []
        every = [kept for some in pool.map(lambda one: domains_of(mountpoint, one), hosts) for kept in some]
        return [described(kept.domain, kept.host, without_evidence(kept.xml), kept.kind == KEPT and kept.host != host,
                          time_written) for kept, time_written in zip(every, pool.map(written, every))]


def list_definitions(mountpoint: str, host: str) -> None:
    release_leftovers(mountpoint)
    publish(mountpoint, host, False)
    found, timers = defined_here(host), []
    with board_part(mountpoint, "definitions") as directory:
        for path in directory.glob("*.json"):
            if path.stem != host:
                found += json.loads(path.read_text())
                if JOINED in os.listxattr(path) and time.time() - int(os.getxattr(path, JOINED)) < TIMER_SECONDS:
                    timers.append(path.stem)
    found += kept_on(mountpoint, host)
    # It serves if libvirt does not answer when the guest is held.
    last_xml = {each["uuid"]: os.fsencode(each["xml"]) for each in found if each["host"] == host}
    found += [described(domain, host, last_xml.get(domain.findtext("uuid"), b""), True, 0) for domain in running_here()]
    answer({"definitions": found, "hosts_with_timers": timers})


def reason_to_wait(uuid: str, name: str, images: list[str], can_wait: bool) -> str:
    status = read_status(name)
    domain = None if status is None else status.find("domain")
    if status is None or domain is None or domain.findtext("uuid") != uuid:
        return "no longer runs here"
    if images_of(domain) != images:
        return "has other disks now"
    return "is migrating" if can_wait and is_migrating(name) else ""


def is_migrating(name: str) -> bool:
    status = read_status(name)
    return status is not None and any("migration" in job.get("async", "") for job in status.iterfind("job"))


def can_be_frozen(uuid: str, name: str) -> bool:
    """One that somebody else has frozen is theirs to thaw."""
    status = read_status(name)
    if status is None or status.find(f"domain/{AGENT}") is None or is_migrating(name):
        return False
    question = '{"execute": "guest-fsfreeze-status"}'
    return '"thawed"' in (virsh("qemu-agent-command", "--timeout", "20", uuid, question) or "")


def leave_the_command() -> None:
    """No signal for the command, its terminal or its group may come between a freeze and its thaw."""
    if os.fork():
        os._exit(0)
    os.setsid()
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)


def hold_in_this_way(directory: Path, uuid: str, name: str, way: str, xml: str) -> None:
    mark = directory / f"{uuid}.{way}"
    lock = try_lock(mark, os.O_CREAT)
    if lock is None:
        return answer({"later": "is being held for another backup"})
    try:
        is_held = virsh(BEGINNINGS[way], uuid, seconds=FREEZE_SECONDS) is not None
        answer({"xml": xml})
        is_held &= bool(select.select([0], [], [], LONGEST_HOLD_SECONDS)[0])
    finally:
        is_released = release(uuid, way)
    answer({"was": way if is_held else "running"})
    while not is_released and read_status(name) is not None and is_held:
        time.sleep(2)
        is_released = release(uuid, way)
    if is_released:
        mark.unlink()


def hold(mountpoint: str, host: str, uuid: str, name: str, images: list[str], must_be_still: bool,
         can_wait: bool) -> None:
    leave_the_command()
    with open(f"/run/libvirt/atsfs-hold-{uuid}.lock", "w") as turn, board_part(mountpoint, "frozen") as directory:
        try:
            fcntl.flock(turn, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if can_wait or must_be_still:
                return answer({"later": "is being held for another backup"})
        if reason := reason_to_wait(uuid, name, images, can_wait):
            return answer({"later": reason})
        xml = virsh("dumpxml", "--migratable", "--security-info", uuid) or ""
        if can_be_frozen(uuid, name):
            return hold_in_this_way(directory, uuid, name, "frozen", xml)
        state = virsh("domstate", uuid) if must_be_still else None
        if state == "running\n\n":
            return hold_in_this_way(directory, uuid, name, "paused", xml)
        answer({"xml": xml})
        select.select([0], [], [])
        answer({"was": "paused" if state == "paused\n\n" == virsh("domstate", uuid) else "running"})


def with_files_replaced(xml: str, renames: dict[str, str]) -> minidom.Document:
    """A disk that a pool names becomes a plain file."""
    document = minidom.parseString(os.fsencode(xml))
    for element in document.getElementsByTagName("*"):
        if element.tagName == "source" and element.hasAttribute("pool"):
            path = path_of(ElementTree.fromstring(element.toxml()))
            if path and os.path.realpath(path) in renames:
                for attribute in ("pool", "volume"):
                    element.removeAttribute(attribute)
                element.setAttribute("file", path)
                element.parentNode.setAttribute("type", "file")
        for attribute in ("file", "image"):
            if (path := element.getAttribute(attribute)) and (new := renames.get(os.path.realpath(path))):
                element.setAttribute(attribute, new)
        for text in element.childNodes if element.tagName == "nvram" else ():
            if isinstance(text, minidom.Text) and text.data.strip():
                text.data = renames.get(os.path.realpath(text.data.strip()), text.data)
    return document


def paths_in(element: minidom.Element) -> set[str]:
    """Of a device or an export, but not of what lies beneath a disk."""
    parts = [element, *(part for part in element.getElementsByTagName("source") if part.parentNode is element)]
    texts = (text.data.strip() for text in element.childNodes if isinstance(text, minidom.Text))
    return {*texts, *(part.getAttribute(name) for part in parts for name in ("file", "image", "path"))} - {""}


def drop_what_the_original_writes(document: minidom.Document, own: set[str]) -> None:
    def is_read_only(element: minidom.Element) -> bool:
        return element.getAttribute("read-only") == "yes" or bool(element.getElementsByTagName("readonly"))

    exports = [element for element in document.getElementsByTagName("*") if element.tagName.endswith(":export")]
    for export in exports:
        if export.getAttribute("image") in own:
            own.update(map(export.getAttribute, ("socket", "file")))
    devices = [element for tag in ("disk", "nvram", "filesystem", "hostdev")
               for element in document.getElementsByTagName(tag)]
    for element in exports + devices:
        if not is_read_only(element) and not paths_in(element) & own:
            element.parentNode.removeChild(element)
    for state in [source for tpm in document.getElementsByTagName("tpm")
                  for source in tpm.getElementsByTagName("source")]:
        state.parentNode.removeChild(state)


def copy(xml: str, renames: list[list[str]]) -> None:
    """libvirt gives it a UUID and addresses of its own, so that it can run beside the original."""
    document = with_files_replaced(xml, {os.path.realpath(old): new for old, new in renames})
    drop_what_the_original_writes(document, {new for _, new in renames})
    for element in document.getElementsByTagName("*"):
        parent = element.parentNode
        is_the_domains = parent is document.documentElement
        if is_the_domains and element.tagName == "name":
            element.appendChild(document.createTextNode("-restored"))
        elif (is_the_domains and element.tagName == "uuid") or element.tagName == "mac":
            parent.removeChild(element)
        elif element.tagName.endswith(":export"):
            rename_export(document, element)
    answer({"xml": document.toxml()})


def rename_export(document: minidom.Document, export: minidom.Element) -> None:
    """Or the copy would be given the original's disk."""
    places = {place: str(Path(place).with_stem(f"{Path(place).stem}-restored"))
              for place in map(export.getAttribute, ("socket", "file")) if place}
    for element in (export, *document.getElementsByTagName("source")):
        for attribute in ("socket", "file", "path"):
            if element.getAttribute(attribute) in places:
                element.setAttribute(attribute, places[element.getAttribute(attribute)])


REQUESTS: dict[str, Any] = {"backup-announce": announce, "backup-list": list_definitions, "backup-hold": hold,
                            "backup-release": release_all, "backup-copy": copy}


def serve(request: str, requests: dict[str, Any]) -> None:
    arguments = with_strings(json.loads(sys.stdin.readline()), lambda text: os.fsdecode(unquote_to_bytes(text)))
    try:
        requests[request](**arguments)
    except OSError as error:
        answer({"error": str(error)})
