"""The schedule, played through in virtual time on machines of several sizes."""

import random

import pytest

from needs import EMULATOR
from runner import catalogue
from runner.costs import Cost
from runner.jobs import Job
from runner.schedule import Schedule

MEMORY_MIB = 12_000
on_each_machine = pytest.mark.parametrize("cores", [1, 2, 8, 15, 16, 32, 96])


def job_of(kind, cost):
    return Job([catalogue.Test("a test", kind)], cost)


def mixed_jobs():
    dice = random.Random(1)
    jobs = []
    for kind in dice.choices(["processes", "compute", "unit", "alone"], [20, 8, 2, 1], k=200):
        seconds, cores = dice.expovariate(1 / 30), dice.choice([0.1, 0.1, 0.5, 1, 1, 3, 40])
        is_emulated = kind == "processes" and dice.random() < 0.2
        memory_mib = dice.choice([50, 300, 300, 3000])
        jobs.append(job_of(kind, Cost(seconds, seconds * cores, memory_mib, EMULATOR * is_emulated)))
    return [*jobs, job_of("processes", Cost(10, 1, 2 * MEMORY_MIB))]


def moments(jobs, cores):
    """Yields each job as it starts, and the places of all that run then."""
    schedule = Schedule(jobs, range(cores), MEMORY_MIB)
    now, places, ends = 0, {}, {}
    while not schedule.is_finished():
        while taken := schedule.take():
            job, places[job] = taken
            ends[job] = now + job.cost.seconds
            yield job, places
        job = min(ends, key=ends.get)
        now = ends.pop(job)
        del places[job]
        schedule.release(job)


@on_each_machine
def test_every_job_starts_once_and_the_longest_first(cores):
    jobs = mixed_jobs()
    started = [job for job, _ in moments(jobs, cores)]
    assert len(started) == len(jobs) and set(started) == set(jobs)
    seconds = [job.cost.seconds for job in started if job.kind == "processes" and not job.cost.emulates_a_host]
    assert seconds == sorted(seconds, reverse=True)


@on_each_machine
def test_jobs_that_run_together_fit_the_machine(cores):
    for _, places in moments(mixed_jobs(), cores):
        if len(places) > 1:
            assert all(job.kind != "alone" for job in places)
            assert sum(job.cost.memory_mib for job in places) <= MEMORY_MIB
            busy = [min(job.cost.cores, len(place.emulator_cores)) for job, place in places.items()]
            assert sum(busy) <= cores


@on_each_machine
def test_no_daemon_loses_one_of_its_three_workers(cores):
    for job, places in moments(mixed_jobs(), cores):
        if job.kind in ("processes", "alone"):
            assert len(places[job].cores) >= min(cores, 3 * 4)


@pytest.mark.parametrize("cores", [16, 32, 96])
def test_no_daemon_runs_on_the_cores_of_an_emulated_host(cores):
    emulators, daemons = set(), set()
    for job, places in moments(mixed_jobs(), cores):
        if job.kind == "processes":
            daemons.update(places[job].cores)
            emulators.update(places[job].emulator_cores if job.cost.emulates_a_host else [])
    assert emulators and emulators.isdisjoint(daemons)


def test_a_wide_job_does_not_wait_for_the_longest_emulated_host():
    longest, wide = job_of("processes", Cost(900, 900, 0, EMULATOR)), job_of("compute", Cost(100, 800, 0))
    jobs = [longest, wide, job_of("processes", Cost(10, 10, 0, EMULATOR)), job_of("processes", Cost(10, 10, 0))]
    assert all(longest in places for _, places in moments(jobs, 16))
