"""Measures atsfs against the bare LUN, a thick image and qcow2. See docs/performance.md."""

import argparse
import json
import os
import platform
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "tools"))

import report
import scenarios_backup_night
import scenarios_backups
import scenarios_bad_days
import scenarios_clones
import scenarios_fleet
import scenarios_freeing
import scenarios_growth
import scenarios_harder_target
import scenarios_host
import scenarios_image
import scenarios_kernel
import scenarios_neighbours
import scenarios_reserve
import scenarios_sharing
import scenarios_small_writes
import scenarios_snapshot_costs
import scenarios_snapshots
import scenarios_tails
import scenarios_time_spent
from contest import Contest
from older_programs import built_from
from subjects import SUBJECTS

FRONT_ENDS, LATENCIES = ["fuse", "file", "vhost"], ["200us", "1ms"]
CHOSEN_LATENCIES = [*LATENCIES, "5ms"]
WORKS = [*scenarios_host.HOST_WORKS, *scenarios_neighbours.NOISES]
OLDER = ["baseline", "previous"]

# By name: the scenario, and the front ends and latencies that can make a difference to it.
SCENARIOS = {
    "storm": (scenarios_growth.storm, FRONT_ENDS, LATENCIES),
    "storm-99": (scenarios_growth.storm_99, FRONT_ENDS, LATENCIES),
    "storm-busy": (scenarios_growth.storm_busy, FRONT_ENDS, LATENCIES),
    "storm-cold": (scenarios_growth.storm_cold, FRONT_ENDS, LATENCIES),
    "storm-unready": (scenarios_growth.storm_unready, FRONT_ENDS, LATENCIES),
    "storm-no-fua": (scenarios_growth.storm_no_fua, FRONT_ENDS, LATENCIES),
    "storm-volatile": (scenarios_growth.storm_volatile, FRONT_ENDS, LATENCIES),
    "storm-failing": (scenarios_growth.storm_failing, FRONT_ENDS, LATENCIES),
    "storm-short": (scenarios_growth.storm_short, FRONT_ENDS, LATENCIES),
    "time-spent": (scenarios_time_spent.time_spent, FRONT_ENDS, LATENCIES),
    "round-trips": (scenarios_image.round_trips, FRONT_ENDS, ["20ms"]),
    "growth": (scenarios_growth.growth, FRONT_ENDS, LATENCIES),
    "one-image": (scenarios_image.one_image, FRONT_ENDS, LATENCIES),
    "pinned": (scenarios_image.one_image_pinned, ["vhost"], LATENCIES),
    "sequential": (scenarios_image.sequential, FRONT_ENDS, LATENCIES),
    "small-writes": (scenarios_small_writes.small_writes, ["fuse", "file"], LATENCIES),
    "host": (scenarios_host.host, FRONT_ENDS, LATENCIES),
    "host-two-keys": (scenarios_host.host_with_two_keys, FRONT_ENDS, LATENCIES),
    "host-five-keys": (scenarios_host.host_with_five_keys, FRONT_ENDS, LATENCIES),
    "database": (scenarios_host.database, FRONT_ENDS, LATENCIES),
    "idle-guests": (scenarios_host.idle_guests, FRONT_ENDS, LATENCIES),
    "multipath": (scenarios_kernel.multipath, ["fuse", "vhost"], LATENCIES),
    "multipath-threads": (scenarios_kernel.multipath_threads, ["fuse", "vhost"], LATENCIES),
    "fleet": (scenarios_fleet.calm_fleet, FRONT_ENDS, LATENCIES),
    "failures": (scenarios_fleet.failures, FRONT_ENDS, LATENCIES),
    "handoff": (scenarios_fleet.handoff, FRONT_ENDS, ["200us"]),
    "restart": (scenarios_fleet.restart, ["fuse"], LATENCIES),
    "mount": (scenarios_fleet.mount_and_check, ["fuse"], LATENCIES),
    "few-keys": (scenarios_bad_days.few_keys, ["fuse"], ["200us"]),
    **{name: (scenarios_bad_days.by_itself(day), ["fuse"], ["200us"]) for name, day in scenarios_bad_days.DAYS.items()},
    "bad-week": (scenarios_bad_days.bad_week, ["fuse"], ["200us"]),
    "harder-target": (scenarios_harder_target.harder_target, ["fuse"], ["1ms", "5ms"]),
    "neighbours": (scenarios_neighbours.neighbours, FRONT_ENDS, LATENCIES),
    "footprint": (scenarios_neighbours.footprint, FRONT_ENDS, LATENCIES),
    "slow-fsync": (scenarios_tails.slow_fsync, FRONT_ENDS, LATENCIES),
    "heartbeat": (scenarios_tails.heartbeat, FRONT_ENDS, LATENCIES),
    "silent-path": (scenarios_tails.silent_path, FRONT_ENDS, ["200us"]),
    "checkpoints": (scenarios_tails.checkpoints, FRONT_ENDS, LATENCIES),
    "trim": (scenarios_tails.trim, FRONT_ENDS, LATENCIES),
    "fleet-trim": (scenarios_freeing.fleet_trim, ["fuse"], LATENCIES),
    "mass-delete": (scenarios_freeing.mass_delete, ["fuse"], LATENCIES),
    "floods": (scenarios_sharing.floods, FRONT_ENDS, ["1ms", "5ms"]),
    "all-chores": (scenarios_sharing.all_chores, FRONT_ENDS, ["1ms", "5ms"]),
    "weights": (scenarios_sharing.weights, FRONT_ENDS, ["1ms", "5ms"]),
    "lone-guest": (scenarios_sharing.lone_guest, FRONT_ENDS, ["1ms", "5ms"]),
    "boot-storm": (scenarios_sharing.boot_storm, ["fuse"], ["1ms", "5ms"]),
    "mount-storm": (scenarios_sharing.mount_storm, ["fuse"], ["1ms"]),
    "storm-snapshots": (scenarios_snapshots.storm_snapshots, FRONT_ENDS, LATENCIES),
    "storm-clones": (scenarios_clones.storm_clones, FRONT_ENDS, LATENCIES),
    "clone": (scenarios_clones.largest_clone, ["vhost"], LATENCIES),
    "many-clones": (scenarios_clones.many_clones, ["fuse"], LATENCIES),
    "clone-reads": (scenarios_clones.clone_reads, FRONT_ENDS, ["200us"]),
    "many-snapshots": (scenarios_snapshots.many_snapshots, FRONT_ENDS, LATENCIES),
    "night": (scenarios_snapshots.night, FRONT_ENDS, LATENCIES),
    "volume-fills": (scenarios_snapshots.volume_fills, ["fuse"], LATENCIES),
    "send": (scenarios_backups.send, ["fuse"], LATENCIES),
    "backup-night": (scenarios_backup_night.to_a_directory, ["fuse"], LATENCIES),
    "backup-to-volume": (scenarios_backup_night.to_another_volume, ["fuse"], LATENCIES),
    "deletion": (scenarios_snapshot_costs.deletion, ["fuse"], LATENCIES),
    "large-week": (scenarios_snapshot_costs.large_week, ["fuse"], LATENCIES),
    "clone-streams": (scenarios_snapshot_costs.clone_streams, ["fuse"], ["200us"]),
    "slow-zeroing": (scenarios_tails.slow_zeroing, FRONT_ENDS, ["200us"]),
    "first-use": (scenarios_reserve.first_use, ["fuse"], LATENCIES),
    "while-filling": (scenarios_reserve.while_filling, ["fuse"], LATENCIES),
    "storm-refill": (scenarios_reserve.storm_refill, ["vhost"], ["200us"]),
    "capped-zeroing": (scenarios_tails.capped_zeroing, FRONT_ENDS, ["200us"]),
}


