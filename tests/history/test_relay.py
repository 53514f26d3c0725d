"""The guest that the histories use must not hang by itself."""

import concurrent.futures
import os
import signal
import time

from history import relay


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
