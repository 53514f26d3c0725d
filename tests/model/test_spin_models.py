"""Checks each model in spec/ exhaustively, then once more without each of its guards."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.compute

SPEC = Path(__file__).resolve().parents[2] / "spec"
MODELS = sorted(path.stem for path in SPEC.glob("*.pml"))

# Two guards against the same thing. Each is enough alone, so it takes the loss of both to fail.
BACKED_UP = {
    "takeover": [("advance_tail_before_release", "replay_checks_tenure")],
}
# Not needed for safety in the model, which spec/README.md explains. The test shows that too.
NOT_NEEDED = {"paths": ["only_probe_a_used_path"]}


def guards_of(model):
    return sorted(set(re.findall(r"GUARD\((\w+)\)", (SPEC / f"{model}.pml").read_text())))


def removals():
    """Yields (model, guards to remove, whether the model must still hold)."""
    for model in MODELS:
        pairs = BACKED_UP.get(model, [])
        spare = [guard for pair in pairs for guard in pair] + NOT_NEEDED.get(model, [])
        yield model, (), True
        yield from ((model, (guard,), guard in spare) for guard in guards_of(model))
        yield from ((model, pair, False) for pair in pairs)


def verify(model, without, directory):
    shutil.copytree(SPEC, directory, dirs_exist_ok=True)
    defines = [f"-DWITHOUT_{guard}" for guard in without]
    steps = [
        ["spin", *defines, "-a", f"{model}.pml"],
        ["gcc", "-O1", "-w", "-DSAFETY", "-DNOFAIR", "-DMEMLIM=4000", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-m100000", "-w23"],  # -E: a host may stop anywhere
    ]
    for step in steps:
        done = subprocess.run(step, cwd=directory, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize(
    "model, without, holds",
    [pytest.param(*case, id="-without-".join([case[0], *case[1]])) for case in removals()],
)
def test_model(model, without, holds, tmp_path):
    output = verify(model, without, tmp_path)
    if holds:
        assert "errors: 0" in output, output
        assert "Search not completed" not in output and "too small" not in output, output
    else:
        assert re.search(r"assertion violated (?!- invalid array index)", output), output
