"""What averages hide: slow fsyncs, the heartbeat, checkpoints, trims and a pool that runs dry."""

import time
from functools import partial

from contest import OURS
from guests import Guests
from subjects import WHOLE_BLOCKS

GIB, TIB = 1 << 30, 1 << 40
BEAT_SECONDS = 1
JOURNAL_BYTES_PER_WRITE = 8192  # at least
SLOW_ZEROING_RATES, CAPPED_ZEROING_RATES = (250, 4000, 8000), (1000, 1800)

# Three guests on one host, each a process with an image of its own.
NEIGHBOURS = {
    "hosts": 3,
    "daemons": 1,
    "peculiar": {2: WHOLE_BLOCKS},
    "working_blocks": 32,
    "pages_per_working_block": 32,
}
TRICKLE = {"images": [0], "rate": 1000, "reads": 1, "overwrites": 3}
OVERWRITES = {"images": [0], "overwrites": 1}
NOISES = {
    "flood": {1: {"flood": {**OVERWRITES, "depth": 128, "flushed": 0.01}}},
    "fsyncs": {1: {"fsyncs": {**OVERWRITES, "depth": 32, "flushed": 1}}},
    "large": {2: {"large": {**OVERWRITES, "depth": 32}}},
}


def slow_fsync(contest):
    """A quiet image, while an array with a volatile cache sits on its neighbour's flushes."""
    seconds = contest.scaled(1, 0.2)
    quiet = {0: {"quiet": TRICKLE}}
    with contest.subjects(OURS, cache="volatile", **NEIGHBOURS) as subjects:
        for subject in contest.turns(subjects):
            alone = contest.measure(subject, quiet, seconds)
            subject.lab.san.fault("stall", op="flush", seconds=seconds + 0.3)
            held = contest.measure(subject, quiet | NOISES["fsyncs"], seconds)
            contest.record(
                subject,
                alone_p99_ms=alone.p99("quiet"),
                p99_ms=held.p99("quiet"),
                fsync_ms=held.p99("fsyncs"),
            )


def heartbeat(contest):
    """How late a host's heartbeats are, while it floods the array with small and large writes."""
    seconds, streams = contest.scaled(2.2, 1.1), NOISES["flood"] | NOISES["large"]

    def watch(subject):
        """An upper bound: a beat is seen to be overdue, and then to have been answered."""
        end, delay, last_age = time.monotonic() + seconds, 0, 0
        while time.monotonic() < end:
            age = subject.lab.hosts[0].counters()["heartbeat_age_seconds"]
            delay, last_age = max(delay, age if age < last_age else age - BEAT_SECONDS), age
            time.sleep(0.001)
        contest.record(subject, delay_ms=1000 * delay)

    with contest.subjects(OURS, **NEIGHBOURS) as subjects:
        for subject in contest.turns(subjects):
            contest.measure(subject, streams, seconds, partial(watch, subject))


def silent_path(contest):
    """A guest, while one path of four is silent for 3 s in every 6. The first 10 s do not count."""
    calm_seconds, seconds, settling, silence = contest.scaled((5, 18, 10, 3), (0.3, 1, 0, 0.3))

    def flap(subject):
        for _ in range(round((settling + seconds) / silence / 2)):
            subject.lab.san.fault("stall", portal=2, seconds=silence)
            time.sleep(2 * silence)

    for _ in contest.rounds():  # anew each time, since a host remembers
        with contest.subjects(OURS, array_options={"portals": 4}) as subjects:
            for subject in contest.in_order(subjects):
                stream = {0: {"guest": {**TRICKLE, "rate": 10_000}}}
                if contest.options.quick:  # its silence alone fills three quarters of the usual bound
                    stream[0]["guest"]["max_in_flight"] = 10**6
                calm = contest.measure(subject, stream, calm_seconds).p99("guest")
                measured = contest.measure(
                    subject, stream, settling + seconds, partial(flap, subject)
                )
                p99 = measured.traffic["guest"].latencies(from_second=settling).percentile(99)
                contest.record(subject, calm_p99_ms=calm, p99_ms=p99)


def checkpoints(contest):
    """First writes on one host, so many that its journal wraps in every round."""
    seconds, rate, images = contest.scaled(4, 0.3), 4000, 16
    stream = {"images": list(range(images)), "rate": rate, "first_writes": 1, "flushed": 0.1}
    fresh_blocks = int(rate * seconds * contest.options.rounds / 2)  # for the busiest image
    with contest.subjects(("thick", *OURS), images=images, fresh_blocks=fresh_blocks) as subjects:
        for subject in contest.turns(subjects):
            measured = contest.measure(subject, {0: {"grow": stream}}, seconds)
            figures = measured.percentiles("grow")
            if subject.name in OURS:
                written = measured.counters["journal_writes"] * JOURNAL_BYTES_PER_WRITE
                figures["wraps"] = written / subject.counters([0])["journal_bytes"]
                figures["checkpoints"] = measured.counters["checkpoints"]
            contest.record(subject, **figures)


def trim(contest):
    """A guest discards its whole disk, as mkfs does: large or small, and empty or not."""
    cases = {
        "4t_0": (4 * TIB, 0),
        "4t_100": (4 * TIB, 100),
        "4t_1000": (4 * TIB, contest.scaled(1000, 10)),
        "4g_100": (4 * GIB, 100),
    }
    with contest.subjects(OURS) as subjects:
        for subject in contest.turns(subjects):
            figures = {}
            with Guests(subject) as guests:
                for name, (size, blocks) in cases.items():
                    image = f"{name}-{contest.round}"
                    subject.lengthen(image, 0, size)
                    guests.start(image, host=0)
                    guests.scatter(image, blocks)
                    figures[f"ms_{name}"] = guests.trim(image)
            contest.record(subject, **figures)


def slow_zeroing(contest, rates=SLOW_ZEROING_RATES, **array_options):
    """An array that takes 1 ms to zero a MiB: growth at several paces, and then flat out."""
    seconds, stock_seconds, most = contest.scaled((2, 2, 80_000), (0.2, 0, 20_000))
    stream = {"images": [0, 1, 2, 3], "first_writes": 1, "flushed": 1}

    def flat_out(subject):
        """Only the last second counts, when the pool's stock is long gone."""
        streams = {0: {"grow": stream | {"depth": 32, "limit": most}}}
        traffic = contest.measure(subject, streams, stock_seconds + 1).traffic["grow"]
        latencies = traffic.latencies(from_second=stock_seconds)
        return {"p99_ms_most": latencies.percentile(99), "rate_most": latencies.answered}

    with contest.subjects(
        ("thick", *OURS),
        images=4,
        fresh_blocks=int((sum(rates) * seconds + most) * contest.options.rounds * 0.6),
        array_options={"no_unmap_zeroes": True, "zeroing_time": "1ms", **array_options},
    ) as subjects:
        for subject in contest.turns(subjects):
            figures = {}
            for rate in rates:
                measured = contest.measure(subject, {0: {"grow": stream | {"rate": rate}}}, seconds)
                figures[f"p99_ms_{rate}"] = measured.p99("grow")
            contest.record(subject, **figures, **flat_out(subject) if subject.name in OURS else {})


def capped_zeroing(contest):
    """The same on an array that zeroes at most 2,048 MiB a second in all."""
    slow_zeroing(contest, CAPPED_ZEROING_RATES, zeroing_rate="2G")
