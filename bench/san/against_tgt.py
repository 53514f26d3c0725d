"""Measures atsfs-san beside tgt, to show that the simulator is not what later benchmarks measure.

    ./dev build && sudo python3 bench/san/against_tgt.py      (tgtd needs root)

Requests are 4 KiB, at random within 64 MiB for each session. The targets take turns, each figure is
the median of the rounds, and the client shares the machine. It exits 1 if a goal is missed.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
import tgt  # noqa: E402
from processes import program  # noqa: E402
from san import San  # noqa: E402

LUN_BYTES = 4 << 30
GOAL_PER_CORE = 400_000 / 32
LATENCY_US = 200


def on_tgt(directory):
    return tgt.serve(directory, LUN_BYTES)


@contextlib.contextmanager
def simulated(directory, **options):
    with San(directory / "san", **options) as san:
        yield san.url, san.pid


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_load(url, load, seconds):
    workload, sessions, depth = load
    return json.loads(subprocess.check_output(
        [program("iscsi-load"), url, f"--workload={workload}",
         f"--sessions={sessions}", f"--depth={depth}", f"--seconds={seconds}"]))


def measure(target, parent, load, seconds):
    """The target's CPU time includes the writes that prepare a read test."""
    with tempfile.TemporaryDirectory(dir=parent) as directory, target(Path(directory)) as (url, pid):
        result = run_load(url, load, seconds)
        return {**result, "cpu_us": cpu_seconds(pid) * 1e6 / result["requests"]}


def time_inside(parent, sessions):
    """The median from a write's arrival to its execution, in microseconds, by the audit log."""
    with (tempfile.TemporaryDirectory(dir=parent) as directory,
          San(directory, latency=f"{LATENCY_US}us", cache="protected") as san):
        run_load(san.url, ("write", sessions, 1), 1)
        return statistics.median((event["time"] - event["sent_time"]) * 1e6
                                 for event in san.audit() if event.get("op") == "write")


def compare(targets, parent, load, settings):
    rounds = [{name: measure(target, parent, load, settings.seconds)
               for name, target in targets.items()} for _ in range(settings.rounds)]
    medians = {name: {key: statistics.median(each[name][key] for each in rounds)
                      for key in rounds[0][name]} for name in targets}
    for name, row in medians.items():
        print("{:11} {:2}x{:<2} {:9} {per_second:8.0f} {median_us:6.0f} {p99_us:6.0f} {cpu_us:5.1f}"
              .format(*load, name, **row), flush=True)
    return medians


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--memory", default="/dev/shm", help="where the LUNs go")
    parser.add_argument("--disk", default="/var/tmp", help="where they go for the flush test")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    settings = parser.parse_args()
    lean = {"cache": "protected", "audit": "off"}
    targets = {"tgt": on_tgt, "default": simulated, "protected": lambda at: simulated(at, **lean)}
    delayed = {"protected": targets["protected"],
               f"+{LATENCY_US}us": lambda at: simulated(at, latency=f"{LATENCY_US}us", **lean)}
    goals = {}

    print("sessions x depth, target, requests/s, median us, p99 us, target's CPU us a request")
    for workload in ("read", "write"):
        one = compare(targets, settings.memory, (workload, 1, 32), settings)
        goals[f"one session's {workload}s at tgt's rate"] = (
            one["default"]["per_second"] >= one["tgt"]["per_second"])
        many = compare(targets, settings.memory, (workload, 48, 32), settings)
        goal = GOAL_PER_CORE * len(os.sched_getaffinity(0))
        goals[f"{goal:.0f} {workload}s/s"] = many["protected"]["per_second"] >= goal
    for sessions in (1, 48):
        plain, slow = compare(delayed, settings.memory, ("write", sessions, 1), settings).values()
        added = slow["median_us"] - plain["median_us"]
        goals[f"{sessions} sessions: {added:.0f} us added"] = abs(added / LATENCY_US - 1) <= 0.2
        print(f"{time_inside(settings.memory, sessions):.0f} us of that inside the array")
    for sessions in (1, 48):
        compare({"tgt": on_tgt, "default": simulated}, settings.disk, ("write-flush", sessions, 1),
                settings)

    for goal, met in goals.items():
        print("met:" if met else "MISSED:", goal)
    return 0 if all(goals.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
