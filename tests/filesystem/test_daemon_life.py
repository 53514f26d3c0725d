"""Starting and stopping a daemon, and who may talk to it."""

import errno
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Host
from lab_host import device_number
from mounted import MiB, as_nobody, doomed, fails_with, opened, pattern, run
from processes import program, wait_until


@pytest.mark.parametrize("how", ["umount", "SIGTERM with a file open"])
def test_an_unmount_gives_everything_back(make_lab, how):
    lab = make_lab(grace="10m", stale_window="10m")
    leaver, stayer = lab.hosts
    with doomed(leaver.mount / "image") as image:
        os.write(image, pattern("data", 3 * MiB))
        if how != "umount":
            leaver.stop()
    if how == "umount":
        run("umount", leaver.mount)
        assert leaver.wait_for_exit() == 0
    assert device_number(leaver.mount) is None

    with opened(stayer.mount / "image") as image:
        assert os.read(image, 4 * MiB) == pattern("data", 3 * MiB)
        os.write(image, b"mine")
    assert lab.json("events")["events"] == []
    left = next(host for host in lab.json("hosts")["hosts"] if host["name"] == leaver.name)
    assert (left["state"], left["held_bytes"]) == ("left", 0)


def test_a_second_signal_ends_a_daemon_whose_array_is_gone(make_lab):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    with doomed(host.mount / "image") as image, ThreadPoolExecutor(1) as threads:
        stall = lab.san.fault("stall")
        try:
            write = threads.submit(os.write, image, b"data")
            wait_until(lambda: host.counters()["heartbeat_age_seconds"] > 1.5, "an old heartbeat")
            assert os.statvfs(host.mount).f_blocks > 0
            host.signal(signal.SIGTERM)
            wait_until(lambda: "stopping" in host.log_tail(), "the first signal to arrive")
            host.signal(signal.SIGTERM)
            assert host.wait_for_exit(30) == 1
        finally:
            lab.san.clear(stall)
        with fails_with(errno.EIO):
            write.result()
    host.start()
    lab.check()


@pytest.mark.parametrize("where", ["this machine", "another machine", "a clone of this machine"])
def test_a_second_daemon_with_the_same_name_is_refused(make_lab, tmp_path, where):
    lab = make_lab(hosts=1, stale_window="5s")
    first = lab.hosts[0]
    with opened(first.mount / "image") as image:
        second = Host(first.name, lab.url, tmp_path)
        if where == "this machine":
            second.run_directory = first.run_directory
        elif where == "a clone of this machine":
            second.run_directory.mkdir()
            shutil.copy(first.run_directory / "lock", second.run_directory)
        try:
            assert second.start(wait=False).wait_for_exit() == 1
        finally:
            second.remove()
        assert "name with --host" in second.log_tail()
        os.write(image, b"undisturbed")
        os.fsync(image)


def test_a_name_is_not_taken_from_a_host_that_only_stalls(make_lab, tmp_path):
    lab = make_lab(hosts=1, grace="60s", stale_window="60s")
    first = lab.hosts[0]
    second = Host(first.name, lab.url, tmp_path, ["--initiator-name", "iqn.2027-01.dev.atsfs:twin"])
    first.pause()
    try:
        second.start(wait=False)
        wait_until(lambda: second.is_mounted() or "silent host" in second.log_tail(), "its verdict")
        states = sorted(host["state"] for host in lab.json("hosts")["hosts"])
        first.resume()
        assert states == ["joining", "live"] and second.wait_for_exit() == 1
    finally:
        first.resume()
        second.remove()
    assert "name with --host" in second.log_tail() and first.state()["rejoins"] == 0


def test_a_live_mountpoint_is_not_mounted_over(pair, tmp_path):
    refusal = pair.atsfs("mount", pair.url, pair.hosts[0].mount, "--run-directory", tmp_path,
                         check=False)
    assert "already mounted" in refusal.stderr


def test_can_migrate_does_not_say_yes_of_an_image_that_it_cannot_look_at(make_lab, tmp_path):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    (host.mount / "image").touch()
    (tmp_path / "link").symlink_to(host.mount / "image")
    host.kill()
    for path in (host.mount / "image", tmp_path / "link"):
        asked = lab.atsfs("can-migrate", path, "--json", check=False)
        assert asked.returncode != 0 and not json.loads(asked.stdout)["can_migrate"]
    lab.atsfs("can-migrate", tmp_path / "out/of/reach")


