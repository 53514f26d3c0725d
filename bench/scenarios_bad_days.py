"""Bad days of 120 hosts with default settings, on an array that is as limited as real ones."""

import os
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count, cycle
from typing import Any

from contest import OURS, Contest, Measured, WrongAnswer
from guests import Convoy, Guests
from lab_host import RESTART
from processes import wait_until
from subjects import MIB, Atsfs, image_name, in_parallel

BUSY_IMAGES = 4  # of each host
FLEET_STREAM: dict[str, object] = {"rate": 45_000 / 120, "reads": 25, "overwrites": 74, "first_writes": 1,
                                   "flushed": 0.1}
PAGE_BYTES = 4096

Figures = dict[str, Any]


class Site:
    def __init__(self, contest: Contest, hosts: int = 120, paths: int = 2, keys: int = 256) -> None:
        self.contest = contest
        self.hosts: int = contest.scaled(min(contest.options.hosts or hosts, hosts), 3)
        self.images: int = contest.scaled(125, BUSY_IMAGES)
        self.grace_seconds: int = contest.scaled(15, 3)
        self.array = {"preset": "limited", "portals": paths, "max_registrations": keys}

    def measure(self, subject: Atsfs, seconds: float, meanwhile: Callable[[], None],
                doomed: Sequence[int] = ()) -> Measured:
        """Under the guests of every host that is alive."""
        stream = FLEET_STREAM | {"images": list(range(BUSY_IMAGES))}
        streams = {host: {"fleet": stream} for host in range(self.hosts) if subject.host(host).is_running()}
        measured: Measured = self.contest.measure(subject, streams, seconds, meanwhile, doomed)
        return measured

    def turns(self) -> Iterator[Atsfs]:
        """Each round has a new volume, and one subject runs at a time."""
        contest = self.contest
        setting = {"hosts": self.hosts, "images": self.images, "working_blocks": 1, "fresh_blocks": 600,
                   "grace": f"{self.grace_seconds}s", "array_options": self.array}
        for _ in contest.rounds():
            for name in contest.in_order([name for name in OURS if name in contest.options.subjects]):
                with contest.subjects([name], **setting) as (subject,):
                    yield subject
                    subject.lab.check()


