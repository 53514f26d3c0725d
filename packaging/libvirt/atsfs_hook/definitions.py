"""Keeps each running domain's XML on its volumes, as .domains/HOST/NAME.xml, for when HOST dies.

Each host writes only in its own directory, so a stale domain cannot replace the XML of the real one.
It renames the XML to NAME.outdated from a change of the disks until the new one is written, and
for good once another of its domains has one of the disks.
The exception is recovery.py, which leaves these:

    HOST/NAME.starting   HOST has claimed the domain, by renaming its XML to this
    HOST/NAME.failed     that start has failed, and HOST is where the domain was lost
    HOST/NAME.moved      another host has claimed it from HOST, whose own definition is out of date

A daemon makes the empty file HOST/NAME.given before the domain's guest gets a file to write on a
volume that has no such XML. It stops a recovery, until an XML has been kept that is later than that.

Every change goes through a Life that was taken before its reason was known (lives.py).
"""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .domains import running_names, shared_disks, written_images
from .lives import Life

DIRECTORY = ".domains"
KEPT, STARTING, FAILED, MOVED = ".xml", ".starting", ".failed", ".moved"
OUTDATED, GIVEN = ".outdated", ".given"
PAUSED = "trusted.atsfs.paused"  # an attribute of the XML, which needs no space


@contextlib.contextmanager
def directory_on(mountpoint: str) -> Iterator[str]:
    """Yields a path that no user can redirect. Whoever could write here could run anything as root."""
    if not os.path.ismount(mountpoint):
        raise OSError(f"{mountpoint} is not mounted")
    with contextlib.suppress(FileExistsError):
        os.mkdir(f"{mountpoint}/{DIRECTORY}", 0o700)
    directory = os.open(f"{mountpoint}/{DIRECTORY}", os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        status = os.fstat(directory)
        if status.st_uid != 0 or status.st_mode & 0o077:
            raise PermissionError(f"{mountpoint}/{DIRECTORY} must be root's, with mode 0700")
        yield f"/proc/self/fd/{directory}"
    finally:
        os.close(directory)


def keep(mountpoint: str, host: str, name: str, xml: bytes, may_run: Callable[[], bool]) -> int | None:
    """Returns its inode. A guest that a fence has stopped keeps nothing, since a peer may have claimed it."""
    life = Life(mountpoint, host)
    if not may_run():
        return None
    with directory_on(mountpoint) as directory:
        inode = life.write(Path(directory, host, name + KEPT), xml)
        life.remove(Path(directory, host, name + OUTDATED))
        return inode


def inode_of(mountpoint: str, host: str, name: str, kind: str) -> int | None:
    try:
        return os.stat(f"{mountpoint}/{DIRECTORY}/{host}/{name}{kind}").st_ino
    except (FileNotFoundError, NotADirectoryError):
        return None


def is_kept(mountpoint: str, host: str, name: str, inode: int) -> bool:
    return inode_of(mountpoint, host, name, KEPT) == inode


def drop_given(mountpoint: str, host: str, name: str, inode: int) -> None:
    Life(mountpoint, host).remove_inode(Path(host, name + GIVEN), inode)


def note_pause(mountpoint: str, host: str, name: str, is_paused: bool) -> None:
    """Only for `atsfs vm list`, so it needs no Life."""
    with directory_on(mountpoint) as directory:
        path = Path(directory, host, name + KEPT)
        if is_paused:
            os.setxattr(path, PAUSED, b"1")
        elif PAUSED in os.listxattr(path):
            os.removexattr(path, PAUSED)


def outdate_unless_of(mountpoint: str, host: str, name: str, images: dict[str, str]) -> None:
    """Unlike a new XML, this needs no space."""
    life = Life(mountpoint, host)
    with directory_on(mountpoint) as directory, contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
        path = Path(directory, host, name + KEPT)
        if written_images(ElementTree.parse(path).getroot()) != images:
            life.rename(path, path.with_suffix(OUTDATED))


def require(is_still_rightful: Callable[[], bool]) -> None:
    if not is_still_rightful():
        raise OSError("its guest has just lost a disk")


def outdate_former_users(mountpoint: str, host: str, domain: Element,
                         kinds: tuple[str, ...] = (KEPT, STARTING, FAILED),
                         is_still_rightful: Callable[[], bool] = lambda: True) -> None:
    """A lease names only a host, so this domain's hold would vouch for any XML here that has its disk."""
    life = Life(mountpoint, host)
    taken, running = {os.path.realpath(image) for image in written_images(domain).values()}, running_names()
    with directory_on(mountpoint) as directory:
        for path in list(Path(directory, host).glob("*")):
            is_in_use = path.suffix != FAILED and path.stem in (*running, domain.findtext("name"))
            if is_in_use or path.suffix not in kinds:
                continue
            with contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
                former = ElementTree.parse(path).getroot()
                if any(os.path.realpath(image) in taken and disk not in shared_disks(former)
                       for disk, image in written_images(former).items()):
                    require(is_still_rightful)
                    life.rename(path, path.with_suffix(OUTDATED))


def drop(mountpoint: str, host: str, name: str) -> None:
    life = Life(mountpoint, host)
    with directory_on(mountpoint) as directory:
        for kind in (KEPT, OUTDATED, GIVEN):  # in this order, since another domain may be outdating it
            life.remove(Path(directory, host, name + kind))


def is_of(path: str | Path, uuid: str | None) -> bool:
    try:
        return ElementTree.parse(path).findtext("uuid") == uuid
    except (FileNotFoundError, NotADirectoryError, ElementTree.ParseError):
        return False


def drop_while(life: Life, paths: list[str], uuid: str | None, is_still_rightful: Callable[[], bool]) -> None:
    """A guest can also leave with no fence, by a migration. So each file is found before the daemon is asked."""
    for path in paths:
        try:
            inode = os.stat(path).st_ino
        except (FileNotFoundError, NotADirectoryError):
            continue
        if is_of(path, uuid):
            require(is_still_rightful)
            life.remove_inode(Path(path), inode)


def note_return(mountpoint: str, host: str, name: str, uuid: str | None, is_still_so: Callable[[], bool]) -> None:
    with directory_on(mountpoint) as directory:
        drop_while(Life(mountpoint, host), [f"{directory}/{host}/{name}{MOVED}"], uuid, is_still_so)


def drop_elsewhere(mountpoint: str, host: str, name: str, uuid: str | None, is_still_so: Callable[[], bool]) -> None:
    """For a domain that holds its image here, and so runs on no other host."""
    with directory_on(mountpoint) as directory:
        paths = [f"{directory}/{other}/{name}{kind}" for other in set(os.listdir(directory)) - {host}
                 for kind in (KEPT, STARTING, FAILED, OUTDATED)]
        paths += [f"{directory}/{host}/{name}{kind}" for kind in (STARTING, FAILED, MOVED)]
        drop_while(Life(mountpoint, host), paths, uuid, is_still_so)
