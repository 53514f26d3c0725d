"""The whole fleet on a full, fragmented volume: 48 hosts with 125 open images each."""

import os
import random
import re
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from contest import OURS
from latency import Latencies
from migration import Guest
from subjects import LARGEST_IMAGE, MIB, in_parallel

REQUESTS_PER_HOST = 50_000 / 48
STALE_SECONDS = 5


class Fleet:
    def __init__(self, contest, loaded_seconds):
        self.hosts, self.images = contest.scaled((48, 125), (3, 4))
        # One request in a hundred is a first write, and the busiest image gets at most half.
        fresh_blocks = int(REQUESTS_PER_HOST * loaded_seconds * contest.options.rounds / 100) + 50
        self.setting = {
            "hosts": self.hosts,
            "images": self.images,
            "fresh_blocks": fresh_blocks,
            "percent_full": 90,
            "stale_window": f"{STALE_SECONDS}s",
        }
        stream = {
            "images": list(range(self.images)),
            "rate": REQUESTS_PER_HOST,
            "burst": 3,
            "reads": 25,
            "overwrites": 74,
            "first_writes": 1,
            "flushed": 0.1,
        }
        self.streams = dict.fromkeys(range(self.hosts), {"fleet": stream})

    def spare_image(self, subject, host, index=0):
        return subject.image_path(host, self.hosts * self.images + index)


def migrate_once(fleet, subject):
    with closing(Guest(fleet.spare_image(subject, 0))) as guest:
        time.sleep(0.5)
        guest.move_to(subject.lab.hosts[1].mount)


def calm_fleet(contest):
    """50,000 requests a second, three times that for a fifth of each second, and a migration."""
    seconds = contest.scaled(4, 1)
    fleet = Fleet(contest, seconds)
    with contest.subjects(("direct", "thick", *OURS), **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            migration = partial(migrate_once, fleet, subject) if subject.name in OURS else None
            latencies = (
                contest.measure(subject, fleet.streams, seconds, migration)
                .traffic["fleet"]
                .latencies()
            )
            contest.record(
                subject,
                p50_ms=latencies.percentile(50),
                p99_ms=latencies.percentile(99),
                p999_ms=latencies.percentile(99.9),
            )
        for subject in contest.turns([subject for subject in subjects if subject.name in OURS]):
            contest.record(subject, **footprint(fleet, subject, host=contest.round % fleet.hosts))


def footprint(fleet, subject, host):
    """Of a host that has read from every 256 MiB of its images, so that it has all their maps."""

    def read_through(index):
        with open(
            subject.image_path(host, host * fleet.images + index), "rb", buffering=0
        ) as image:
            for offset in range(0, os.fstat(image.fileno()).st_size, 256 * MIB):
                os.pread(image.fileno(), 512, offset)

    in_parallel(read_through, range(fleet.images))
    started, before = time.monotonic(), subject.counters([host])["cpu_seconds"]
    time.sleep(2)
    idle = (subject.counters([host])["cpu_seconds"] - before) / (time.monotonic() - started)
    status = Path(f"/proc/{subject.lab.hosts[host].pid}/status").read_text()
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", status)[1])
    return {"memory_mib": peak_kib / 1024, "idle_percent": 100 * idle}


def failures(contest):
    """The fleet's load while 1, and then 8, hosts fail. Half are killed, and half stalled."""
    calm_seconds, seconds, counts = 3, STALE_SECONDS + 3, contest.scaled((1, 8), (1,))
    fleet = Fleet(contest, calm_seconds + seconds * len(counts))
    with contest.subjects(OURS, **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            calm = contest.measure(subject, fleet.streams, calm_seconds).traffic["fleet"]
            figures = {"calm_p99_ms": calm.latencies().percentile(99)}
            for count in counts:
                outage = Outage(fleet, subject, range(count), stalls_first=contest.round % 2)
                measured = contest.measure(
                    subject, fleet.streams, seconds, outage.run, outage.victims
                )
                figures[f"p99_ms_{count}"] = measured.traffic["fleet"].latencies().percentile(99)
                figures[f"writable_s_{count}"] = outage.seconds - STALE_SECONDS
                outage.mend()
            contest.record(subject, **figures)


class Outage:
    def __init__(self, fleet, subject, victims, stalls_first):
        self.fleet, self.subject, self.victims = fleet, subject, victims
        hosts = subject.lab.hosts
        self.stalled = [hosts[victim] for victim in victims if victim % 2 != stalls_first]
        self.killed = [hosts[victim] for victim in victims if victim % 2 == stalls_first]

    def run(self):
        """Returns once every image of the victims has been written and synced on a survivor."""
        time.sleep(0.2)
        started = time.monotonic()
        for host in self.stalled:
            host.pause()
        for host in self.killed:
            host.kill()
        in_parallel(self.restart_guests_elsewhere, self.victims)
        self.seconds = time.monotonic() - started

    def restart_guests_elsewhere(self, victim):
        for index in range(self.fleet.images):
            number = victim * self.fleet.images + index
            Guest(self.subject.image_path(victim + len(self.victims), number)).close()

    def mend(self):
        for host in self.stalled:
            host.kill()
        for victim in self.victims:
            self.subject.crowd.dismiss(victim)
        in_parallel(lambda host: host.start(), self.stalled + self.killed)
        self.subject.start_guests(self.victims)


def handoff(contest):
    """Migrations under the fleet's load: an ordinary image, the largest, and a whole host's."""
    seconds, moves = contest.scaled((5, 100), (1, 5))
    fleet = Fleet(contest, seconds)

    def p99_of_moves(subject, path):
        mounts, generator = [host.mount for host in subject.lab.hosts], random.Random(contest.round)
        with closing(Guest(path)) as guest:
            times = []
            for move in range(1, moves + 1):
                guest.scribble(generator)
                times.append(guest.move_to(mounts[move % len(mounts)]))
        return Latencies.of(times).percentile(99)

    def migrate(subject):
        hosts = subject.lab.hosts
        guests = [Guest(fleet.spare_image(subject, 0, index)) for index in range(fleet.images)]
        started = time.monotonic()
        for index, guest in enumerate(guests):
            guest.move_to(hosts[1 + index % (len(hosts) - 1)].mount)
        drained = time.monotonic() - started
        for guest in guests:
            guest.close()
        contest.record(
            subject,
            drain_s=drained,
            p99_ms=p99_of_moves(subject, fleet.spare_image(subject, 0)),
            p99_ms_4t=p99_of_moves(subject, hosts[0].mount / LARGEST_IMAGE),
        )

    with contest.subjects(OURS, **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            contest.measure(subject, fleet.streams, seconds, partial(migrate, subject))


def mount_and_check(contest):
    """One mount, 48 at once, and a full check."""

    def seconds(work, *arguments):
        started = time.monotonic()
        work(*arguments)
        return time.monotonic() - started

    with contest.subjects(OURS, hosts=contest.scaled(48, 3), images=0, percent_full=90) as subjects:
        for subject in contest.turns(subjects):
            hosts = subject.lab.hosts
            in_parallel(lambda host: host.stop(), hosts)
            figures = {"check_s": seconds(subject.lab.check), "mount_s": seconds(hosts[0].start)}
            hosts[0].stop()
            contest.record(
                subject,
                **figures,
                mount_all_s=seconds(in_parallel, lambda host: host.start(), hosts),
            )
