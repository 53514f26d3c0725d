"""Writes of part of a page, against aligned ones of 4 KiB."""

import json
import random
import subprocess
import time

from contest import OURS, Contest, WrongAnswer
from subjects import MIB, Atsfs

WORKS = {
    "aligned_random": "--bs=4k --rw=randwrite --iodepth=32",
    "sector_random": "--bs=512 --rw=randwrite --iodepth=32",
    "aligned_log": "--bs=4k --rw=write",
    "sector_log": "--bs=512 --rw=write",
    "misaligned_log": "--bs=4k --offset=32256 --rw=write",
}
TARS_RECORD = 10240


def writes_per_second(path: str, work: str, writes: int) -> float:
    """fio reads them all back afterwards, and fails if one is wrong."""
    words = f"""fio --name=small --filename={path} --size=127M --direct=1 --ioengine=libaio {work} --number_ios={writes}
                --randrepeat=0 --verify=crc32c --verify_state_save=0 --output-format=json --thread"""
    text = subprocess.check_output(words.split(), text=True)
    return float(json.loads(text[text.index("{") :])["jobs"][0]["write"]["iops"])


def appends_per_second(subject: Atsfs, appends: int) -> float:
    path, data = subject.path("appended", 0), random.randbytes(appends * TARS_RECORD)
    with open(path, "wb", buffering=0) as file:
        began = time.monotonic()
        for offset in range(0, len(data), TARS_RECORD):
            file.write(data[offset : offset + TARS_RECORD])
        seconds = time.monotonic() - began
    if path.read_bytes() != data:
        raise WrongAnswer(f"{path} is not as it was written")
    path.unlink()
    return appends / seconds


def small_writes(contest: Contest) -> None:
    """At random at depth 32, and in order one at a time, over old data. Then appends like those of tar."""
    in_order = contest.scaled(2000, 50)
    with contest.subjects(OURS) as subjects:
        for subject in subjects:
            subject.path("small", 0).write_bytes(random.randbytes(128 * MIB))
        for subject in contest.turns(subjects):
            path = subject.offer("small", 0)
            rates = {
                name: writes_per_second(path, work, in_order * (10 if "random" in name else 1))
                for name, work in WORKS.items()
            }
            contest.record(subject, **rates, appends=appends_per_second(subject, in_order))
