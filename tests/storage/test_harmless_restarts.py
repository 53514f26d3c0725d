"""A restart that the operator asks for fails no call."""

import contextlib
import signal
import subprocess
from urllib.parse import urlsplit

import pytest
from cast import place_of_write
from relay import Relay

from lab_host import RESTART, Host
from processes import program
from san import San


@pytest.mark.parametrize(("end", "answer"), [(RESTART, None), (signal.SIGKILL, "EIO")], ids=["restarts", "crashes"])
def test_only_crashes_are_held_against_a_stalled_write(cast, end, answer):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    writer = cast.holder(host.mount / "disk").do("os.pwrite(f, bytes(28672), 0)")
    stall = lab.san.fault("stall", host.name, op="write", sectors=f"{place_of_write(lab, 28672)}+8")
    writer.begin("os.pwrite(f, b'x' * 4096, 0)")
    lab.san.wait_until_held()
    for _ in range(17):
        host.kill_daemon(end).start()
    lab.san.clear(stall)
    assert writer.answer() == answer


def test_a_reload_is_refused_once_new_logins_get_no_digests(cast):
    lab = cast.lab(hosts=0)
    way = cast.enter_context(contextlib.closing(Relay(urlsplit(lab.url).port)))
    lab.hosts.append(Host("h0", lab.url.replace(f":{way.array_port}/", f":{way.port}/"), lab.directory / "h0",
                          ["--sessions", "1"]))
    host = lab.hosts[0].start()
    check = [program("atsfs"), "restart", "--check", host.mount]
    subprocess.run(check, check=True)
    other = cast.enter_context(San(lab.directory / "other", size="1G", arguments=["--no-digests"]))
    way.array_port = urlsplit(other.urls[0]).port
    done = subprocess.run(check, stderr=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 1
    assert "digests" in done.stderr
    host.stop()
