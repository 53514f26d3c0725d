"""Hosts compete for one array. It and the fleet are a tenth of the target's."""

import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from contest import OURS, Contest, WrongAnswer
from scenarios_freeing import punch
from subjects import MIB, WHOLE_BLOCKS, Atsfs, Subject, in_parallel

COMMAND_RATE, LINK_MIB = 10_000, 300
ARRAY = {"command_rate": COMMAND_RATE, "link_rate": f"{LINK_MIB}M"}
QUIET = {"images": [0, 1], "rate": 375, "reads": 25, "overwrites": 75, "flushed": 0.1}
FLOODING_DISKS = 8  # of each host that floods
ONSET_SECONDS = 2
FLOODS = {
    "small": ({"reads": 1, "depth": 64}, {"pages_per_working_block": 32}),
    "large": ({"overwrites": 1, "depth": 8}, WHOLE_BLOCKS),
}

Streams = dict[int, dict[str, dict[str, object]]]


def array_totals(subject: Subject) -> Counter[str]:
    totals: Counter[str] = Counter()
    for operations in subject.array.counters().values():
        for operation, each in operations.items():
            totals.update({"commands": each["commands"], operation: each["sectors"] * 512})
    return totals


def flood_of(stream: dict[str, int], name: str = "flood") -> dict[str, dict[str, object]]:
    return {f"{name} {disk}": {**stream, "images": [disk]} for disk in range(FLOODING_DISKS)}


def beside_quiet_guests(
    contest: Contest, subject: Subject, prefix: str, quiet: Streams, noise: Streams, chores: Callable[[], object] | None
) -> None:
    """The array's use is that of its busiest part, from the end of the onset."""
    seconds, onset = contest.scaled((10, ONSET_SECONDS), (1, 0))
    calm = contest.measure(subject, quiet, contest.scaled(4, 1))
    time.sleep(onset)  # reading back makes the quiet guests busy for a moment
    used: Counter[str] = Counter()

    def watch_the_array() -> None:
        time.sleep(onset)
        used.subtract(array_totals(subject))
        time.sleep(seconds - onset)
        used.update(array_totals(subject))

    jobs = [watch_the_array, *([chores] if chores else [])]
    busy = contest.measure(subject, quiet | noise, seconds, lambda: in_parallel(lambda job: job(), jobs))
    link_seconds = max(used["read"], used["write"]) / MIB / LINK_MIB
    figures = {
        "calm_p99_ms": calm.p99("quiet"),
        "p99_ms": busy.percentiles("quiet", onset)["p99_ms"],
        "after_1s_p99_ms": busy.percentiles("quiet", min(onset, 1))["p99_ms"],
        "onset_p99_ms": busy.p99("quiet"),
        "array_percent": 100 * max(used["commands"] / COMMAND_RATE, link_seconds) / (seconds - onset),
    }
    contest.record(subject, **{prefix + name: value for name, value in figures.items()})


def floods(contest: Contest) -> None:
    """Quiet guests' p99 while a sixth of the hosts flood, with small reads and with large writes."""
    hosts, flooding = contest.scaled((12, 2), (3, 1))
    quiet: Streams = {host: {"quiet": QUIET} for host in range(flooding, hosts)}
    for name, (stream, plan) in FLOODS.items():
        noise: Streams = dict.fromkeys(range(flooding), flood_of(stream))
        setting = {"hosts": hosts, "images": FLOODING_DISKS, "working_blocks": 16, "array_options": ARRAY}
        with contest.subjects(("thick", *OURS), peculiar=dict.fromkeys(noise, plan), **setting) as subjects:
            for subject in contest.turns(subjects):
                beside_quiet_guests(contest, subject, f"{name}_", quiet, noise, None)


def prepare_chores(contest: Contest, subject: Atsfs, stack: ExitStack, host: int) -> list[Callable[[], object]]:
    def disk(kind: str, mib: int) -> tuple[str, int]:
        path = subject.path(f"{kind}-{host}.raw", host)
        descriptor = stack.enter_context(open(path, "w+b", buffering=0)).fileno()
        os.posix_fallocate(descriptor, 0, mib * MIB)
        return str(path), descriptor

    atsfs, copied_mib = subject.lab.atsfs, contest.scaled(48, 4)
    sent, _ = disk("sent", contest.scaled(1024, 8))
    atsfs("snapshot", "create", f"{sent}@full")
    deleted, descriptor = disk("deleted", copied_mib)
    atsfs("snapshot", "create", f"{deleted}@old")
    for block in range(copied_mib):
        os.pwrite(descriptor, os.urandom(4096), block * MIB)
    atsfs("snapshot", "create", f"{deleted}@new")
    clone = subject.path(subject.clone(f"flattened-{host}.raw", host, f"deleted-{host}.raw@new"), host)
    _, trimmed = disk("trimmed", contest.scaled(2048, 8))

    def for_a_while(*arguments: object) -> Callable[[], object]:
        command = ["timeout", str(contest.scaled(10, 1)), str(subject.programs / "atsfs"), *map(str, arguments)]

        def run() -> None:
            if subprocess.run(command, stdout=subprocess.DEVNULL).returncode not in (0, 124):
                raise RuntimeError(f"{command} failed")

        return run

    delete = partial(atsfs, "snapshot", "delete", f"{deleted}@old")
    return [for_a_while("send", f"{sent}@full"), for_a_while("flatten", clone), delete, partial(punch, trimmed)]


