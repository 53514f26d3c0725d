"""Workers' sessions on arrays that have few to give. src/device/worker_sessions_test.cc has the rules."""

import contextlib
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import program, wait_until

EAGER = ["--workers", "4", "--eager-workers"]
NAME = "iqn.2027-01.com.example:busy"


@contextlib.contextmanager
def busy_guests(lab, host, count=4):
    """They read and overwrite until the block ends, and every answer is checked."""
    images = []
    for number in range(count):
        image, socket = host.mount / f"{number}.raw", lab.directory / f"{number}.sock"
        with image.open("wb") as file:
            file.truncate(2**30)
        host.call("export", inode=image.stat().st_ino, image=str(image), socket=str(socket),
                  read_only=False, wait_nanoseconds=60 * 10**9)
        images.append({"address": str(socket), "id": number + 1, "working_blocks": 2,
                       "pages_per_working_block": 16})
    stream = {"images": list(range(count)), "depth": 4, "reads": 1, "overwrites": 1}
    with subprocess.Popen([program("atsfs-load")], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as load, ThreadPoolExecutor() as pool:

        def step(plan):
            print(json.dumps(plan), file=load.stdin, flush=True)
            return json.loads(load.stdout.readline())

        def keep_busy():
            while not done.is_set():
                now = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
                ran = step({"start_ns": now, "seconds": 0.5, "seed": now % 2**31,
                            "streams": {"mix": stream}})
                assert ran["mix"]["error"] == ""

        assert step({"front_end": "vhost", "images": images})["error"] == ""
        done = threading.Event()
        running = pool.submit(keep_busy)
        try:
            yield
        finally:
            done.set()
        running.result()
        assert step({"verify": True})["error"] == ""


def keys_of(lab, host):
    return [key for key in lab.san.status()["registrations"] if key["host"] == host.name]


# Room for six hosts and for `status`.
@pytest.mark.parametrize("limit", [{"max_registrations": 7}, {"max_sessions": 7}], ids=str)
def test_every_host_mounts_beside_a_busy_one(make_lab, limit):
    lab = make_lab(hosts=1, cache="protected", mount_options=EAGER, san_options=limit)
    busy = lab.hosts[0]
    with busy_guests(lab, busy):
        wait_until(lambda: busy.counters()["worker_sessions"] == 4, "all workers have sessions")
        for host in [lab.add_host(wait=False) for _ in range(5)]:
            host.wait_until_mounted()
        status = lab.atsfs("status", busy.mount).stdout
        assert "refused one" in status and "no place is left for a host that joins" in status
        assert busy.counters()["refused_workers"] > 0
    assert busy.counters()["fences"] == 0
    assert busy.log_text().count("fewer workers can be used") == 1
    lab.stop_hosts()
    lab.check()


def test_a_quiet_hosts_workers_have_no_sessions(make_lab, monkeypatch):
    monkeypatch.delenv("ATSFS_EAGER_WORKERS", raising=False)
    lab = make_lab(hosts=1, mount_options=["--workers", "4"], san_options={"portals": 2})
    host = lab.hosts[0]
    assert [worker["session"] for worker in host.state()["workers"]] == ["idle"] * 4
    assert len(keys_of(lab, host)) == 2


def test_workers_take_the_portals_in_turn_and_leave_no_key(make_lab, tmp_path):
    config = tmp_path / "atsfs.toml"
    config.write_text("workers = 4\neager-workers = true\n")
    lab = make_lab(hosts=1, mount_options=["--config", config], san_options={"portals": 2})
    host = lab.hosts[0]
    with busy_guests(lab, host):
        wait_until(lambda: host.counters()["worker_sessions"] == 4, "all workers have sessions")
    portals = [key["portal"] for key in keys_of(lab, host) if ":spare" not in key["initiator"]]
    assert sorted(portals) == [1, 1, 1, 2, 2, 2]
    lab.stop_hosts()
    assert len(keys_of(lab, host)) == 2


def test_a_name_that_is_not_admitted_costs_only_its_worker(make_lab):
    names = [NAME, f"{NAME}:observer", f"{NAME}:spare", f"{NAME}:path2", f"{NAME}:path4"]
    named = ["--initiator-name", NAME]
    lab = make_lab(hosts=1, format_options=named, mount_options=[*EAGER, *named],
                   san_options={"arguments": [f"--admit={name}" for name in names]})
    host = lab.hosts[0]

    def sessions():
        return [worker["session"] for worker in host.state()["workers"]]

    with busy_guests(lab, host):
        wait_until(lambda: sessions() == ["open", "refused"] * 2, "two workers have sessions")
    assert "not allowed in" in host.state()["workers"][1]["problem"]
    assert host.counters()["fences"] == 0
