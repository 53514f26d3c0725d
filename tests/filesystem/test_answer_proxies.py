"""An answer that waits for a user's page keeps no daemon from ending."""

import contextlib
import os
import signal

import pytest
from cast import comes_true
from tenants import locked_page, own_image
from test_hostile_tenants import threads_waiting_for_a_page
from test_local_trouble import add_host

from lab_host import RESTART, device_number
from mounted import NOBODY, MiB
from processes import wait_until


@pytest.mark.parametrize("ending", [RESTART, signal.SIGKILL])
@pytest.mark.parametrize("way", ["core", "worker", "file"])
def test_a_daemon_is_replaced_in_spite_of_reads_into_a_locked_page(cast, way, ending):
    workers = ["--workers", "0"] if way == "core" else ["--workers", "1", "--eager-workers"]
    lab = cast.lab(hosts=1, mount_options=workers)
    (host,) = lab.hosts
    path = image = own_image(host, "image")
    if way == "file":
        path = host.directory / "file"
        lab.atsfs("export", image, "--file", path)
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, b'a')")
    with locked_page(cast, lab) as program:
        program.do(f"f = os.open('{path}', os.O_RDONLY | os.O_DIRECT); requests = Requests(12, 4096)")
        program.do("for _ in range(12): requests._submit(READ, f, address_of(pages), 4096, 0)")
        wait_until(lambda: len(threads_waiting_for_a_page(host)) >= 8, "the answers to wait")
        host.signal(ending)
        assert comes_true(lambda: not host.is_running(), 60), "the old daemon stays, and keeps the next out"
        host.start()
        wait_until(lambda: threads_waiting_for_a_page(host), "the next daemon to answer the rest")
        assert neighbour.ask("os.write(f, b'b') and os.pread(f, 2, 0) == b'ab'")


@pytest.mark.parametrize("way", ["core", "worker", "file", "snapshot", "mount and file"])
def test_a_daemon_unmounts_in_spite_of_reads_into_a_locked_page(cast, way):
    workers = ["--workers", "0"] if way == "core" else ["--workers", "1", "--eager-workers"]
    lab = cast.lab(hosts=1, mount_options=workers)
    (host,) = lab.hosts
    path = image = own_image(host, "image")
    file = host.directory / "file"
    lab.atsfs("export", image, "--file", file)
    if way == "file":
        path = file
    if way == "snapshot":
        path = f"{image}@monday"
        lab.atsfs("snapshot", "create", path)
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, b'a')")
    with locked_page(cast, lab) as program:
        program.do(f"f = os.open('{path}', os.O_RDONLY | os.O_DIRECT); requests = Requests(80, 4096)")
        program.do("for _ in range(40): requests._submit(READ, f, address_of(pages), 4096, 0)")
        wait_until(lambda: len(threads_waiting_for_a_page(host)) >= 8, "the answers to wait")
        if way == "mount and file":  # none of these gets a process to answer it
            program.do(f"f = os.open('{file}', os.O_RDONLY | os.O_DIRECT)")
            program.do("for _ in range(40): requests._submit(READ, f, address_of(pages), 4096, 0)")
        host.signal(signal.SIGTERM)
        assert comes_true(lambda: not host.is_running(), 120), "the daemon has yet to unmount"
        assert host.wait_for_exit() == 0 and not device_number(host.mount)
        assert neighbour.ask("os.write(f, b'b')") == "ENOTCONN"
        host.start()
        assert (host.mount / "neighbour").read_bytes() == b"a"


def test_a_users_reads_outlast_the_death_of_an_idle_proxy(cast):
    (host,) = cast.lab(hosts=1).hosts
    image = own_image(host, "image")
    user = cast.program("/", user=NOBODY).do(f"f = os.open('{image}', os.O_RDWR); data = os.urandom({MiB})")
    assert user.ask("os.write(f, data) and os.pread(f, len(data), 0) == data")
    for proxy in host.children("atsfs-answers"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(proxy, signal.SIGKILL)
    assert user.ask("os.pread(f, len(data), 0) == data")


def test_without_a_proxy_a_killed_daemon_stays(cast):
    lab = cast.lab(hosts=0)
    host = add_host(lab, "users_answers_let_the_daemon_end")
    image = own_image(host, "image")
    with locked_page(cast, lab) as program:
        program.do(f"read_into(pages, '{image}')")
        wait_until(lambda: threads_waiting_for_a_page(host), "the answer to wait")
        host.signal(signal.SIGKILL)
        assert not comes_true(lambda: not host.is_running(), 2)
