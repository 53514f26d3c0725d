"""One host, and one or two images."""

import ctypes
import os
import time

from contest import EVERYONE, OURS
from subjects import MIB

TIB = 1 << 40
PUNCH_HOLE_AND_KEEP_SIZE = 3


def one_image(contest):
    """4 KiB requests at depth 32: answers a second, and the server's CPU time for each."""
    seconds, limit = contest.scaled((0.5, 20_000), (0.2, 2000))
    with contest.subjects(
        (*EVERYONE, "stock-qcow2"),
        working_blocks=64,
        pages_per_working_block=64,
        fresh_blocks=limit * contest.options.rounds,
    ) as subjects:
        for subject in contest.turns(subjects):
            figures = {}
            for kind in ("reads", "overwrites", "first_writes"):
                stream = {
                    "images": [0],
                    "depth": 32,
                    kind: 1,
                    "limit": limit * (kind == "first_writes"),
                }
                measured = contest.measure(subject, {0: {kind: stream}}, seconds)
                traffic = measured.traffic[kind]
                figures[kind] = traffic.rate()
                if measured.counters:
                    answered = traffic.latencies().answered
                    figures[f"{kind}_cpu_us"] = measured.counters["cpu_seconds"] / answered * 1e6
            contest.record(subject, **figures)


def sequential(contest):
    """A new image is filled in order, 1 MiB at a time at depth 8."""
    blocks = contest.scaled(768, 32)
    stream = {
        "images": [0],
        "depth": 8,
        "first_writes": 1,
        "first_write_bytes": MIB,
        "limit": blocks,
    }
    # qcow2 needs room for its tables in the slice.
    with contest.subjects(
        EVERYONE, fresh_blocks=blocks * contest.options.rounds + 64, sequential=True
    ) as subjects:
        for subject in contest.turns(subjects):
            measured = contest.measure(subject, {0: {"fill": stream}}, seconds=10)
            contest.record(subject, mib_per_s=measured.traffic["fill"].rate())


def neighbour(contest):
    """A quiet image, beside one that is flooded with overwrites and fsyncs at depth 128."""
    seconds = contest.scaled(2, 0.3)
    streams = {
        "flood": {"images": [0], "depth": 128, "overwrites": 1, "flushed": 0.01},
        "quiet": {"images": [1], "rate": 1000, "reads": 1, "overwrites": 3, "flushed": 0.1},
    }
    with contest.subjects(
        ("direct", "thick", *OURS), images=2, working_blocks=16, pages_per_working_block=64
    ) as subjects:
        for subject in contest.turns(subjects):
            traffic = contest.measure(subject, {0: streams}, seconds).traffic
            contest.record(
                subject,
                quiet_p99_ms=traffic["quiet"].latencies().percentile(99),
                flood_rate=traffic["flood"].rate(),
            )


def round_trips(contest):
    """Counts what overlapping first writes wait for, on an array so slow that only that counts."""
    latency_ms, stall_seconds = int(contest.latency.removesuffix("ms")), 0.4
    stream = {0: {"grow": {"images": [0], "rate": 200, "first_writes": 1, "flushed": 1}}}
    with contest.subjects(OURS, fresh_blocks=200 * contest.options.rounds) as subjects:
        time.sleep(1)  # for the pool to fill
        for subject in contest.turns(subjects):
            calm = contest.measure(subject, stream, seconds=0.4).traffic["grow"].latencies()
            fault = subject.lab.san.fault("stall", op="compare_and_write", seconds=stall_seconds)
            stalled = contest.measure(subject, stream, seconds=0.2).traffic["grow"].latencies()
            subject.lab.san.clear(fault)
            waited = sum(count for ms, count in stalled.count_by_ms.items() if ms > 3 * latency_ms)
            contest.record(
                subject,
                commands_in_series=round(calm.percentile(90) / latency_ms),
                p50_ms=calm.percentile(50),
                waited_for_compare_and_write=waited,
            )


def trim(contest):
    """Discards the whole of a 4 TiB image and of a 4 GiB one. Each has 100 blocks."""
    fallocate = ctypes.CDLL(None).fallocate
    fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]

    def milliseconds(path, size):
        with open(path, "wb", buffering=0) as image:
            image.truncate(size)
            for block in range(100):
                os.pwrite(image.fileno(), b"x" * 4096, block * (size // 100))
            started = time.monotonic()
            if fallocate(image.fileno(), PUNCH_HOLE_AND_KEEP_SIZE, 0, size) != 0:
                raise RuntimeError(f"cannot discard {path}")
            os.fsync(image.fileno())
            return (time.monotonic() - started) * 1000

    with contest.subjects(OURS) as subjects:
        for subject in contest.turns(subjects):
            mount = subject.lab.hosts[0].mount
            contest.record(
                subject,
                trim_4t_ms=milliseconds(mount / f"large{contest.round}", 4 * TIB),
                trim_4g_ms=milliseconds(mount / f"small{contest.round}", 4 * TIB >> 10),
            )
