"""Each row of docs/array-freedoms.md is covered, and by something that exists.

A fault or quirk is named as in the SAN's code (lose_reply); Python may spell it lose-reply.
"""

import re

import pytest

from processes import ROOT

KINDS = "wire fault|wire quirk|fault|quirk|check|test"


def text_of(*patterns):
    return "".join(path.read_text() for pattern in patterns for path in sorted(ROOT.glob(pattern)))


SAN = text_of("san/model/*.h", "san/iscsi/*.h")
SIMULATED_MIX = text_of("tests/simulation/faults/nemesis*.cc", "tests/simulation/seeded_run.cc")
HISTORIES_MIX = text_of(
    *(f"tests/history/faults/{name}.py" for name in ("nemesis", "schedule", "array_profiles"))
)
QUALIFY = text_of("src/qualify/qualify.cc")
TESTS = text_of("src/**/*_test.cc", "san/**/*_test.cc", "tests/**/*.cc", "tests/**/test_*.py")


# What atsfs-san's command line calls them, where that is more than a change of spelling.
ON_THE_COMMAND_LINE = {
    "hold_in_fabric": "stall_fabric",
    "hold_inside": "stall_array",
    "force_unit_access": "fua",
}


def has_word(text, name):
    return re.search(rf"\b(no[-_])?{re.escape(name).replace('_', '[-_]')}\b", text)


def complaint(kind, name):
    if kind == "check":
        return None if f'{{"{name}",' in QUALIFY else "qualify has no such check"
    if kind == "test":
        suite, _, case = name.rpartition(".")
        found = (
            re.search(rf"TEST\w*\({suite},\s+{case}\)", TESTS)
            if suite
            else re.search(rf"(def |SCENARIO\(\s*){name}\b", TESTS)
        )
        return None if found else "there is no such test, unit test (Suite.Name) or scenario"
    if not has_word(SAN, name):
        return "the SAN does not have it"
    if not has_word(HISTORIES_MIX, ON_THE_COMMAND_LINE.get(name, name)):
        return "it is not in the histories' mix"
    if not kind.startswith("wire") and not has_word(SIMULATED_MIX, name):
        return "it is not in the simulation's mix"
    return None


def complaints(cell):
    named = re.findall(rf"({KINDS}) `([^`]+)`", cell)
    if len(named) != cell.count("`") // 2:
        yield f"each name needs one of these before it: {KINDS}"
    if "assumption" not in cell and all(kind == "test" for kind, _ in named):
        yield "it needs a fault, a quirk, a check or an assumption"
    yield from (f"{name}: {why}" for kind, name in named if (why := complaint(kind, name)))


def test_every_freedom_is_covered():
    tables = (ROOT / "docs/array-freedoms.md").read_text().split("\n## ", 1)[1]
    rows = [line.strip("| ").split(" | ") for line in tables.splitlines() if line.startswith("| ")]
    rows = [row for row in rows if row[0] != "A target may"]
    assert rows and all(len(row) == 3 for row in rows)
    assert [(row[0], why) for row in rows for why in complaints(row[2])] == []


@pytest.mark.parametrize(
    "cell",
    [
        "nothing",
        "`lose_reply`",
        "fault `melts`",
        "quirk `cache_bytes`",  # the SAN has it, but no mix does
        "check `the weather`",
        "test `test_every_freedom_is_covered`",
        "assumption, test `Gone.Missing`",
        "assumption, test `gone`",
    ],
)
def test_a_row_that_is_not_covered_is_noticed(cell):
    assert list(complaints(cell))
