"""`atsfs send`, against the rate at which the bare LUN can be read."""

import os
import random
import subprocess
import time
from pathlib import Path

from contest import OURS, Contest
from subjects import MIB, WHOLE_BLOCKS, Atsfs

DEPTH = 16  # of the bare LUN's reader, and as many MiB as `send` has under way
SIZES = {"small": 4 << 30, "large": 4 << 40}  # of two images with the same data and changes
PAGE = 4096


def make_snapshots(subject: Atsfs, image: Path, size: int, blocks: int) -> None:
    """The second has a new page in each of the first's blocks, which lie in 16 runs."""
    dice = random.Random(1)
    offsets = [size // 16 * (block % 16) + block // 16 * MIB for block in range(blocks)]
    with open(image, "wb", buffering=0) as file:
        file.truncate(size)
        for name, length in (("old", MIB), ("new", PAGE)):
            data = dice.randbytes(length)
            for offset in sorted(offsets):
                os.pwrite(file.fileno(), data, offset + dice.randrange(MIB // length) * length)
            subject.lab.atsfs("snapshot", "create", f"{image}@{name}")


def seconds_to_send(subject: Atsfs, *arguments: object) -> float:
    began = time.monotonic()
    subprocess.run([subject.programs / "atsfs", "send", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - began


def check_streams(subject: Atsfs, image: Path) -> None:
    copy, atsfs = subject.directory / "copy", subject.programs / "atsfs"
    for arguments in (f"{image}@old", f"-i old {image}@new"):
        subprocess.run(f"{atsfs} send {arguments} | {atsfs} receive {copy}", shell=True, check=True)
    subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", copy, f"{image}@new"], check=True)
    copy.unlink()


def measure_sends(contest: Contest, subject: Atsfs, blocks: int) -> None:
    small, large = (subject.path(name, 0) for name in SIZES)
    guest = {1: {"guest": {"images": [0], "rate": 2000, "reads": 1, "overwrites": 1}}}
    seconds = contest.scaled(2, 0.2)

    def keep_sending() -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            seconds_to_send(subject, f"{small}@old")

    contest.record(
        subject,
        mib_per_s=blocks / seconds_to_send(subject, f"{small}@old"),
        small_changes_ms=1000 * seconds_to_send(subject, "-i", "old", f"{small}@new"),
        large_changes_ms=1000 * seconds_to_send(subject, "-i", "old", f"{large}@new"),
        calm_p99_ms=contest.measure(subject, guest, seconds).p99("guest"),
        sending_p99_ms=contest.measure(subject, guest, seconds, keep_sending).p99("guest"),
    )


def send(contest: Contest) -> None:
    """A full stream of 1 GiB, 1,024 changed pages of a small and a large image, and a guest beside it."""
    blocks = contest.scaled(1024, 16)
    reads = {0: {"reads": {"images": [0], "depth": DEPTH, "reads": 1}}}
    # The first guest reads the bare LUN. The second has small requests, and runs beside our send.
    with contest.subjects(["direct", *OURS], hosts=2, daemons=1, working_blocks=contest.scaled(256, 8),
                          peculiar={0: WHOLE_BLOCKS}) as subjects:
        ours = [subject for subject in subjects if isinstance(subject, Atsfs)]
        for subject in ours:
            for name, size in SIZES.items():
                make_snapshots(subject, subject.path(name, 0), size, blocks)
                check_streams(subject, subject.path(name, 0))
        for subject in contest.turns(subjects):
            if subject in ours:
                measure_sends(contest, subject, blocks)
            else:
                measured = contest.measure(subject, reads, contest.scaled(1, 0.1))
                contest.record(subject, mib_per_s=measured.traffic["reads"].rate())
