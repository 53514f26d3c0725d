"""`./dev test`, `quick`, `soak` and `costs`. docs/testing.md describes them."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence

from needs import IN_THE_GATE
from older_programs import LAST_RELEASE, built_from
from processes import ROOT
from runner.builds import build_for, needs_a_slow_build
from runner.catalogue import LINT, PYTEST, QUICK_LINT, Test, pytest_tests, unit_tests
from runner.costs import RECORDED, Estimates
from runner.execution import run_jobs
from runner.jobs import make_jobs
from runner.results import Results
from runner.verdicts import recorded

RUNS = ROOT / "build/test-runs"
QUICK_SECONDS = {"processes": 2, "compute": 4}
QUICK_CAMPAIGN = "tests/simulation/test_simulation.py::test_a_thousand_seeds[1]"


def run(label: str, tests: Sequence[Test], times: int = 1, in_the_gate: bool = False) -> bool:
    directory = RUNS / f"{label}-{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"
    directory.mkdir(parents=True)
    if in_the_gate:
        os.environ[IN_THE_GATE] = "1"
        tests = [test for test in tests if test.may_be_in_the_gate]
    results, estimates = Results(directory, [test.name for test in tests] * times), Estimates(in_the_gate=in_the_gate)
    run_jobs([job for _ in range(times) for job in make_jobs(tests, estimates)], results)
    return results.close()


def every_test() -> list[Test]:
    units = [test for build in ("build", "build-asan", "build-tsan") for test in unit_tests(build)]
    return [LINT, *units, *pytest_tests()]


def test(arguments: list[str]) -> bool:
    if not arguments:
        return recorded(lambda: run("gate", every_test(), in_the_gate=True), "gate", ROOT, RUNS / "verdicts")
    if arguments == ["--all"]:
        built_from(LAST_RELEASE)  # for the tests of upgrades, which must not compile beside running daemons
        return recorded(lambda: run("all", every_test()), "all", ROOT, RUNS / "verdicts")
    build_for(arguments)
    return subprocess.run([*PYTEST, *arguments], cwd=ROOT).returncode == 0


def quick(arguments: list[str]) -> bool:
    argparse.ArgumentParser(prog="./dev quick", description="Runs the lint and the short tests.").parse_args(arguments)
    estimates = Estimates()

    def is_quick(test: Test) -> bool:
        if not test.may_be_in_the_gate:
            return False
        is_short = estimates.of(test.name).seconds <= QUICK_SECONDS[test.kind] or test.name == QUICK_CAMPAIGN
        return is_short and not needs_a_slow_build(test.name.partition("[")[0])

    return run("quick", [QUICK_LINT, *unit_tests("build"), *filter(is_quick, pytest_tests())], in_the_gate=True)


def soak(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="./dev soak", usage="%(prog)s [--times N] [--load N] TEST [PYTEST ARGS]",
                                     description="Repeats tests side by side, on a busy machine.")
    parser.add_argument("--times", type=int, default=30, metavar="N", help="runs of each test (30)")
    parser.add_argument("--load", type=int, default=len(os.sched_getaffinity(0)), metavar="N",
                        help="processes that spin meanwhile (one for each core)")
    options, selection = parser.parse_known_args(arguments)
    if not selection or options.times < 1 or options.load < 0:
        parser.error("name a test, to be run at least once and with a load of 0 or more")
    build_for(selection)
    tests = pytest_tests(*selection)
    with contextlib.ExitStack() as load:
        for _ in range(options.load):
            # Each has a session of its own, as a daemon has, since the kernel shares cores out by session.
            spinner = load.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "sha256sum", "/dev/zero"], start_new_session=True))
            load.callback(spinner.kill)
        return run("soak", tests, options.times)


def costs(arguments: list[str]) -> bool:
    argparse.ArgumentParser(prog="./dev costs", description="Records --all's times.").parse_args(arguments)
    if not (measured := sorted(RUNS.glob("all-*/costs.tsv"))):
        sys.exit("Run ./dev test --all in this checkout first.")
    shutil.copy(measured[-1], RECORDED)
    print(f"copied {measured[-1]} to {RECORDED}")
    return True


if __name__ == "__main__":
    sys.exit(not {"test": test, "quick": quick, "soak": soak, "costs": costs}[sys.argv[1]](sys.argv[2:]))
