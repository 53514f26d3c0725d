"""The record of whole runs: a line for each, with its commit, its extent and its outcome."""

import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Literal

Extent = Literal["gate", "all"]


def state_of(tree: Path) -> tuple[str, bool]:
    """Its commit, and whether it has changes."""
    def git(*arguments: str) -> str:
        return subprocess.check_output(["git", *arguments], cwd=tree, text=True).strip()

    return git("rev-parse", "HEAD"), bool(git("status", "--porcelain"))


def recorded(run: Callable[[], bool], extent: Extent, tree: Path, record: Path) -> bool:
    """A run that breaks off has failed. One under which the tree changes vouches for no commit."""
    commit, _ = before = state_of(tree)
    has_passed = False
    try:
        has_passed = run()
    finally:
        is_clean = before == state_of(tree) == (commit, False)
        record.parent.mkdir(parents=True, exist_ok=True)
        with record.open("a") as lines:
            print(commit + ("" if is_clean else "-dirty"), extent, "passed" if has_passed else "failed", file=lines)
    return has_passed
