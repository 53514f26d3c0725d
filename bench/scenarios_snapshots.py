"""What snapshots cost guests: just after one, under many, and on the night when all are renewed."""

import errno
import os
import subprocess
import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import count

from contest import OURS, Contest
from processes import wait_until
from scenarios_freeing import BUSY_IMAGES, REQUESTS_PER_HOST
from scenarios_growth import Storm
from subjects import MIB, Atsfs, image_name, in_parallel

PAGE_BYTES = 4096
OUR_SNAPSHOTS = ["atsfs"]  # older programs have none


def images_of(subject: Atsfs, host: int) -> list[str]:
    numbers = range(host * subject.setting.images, (host + 1) * subject.setting.images)
    return [str(subject.path(image_name(number), host)) for number in numbers]


def snapshot(subject: Atsfs, verb: str, images: Iterable[str], name: str) -> None:
    subject.lab.atsfs("snapshot", verb, *(f"{image}@{name}" for image in images))


def on_every_host(subject: Atsfs, work: Callable[[list[str]], object]) -> None:
    in_parallel(lambda host: work(images_of(subject, host)), range(subject.setting.hosts))


def steady_traffic(hosts: int) -> dict[int, dict[str, object]]:
    stream = {"images": list(range(BUSY_IMAGES)), "rate": REQUESTS_PER_HOST,
              "reads": 25, "overwrites": 75, "flushed": 0.1}
    return dict.fromkeys(range(hosts), {"fleet": stream})


def storm_snapshots(contest: Contest) -> None:
    """The storm just after every image was snapshotted, so that each write lies over older data."""

    def renew(subject: Atsfs) -> None:
        on_every_host(subject, partial(snapshot, subject, "create", name=f"r{contest.round}"))

    storm_over_older_data(contest, renew, allocated=True)


def storm_over_older_data(contest: Contest, renew: Callable[[Atsfs], None], **setting: bool) -> None:
    plan = Storm(contest)
    with contest.subjects(["direct", "thick", "overlay", *OUR_SNAPSHOTS], **plan.setting, **setting) as subjects:
        for subject in contest.turns(subjects):
            if subject.name in OURS:
                renew(subject)
            measured = contest.measure(subject, plan.streams, plan.seconds)
            contest.record(
                subject,
                **measured.percentiles("grow"),
                bystander_p99_ms=measured.p99("stand by"),
                commands_per_write=plan.commands_per_write(measured),
                blocks_zeroed=measured.counters.get("blocks_zeroed", 0),
            )


def many_snapshots(contest: Contest) -> None:
    """4 KiB requests at depth 32 to an image with 32 snapshots, and to one with none."""
    seconds, blocks = contest.scaled((1, 64), (0.2, 4))
    with contest.subjects(OUR_SNAPSHOTS, images=2, working_blocks=blocks, pages_per_working_block=64) as subjects:
        for subject in subjects:

            def rate(image: int, kind: str) -> float:
                stream = {"images": [image], "depth": 32, kind: 1}
                return float(contest.measure(subject, {0: {kind: stream}}, seconds).traffic[kind].rate())

            # Nearly every MiB gets a version in each epoch, so all 32 planes are in use.
            day = {"day": {"images": [1], "depth": 32, "overwrites": 1, "limit": 3 * blocks}}
            for number in range(32):
                snapshot(subject, "create", images_of(subject, 0)[1:], f"s{number}")
                subject.crowd.run({0: day}, 60, seed=100 + number)
            # Reads come first, while the pages lie in all those versions.
            for kind in ("reads", "overwrites"):
                rate(1, kind)
                for _ in contest.rounds():
                    for image, label in contest.in_order([(0, f"plain_{kind}"), (1, kind)]):
                        contest.record(subject, **{label: rate(image, kind)})


