"""What a test can need that only `./dev test --all` gives it. docs/testing.md has the rule.

The tool that starts such a thing calls `need`, so no test can be sorted wrongly.
"""

import os
from pathlib import Path
from typing import Literal

# The test runner sets these variables.
NEEDS_NOTE = "ATSFS_NEEDS_NOTE"  # a file that tells it what a test has needed
IN_THE_GATE = "ATSFS_IN_THE_GATE"
LEFT_TO_ALL = "It is left to --all, since it needs "

Need = Literal["an emulated machine", "libvirt", "Proxmox", "an older release"]
EMULATOR: Need = "an emulated machine"


def need(what: Need) -> None:
    """In the gate this ends the calling test, which counts as not run."""
    if note := os.environ.get(NEEDS_NOTE):
        with Path(note).open("a") as needs:
            print(what, file=needs)
    if os.environ.get(IN_THE_GATE):
        import pytest  # the benchmark uses the same tools, and has no pytest
        pytest.skip(LEFT_TO_ALL + what)
