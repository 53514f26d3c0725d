"""`./dev demo` runs to its end or to Ctrl-C, and leaves nothing behind."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from mounted import run
from processes import ROOT, wait_until

DEMO = [ROOT / "dev", "demo"]


def processes_that_name(directory):
    found = []
    for arguments in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            found += [arguments] * (directory.encode() in arguments.read_bytes())
    return found


def require_nothing_left(output):
    directory = re.search(r"mounted on (\S+)/h\*", output)[1]
    assert not Path(directory).exists() and directory not in Path("/proc/mounts").read_text()
    wait_until(lambda: not processes_that_name(directory), "the daemons' helpers to end")


def test_a_vm_boots_migrates_and_outlives_a_stall():
    done = run(*DEMO, timeout=800)
    build, blank, *_ = done.stdout.splitlines()
    assert build.endswith("done.") and not blank and not done.stderr
    assert re.findall(r"The VM runs on (\w+)", done.stdout) == ["h0", "h1", "h1"]
    for words in ("resumed", "every block is right", "Done, and cleaned up"):
        assert words in done.stdout
    require_nothing_left(done.stdout)


def test_ctrl_c_under_a_running_vm_ends_it_cleanly():
    with subprocess.Popen(DEMO, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                          start_new_session=True) as demo:
        output = ""
        for line in demo.stdout:
            output += line
            if line.startswith("4."):
                os.killpg(demo.pid, signal.SIGINT)
    assert demo.returncode == 130 and output.endswith("Interrupted, and cleaned up.\n"), output
    assert "Traceback" not in output
    require_nothing_left(output)
