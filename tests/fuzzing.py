"""Runs a fuzzer so that it tries the same inputs each time."""

import re
import subprocess

from processes import ROOT

# libFuzzer steers by the addresses that are compared, reloads its inputs by the clock, and repeats
# one that seems to leak. The sanitizer still looks for leaks at the end.
WITH_FIXED_ADDRESSES = ("setarch", "--addr-no-randomize")
REPEATABLY = ("-seed=1", "-reload=0", "-detect_leaks=0")


def fuzz(name, runs, directory, *arguments):
    command = [*WITH_FIXED_ADDRESSES, ROOT / "build-asan/fuzz" / name, f"-runs={runs}", *REPEATABLY, *arguments]
    done = subprocess.run(command, cwd=directory, capture_output=True, text=True, errors="replace")
    assert done.returncode == 0, done.stderr[-6000:]
    assert int(re.search(r"Done (\d+) runs", done.stderr)[1]) >= runs
