"""What one host can do for many busy guests. Each guest is a process, with an image of its own."""

from dataclasses import dataclass, field

from contest import EVERYONE, Contest
from scenarios_growth import cpu_figures
from subjects import MIB, WHOLE_BLOCKS

GUEST_COUNTS = (1, 4, 8, 16)
DEPTH, DEEPEST = 32, 128
LARGE_GUESTS, LARGE_DEPTH = 8, 8
QUEUES = 4
WORKING_BLOCKS, METADATA_MIB = 64, 256

SMALL_WORKS = {
    "reads": {"reads": 1},
    "overwrites": {"overwrites": 1},
    "first_writes": {"first_writes": 1},
    "mix": {"reads": 25, "overwrites": 74, "first_writes": 1, "flushed": 0.1},
}
LARGE_WORKS = {
    "large_reads": {"reads": 1},
    "growth": {"first_writes": 1, "first_write_bytes": MIB},
}
# Of a file, by threads that call pread and pwrite: QEMU's default, aio=threads.
THREADED_WORKS = {f"threaded_{work}": SMALL_WORKS[work] for work in ("reads", "overwrites", "mix")}
HOST_WORKS = [*SMALL_WORKS, *THREADED_WORKS, *LARGE_WORKS, "queues"]


@dataclass
class Trial:
    figure: str
    streams: list  # one for each busy guest
    plan: dict = field(default_factory=dict)  # of their images; trials that agree share guests


def skewed_depths(guests):
    """The nth guest keeps 1/n as many in flight as the first, and the average is DEPTH."""
    first = DEPTH * guests / sum(1 / rank for rank in range(1, guests + 1))
    return [min(DEEPEST, round(first / rank)) for rank in range(1, guests + 1)]


def small_trials(contest, works=SMALL_WORKS, **plan):
    most_first_writes = contest.scaled(200_000, 2000)  # each takes a page of the array's memory
    for work in contest.chosen(works):
        for guests in contest.options.guests or contest.scaled(GUEST_COUNTS, (1, 4)):
            stream = works[work]
            if work == "first_writes":
                stream = stream | {"limit": most_first_writes // guests}
            depths = skewed_depths(guests) if work.endswith("mix") else [DEPTH] * guests
            yield Trial(f"{work}_{guests}", [stream | {"depth": depth} for depth in depths], plan)


def threaded_trials(contest):
    if contest.front_end != "vhost":
        yield from small_trials(contest, THREADED_WORKS, threads=True)


def large_trials(contest):
    for work in contest.chosen(LARGE_WORKS):
        limit = contest.scaled(320, 8) if work == "growth" else 0
        stream = LARGE_WORKS[work] | {"depth": LARGE_DEPTH, "limit": limit}
        yield Trial(work, [stream] * LARGE_GUESTS, WHOLE_BLOCKS | {"sequential": True})


def queue_trials(contest):
    if contest.front_end == "vhost" and contest.chosen(["queues"]):
        for work in ("reads", "overwrites"):
            for queues in (1, QUEUES):
                stream = SMALL_WORKS[work] | {"depth": queues * DEPTH}
                yield Trial(f"{work}_queues_{queues}", [stream], {"queues": queues})


def host(contest, sessions=None):
    """1 to 16 busy guests on one host: small and large requests, and one image with four queues."""
    for trials in (small_trials, threaded_trials, large_trials, queue_trials):
        if trials := list(trials(contest)):
            run_trials(contest, trials, sessions)


def host_with_two_keys(contest: Contest) -> None:
    """The same on two sessions, which is what each of 120 hosts has on a LUN with 256 keys."""
    host(contest, sessions=2)


def host_with_five_keys(contest: Contest) -> None:
    """The same on five sessions, which is what each of 48 hosts has."""
    host(contest, sessions=5)


def database(contest: Contest) -> None:
    """One guest that waits for each request, and flushes each write."""
    stream = {"reads": 2, "overwrites": 1, "flushed": 1, "depth": 1}
    run_trials(contest, [Trial("database", [stream])], None)


def idle_guests(contest: Contest) -> None:
    """125 guests on one host, which send three requests a second each."""
    guests, seconds = contest.scaled((125, 4), (8, 1))
    stream = SMALL_WORKS["mix"] | {"images": list(range(guests)), "rate": 3 * guests}
    with contest.subjects(EVERYONE, images=guests, fresh_blocks=100) as subjects:
        for subject in contest.turns(subjects):
            measured = contest.measure(subject, {0: {"idle": stream}}, seconds)
            contest.record(subject, **measured.percentiles("idle"), **cpu_figures(measured))


def planned_mib(trials, guests):
    """What the array will have to hold. It is slower once it has to find more memory."""
    streams = [stream for trial in trials for stream in trial.streams]
    written = sum(each.get("limit", 0) * each.get("first_write_bytes", 4096) for each in streams)
    return written // MIB + guests * WORKING_BLOCKS + METADATA_MIB


def run_trials(contest, trials, sessions):
    """Each round has new arrays and servers, since what they wrote stays in memory."""
    plans, casts = [], []
    for trial in trials:
        plans += [trial.plan] * (len(trial.streams) - plans.count(trial.plan))
        casts.append([guest for guest, plan in enumerate(plans) if plan == trial.plan])
    spare_blocks = contest.scaled(20_000, 2000)  # for the mix
    setting = {
        "hosts": len(plans),
        "daemons": 1,
        "sessions": sessions,
        "array_options": {"in_memory": f"{contest.scaled(planned_mib(trials, len(plans)), 1)}M"},
        "peculiar": dict(enumerate(plans)),
        "working_blocks": contest.scaled(WORKING_BLOCKS, 8),
        "pages_per_working_block": 64,
        "fresh_blocks": spare_blocks + sum(trial.streams[0].get("limit", 0) for trial in trials),
    }
    for _ in contest.rounds():
        with contest.subjects(EVERYONE, **setting) as subjects:
            for trial, cast in zip(trials, casts):
                for subject in contest.in_order(subjects):
                    contest.record(subject, **run_trial(contest, subject, trial, cast))


def run_trial(contest, subject, trial, cast):
    seconds = contest.scaled(1, 0.1)
    streams = {
        guest: {"busy": stream | {"images": [0]}} for guest, stream in zip(cast, trial.streams)
    }
    # A server's first burst is for `neighbours` to measure.
    warming = {
        guest: {"warm": {"images": [0], "depth": named["busy"]["depth"], "reads": 1, "overwrites": 1}}
        for guest, named in streams.items()
    }
    contest.measure(subject, warming, seconds / 10)
    measured = contest.measure(subject, streams, seconds)
    traffic = measured.traffic["busy"]
    figures = {trial.figure: traffic.rate()}
    if measured.counters:
        answered = traffic.latencies().answered
        figures[f"{trial.figure}_cpu_us"] = measured.counters["cpu_seconds"] / answered * 1e6
    return figures
