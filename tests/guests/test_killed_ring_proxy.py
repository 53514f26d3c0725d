"""The death of a guest's ring proxy costs only time."""

import contextlib
import os
import signal
import threading

import pytest
from machines import VHOST

from processes import wait_until


def replace_proxy(host):
    (proxy,) = host.children("atsfs-rings")
    os.kill(proxy, signal.SIGKILL)
    wait_until(lambda: set(host.children("atsfs-rings")) - {proxy}, "another proxy")


def loaded_guest(fleet):
    fleet.create_image(VHOST)
    return fleet.wake(fleet.lab.hosts[0], VHOST).start_load()


def test_a_paused_guest_keeps_its_disk(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    guest = loaded_guest(fleet)
    guest.qmp("stop")
    replace_proxy(host)
    with pytest.raises(OSError, match="busy"), open(peer.mount / "disk", "r+b", buffering=0) as file:
        file.write(b"x" * 4096)
    guest.qmp("cont")
    guest.wait_for_progress().finish_load()


def test_a_running_guest_keeps_its_connection_and_its_disk_beside_a_second_start(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    guest = loaded_guest(fleet)
    fleet.launch(peer, VHOST)
    for _ in range(3):
        replace_proxy(host)
        guest.wait_for_progress()
    guest.finish_load()
    assert "closing the connection" not in host.log.read_text()


def test_a_stop_that_waits_for_a_proxy_is_answered_after_its_death(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    guest = loaded_guest(fleet)
    (proxy,) = host.children("atsfs-rings")
    os.kill(proxy, signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        killer = threading.Timer(1, os.kill, (proxy, signal.SIGKILL))
        killer.start()
        stack.callback(killer.join)
        guest.qmp("stop")
    guest.qmp("cont")
    guest.wait_for_progress()
    target = fleet.target(peer, VHOST)
    guest.migrate_to(target)
    target.wait_for_progress().finish_load()
    assert "closing the connection" not in host.log.read_text()
