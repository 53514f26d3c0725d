"""Starts a lost domain on this host, for `atsfs vm recover` and for restarter.py.

- A domain is lost if its host never released an image that it wrote, and no host holds one now.
- A host claims it by renaming its XML, on the volume of its first disk. Only one rename succeeds.
- The renamed file says that a start is owed, so the claimant may die at any moment.
"""

import contextlib
import fcntl
import functools
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from .commands import ask_about_image, can_migrate
from .definitions import FAILED, KEPT, MOVED, STARTING, directory_on
from .domains import VIRSH
from .kept_domains import KeptDomain, domains_of, hosts_with_definitions, states_of_hosts

PARALLEL_STARTS = 4
SILENCE_SECONDS = 3  # after which `atsfs hosts` calls a host silent


class Outcome(NamedTuple):
    state: str  # started, failed, held, stopped, or claimed by another
    detail: str = ""


def images_on_volumes(kept: KeptDomain) -> list[dict]:
    """can_migrate()'s answers. libvirt makes NVRAM anew if that was on the lost host's own disk."""
    answers = []
    for disk, image in kept.images().items():
        answer = can_migrate(image)
        if answer["volume"] is None and disk != "nvram":
            raise OSError(f"{image}: {answer['problem']}")
        answers += [answer] * bool(answer["volume"])
    if not answers:
        raise OSError("none of its disks is on a volume that this host has mounted")
    return answers


def find_obstacle(kept: KeptDomain, answers: list[dict]) -> Outcome | None:
    """Asking has a holder taken over, once it has been silent for the grace."""
    writers = [ask_about_image(answer, "need_writer") for answer in answers]
    if not all(writers):
        return Outcome("failed", "the daemon cannot say who holds its disks; see 'atsfs status'")
    for writer in writers:
        if writer["holder"]:
            return Outcome("held", f"{writer['holder']} holds its disk")
    if kept.kind == KEPT and not any(writer["is_lost"] for writer in writers):
        return Outcome("stopped", "its disks were released in order")
    return None


def complaint_of_virsh(command: str, xml: bytes) -> str:
    done = subprocess.run([*VIRSH, command, "/dev/stdin"], input=xml, capture_output=True)
    return " ".join(done.stderr.decode(errors="replace").split()) or "virsh failed" if done.returncode else ""


def claim_and_start(kept: KeptDomain, this_host: str) -> Outcome:
    with open(f"/run/libvirt/atsfs-start-{kept.name}.lock", "w") as lock, directory_on(kept.mountpoint) as directory:
        fcntl.flock(lock, fcntl.LOCK_EX)  # a rename within this host's directory would exclude nobody
        claim, moved = kept.path(directory, this_host, STARTING), kept.path(directory, kind=MOVED)
        claim.parent.mkdir(0o700, exist_ok=True)
        try:
            kept.path(directory).rename(claim)
        except OSError:
            if kept.path(directory).exists():
                raise
            return Outcome("claimed", "another host is starting it")
        xml = claim.read_bytes()
        with open(moved, "wb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(xml)
            file.flush()
            os.fsync(file)
        kept.path(directory, this_host, MOVED).unlink(missing_ok=True)
        complaint = complaint_of_virsh("create", xml)
        if complaint:
            moved.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):  # it has been started by hand elsewhere
            claim.rename(kept.path(directory, kind=FAILED) if complaint else claim.with_suffix(KEPT))
    if complaint:
        return Outcome("failed", complaint)
    complaint = complaint_of_virsh("define", xml)
    return Outcome("started", complaint and f"but it is not defined: {complaint}")


def recover(kept: KeptDomain) -> Outcome:
    try:
        if kept.is_on_a_copy():
            return Outcome("failed", f"none of its disks is in {kept.mountpoint}")
        answers = images_on_volumes(kept)
        if any(answer.get("is_drained") for answer in answers):
            return Outcome("failed", "this host is drained")
        home, this_host = answers[0]["mountpoint"], answers[0]["host"]
        if home != kept.mountpoint:
            copies = [copy for copy in domains_of(home, kept.host) if copy.name == kept.name]
            if not copies:
                return Outcome("claimed", f"see 'atsfs vm list {home}'")
            kept = copies[0]
        return find_obstacle(kept, answers) or claim_and_start(kept, this_host)
    except (OSError, ValueError) as error:
        return Outcome("failed", str(error))


def recover_when_free(silence_shows_at: float, kept: KeptDomain) -> Outcome:
    """Waits for the takeover of its host, unless that goes on beating."""
    while (outcome := recover(kept)).state == "held" and outcome.detail.startswith(f"{kept.host} "):
        if time.monotonic() > silence_shows_at and states_of_hosts(kept.mountpoint).get(kept.host) != "lost":
            return recover(kept)
        time.sleep(1)
    return outcome


def recover_host(mountpoint: str, form: str, host: str, *names: str) -> int:
    states = states_of_hosts(mountpoint)
    if host not in {*states, *hosts_with_definitions(mountpoint)}:
        raise OSError(f"the volume knows no host {host!r}; 'atsfs hosts' lists them")
    kinds = (KEPT, FAILED) if states.get(host) == "live" else (KEPT, FAILED, STARTING)
    domains = [kept for kept in domains_of(mountpoint, host, kinds) if not names or kept.name in names]
    for name in set(names) - {kept.name for kept in domains}:
        raise OSError(f"{host} has kept no domain {name!r}; 'atsfs vm list' lists them")
    results, attempt = [], functools.partial(recover_when_free, time.monotonic() + SILENCE_SECONDS)
    with ThreadPoolExecutor(PARALLEL_STARTS) as threads:
        for kept, outcome in zip(domains, threads.map(attempt, domains)):
            results.append({"name": kept.name, **outcome._asdict()})
            if form != "json":
                print(": ".join(filter(None, [kept.name, *outcome])), flush=True)
    if form == "json":
        print(json.dumps({"domains": results}, indent=2))
    elif not domains:
        print(f"{host} has left no domain on this volume.")
    return int(any(result["state"] in ("failed", "held") for result in results))