def parse_options():
    def some_of(choices):
        def parse(text):
            if unknown := set(text.split(",")) - set(choices):
                raise argparse.ArgumentTypeError(
                    f"{unknown.pop()} is not one of {', '.join(choices)}"
                )
            return text.split(",")

        return parse

    listing = "\n".join(f"  {name:15} {entry[0].__doc__}" for name, entry in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        prog="./dev bench",
        description=__doc__,
        epilog=f"scenarios:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add(
        "scenarios",
        nargs="?",
        type=some_of(SCENARIOS),
        default=["storm", "one-image"],
        help="with commas (default: storm,one-image)",
    )
    add("--all", dest="every_scenario", action="store_true", help="every scenario; about three hours")
    add("--quick", action="store_true", help="three hosts and one round: shows only that it works")
    add("--front-ends", type=some_of(FRONT_ENDS), default=FRONT_ENDS)
    add("--latencies", type=some_of(CHOSEN_LATENCIES), default=CHOSEN_LATENCIES)
    add("--subjects", type=some_of(SUBJECTS), default=list(SUBJECTS))
    add("--works", type=some_of(WORKS), help=f"a part of a scenario: {', '.join(WORKS)}")
    add("--guests", type=some_of(list(map(str, scenarios_host.GUEST_COUNTS))), help="of `host`")
    add("--hosts", type=int, help="of the scenarios on the limited array, in place of 120")
    add("--rounds", type=int)
    add("--brief", action="store_true", help="end with a short table of medians, and draw no plots")
    add("--raw", metavar="PATTERN", help="end with every round of the figures whose names match")
    add("--turns", type=argparse.FileType("a"), metavar="FILE", help="take turns with benchmarks that name it too")
    add("--sessions", type=int, help="of each atsfs host")
    add("--write-cache", action="store_true", help="every guest switches its write cache on")
    add(
        "--baseline", metavar="COMMIT|DIRECTORY", help="also measure this commit, or these programs"
    )
    add("--previous", metavar="COMMIT|DIRECTORY", help="and a second one")
    add("--format-option", action="append", default=[], help="for atsfs format; may be repeated")
    add("--mount-option", action="append", default=[], help="for atsfs mount; may be repeated")
    add(
        "--scratch", type=Path, default="/dev/shm", help="for the arrays; up to 24 GiB, best in RAM"
    )
    add("--output", type=Path, default=ROOT / "build" / "bench-results")
    add(
        "--redraw",
        type=Path,
        nargs="+",
        metavar="JSON",
        help="only report earlier results, with the rounds of all of them",
    )
    options = parser.parse_args()
    if options.every_scenario:
        options.scenarios = list(SCENARIOS)
    options.guests = list(map(int, options.guests or []))
    options.rounds = options.rounds or (1 if options.quick else 5)
    options.size = "1T" if options.quick else "200T"
    options.programs = Path(os.environ.get("ATSFS_BIN", ROOT / "build" / "bin"))
    options.started = time.monotonic()
    return options


