"""Builds the programs that some tests need, and no others.

A test needs each program that its source names, in each build that its source names. Its source is
its file without the other tests, and whatever of this project that imports. So this errs on the side
of building too much.
"""

import ast
import functools
import re
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from processes import ROOT

DIRECTORY_OF_PRESET = {"release": "build", "hooks": "build-hooks", "asan": "build-asan", "tsan": "build-tsan"}
MODULES = [path for directory in ("tools", "tests") for path in (ROOT / directory).rglob("*.py")]
# Signs of a test whose programs are named elsewhere: it runs pytest or a script, or reads their names.
RUNS_OTHERS = re.compile(r"'pytest'|run\.py|gtest_|\bfuzz\b")
SLOW_BUILDS = re.compile(r"build-[at]san|older_programs")


@functools.cache
def imported_as(path: Path) -> str:
    """The name of its outermost package, or else its own."""
    return imported_as(path.parent) if (path.parent / "__init__.py").exists() else path.stem


def imported_by(module: ast.Module) -> Iterator[Path]:
    for node in ast.walk(module):
        if isinstance(node, ast.Import | ast.ImportFrom):
            names = [alias.name for alias in node.names] if isinstance(node, ast.Import) else [node.module or ""]
            packages = {name.partition(".")[0] for name in names}
            yield from (path for path in MODULES if imported_as(path) in packages)


def without_other_tests(module: ast.Module, test: str) -> ast.Module:
    """Keeps the tests that `test` calls, too."""
    tests = {node.name: node for node in module.body
             if isinstance(node, ast.FunctionDef) and node.name.startswith("test_")}
    if test not in tests:
        return module
    others = [node for name, node in tests.items() if name not in ast.unparse(tests[test])]
    return ast.Module([node for node in module.body if node not in others], [])


def source_of(name: str) -> str:
    """`name` is a file of tests, or one test as pytest names it."""
    file, _, test = name.partition("[")[0].partition("::")
    modules = {ROOT / file: without_other_tests(ast.parse((ROOT / file).read_text()), test)}
    unread = [*imported_by(modules[ROOT / file]), *(parent / "conftest.py" for parent in (ROOT / file).parents)]
    while unread:
        if (path := unread.pop()) not in modules and path in MODULES:
            modules[path] = ast.parse(path.read_text())
            unread += imported_by(modules[path])
    return "\n".join(map(ast.unparse, modules.values()))


def build(preset: str, *targets: str) -> None:
    if code := subprocess.run([ROOT / "dev", "build", preset, *targets]).returncode:
        raise SystemExit(code)


def programs_of(preset: str) -> list[str]:
    build(preset, "build.ninja")
    targets = subprocess.check_output(["ninja", "-t", "targets", "all"], cwd=ROOT / DIRECTORY_OF_PRESET[preset])
    return re.findall(r"^\w+/([\w-]+): \w+_EXECUTABLE_LINKER", targets.decode(), re.MULTILINE)


def presets_named_in(source: str) -> list[str]:
    return [preset for preset, directory in DIRECTORY_OF_PRESET.items() if directory in source]


@functools.cache
def needs_a_slow_build(test: str) -> bool:
    file = ROOT / test.partition("::")[0]
    return bool(SLOW_BUILDS.search(file.read_text()) and SLOW_BUILDS.search(source_of(test)))


def tests_named_by(argument: str) -> list[str]:
    """Nothing, if this argument of pytest's is no path under tests/. A directory names its files."""
    path = ROOT / argument.partition("::")[0]
    if not path.is_relative_to(ROOT / "tests"):
        return []
    if not path.is_dir() and path not in MODULES:
        raise SystemExit(f"{path} is neither a directory nor a file of tests")
    return list(map(str, path.rglob("test_*.py"))) if path.is_dir() else [argument]


def build_for(arguments: Sequence[str]) -> None:
    """`arguments` are pytest's. Everything is built unless the first of them names tests."""
    tests = [test for argument in arguments for test in tests_named_by(argument)]
    source = "\n".join(map(source_of, tests)) if tests_named_by(arguments[0]) else ""
    for preset in presets_named_in(source) or DIRECTORY_OF_PRESET:
        if not source or RUNS_OTHERS.search(source):
            build(preset)
        else:
            build(preset, *sorted(set(programs_of(preset)) & set(re.findall(r"[\w-]+", source))))
