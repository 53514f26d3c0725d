"""Which tests there are: pytest's, the unit tests of each build, and the lint."""

import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from typing import Literal

from processes import ROOT

PYTEST = (sys.executable, "-m", "pytest")
# pytest loads a plug-in before it reads pytest.ini's `pythonpath`.
PYTEST_WITH_PLUGIN = ("env", f"PYTHONPATH={ROOT / 'tools'}", *PYTEST, "-p", "runner.plugin")

# pytest.ini explains the marks `compute` and `alone`. A test with neither runs real processes.
Kind = Literal["processes", "compute", "unit", "alone"]


@dataclass(frozen=True)
class Test:
    name: str
    kind: Kind
    shares_a_fixture: bool = False
    limit_seconds: float = 900
    is_a_campaign: bool = False
    command: tuple[str, ...] = ()  # It passes if this succeeds. A test of pytest's has none.

    @property
    def file(self) -> str:
        return self.name.partition("::")[0]

    @property
    def may_be_in_the_gate(self) -> bool:
        """It is, unless it turns out to need one of the things that needs.py names."""
        return self.kind != "alone" and not self.is_a_campaign


LINT = Test("lint", "compute", limit_seconds=3600, command=(sys.executable, "tools/lint.py"))
QUICK_LINT = Test("lint", "compute", limit_seconds=3600, command=(*LINT.command, "--quick"))


def pytest_tests(*arguments: str) -> list[Test]:
    """What pytest would run with these arguments. Ends the program if that is nothing, or an error."""
    with tempfile.NamedTemporaryFile() as listing:
        done = subprocess.run(
            [*PYTEST_WITH_PLUGIN, "--collect-only", "-qq", f"--list-to={listing.name}", *arguments],
            cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode != 0:
            sys.exit(f"{done.stdout}\npytest could not collect the tests")
        return [Test(**fields) for fields in json.load(listing)]


def unit_tests(build: str) -> list[Test]:
    """What ctest would run in that directory."""
    listing = subprocess.check_output(["ctest", "--show-only=json-v1"], cwd=ROOT / build)
    tests = []
    for test in json.loads(listing)["tests"]:
        properties = {row["name"]: row["value"] for row in test["properties"]}
        setting = ["env", "--chdir", properties["WORKING_DIRECTORY"], *properties.get("ENVIRONMENT", [])]
        tests.append(Test(f"{build}::{test['name']}", "unit", command=(*setting, *test["command"])))
    return tests
