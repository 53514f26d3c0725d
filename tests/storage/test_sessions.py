"""A host's fixed number of sessions. src/device/extra_sessions_test.cc has the rules."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Host
from processes import program, wait_until
from san import San
from storage_support import atsfs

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


def sessions_of(host):
    return [path["sessions"] for path in host.state()["paths"]]


@pytest.mark.parametrize("limit", [{"max_registrations": 7}, {"max_sessions": 7}], ids=str)
def test_an_array_that_is_short_of_room_says_what_to_lower(make_lab, limit):
    lab = make_lab(hosts=1, san_options=limit)
    leaver, squeezed = lab.add_host(options=["--sessions", "2"]), lab.add_host()
    assert sessions_of(squeezed) == [1] and squeezed.counters()["refused_sessions"] == 3
    with pytest.raises(RuntimeError, match="short of room.*lower --sessions"):
        lab.add_host()
    leaver.stop()
    status = lab.atsfs("status", squeezed.mount, check=False).stdout
    assert "short of room" in status and "lower --sessions" in status
    (squeezed.mount / "file").write_text("served")


def test_sessions_take_the_portals_in_turn_and_leave_one_key(make_lab, tmp_path):
    config = tmp_path / "atsfs.toml"
    config.write_text("sessions = 6\n")
    lab = make_lab(hosts=2, mount_options=["--config", config], san_options={"portals": 2})
    assert sorted(key["portal"] for key in keys_of(lab, lab.hosts[0])) == [1, 1, 1, 2, 2, 2]
    lab.stop_hosts()
    lab.check()
    lab.atsfs("evict", lab.url, "h0", check=False)
    lab.atsfs("status", lab.url)
    assert len(lab.san.status()["registrations"]) == 1


@pytest.mark.parametrize("portals, sessions", [(1, 1), (4, 4), (2, 1)])
def test_a_paths_own_session_carries_a_worker(make_lab, portals, sessions):
    lab = make_lab(hosts=1, cache="protected", mount_options=EAGER, sessions=sessions,
                   san_options={"portals": portals})
    host = lab.hosts[0]
    assert sessions_of(host) == [1] * portals
    assert host.counters()["worker_sessions"] == 4
    keys = lab.san.status()["registrations"]
    with busy_guests(lab, host):
        wait_until(lambda: host.call("activity")["requests_on_workers"] > 2000, "workers serve")
    assert [key for key in keys if key["host"] == host.name] == keys_of(lab, host)
    assert host.counters()["fences"] == 0


@pytest.mark.parametrize("strangers", ["refuse", "hang-up", "no-lun"])
def test_one_initiator_name_does_for_everything(make_lab, strangers):
    named = ["--initiator-name", NAME]
    lab = make_lab(hosts=0, san_options={
        "portals": 2, "arguments": [f"--admit={NAME}", f"--strangers={strangers}"]},
        format_options=named, mount_options=[*EAGER, *named])
    lab.atsfs("format", lab.url, "--force", *named)
    host = lab.add_host()
    wait_until(lambda: sessions_of(host) == [2, 2], "every session")
    with busy_guests(lab, host):
        wait_until(lambda: host.call("activity")["requests_on_workers"] > 100, "workers serve")
        lab.atsfs("status", host.mount)
        lab.atsfs("check", lab.url, *named)
    assert sessions_of(host) == [2, 2] and host.counters()["fences"] == 0


@pytest.mark.parametrize("reservations", ["name", "initiator"])
def test_an_array_that_needs_a_name_each_says_so(tmp_path, reservations):
    with San(tmp_path, size="16G", reservations=reservations, arguments=[f"--admit={NAME}"]) as san:
        result = atsfs("format", san.url, "--initiator-name", NAME)
        assert result.returncode == 1 and "NAME:observer" in result.stderr
        assert san.status()["registrations"] == []


def test_a_portal_is_added_while_mounted(make_lab, tmp_path):
    lab = make_lab(hosts=0, san_options={"portals": 2})
    first, second = lab.san.urls
    with contextlib.ExitStack() as cleanup:
        host = Host("h0", first, tmp_path / "h0", [])
        cleanup.callback(host.remove)
        host.start()
        with San(tmp_path / "other", size="16G") as other:
            assert "not a path to" in lab.atsfs("add-path", host.mount, other.url, check=False).stderr
        for _ in range(2):
            assert f'"{first},{second}"' in lab.atsfs("add-path", host.mount, second).stdout
        wait_until(lambda: sessions_of(host) == [4, 1], "the new path")

        lab.san.fault("cut-off", host="h0", portal=1)
        with open(host.mount / "file", "wb", buffering=0) as file:
            file.write(b"through the new path")
            os.fsync(file.fileno())
        assert host.counters()["fences"] == 0
        lab.san.clear()
        lab.atsfs("evict", lab.url, "h0")
        wait_until(lambda: host.state()["rejoins"] == 1 and sessions_of(host) == [2, 2], "a rejoin")


def test_a_portal_of_a_clone_is_not_kept(make_lab, tmp_path):
    lab = make_lab(hosts=1)
    (host,) = lab.hosts
    os.kill(lab.san.pid, signal.SIGSTOP)
    try:
        subprocess.run(["cp", "-a", "--sparse=always", lab.san.directory, tmp_path / "clone"], check=True)
    finally:
        os.kill(lab.san.pid, signal.SIGCONT)
    lab.atsfs("evict", lab.url, "h0")  # so that the clone is out of date
    host.wait_for_rejoin()
    with San(tmp_path / "clone", size=None) as clone:
        assert lab.atsfs("add-path", host.mount, clone.url, check=False).returncode == 1
        wait_until(host.is_mounted, "the host to serve")
        assert host.state()["url"] == lab.url
    assert host.counters()["fences"] == 1


@pytest.mark.parametrize("reservations", ["nexus", "name"])
def test_a_name_that_is_not_admitted_costs_only_its_session(make_lab, reservations):
    names = [NAME, f"{NAME}:observer", f"{NAME}:path2", f"{NAME}:path4"]
    named = ["--initiator-name", NAME]
    lab = make_lab(hosts=1, format_options=named, mount_options=[*EAGER, *named], san_options={
        "reservations": reservations, "arguments": [f"--admit={name}" for name in names]})
    host = lab.hosts[0]
    with busy_guests(lab, host):
        wait_until(lambda: host.call("activity")["requests_on_workers"] > 100, "workers serve")
    (path,) = host.state()["paths"]
    assert path["sessions"] == 3 and "not allowed in" in path["refused_sessions"][0]
    assert host.counters()["fences"] == 0


@pytest.mark.parametrize("sessions", ["1", "4"])
def test_no_host_mounts_where_its_commands_would_share_its_key(make_lab, tmp_path, sessions):
    other = "iqn.2027-01.com.example:another"
    lab = make_lab(hosts=0, format_options=["--initiator-name", other], san_options={
        "reservations": "name",
        "arguments": [f"--admit={name}" for name in [NAME, other, f"{other}:observer"]]})
    host = Host("h0", lab.url, tmp_path / "h0", ["--initiator-name", NAME, "--sessions", sessions])
    try:
        for _ in range(2):  # the first attempt must not hide it from the next
            with pytest.raises(RuntimeError, match="NAME:observer for every host"):
                host.start()
    finally:
        host.remove()
