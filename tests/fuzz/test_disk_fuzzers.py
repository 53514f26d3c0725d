"""Runs each fuzzer of on-disk bytes briefly, starting from the inputs that once broke it.

The seed and the number of runs are fixed, so that a failure is the code's and not the day's.
For a longer hunt: build-asan/fuzz/mount_fuzz -jobs=8 -max_total_time=3600 SCRATCH_DIRECTORY
"""

import re
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.compute

HERE = Path(__file__).resolve().parent
PROGRAMS = HERE.parents[1] / "build-asan" / "fuzz"
RUNS = {"records_fuzz": 50_000, "replay_fuzz": 80, "mount_fuzz": 500, "check_fuzz": 300, "stream_fuzz": 50_000}


@pytest.mark.parametrize("name", RUNS)
def test_fuzzer_finds_nothing(name, tmp_path):
    kept = [directory for directory in [HERE / "found" / name] if directory.exists()]
    command = [PROGRAMS / name, f"-runs={RUNS[name]}", "-seed=1", "-timeout=120", "-len_control=0"]
    command += ["-max_len=600" if name in ("records_fuzz", "stream_fuzz") else "-max_len=64", tmp_path, *kept]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, errors="replace")
    assert done.returncode == 0, done.stderr[-6000:]
    # libFuzzer counts one more if it runs its last input again, to look for a leak.
    assert int(re.search(r"Done (\d+) runs", done.stderr)[1]) >= RUNS[name]
