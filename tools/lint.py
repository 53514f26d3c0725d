"""`./dev lint [--quick] [FILE...]`: checks the style of the files named, or of the whole tree.

All C++ must be formatted. Files that OLDER_FILES does not list must also pass clang-tidy, flake8,
perlcritic or shellcheck, and mypy if they are Python and not tests. With --quick, clang-tidy passes
over a file that has passed before, even if its headers have changed since.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lint_cache import LintCache
from processes import ROOT

OLDER_FILES = ROOT / "tools/older_files.txt"  # It only ever gets shorter.
LANGUAGE_OF_SUFFIX = {".cc": "c++", ".h": "c++", ".pl": "perl", ".pm": "perl", ".py": "python", ".sh": "shell"}
LANGUAGE_OF_INTERPRETER = {b"python3": "python", b"bash": "shell", b"sh": "shell"}

Command = list[str | Path]


def files_from_git(*arguments: str) -> set[Path]:
    listed = subprocess.check_output(["git", *arguments, "-z"], cwd=ROOT, text=True)
    return {Path(name) for name in listed.split("\0") if (ROOT / name).is_file()}


def language_of(file: Path) -> str | None:
    if file.suffix in LANGUAGE_OF_SUFFIX:
        return LANGUAGE_OF_SUFFIX[file.suffix]
    with open(ROOT / file, "rb") as content:
        first_line = content.readline(100)
    words = first_line.replace(b"/", b" ").split() if first_line.startswith(b"#!") else []
    return next(filter(None, map(LANGUAGE_OF_INTERPRETER.get, words)), None)


def checks_of_new_file(file: Path) -> Iterator[Command]:
    match language_of(file):
        case "c++":
            # A new header is checked as a file of its own, so that older headers stay unchecked.
            yield ["clang-tidy-19", "-p", "build", "--quiet", "--header-filter=^$", "--extra-arg=-w", file]
        case "python":
            yield [sys.executable, "-m", "flake8", file]
            if file.parts[0] != "tests":
                yield [sys.executable, "-m", "mypy", file]
        case "perl":
            yield ["perlcritic", "--quiet", "--profile", "packaging/proxmox/perlcriticrc", file]
        case "shell":
            yield ["shellcheck", file]


def checks(files: set[Path], new_files: set[Path]) -> Iterator[Command]:
    if sources := sorted(file for file in files if language_of(file) == "c++"):
        yield ["clang-format-19", "--dry-run", "--Werror", *sources]
    for file in sorted(files & new_files):
        yield from checks_of_new_file(file)


def passes(check: Command, cache: LintCache, is_quick: bool) -> bool:
    file = Path(check[-1]) if check[0] == "clang-tidy-19" else None
    if file and cache.receipt_of(file, with_headers=not is_quick).exists():
        return True
    done = subprocess.run(check, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        print(done.stdout, end="", flush=True)
    elif file:
        cache.receipt_of(file).touch()
        cache.receipt_of(file, with_headers=False).touch()
    return done.returncode == 0


def chosen(names: list[str], files: set[Path]) -> set[Path]:
    """The files that `names` stand for. A directory stands for all that it holds."""
    found: set[Path] = set()
    for name in names:
        path = Path(name).resolve()
        if not (within := {file for file in files if (ROOT / file).is_relative_to(path)}):
            sys.exit(f"lint: {name} is not a file or directory of this project")
        found |= within
    return found


def main(arguments: list[str]) -> int:
    is_quick, names = "--quick" in arguments, [name for name in arguments if name != "--quick"]
    every_file = files_from_git("ls-files", "--cached", "--others", "--exclude-standard")
    files, cache = chosen(names or [str(ROOT)], every_file), LintCache(every_file)
    new_files = every_file - set(map(Path, OLDER_FILES.read_text().splitlines()))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda check: passes(check, cache, is_quick), checks(files, new_files)))
    print(f"lint: {results.count(False)} of {len(results)} checks found faults")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
