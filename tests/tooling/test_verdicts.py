"""The record of runs vouches only for a commit that has passed as it is."""

import subprocess
import sys

import pytest

from runner.verdicts import recorded


@pytest.fixture
def tree(tmp_path):
    tree = tmp_path / "tree"
    subprocess.run(["git", "init", "-q", tree], check=True)
    commit(tree)
    return tree


def commit(tree):
    subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-q",
                    "--allow-empty", "-m", "a step"], cwd=tree, check=True)
    return True


def test_each_run_appends_its_commit_its_extent_and_its_outcome(tree, tmp_path):
    record = tmp_path / "runs/verdicts"
    head = subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=tree, text=True).strip()
    assert recorded(lambda: True, "gate", tree, record)
    assert not recorded(lambda: False, "all", tree, record)
    with pytest.raises(SystemExit):
        recorded(sys.exit, "gate", tree, record)
    assert record.read_text() == f"{head} gate passed\n{head} all failed\n{head} gate failed\n"


@pytest.mark.parametrize("was_changed, run", [
    (True, lambda tree: not (tree / "file").unlink()),
    (False, lambda tree: not (tree / "file").touch()),
    (False, commit),
], ids=["before", "meanwhile", "committed"])
def test_a_run_of_a_changed_tree_is_dirty(tree, tmp_path, was_changed, run):
    if was_changed:
        (tree / "file").touch()
    recorded(lambda: run(tree), "gate", tree, tmp_path / "verdicts")
    assert (tmp_path / "verdicts").read_text().endswith("-dirty gate passed\n")
