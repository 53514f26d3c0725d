"""A restart of the daemon does not change what is decided about a migration's target."""

import os
import sys
import threading
import time

import pytest
from bare_qemu import blockdev
from cast import fence, name_successor, peek, vouch
from imitation import executable
from lab_host import RESTART
from mounted import MiB
from test_stale_guests import assert_is_refused, images, writing


def test_a_restart_does_not_admit_a_target_that_waits_to_be_refused(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking="off")))
    fence(lab, lab.hosts[0])
    writing(cast.qemu(blockdev(there)), "B").quit()
    assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == 1

    # Its seek waits 2 s for a ticket. It must be refused wherever a restart falls.
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"))
    lab.hosts[1].kill_daemon(RESTART).start()
    restart = threading.Timer(4, lambda: lab.hosts[1].kill_daemon(RESTART).start())
    restart.start()
    assert stale.migrates_to(target)
    restart.join()
    assert_is_refused(target, there)


def test_a_restart_as_a_guest_connects_does_not_let_it_outlast_a_later_one(cast):
    """The export learns a new size while it reads the image's notes."""
    lab = cast.lab()
    host, peer = lab.hosts
    here, there = images(lab)
    lab.atsfs("export", there, "--socket", peer.directory / "socket")
    os.truncate(here, 2048 * MiB)
    source = writing(cast.qemu(blockdev(here)))
    vouch(lab, there, "--from", host.name)
    records = lab.json("inspect", lab.url, "xattrs", "/disk")["records"]
    stall = lab.san.fault("stall", peer.name, op="read", sectors=f"{records[0]['sector']}+{len(records)}")
    target = cast.program(peer.directory, imports="front_end", arguments=["-incoming"])
    target.begin("disk = FrontEnd('socket', rings=0)")
    lab.san.wait_until_held()
    time.sleep(1)  # an export looks at its size four times a second
    peer.kill_daemon()
    lab.san.clear(stall)
    peer.start()
    assert target.answer() is None
    source.quit()
    lab.atsfs("handoff", here, "--cancel")
    writing(cast.qemu(blockdev(here)), "B", 0).quit()
    target.do("disk.kicks = [os.eventfd(0)]; disk.connect()")
    assert not target.ask("disk.writes(b'C')") and peek(here) == b"B"


@pytest.mark.parametrize("restart", ["before the seek", "in the seek"])
def test_the_seek_after_a_resize_does_not_cancel_a_migration_without_locks(cast, monkeypatch, restart):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", executable())
        source = cast.holder(here).do("os.pwrite(f, b'A' * 4096, 0)")
    name_successor(lab, there)
    source.do("os.ftruncate(f, 2048 * MiB)")

    def record(kind):
        return lab.json("inspect", lab.url, kind, "/disk")["records"][0]

    def ticket():
        return record("lease")["fields"]["ticket"]

    before, seek = ticket(), "os.lseek(f, 0, os.SEEK_END)"
    if restart == "in the seek":
        lab.san.fault("stall", host.name, op="read", count=1, sectors=f"{record('inode')['sector']}+1")
        source.begin(seek)
        lab.san.wait_until_held()
    host.kill_daemon().start()
    if restart == "before the seek":
        source.begin(seek)
    assert source.answer() is None and ticket() == before
    source.do(seek)
    assert ticket() != before
