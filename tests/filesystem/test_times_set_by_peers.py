"""A peer can still set the time of a file that another host has open, until that host writes it."""

import os

import pytest
from processes import wait_until
from test_replayed_names import cut_after_commit
from test_what_backups_see import LONG_AGO, SAVE


@pytest.mark.parametrize("peer_restarts", [False, True])
def test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set(cast, peer_restarts):
    lab = cast.lab()
    peer, host = lab.hosts
    (host.mount / "file").write_bytes(b"A" * 4096)
    lab.wait_for_release("file")
    writer = cast.holder(host.mount / "file")
    if peer_restarts:
        caller = cut_after_commit(cast, lab, f"os.utime('file', ns=({LONG_AGO}, {LONG_AGO}))", "/file")
        peer.start()
        assert caller.answer() is None
    else:
        os.utime(peer.mount / "file", ns=(LONG_AGO, LONG_AGO))
    assert (peer.mount / "file").stat().st_mtime_ns == LONG_AGO
    inode = lab.json("inspect", lab.url, "inode", "/file")["records"][0]["sector"]
    lab.san.fault("stall", where="fabric", host=host.name, op="compare_and_write", sectors=f"{inode}+1")
    writer.do(SAVE.format("B"))
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    wait_until(lambda: (peer.mount / "file").stat().st_mtime_ns != LONG_AGO, "a time that rsync would notice", 20)