def all_chores(contest: Contest) -> None:
    """Their p99 while every host sends a backup, deletes a snapshot, flattens a clone and trims."""
    hosts = contest.scaled(12, 3)
    quiet: Streams = {host: {"quiet": QUIET} for host in range(hosts)}
    setting = {"hosts": hosts, "images": 2, "array_options": ARRAY}
    for _ in contest.rounds():
        for name in contest.in_order([name for name in OURS if name in contest.options.subjects]):
            with contest.subjects([name], **setting) as (subject,), ExitStack() as stack:
                by_host = in_parallel(partial(prepare_chores, contest, subject, stack), range(hosts))
                jobs = [job for each in by_host for job in each]
                contest.rest([subject])
                beside_quiet_guests(contest, subject, "", quiet, {}, partial(in_parallel, lambda job: job(), jobs))


def weights(contest: Contest) -> None:
    """Tenants with weights of 1 and 3 flood from different hosts."""
    stream, plan = FLOODS["small"]
    setting = {"hosts": 4, "images": FLOODING_DISKS, "peculiar": dict.fromkeys(range(4), plan), "array_options": ARRAY}
    tenants = ["light", "light", "heavy", "heavy"]
    with contest.subjects(["atsfs"], **setting) as subjects:
        for subject in subjects:
            for tenant, weight in {"light": 1, "heavy": 3}.items():
                subject.path(tenant, 0).mkdir()
                subject.lab.atsfs("weight", subject.path(tenant, 0), str(weight))
            for number, image in enumerate(sorted(subject.host(0).mount.glob("*.raw"))):
                image.rename(subject.path(tenants[number // FLOODING_DISKS], 0) / image.name)
        for subject in contest.turns(subjects):
            streams = {host: flood_of(stream, tenant) for host, tenant in enumerate(tenants)}
            traffic = contest.measure(subject, streams, contest.scaled(10, 1)).traffic
            answered: Counter[str] = Counter()
            for name, each in traffic.items():
                answered[name.split()[0]] += each.latencies(contest.scaled(4, 0)).answered
            ratio = answered["heavy"] / answered["light"]
            contest.record(subject, ratio=ratio, error_percent=100 * abs(ratio / 3 - 1))


def lone_guest(contest: Contest) -> None:
    """One busy guest on an array that is otherwise idle, and what a quiet host's 125 disks cost it."""
    with contest.subjects(OURS, hosts=2, images=contest.scaled(125, 4), array_options=ARRAY) as subjects:
        for subject in contest.turns(subjects):
            stream = {"images": list(range(subject.setting.images)), "rate": 375, "reads": 1}
            quiet = contest.measure(subject, {1: {"quiet": stream}}, contest.scaled(6, 1))
            time.sleep(contest.scaled(6, 0))  # until the other host's guests are forgotten
            stream = {"images": [0], "reads": 1, "depth": 64}
            busy = contest.measure(subject, {0: {"busy": stream}}, contest.scaled(4, 1))
            contest.record(
                subject,
                commands_per_request=max(quiet.commands.values()) / quiet.traffic["quiet"].latencies().answered,
                rate=busy.traffic["busy"].rate(),
            )


def boot_storm(contest: Contest) -> None:
    """17 clones on each host read the same 16 MiB of their template, 64 KiB at a time."""
    hosts, clones, mib = contest.scaled((12, 17, 16), (2, 3, 2))
    piece, data = 64 * 1024, os.urandom(mib * MIB)

    def boot(descriptor: int) -> None:
        for offset in range(0, len(data), piece):
            if os.pread(descriptor, piece, offset) != data[offset : offset + piece]:
                raise WrongAnswer(f"a clone has other bytes than its template at {offset}")

    def open_clones(subject: Atsfs, stack: ExitStack, host: int) -> list[int]:
        names = [f"vm-{contest.round}-{host}-{number}" for number in range(clones)]
        paths = [subject.path(subject.clone(name, host, "golden@ready"), host) for name in names]
        descriptors = [stack.enter_context(open(path, "r+b", buffering=0)).fileno() for path in paths]
        for descriptor in descriptors:
            os.pwrite(descriptor, bytes(4096), len(data))  # for the lease, which a guest would have
        return descriptors

    with contest.subjects(OURS, hosts=hosts, images=0, array_options=ARRAY) as subjects:
        for subject in subjects:
            subject.path("golden", 0).write_bytes(data + bytes(MIB))
            subject.lab.atsfs("snapshot", "create", subject.path("golden@ready", 0))
        for subject in contest.turns(subjects):
            with ExitStack() as stack:
                by_host = in_parallel(partial(open_clones, subject, stack), range(hosts))
                contest.rest([subject])
                before, began = array_totals(subject), time.monotonic()
                in_parallel(boot, [descriptor for each in by_host for descriptor in each])
                seconds, read = time.monotonic() - began, array_totals(subject)["read"] - before["read"]
            contest.record(subject, template_reads=read / hosts / len(data), seconds=seconds)


def mount_storm(contest: Contest) -> None:
    """240 hosts with two paths mount at once, on an array that takes 15 ms for each login."""
    array = {"preset": "limited", "portals": 2, "max_registrations": 1024}
    for _ in contest.rounds():
        with contest.subjects(["atsfs"], array_options=array) as subjects:
            for subject in subjects:
                began, options = time.monotonic(), ["--wait-for-lun", "10m"]
                hosts = [subject.lab.add_host(None, options, wait=False) for _ in range(contest.scaled(239, 3))]
                for host in hosts:
                    host.wait_until_mounted(600)
                seconds = time.monotonic() - began
                contest.record(subject, mounted_s=seconds, fences=sum(host.counters()["fences"] for host in hosts))