def test_can_migrate_takes_an_export_for_its_image(make_lab):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    (host.mount / "image").touch()
    file = host.directory / "image.file"
    lab.atsfs("export", host.mount / "image", "--file", file)
    with opened(file) as guest:
        os.write(guest, b"held")
        assert json.loads(lab.atsfs("can-migrate", file, "--json").stdout)["host"] == host.name
        (host.mount / "image").rename(host.mount / "renamed")
        (host.mount / "image").touch()
        assert "renamed" in lab.atsfs("can-migrate", file, check=False).stderr


def test_a_real_glusterfs_is_not_taken_for_a_volume(tmp_path):
    """Or libvirt's hook would stop the migrations of its guests."""
    with opened("/dev/fuse") as device:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "--internal-only", "-t", "fuse.glusterfs", "-o", options,
                        "server:/vms", tmp_path], pass_fds=[device], check=True)
    try:
        answer = run(program("atsfs"), "can-migrate", tmp_path, "--from-any", "--json").stdout
    finally:
        run("umount", "--lazy", "--no-canonicalize", tmp_path)
    assert json.loads(answer)["can_migrate"]


def test_the_control_socket_serves_only_root_and_the_owner(make_lab):
    host = make_lab(hosts=1).hosts[0]
    path = f"/run/atsfs/control/{device_number(host.mount)}"
    ask = (
        "import socket, sys; s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]);"
        """print("connected"); s.send(b'{"command": "state"}\\n'); print(s.recv(9999))"""
    )
    assert "mounted" in run(sys.executable, "-c", ask, path).stdout
    assert "Permission denied" in as_nobody(sys.executable, "-c", ask, path).stderr
    os.chmod(path, 0o666)
    answer = as_nobody(sys.executable, "-c", ask, path).stdout
    assert "connected" in answer and "mounted" not in answer


@pytest.mark.parametrize(
    "line",
    [b"", b"\xff\xfe", b"[]", b'{"command": 1}', b'{"command": "\\ud800"}', b'{"command": "evict"}',
     b'{"command": "handoff", "inode": 99999999, "to": "h1", "name_only": true}', b"[" * 60000],
    ids=lambda line: repr(line[:24]),
)
def test_a_bad_control_request_gets_an_error(pair, line):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"/run/atsfs/control/{device_number(pair.hosts[0].mount)}")
        connection.sendall(line + b"\n")
        assert b'"error"' in connection.recv(9999)


def test_looking_disturbs_no_host(make_lab):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    with opened(host.mount / "image") as image:
        for target in (host.mount, lab.url):
            for command in ("status", "hosts", "ls", "events", "check"):
                lab.atsfs(command, target)
                os.write(image, b"undisturbed")
    logins = [event for event in lab.san.audit() if event["event"] == "login"]
    assert sum(event["host"] == host.name for event in logins) == 4  # one for each session

    host.kill()
    assert "not running" in lab.atsfs("status", host.mount, check=False).stdout


def test_systemd_is_told_once_the_mount_works(pair, tmp_path):
    host = Host("notifier", pair.url, tmp_path)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("")
        systemd.settimeout(60)
        host.environment = {"NOTIFY_SOCKET": "@" + systemd.getsockname()[1:].decode()}
        try:
            host.start(wait=False)
            assert systemd.recv(99) == b"READY=1" and host.is_mounted()
            host.stop()
        finally:
            host.remove()


def test_a_configuration_file(pair, tmp_path):
    (tmp_path / "typo.toml").write_text('hots = "h9"\n')
    assert "hots" in pair.atsfs("mount", "--config", tmp_path / "typo.toml", check=False).stderr
    config = tmp_path / "volume.toml"
    config.write_text(f'url = "{pair.url}"\nmountpoint = "/nowhere"\nhost = "from-the-file"\n'
                      'map-cache = "16M"\npool-blocks = 8\nverbose = true\n')
    assert pair.add_host(options=["--config", config]).state()["host"] == "h2"


def test_the_fd_proxy_and_the_keeper_read_no_configuration_file(tmp_path):
    """They may be started long after the mount, when somebody has spoilt it."""
    (tmp_path / "spoilt.toml").write_text("host =\n")
    atsfs = [program("atsfs"), "--config", tmp_path / "spoilt.toml"]
    assert "spoilt.toml, line 1" in run(*atsfs, "status", tmp_path, check=False).stderr

    daemons_end, proxys_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    daemons_end.close()  # so its whole life is to start, and find that its daemon has gone
    with proxys_end:
        run(*atsfs, "fd-proxy", stdin=proxys_end)
    keeper = run(*atsfs, "keep", tmp_path, check=False, stdin=subprocess.DEVNULL)
    assert "only `atsfs mount` can start a keeper" in keeper.stderr
