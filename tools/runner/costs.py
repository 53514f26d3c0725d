"""What each test costs, as an earlier run measured it. Only the schedule depends on these figures."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from needs import EMULATOR
from processes import ROOT

RECORDED = ROOT / "tests/costs.tsv"
HEADING = "seconds\tCPU seconds\tMiB\tneeds\ttest (written by `./dev costs`)"
OWN_ROW_SECONDS = 5  # Shorter cases of one function share a row.


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    memory_mib: int
    needs: str = ""  # what the gate does not give it

    @property
    def emulates_a_host(self) -> bool:
        return self.needs == EMULATOR

    @property
    def cores(self) -> float:
        """How many it keeps busy, on average."""
        return self.cpu_seconds / max(self.seconds, 1)


OF_A_NEW_FILE = Cost(seconds=15, cpu_seconds=15, memory_mib=1024)
OF_FINDING_ITS_NEED = Cost(seconds=1, cpu_seconds=0.5, memory_mib=256)


def greatest_need(needs: Iterable[str]) -> str:
    """An emulator counts most, since it books cores of its own."""
    return max(needs, key=lambda need: (need == EMULATOR, need), default="")


def in_turn(costs: Sequence[Cost]) -> Cost:
    return Cost(sum(cost.seconds for cost in costs), sum(cost.cpu_seconds for cost in costs),
                max(cost.memory_mib for cost in costs), greatest_need(cost.needs for cost in costs))


def typical(costs: Sequence[Cost]) -> Cost:
    total = in_turn(costs)
    return Cost(total.seconds / len(costs), total.cpu_seconds / len(costs), total.memory_mib,
                total.needs if all(cost.needs for cost in costs) else "")


def grouped(costs: Mapping[str, Cost], separator: str) -> dict[str, Cost]:
    """The typical cost of all whose names are the same up to `separator`."""
    groups = defaultdict(list)
    for name, cost in costs.items():
        groups[name.partition(separator)[0]].append(cost)
    return {name: typical(members) for name, members in groups.items()}


def write_costs(path: Path, costs: Mapping[str, Cost]) -> None:
    large = {name: cost for name, cost in costs.items() if cost.seconds >= OWN_ROW_SECONDS or cost.needs}
    rows = large | grouped({name: cost for name, cost in costs.items() if name not in large}, "[")
    lines = [f"{cost.seconds:.1f}\t{cost.cpu_seconds:.1f}\t{cost.memory_mib}\t{cost.needs}\t{name}"
             for name, cost in sorted(rows.items())]
    path.write_text("\n".join([HEADING, *lines, ""]))


class Estimates:
    """A test with no row is taken to be like the other cases of its function, or else like its file."""

    def __init__(self, path: Path = RECORDED, in_the_gate: bool = False) -> None:
        self._in_the_gate = in_the_gate
        rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
        recorded = {name: Cost(float(seconds), float(cpu_seconds), int(memory_mib), needs)
                    for seconds, cpu_seconds, memory_mib, needs, name in rows}
        self._costs = grouped(recorded, "::") | grouped(recorded, "[") | recorded

    def of(self, test: str) -> Cost:
        names = test, test.partition("[")[0], test.partition("::")[0]
        cost = next((self._costs[name] for name in names if name in self._costs), OF_A_NEW_FILE)
        return OF_FINDING_ITS_NEED if self._in_the_gate and cost.needs else cost
