"""A file is linted again whenever anything has changed that the lint could see."""

from pathlib import Path

import pytest

from lint_cache import SETTINGS, LintCache

SOURCES = {"src/a/main.cc": '#include "b/near.h"\n', "src/b/near.h": '#include "far.h"\n',
           "src/b/far.h": '#include "b/near.h"\n', "src/c/unrelated.h": ""}


@pytest.mark.parametrize("changed", [*SOURCES, *SETTINGS])
def test_a_pass_lasts_until_something_changes_that_it_rests_on(tmp_path, changed):
    def receipt():
        return LintCache(map(Path, SOURCES), tmp_path, tmp_path / "cache").receipt_of(Path("src/a/main.cc"))

    for name, text in (SOURCES | dict.fromkeys(SETTINGS, "")).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    before = receipt()
    with open(tmp_path / changed, "a") as file:
        file.write("\n")
    assert (receipt() == before) == (changed == "src/c/unrelated.h")
