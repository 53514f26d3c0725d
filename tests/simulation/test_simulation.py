"""The shipping core under virtual time: random seeds, directed scenarios and crash points."""

import re

import pytest
from campaign import CORES, run_campaign
from simulator import BROKEN_PROMISE, MUTATIONS, ROOT, attempt, program, rare_paths_of, run

pytestmark = pytest.mark.compute

CATALOGUE = run("list")[0]
BREAKS_P3 = "timed_fencing_fails_beyond_its_delay"
KNOWN_ISSUES = ["a_writer_that_dies_in_a_checkpoint_is_taken_over_with_no_lease"]
TOO_LONG_FOR_CI = "scale_to_256_hosts"
SCENARIOS = [name for name in CATALOGUE["scenarios"] if name not in (BREAKS_P3, *KNOWN_ISSUES, TOO_LONG_FOR_CI)]
LONG_ERRORS = 1_000_000_000  # see seeded_run.h
RESERVE = 50_000_000
FILLED_JOURNALS = RESERVE + 9_000_000
BAD_SECTORS = 70_000_000
SNAPSHOTS = 90_000_000
CLONES = 94_000_000
TIMED = 10_000_000_000
# A seed has only so many faults. So a new kind of fault needs more seeds, or the others get rarer.
THOUSANDS = [1, 1001, 2001, 3001, LONG_ERRORS + 1, LONG_ERRORS + 1001, LONG_ERRORS + 2001,
             500_000_001, 500_001_001, RESERVE + 1, LONG_ERRORS + 700_000_000 + RESERVE + 1, FILLED_JOURNALS + 1]
OTHER_PATHS = [200_000_001, 300_000_001, 400_000_001, 60_000_001, 260_000_001]
TIMED_THOUSANDS = [TIMED + 1, TIMED + 1001, TIMED + LONG_ERRORS + 1]
JOBS = max(2, CORES // 4)


def regression_seeds():
    lines = (ROOT / "tests/simulation/regression_seeds.txt").read_text().splitlines()
    return [int(line.split()[0]) for line in lines if line and not line.startswith("#")]


@pytest.mark.parametrize("first", THOUSANDS)
def test_a_thousand_seeds(first):
    summary = run_campaign(program(), first, 1000, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 1000
    assert summary.totals["takeovers"] > 500 and summary.totals["reruns"] > 0
    assert rare_paths_of(f"seeds {first}") - summary.reached.keys() == set()


@pytest.mark.parametrize("first", TIMED_THOUSANDS)
def test_a_thousand_seeds_with_timed_fencing(first):
    test_a_thousand_seeds(first)


@pytest.mark.parametrize("first", OTHER_PATHS)
def test_seeds_whose_paths_come_and_go_share_keys_or_are_refused(first):
    summary = run_campaign(program(), first, 400, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 400 and summary.totals["takeovers"] > 200
    assert rare_paths_of(f"seeds {first}") - summary.reached.keys() == set()


@pytest.mark.parametrize("first", [SNAPSHOTS + 1, LONG_ERRORS + SNAPSHOTS + 1, 500_000_000 + SNAPSHOTS + 1])
def test_seeds_with_snapshots(first):
    summary = run_campaign(program(), first, 400, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 400 and summary.reached["snapshot_was_read"] > 300


@pytest.mark.parametrize("first", [CLONES + 1, LONG_ERRORS + CLONES + 1])
def test_seeds_with_clones(first):
    summary = run_campaign(program(), first, 80, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 80 and summary.reached["clone_was_cloned"] > 10


@pytest.mark.parametrize("first", [SNAPSHOTS + 8_000_001, LONG_ERRORS + SNAPSHOTS + 8_000_001])
def test_seeds_with_many_promises(first):
    summary = run_campaign(program(), first, 50, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 50 and "change_waited_for_an_own" in summary.reached


@pytest.mark.parametrize("first", [SNAPSHOTS + 3_000_001, LONG_ERRORS + SNAPSHOTS + 3_000_001])
def test_seeds_with_packs(first):
    summary = run_campaign(program(), first, 60, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 60 and summary.reached["version_packed"] > 5


@pytest.mark.parametrize("first", [BAD_SECTORS + 1, LONG_ERRORS + BAD_SECTORS + 1])
def test_seeds_with_bad_sectors(first):
    summary = run_campaign(program(), first, 200, JOBS)
    assert summary.failures == {}
    assert summary.totals["seeds"] == 200 and summary.reached["request_waited_for_mending"] > 50  # seeds


def test_seeds_under_sanitizers():
    summary = run_campaign(program("build-asan"), 5001, 200, JOBS)
    assert summary.failures == {}


def test_seeds_that_once_failed():
    for seed in regression_seeds():
        run("seeds", "--seed", seed)
        run("seeds", "--seed", seed, "--without-workers")


def test_a_seed_gives_the_same_run_in_another_process_and_build():
    def fingerprints(build):
        return [line["fingerprint"] for line in run("seeds", "--count", 20, build=build)]

    assert fingerprints("build") == fingerprints("build-hooks")


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(name):
    """With every seed in which a mutation may go red, or its red would show nothing."""
    mutations = "\n".join(mutation["run"] for mutation in MUTATIONS.values())
    counts = re.findall(rf"scenario {name} --(?:count|seed) (\d+)", mutations)
    run("scenario", name, "--count", max([3, *map(int, counts)]))


def test_a_dead_port_is_given_up_between_the_resets_of_others_in_every_seed():
    run("scenario", "a_dead_port_is_given_up_between_the_resets_of_others", "--count", 40)


def test_the_same_checker_catches_timed_fencing_beyond_its_delay():
    result = attempt("scenario", BREAKS_P3)
    assert result.returncode == BROKEN_PROMISE and result.stderr.startswith("broken P3 ")


@pytest.mark.parametrize("operation", CATALOGUE["operations"])
def test_every_crash_point(operation):
    (totals,) = run("crash-points", operation)
    assert totals["steps"] >= 3 and totals["double_crashes"] > totals["steps"]
