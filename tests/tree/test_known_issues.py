"""The known issues and the tests that are expected to fail are one list.

The manual describes each issue under its number, and tests/known/issues.tsv gives that number's tests.
"""

import ast
import re

from processes import ROOT

PAGES = "".join((ROOT / "docs" / page).read_text() for page in ("known-issues.md", "testing.md"))
DESCRIBED = re.findall(r"\*\*([LWTD]\d+)\*\*", PAGES)
ENTRIES = [line.split("\t") for line in (ROOT / "tests/known/issues.tsv").read_text().splitlines()
           if not line.startswith("#")]


def defined_in(directory):
    return [node for path in (ROOT / directory).rglob("test_*.py") for node in ast.parse(path.read_text()).body
            if isinstance(node, ast.FunctionDef) and node.name.startswith("test_")]


def is_marked(test):
    return any("known_issue(" in ast.unparse(decorator) for decorator in test.decorator_list)


def test_the_list_names_exactly_the_tests_that_are_expected_to_fail():
    marked = {test.name for test in defined_in("tests") if is_marked(test)}
    assert {name for _, tests in ENTRIES for name in re.findall(r"\btest_\w+\b(?!\.py)", tests)} == marked


def test_each_entry_names_a_test_or_says_why_it_has_none():
    name = r"(test_\w+|\w+\.\w+)"
    assert [number for number, tests in ENTRIES if not re.fullmatch(rf"{name}(, {name})*|None: \w.*", tests)] == []


def test_the_manual_describes_each_entry_once_under_a_number_of_its_own():
    assert DESCRIBED and len(set(DESCRIBED)) == len(DESCRIBED)
    assert sorted(DESCRIBED) == sorted(number for number, _ in ENTRIES)


def test_no_issue_in_the_manual_lacks_a_number():
    page = (ROOT / "docs/known-issues.md").read_text()
    assert re.findall(r"^(?:\||- (?!\*\*[LWTD]\d+\*\*)).*", page, re.MULTILINE) == []


def test_the_test_of_a_mended_bug_leaves_the_known_ones():
    assert [test.name for test in defined_in("tests/known") if not is_marked(test)] == []
