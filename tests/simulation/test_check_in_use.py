"""`check` runs all the while in seeded runs, under every fault, and must find nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from simulator import BROKEN_PROMISE, attempt, run

from known_issues import expect, known_issue

pytestmark = pytest.mark.compute
STORM_OF_RESETS = 54


def test_check_raises_no_false_alarm_under_faults():
    def one(seed):
        return run("seeds", "--check-in-use", "--seed", seed)

    with ThreadPoolExecutor(8) as pool:
        runs = [line for lines in pool.map(one, set(range(1, 202)) - {STORM_OF_RESETS}) for line in lines]
    assert any("checked_while_blocks_changed_hands" in line["reached"] for line in runs)


@known_issue("another host's reset ends the session of one that is still waiting, so that is sent again")
def test_nor_do_resets_keep_each_other_going_while_an_abort_is_slow():
    result = attempt("seeds", "--check-in-use", "--seed", STORM_OF_RESETS)
    assert result.returncode == 0 or "reset the LUN with no cause" in result.stderr, result.stderr
    expect(result.returncode == 0, result.stderr)


def test_it_would_without_the_journals():
    result = attempt("seeds", "--check-in-use", "--count", 200, without_guard="check_applies_journals")
    assert result.returncode == BROKEN_PROMISE and "check of the volume in use" in result.stderr
