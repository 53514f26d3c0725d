"""How to find and run atsfs-sim, and which hooks the code that ships has."""

import json
import os
import re
import subprocess
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SIMULATED = "device layout claim cluster redo space lease map image locks names mend volume".split()
BROKEN_PROMISE = 3  # its exit code


def table_in(directory):
    """The files are read as one, so that a name in two of them is an error."""
    return tomllib.loads("".join(path.read_text() for path in sorted(directory.glob("*.toml"))))


MUTATIONS = table_in(ROOT / "tests/simulation/mutations")
RARE_PATHS = table_in(ROOT / "tests/simulation/rare_paths")


def program(build="build-hooks"):
    return ROOT / build / "bin/atsfs-sim"


def attempt(*arguments, build="build-hooks", without_guard=""):
    environment = os.environ | {"ATSFS_REMOVE_GUARD": without_guard}
    command = [program(build), *map(str, arguments)]
    return subprocess.run(command, env=environment, capture_output=True, text=True, errors="replace")


def run(*arguments, build="build-hooks"):
    """Its lines of JSON, if every promise was kept."""
    result = attempt(*arguments, build=build)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def hook_names(hook, layers=("",)):
    """The names given to guard() or reached() in these directories of src/."""
    pattern = re.compile(rf'\b{hook}\(\s*"(\w+)"')
    return {
        name
        for layer in layers
        for path in (ROOT / "src" / layer).rglob("*")
        if path.suffix in (".cc", ".h") and not re.search(r"_test|_fuzz|^hooks\.", path.name)
        for name in pattern.findall(path.read_text())
    }


def rare_paths_of(run_name):
    return {path for path, named in RARE_PATHS.items() if named == run_name}
