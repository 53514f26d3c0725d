"""Migrates guests that check their data, while hosts fail and stale QEMUs are told to go on.

    PYTHONPATH=tools python3 tests/guests/ticket_campaign.py --migrations 2000 --jobs 12

No stale guest may write, and the rightful one must always go on, with `atsfs resume` and `cont`.
Any other step of the manual's is counted. A migration may fail. Each journey has a lab of three hosts.
"""

import argparse
import collections
import contextlib
import io
import itertools
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from bare_journey import BareJourney
from journeys import STALE_WINDOW_SECONDS
from lab import Lab, scratch_parent
from libvirt_journey import LibvirtJourney
from libvirt_site import AS_SHARED
from machines import VHOST, Disk, Fleet
from test_libvirt import Site

WAYS = {
    "mount": Disk("drive", stops=True),
    "mount-qcow2": Disk("blockdev", "qcow2", "auto-read-only=on", stops=True),
    "mount-no-locks": Disk("drive", options="locking=off", stops=True),
    "file": Disk("blockdev", stops=True, exported=True),
    "file-no-locks": Disk("blockdev", options="locking=off", stops=True, exported=True),
    "socket": VHOST,
    "libvirt-mount": "file",
    "libvirt-file": "exported",
    "libvirt-socket": "vhost",
}
LAB = {"hosts": 3, "size": "16G", "latency": "1ms", "stale_window": f"{STALE_WINDOW_SECONDS}s",
       "mount_options": [*AS_SHARED, "--restart-wait", "120s"]}


def journey_on(stack, fleet, way, seed):
    if isinstance(WAYS[way], Disk):
        return BareJourney(fleet, WAYS[way], seed)
    return LibvirtJourney(Site(stack, fleet.lab, WAYS[way]), seed)


def travel(journey, migrations):
    try:
        journey.run(migrations)
    finally:
        print(*journey.diary, sep="\n")


def run_shard(way, seed, migrations, shared):
    """Returns its counts, and what it has printed."""
    tally = collections.Counter()
    with contextlib.redirect_stdout(io.StringIO()) as output, contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch_parent())))
        directory.chmod(0o755)
        fleet = stack.enter_context(Fleet(stack.enter_context(Lab(directory, **LAB)), shared))
        try:
            journey = journey_on(stack, fleet, way, seed)
            tally = journey.tally
            travel(journey, migrations)
        except Exception:
            tally["FAILED JOURNEYS"] += 1
            print(traceback.format_exc(), fleet.consoles(), sep="\n")
            print(*(f"--- {host.name}\n{host.log_tail()}" for host in fleet.lab.hosts), sep="\n")
    return tally, output.getvalue()


def describe(tally):
    return ", ".join(f"{count} {what}" for what, count in sorted(tally.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--migrations", type=int, default=2000, help="in all (2000)")
    parser.add_argument("--each", type=int, default=25, help="migrations of one journey (25)")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--jobs", type=int, default=4, help="journeys at a time (4)")
    parser.add_argument("--seed", type=int, default=1, help="of the first journey")
    parser.add_argument("--logs", type=Path, default=Path("build/ticket-campaign"), help="for each journey's log")
    options = parser.parse_args()
    options.logs.mkdir(parents=True, exist_ok=True)
    seeds = range(options.seed, options.seed - (-options.migrations // options.each))
    totals = collections.defaultdict(collections.Counter)
    with tempfile.TemporaryDirectory() as shared, ProcessPoolExecutor(options.jobs) as pool:
        shards = {pool.submit(run_shard, way, seed, options.each, shared): (way, seed)
                  for seed, way in zip(seeds, itertools.cycle(options.ways))}
        for shard in as_completed(shards):
            (way, seed), (tally, output) = shards[shard], shard.result()
            (options.logs / f"{way}-{seed}.log").write_text(output)
            print(f"{way}, seed {seed}: {describe(tally)}", flush=True)
            totals[way] += tally
    totals["in all"] = sum(totals.values(), collections.Counter())
    print("", *(f"{way}: {describe(tally)}" for way, tally in totals.items()), sep="\n")
    sys.exit(totals["in all"]["FAILED JOURNEYS"] > 0)


if __name__ == "__main__":
    main()
