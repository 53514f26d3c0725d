"""Runs every test, and ends with one line of totals. `./dev test` builds first and then calls this.

With arguments, it runs only pytest, with those arguments.
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
CORES = len(os.sched_getaffinity(0))
PYTEST = [sys.executable, "-m", "pytest"]


def ctest(build):
    return ["ctest", "--test-dir", build, "-j", str(CORES), "--timeout", "900",
            "--output-on-failure", "--output-junit"]


def pytest(marks, workers=0):
    """tests/lanes.py has the order in which the workers take them."""
    sharing = ["-n", str(workers), "--dist", "loadgroup"] if workers else []
    return [*PYTEST, "-m", marks, *sharing, "--durations", "10", "--junitxml"]


def count(report):
    """The names of the tests that failed, and how many passed, were skipped, and failed as expected."""
    failed, passed, skipped, known = [], 0, 0, 0
    for case in ElementTree.parse(report).iter("testcase"):
        if case.find("failure") is not None or case.find("error") is not None:
            failed.append(case.get("name"))
        elif case.find("skipped[@type='pytest.xfail']") is not None:
            known += 1
        elif case.find("skipped") is not None:
            skipped += 1
        else:
            passed += 1
    return failed, passed, skipped, known


def run_stage(name, command, output=None):
    """The command takes its report's path as a last word. Returns what count() does."""
    print(f"== {name}", file=output, flush=True)
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        report = os.path.join(directory, "report.xml")
        code = subprocess.run([*command, report], cwd=ROOT, stdout=output, stderr=output).returncode
        failed, *counts = count(report) if os.path.exists(report) else ([], 0, 0, 0)
    print(f"== {name}: {time.monotonic() - started:.0f} s", file=output, flush=True)
    if code != 0 and not failed:
        failed = [f"exit code {code}"]
    return [f"{name}: {test}" for test in failed], *counts


def run_stages():
    """Tests that fill the machine run apart from those whose daemons must keep a heartbeat."""
    with ThreadPoolExecutor() as beside, tempfile.TemporaryFile("a+", errors="replace") as output:
        # These have no deadlines, so they can have whatever cores the unit tests leave idle.
        computing = beside.submit(run_stage, "simulation, model and fuzzers",
                                  ["nice", "-n", "19", *pytest("compute", max(1, CORES // 8))], output)
        for build in ("build", "build-asan", "build-tsan"):
            yield run_stage(f"unit tests in {build}", ctest(build))
        yield computing.result()
        output.seek(0)
        print(output.read(), end="", flush=True)
    yield run_stage("real processes", pytest("not compute and not alone", max(1, CORES // 3)))
    yield run_stage("real processes at full size", pytest("alone"))


def main():
    if len(sys.argv) > 1:
        return subprocess.run(PYTEST + sys.argv[1:], cwd=ROOT).returncode
    failures, *counts = zip(*run_stages())
    failed, (passed, skipped, known) = sum(failures, []), map(sum, counts)
    for test in failed:  # again, since an early stage is far above
        print("failed in", test)
    print(f"{passed} passed, {len(failed)} failed, {skipped} skipped, {known} xfailed (the README's known issues)")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
