"""The benchmark runs, and fills in its table. No speed is asserted."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.campaign

BENCH = Path(__file__).resolve().parents[2] / "bench"


def run_benchmark(*arguments):
    command = [sys.executable, BENCH / "run.py", *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize(
    "scenarios",
    [
        "storm,storm-99,storm-unready,storm-short,storm-failing,round-trips,growth",
        "fleet-trim,mass-delete,send,backup-night,backup-to-volume,small-writes",
        "storm-snapshots,many-snapshots,night,volume-fills",
        "deletion,large-week,clone-streams",
        "storm-clones,clone,many-clones,clone-reads",
        "one-image,pinned,sequential,trim,slow-zeroing,capped-zeroing",
        "time-spent,database,idle-guests",
        "host,storm-cold,storm-volatile,checkpoints",
        # It offers half of the rate that it has just reached, so its share of the cores must not change.
        pytest.param("storm-busy,storm", marks=pytest.mark.alone),
        "neighbours,footprint,slow-fsync,heartbeat,silent-path --subjects atsfs",
        "few-keys,many-deaths,power-cut,controller,restart-all",
        "bad-week",
        "harder-target --latencies 1ms",
        "floods,all-chores,weights,lone-guest,boot-storm,mount-storm --latencies 1ms",
        "fleet,failures,handoff,restart,mount",
        "storm,storm-failing,one-image --front-ends file",
    ],
)
def test_quick_run_fills_in_the_table(scenarios, tmp_path):
    scenarios, *options = scenarios.split()
    options = ["--front-ends", "fuse,vhost", "--latencies", "200us", *options]  # the last one counts
    run_benchmark(scenarios, *options, "--quick", "--output", tmp_path)
    figures = json.loads((tmp_path / "figures.json").read_text())
    assert {title.split()[0] for title in figures} == set(scenarios.split(","))
    for title, by_subject in figures.items():
        assert "missed" not in by_subject["atsfs"], title
        assert f" {title.split(' ', 1)[1]} " in (tmp_path / "table.md").read_text()
    assert list(tmp_path.glob("*.png"))


def test_quick_run_with_the_reserve(tmp_path, monkeypatch):
    monkeypatch.delenv("ATSFS_ZERO_AHEAD")
    scenarios = "first-use,while-filling,storm-refill"
    table = run_benchmark(scenarios, "--quick", "--latencies", "200us", "--output", tmp_path)
    for row in ("mkfs of 2 TiB", "Past it:", "Beside the filler, p99", "to refill the reserve"):
        assert row in table


def test_benchmarks_that_take_turns_give_one_report(tmp_path):
    command = [sys.executable, BENCH / "release.py", "space", "--quick", "--output", tmp_path]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    figures = json.loads((tmp_path / "space.json").read_text())
    assert {title.split()[0] for title in figures} == {"fleet-trim", "mass-delete", "volume-fills"}
    assert all(len(by_subject["atsfs"]["p99_ms"]) == 1 for by_subject in figures.values())
    assert all(title in printed for title in figures)


def test_a_disturbed_round_is_pointed_out_and_still_counts(tmp_path):
    for name, p99, stolen in (("calm", 1, 0), ("robbed", 9, 4.5)):
        ours = {"p99_ms": [p99], "stolen_percent": [stolen]}
        figures = {"storm vhost 1ms": {"atsfs": ours, "thick": {"p99_ms": [1]}}}
        (tmp_path / name).write_text(json.dumps(figures))
    table = run_benchmark("--redraw", tmp_path / "calm", tmp_path / "robbed", "--output", tmp_path)
    assert "5 (9) of thick" in table
    assert "stolen_percent is over 0.5 in round 2 (4.5)" in table


@pytest.mark.parametrize(
    "ours, verdict",
    [([1, 1, 0.99], "met"), ([1, 1, 1.01], "met at the median"), ([1, 1.01, float("inf")], "MISSED")],
)
def test_verdict_on_the_number(ours, verdict, tmp_path):
    figures = {"storm fuse 1ms": {"atsfs": {"p99_ms": ours}, "thick": {"p99_ms": [1, 1, 1]}}}
    (tmp_path / "given.json").write_text(json.dumps(figures))
    table = run_benchmark("--redraw", tmp_path / "given.json", "--output", tmp_path)
    assert verdict in [cell.strip() for cell in table.splitlines()[2].split("|")]
