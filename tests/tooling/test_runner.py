"""The runner runs each test once, and lets no kind of failure pass."""

import dataclasses
import tempfile

import pytest

from needs import IN_THE_GATE
from runner import catalogue, execution
from runner.builds import presets_named_in, source_of
from runner.costs import OF_A_NEW_FILE, Cost, Estimates, write_costs
from runner.jobs import make_jobs
from runner.results import Result, Results

SAMPLES = "tests/tooling/sample_suite.py"


def samples(expression):
    return catalogue.pytest_tests(SAMPLES, "-k", expression)


@pytest.fixture
def run(tmp_path, monkeypatch, capsys):
    """run(tests) returns whether they passed, and the lines that were printed."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.delenv(IN_THE_GATE, raising=False)

    def run_them(tests):
        results = Results(tmp_path, [test.name for test in tests])
        execution.run_jobs(make_jobs(tests, Estimates()), results)
        return results.close(), capsys.readouterr().out.splitlines()

    return run_them


def test_a_good_run_ends_with_its_totals_and_keeps_its_timings(run, tmp_path):
    command = catalogue.Test("a command", "unit", command=("true",))
    has_passed, lines = run([command, *samples("shares or passes or skipped or known")])
    assert has_passed and lines[-1] == "7 passed, 0 failed, 1 skipped"
    measured = Estimates(tmp_path / "costs.tsv")
    assert measured.of(f"{SAMPLES}::test_passes").emulates_a_host
    assert not measured.of(f"{SAMPLES}::test_is_known").emulates_a_host


def test_the_gate_counts_no_test_that_needs_an_emulator(run, monkeypatch):
    monkeypatch.setenv(IN_THE_GATE, "1")
    has_passed, lines = run(samples("shares or passes"))
    assert has_passed and lines[-2].endswith("--all gives them, and are not counted: 1")
    assert lines[-1] == "5 passed, 0 failed, 0 skipped"


def test_a_failure_keeps_its_logs_and_is_summed_up_at_the_end(run, tmp_path):
    has_passed, lines = run(samples("leaves_a_log"))
    (log,) = tmp_path.glob("sample_suite-*/evidence/*/h0.log")
    assert not has_passed and log.read_text() == "its last words"
    assert "after its host spoke" in "\n".join(lines[-6:])


def test_only_tests_that_share_a_fixture_must_stay_together():
    assert [test.shares_a_fixture for test in samples("shares or passes")] == [True] * 5 + [False]


@pytest.mark.parametrize("test, evidence", [
    ("answers_wrongly", "assert (6 * 9) == 42"),
    ("spoils_its_teardown", "the log of a host"),
    ("dies", "exited with -9"),
    ("leaves_in_silence", "It was not run to its end"),
    ("spoils_the_exit", "exited with 7"),
])
def test_a_failure_is_printed_and_kept(run, tmp_path, test, evidence):
    has_passed, lines = run(samples(test))
    assert not has_passed and lines[-1].endswith(" passed, 1 failed, 0 skipped")
    (kept,) = tmp_path.glob("failure-*")
    assert evidence in kept.read_text() and evidence in "\n".join(lines)


def test_a_command_that_fails_fails_the_run(run):
    has_passed, lines = run([catalogue.Test("a command", "unit", command=("sh", "-c", "echo why; exit 1"))])
    assert not has_passed and "why" in lines and lines[-1] == "0 passed, 1 failed, 0 skipped"


def test_a_test_that_pytest_does_not_end_is_killed(run, monkeypatch):
    monkeypatch.setattr(execution, "TEARDOWN_SECONDS", 0)
    has_passed, lines = run([dataclasses.replace(test, limit_seconds=1) for test in samples("hangs")])
    assert not has_passed and "was killed after 1 s" in "\n".join(lines)


@pytest.mark.parametrize("reported", [["one"], ["one", "two", "two"], ["one", "two", "three"]])
def test_each_test_must_be_run_exactly_once(tmp_path, reported):
    results = Results(tmp_path, ["one", "two"])
    for name in reported:
        results.add(Result(name, "passed"))
    assert not results.close()


def test_a_test_with_no_record_is_taken_to_be_like_its_neighbours(tmp_path):
    write_costs(tmp_path / "costs", {"a::f[1]": Cost(1, 1, 10), "a::f[2]": Cost(3, 1, 30), "a::g[1]": Cost(40, 9, 50)})
    estimates = Estimates(tmp_path / "costs")
    assert estimates.of("a::f[new]") == Cost(2, 1, 30)
    assert estimates.of("a::g[new]") == estimates.of("a::g[1]") == Cost(40, 9, 50)
    assert estimates.of("a::new") == Cost(21, 5, 50)
    assert estimates.of("new::new") == OF_A_NEW_FILE


@pytest.mark.parametrize("test, presets", [
    ("tests/san/test_san_storage.py", ["release"]),
    ("tests/simulation/test_simulation.py::test_scenario[any]", ["release", "hooks"]),
    ("tests/simulation/test_simulation.py::test_seeds_under_sanitizers", ["release", "hooks", "asan"]),
])
def test_a_named_test_needs_only_the_builds_that_it_names(test, presets):
    assert presets_named_in(source_of(test)) == presets
