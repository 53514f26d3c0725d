"""`receive` changes no file that is locked, and no command makes a file that passes for a snapshot."""

import pytest
from backups import atsfs, names, receive, send, take, try_receive
from mounted import MiB
from receivers import Receiver, content, two_nights

LOCKS = ["fcntl.flock(f, fcntl.LOCK_SH | fcntl.LOCK_NB)", "fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB)",
         "fcntl.lockf(f, fcntl.LOCK_SH | fcntl.LOCK_NB)", "fcntl.lockf(f, fcntl.LOCK_SH | fcntl.LOCK_NB, 9, 4096)"]
UNLOCK = "fcntl.flock(f, fcntl.LOCK_UN); fcntl.lockf(f, fcntl.LOCK_UN)"


@pytest.mark.parametrize("place", ["this_host", "a_peer", "no_volume"])
def test_a_receive_changes_nothing_under_a_lock(cast, tmp_path, place):
    here, there = (host.mount for host in cast.lab().hosts)
    copy = (tmp_path if place == "no_volume" else here) / "copy"
    old, new = two_nights(here / "image", copy, MiB, MiB)
    stream = send(here / "image@new", "old")
    reader = cast.holder(there / "copy" if place == "a_peer" else copy, "os.O_RDONLY").do("import fcntl")
    for lock in LOCKS:
        reader.do(lock)
        code, said = try_receive(copy, stream)
        assert (code, content(copy) == old) == (1, True), (lock, said)
        reader.do(UNLOCK)
    with Receiver(copy, stream) as receiver:
        is_locked = any(reader.ask(f"{lock} or 'locked'") == "locked" for lock in LOCKS)
        assert receiver.go_on().outcome()[0] == is_locked
    assert content(copy) == (old if is_locked else new)
    reader.do(UNLOCK)
    if is_locked:
        receive(copy, stream)


def test_no_command_makes_a_file_with_a_snapshots_name(here):
    (here / "image").write_bytes(b"data")
    snapshot, false = take(here / "image", "s"), here / "image@t"
    assert "pass for a snapshot" in try_receive(false, send(snapshot))[1]
    for command in ("cp", "clone"):
        assert "pass for a snapshot" in atsfs(command, snapshot, false, check=False).stderr
        atsfs(command, snapshot, here / f"{command}@t")
    assert not false.exists()
    false.write_bytes(b"other")
    assert "would hide" in atsfs("snapshot", "create", false, check=False).stderr
    assert names(here / "image") == ["s"]
