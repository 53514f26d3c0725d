"""One host, and one image."""

import time

from contest import EVERYONE, OURS
from subjects import MIB


def one_image(contest, pinned=False):
    """4 KiB requests at depth 32: answers a second, and the server's CPU time for each."""
    seconds, limit = contest.scaled((1, 30_000), (0.2, 2000))
    with contest.subjects(
        (*EVERYONE, "stock-qcow2"),
        working_blocks=64,
        pages_per_working_block=64,
        fresh_blocks=limit * contest.options.rounds,
    ) as subjects:
        if pinned:
            for subject in subjects:
                subject.pin()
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


def one_image_pinned(contest):
    """The same, with the guest, the server and the array on cores of their own."""
    one_image(contest, pinned=True)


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
                waited=waited,
            )
