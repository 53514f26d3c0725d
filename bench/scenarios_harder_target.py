"""Everything at once: a fleet of clones with a week of snapshots has floods, a night's chores, and deaths.

Two things are scaled, so that a round fits in 15 minutes and 128 GiB. A disk touches 8 MiB a day
and not 1,000, or 64 if it has 4 TiB. Those large disks send their changes, and are in no backup job.
The round of backups is cut off after two minutes. journal/the-harder-target.md has the rest."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from churn import GUESTS_BLOCKS, Churn, Clone, read_week, template_page, write_day
from contest import Contest, Measured, WrongAnswer
from guests import Convoy
from processes import wait_until
from scenarios_backup_night import check as check_backups
from scenarios_bad_days import FLEET_STREAM, Figures, Ledgers, Site, cost_since, lose_hosts, sent_to
from scenarios_sharing import FLOODING_DISKS, FLOODS, ONSET_SECONDS, Streams, flood_of
from scenarios_snapshot_costs import PAGES_PER_MIB, metered, stream_of
from subjects import LARGEST_IMAGE, MIB, TEMPLATE, Atsfs, in_parallel

COMMAND_RATE, LINK_MIB = 100_000, 3072
DAYS, DISKS_OF_A_SNAPSHOT_COMMAND = 7, 32
RESTING_COMMANDS_PER_HOST = 40  # a second; heartbeats take 6
LONGEST_REST_SECONDS, LONGEST_NIGHT_SECONDS = 30, 120


class Estate(ExitStack):
    """The first hosts will die, and the last ones flood. Five of six have one disk of 4 TiB."""

    def __init__(self, site: Site, subject: Atsfs) -> None:
        super().__init__()
        self.site, self.subject, self.contest = site, subject, site.contest
        self.everyone = range(site.hosts)
        self.dead = range(max(1, site.hosts * 32 // 120))
        self.alive = range(len(self.dead), site.hosts)
        kinds = list(FLOODS.values())
        self.floods = {host: kinds[host % len(kinds)] for host in self.everyone[-max(1, site.hosts // 6) :]}
        self.template_blocks: int = self.contest.scaled(400, 24)
        self.churns = [[self.churn_of(host, index) for index in range(site.images)] for host in self.everyone]
        self.pool = self.enter_context(ProcessPoolExecutor(site.hosts, get_context("forkserver")))

    def churn_of(self, host: int, index: int) -> Churn:
        number = host * self.site.images + index
        if index == FLOODING_DISKS and host % 6 != 5:
            blocks = self.subject.path(LARGEST_IMAGE, host).stat().st_size // MIB
            return Churn(f"large/vm-{number}.raw", number, self.contest.scaled(64, 4), blocks, has_blank_template=True)
        return Churn(f"vms/vm-{number}.raw", number, self.contest.scaled(8, 2), self.template_blocks)

    def on_every_host(self, work: Callable[[int], object]) -> None:
        in_parallel(work, self.everyone, len(self.everyone))

    @contextmanager
    def timed(self, name: str) -> Iterator[None]:
        with metered(self.subject) as cost:
            yield
        self.contest.record(self.subject, **{f"{name}_s": cost["seconds"], f"{name}_commands": cost["commands"]})

    def clone(self) -> None:
        subject = self.subject
        for directory in ("vms", "large"):
            subject.path(directory, 0).mkdir()
        with open(subject.path("golden.raw", 0), "wb", buffering=MIB) as template:
            template.writelines(map(template_page, range(self.template_blocks * PAGES_PER_MIB)))
            template.truncate(40 << 30)
        for snapshot in ("golden.raw@ready", TEMPLATE):
            subject.lab.atsfs("snapshot", "create", subject.path(snapshot, 0))

        def clone_on(host: int) -> None:
            for churn in self.churns[host]:
                subject.clone(churn.image, host, TEMPLATE if churn.has_blank_template else "golden.raw@ready")
                if churn.has_blank_template:
                    subject.lengthen(churn.image, host, subject.setting.image_bytes)  # for first writes

        self.on_every_host(clone_on)

    def start_guests(self) -> None:
        def plan_of(host: int, index: int) -> dict[str, object]:
            churn = self.churns[host][index]
            plan = {"address": self.subject.offer(churn.image, host), "id": churn.number,
                    "working_blocks": 1, "pages_per_working_block": 8}
            if host in self.floods and index < FLOODING_DISKS:
                return plan | {"working_blocks": GUESTS_BLOCKS} | self.floods[host][1]
            # First writes go past the template's data, into holes.
            fresh = self.template_blocks + 1 if not churn.has_blank_template else churn.template_blocks
            return plan | {"fresh_at": list(range(fresh, fresh + self.subject.setting.fresh_blocks_of(index)))}

        self.subject.crowd.open({
            host: {"front_end": "fuse", "images": [plan_of(host, index) for index in range(self.site.images)]}
            for host in self.everyone
        })

    def snapshot_command(self, verb: str, name: str, host: int) -> None:
        names = [f"{self.subject.path(churn.image, host)}@{name}" for churn in self.churns[host]]
        for first in range(0, len(names), DISKS_OF_A_SNAPSHOT_COMMAND):
            self.subject.lab.atsfs("snapshot", verb, *names[first : first + DISKS_OF_A_SNAPSHOT_COMMAND])

    def live_a_week(self) -> None:
        def live_on(host: int) -> None:
            for day in range(DAYS):
                self.pool.submit(write_day, self.churns[host], self.subject.host(host).mount, day).result()
                self.snapshot_command("create", f"n{day}", host)

        self.on_every_host(live_on)

    def rest(self) -> float:
        """Until the last day has been packed. Returns the commands a second that are left."""
        end = time.monotonic() + self.contest.scaled(LONGEST_REST_SECONDS, 0)
        while True:
            with metered(self.subject) as cost:
                time.sleep(self.contest.scaled(2, 0.2))
            rate = cost["commands"] / cost["seconds"]
            if rate < RESTING_COMMANDS_PER_HOST * self.site.hosts or time.monotonic() > end:
                return rate

    def streams(self, flooding: bool) -> Streams:
        """The guests of a flooding host share a thread with its floods, so they are counted apart."""
        disks = list(range(self.site.images))
        streams: Streams = {host: {"quiet": FLEET_STREAM | {"images": disks}} for host in self.everyone}
        for host, (flood, _) in self.floods.items():
            streams[host] = {"beside": FLEET_STREAM | {"images": disks[FLOODING_DISKS:]}}
            streams[host] |= flood_of(flood) if flooding else {}
        return streams

    def read_back(self) -> int:
        def read_from(host: int) -> int:
            mount = self.subject.host(self.alive[host % len(self.alive)] if host in self.dead else host).mount
            return self.pool.submit(read_week, self.churns[host], mount, DAYS).result()

        return sum(in_parallel(read_from, self.everyone, len(self.everyone)))


class Night(ExitStack):
    """All hosts share the first round of a backup job. Each deletes its disks' oldest snapshots meanwhile."""

    def __init__(self, estate: Estate) -> None:
        super().__init__()
        self.estate, self.subject = estate, estate.subject
        self.destination = self.subject.directory / "elsewhere"
        self.leader = estate.alive[0]
        self.backups: dict[int, subprocess.Popen[bytes]] = {}
        self.pool = self.enter_context(ThreadPoolExecutor(2 * len(estate.everyone)))
        self.callback(self.stop_backups, estate.everyone)
        self.chores: dict[int, Future[float]] = {}
        self.began = 0.0

    def start_backup(self, host: int, *arguments: object) -> None:
        command = [str(word) for word in (self.subject.programs / "atsfs", "backup", *arguments, "--json")]
        with open(self.subject.directory / f"backup-{host}.log", "w") as log:
            self.backups[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def stop_backups(self, hosts: Iterable[int]) -> None:
        for process in filter(None, map(self.backups.get, hosts)):
            process.kill()
            process.wait()

    def follow_the_deaths(self) -> None:
        """A dead host's command dies with it."""
        self.subject.host(self.estate.dead[-1]).wait_for_exit()
        self.stop_backups(self.estate.dead)

    def status(self) -> Any:
        return self.subject.lab.json("backup", "status", self.subject.path("vms", self.leader))

    def begin(self) -> None:
        self.began = time.monotonic()
        self.start_backup(self.leader, "run", self.subject.path("vms", self.leader), "--to", self.destination)
        self.chores = {host: self.pool.submit(self.do_chores, host) for host in self.estate.everyone}
        wait_until(lambda: list(self.subject.path(".backups/jobs", self.leader).glob("*.json")), "the round to begin")
        for host in set(self.estate.everyone) - {self.leader}:
            self.start_backup(host, "join", self.subject.host(host).mount)

    def do_chores(self, host: int) -> float:
        for churn in self.estate.churns[host]:
            if churn.has_blank_template:
                disk = Clone(churn, self.subject.host(host).mount, DAYS)
                stream = stream_of(self.subject, "-i", f"n{DAYS - 2}", f"{disk.path}@n{DAYS - 1}")
                if stream is None:
                    raise RuntimeError(f"{disk.path} cannot be sent")
                if not all(disk.content(page) in stream for page in churn.pages_of(DAYS - 1)):
                    raise WrongAnswer(f"the stream of {disk.path} lacks a change")
        self.estate.snapshot_command("delete", "n0", host)
        return time.monotonic() - self.began

    def end(self) -> Figures:
        for host in self.estate.dead:
            if isinstance(error := self.chores[host].exception(), WrongAnswer):
                raise error
        figures = {"deletions_s": max(self.chores[host].result() for host in self.estate.alive)}
        with suppress(subprocess.TimeoutExpired):
            self.backups[self.leader].wait(max(0, self.began + LONGEST_NIGHT_SECONDS - time.monotonic()))
        figures["backups_s"] = time.monotonic() - self.began
        self.stop_backups(self.estate.everyone)
        return figures

    def check(self) -> Figures:
        """Guests have written to the disks since, so a restored one is compared with its week."""
        files = self.status()["files"]
        done = [Path(file["path"]) for file in files if file["last_good"]]
        failed = [file for file in files if file["problem"]]
        if failed:
            self.estate.contest.say(f"a backup has failed: {json.dumps(failed[0])}")
        churns = {churn.image: churn for churns in self.estate.churns for churn in churns}

        def compare(disk: Path, copy: Path) -> None:
            model = Clone(churns[f"vms/{disk.name}"], disk.parent.parent, DAYS)
            model.read(list(model.days), copy)

        check_backups(self.subject, self.destination, done, compare)
        return {"backed_up_percent": 100 * len(done) / len(files), "failed_backups": len(failed)}


def latency_figures(measured: Measured, prefix: str, from_second: int = 0) -> Figures:
    latencies = measured.traffic["quiet"].latencies(from_second)
    return {
        f"{prefix}_p50_ms": latencies.percentile(50),
        f"{prefix}_p99_ms": latencies.percentile(99),
        f"{prefix}_longest_ms": latencies.percentile(100),
        f"{prefix}_beside_p99_ms": measured.traffic["beside"].latencies(from_second).percentile(99),
    }


def under_load(estate: Estate, name: str, seconds: float, *meanwhile: Callable[[], None]) -> None:
    """Floods run in all but the calm. As in `floods`, the latencies count from the third second."""
    contest, subject, onset = estate.contest, estate.subject, estate.contest.scaled(ONSET_SECONDS, 0)
    used: dict[str, float] = {}

    def watch_the_array() -> None:
        time.sleep(onset)
        with metered(subject) as cost:
            time.sleep(seconds - onset)
        used.update(cost)

    measured = contest.measure(subject, estate.streams(name != "calm"), seconds,
                               lambda: in_parallel(lambda job: job(), [watch_the_array, *meanwhile]),
                               estate.dead if name == "deaths" else ())
    busiest = max(used["commands"] / COMMAND_RATE, max(used["read"], used["write"]) / MIB / LINK_MIB)
    contest.record(subject, **latency_figures(measured, name, onset), **{
        f"{name}_array_percent": 100 * busiest / used["seconds"],
        f"{name}_commands": used["commands"] / used["seconds"],
        f"{name}_daemons_cores": measured.counters["cpu_seconds"] / seconds,
        f"{name}_fences": measured.counters["fences"],
    })


def live_through_it(estate: Estate) -> None:
    site, subject, contest = estate.site, estate.subject, estate.contest
    with estate.timed("cloning"):
        estate.clone()
    estate.start_guests()
    with estate.timed("week"):
        estate.live_a_week()
    estate.start_guests()  # which writes their pages anew, or the calm would be that just after a snapshot
    contest.record(subject, resting_commands=estate.rest())
    under_load(estate, "calm", contest.scaled(10, 1))
    under_load(estate, "floods", contest.scaled(10, 1))
    with Night(estate) as night:
        under_load(estate, "night", contest.scaled(30, 1), night.begin)
        before, ledgers = sent_to(subject), Ledgers(subject, estate.dead)
        figures: Figures = {}
        images = [churn.image for host in estate.dead for churn in estate.churns[host]]
        with Convoy(subject, len(estate.alive)) as convoy:
            failure = partial(lose_hosts, site, subject, estate.dead, images, convoy, figures)
            under_load(estate, "deaths", 2 * site.grace_seconds + 1, failure, night.follow_the_deaths)
        contest.record(subject, **figures, **cost_since(subject, before))
        ledgers.read_back(reader=estate.alive[0])
        contest.record(subject, **night.end())
        contest.record(subject, **night.check())
    with estate.timed("reading_back"):
        contest.record(subject, pages_read_back=estate.read_back())
    large = subject.path("large", estate.alive[0])
    with metered(subject) as listing:
        subprocess.run(["ls", "-l", large], stdout=subprocess.DEVNULL, check=True)
    contest.record(subject, ls_ms_per_file=1000 * listing["seconds"] / len(os.listdir(large)))
    with estate.timed("check"):
        subject.lab.check()


def harder_target(contest: Contest) -> None:
    """120 hosts and 15,000 clones with a week of snapshots: floods, then a night too, and then 32 hosts die."""
    site = Site(contest)
    site.images = contest.scaled(site.images, FLOODING_DISKS + 2)
    # There are no cores for the threads of 240 sessions to poll on.
    array = site.array | {"link_rate": f"{LINK_MIB}M", "in_memory": "64M", "polls": False}
    for _ in contest.rounds():
        with contest.subjects(["atsfs"], hosts=site.hosts, images=0, size=contest.scaled("256T", None), percent_full=80,
                              fresh_blocks=600, grace=f"{site.grace_seconds}s", array_options=array,
                              reserve_seconds=0) as subjects:
            for subject in subjects:
                with Estate(site, subject) as estate:
                    live_through_it(estate)
