"""Runs each fuzzer of on-disk bytes briefly, starting from the inputs that once broke it.

The seed and the number of runs are fixed, so that a failure is the code's and not the day's.
For a longer hunt: build-asan/fuzz/mount_fuzz -jobs=8 -max_total_time=3600 SCRATCH_DIRECTORY
"""

from pathlib import Path

import pytest

from fuzzing import fuzz

pytestmark = pytest.mark.compute

HERE = Path(__file__).resolve().parent
RUNS = {"records_fuzz": 50_000, "replay_fuzz": 80, "mount_fuzz": 500, "check_fuzz": 300, "stream_fuzz": 50_000}


@pytest.mark.parametrize("name", RUNS)
def test_fuzzer_finds_nothing(name, tmp_path):
    kept = [directory for directory in [HERE / "found" / name] if directory.exists()]
    longest = "-max_len=600" if name in ("records_fuzz", "stream_fuzz") else "-max_len=64"
    fuzz(name, RUNS[name], tmp_path, "-timeout=120", "-len_control=0", longest, tmp_path, *kept)