def programs_of(source):
    if Path(source).is_dir():
        return Path(source).resolve()
    return built_from(source, ["atsfs", "atsfs-age"])


def measure(options):
    if os.geteuid() != 0:
        sys.exit("The benchmark mounts thousands of files and tunes FUSE for QEMU. Run it as root.")
    sources = {name: getattr(options, name) for name in OLDER}
    options.older_programs = {name: programs_of(each) for name, each in sources.items() if each}
    options.subjects = [name for name in options.subjects if name not in OLDER]
    options.subjects += options.older_programs
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended by a signal"))

    figures = {}
    with tempfile.TemporaryDirectory(prefix="atsfs-bench-", dir=options.scratch) as scratch:
        options.scratch = Path(scratch)
        for name in options.scenarios:
            scenario, front_ends, latencies = SCENARIOS[name]
            for front_end, latency in product(front_ends, latencies):
                left_out = latency in CHOSEN_LATENCIES and latency not in options.latencies
                if left_out or front_end not in options.front_ends:
                    continue
                title = f"{name} {front_end} {latency}"
                try:
                    scenario(Contest(title, front_end, latency, options, figures.setdefault(title, {})))
                finally:
                    save(figures, options.output)
    return figures


def as_json(figures):
    """A line for each setting, which suits the repository."""
    lines = [
        f"{json.dumps(title)}:{json.dumps(values, separators=',:')}"
        for title, values in figures.items()
    ]
    return "{\n" + ",\n".join(lines) + "\n}\n"


def save(figures, directory):
    (directory / "figures.json").write_text(as_json(figures))


def describe_run(options):
    """What whoever keeps the figures must keep beside them."""
    git = ["git", "describe", "--always", "--dirty"]
    commit = subprocess.run(git, cwd=ROOT, capture_output=True, text=True).stdout.strip()
    about = {
        "command": " ".join(["./dev bench", *sys.argv[1:]]),
        "commit": commit or "unknown",
        "date": time.strftime("%F"),
        "machine": f"{len(os.sched_getaffinity(0))} cores, Linux {platform.release()}",
        "load_before": os.getloadavg()[0],
    }
    (options.output / "about.json").write_text(json.dumps(about, indent=1) + "\n")


def selected(figures, pattern):
    return {
        title: {
            subject: {name: rounds for name, rounds in values.items() if re.search(pattern, name)}
            for subject, values in by_subject.items()
        }
        for title, by_subject in figures.items()
    }


def joined(paths):
    figures = {}
    for path in paths:
        for title, by_subject in json.loads(path.read_text()).items():
            for subject, values in by_subject.items():
                known = figures.setdefault(title, {}).setdefault(subject, {})
                for name, rounds in values.items():
                    known[name] = rounds if name == "wrong_answers" else known.get(name, []) + rounds
    return figures


def main():
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    if options.redraw:
        figures = joined(options.redraw)
        save(figures, options.output)
    else:
        describe_run(options)
        figures = measure(options)
    table = report.table(figures)
    (options.output / "table.md").write_text(table + "\n")
    if options.raw:
        return print(as_json(selected(figures, options.raw)), end="")
    if options.brief:
        return print(report.brief_table(figures))
    report.plot(figures, options.output)
    print(f"{table}\nThe figures, this table and the plots are in {options.output}.")


if __name__ == "__main__":
    main()
