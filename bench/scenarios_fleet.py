"""The whole fleet on a full, fragmented volume: 48 hosts with 125 open images each."""

import os
import re
import time
from functools import partial
from itertools import chain, count, cycle
from pathlib import Path

from contest import EVERYONE, OURS
from guests import Convoy, Guests
from latency import Latencies
from subjects import LARGEST_IMAGE, MIB, image_name, in_parallel

REQUESTS_PER_HOST = 50_000 / 48
GRACE_SECONDS = 5
STARTERS_PER_VICTIM = 4  # so many of a failed host's guests are being started at any time


class Fleet:
    def __init__(self, contest, loaded_seconds):
        self.hosts, self.images = contest.scaled((48, 125), (3, 4))
        # One request in a hundred is a first write, and the busiest image gets a fifth of them.
        fresh_blocks = int(REQUESTS_PER_HOST * loaded_seconds * contest.options.rounds / 200) + 200
        self.setting = {
            "hosts": self.hosts,
            "images": self.images,
            "fresh_blocks": fresh_blocks,
            "percent_full": 90,
            "grace": f"{GRACE_SECONDS}s",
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
        self.spare_images = self.images_of(self.hosts)  # no load touches these

    def images_of(self, host):
        return [image_name(host * self.images + index) for index in range(self.images)]


def calm_fleet(contest):
    """50,000 requests a second, three times that for a fifth of each second, and a migration."""
    seconds = contest.scaled(4, 1)
    fleet = Fleet(contest, seconds)

    def migrate(subject):
        with Guests(subject) as guests:
            guests.start(fleet.spare_images[0], host=0)
            time.sleep(0.5)
            guests.move(fleet.spare_images[0], host=1)

    with contest.subjects(EVERYONE, **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            migration = partial(migrate, subject) if subject.name in OURS else None
            measured = contest.measure(subject, fleet.streams, seconds, migration)
            contest.record(subject, **measured.percentiles("fleet"))
        for subject in contest.turns([subject for subject in subjects if subject.name in OURS]):
            contest.record(subject, **footprint(fleet, subject, host=contest.round % fleet.hosts))


def footprint(fleet, subject, host):
    """Of a host that has read from every 256 MiB of its images, so that it has all their maps."""

    def read_through(image):
        with open(subject.path(image, host), "rb", buffering=0) as file:
            for offset in range(0, os.fstat(file.fileno()).st_size, 256 * MIB):
                os.pread(file.fileno(), 512, offset)

    in_parallel(read_through, fleet.images_of(host))
    idle = subject.idle_percent(host, seconds=2)
    status = Path(f"/proc/{subject.lab.hosts[host].pid}/status").read_text()
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", status)[1])
    return {"memory_mib": peak_kib / 1024, "idle_percent": idle}


def failures(contest):
    """The fleet's load while 1, and then 8, hosts fail. Half are killed, and half stalled."""
    calm_seconds, seconds, counts = (
        contest.scaled(5, 1),
        GRACE_SECONDS + 3,
        contest.scaled((1, 8), (1,)),
    )
    fleet = Fleet(contest, calm_seconds + seconds * len(counts))
    with contest.subjects(OURS, **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            calm = contest.measure(subject, fleet.streams, calm_seconds)
            figures = {"calm_p99_ms": calm.p99("fleet")}
            for failed in counts:
                outage = Outage(fleet, subject, range(failed), stalls_first=contest.round % 2)
                with Convoy(subject, STARTERS_PER_VICTIM * failed) as convoy:
                    measured = contest.measure(
                        subject, fleet.streams, seconds, partial(outage.run, convoy), outage.victims
                    )
                figures[f"p99_ms_{failed}"] = measured.p99("fleet")
                figures[f"writable_s_{failed}"] = outage.seconds - GRACE_SECONDS
                figures[f"first_s_{failed}"] = outage.first_seconds - GRACE_SECONDS
                outage.mend()
            contest.record(subject, **figures)


class Outage:
    def __init__(self, fleet, subject, victims, stalls_first):
        self.fleet, self.subject, self.victims = fleet, subject, victims
        hosts = subject.lab.hosts
        self.stalled = [hosts[victim] for victim in victims if victim % 2 != stalls_first]
        self.killed = [hosts[victim] for victim in victims if victim % 2 == stalls_first]

    def run(self, convoy):
        """Returns once every image of the victims has been written and synced on a survivor."""
        # In turns, since a victim is taken over only once somebody needs it.
        images = list(chain(*zip(*map(self.fleet.images_of, self.victims))))
        survivors = cycle(range(len(self.victims), self.fleet.hosts))
        time.sleep(0.2)
        started = time.monotonic()
        for host in self.stalled:
            host.pause()
        in_parallel(lambda host: host.kill(), self.killed)
        times = []

        def start(*arguments):
            Guests.start(*arguments)
            times.append(time.monotonic() - started)

        convoy.run(start, images, survivors)
        self.first_seconds, self.seconds = min(times), time.monotonic() - started

    def mend(self):
        in_parallel(lambda host: host.kill(), self.stalled)
        in_parallel(self.subject.crowd.dismiss, self.victims)
        in_parallel(self.subject.unmount_files, self.victims)
        in_parallel(lambda host: host.start(), self.stalled + self.killed)
        self.subject.start_guests(self.victims)


def handoff(contest):
    """Migrations under the fleet's load: an ordinary image, the largest, and a whole host's."""
    seconds = contest.scaled(3, 0.5)
    fleet = Fleet(contest, 4 * seconds)

    def under_load(subject, work, *arguments):
        outcome = []
        contest.measure(subject, fleet.streams, seconds, lambda: outcome.append(work(*arguments)))
        return outcome[0]

    def drain(subject, at_once):
        """With each target's start and each source's end. To outlast the load is to miss."""
        homes = [1 + index % (fleet.hosts - 1) for index in range(fleet.images)]
        with Convoy(subject, at_once) as convoy:
            convoy.run(Guests.start, fleet.spare_images, [0] * fleet.images)
            return under_load(subject, convoy.run, Guests.move, fleet.spare_images, homes)

    def tour(guests, image):
        """From host to host, for as long as the load lasts."""
        end, times = time.monotonic() + seconds, []
        for move in count(1):
            guests.scatter(image, blocks=8)  # so that the move has changed map pages to save
            milliseconds = guests.move(image, host=move % fleet.hosts)
            if times and time.monotonic() > end:
                return Latencies.of(times)
            times.append(milliseconds)

    with contest.subjects(OURS, **fleet.setting) as subjects:
        for subject in contest.turns(subjects):
            figures = {f"drain_s_{at_once}": drain(subject, at_once) for at_once in (1, 4)}
            with Guests(subject) as guests:
                for suffix, image in (("", fleet.spare_images[0]), ("_4t", LARGEST_IMAGE)):
                    guests.start(image, host=0)
                    moves = under_load(subject, tour, guests, image)
                    figures[f"p50_ms{suffix}"] = moves.percentile(50)
                    figures[f"p99_ms{suffix}"] = moves.percentile(99)
                    figures[f"moves{suffix}"] = moves.answered
            contest.record(subject, **figures)


def restart(contest):
    """The daemon of one of the fleet's hosts is killed under load, and started again at once."""
    fleet = Fleet(contest, 2)
    setting = fleet.setting | {"hosts": 1}

    def kill_and_start(host):
        time.sleep(0.5)
        host.kill_daemon().start()

    with contest.subjects(["atsfs"], **setting) as subjects:
        for subject in contest.turns(subjects):
            again = partial(kill_and_start, subject.lab.hosts[0])
            measured = contest.measure(subject, {0: fleet.streams[0]}, 2, again)
            contest.record(subject, pause_ms=measured.traffic["fleet"].latencies().percentile(100))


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
