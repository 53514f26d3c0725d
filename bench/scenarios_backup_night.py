"""A night of `atsfs backup` for a whole fleet with few changes, done by one host."""

import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from contest import Contest, WrongAnswer
from lab import Lab
from subjects import MIB, Atsfs

PAGE, CHANGED_PAGES, TEMPLATE_BLOCKS = 4096, 4, 16
CHECKED_DISKS = 20
DEFAULT_WORKERS, FIRST_NIGHTS_WORKERS = 8, 64  # the first night only sets the scene


def make_fleet(subject: Atsfs, count: int) -> list[Path]:
    template = subject.path("fleet", 0) / "template"
    template.parent.mkdir()
    template.write_bytes(random.randbytes(TEMPLATE_BLOCKS * MIB))
    os.truncate(template, 40 << 30)
    subject.lab.atsfs("snapshot", "create", f"{template}@ready")
    disks = [template.with_name(f"disk{number}") for number in range(count)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda disk: subject.lab.atsfs("clone", f"{template}@ready", disk), disks))
    return disks


def change(disk: Path) -> None:
    with open(disk, "r+b", buffering=0) as file:
        block = random.randrange(TEMPLATE_BLOCKS) * MIB
        for page in random.sample(range(MIB // PAGE), CHANGED_PAGES):
            os.pwrite(file.fileno(), random.randbytes(PAGE), block + page * PAGE)


def back_up(subject: Atsfs, destination: Path, files: int, workers: int = DEFAULT_WORKERS) -> float:
    began = time.monotonic()
    done = subject.lab.atsfs("backup", "run", subject.path("fleet", 0), "--to", destination, "--keep", "1", "--json",
                             "--parallel", workers, timeout=3600)
    if json.loads(done.stdout)["done"] != files:
        raise WrongAnswer(f"a night has missed files: {done.stdout}")
    return time.monotonic() - began


def compare_whole(disk: Path, copy: Path) -> None:
    subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", copy, disk], check=True)


def check(subject: Atsfs, destination: Path, disks: list[Path],
          compare: Callable[[Path, Path], None] = compare_whole) -> None:
    def verify(disk: Path) -> None:
        if json.loads(subject.lab.atsfs("backup", "verify", disk, "--to", destination, "--json").stdout)["equal"] != 1:
            raise WrongAnswer(f"the backup of {disk} cannot be compared")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(verify, random.sample(disks, min(len(disks), CHECKED_DISKS))))
    copy = subject.directory / "copy"
    subject.lab.atsfs("backup", "restore", disks[0], "--from", destination, "--as", copy)
    compare(disks[0], copy)
    copy.unlink()


def nights_to(contest: Contest, subject: Atsfs, destination: Path, disks: list[Path]) -> None:
    guest = {1: {"guest": {"images": [0], "rate": 2000, "reads": 1, "overwrites": 1}}}
    seconds, files = contest.scaled(10, 0.2), len(disks) + 1
    contest.say(f"the first night took {back_up(subject, destination, files, FIRST_NIGHTS_WORKERS):.0f} s")
    for _ in contest.turns([subject]):
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(change, disks))
            calm = contest.measure(subject, guest, seconds).p99("guest")
            night = pool.submit(back_up, subject, destination, files)
            time.sleep(seconds / 2)
            beside = contest.measure(subject, guest, seconds).p99("guest")
            contest.record(subject, night_s=night.result(), calm_p99_ms=calm, p99_ms=beside)
    check(subject, destination, disks)


def night(contest: Contest, to_a_volume: bool) -> None:
    with contest.subjects(["atsfs"], hosts=2, daemons=1, working_blocks=contest.scaled(256, 8)) as subjects:
        for subject in (one for one in subjects if isinstance(one, Atsfs)):
            disks, place = make_fleet(subject, contest.scaled(6000, 4)), subject.directory / "elsewhere"
            if to_a_volume:
                other = Lab(place, 1, latency=contest.latency, bin_directory=subject.programs,
                            san_options={"audit": "off"})
                place = subject.enter_context(other).hosts[0].mount / "backups"
            nights_to(contest, subject, place, disks)


def to_a_directory(contest: Contest) -> None:
    """One host backs up 6,000 clones with four new pages each to a directory, and prunes the night before."""
    night(contest, False)


def to_another_volume(contest: Contest) -> None:
    """The same to another volume, on an array with the same latency."""
    night(contest, True)
