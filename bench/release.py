#!/usr/bin/python3
"""Takes the figures of docs/performance.md. Run it as root, in a built checkout, with 100 GiB free in /dev/shm.

An aged volume fills its reserve for two minutes. So the benchmarks of a part start together, and measure in turn.
Options that are not listed here go to each `./dev bench`.
"""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "tools"))

import report  # noqa: E402
from run import ROOT, as_json, joined, selected  # noqa: E402

STORM = "^(p50_ms|p99_ms|p999_ms|commands_per_write|stolen_percent)$"
OTHERS = "^(?!array_late|p50|p999|waiting|missed|wrong|.*(workers|memory_mib))"
BUSY = "--guests 16 --works reads,overwrites,first_writes"
# Each has thick and atsfs, on sockets, at 200 us, in three rounds, unless it says otherwise.
PARTS = {
    "number": [
        "storm --subjects direct,thick,qcow2,atsfs {baseline} {previous}",
        "storm --front-ends file {previous}",
        "storm --front-ends fuse",
        "small-writes --front-ends fuse {previous}",
    ],
    "rates": [
        f"host {BUSY} --subjects direct,thick,atsfs {{baseline}} {{previous}}",
        f"host {BUSY} --front-ends file {{previous}}",
        f"host-two-keys {BUSY}",
    ],
    "large": ["host --works large_reads,growth --subjects direct,thick,atsfs"],
    "snapshots": [
        "storm-clones --subjects thick,overlay,atsfs",
        "storm-snapshots --subjects thick,overlay,atsfs",
        "clone",
        "many-snapshots",
        "send --front-ends fuse --subjects direct,atsfs",
        *3 * ["night --rounds 1"],
    ],
    "conditions": [
        "storm --latencies 1ms",
        "storm-no-fua",
        "storm-failing",
        "many-clones --front-ends fuse",
        "neighbours --works flood,large",
    ],
    "failures": ["bad-week --front-ends fuse --rounds 1"],
    "space": [f"{name} --front-ends fuse --rounds 1" for name in ("fleet-trim", "mass-delete", "volume-fills")],
}


def bench(words: list[str], output: Path, seconds: int) -> bool:
    """One that fails or is too slow keeps the rounds that it has."""
    output.mkdir(parents=True, exist_ok=True)
    (output / "figures.json").write_text("{}")
    began = time.monotonic()
    with open(output / "log", "w") as log:
        status = subprocess.call(
            ["timeout", "--foreground", "--kill-after=30", str(seconds), sys.executable, "-B", ROOT / "bench/run.py",
             "--front-ends=vhost", "--latencies=200us", "--subjects=thick,atsfs", "--brief",
             f"--turns={output.parent / 'turns'}", f"--output={output}", *words], stdout=log, stderr=log)
    if status:
        last_words = (output / "log").read_text().splitlines()[-1][-200:]
        print(f"{words[0]} failed after {time.monotonic() - began:.0f} s: {last_words}")
    return status == 0


def print_rounds(path: Path) -> None:
    figures = json.loads(path.read_text())
    for title in figures:
        by_subject = selected(figures, STORM if title.startswith("storm") else OTHERS)[title]
        names = list(dict.fromkeys(name for values in by_subject.values() for name in values))
        print(f"{title}:", *names)
        for subject, values in by_subject.items():
            cells = ("/".join(map(report.brief_number, values.get(name, []))) or "-" for name in names)
            print("", subject, *cells)
    print(*report.flaws(figures), sep="\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--baseline", metavar="COMMIT|DIRECTORY")
    parser.add_argument("--previous", metavar="COMMIT|DIRECTORY")
    parser.add_argument("--seconds", type=int, default=1800, help="the most for each part")
    parser.add_argument("--output", type=Path, default=ROOT / "build/release-figures")
    options, others = parser.parse_known_args()
    older = {name: f"--{name}={vars(options)[name] or ''}" for name in ("baseline", "previous")}
    rounds = [] if "--quick" in others else ["--rounds=3"]
    outcomes = []
    for part in options.parts:
        outputs = [options.output / f"{part}-{index}" for index in range(len(PARTS[part]))]
        with ThreadPoolExecutor(len(outputs)) as threads:
            for line, output in zip(PARTS[part], outputs):
                scenario, *words = (word.format(**older) for word in line.split())
                outcomes.append(threads.submit(bench, [scenario, *rounds, *words, *others], output, options.seconds))
        path = options.output / f"{part}.json"
        path.write_text(as_json(joined([output / "figures.json" for output in outputs])))
        print_rounds(path)
    return 0 if all(outcome.result() for outcome in outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
