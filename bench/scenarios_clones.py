"""What clones cost: to make one or a thousand, and for their guests to read and write."""

import time
from collections.abc import Callable
from functools import partial

from contest import Contest
from scenarios_snapshots import OUR_SNAPSHOTS, snapshot, storm_over_older_data
from subjects import LARGEST_IMAGE, Atsfs, in_parallel

BUSY_GUEST = {"images": [0], "rate": 5000, "reads": 25, "overwrites": 75, "flushed": 0.1}
DEEPEST = 8


def milliseconds(work: Callable[..., object], *arguments: object) -> float:
    began = time.monotonic()
    work(*arguments)
    return 1000 * (time.monotonic() - began)


def start_guest(subject: Atsfs, images: list[str], **plan: object) -> None:
    plan |= {"working_blocks": 64, "pages_per_working_block": 64}
    disks = [{"address": subject.offer(image, 0), **plan} for image in images]
    subject.crowd.open({0: {"front_end": subject.front_end, "url": "", "host": "h0", "images": disks}})


def storm_clones(contest: Contest) -> None:
    """The storm on new clones of one full template, so that each write lies over the template's data."""

    def renew(subject: Atsfs) -> None:
        if contest.round > 0:
            subject.start_guests(range(subject.setting.hosts))

    storm_over_older_data(contest, renew, cloned=True)


def largest_clone(contest: Contest) -> None:
    """A full image of 4 TiB is snapshotted and cloned while its guest sends 5,000 requests a second."""
    figures: dict[str, float] = {}

    def work(subject: Atsfs) -> None:
        name = f"r{contest.round}"
        source = f"{LARGEST_IMAGE}@{name}"
        time.sleep(0.1)
        figures["snapshot_ms"] = milliseconds(snapshot, subject, "create", [subject.path(LARGEST_IMAGE, 0)], name)
        figures["first_clone_ms"] = milliseconds(subject.clone, f"first-{name}", 0, source)
        figures["later_clone_ms"] = milliseconds(subject.clone, f"later-{name}", 1, source)

    with contest.subjects(OUR_SNAPSHOTS, hosts=2, images=0, percent_full=90) as subjects:
        for subject in subjects:
            start_guest(subject, [LARGEST_IMAGE])
        for subject in contest.turns(subjects):
            for label, meanwhile in (("calm_longest_ms", None), ("longest_ms", partial(work, subject))):
                measured = contest.measure(subject, {0: {"guest": BUSY_GUEST}}, 0.5, meanwhile)
                figures[label] = measured.traffic["guest"].latencies().percentile(100)
            contest.record(subject, **figures)


def many_clones(contest: Contest) -> None:
    """All hosts at once clone a snapshot that has had no clone yet, each with one command after the other."""
    hosts, clones = contest.scaled((contest.options.hosts or 48, 1000), (3, 12))

    def work(subject: Atsfs, host: int) -> None:
        for number in range(host, clones, hosts):
            subject.clone(f"clone-{contest.round}-{number}", host, f"{LARGEST_IMAGE}@r{contest.round}")

    with contest.subjects(OUR_SNAPSHOTS, hosts=hosts, images=0, percent_full=90) as subjects:
        for subject in contest.turns(subjects):
            snapshot(subject, "create", [subject.path(LARGEST_IMAGE, 0)], f"r{contest.round}")
            before = subject.commands().total()
            took = milliseconds(in_parallel, partial(work, subject), range(hosts))
            contest.record(subject, seconds=took / 1000,
                           commands_per_clone=(subject.commands().total() - before) / clones)
            subject.lab.check()


def clone_reads(contest: Contest) -> None:
    """4 KiB reads at depth 32 of a template's data: from a plain copy, from its clone, and through 8 clones."""
    with contest.subjects(OUR_SNAPSHOTS, images=0) as subjects:
        for subject in subjects:
            subject.lengthen("0", 0, 1 << 30)
            start_guest(subject, ["0"])
            for depth in range(DEEPEST):
                snapshot(subject, "create", [subject.path(str(depth), 0)], "s")
                subject.clone(str(depth + 1), 0, f"{depth}@s")
            subject.lab.atsfs("cp", subject.path("0@s", 0), subject.path("plain", 0))
            start_guest(subject, ["plain", "1", str(DEEPEST)], is_prepared=True)
        for subject in contest.turns(subjects):
            for image, depth in contest.in_order(list(enumerate([0, 1, DEEPEST]))):
                streams = {0: {"reads": {"images": [image], "depth": 32, "reads": 1}}}
                measured = contest.measure(subject, streams, contest.scaled(1, 0.2))
                traffic = measured.traffic["reads"]
                cpu_us = 1e6 * measured.counters["cpu_seconds"] / traffic.latencies().answered
                contest.record(subject, **{f"depth_{depth}": traffic.rate(), f"cpu_us_{depth}": cpu_us})
