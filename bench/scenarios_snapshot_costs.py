"""What snapshots and backups cost, beside what has changed. Guests scatter small writes."""

import json
import mmap
import os
import random
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from contest import OURS, Contest, WrongAnswer
from subjects import LARGEST_IMAGE, MIB, Atsfs, in_parallel

PAGE = 4096
PAGES_PER_MIB = MIB // PAGE
NIGHTS_MIB = 15_000 * 1000  # 15,000 disks each touch 1,000 MiB a day
ARRAY = {"command_rate": 100_000, "in_memory": "64M"}


class Disk:
    """An open image, and the day on which each of its pages was last written."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.days: dict[int, int] = {}

    @contextmanager
    def opened(self, path: Path | None = None) -> Iterator[int]:
        descriptor = os.open(path or self.path, os.O_DIRECT | (os.O_RDONLY if path else os.O_RDWR))
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    def content(self, page: int) -> bytes:
        return struct.pack("<QQ", page, self.days[page]) * (PAGE // 16)

    def write_a_page_in_each(self, blocks: list[int], day: int, dice: random.Random) -> None:
        self.write([block * PAGES_PER_MIB + dice.randrange(PAGES_PER_MIB) for block in blocks], day)

    def write(self, pages: list[int], day: int) -> None:
        self.days.update(dict.fromkeys(pages, day))

        def write(descriptor: int, page: int) -> None:
            with mmap.mmap(-1, PAGE) as aligned:
                aligned.write(self.content(page))
                os.pwritev(descriptor, [aligned], page * PAGE)

        with self.opened() as descriptor:
            in_parallel(partial(write, descriptor), pages, 16)

    def read(self, pages: list[int], path: Path | None = None) -> None:
        """Each page that was written is compared."""

        def read_one(descriptor: int, page: int) -> None:
            with mmap.mmap(-1, PAGE) as aligned:
                os.preadv(descriptor, [aligned], page * PAGE)
                if page in self.days and aligned.read() != self.content(page):
                    raise WrongAnswer(f"page {page} of {path or self.path}")

        with self.opened(path) as descriptor:
            in_parallel(partial(read_one, descriptor), pages, 8)


def traffic(subject: Atsfs) -> Counter[str]:
    totals: Counter[str] = Counter()
    for operations in subject.array.counters().values():
        for operation, each in operations.items():
            totals["commands"] += each["commands"]
            totals[operation] += each["sectors"] * 512
    return totals


@contextmanager
def metered(subject: Atsfs) -> Iterator[dict[str, float]]:
    """Afterwards it has the seconds, the commands, and the bytes read and written, with heartbeats."""
    cost: dict[str, float] = {}
    before, began = traffic(subject), time.monotonic()
    yield cost
    cost["seconds"] = time.monotonic() - began
    after = traffic(subject)
    cost.update({name: after[name] - before[name] for name in ("commands", "read", "write")})


def stream_of(subject: Atsfs, *arguments: object) -> bytes | None:
    command = [subject.programs / "atsfs", "send", *map(str, arguments)]
    sent = subprocess.run(command, capture_output=True, check=False)
    return sent.stdout if sent.returncode == 0 else None


def fresh_subjects(contest: Contest, **setting: object) -> Iterator[Atsfs]:
    for _ in contest.rounds():
        for name in contest.in_order([name for name in OURS if name in contest.options.subjects]):
            with contest.subjects([name], images=0, array_options=ARRAY, **setting) as (subject,):
                yield subject


def bytes_of(subject: Atsfs, disks: list[Disk], *fields: str) -> int:
    reports = [json.loads(subject.lab.atsfs("info", disk.path, "--json").stdout) for disk in disks]
    return sum(report[field] for report in reports for field in fields)


def has_packs(subject: Atsfs) -> bool:
    return '"packs"' in subject.lab.atsfs("status", subject.host(0).mount, "--json", check=False).stdout


def wait_until_packed(subject: Atsfs, disk: Disk) -> None:
    def is_due() -> bool:
        root = subject.lab.atsfs("inspect", disk.path.parent, "root", f"/{disk.path.name}", "--json").stdout
        return any(copy["fields"]["collection_due"] for copy in json.loads(root)["records"] if "fields" in copy)

    while is_due():
        time.sleep(0.2)


@contextmanager
def metered_until_freed(subject: Atsfs, hosts: int, blocks: int) -> Iterator[dict[str, float]]:
    goal = subject.counters(range(hosts))["blocks_freed"] + blocks
    with metered(subject) as cost:
        yield cost
        while subject.counters(range(hosts))["blocks_freed"] < goal:
            time.sleep(0.05)


def deletion(contest: Contest) -> None:
    """After a day that wrote one page in each of its blocks, every disk gets a snapshot, and loses the older one."""
    hosts, blocks = contest.scaled((8, list(range(0, 2048, 4))), (2, list(range(0, 64, 4))))
    for subject in fresh_subjects(contest, hosts=hosts):
        dice = random.Random(contest.round)
        disks = [Disk(subject.path(f"disk-{host}", host)) for host in range(hosts)]
        holders = [open(disk.path, "w+b", buffering=0) for disk in disks]  # as guests do
        for holder, disk in zip(holders, disks, strict=True):
            holder.truncate(20 << 30)
            disk.write_a_page_in_each(blocks, 0, dice)
            subject.lab.atsfs("snapshot", "create", f"{disk.path}@old")
        used = bytes_of(subject, disks, "allocated_bytes", "map_bytes")
        for disk in disks:
            disk.write_a_page_in_each(blocks, 1, dice)
        changed_mib = hosts * len(blocks)
        contest.rest([subject])
        with metered_until_freed(subject, hosts, changed_mib * has_packs(subject)) as packing:
            in_parallel(partial(subject.lab.atsfs, "snapshot", "create"), [f"{disk.path}@new" for disk in disks])
        contest.rest([subject])
        kept = bytes_of(subject, disks, "allocated_bytes", "map_bytes") - used
        to_free = bytes_of(subject, disks, "allocated_bytes") // MIB - changed_mib
        with metered_until_freed(subject, hosts, to_free) as cost:
            in_parallel(partial(subject.lab.atsfs, "snapshot", "delete"), [f"{disk.path}@old" for disk in disks])
        for holder, disk in zip(holders, disks, strict=True):
            holder.close()
            disk.read(list(disk.days), Path(f"{disk.path}@new"))
        contest.record(
            subject,
            moved_per_changed_byte=(cost["read"] + cost["write"]) / (changed_mib * PAGE),
            moved_in_all_per_changed_byte=sum(part["read"] + part["write"] for part in (packing, cost))
            / (changed_mib * PAGE),
            night_hours=NIGHTS_MIB / changed_mib * (packing["seconds"] + cost["seconds"]) / 3600,
            space_per_changed_byte=kept / (changed_mib * PAGE),
        )


def large_week(contest: Contest) -> None:
    """An aged image of 4 TiB has seven snapshots, between which the same 1,500 blocks were written and packed."""
    days, writes, reads = contest.scaled((7, 1500, 1000), (2, 20, 20))
    for subject in fresh_subjects(contest, hosts=2, percent_full=90):
        dice, disk = random.Random(contest.round), Disk(subject.path(LARGEST_IMAGE, 0))
        size = disk.path.stat().st_size
        hot = dice.sample(range(size // MIB), writes)
        for day in range(days):
            subject.lab.atsfs("snapshot", "create", f"{disk.path}@n{day}")
            wait_until_packed(subject, disk)
            disk.write_a_page_in_each(hot, day, dice)
        contest.rest([subject])
        disk.path = subject.path(LARGEST_IMAGE, 1)
        with disk.opened() as guest:
            os.pwrite(guest, mmap.mmap(-1, PAGE), 0)  # which takes the lease
            with metered(subject) as cold:
                disk.read([dice.randrange(1, size // PAGE) for _ in range(reads)])
        with metered(subject) as listing:
            subject.lab.atsfs("snapshot", "list", disk.path)
        with metered(subject) as info:
            subject.lab.atsfs("info", disk.path)
        with metered(subject) as sending:
            stream = stream_of(subject, "-i", f"n{days - 2}", f"{disk.path}@n{days - 1}")
        assert stream
        disk.read([page for page in disk.days if page != 0])
        contest.record(
            subject,
            cold_read_kib=cold["read"] / reads / 1024,
            cold_read_commands=cold["commands"] / reads,
            list_s=listing["seconds"],
            info_s=info["seconds"],
            read_per_byte_sent=sending["read"] / len(stream),
            send_s=sending["seconds"],
        )


def clone_streams(contest: Contest) -> None:
    """Eight clones of a template of 64 MiB have each written 1 MiB, and are sent to another directory."""
    for subject in fresh_subjects(contest, hosts=1):
        dice, atsfs = random.Random(contest.round), subject.programs / "atsfs"
        template, copy = subject.path("template", 0), subject.path("copy-of-template", 0)
        template.write_bytes(dice.randbytes(contest.scaled(64, 2) * MIB))
        subject.lab.atsfs("snapshot", "create", f"{template}@ready")
        subprocess.run([atsfs, "receive", copy], input=stream_of(subject, f"{template}@ready"), check=True)
        sent = 0
        for number in range(8):
            clone = subject.path(subject.clone(f"clone-{number}", 0, "template@ready"), 0)
            with open(clone, "r+b") as file:
                file.write(dice.randbytes(MIB))
            subject.lab.atsfs("snapshot", "create", f"{clone}@night")
            changes = stream_of(subject, "-i", f"{template}@ready", f"{clone}@night")
            stream = changes or stream_of(subject, f"{clone}@night")  # an older version has only that
            assert stream
            received = subject.path(f"copy-{number}", 0)
            origin = ["--origin", str(copy)] if changes else []
            subprocess.run([atsfs, "receive", *origin, received], input=stream, check=True)
            if received.read_bytes() != clone.read_bytes():
                raise WrongAnswer(f"{received} differs from its clone")
            sent += len(stream)
        contest.record(subject, streams_mib=sent / MIB)
