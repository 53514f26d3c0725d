"""`check` runs all the while in seeded runs, under every fault, and must find nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from simulator import BROKEN_PROMISE, attempt, run

pytestmark = pytest.mark.compute


def test_check_raises_no_false_alarm_under_faults():
    def one(seed):
        return run("seeds", "--check-in-use", "--seed", seed)

    with ThreadPoolExecutor(8) as pool:
        runs = [line for lines in pool.map(one, range(1, 202)) for line in lines]
    assert any("checked_while_blocks_changed_hands" in line["reached"] for line in runs)


def test_it_would_without_the_journals():
    result = attempt("seeds", "--check-in-use", "--count", 200, without_guard="check_applies_journals")
    assert result.returncode == BROKEN_PROMISE and "check of the volume in use" in result.stderr
