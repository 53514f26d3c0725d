"""Every path that src/ marks as rare is reached by the run that rare_paths/ names for it."""

import os
import subprocess
import sys

import pytest
from simulator import RARE_PATHS, ROOT, hook_names, program, rare_paths_of
from test_simulation import OTHER_PATHS, THOUSANDS, TIMED_THOUSANDS

HOOKS = ROOT / "build-hooks"
# test_simulation.py makes these anyway, and looks for their paths.
CAMPAIGNS = {f"seeds {first}" for first in THOUSANDS + TIMED_THOUSANDS + OTHER_PATHS}
DIRECTED = sorted(set(RARE_PATHS.values()) - CAMPAIGNS)


def command_for(run, directory):
    match run.split():
        case ["scenario", name]:
            return [program(), "scenario", name, "--count", "3"]
        case ["unit", name, test]:
            return [HOOKS / "tests" / name, f"--gtest_filter={test}"]
        case ["pytest", test]:
            return [sys.executable, "-m", "pytest", test, "--basetemp", directory]
    pytest.fail(f"CI has no run '{run}'")


@pytest.mark.compute
def test_every_rare_path_names_its_run():
    assert RARE_PATHS.keys() == hook_names("reached")


@pytest.mark.parametrize(
    "run", [pytest.param(run, marks=[] if run.startswith("pytest") else pytest.mark.compute)
            for run in DIRECTED])
def test_its_rare_paths_are_reached_by(run, tmp_path):
    reached = tmp_path / "reached"
    reached.touch()
    environment = {name: value for name, value in os.environ.items() if "XDIST" not in name}
    environment |= {"ATSFS_REACHED_FILE": str(reached), "ATSFS_BIN": str(HOOKS / "bin")}
    done = subprocess.run(command_for(run, tmp_path / "run"), env=environment, cwd=ROOT,
                          capture_output=True, text=True, errors="replace")
    assert done.returncode == 0, done.stdout + done.stderr
    assert rare_paths_of(run) - set(reached.read_text().split()) == set()
