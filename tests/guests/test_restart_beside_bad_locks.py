"""Locks carry over a restart of the daemon, although their record has gone bad."""

import signal

import pytest
from filesystem.test_mending import spoil

LOCK = "fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB)"


@pytest.mark.parametrize("mishap", ["restart", "bad page", "bad page and restart"])
def test_a_lock_outlasts_a_restart_beside_its_bad_record(cast, mishap):
    lab = cast.lab(grace="4s", stale_window="30s")
    home, peer = lab.hosts
    holder = cast.holder(home.mount / "file").do("import fcntl").do(LOCK)
    if "bad page" in mishap:
        spoil(lab, "locks", "/file")
    if "restart" in mishap:
        home.kill_daemon(signal.SIGUSR2).start()
    rival = cast.holder(peer.mount / "file").do("import fcntl").ask(LOCK)
    assert (rival, holder.ask("os.pwrite(f, b'A', 0)")) == ("EAGAIN", 1)
