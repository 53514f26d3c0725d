"""What a slow way to the array still costs."""

import contextlib
import threading
import time
from urllib.parse import urlsplit

import relay
from cast import comes_true
from known_issues import expect, known_issue
from lab_host import Host
from test_known_hosts import SAVE


@known_issue("a slow login looks like a swallowed one, and a second login of that session ends it")
def test_a_host_with_one_session_outlasts_a_login_that_ends_late_in_its_stale_window(cast, monkeypatch):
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
    url = lab.url.replace(f":{port}/", f":{way.port}/")
    lab.hosts.append(Host("h0", url, lab.directory / "h0", ["--sessions", "1"]))
    host, peer = lab.hosts[0].start(), lab.add_host(name="peer")
    guest = cast.holder(host.mount / "image").do(SAVE)
    began = time.monotonic()
    monkeypatch.setattr(relay, "Connection", Slow)
    for connection in list(way.connections):
        connection.hang_up_on_host()
    guest.begin(SAVE)
    comes_true(lambda: guest.has_answered() or peer.counters()["takeovers"], 60)
    expect(not peer.counters()["takeovers"], "it is taken over")
