"""What guests can take from each other, and from their host."""

import re
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from contest import OURS
from subjects import MIB, WHOLE_BLOCKS

WORKING_BLOCKS = 32
HOLES = {"blind_reads": 1, "blind_offset": WORKING_BLOCKS * MIB}
QUIET = {"images": [0], "rate": 2000, "reads": 1, "overwrites": 3, "flushed": 0.1}
MEMORY_MIB, MEMORY_MIB_PER_WORKER = 256, 32


@dataclass(frozen=True)
class Noise:
    title: str
    stream: dict
    plan: dict = field(default_factory=dict)  # of the neighbour's image
    only_with: str = ""  # one front end; "fuse" is a file of either kind
    meanwhile: dict = field(default_factory=dict)  # a second stream to the same image

    def applies_to(self, front_end):
        return self.only_with in ("", "vhost" if front_end == "vhost" else "fuse")


def hole_reader(queues):
    return Noise(
        f"31 MiB reads of holes on {queues} queues",
        HOLES | {"blind_bytes": 31 * MIB, "depth": 16 * queues},
        {"queues": queues, "queue_depth": 16},
        only_with="vhost",
    )


def trimmer(title, stream, **plan):
    """Each discard recalls the image's shortcut, so every worker brings `stream` to the core."""
    return Noise(
        f"{title} on 8 queues, amid discards",
        stream,
        {"queues": 8, "queue_depth": 256, **plan},
        meanwhile={"discards": 1, "depth": 16},
    )


LARGE_HOLES = HOLES | {"blind_bytes": MIB, "depth": 256}
SMALL_HOLES = HOLES | {"depth": 2000}
NOISES = {
    "flood": Noise("4 KiB writes at depth 128", {"overwrites": 1, "depth": 128, "flushed": 0.01}),
    "deep": Noise(
        "4 KiB reads at depth 4,096",
        {"blind_reads": 1, "depth": 4096},
        {"queues": 16, "queue_depth": 256},
    ),
    "fsyncs": Noise("32 threads that fsync", {"overwrites": 1, "depth": 32, "flushed": 1}),
    "large": Noise("1 MiB writes at depth 32", {"overwrites": 1, "depth": 32}, WHOLE_BLOCKS),
    "readers": Noise(
        "1 MiB reads at depth 6,000",
        {"blind_reads": 1, "blind_bytes": MIB, "depth": 6000},
        {"queues": 24, "queue_depth": 256},
    ),
    "discards": Noise("writes and discards at depth 128", {"discards": 1, "depth": 128}),
    "holes": Noise(
        "1 MiB reads of holes at depth 6,000",
        HOLES | {"blind_bytes": MIB, "depth": 6000},
        only_with="fuse",
    ),
    "holes_8": hole_reader(8),
    "holes_255": hole_reader(255),
    "trims_holes": trimmer("1 MiB reads of holes", LARGE_HOLES),
    "trims_same": trimmer("1 MiB reads of the discarded block", LARGE_HOLES, fresh_blocks=1),
    "trims_small": trimmer("4 KiB reads of holes", SMALL_HOLES),
    "trims_queued": trimmer("4 KiB reads of the discarded block", SMALL_HOLES, fresh_blocks=1),
    "trims_writes": trimmer("4 KiB writes", {"overwrites": 1, "depth": 1000, "flushed": 0.5}),
}


def neighbours(contest):
    """A quiet guest's p99 in a new server's first second: alone, and beside the worst neighbours."""
    names = [name for name in contest.chosen(NOISES) if NOISES[name].applies_to(contest.front_end)]
    for _ in contest.rounds():
        for name in ["alone", *names]:
            # One at a time, since a server can be busy long after its neighbour has gone.
            for subject in contest.in_order(("thick", *OURS)):
                if subject in contest.options.subjects:
                    beside(contest, subject, name, NOISES.get(name))


def beside(contest, subject_name, name, noise):
    seconds, streams = contest.scaled(1, 0.2), {0: {"quiet": QUIET}}
    if noise:
        streams[1] = {"noise": noise.stream | {"images": [0]}}
        if noise.meanwhile:
            streams[1]["meanwhile"] = noise.meanwhile | {"images": [0]}
    with contest.subjects(
        [subject_name],
        settling_seconds=0,
        hosts=2,
        daemons=1,
        peculiar={1: noise.plan} if noise else {},
        working_blocks=WORKING_BLOCKS,
        pages_per_working_block=32,
        fresh_blocks=4096,
    ) as (subject,):
        figures = {}
        watch = partial(watch_memory, subject, seconds, figures, prefix=f"{name}_")
        measured = contest.measure(
            subject,
            streams,
            seconds,
            watch if subject.name in OURS else None,
            quitting={1} if noise and "blind_reads" in noise.stream else (),
        )
        if noise:  # to show that it was not simply starved
            figures[f"{name}_rate"] = measured.traffic["noise"].rate()
        contest.record(subject, **{f"{name}_p99_ms": measured.p99("quiet")}, **figures)


def watch_memory(subject, seconds, figures, prefix=""):
    """Notes the daemon's peak. Guests' memory that it has mapped is not its own."""
    host, peak_kib, end = subject.host(0), 0, time.monotonic() + seconds
    while time.monotonic() < end:
        status = Path(f"/proc/{host.pid}/status").read_text()
        kib = {name: int(value) for name, value in re.findall(r"(\w+):\s*(\d+) kB", status)}
        own = kib["VmHWM"] if subject.front_end != "vhost" else kib["VmRSS"] - kib["RssShmem"]
        peak_kib = max(peak_kib, own)
        time.sleep(0.01)
    figures[f"{prefix}memory_mib"] = peak_kib / 1024
    figures[f"{prefix}workers"] = host.counters().get("workers", 0)


def footprint(contest):
    """A host with 125 old images, all busy at once: its peak memory, and then its idle CPU time."""
    measure_footprint(contest, "", {})
    if contest.front_end == "vhost":
        measure_footprint(contest, "copied_", {"sealed_memory": False})


def measure_footprint(contest, prefix, plan):
    guests, images, large_guests, seconds = contest.scaled((25, 5, 5, 2), (2, 2, 1, 0.2))
    small = {"reads": 25, "overwrites": 74, "first_writes": 1, "flushed": 0.1, "depth": 32}
    large = {"reads": 1, "overwrites": 1, "depth": 32}
    streams = {
        guest: {
            f"image {image}": (large if guest < large_guests else small) | {"images": [image]}
            for image in range(images)
        }
        for guest in range(guests)
    }
    with contest.subjects(
        OURS,
        hosts=guests,
        images=images,
        daemons=1,
        peculiar={guest: plan | (WHOLE_BLOCKS if guest < large_guests else {}) for guest in range(guests)},
        working_blocks=contest.scaled(WORKING_BLOCKS, 4),
        pages_per_working_block=8,
        fresh_blocks=contest.scaled(2000, 500) * contest.options.rounds,
        percent_full=90,
    ) as subjects:
        for subject in contest.turns(subjects):
            figures = {}
            watch = partial(watch_memory, subject, seconds, figures, prefix)
            contest.measure(subject, streams, seconds, watch)
            time.sleep(seconds / 2)  # for the work that the load leaves behind
            figures[f"{prefix}idle_percent"] = subject.idle_percent(0, seconds)
            contest.record(subject, **figures)
