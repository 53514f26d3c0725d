"""What each test costs, as an earlier run measured it. Only the schedule depends on these figures."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from processes import ROOT

RECORDED = ROOT / "tests/costs.tsv"
HEADING = "seconds\tCPU seconds\tMiB\temulates a host\ttest (written by `./dev costs`)"
OWN_ROW_SECONDS = 5  # Shorter cases of one function share a row.


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    memory_mib: int
    emulates_a_host: bool = False

    @property
    def cores(self) -> float:
        """How many it keeps busy, on average."""
        return self.cpu_seconds / max(self.seconds, 1)


OF_A_NEW_FILE = Cost(seconds=15, cpu_seconds=15, memory_mib=1024)


def in_turn(costs: Sequence[Cost]) -> Cost:
    return Cost(sum(cost.seconds for cost in costs), sum(cost.cpu_seconds for cost in costs),
                max(cost.memory_mib for cost in costs), any(cost.emulates_a_host for cost in costs))


def typical(costs: Sequence[Cost]) -> Cost:
    total = in_turn(costs)
    return Cost(total.seconds / len(costs), total.cpu_seconds / len(costs), total.memory_mib,
                all(cost.emulates_a_host for cost in costs))


def grouped(costs: Mapping[str, Cost], separator: str) -> dict[str, Cost]:
    """The typical cost of all whose names are the same up to `separator`."""
    groups = defaultdict(list)
    for name, cost in costs.items():
        groups[name.partition(separator)[0]].append(cost)
    return {name: typical(members) for name, members in groups.items()}


def write_costs(path: Path, costs: Mapping[str, Cost]) -> None:
    large = {name: cost for name, cost in costs.items() if cost.seconds >= OWN_ROW_SECONDS or cost.emulates_a_host}
    rows = large | grouped({name: cost for name, cost in costs.items() if name not in large}, "[")
    lines = [f"{cost.seconds:.1f}\t{cost.cpu_seconds:.1f}\t{cost.memory_mib}\t{cost.emulates_a_host:d}\t{name}"
             for name, cost in sorted(rows.items())]
    path.write_text("\n".join([HEADING, *lines, ""]))


class Estimates:
    """A test with no row is taken to be like the other cases of its function, or else like its file."""

    def __init__(self, path: Path = RECORDED) -> None:
        rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
        recorded = {name: Cost(float(seconds), float(cpu_seconds), int(memory_mib), emulates == "1")
                    for seconds, cpu_seconds, memory_mib, emulates, name in rows}
        self._costs = grouped(recorded, "::") | grouped(recorded, "[") | recorded

    def of(self, test: str) -> Cost:
        names = test, test.partition("[")[0], test.partition("::")[0]
        return next((self._costs[name] for name in names if name in self._costs), OF_A_NEW_FILE)
