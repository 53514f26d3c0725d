"""What the documents point to exists.

A journal entry describes the day on which it was written, so only its links are held to the present.
"""

import re

import pytest

from processes import ROOT

CODE = [
    path
    for directory in ("src", "san", "spec", "tests", "tools", "bench", "packaging")
    for path in (ROOT / directory).rglob("*")
    if path.is_file() and "__pycache__" not in path.parts
]
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))
CURRENT = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"),
                  *(path for path in CODE if path.suffix == ".md")])


def name_of(document):
    return str(document.relative_to(ROOT))


def links(document):
    """(file, heading) for each link within the project."""
    for target in re.findall(r"\]\((?!https?:)([^)\s]+)\)", document.read_text()):
        file, _, heading = target.partition("#")
        yield (document.parent / file).resolve() if file else document, heading


def headings(document):
    titles = re.findall(r"^#+ (.*)", document.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles]


@pytest.mark.parametrize("document", CURRENT + JOURNAL, ids=name_of)
def test_links_lead_somewhere(document):
    for file, heading in links(document):
        assert file.exists()
        assert not heading or heading in headings(file)


def test_the_journals_index_lists_every_entry():
    """It leads to the folder of bugs, whose files' names are their own index."""
    index = ROOT / "journal/README.md"
    bugs = set(ROOT.glob("journal/bugs/*.md")) - {ROOT / "journal/bugs/README.md"}
    assert set(JOURNAL) - bugs - {index} - {file for file, _ in links(index)} == set()


def test_the_files_and_tests_that_are_named_exist():
    files = "\n".join(f"/{name_of(path)}" for path in CODE + JOURNAL + CURRENT)
    tests = "".join(path.read_text() for path in CODE if path.match("test_*.py"))

    def is_stale(word):
        if re.fullmatch(r"(src|san|spec|tests|tools|bench|packaging|journal)/[\w/.]*|\w+\.(cc|h|py)", word):
            return f"/{word}" not in files
        return re.fullmatch(r"test_\w+", word) and f"def {word}(" not in tests

    assert is_stale("src/gone.cc") and is_stale("gone.h") and is_stale("test_that_is_gone")
    assert [
        (name_of(document), word)
        for document in CURRENT
        for word in re.findall(r"`([^`\s]+)`", document.read_text())
        if is_stale(word)
    ] == []
