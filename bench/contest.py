"""Runs one scenario's subjects in turn, round after round, and keeps their figures."""

import fcntl
import operator
import shutil
import sys
import time
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from subjects import SUBJECTS, Setting, Subject, in_parallel

OURS = ("baseline", "previous", "atsfs")
SERVERS = ("thick", "qcow2", *OURS)
EVERYONE = ("direct", *SERVERS)
SETTLING_SECONDS = 1  # for the work that starting leaves behind


class WrongAnswer(Exception):
    pass


class Disturbance:
    """What the machine and the array add to a subject's times, from its making until end()."""

    def __init__(self, subject):
        self.subject = subject
        self.before = self._totals()

    def _totals(self):
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        return sum(ticks), ticks[7], self.subject.array.status()["late_steps"], self.subject.commands()

    def end(self):
        ticks, stolen, late, self.commands = map(operator.sub, self._totals(), self.before)
        return {
            "stolen_percent": 100 * stolen / max(1, ticks),  # of all cores' time, by the hypervisor
            "array_late_percent": 100 * late / max(1, self.commands.total()),
        }


@dataclass
class Measured:
    traffic: dict  # by the stream's name
    counters: dict  # how much each rose
    commands: dict  # that the array was sent, by the host's name

    def percentiles(self, stream, from_second=0):
        latencies = self.traffic[stream].latencies(from_second)
        return {
            "p50_ms": latencies.percentile(50),
            "p99_ms": latencies.percentile(99),
            "p999_ms": latencies.percentile(99.9),
        }

    def p99(self, stream):
        return self.traffic[stream].latencies().percentile(99)


class Contest:
    """One scenario, with one front end and one latency of the array."""

    def __init__(self, title, front_end, latency, options, figures):
        self.title, self.front_end, self.latency = title, front_end, latency
        self.options, self.figures = options, figures
        self.round = 0

    def scaled(self, full, quick):
        return quick if self.options.quick else full

    def chosen(self, works):
        """Those of a scenario's works that the command line asks for."""
        return [work for work in works if work in (self.options.works or works)]

    @contextmanager
    def subjects(self, names, settling_seconds=SETTLING_SECONDS, **setting):
        setting = Setting(self.front_end, self.latency, **setting)
        scratch = self.options.scratch / "subjects"
        scratch.mkdir()
        with ExitStack() as stack:
            stack.callback(self.hold_machine, fcntl.LOCK_UN)
            stack.callback(shutil.rmtree, scratch)
            names = [name for name in names if name in self.options.subjects]
            subjects = [
                SUBJECTS[name](name, scratch / name, setting, self.options) for name in names
            ]
            stack.callback(in_parallel, lambda subject: subject.close(), subjects)
            self.hold_machine(fcntl.LOCK_SH)
            self.say(f"starting {', '.join(names)}")
            in_parallel(lambda subject: subject.start(), subjects)
            self.rest(subjects)
            time.sleep(self.scaled(settling_seconds, 0))
            yield subjects

    def hold_machine(self, how: int) -> None:
        """Benchmarks that take turns may start together and rest at any time, but measure alone."""
        if self.options.turns:
            fcntl.flock(self.options.turns, how)

    def rest(self, subjects: list[Subject]) -> None:
        """Waits for their background work, and lends the machine out meanwhile."""
        self.hold_machine(fcntl.LOCK_UN)
        in_parallel(lambda subject: subject.rest(), subjects)
        self.hold_machine(fcntl.LOCK_EX)

    def turns(self, subjects):
        """The order is reversed in every other round, so that a drift favours nobody."""
        for _ in self.rounds():
            for subject in self.in_order(subjects):
                self.rest(subjects)
                yield subject

    def rounds(self):
        for self.round in range(self.options.rounds):
            yield self.round

    def in_order(self, subjects):
        return subjects[:: -1 if self.round % 2 else 1]

    def measure(self, subject, streams_by_host, seconds, meanwhile=None, doomed=(), quitting=(), afterwards=None):
        """Sends the traffic and then reads back what it wrote, on the hosts that are still there."""
        hosts = streams_by_host.keys() - doomed
        before, disturbance = subject.counters(hosts), Disturbance(subject)
        traffic = subject.crowd.run(
            streams_by_host, seconds, self.round, meanwhile, doomed, quitting
        )
        if afterwards:
            afterwards()
        self.note_worst(subject, disturbance.end())
        counters = {name: value - before[name] for name, value in subject.counters(hosts).items()}
        complaints = subject.crowd.verify(hosts - set(quitting))
        complaints += [stream.first_error() for stream in traffic.values() if stream.wrong()]
        if complaints and subject.name in OURS:
            raise WrongAnswer(f"{self.title}: {subject.name}: {complaints[0]}")
        if complaints:  # its times still count, which can only flatter it
            self.figures.setdefault(subject.name, {})["wrong_answers"] = True
        if missed := sum(stream.latencies().missed for stream in traffic.values()):
            self.say(
                f"{subject.name} missed {missed}: {[s.first_error() for s in traffic.values()]}"
            )
            self.record(subject, missed=missed)
        return Measured(traffic, counters, disturbance.commands)

    def note_worst(self, subject, figures):
        """One value for each round, though a round may measure a subject many times."""
        for name, value in figures.items():
            values = self.figures.setdefault(subject.name, {}).setdefault(name, [])
            values += [0] * (self.round + 1 - len(values))
            values[self.round] = max(values[self.round], round(value, 2))

    def record(self, subject, **figures):
        for name, value in figures.items():
            self.figures.setdefault(subject.name, {}).setdefault(name, []).append(
                float(f"{value:.3g}")
            )
        shown = "  ".join(f"{name} {value:.4g}" for name, value in figures.items())
        self.say(f"{self.round + 1}/{self.options.rounds} {subject.name:8} {shown}")

    def say(self, text):
        elapsed = time.monotonic() - self.options.started
        print(f"[{elapsed:5.0f} s] {self.title}: {text}", file=sys.stderr, flush=True)
