"""The next holder of a lock can write at once, also if a restart has cut the unlock."""

import time

from test_replayed_names import first_sector
from test_restart import restart_while_held


def cut_the_release(lab, giver, call):
    """The next daemon takes longer for the release than a peer waits for a lease."""
    host = lab.hosts[0]
    lease = {"op": "compare_and_write", "sectors": f"{first_sector(lab, 'lease', '/file')}+1"}
    lab.san.fault("stall", host.name, count=1, **lease)
    giver.begin(call)
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.fault("slow", host.name, delay="3s", **lease)
    host.start(wait=False)


def writers(cast, lab, start):
    """One on each host. The first has written under its lock."""
    first, second = (cast.holder(host.mount / "file") for host in lab.hosts)
    return first.do(f"set_lock(f, fcntl.{start}); os.pwrite(f, b'first', 0); os.fsync(f)"), second


def test_an_unlock_that_waits_behind_a_question_ends_the_turn(cast):
    lab = cast.lab()
    host = lab.hosts[0]
    first, second = writers(cast, lab, "F_WRLCK, 0")
    asker = cast.holder(host.mount / "file")
    stall = lab.san.fault("stall", host.name, op="read", sectors=f"{first_sector(lab, 'locks', '/file')}+1")
    asker.begin("conflicting_lock(f, 1000)")
    lab.san.wait_until_held()
    first.begin("set_lock(f, fcntl.F_UNLCK, 0)")
    time.sleep(0.5)  # for it to arrive. One that is later meets no restart.
    restart_while_held(lab, host, stall)
    assert first.answer() is None
    second.do("set_lock(f, fcntl.F_WRLCK, 0); os.pwrite(f, b'second', 0)")


def test_a_waiter_gets_the_lock_only_after_the_release(cast):
    lab = cast.lab()
    first, second = writers(cast, lab, "F_WRLCK, 0")
    second.begin("set_lock(f, fcntl.F_WRLCK, 0, command=fcntl.F_OFD_SETLKW); os.pwrite(f, b'second', 0)")
    cut_the_release(lab, first, "set_lock(f, fcntl.F_UNLCK, 0)")
    assert first.answer() is None and second.answer() is None


def test_a_sources_unlock_is_answered_only_after_the_release(cast):
    lab = cast.lab()
    source, target = writers(cast, lab, "F_RDLCK, 101")
    cut_the_release(lab, source, "set_lock(f, fcntl.F_UNLCK, 101)")
    assert source.answer() is None
    target.do("set_lock(f, fcntl.F_RDLCK, 101)")
