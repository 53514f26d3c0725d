"""Space is given back on a large scale, while the whole fleet's guests go on working."""

import ctypes
import os
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from contest import OURS, Contest
from subjects import Atsfs, image_name, in_parallel

GIB = 1 << 30
PUNCH_HOLE = 3  # with FALLOC_FL_KEEP_SIZE
BUSY_IMAGES = 4  # of each host
REQUESTS_PER_HOST = 45_000 / 120
TRIMMING_GUESTS = 8  # of each host

Start = Callable[[], object]


def spare_image(subject: Atsfs, number: int) -> str:
    return image_name(subject.setting.hosts * BUSY_IMAGES + number)


def punch(descriptor: int) -> None:
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    if fallocate(descriptor, PUNCH_HOLE, ctypes.c_int64(0), ctypes.c_int64(4 * GIB)) != 0:
        raise OSError(ctypes.get_errno(), "a trim failed")


def prepare_trims(contest: Contest, subject: Atsfs, stack: ExitStack) -> Start:
    hosts = subject.setting.hosts
    descriptors = []
    for number in range(hosts * TRIMMING_GUESTS):
        path = subject.path(spare_image(subject, number), number % hosts)
        descriptors.append(stack.enter_context(open(path, "r+b", buffering=0)).fileno())
    in_parallel(lambda descriptor: os.pwrite(descriptor, bytes(4096), 0), descriptors)  # as at a boot
    return partial(in_parallel, punch, descriptors)


def prepare_deletions(contest: Contest, subject: Atsfs, stack: ExitStack) -> Start:
    paths = [subject.path(spare_image(subject, number), 0) for number in range(contest.scaled(1000, 20))]
    return lambda: [path.unlink() for path in paths]


def beside_guests(contest: Contest, prepare: Callable[[Contest, Atsfs, ExitStack], Start]) -> None:
    """The freeing outlasts a round, so each has a new volume, and one subject at a time."""
    hosts, seconds = contest.scaled((120, 15), (3, 1))
    stream = {"images": list(range(BUSY_IMAGES)), "rate": REQUESTS_PER_HOST,
              "reads": 25, "overwrites": 74, "first_writes": 1, "flushed": 0.1}
    streams = dict.fromkeys(range(hosts), {"fleet": stream})
    setting = {"hosts": hosts, "images": BUSY_IMAGES, "fresh_blocks": 200, "percent_full": 90,
               "array_options": {"command_rate": 100_000}}
    for _ in contest.rounds():
        for name in contest.in_order([name for name in OURS if name in contest.options.subjects]):
            with contest.subjects([name], **setting) as (subject,), ExitStack() as stack:
                start = prepare(contest, subject, stack)
                calm = contest.measure(subject, streams, contest.scaled(5, 1))
                before, began = subject.counters(range(hosts)), time.monotonic()
                busy = contest.measure(subject, streams, seconds, start)
                after = subject.counters(range(hosts))
                contest.record(
                    subject,
                    calm_p99_ms=calm.p99("fleet"),
                    **busy.percentiles("fleet"),
                    freed_mib_per_s=(after["blocks_freed"] - before["blocks_freed"]) / (time.monotonic() - began),
                    waiting_gib=after["blocks_waiting_to_be_freed"] / 1024,
                )


def fleet_trim(contest: Contest) -> None:
    """Eight guests of each of 120 hosts trim 4 GiB at once, on an array of 100,000 commands a second."""
    beside_guests(contest, prepare_trims)


def mass_delete(contest: Contest) -> None:
    """One host of that fleet deletes 1,000 scattered images."""
    beside_guests(contest, prepare_deletions)
