"""The guest that the histories use must not hang by itself."""

import concurrent.futures
import itertools
import os
import signal
import subprocess
import time

import pytest

from history.clients import relay
from processes import program, wait_until


def test_a_guest_is_started_after_its_daemon_has_gone(make_lab):
    lab = make_lab(hosts=1)
    image, socket = lab.hosts[0].mount / "disk", lab.directory / "socket"
    image.write_bytes(bytes(4096))
    lab.atsfs("export", image, "--socket", socket)
    guest = relay.Relay(str(socket), 60, incoming=True, sealed=True)
    guest.perform(relay.GREET)
    lab.hosts[0].kill()
    time.sleep(0.5)  # for it to notice
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        try:
            pool.submit(guest.perform, relay.RUN_GUEST).result(timeout=30)
        finally:
            os.kill(guest.process, signal.SIGKILL)
    guest.end()


def test_a_relay_that_is_not_built_does_not_pass_for_a_failed_request(monkeypatch, tmp_path):
    monkeypatch.setenv("ATSFS_BIN", str(tmp_path))
    with pytest.raises(RuntimeError, match="qemu-system-relay is missing"):
        relay.Relay("socket", 1, incoming=False, sealed=True)


def test_a_busy_reader_ends_when_its_place_changes(tmp_path):
    (place := tmp_path / "place").write_bytes(b"A")
    with place.open("r+b", buffering=0) as file:
        command = [program("atsfs-busy-reader"), str(file.fileno()), "0", "1"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[file.fileno()]) as reader:
            letters = itertools.cycle([b"B", b"A"])

            def change_is_noticed():
                os.pwrite(file.fileno(), next(letters), 0)
                return reader.poll() is not None

            wait_until(change_is_noticed, "the reader to end")
    assert reader.returncode == relay.CHANGED_READ
