"""The runner's pytest plug-in. It lists the tests, or runs some of them and reports each as it ends."""

import json
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from needs import LEFT_TO_ALL, NEEDS_NOTE
from processes import EVIDENCE
from runner.costs import greatest_need

# These fixtures outlive a test, but carry nothing from one test to the next.
STATELESS_FIXTURES = {"pytestconfig", "tmp_path_factory", "zero_ahead"}
GRAVEST_FIRST = ("failed", "left", "xfailed", "skipped", "passed")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-to", type=Path, help="write the collected tests to this file, as JSON")
    parser.addoption("--job", type=Path, help="run the tests in JOB/tests, and report to JOB/reports")


def pytest_configure(config: pytest.Config) -> None:
    if directory := config.getoption("job"):
        config.pluginmanager.register(JobReporter(directory))


def pytest_collection_finish(session: pytest.Session) -> None:
    if listing := session.config.getoption("list_to"):
        listing.write_text(json.dumps([describe(item) for item in session.items]))


def describe(item: pytest.Item) -> dict[str, object]:
    """The fields of a catalogue.Test."""
    assert isinstance(item, pytest.Function)
    fixtures = item._fixtureinfo.name2fixturedefs
    shared = {name for name, definitions in fixtures.items() if definitions[-1].scope != "function"}
    limit = item.get_closest_marker("timeout")
    return {
        "name": item.nodeid,
        "kind": next((mark for mark in ("alone", "compute") if item.get_closest_marker(mark)), "processes"),
        "is_a_campaign": bool(item.get_closest_marker("campaign")),
        "shares_a_fixture": bool(shared - STATELESS_FIXTURES),
        "limit_seconds": float(limit.args[0] if limit else item.config.getini("timeout")),
    }


def cpu_seconds() -> float:
    """Of this process, and of the descendants that have been waited for."""
    return sum(os.times()[:4])


def outcome_of(report: pytest.TestReport) -> str:
    if report.skipped and LEFT_TO_ALL in report.longreprtext:
        return "left"
    return "xfailed" if report.skipped and hasattr(report, "wasxfail") else report.outcome


def story_of(reports: list[pytest.TestReport]) -> str:
    """The tracebacks and the output of a test. The last report has the output of every phase."""
    tracebacks = [report.longreprtext for report in reports if report.longrepr]
    return "\n".join(tracebacks + [f"---- {title}\n{text}" for title, text in reports[-1].sections])


class JobReporter:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.reports: list[pytest.TestReport] = []
        self.needs_note = directory / "needs"
        os.environ[NEEDS_NOTE] = str(self.needs_note)
        os.environ[EVIDENCE] = str(directory / "evidence")

    @pytest.hookimpl(trylast=True)  # after pytest has ordered them by their fixtures
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        wanted = set(json.loads((self.directory / "tests").read_text()))
        items[:] = [item for item in items if item.nodeid in wanted]

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.reports.append(report)

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Iterator[None]:
        self.reports = []
        self.needs_note.write_text("")
        began, cpu_before = time.monotonic(), cpu_seconds()
        yield
        if not self.reports or self.reports[-1].when != "teardown":
            return  # It was interrupted, so the runner will count it as failed.
        outcome = min(map(outcome_of, self.reports), key=GRAVEST_FIRST.index)
        report = {
            "name": item.nodeid,
            "outcome": outcome,
            "output": story_of(self.reports) if outcome in ("failed", "skipped") else "",
            "seconds": time.monotonic() - began,
            "cpu_seconds": cpu_seconds() - cpu_before,
            "needs": greatest_need(self.needs_note.read_text().splitlines()),
        }
        with open(self.directory / "reports", "a") as reports:
            print(json.dumps(report), file=reports)
