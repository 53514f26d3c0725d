"""Includes run one way, in the order of the table of layers in docs/architecture.md."""

import re

import pytest

from processes import ROOT

TABLE = (ROOT / "docs/architecture.md").read_text().partition("## Layers")[2]
LAYERS = re.findall(r"^\| `(\w+)` \|", TABLE, re.MULTILINE)
CORE = LAYERS[LAYERS.index("claim") : LAYERS.index("volume") + 1]


def includes(directory):
    """(file, header) for each of our own headers that the code under `directory` includes."""
    found = [
        (str(path.relative_to(ROOT)), header)
        for path in (ROOT / directory).rglob("*")
        if path.suffix in (".cc", ".h") and not re.search(r"_test|_fuzz|^test_", path.name)
        for header in re.findall(r'^#include "(.*)"', path.read_text(), re.MULTILINE)
    ]
    assert found, f"{directory} has no code"
    return found


def includes_beyond(directory, allowed):
    return [pair for pair in includes(directory) if not pair[1].startswith(tuple(allowed))]


def up_to(layer):
    return [f"{name}/" for name in LAYERS[: LAYERS.index(layer) + 1]]


def test_every_directory_of_src_is_a_layer():
    assert sorted(LAYERS) == sorted(path.name for path in (ROOT / "src").iterdir())


@pytest.mark.parametrize("layer", LAYERS)
def test_a_layer_includes_only_those_before_it(layer):
    assert not includes_beyond(f"src/{layer}", up_to(layer))


@pytest.mark.parametrize("layer", CORE)
def test_the_core_sees_only_the_interfaces_of_the_device_and_the_runtime(layer):
    of_the_world = ("device/", "base/event_loop.h", "base/file_descriptor.h")
    seen = {header for _, header in includes(f"src/{layer}") if header.startswith(of_the_world)}
    assert seen <= {"device/device.h", "device/hosts_key.h", "device/lasting_memory.h"}


def test_the_checker_shares_no_code_with_what_it_checks():
    assert not includes_beyond("src/check", ["base/", "device/device.h", "layout/", "check/"])


@pytest.mark.parametrize("part", ["model", "iscsi", "server"])
def test_the_simulated_array_shares_no_scsi_with_the_initiator(part):
    assert not includes_beyond(f"san/{part}", ["base/", "san/"])
