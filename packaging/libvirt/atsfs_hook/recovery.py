"""Starts a lost domain on this host, for `atsfs vm recover` and for restarter.py.

- A domain is started only if a disk shows that it was lost, and none that it has moved on (evidence.py).
- A host claims it by renaming its XML, on the volume of its first disk. Only one rename succeeds.
- The renamed file says that a start is owed, so the claimant may die at any moment.
- A claimant that has been taken over since it judged the disks changes no record any more.
"""

import contextlib
import fcntl
import functools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from .commands import ask_about_image, can_migrate
from .definitions import DIRECTORY, FAILED, KEPT, MOVED, OUTDATED, STARTING, directory_on
from .domains import VIRSH, running_names, shared_disks
from .doubts import doubt_about
from .evidence import CHANGED, LOST, SILENT, WAITING, Evidence, Use, judge_disk, this_boot
from .kept_domains import KeptDomain, domains_of, hosts_with_definitions, name_of_this_host, states_of_hosts
from .lives import Life
from .tpms import state_elsewhere, with_lasting_state

PARALLEL_STARTS = 4
SILENCE_SECONDS = 3  # after which `atsfs hosts` calls a host silent


class Outcome(NamedTuple):
    state: str  # started, failed, held, stopped, or claimed by another
    detail: str = ""


def images_on_volumes(kept: KeptDomain) -> dict[str, dict]:
    """can_migrate()'s answers, by disk. libvirt makes NVRAM anew if that was on the lost host's own disk."""
    answers = {}
    for disk, image in kept.images().items():
        answer = can_migrate(image)
        if answer["volume"] is None and disk != "nvram":
            raise OSError(f"{image}: {answer['problem']}")
        if answer["volume"]:
            answers[disk] = answer
    if not answers:
        raise OSError("none of its disks is on a volume that this host has mounted")
    return answers


def lease_of(answer: dict, hosts: set[str]) -> dict:
    """Its "last_holder" is one of `hosts`, or None. Asking has a holder taken over after the grace."""
    lease = ask_about_image(answer, "need_writer", hosts=list(hosts))
    if not lease:
        raise OSError("the daemon cannot say who holds its disks; see 'atsfs status'")
    if "tenure" not in lease:
        raise OSError(f"the daemon of {answer['mountpoint']} is older than this program; restart it")
    return {**lease, "inode": answer["inode"], "ticket": ask_about_image(answer, "last_ticket").get("ticket")}


def has_died(kept: KeptDomain, answer: dict) -> bool:
    """For a domain that holds no disk. Asking has its host taken over after the grace."""
    if kept.kind != KEPT:
        return True
    if kept.host == answer["host"]:
        return kept.evidence().boot != this_boot()
    return ask_about_image(answer, "need_host", host=kept.host).get("has_ended", False)


def refusal(kept: KeptDomain, reason: str) -> Outcome:
    return Outcome("failed", f"{reason} after its XML was kept, so a boot could ruin a disk. Correct the disks in "
                             f"a copy of {kept.path(f'{kept.mountpoint}/{DIRECTORY}')}, and define and start that")


def judge(kept: KeptDomain, answers: dict[str, dict]) -> Outcome | dict[str, Use]:
    """The obstacle, or else the evidence by which its claim can be judged again."""
    known, verdicts, uses = kept.evidence().disks, {}, {}
    for disk, answer in answers.items():
        use, is_shared = known.get(disk, Use()), disk in shared_disks(kept.domain)
        hosts = {kept.host, use.host or kept.host}
        lease = lease_of(answer, hosts)
        if lease["holder"] and not (is_shared and lease["holder"] == answer["host"]):
            return Outcome("held", f"{lease['holder']} holds its disk")
        verdicts[disk] = judge_disk(use, lease, hosts, is_shared)
        uses[disk] = use if verdicts[disk] == SILENT else Use(answer["host"], answer["inode"], tenure=lease["tenure"])
    said = set(verdicts.values())
    # A failed start that noted nothing may be what has released the disks.
    is_unexplained = kept.kind == FAILED and all(use.tenure is None for use in known.values())
    if kept.kind == OUTDATED or (CHANGED in said and (is_unexplained or said & {LOST, WAITING})):
        changed = [kept.images()[disk] for disk in verdicts if verdicts[disk] == CHANGED]
        reason = f"{changed[0]} was released, written or replaced" if changed else "its disks were changed"
        return refusal(kept, reason)
    if not said & {LOST, WAITING}:
        return Outcome("stopped", "its disks were released in order, or have been used elsewhere since")
    if LOST not in said and not has_died(kept, next(iter(answers.values()))):
        return Outcome("held", f"{kept.host} is alive, and may still have it; if not, recover it there")
    return uses