class Ledgers:
    """Each of some hosts writes and syncs numbered pages into new blocks, until it dies."""

    books = count()

    def __init__(self, subject: Atsfs, hosts: Sequence[int]) -> None:
        self.subject, self.name = subject, f"ledger{next(self.books)}"
        pool = ThreadPoolExecutor(len(hosts))
        for host in hosts:
            subject.path(f"{self.name}-{host}", host).touch()
            self.sync_page(host, 0)
        self.synced = {host: pool.submit(self.keep_writing, host) for host in hosts}
        pool.shutdown(wait=False)

    @staticmethod
    def page(host: int, number: int) -> bytes:
        return f"{host:7} {number:7}\n".encode() * (PAGE_BYTES // 16)

    def sync_page(self, host: int, number: int) -> None:
        with open(self.subject.path(f"{self.name}-{host}", host), "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), self.page(host, number), number * MIB)
            os.fsync(file.fileno())

    def keep_writing(self, host: int) -> int:
        """Returns how many pages were synced."""
        pages = 1
        with suppress(OSError):
            while True:
                self.sync_page(host, pages)
                pages += 1
                time.sleep(0.05)
        return pages

    def read_back(self, reader: int) -> None:
        for host, pages in self.synced.items():
            with open(self.subject.path(f"{self.name}-{host}", reader), "rb", buffering=0) as file:
                for number in range(pages.result()):
                    if os.pread(file.fileno(), PAGE_BYTES, number * MIB) != self.page(host, number):
                        raise WrongAnswer(f"page {number}, which host {host} had synced, is lost")


def sent_to(subject: Atsfs) -> Counter[str]:
    """How many commands of each kind the array has had."""
    total: Counter[str] = Counter()
    for operations in subject.array.counters().values():
        total.update({name: each["commands"] for name, each in operations.items()})
    return total


def cost_since(subject: Atsfs, before: Counter[str]) -> dict[str, int]:
    sent = sent_to(subject) - before
    return {"resets": sent["management"], "key_changes": sent["reserve_out"]}


def longest_seconds(measured: Measured) -> float:
    return float(measured.traffic["fleet"].latencies().percentile(100)) / 1000


def switch_off(subject: Atsfs, hosts: Iterable[int]) -> None:
    for host in hosts:
        os.killpg(subject.host(host).pid, signal.SIGKILL)


def forget_last_boot(subject: Atsfs, host: int) -> None:
    subject.crowd.dismiss(host)
    subject.host(host).remove()
    shutil.rmtree(subject.host(host).run_directory)


def use_every_command(site: Site, subject: Atsfs) -> Figures:
    held = len(subject.array.status()["registrations"])
    for target in (subject.host(0).mount, subject.lab.url):
        if subject.lab.json("status", target)["health"] == "critical":
            raise RuntimeError(f"atsfs status {target} fails")
        for command in ("hosts", "ls", "events", "check"):
            subject.lab.atsfs(command, target)
    subject.lab.atsfs("evict", subject.lab.url, subject.host(0).name)
    subject.host(0).wait_for_rejoin()
    subject.crowd.dismiss(0)
    subject.start_guests([0])
    return {f"keys_{site.array['portals']}_paths": held}


def few_keys(contest: Contest) -> None:
    """120 hosts with two paths mount on 256 keys, and 48 with four on 182. Every command must work."""
    for hosts, paths, keys in ((120, 2, 256), (48, 4, 182)):
        site = Site(contest, hosts, paths, keys)
        for subject in site.turns():
            contest.record(subject, **use_every_command(site, subject))


def mib_read_by_commands(subject: Atsfs) -> float:
    hosts = {host.name for host in subject.lab.hosts}
    reads = [each["read"] for name, each in subject.array.counters().items() if name not in hosts and "read" in each]
    return float(sum(read["sectors"] for read in reads) * 512 / MIB)


def status_and_check(site: Site, subject: Atsfs) -> Figures:
    """The first `status` and `check` of 15,000 images on 120 hosts."""
    read_before, began = mib_read_by_commands(subject), time.monotonic()
    subject.lab.json("status", subject.lab.url)
    figures = {"status_s": time.monotonic() - began, "status_mib": mib_read_by_commands(subject) - read_before}
    began = time.monotonic()
    subject.lab.check()
    return {**figures, "check_s": time.monotonic() - began}


def lose_hosts(site: Site, subject: Atsfs, dead: range, images: Iterable[str], convoy: Convoy,
               figures: Figures) -> None:
    """Their guests are started on the survivors, those of one dead host after another."""
    time.sleep(1)
    began = time.monotonic()
    switch_off(subject, dead)
    convoy.run(Guests.start, images, cycle(range(len(dead), site.hosts)))
    figures["writable_s"] = time.monotonic() - began


def many_deaths(site: Site, subject: Atsfs) -> Figures:
    """32 of 120 busy hosts die at once, on the limited array."""
    dead = range(max(1, site.hosts * 32 // 120))
    before, ledgers = sent_to(subject), Ledgers(subject, dead)
    figures: Figures = {}
    with Convoy(subject, site.hosts - len(dead)) as convoy:
        images = map(image_name, range(len(dead) * site.images))
        failure = partial(lose_hosts, site, subject, dead, images, convoy, figures)
        measured = site.measure(subject, 2 * site.grace_seconds + 1, failure, dead)
    ledgers.read_back(reader=site.hosts - 1)
    return {**figures, **cost_since(subject, before), "longest_s": longest_seconds(measured)}


def power_cut(site: Site, subject: Atsfs) -> Figures:
    """That array and all 120 busy hosts lose power, and the hosts boot as soon as it is back."""
    everyone = range(site.hosts)
    ledgers = Ledgers(subject, everyone)
    site.measure(subject, 60, partial(time.sleep, 2), doomed=everyone)
    switch_off(subject, everyone)
    subject.array.fault("power-cut")
    in_parallel(partial(forget_last_boot, subject), everyone)
    before, began = sent_to(subject), time.monotonic()
    for host in subject.lab.hosts:
        host.start(wait=False)
    for host in subject.lab.hosts:
        host.wait_until_mounted()
    mounted = time.monotonic()
    subject.start_guests(everyone)
    times = {"mounted_s": mounted - began, "writable_s": time.monotonic() - began}
    ledgers.read_back(reader=0)
    return {**times, **cost_since(subject, before)}


def destroy_pages(subject: Atsfs, dead: int, ledger: str, figures: Figures) -> None:
    """One after another, each of which the dead host's takeover or a read of its ledger will meet."""
    survivor = subject.host(dead - 1)

    def is_mended(first: int) -> bool:
        subject.path(ledger, dead - 1).stat()
        looks = (subject.lab.json("inspect", survivor.mount, "sector", first + step) for step in range(8))
        return all(look["records"][0]["state"] == "intact" for look in looks)

    places = {"slots": ("slot", subject.host(dead).name), "leases": ("lease", f"/{ledger}"), "names": ("bucket", "/")}
    for kind, place in places.items():
        first = subject.lab.json("inspect", survivor.mount, *place)["records"][0]["sector"] // 8 * 8
        is_mended(first)
        if subject.host(dead).is_running():
            switch_off(subject, [dead])
        began = time.monotonic()
        subject.array.fault("bad-sector", sectors=str(first))
        wait_until(partial(succeeds, is_mended, first), f"the mending of the {kind}", seconds=300)
        figures[f"{kind}_s"] = time.monotonic() - began


def succeeds(look: Callable[[int], bool], sector: int) -> bool:
    try:
        return look(sector)
    except (KeyError, ValueError):  # `inspect` has not read it
        return False


def destroyed_pages(site: Site, subject: Atsfs) -> Figures:
    """A host of those 120 dies, and the array loses 4 KiB of slots, of leases and of names in turn."""
    dead = site.hosts - 1
    ledgers = Ledgers(subject, [dead])
    figures: Figures = {}
    failure = partial(destroy_pages, subject, dead, f"{ledgers.name}-{dead}", figures)
    measured = site.measure(subject, 4 * site.grace_seconds, failure, [dead])
    ledgers.read_back(reader=dead - 1)
    errors = measured.traffic["fleet"].latencies().missed + measured.counters["fences"]
    return {**figures, "errors": errors, "longest_s": longest_seconds(measured)}


def fail_a_controller(subject: Atsfs, seconds: float) -> None:
    """It takes commands for a moment without answering, so that every host loses some."""
    time.sleep(1)
    subject.array.fault("stall", portal=1, where="inside", seconds=seconds)
    time.sleep(0.1)
    subject.array.fault("cut-off", portal=1, seconds=seconds)


def controller(site: Site, subject: Atsfs) -> Figures:
    """One of that array's two controllers fails for 15 s, under 45,000 requests a second."""
    before, seconds = sent_to(subject), site.contest.scaled(15, 2)
    measured = site.measure(subject, 2 * seconds, partial(fail_a_controller, subject, seconds))
    return {**cost_since(subject, before), "longest_s": longest_seconds(measured)}


def restart_in_turn(subject: Atsfs, costs: list[dict[str, int]]) -> None:
    for host in subject.lab.hosts:
        before = sent_to(subject)
        host.kill_daemon(RESTART).start()
        costs.append(cost_since(subject, before))


def restart_all(site: Site, subject: Atsfs) -> Figures:
    """The daemons of 120 busy hosts restart one after another, on that array."""
    costs: list[dict[str, int]] = []
    measured = site.measure(subject, site.hosts / 2, partial(restart_in_turn, subject, costs))
    return {
        "resets": sum(cost["resets"] for cost in costs),
        "key_changes": max(cost["key_changes"] for cost in costs),
        "longest_s": longest_seconds(measured),
    }


DAYS = {
    "status": status_and_check,
    "controller": controller,
    "restart-all": restart_all,
    "power-cut": power_cut,
    "many-deaths": many_deaths,
    "destroyed-pages": destroyed_pages,
}


def by_itself(day: Callable[[Site, Atsfs], Figures]) -> Callable[[Contest], None]:
    def scenario(contest: Contest) -> None:
        site = Site(contest)
        for subject in site.turns():
            contest.record(subject, **day(site, subject))

    scenario.__doc__ = day.__doc__
    return scenario


def bad_week(contest: Contest) -> None:
    """One fleet has all those days in turn, and the last with the hosts that are left."""
    site = Site(contest)
    first, *others = DAYS.items()
    for subject in site.turns():
        for title, day in [first, ("few-keys", use_every_command), *others]:
            contest.record(subject, **{f"{title}_{name}": value for name, value in day(site, subject).items()})
