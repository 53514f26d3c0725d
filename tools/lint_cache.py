"""Remembers which C++ files have passed clang-tidy, which takes ten seconds for each.

A pass is filed under a hash of all that it depends on: the file, the project's headers that it can
reach, the checks, the compiler's options and clang-tidy itself.
"""

import functools
import hashlib
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from fetch_cache import CACHE
from processes import ROOT

SETTINGS = (".clang-tidy", "CMakeLists.txt", "CMakePresets.json", "tools/lint.py")


@functools.cache
def names_included_by(text: bytes) -> list[str]:
    return [name.decode() for name in re.findall(rb'^\s*#\s*include\s+"(.+?)"', text, re.MULTILINE)]


class LintCache:
    """`files` are all of the project's, relative to `root`."""

    def __init__(self, files: Iterable[Path], root: Path = ROOT, directory: Path = CACHE / "lint") -> None:
        self._directory = directory
        self._texts = {file: (root / file).read_bytes() for file in files if file.suffix in (".cc", ".h")}
        self._ending_in: dict[str, list[Path]] = defaultdict(list)
        for file in self._texts:
            for start in range(len(file.parts)):
                self._ending_in["/".join(file.parts[start:])].append(file)
        self._settings = subprocess.check_output(["clang-tidy-19", "--version"]) + b"".join(
            (root / name).read_bytes() for name in SETTINGS)
        directory.mkdir(parents=True, exist_ok=True)

    def receipt_of(self, file: Path, with_headers: bool = True) -> Path:
        """It exists if the file has passed as it now is: beside these headers, or else beside any."""
        digest = hashlib.sha256(self._settings + bytes(file))
        for reached in sorted(self._reached_from(file) if with_headers else [file]):
            digest.update(bytes(reached) + hashlib.sha256(self._texts[reached]).digest())
        return self._directory / digest.hexdigest()

    def _reached_from(self, file: Path) -> set[Path]:
        """An include stands for every file whose path ends so, since the search path is not known here."""
        reached, unread = set(), [file]
        while unread:
            if (next_file := unread.pop()) not in reached:
                reached.add(next_file)
                for name in names_included_by(self._texts[next_file]):
                    unread += self._ending_in.get(name.rpartition("../")[2], [])
        return reached
