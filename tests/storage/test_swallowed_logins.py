"""A way to the array takes logins and never answers them."""

import contextlib
import threading
import time
from urllib.parse import urlsplit

import relay

from lab_host import Host
from processes import wait_until

SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


def test_logins_that_are_swallowed_for_most_of_the_stale_window_cost_only_time(cast, monkeypatch):
    """The second login begins after 5 s, and its patience would last until 25."""
    class Swallowing(relay.Connection):
        def __init__(self, client, server):
            self.client, self.server = client, server

    lab = cast.lab(hosts=0, stale_window="20s")
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    lab.hosts.append(Host("h0", lab.url.replace(f":{port}/", f":{way.port}/"), lab.directory / "h0"))
    host = lab.hosts[0].start()
    lab.add_host(name="peer")
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    with monkeypatch.context() as outage:
        outage.setattr(relay, "Connection", Swallowing)
        for connection in list(way.connections):
            connection.hang_up_on_host()
        guest.begin(SAVE.format("B"))
        time.sleep(10)
    assert guest.has_answered(60)
    assert guest.answer() is None
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 4, "every session")


def test_an_extra_session_goes_on_waiting_for_a_login_that_is_only_slow(cast, monkeypatch):
    """Logins begin at 0 and 5 s, and are answered once a fresh one has come, at about 15 s. That one never is."""
    is_their_turn = threading.Event()

    class Slow(relay.Connection):
        def _forward(self):
            if time.monotonic() - began > 12:
                is_their_turn.set()
            elif is_their_turn.wait(60):
                super()._forward()

    lab = cast.lab(hosts=0, stale_window="20s")
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    lab.hosts.append(Host("h0", lab.url.replace(f":{port}/", f":{way.port}/"), lab.directory / "h0"))
    host = lab.hosts[0].start()
    wait_until(lambda: host.state()["paths"][0]["sessions"] == 4, "every session")
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    with monkeypatch.context() as outage:
        began = time.monotonic()
        outage.setattr(relay, "Connection", Slow)
        for connection in list(way.connections):
            connection.hang_up_on_host()
        guest.begin(SAVE.format("B"))
        assert guest.has_answered(60)
    assert guest.answer() is None
    host.kill()  # its path is still waiting for a login


def test_a_mount_that_waits_for_its_lun_outlasts_logins_that_get_no_answer(cast, monkeypatch):
    """As in the queue of a whole site that comes up."""
    class Swallowing(relay.Connection):
        def __init__(self, client, server):
            self.client, self.server = client, server

    lab = cast.lab(hosts=0)
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    url = lab.url.replace(f":{port}/", f":{way.port}/")
    lab.hosts.append(host := Host("h0", url, lab.directory / "h0", ["--wait-for-lun", "5m"]))
    with monkeypatch.context() as queue:
        queue.setattr(relay, "Connection", Swallowing)
        host.start(wait=False)
        wait_until(lambda: "no answer" in host.log.read_text(), "a login to be given up")
    host.wait_until_mounted()
