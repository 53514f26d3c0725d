"""How the tests of this directory find and run atsfs-sim."""

import json
import os
import re
import subprocess

from campaign import ROOT

BROKEN_PROMISE = 3  # its exit code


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


def shipping_sources():
    sources = (path for path in (ROOT / "src").rglob("*") if path.suffix in (".cc", ".h"))
    return [path for path in sources if not re.search(r"_test|_fuzz|^hooks\.", path.name)]


def hook_names(hook):
    """The names given to guard() or reached() in the code that ships."""
    pattern = re.compile(rf'\b{hook}\(\s*"(\w+)"')
    return {name for path in shipping_sources() for name in pattern.findall(path.read_text())}
