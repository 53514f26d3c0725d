"""What every journey of ticket_campaign.py shares: its rounds, its faults and its last check."""

import collections
import contextlib
import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab_host import RESTART
from machines import load_writes
from processes import wait_until

STALE_WINDOW_SECONDS = 4
FAULTS = ["kill", "restart", "pause", "stall", "evict", "long pause", "long stall"]
FAILURES_IN_A_ROW = 20


class Journey:
    """One guest goes from host to host.

    A subclass has `host`, start(), migrate(), is_copying_to(), settle(), fail_over() and finish().
    """

    def __init__(self, lab, seed):
        self.lab, self.random = lab, random.Random(seed)
        self.tally, self.diary, self.homes = collections.Counter(), [], []
        self.faults = itertools.cycle(self.random.sample(FAULTS, len(FAULTS)))
        self.copy_seconds = 1.0  # from the start of a copy until the guest has arrived, with no fault

    @property
    def is_calm(self):
        return self.tally["attempts"] % 2 == 1

    def note(self, what, detail=""):
        self.tally[what] += 1
        self.diary.append(f"{time.strftime('%T')}.{time.time() % 1 * 1000:03.0f} {what} {detail}")

    def run(self, migrations):
        """Every other attempt meets a fault. Halfway, the guest's host is given up for dead."""
        self.start()
        self.travel(migrations // 2)
        for host in self.lab.hosts:  # the last fault may have fenced one, which boots nothing until it is back
            if host is not self.host:
                self.wait_for_rejoin(host)
        self.fail_over(self.other_host())
        self.note("boots elsewhere", self.host.name)
        self.travel(migrations)
        self.finish()
        homes = iter(self.homes)
        writers = [host for host, _ in itertools.groupby(load_writes(self.lab))]
        assert all(host in homes for host in writers), f"{writers} wrote, but the guest was on {self.homes}"
        assert not any(host.crashed() for host in self.lab.hosts)
        self.lab.check()

    def travel(self, migrations):
        self.homes.append(self.host.name)
        failures = 0
        while (before := self.tally["migrations"]) < migrations:
            source, target = self.host, self.other_host()
            self.note("attempts", f"{source.name} to {target.name}")
            is_calm = self.is_calm
            with self.timed(target) if is_calm else self.fault(self.random.choice([source, target]), target):
                complaint = self.migrate(target)
            if complaint:
                self.note("failures with no fault" if is_calm else "failures in a fault", complaint)
            self.settle()
            self.homes.append(self.host.name)
            self.tally["migrations"] += self.host is target
            failures = failures + 1 if self.tally["migrations"] == before else 0
            assert failures < FAILURES_IN_A_ROW, "the guest can no longer migrate"

    def other_host(self):
        return self.random.choice([host for host in self.lab.hosts if host is not self.host])

    def wait_for_rejoin(self, host):
        question = ["can-migrate", host.mount / "disk", "--from", self.host.name]
        wait_until(lambda: self.lab.atsfs(*question, check=False).returncode == 0, f"{host.name} to rejoin")

    def evict(self, host):
        peer = next(other for other in self.lab.hosts if other is not host)
        self.lab.atsfs("evict", peer.mount, host.name, check=False)  # a takeover may have come first

    @contextlib.contextmanager
    def beside(self, condition, action):
        """Another thread acts once the condition holds, or else once the block is over."""
        is_over = threading.Event()

        def act():
            while not condition() and not is_over.wait(0.01):
                pass
            return action()

        with ThreadPoolExecutor(1) as pool:
            done = pool.submit(act)
            try:
                yield done
            finally:
                is_over.set()
            done.result()

    @contextlib.contextmanager
    def timed(self, target):
        with self.beside(lambda: self.is_copying_to(target), time.monotonic) as began:
            yield
        self.copy_seconds = min(max(time.monotonic() - began.result(), 0.2), 1.5 * self.copy_seconds)

    def fault(self, host, target):
        """Most come during the copy or the switchover, and the others while the target starts."""
        fault, is_early = next(self.faults), self.random.random() < 0.25
        delay = self.random.uniform(0, self.copy_seconds)
        return self.beside(lambda: is_early or self.is_copying_to(target), lambda: self.hurt(host, fault, delay))

    def hurt(self, host, fault, delay):
        time.sleep(delay)
        self.note(f"faults: {fault}", host.name)
        assert host.is_running(), f"{host.name}'s daemon has ended by itself"
        if fault in ("kill", "restart"):
            host.kill_daemon(signal.SIGKILL if fault == "kill" else RESTART).start()
        elif fault == "evict":
            self.evict(host)
        else:
            with self.silenced(host, by_the_array="stall" in fault):
                time.sleep(1.5 * STALE_WINDOW_SECONDS if "long" in fault else 1)

    @contextlib.contextmanager
    def silenced(self, host, by_the_array=False):
        if by_the_array:
            self.lab.san.fault("stall", host=host.name)
        else:
            host.pause()
        try:
            yield
        finally:
            self.lab.san.clear()
            host.resume()
