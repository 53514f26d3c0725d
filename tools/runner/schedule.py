"""Decides which jobs start next, and on which cores. It starts nothing itself.

The cores are two sets. Daemons and guests run on the *common* ones. Emulated hosts, and work that
only computes, run on the *reserved* ones. A job books a part of each set and of the memory, and
waits until that much is free, so an emulated host always finds a core.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from runner.jobs import Job

# A daemon starts a worker for every four cores that it may use, and three by default.
LEAST_COMMON_CORES = 12
LEAST_RESERVED_CORES = 4
# Real processes come in bursts and have deadlines, so they book more than they use on average.
SLACK = 1.5
LEAST_CORES_OF_A_JOB = 0.75
LEAST_CORES_OF_AN_EMULATOR = 1.5
SECONDS_THAT_CANNOT_WAIT = 600  # such a job would end last

Amounts = dict[str, float]  # of "common" cores, "reserved" cores and "memory"


@dataclass(frozen=True)
class Place:
    cores: Sequence[int]
    emulator_cores: Sequence[int]


def needs_of(job: Job) -> Amounts:
    cores, memory = job.cost.cores, job.cost.memory_mib
    if job.kind in ("compute", "unit"):
        return {"reserved": max(1, cores), "memory": memory}
    if job.cost.emulates_a_host:
        reserved = max(LEAST_CORES_OF_AN_EMULATOR, SLACK * cores)
        return {"common": LEAST_CORES_OF_A_JOB, "reserved": reserved, "memory": memory}
    return {"common": max(LEAST_CORES_OF_A_JOB, SLACK * cores), "memory": memory}


def on_common_cores(needs: Amounts) -> Amounts:
    return {"common": needs.get("common", 0) + needs.get("reserved", 0), "memory": needs["memory"]}


def count_reserved(cores: int, jobs: Sequence[Job]) -> int:
    """So many that both sets run out of work together. A small machine has only common cores."""
    common, reserved = (sum(needs_of(job).get(side, 0) * job.cost.seconds for job in jobs)
                        for side in ("common", "reserved"))
    if cores < LEAST_COMMON_CORES + LEAST_RESERVED_CORES or not (common and reserved):
        return 0
    share = int(cores * reserved / (common + reserved))
    return min(max(share, LEAST_RESERVED_CORES), cores - LEAST_COMMON_CORES)


def rank_of(job: Job) -> tuple[bool, float]:
    is_in_the_gate = not job.cost.needs and not job.tests[0].is_a_campaign
    return not is_in_the_gate and job.cost.seconds < SECONDS_THAT_CANNOT_WAIT, -job.cost.seconds


class Schedule:
    """The gate's jobs go first, so that their failures show early, and the longest of them first.
    Those that must be alone come last, one at a time."""

    def __init__(self, jobs: Sequence[Job], cores: Iterable[int], memory_mib: int) -> None:
        self._alone = [job for job in jobs if job.kind == "alone"]
        self._waiting = sorted((job for job in jobs if job.kind != "alone"), key=rank_of)
        self._cores = sorted(cores)
        common = len(self._cores) - count_reserved(len(self._cores), self._waiting)
        self.common, self.reserved = self._cores[:common], self._cores[common:]
        self._capacity: Amounts = {"common": common, "reserved": len(self.reserved), "memory": memory_mib}
        self._booked: dict[Job, Amounts] = {}

    def is_finished(self) -> bool:
        return not (self._waiting or self._alone or self._booked)

    def release(self, job: Job) -> None:
        del self._booked[job]

    def take(self) -> tuple[Job, Place] | None:
        """Books the next job that can start now."""
        if self._alone and not self._waiting and not self._booked:
            job = self._alone.pop(0)
            self._booked[job] = self._capacity
            return job, Place(self._cores, self._cores)
        promised = list(self._booked.values())
        for job in self._first_of_each_sort():
            choices = self._choices_of(job)
            for needs in choices:
                if self._fits(needs, promised):
                    return job, self._book(job, needs)
            promised.append(choices[0])  # so that shorter jobs cannot keep it waiting
        return None

    def _first_of_each_sort(self) -> Iterable[Job]:
        """A job can overtake only those that need another set of cores."""
        firsts: dict[frozenset[str], Job] = {}
        for job in self._waiting:
            firsts.setdefault(frozenset(needs_of(job)), job)
        return firsts.values()

    def _choices_of(self, job: Job) -> list[Amounts]:
        """What it may book. Once no daemons wait for the common cores, computing gets those too."""
        needs = needs_of(job)
        choices = [needs] if self.reserved else []
        may_spread = job.kind != "processes" and all("reserved" in needs_of(other) for other in self._waiting)
        if may_spread or not self.reserved:
            choices.append(on_common_cores(needs))
        return [{name: min(amount, self._capacity[name]) for name, amount in choice.items()} for choice in choices]

    def _fits(self, needs: Amounts, promised: Sequence[Amounts]) -> bool:
        return all(amount + sum(other.get(name, 0) for other in promised) <= self._capacity[name]
                   for name, amount in needs.items())

    def _book(self, job: Job, needs: Amounts) -> Place:
        self._waiting.remove(job)
        self._booked[job] = needs
        return Place(self.common if "common" in needs else self.reserved,
                     self.reserved if "reserved" in needs else self.common)
