"""Locks carry over a restart of the daemon, whatever their record goes through meanwhile."""

import signal

import pytest
from filesystem.test_mending import spoil

from processes import wait_until

LOCK = "fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB)"


def call_of(lab, host):
    return lab.json("inspect", lab.url, "slot", host.name)["records"][0]["fields"]["bulletin"]["call"]


@pytest.mark.parametrize("peer_is_first", [False, True], ids=["control", "peer_is_mending"])
def test_a_lock_outlasts_a_restart_during_the_mending_of_its_record(cast, peer_is_first):
    lab = cast.lab(latency="1ms")
    home, peer = lab.hosts
    holder = cast.holder(home.mount / "file").do("import fcntl").do(LOCK)
    rival = cast.holder(peer.mount / "file").do("import fcntl")
    spoil(lab, "locks", "/file")
    home.kill_daemon()
    if peer_is_first:
        rival.begin(LOCK)
        wait_until(lambda: call_of(lab, peer)["has_drafts"], "the peer's roll call", 12)
    lab.san.fault("slow", op="read", sectors="2056+4096", delay="300ms")  # its replay outlasts a heartbeat
    home.start()
    first = rival.answer() if peer_is_first else rival.ask(LOCK)
    assert "took over" not in peer.log_text()
    assert (first, holder.ask("os.pwrite(f, b'A', 0)")) == ("EAGAIN", 1)


@pytest.mark.parametrize("errors", [6, 24])
def test_a_lock_outlasts_a_restart_that_misreads_its_record(cast, errors):
    lab = cast.lab()
    home, peer = lab.hosts
    holder = cast.holder(home.mount / "file").do("import fcntl").do(LOCK)
    sector = lab.json("inspect", lab.url, "locks", "/file")["records"][0]["sector"]
    home.kill_daemon(signal.SIGUSR2)
    lab.san.fault("medium-error", op="read", sectors=f"{sector}+1", count=errors)
    home.start()
    lab.san.clear()
    rival = cast.holder(peer.mount / "file").do("import fcntl").ask(LOCK)
    assert (rival, holder.ask("os.pwrite(f, b'A', 0)")) == ("EAGAIN", 1)


def test_a_lock_outlasts_a_restart_with_no_free_slot(cast):
    lab = cast.lab(format_options=["--max-hosts", "2"])
    home, peer = lab.hosts
    holder = cast.holder(home.mount / "file").do("import fcntl").do(LOCK)
    spoil(lab, "locks", "/file")
    home.kill_daemon(signal.SIGUSR2).start()
    rival = cast.holder(peer.mount / "file").do("import fcntl").ask(LOCK)
    assert (rival, holder.ask("os.pwrite(f, b'A', 0)")) == ("EAGAIN", 1)
