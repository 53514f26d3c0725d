"""On arrays that go by name or by port, a REGISTER admits whatever is on its way under that name.
src/device/iscsi/name_lock.h has the rule."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from cast import comes_true
from relay import Relay

from known_issues import expect, known_issue
from lab import Host
from processes import ROOT, program, wait_until
from san import San

NAME, OTHER = "iqn.2027-01.com.example:h0", "iqn.2027-01.com.example:h1"
NAMED = ["--initiator-name", NAME]
SECTORS = 56  # no write but those to the images has this length
IMAGES = range(8)  # more than the notices that may each absorb one


def landed(lab, start=0):
    return [event for event in list(lab.san.audit())[start:] if event.get("changed")
            and event.get("op") == "write" and event["ranges"][0][1] == SECTORS]


@contextlib.contextmanager
def writes_in_the_fabric(lab, host):
    """Each dd writes twice. The first write takes the lease, and the second is held."""
    def feed():
        for writer in writers:
            writer.stdin.write(b"x" * SECTORS * 512)

    for image in IMAGES:
        (host.mount / str(image)).write_bytes(b"o" * 2**20)
    writers = [subprocess.Popen(
        ["dd", f"of={host.mount}/{image}", f"bs={SECTORS * 512}", "count=2", "iflag=fullblock",
         "oflag=direct", "conv=notrunc"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        for image in IMAGES]
    try:
        feed()
        wait_until(lambda: len(landed(lab)) >= len(IMAGES), "the first writes")
        for event in landed(lab):
            lab.san.fault("stall", host="h0", op="write", existing=True,
                          sectors=f"{event['ranges'][0][0] + SECTORS}+{SECTORS}")
        feed()
        lab.san.wait_until_held(len(IMAGES))
        yield
    finally:
        host.kill()
        for writer in writers:
            writer.communicate(timeout=120)


def late_writes(lab):
    start = len(list(lab.san.audit()))
    lab.san.clear()
    wait_until(lambda: not lab.san.held(), "the old writes to end")
    return landed(lab, start)


def lock_of(host):
    files = [os.path.realpath(file) for file in Path(f"/proc/{host.pid}/fd").iterdir()]
    (lock,) = [Path(file) for file in files if file.startswith("/run/atsfs/names/")]
    return lock


def has_a_key(lab):
    return any(key["host"] == "h0" for key in lab.san.status()["registrations"])


def lets_a_late_write_in_by_a_command(make_lab, end):
    admitted = [NAME, OTHER, f"{NAME}:observer", f"{OTHER}:observer"]
    lab = make_lab(hosts=0, cache="protected", grace="60s", stale_window="60s", sessions=1,
                   format_options=["--initiator-name", OTHER], san_options={
        "reservations": "name", "arguments": [f"--admit={name}" for name in admitted]})
    peer, host = lab.add_host("h1", ["--initiator-name", OTHER]), lab.add_host("h0", [*NAMED, "--no-old-writes"])
    host.options.remove("--no-old-writes")  # its first mount needs that word, since no port's name is admitted
    lab.san.options.remove(f"--admit={NAME}:observer")
    lab.san.restart()
    with writes_in_the_fabric(lab, host):
        end(host)
        lab.atsfs("evict", peer.mount, "h0")
        # It is held up once it has registered, if it does.
        lab.san.fault("stall", host="h0", op="read", sectors="128+1")
        with subprocess.Popen([program("atsfs"), "hosts", lab.url, *NAMED]) as command:
            wait_until(lambda: command.poll() is not None or has_a_key(lab), "its key")
            command.send_signal(signal.SIGSTOP)
            try:
                return late_writes(lab) != []
            finally:
                command.kill()


@pytest.mark.parametrize("end", [Host.pause, Host.kill], ids=["paused", "killed"])
def test_a_command_under_a_fenced_hosts_name_lets_no_write_in(make_lab, end):
    assert not lets_a_late_write_in_by_a_command(make_lab, end)


def reboot(host):
    lock = lock_of(host)
    host.kill()
    lock.unlink()


def test_nor_does_it_after_a_reboot(make_lab):
    assert not lets_a_late_write_in_by_a_command(make_lab, reboot)


def test_a_restart_needs_no_write_to_the_local_disk(make_lab):
    lab = make_lab(hosts=1, format_options=NAMED, mount_options=NAMED)
    (host,) = lab.hosts
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 4, "every session")
    bindings = Path("/var/lib/atsfs/names", lock_of(host).name)
    subprocess.run(["mount", "--bind", "-o", "ro", bindings, bindings], check=True)
    try:
        host.restart()
        (host.mount / "file").write_text("served")
    finally:
        subprocess.run(["umount", "--lazy", bindings], check=True)


@known_issue("each daemon reads and syncs the bindings before a session writes")
def test_nor_does_it_wait_for_a_local_disk_that_hangs(make_lab):
    disk = make_lab(hosts=1)  # a volume whose array stalls stands in for it
    lab = make_lab(hosts=1, format_options=NAMED, mount_options=NAMED)
    (host,) = lab.hosts
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 4, "every session")
    bindings = Path("/var/lib/atsfs/names", lock_of(host).name)
    host.stop()
    copy = shutil.copyfile(bindings, disk.hosts[0].mount / "bindings")
    subprocess.run(["mount", "--bind", copy, bindings], check=True)
    stall = disk.san.fault("stall")
    try:
        host.start(wait=False)
        is_back = comes_true(host.is_mounted, 10)
    finally:
        disk.san.clear(stall)
        subprocess.run(["umount", "--lazy", bindings], check=True)
    host.wait_until_mounted()
    host.stop()
    expect(is_back, "the daemon waited for the local disk")


def test_commands_of_one_name_register_one_at_a_time(make_lab):
    lab = make_lab(hosts=1, san_options={"reservations": "name"})
    name = ["--initiator-name", "iqn.2027-01.com.example:ops"]
    stall = lab.san.fault("stall", host="ops", op="read", sectors="128+1")
    with subprocess.Popen([program("atsfs"), "evict", lab.url, "h0", *name]) as evict:
        try:
            lab.san.wait_until_held()
            evict.send_signal(signal.SIGSTOP)
            lab.san.clear(stall)
            second = lab.atsfs("hosts", lab.url, *name, check=False)
            assert "another atsfs on this machine" in second.stderr
        finally:
            evict.kill()
    lab.atsfs("hosts", lab.url, *name)


def test_a_command_that_can_have_no_name_asks_the_daemon_or_refuses(make_lab):
    lab = make_lab(hosts=1, format_options=NAMED, mount_options=NAMED,
                   san_options={"arguments": [f"--admit={NAME}"]})
    (host,) = lab.hosts
    assert lock_of(host).parent.stat().st_mode & 0o077 == 0
    (host.mount / "file").write_text("counted")
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 4, "every session")
    start = len(list(lab.san.audit()))
    assert lab.json("status", host.mount)["files"] == 1
    assert lab.json("check", lab.url, *NAMED)["consistent"]
    assert f"daemon of {host.mount}" in lab.atsfs("evict", lab.url, "h0", *NAMED, check=False).stderr
    actions = {event.get("action") for event in list(lab.san.audit())[start:]}
    assert not actions & {"register", "register_and_ignore"} and host.counters()["fences"] == 0


def test_the_daemon_does_not_answer_for_another_lun_with_its_serial_number(make_lab, tmp_path):
    admitted = [f"--admit={NAME}"]
    lab = make_lab(hosts=1, size="16G", format_options=NAMED, mount_options=NAMED,
                   san_options={"arguments": admitted})
    (tmp_path / "blank").mkdir()
    shutil.copy(lab.san.directory / "lun.json", tmp_path / "blank")
    with San(tmp_path / "blank", size="16G", arguments=admitted) as blank:
        check = lab.atsfs("check", blank.url, *NAMED, check=False)
    assert check.returncode != 0 and "may be a copy of its LUN" in check.stderr


def lets_a_late_write_in_by_another_portal(make_lab, options, end):
    """With no `end` the second portal is added, and the host rejoins. Otherwise they are swapped."""
    lab = make_lab(hosts=0, cache="protected", grace="60s", stale_window="60s",
                   san_options={"portals": 2, "reservations": "port"})
    first, second = lab.san.urls
    # Only a worker writes on an extra session.
    workers = ["--workers", "0"] if end else ["--workers", "1", "--eager-workers"]
    host = Host("h0", lab.url if end else first, lab.directory / "h0",
                ["--sessions", "2", *workers, *options])
    lab.hosts.append(host)
    host.start()
    peer = lab.add_host()
    with writes_in_the_fabric(lab, host):
        assert 1 in {held["portal"] for held in lab.san.held()}
        if not end:
            lab.atsfs("add-path", host.mount, second)
        host.pause()
        lab.san.fault("cut-off", host="h0", portal=1)
        lab.atsfs("evict", peer.mount, "h0")
        if end:
            end(host)
            host.url = f"{second},{first}"
            host.start()
        else:
            host.resume()
            host.wait_for_rejoin()
        host.pause()  # or its login at the first portal could end them
        return late_writes(lab) != []


@pytest.mark.parametrize("end", [None, Host.kill], ids=["added", "swapped"])
@pytest.mark.parametrize("options", [[], NAMED], ids=["default", "given"])
def test_a_name_does_not_move_to_another_portal(make_lab, options, end):
    assert not lets_a_late_write_in_by_another_portal(make_lab, options, end)


def test_nor_does_a_given_name_after_a_reboot(make_lab):
    assert not lets_a_late_write_in_by_another_portal(make_lab, NAMED, reboot)


@pytest.mark.parametrize("removed_guard", ["", "name_stays_at_its_portal_group"])
@pytest.mark.parametrize("options", [[], NAMED], ids=["default", "given"])
def test_nor_does_a_name_move_with_its_address(make_lab, options, removed_guard):
    lab = make_lab(hosts=0, cache="protected", grace="60s", stale_window="60s",
                   san_options={"portals": 2, "reservations": "port"})
    first, second = (urlsplit(url).port for url in lab.san.urls)
    with contextlib.closing(Relay(first)) as relay:
        url = lab.san.urls[0].replace(f":{first}/", f":{relay.port}/")
        host = Host("h0", url, lab.directory / "h0", ["--sessions", "1", "--workers", "0", *options],
                    bin_directory=ROOT / "build-hooks/bin" if removed_guard else None)
        host.environment = {"ATSFS_REMOVE_GUARD": removed_guard}
        lab.hosts.append(host)
        host.start()
        peer = lab.add_host()
        with writes_in_the_fabric(lab, host):
            host.pause()
            lab.san.fault("cut-off", host="h0", portal=1)
            lab.atsfs("evict", peer.mount, "h0")
            host.kill()
            relay.array_port = second
            host.start()
            host.pause()
            assert bool(late_writes(lab)) == bool(removed_guard)


@contextlib.contextmanager
def host_whose_group_is_renumbered(make_lab):
    """The array keeps a key for each nexus, so the old name would do no harm."""
    names = [NAME, f"{NAME}:observer", f"{NAME}:observer:path2"]
    lab = make_lab(hosts=0, format_options=[*NAMED, "--skip-qualify"], grace="60s", stale_window="60s",
                   san_options={"portals": 2, "arguments": [f"--admit={name}" for name in names]})
    first, second = (urlsplit(url).port for url in lab.san.urls)
    with contextlib.closing(Relay(first)) as relay:
        url = lab.san.urls[0].replace(f":{first}/", f":{relay.port}/")
        host = Host("h0", url, lab.directory / "h0", ["--sessions", "1", "--workers", "0", *NAMED])
        lab.hosts.append(host)
        host.start()
        relay.array_port = second
        for connection in list(relay.connections):
            connection.hang_up_on_host()
        try:
            yield host
        finally:
            host.kill()


def test_the_log_says_what_a_restart_at_another_group_needs(make_lab):
    with host_whose_group_is_renumbered(make_lab) as host:
        wait_until(lambda: "now leads to portal group" in host.log_text(), "the log")
        assert "daemon once the array admits a further NAME:pathN" in host.log_text()


def test_after_an_unmount_the_same_names_do_for_another_portal(make_lab):
    names = [NAME, f"{NAME}:path2", f"{NAME}:observer", f"{NAME}:observer:path2"]
    lab = make_lab(hosts=0, format_options=NAMED, san_options={
        "portals": 2, "arguments": [f"--admit={name}" for name in names]})
    for url in lab.san.urls:
        host = Host("h0", url, lab.directory / "h0", ["--sessions", "2", *NAMED])
        lab.hosts.append(host)
        host.start()
        wait_until(lambda: host.state()["paths"][0]["sessions"] == 2, "both sessions")
        host.stop()


def test_a_restart_can_drop_a_first_portal_that_is_dead(make_lab):
    names = [NAME, *(f"{NAME}:{end}" for end in ("path2", "path3", "path4", "observer", "observer:path2"))]
    lab = make_lab(hosts=0, format_options=NAMED, grace="60s", stale_window="60s", san_options={
        "portals": 2, "reservations": "name", "arguments": [f"--admit={name}" for name in names]})
    host = Host("h0", ",".join(lab.san.urls), lab.directory / "h0", ["--sessions", "4", *NAMED])
    lab.hosts.append(host)
    host.start()
    wait_until(lambda: sum(path["sessions"] for path in host.state()["paths"]) == 4, "every session")
    lab.san.fault("cut-off", portal=1)
    host.url = lab.san.urls[1]
    host.kill_daemon(signal.SIGUSR2).start()
    (host.mount / "image").write_text("served")


@pytest.mark.parametrize("portals", [[1], [0, 1]], ids=["changed", "added"])
def test_so_they_do_after_a_restart(make_lab, portals):
    names = [NAME, f"{NAME}:path2", f"{NAME}:observer", f"{NAME}:observer:path2"]
    lab = make_lab(hosts=0, format_options=NAMED, san_options={
        "portals": 2, "reservations": "name", "arguments": [f"--admit={name}" for name in names]})
    host = Host("h0", lab.san.urls[0], lab.directory / "h0", ["--sessions", "2", *NAMED])
    lab.hosts.append(host)
    host.start()
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 2, "both sessions")
    with subprocess.Popen(["dd", f"of={host.mount}/image", "bs=1", "conv=fsync"],
                          stdin=subprocess.PIPE, bufsize=0) as writer:
        writer.stdin.write(b"a")
        wait_until(lambda: [image.stat().st_size for image in host.mount.glob("image")] == [1], "its write")
        host.url = ",".join(lab.san.urls[portal] for portal in portals)
        host.kill_daemon(signal.SIGUSR2)
        host.start()
        writer.stdin.write(b"b")
    assert writer.returncode == 0 and (host.mount / "image").read_text() == "ab"
    wait_until(lambda: [path["usable"] for path in host.state()["paths"]] == [True] * len(portals),
               "every path")
