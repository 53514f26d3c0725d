"""The account of one run. It prints each failure at once, and keeps it in a file."""

import re
import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from runner.costs import Cost, write_costs

CHARACTERS_SHOWN = 4000  # of each end of a failure's output
GIST_LINES, GIST_WIDTH = 4, 200
PROGRESS_SECONDS = 60


@dataclass(frozen=True)
class Result:
    name: str
    outcome: str  # passed, failed, skipped, xfailed, or left (to --all)
    output: str = ""
    cost: Cost | None = None


def shortened(text: str) -> str:
    if len(text) <= 2 * CHARACTERS_SHOWN:
        return text
    return f"{text[:CHARACTERS_SHOWN]}\n[...]\n{text[-CHARACTERS_SHOWN:]}"


def gist_of(output: str) -> str:
    """The first lines of pytest's error, or else the last of the output. A log may keep only a run's end."""
    lines = output.splitlines()
    errors = [line for line in lines if line.startswith("E  ")]
    return "".join(f"  {line[:GIST_WIDTH]}\n" for line in errors[:GIST_LINES] or lines[-GIST_LINES:])


class Results:
    """`expected` names each test as often as it is to run."""

    def __init__(self, directory: Path, expected: Iterable[str]) -> None:
        self.directory = directory
        self._expected = Counter(expected)
        self._runs: Counter[str] = Counter()
        self._outcomes: Counter[str] = Counter()
        self._failures: list[str] = []
        self._costs: dict[str, Cost] = {}
        self._began = self._last_progress = time.monotonic()

    def add(self, result: Result) -> None:
        self._runs[result.name] += 1
        self._outcomes[result.outcome] += 1
        with open(self.directory / "log", "a") as log:
            seconds = result.cost.seconds if result.cost else 0
            print(f"{self._elapsed() - seconds:.1f}\t{self._elapsed():.1f}\t{result.outcome}\t{result.name}", file=log)
        if result.cost:
            self._costs[result.name] = result.cost
        if result.outcome == "failed":
            self.fail(result.name, result.output)
        elif result.outcome == "skipped":
            print(f"skipped {result.name}: {result.output}", flush=True)

    def fail(self, name: str, output: str) -> None:
        label = re.sub(r"\W+", "-", name.partition("::")[2] or name)[:100].strip("-")
        path = self.directory / f"failure-{len(self._failures) + 1}-{label}.txt"
        output = output.encode(errors="replace").decode()
        path.write_text(f"{name}\n{output}\n")
        self._failures.append(f"FAILED {name}\n{gist_of(output)}  see {path}")
        print(f"==== FAILED {name}\n{shortened(output)}\n====", flush=True)

    def keep(self, evidence: Path, file: str) -> None:
        if evidence.exists():
            shutil.move(evidence, tempfile.mkdtemp(prefix=f"{Path(file).stem}-", dir=self.directory))

    def show_progress(self, jobs_running: int) -> None:
        if time.monotonic() - self._last_progress >= PROGRESS_SECONDS:
            self._last_progress = time.monotonic()
            print(f"after {self._elapsed():.0f} s: {self._runs.total()} of {self._expected.total()} tests have run, "
                  f"with {len(self._failures)} failures; {jobs_running} jobs are running", flush=True)

    def close(self) -> bool:
        """Prints the totals, and returns whether the run has passed."""
        for name in sorted((self._expected - self._runs) + (self._runs - self._expected)):
            self.fail(name, f"It was run {self._runs[name]} times, and not {self._expected[name]}.")
        write_costs(self.directory / "costs.tsv", self._costs)
        for failure in self._failures:
            print(failure)
        print(f"It took {self._elapsed():.0f} s. The timings are in {self.directory}.")
        print(f"Tests of known issues that went wrong as expected, and are not counted: {self._outcomes['xfailed']}")
        if left := self._outcomes["left"]:
            print(f"Tests that need what only --all gives them, and are not counted: {left}")
        print(f"{self._outcomes['passed']} passed, {len(self._failures)} failed, {self._outcomes['skipped']} skipped")
        return not self._failures

    def _elapsed(self) -> float:
        return time.monotonic() - self._began
