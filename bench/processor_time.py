"""The processor time of programs, with that of all the processes that they have started."""

import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

PARENT, USER_TICKS, SYSTEM_TICKS = 1, 11, 12  # in /proc/PID/stat, counted from after the name


class Processes:
    """Those that are running now. One that ends meanwhile counts for nothing."""

    def __init__(self) -> None:
        self._stat: dict[int, list[str]] = {}
        self._children: dict[int, list[int]] = defaultdict(list)
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                self._stat[pid] = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self._children[int(self._stat[pid][PARENT])].append(pid)

    def cpu_seconds(self, pids: Iterable[int]) -> float:
        total = 0.0
        for pid in self._with_descendants(pids):
            with suppress(OSError):
                total += time.clock_gettime(~pid << 3 | 2)  # the clock that clock_getcpuclockid(3) names
        return total

    def usage(self, pids: Iterable[int]) -> Counter[str]:
        """Microseconds in the program, in the kernel and waiting for a core, and the turns on a core."""
        total: Counter[str] = Counter()
        tick_us = 10**6 // os.sysconf("SC_CLK_TCK")
        for pid in self._with_descendants(pids):
            with suppress(OSError, KeyError):
                total["user_us"] += int(self._stat[pid][USER_TICKS]) * tick_us
                total["kernel_us"] += int(self._stat[pid][SYSTEM_TICKS]) * tick_us
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    _, queued_ns, turns = map(int, (thread / "schedstat").read_text().split())
                    total.update(queued_us=queued_ns // 1000, wakes=turns)
        return total

    def _with_descendants(self, pids: Iterable[int]) -> Iterator[int]:
        for pid in pids:
            yield pid
            yield from self._with_descendants(self._children[pid])
