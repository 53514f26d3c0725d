"""The checks can fail: without any one of the core's guards, the promise that it keeps is broken."""

import re
import subprocess

import pytest
from simulator import BROKEN_PROMISE, MUTATIONS, ROOT, attempt, hook_names, program

pytestmark = pytest.mark.compute


@pytest.mark.parametrize("guard", MUTATIONS)
def test_its_promise_is_broken_without(guard):
    """test_simulation.py shows the same runs green with the guard in place."""
    mutation = MUTATIONS[guard]
    result = attempt(*mutation["run"].split(), without_guard=guard)
    if "keeps" in mutation:
        assert result.returncode == BROKEN_PROMISE, result.stderr
        assert result.stderr.startswith(f"broken {mutation['keeps']} in "), result.stderr
    else:
        assert result.returncode != 0 and mutation["says"] in result.stderr, result.stderr


def test_every_mutation_names_a_promise_or_says_why_not():
    promises = re.findall(r"^\*\*(P\d+)\.", (ROOT / "docs/reference.md").read_text(), re.MULTILINE)
    for guard, mutation in MUTATIONS.items():
        assert isinstance(mutation, dict) and all(mutation.values()), guard
        assert mutation.keys() in ({"keeps", "run"}, {"says", "why", "run"}), guard
        assert mutation.get("keeps", promises[0]) in promises, guard


def test_every_guard_is_removed_by_some_test():
    tests = [*ROOT.glob("src/**/*_test.cc"), *ROOT.glob("tests/**/*.py"), *ROOT.glob("tests/**/*.cc")]
    text = "".join(path.read_text() for path in tests)
    guards = hook_names("guard")
    assert {name for name in guards - MUTATIONS.keys() if f'"{name}"' not in text} == set()
    assert MUTATIONS.keys() <= guards


def test_the_release_build_has_no_hooks():
    def has_hooks(path):
        symbols = subprocess.run(["nm", "-C", path], capture_output=True, text=True, check=True)
        by_symbol = "atsfs::guard(" in symbols.stdout or "atsfs::reached(" in symbols.stdout
        return by_symbol or b"ATSFS_REMOVE_GUARD" in path.read_bytes()

    assert has_hooks(program("build-hooks"))
    assert not has_hooks(ROOT / "build/bin/atsfs")
    assert attempt("scenario", "a_restored_path_does_not_register_again", build="build",
                   without_guard="device_fence").returncode == 0
