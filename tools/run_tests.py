"""Runs every test, and ends with one line of totals. `./dev test` builds first and then calls this.

With arguments, it runs only pytest, with those arguments.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
CORES = len(os.sched_getaffinity(0))
PYTEST = [sys.executable, "-m", "pytest"]


def stages(report):
    """Tests that fill the machine run apart from those whose daemons must keep a heartbeat."""
    pytest = PYTEST + ["--junitxml", report, "--durations", "10"]
    for build in ("build", "build-asan", "build-tsan"):
        yield f"unit tests in {build}", [
            "ctest", "--test-dir", build, "-j", str(CORES), "--timeout", "900",
            "--output-on-failure", "--output-junit", report,
        ]
    yield "simulation, model and fuzzers", pytest + ["-m", "compute", "-n", str(max(1, CORES // 8))]
    yield "real processes", pytest + ["-m", "not compute and not alone", "-n", str(max(1, CORES // 4))]
    yield "real processes at full size", pytest + ["-m", "alone"]


def count(report):
    passed, failed, skipped = 0, 0, 0
    for case in ElementTree.parse(report).iter("testcase"):
        if case.find("failure") is not None or case.find("error") is not None:
            failed += 1
        elif case.find("skipped") is not None:
            skipped += 1
        else:
            passed += 1
    return passed, failed, skipped


def main():
    if len(sys.argv) > 1:
        return subprocess.run(PYTEST + sys.argv[1:], cwd=ROOT).returncode
    passed, failed, skipped = 0, 0, 0
    with tempfile.TemporaryDirectory() as directory:
        report = os.path.join(directory, "report.xml")
        for name, command in stages(report):
            print(f"== {name}", flush=True)
            Path(report).unlink(missing_ok=True)
            started = time.monotonic()
            code = subprocess.run(command, cwd=ROOT).returncode
            good, bad, left_out = count(report) if os.path.exists(report) else (0, 0, 0)
            passed += good
            failed += bad or int(code != 0)
            skipped += left_out
            print(f"== {name}: {time.monotonic() - started:.0f} s", flush=True)
    print(f"{passed} passed, {failed} failed, {skipped} skipped")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
