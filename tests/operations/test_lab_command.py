"""`./dev lab` cleans up whatever a script has done to its lab."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from lab_host import device_number
from mounted import run
from processes import ROOT, is_running, program, wait_until
from san import San


@pytest.fixture
def directory(tmp_path):
    yield tmp_path
    run(ROOT / "dev", "lab", "down", tmp_path)


def up(directory):
    run(ROOT / "dev", "lab", "up", ".", "--hosts", "2", "--size", "1G", cwd=directory)
    return json.loads((directory / "lab.json").read_text())


def pids_of(lab):
    return [lab["san_pid"], *(host["pid"] for host in lab["hosts"])]


def down(directory, lab):
    run(ROOT / "dev", "lab", "down", directory)
    assert not any(map(is_running, pids_of(lab)))
    assert str(directory) not in Path("/proc/mounts").read_text()


def test_down_after_an_interrupted_up_and_once_more(directory):
    lab = up(directory)
    (directory / "lab.json").unlink()
    assert "lab down" in run(ROOT / "dev", "lab", "up", directory, check=False).stderr
    down(directory, lab)
    down(directory, lab)


def test_down_in_a_stall_with_a_paused_host_and_one_started_by_hand(directory):
    lab = up(directory)
    (directory / "extra").mkdir()
    command = [program("atsfs"), "mount", lab["device"], "extra", "--host", "x", "--metrics", "off"]
    with subprocess.Popen(command, cwd=directory) as extra:
        try:
            wait_until(lambda: device_number(directory / "extra"), "the extra host to mount")
            os.kill(lab["hosts"][0]["pid"], signal.SIGSTOP)
            San.attach(lab["san"]).fault("stall", seconds=600)
            down(directory, lab)
            assert extra.poll() is not None
        finally:
            extra.terminate()


def test_up_where_a_lab_was_killed(directory):
    killed = pids_of(up(directory))
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, killed)), "the lab to die")
    lab = up(directory)
    (Path(lab["hosts"][0]["mount"]) / "hello").write_text("hello")
    down(directory, lab)


@pytest.mark.parametrize("how", [[], ["--kill"]])
def test_restart_keeps_open_files_and_updates_the_description(directory, how):
    before = up(directory)
    name, mount = (before["hosts"][1][key] for key in ("name", "mount"))
    with subprocess.Popen(["sh", "-c", "exec 7>file; echo open; read go; echo later >&7"], cwd=mount,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        run(ROOT / "dev", "lab", "restart", directory, name, *how)
        holder.communicate(b"go\n")
    assert holder.returncode == 0 and Path(mount, "file").read_text() == "later\n"
    lab = json.loads((directory / "lab.json").read_text())
    assert pids_of(lab)[:2] == pids_of(before)[:2] and not is_running(pids_of(before)[2])
    assert is_running(pids_of(lab)[2])
    down(directory, lab)