def complaint_of_virsh(command: str, xml: bytes) -> str:
    done = subprocess.run([*VIRSH, command, "/dev/stdin"], input=xml, capture_output=True)
    return " ".join(done.stderr.decode(errors="replace").split()) or "virsh failed" if done.returncode else ""


def create(kept: KeptDomain) -> str:
    """Returns the complaint. A pool does not know the images that other hosts have made."""
    for pool in {source.attrib["pool"] for source in kept.domain.iterfind("devices/disk//source[@pool]")}:
        subprocess.run([*VIRSH, "pool-refresh", "--pool", pool], capture_output=True)
    return complaint_of_virsh("create", with_lasting_state(kept.xml))


def after_a_failure(uses: dict[str, Use], answers: dict[str, dict]) -> Evidence:
    """A QEMU that fails to start may have held the disks, and that outdates nothing."""
    disks = {}
    for disk, use in uses.items():
        lease = lease_of(answers[disk], {answers[disk]["host"]})
        disks[disk] = use._replace(host="", tenure=lease["tenure"] if lease["last_holder"] else use.tenure)
    return Evidence("", disks)


def start_claimed(life: Life, kept: KeptDomain, claim: Path, moved: Path, uses: dict[str, Use],
                  answers: dict[str, dict]) -> str:
    """Returns the complaint."""
    try:
        life.write(claim, Evidence(this_boot(), uses).added_to(kept.xml))
        life.write(moved, kept.xml)
        life.remove(claim.with_suffix(MOVED))
        if (complaint := create(kept)) and claim.exists():
            life.write(claim, after_a_failure(uses, answers).added_to(kept.xml))
    except OSError as error:
        return str(error)
    return complaint


def claim_and_start(kept: KeptDomain, this_host: str, answers: dict[str, dict]) -> Outcome:
    with open(f"/run/libvirt/atsfs-start-{kept.name}.lock", "w") as lock, directory_on(kept.mountpoint) as directory:
        fcntl.flock(lock, fcntl.LOCK_EX)  # a rename within this host's directory would exclude nobody
        life = Life(kept.mountpoint, this_host)
        if isinstance(uses := judge(kept, answers), Outcome):
            return uses
        if kept.name in running_names():
            return Outcome("held", "a domain of that name is running here")
        if doubt := doubt_about(kept, answers):
            return refusal(kept, doubt)
        if state := state_elsewhere(kept.domain):
            return Outcome("failed", f"its TPM's state, {state}, is not on a volume here, so it would boot without its "
                                     f"keys. Bring the state here, and define and start "
                                     f"{kept.path(f'{kept.mountpoint}/{DIRECTORY}')}")
        source, claim = kept.path(directory), kept.path(directory, this_host, STARTING)
        moved = kept.path(directory, kind=MOVED)
        claim.parent.mkdir(0o700, exist_ok=True)
        if not life.rename(source, claim):
            return Outcome("claimed", "another host is starting it")
        if claim.read_bytes() != kept.xml:
            life.rename(claim, source)
            return Outcome("failed", "its XML has just been replaced; try again")
        if complaint := start_claimed(life, kept, claim, moved, uses, answers):
            with contextlib.suppress(OSError):  # then the start is still owed, by this host's claim
                life.remove(moved)
                life.rename(claim, kept.path(directory, kind=FAILED))
            return Outcome("failed", complaint)
        with contextlib.suppress(OSError):  # its follower does as much
            life.rename(claim, claim.with_suffix(KEPT))
    complaint = complaint_of_virsh("define", kept.xml)
    return Outcome("started", complaint and f"but it is not defined: {complaint}")


def recover(kept: KeptDomain) -> Outcome:
    try:
        if kept.is_on_a_copy():
            return Outcome("failed", f"none of its disks is in {kept.mountpoint}")
        answers = images_on_volumes(kept)
        if any(answer["volume"] and answer.get("is_drained", False) is None for answer in answers.values()):
            return Outcome("failed", "cannot read whether this host is drained")
        if any(answer.get("is_drained") for answer in answers.values()):
            return Outcome("failed", "this host is drained")
        first = next(iter(answers.values()))
        if (home := first["mountpoint"]) != kept.mountpoint:
            copies = [copy for copy in domains_of(home, kept.host) if copy.name == kept.name]
            if not copies:
                return Outcome("claimed", f"see 'atsfs vm list {home}'")
            kept, answers = copies[0], images_on_volumes(copies[0])
        return claim_and_start(kept, first["host"], answers)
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
    is_a_live_peer = states.get(host) == "live" and host != name_of_this_host(mountpoint)
    kinds = (KEPT, OUTDATED, FAILED) + (() if is_a_live_peer else (STARTING,))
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
