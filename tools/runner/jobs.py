"""Cuts the tests into jobs. A job is one process, which runs some tests of one file in turn."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from runner.catalogue import Kind, Test
from runner.costs import Cost, Estimates, in_turn

# Starting pytest costs half a second. Longer jobs would leave cores idle at the end of a run.
JOB_SECONDS = 30


@dataclass(frozen=True, eq=False)
class Job:
    tests: list[Test]
    cost: Cost

    @property
    def kind(self) -> Kind:
        return self.tests[0].kind


def pieces_of(tests: list[Test], estimates: Estimates) -> Iterator[list[Test]]:
    piece: list[Test] = []
    seconds = 0.0
    for test in tests:
        more = estimates.of(test.name).seconds
        if piece and not test.shares_a_fixture and (test.command or seconds + more > JOB_SECONDS):
            yield piece
            piece, seconds = [], 0
        piece.append(test)
        seconds += more
    yield piece


def make_jobs(tests: Iterable[Test], estimates: Estimates) -> list[Job]:
    """The tests of a file that share fixtures are one job, however long they take."""
    alike = defaultdict(list)
    for test in tests:
        is_emulated = not test.shares_a_fixture and estimates.of(test.name).emulates_a_host
        alike[test.file, test.kind, test.shares_a_fixture, is_emulated].append(test)
    return [Job(piece, in_turn([estimates.of(test.name) for test in piece]))
            for group in alike.values() for piece in pieces_of(group, estimates)]