class Night:
    """Each image has two snapshots. Each day changes a page in so many MiB that they share."""

    def __init__(self, contest: Contest, subject: Atsfs, changed_blocks: int) -> None:
        self.contest, self.subject, self.changed_blocks = contest, subject, changed_blocks
        self.hosts = range(subject.setting.hosts)
        self.number = 1
        self.seconds: dict[str, float] = {}
        on_every_host(subject, partial(snapshot, subject, "create", name="n0"))
        self.pass_a_day()
        on_every_host(subject, partial(snapshot, subject, "create", name="n1"))

    def pass_a_day(self) -> None:
        streams = {f"day{image}": {"images": [image], "depth": 4, "first_writes": 1, "limit": self.changed_blocks}
                   for image in range(BUSY_IMAGES)}
        self.contest.measure(self.subject, dict.fromkeys(self.hosts, streams), 60)

    def renew(self, images: list[str]) -> None:
        for image in images:
            snapshot(self.subject, "create", [image], f"n{self.number}")
            send = ["send", "-i", f"n{self.number - 1}", f"{image}@n{self.number}"]
            subprocess.run([self.subject.programs / "atsfs", *send], stdout=subprocess.DEVNULL, check=True)
            snapshot(self.subject, "delete", [image], f"n{self.number - 2}")

    def run(self) -> None:
        def freed() -> int:
            return int(self.subject.counters(self.hosts)["blocks_freed"])

        self.number += 1
        began, expected = time.monotonic(), freed() + len(self.hosts) * BUSY_IMAGES * self.changed_blocks
        on_every_host(self.subject, self.renew)
        self.seconds["commands_s"] = time.monotonic() - began
        wait_until(lambda: freed() >= expected, "the space of the oldest snapshots", 600)
        self.seconds["space_back_s"] = time.monotonic() - began


def night(contest: Contest) -> None:
    """Every busy disk of 48 hosts is snapshotted and sent, and its oldest snapshot is deleted."""
    hosts, changed_blocks, seconds = contest.scaled((contest.options.hosts or 48, 32, 10), (2, 4, 1))
    setting = {"hosts": hosts, "images": BUSY_IMAGES, "percent_full": 90, "allocated": True,
               "fresh_blocks": BUSY_IMAGES * 2 * changed_blocks, "array_options": {"command_rate": 100_000}}
    for _ in contest.rounds():  # fills take real memory, so each has a new volume
        with contest.subjects(OUR_SNAPSHOTS, **setting) as subjects:
            for subject in subjects:
                nights = Night(contest, subject, changed_blocks)
                nights.pass_a_day()
                contest.measure(subject, steady_traffic(hosts), 1)  # its pages get their new versions
                calm = contest.measure(subject, steady_traffic(hosts), contest.scaled(5, 1))
                busy = contest.measure(subject, steady_traffic(hosts), seconds, nights.run)
                contest.record(subject, calm_p99_ms=calm.p99("fleet"), **busy.percentiles("fleet"), **nights.seconds)


def write_until_refused(path: str) -> float:
    """Returns the seconds of the longest write."""
    longest = 0.0
    with open(path, "r+b", buffering=0) as file:
        for block in count():
            began = time.monotonic()
            try:
                os.pwrite(file.fileno(), b"x" * PAGE_BYTES, block * MIB)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                return max(longest, time.monotonic() - began)
            longest = max(longest, time.monotonic() - began)
    raise AssertionError


def volume_fills(contest: Contest) -> None:
    """Each of 120 hosts writes until it is refused, beside guests that only read and overwrite."""
    hosts, percent_full, seconds = contest.scaled((contest.options.hosts or 120, 99.99, 10), (3, 99.9, 1))
    setting = {"hosts": hosts, "images": BUSY_IMAGES, "percent_full": percent_full,
               "array_options": {"command_rate": 100_000}}
    for _ in contest.rounds():
        for name in contest.in_order([name for name in OURS if name in contest.options.subjects]):
            with contest.subjects([name], **setting) as (subject,):
                paths = [subject.path(f"filler-{host}", host) for host in range(hosts)]
                for path in paths:
                    path.touch()
                waits: list[float] = []
                calm = contest.measure(subject, steady_traffic(hosts), contest.scaled(5, 1))
                busy = contest.measure(subject, steady_traffic(hosts), seconds,
                                       lambda: waits.extend(in_parallel(write_until_refused, paths, hosts)))
                contest.record(subject, calm_p99_ms=calm.p99("fleet"), **busy.percentiles("fleet"),
                               longest_s=max(waits))
