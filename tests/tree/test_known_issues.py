"""The known issues and the tests that are expected to fail are one list."""

import ast
import re

from processes import ROOT

SECTION = (ROOT / "docs/known-issues.md").read_text()
ENTRIES = re.findall(r"^\| (?!No\. ).*", SECTION, re.MULTILINE)


def defined_in(directory):
    return [node for path in (ROOT / directory).rglob("test_*.py") for node in ast.parse(path.read_text()).body
            if isinstance(node, ast.FunctionDef) and node.name.startswith("test_")]


def is_marked(test):
    return any("known_issue(" in ast.unparse(decorator) for decorator in test.decorator_list)


def test_the_page_names_exactly_the_tests_that_are_expected_to_fail():
    marked = {test.name for test in defined_in("tests") if is_marked(test)}
    assert set(re.findall(r"`(test_\w+)`", SECTION)) == marked


def test_each_entry_names_a_test_or_says_why_it_has_none():
    assert [entry for entry in ENTRIES if not re.search(r"\| (`\w[^|]*`|None: \w[^|]*) \|$", entry)] == []


def test_each_entry_has_a_number_of_its_own():
    numbers = [re.match(r"\| ([LWTD]\d+) \|", entry)[1] for entry in ENTRIES]
    assert numbers and len(set(numbers)) == len(numbers)


def test_the_test_of_a_mended_bug_leaves_the_known_ones():
    assert [test.name for test in defined_in("tests/known") if not is_marked(test)] == []
