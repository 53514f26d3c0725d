"""A request on a socket has a budget of system calls and of sleeps, in its worker and its ring proxy together."""

import contextlib
import os
import re
import struct
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from command_counts import JUDGED, LATENCY_MS, REPEATS, Meter
from front_end import READ, SET_VRING_CALL, WRITE, FrontEnd

from mounted import GiB, KiB, MiB
from processes import wait_until

PAGE, BATCH = 4 * KiB, 32


class Cost(NamedTuple):
    calls: int  # the sleeps too
    sleeps: int


# Each of the two sleeps once before the request, and once while the array has it.
BUDGETS = {
    "read": Cost(calls=9, sleeps=4),
    "overwrite": Cost(9, 4),
    "first write": Cost(9, 4),
    "batch of reads": Cost(24, 8),
}


def worker_of(host):
    for thread in Path(f"/proc/{host.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # some threads are brief
            if (thread / "comm").read_text() == "worker 1\n":
                return int(thread.name)
    raise AssertionError("it has no worker")


@contextlib.contextmanager
def traced(threads, output):
    """The calls that begin meanwhile, each with its time. The list is filled at the end."""
    calls = []
    with subprocess.Popen(["strace", "-qttt", "-o", output, *(f"-p{each}" for each in threads)]) as tracer:
        try:
            for thread in threads:
                status = Path(f"/proc/{thread}/status")
                wait_until(lambda status=status: f"TracerPid:\t{tracer.pid}\n" in status.read_text(), "strace")
            yield calls
        finally:
            tracer.terminate()
    # A call is cut in two if the other thread makes one meanwhile.
    unfinished = {}
    for thread, moment, text in re.findall(r"^(\d+) +([\d.]+) (.*)$", output.read_text(), re.MULTILINE):
        if text.startswith("<..."):
            unfinished.pop(thread)[1] += text
        else:
            calls.append([float(moment), text])
            unfinished[thread] = calls[-1]


def cost_of(calls):
    sleeps = [text for text in calls if text.startswith("epoll_wait") and not re.search(r", 0\) += ", text)]
    return Cost(len(calls), len(sleeps))


def test_requests_on_a_socket_keep_their_budgets_of_system_calls(cast, tmp_path):
    meter = Meter(cast, "protected", ["--workers=1"])
    image, socket = meter.host.mount / "image", meter.host.directory / "export"
    image.touch()
    os.truncate(image, GiB)
    meter.lab.atsfs("export", image, "--socket", socket)
    disk = FrontEnd(str(socket))
    with open(os.eventfd(0), "rb") as call:
        disk.send(SET_VRING_CALL, struct.pack("Q", 0), [call.fileno()])
    assert disk.is_heard() and disk.writes(b"x")
    for _ in range(4):  # so that the stage has grown
        assert disk.succeeds(READ, length=PAGE, copies=BATCH)

    requests = {
        "first write": lambda offset: disk.succeeds(WRITE, length=PAGE, offset=offset),
        "overwrite": lambda offset: disk.succeeds(WRITE, length=PAGE, offset=offset),
        "read": lambda offset: disk.succeeds(READ, length=PAGE, offset=offset),
        "batch of reads": lambda offset: disk.succeeds(READ, length=PAGE, offset=offset, copies=BATCH),
    }
    spans = {kind: [] for kind in requests}
    with traced([worker_of(meter.host), *meter.host.children("atsfs-rings")], tmp_path / "trace") as calls:
        for offset in range(MiB, (REPEATS + 1) * MiB, MiB):
            for kind, request in requests.items():
                began = time.time()
                assert request(offset)
                time.sleep(3 * LATENCY_MS / 1000)  # for the calls that follow the answer
                spans[kind].append((began, time.time()))

    beyond_budget = {}
    for kind, budget in BUDGETS.items():
        made = [[text for moment, text in calls if began <= moment < ended] for began, ended in spans[kind]]
        judged = sorted(made, key=cost_of)[JUDGED]
        cost = cost_of(judged)
        assert any(text.startswith("send") for text in judged), "the worker has not served it"
        if cost.calls > budget.calls or cost.sleeps > budget.sleeps:
            beyond_budget[kind] = cost, [text.partition("(")[0] for text in judged]
    assert beyond_budget == {}
