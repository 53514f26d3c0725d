#!/usr/bin/python3
"""Runs a range of seeds on many cores, goes on past failures, and prints a summary as JSON.

    tests/simulation/campaign.py --first 1 --count 1000000 > summary.json
    tests/simulation/campaign.py --merge one.json two.json
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import simulator

CORES = len(os.sched_getaffinity(0))


@dataclass
class Summary:
    totals: Counter = field(default_factory=Counter)
    reached: Counter = field(default_factory=Counter)  # in how many seeds
    failures: dict = field(default_factory=dict)  # seed -> what the program said

    def add_run(self, run):
        self.totals.update({name: run[name] for name in ("requests", "takeovers", "reruns")})
        self.totals.update(
            seeds=1,
            seeds_with_48_hosts=int(run["hosts"] == 48),
            cluster_hours=run["seconds"] / 3600,
            host_hours=run["hosts"] * run["seconds"] / 3600,
        )
        self.reached.update(run.get("reached", {}).keys())

    def never_reached(self):
        return sorted(simulator.hook_names("reached", simulator.SIMULATED) - self.reached.keys())

    def add(self, other):
        self.totals.update(other.totals)
        self.reached.update(other.reached)
        self.failures.update(other.failures)


def run_batch(program, first, end):
    """A failure ends the program, so it is started again at the next seed."""
    summary = Summary()
    while first < end:
        command = [program, "seeds", "--seed", str(first), "--count", str(end - first)]
        result = subprocess.run(command, capture_output=True, text=True, errors="replace")
        for line in result.stdout.splitlines():
            summary.add_run(json.loads(line))
            first += 1
        if result.returncode != 0:
            summary.failures[str(first)] = result.stderr[:2000].strip() or f"exit {result.returncode}"
            first += 1
    return summary


def run_campaign(program, first, count, jobs=CORES):
    batch = max(1, min(200, count // (jobs * 8)))
    end = first + count
    summary = Summary()
    with ThreadPoolExecutor(jobs) as pool:
        starts = range(first, end, batch)
        for part in pool.map(lambda at: run_batch(program, at, min(at + batch, end)), starts):
            summary.add(part)
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--first", type=int, default=1)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=CORES)
    parser.add_argument("--program", default=simulator.program())
    parser.add_argument("--merge", nargs="+", type=Path, help="add up earlier summaries instead")
    options = parser.parse_args()
    if options.merge:
        summary = Summary()
        for path in options.merge:
            part = json.loads(path.read_text())
            summary.add(Summary(part["totals"], part["reached"], part["failures"]))
    else:
        summary = run_campaign(options.program, options.first, options.count, options.jobs)
    report = vars(summary) | {"never_reached": summary.never_reached()}
    print(json.dumps(report, indent=1, sort_keys=True))
    return 1 if summary.failures else 0


if __name__ == "__main__":
    sys.exit(main())
