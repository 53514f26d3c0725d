"""Migrates loaded guests many times, and reports how much of the downtime was the storage's.

    PYTHONPATH=tools python3 tests/guests/migration_campaign.py --migrations 300 --json FILE

Downtime runs from the source's STOP event to the target's RESUME. On the mount, the storage's share
is the time within that in which either QEMU was inside a system call on the image, as strace sees
it; strace's own delay counts against us. On an export it is the hand-over plus the claim, as the
daemons time them. The claim runs in the background, so it may end after RESUME.
"""

import argparse
import itertools
import json
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab
from machines import MOUNT, VHOST, Disk, Fleet

DISKS = [MOUNT, Disk("blockdev", "qcow2", "auto-read-only=on"), VHOST]


def tracer(image, log):
    """Each thread gets a file, named LOG.THREAD."""
    return ["strace", "-D", "-ff", "--seccomp-bpf", "-ttt", "-T", "-s", "0", "-o", log, "-P", image,
            "-e", "trace=openat,close,fcntl,newfstatat,lseek,fdatasync,fallocate,pread64,pwrite64,"
                  "preadv,pwritev"]


def seconds_in_calls(logs, start, end):
    calls = sorted((float(began), float(began) + float(took))
                   for log in logs for path in log.parent.glob(f"{log.name}.*")
                   for began, took in re.findall(r"(?m)^([\d.]+) .*<([\d.]+)>$", path.read_text()))
    total = 0
    for began, ended in calls:
        total += max(0, min(ended, end) - max(began, start))
        start = max(start, ended)
    return total


def time_of(machine, event):
    stamp = machine.wait_for_event(event)["timestamp"]
    return stamp["seconds"] + stamp["microseconds"] / 1e6


def travel(fleet, disk, migrations):
    """One guest's journey round the hosts. Returns a sample for each migration."""
    image, samples = f"{disk.way}.{disk.format}", []
    hosts = itertools.cycle(fleet.lab.hosts)

    def place(start, number):
        host, log = next(hosts), fleet.shared / f"{image}-{number}"
        wrapper = () if disk == VHOST else tracer(host.mount / image, log)
        return start(host, disk, image, wrapper=wrapper), log

    fleet.create_image(disk, image)
    source, source_log = place(fleet.boot, 0)
    source.start_load()
    for number in range(1, migrations + 1):
        target, target_log = place(fleet.target, number)
        source.migrate_to(target)
        target.wait_for_progress()
        stopped, resumed = time_of(source, "STOP"), time_of(target, "RESUME")
        if disk == VHOST:
            storage = (source.export()["last_hand_over_nanoseconds"]
                       + target.export()["last_claim_nanoseconds"]) / 1e9
        else:
            storage = seconds_in_calls([source_log, target_log], stopped, resumed)
        samples.append({"downtime_ms": round((resumed - stopped) * 1e3, 2),
                        "storage_ms": round(storage * 1e3, 2)})
        source.kill()
        source, source_log = target, target_log
    source.finish_load()
    source.kill()
    return samples


def spread(values):
    ranked = sorted(values)
    return " / ".join(f"{ranked[min(len(ranked) - 1, int(share * len(ranked)))]:.1f}"
                      for share in (0, 0.5, 0.9, 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--migrations", type=int, default=300)
    parser.add_argument("--latency", default="200us", help="of the array (200us)")
    parser.add_argument("--json", type=Path, help="a file for every sample")
    options = parser.parse_args()

    started = time.monotonic()
    with (tempfile.TemporaryDirectory() as directory,
          Lab(Path(directory, "lab"), hosts=3, size="200T", latency=options.latency,
              stale_window="15s") as lab,
          Fleet(lab, directory) as fleet, ThreadPoolExecutor(len(DISKS)) as pool):
        each = -(-options.migrations // len(DISKS))
        journeys = {str(disk): pool.submit(travel, fleet, disk, each) for disk in DISKS}
        results = {name: journey.result() for name, journey in journeys.items()}
        lab.check()
    print(f"{each * len(DISKS)} migrations in {time.monotonic() - started:.0f} s, and every block "
          "is right. Least / median / p90 / most:\n")
    print("| disk | downtime, ms | the storage's, ms | as a share, % |\n|---|---|---|---|")
    for name, samples in results.items():
        downtimes, storage = ([sample[key] for sample in samples] for key in samples[0])
        shares = [100 * part / whole for part, whole in zip(storage, downtimes)]
        print(f"| {name} | {spread(downtimes)} | {spread(storage)} | {spread(shares)} |")
    if options.json:
        options.json.write_text(json.dumps(results) + "\n")


if __name__ == "__main__":
    main()
