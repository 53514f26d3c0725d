"""What QEMU's executable is spared costs no other program its data or its lock."""

import os
import sys

import pytest
from bare_qemu import blockdev, drive
from cast import create, fence, vouch
from imitation import executable
from lab_host import RESTART
from mounted import MiB
from processes import wait_until

APPEND = "with opened('log', os.O_WRONLY | os.O_APPEND) as f: os.write(f, b'P' * 512); os.fsync(f)"
LOCK_ALL = "set_lock(f, fcntl.F_WRLCK, 0, length=0)"
ONLY_LOOKS = ",read-only=on,force-share=on"


@pytest.mark.parametrize("before", ["nothing", "a turn under a lock", "an export"])
def test_an_append_by_an_executable_named_like_qemu_keeps_a_peers_data(cast, monkeypatch, before):
    lab = cast.lab()
    host, peer = lab.hosts
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(executable("qemu-io")))  # a guest would keep the peer out
        ours = cast.program(host.mount)
    (peer.mount / "log").write_bytes(b"0" * 512)
    path = host.directory / "file" if before == "an export" else "log"
    if before == "an export":
        lab.atsfs("export", host.mount / "log", "--file", path)
    ours.do(f"f = os.open('{path}', os.O_RDWR)")
    if before == "an export":
        ours.do("os.pwrite(f, b'1' * 512, 0)")
    if before == "a turn under a lock":
        ours.do("fcntl.lockf(f, fcntl.LOCK_EX, 1); os.pwrite(f, b'1' * 512, 0); fcntl.lockf(f, fcntl.LOCK_UN, 1)")
    cast.program((host if before == "an export" else peer).mount).do(APPEND)
    assert ours.ask("os.pwritev(f, [b'Q' * 512], 0, os.RWF_APPEND)") == 512
    ours.do("os.close(f)")
    assert (peer.mount / "log").read_bytes()[512::512] == b"PQ"


def test_an_append_by_an_executable_named_like_qemu_keeps_a_peers_zeros(cast, monkeypatch):
    host, peer = cast.lab().hosts
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(executable("qemu-io")))
        ours = cast.program(host.mount)
    (peer.mount / "log").write_bytes(b"0" * 512)
    ours.do("f = os.open('log', os.O_RDWR)")
    cast.program(peer.mount).do("with opened('log', os.O_WRONLY | os.O_APPEND) as f: os.write(f, bytes(512))")
    assert ours.ask("os.pwritev(f, [b'Q' * 512], 0, os.RWF_APPEND)") == 512
    ours.do("os.close(f)")
    assert (peer.mount / "log").read_bytes()[512::512] == b"\0Q"


@pytest.mark.parametrize("way", ["asynchronously", "after a plain write"])
def test_nor_does_it_land_on_those_zeros_if_its_call_cannot_be_seen(cast, monkeypatch, way):
    host, peer = cast.lab().hosts
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(executable("qemu-io")))
        ours = cast.program(host.mount, imports="floods")
    theirs = cast.program(peer.mount)
    ours.do(f"requests = Requests(1, 512, {os.RWF_APPEND})")
    append = {"asynchronously": "requests.submit(WRITE, f, 0); requests.outcomes()",
              "after a plain write": "os.pwrite(f, b'1' * 512, 512); os.pwritev(f, [b'Q' * 512], 0, os.RWF_APPEND)"}
    for name in "abcdefghij":  # at times the kernel hears of the growth before the append
        (peer.mount / name).write_bytes(b"0" * 512)
        ours.do(f"f = os.open('{name}', os.O_RDWR | os.O_DIRECT)")
        theirs.do(f"with opened('{name}', os.O_WRONLY | os.O_APPEND) as f: os.write(f, bytes(1024))")
        ours.do(append[way]).do("os.close(f)")
        saved = (peer.mount / name).read_bytes()
        assert saved[512:1536] == (bytes(512) if way == "asynchronously" else b"1" * 512) + bytes(512)


def test_a_guest_that_has_no_lease_keeps_out_a_peers_exclusive_lock(cast):
    host, peer = cast.lab().hosts
    (host.mount / "image").write_bytes(bytes(MiB))
    cast.qemu(blockdev(host.mount / "image", more=",read-only=on,force-share=on"))
    local, remote = (cast.holder(each.mount / "image") for each in (host, peer))
    assert local.ask(LOCK_ALL) is not None
    assert remote.ask(LOCK_ALL) is not None


def test_it_is_kept_out_by_one_too_and_keeps_its_own_until_it_ends(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    disk = blockdev(create(host.mount / "image"), more=ONLY_LOOKS)
    remote = cast.holder(peer.mount / "image").do(LOCK_ALL)
    assert cast.qemu(disk).status() == "ended"
    remote.do("set_lock(f, fcntl.F_UNLCK, 0, length=0)")
    guest = cast.qemu(disk)
    host.kill_daemon(RESTART).start()
    assert remote.ask(LOCK_ALL) is not None
    fence(lab, host)
    lab.atsfs("resume", host.mount)
    assert remote.ask(LOCK_ALL) is not None and guest.reads("\0", 0)
    guest.quit()
    wait_until(lambda: remote.ask(LOCK_ALL) is None, "the guest's lock to end")


@pytest.mark.parametrize("way", ["it never has one", "it unlocks", "it closes a descriptor"])
def test_a_lock_with_no_lease_on_a_guests_writing_descriptor_is_seen_at_once(cast, monkeypatch, way):
    host, peer = cast.lab().hosts
    path = create(host.mount / "image")
    remote = cast.holder(peer.mount / "image")
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(executable("qemu-system-x86_64")))
        guest = cast.holder(path)
    guest.do("import struct; ask = lambda f, what, kind, byte: "
             "fcntl.fcntl(f, what, struct.pack('hhqqi4x', kind, 0, byte, 1, 0))")
    for byte in [100] if way == "it never has one" else [100, 101]:
        guest.do(f"ask(f, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, {byte})")
    guest.do("ask(f, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, 200)")
    if way == "it unlocks":
        guest.do("ask(f, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 101)")
    if way == "it closes a descriptor":
        guest.do("g = os.open('image', os.O_RDONLY); ask(g, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 100); os.close(f)")
        guest.do("ask(g, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 101)")  # which waits for that close
    assert remote.ask(LOCK_ALL) is not None


@pytest.mark.parametrize("more", ["", ",read-only=on"])
def test_a_migration_needs_no_write_of_the_lock_record(cast, more):
    def disk(host):
        arguments = drive(host.mount / "image", "qcow2")
        return [arguments[0], arguments[1] + more, *arguments[2:]]

    lab = cast.lab()
    create(lab.hosts[0].mount / "image", "qcow2")
    source = cast.qemu(disk(lab.hosts[0]))
    if more:
        ticket = lab.atsfs("ticket", lab.hosts[0].mount / "image").stdout.strip()
        vouch(lab, lab.hosts[1].mount / "image", "--ticket", ticket)
    target = cast.target(disk(lab.hosts[1]))
    record = lab.json("inspect", lab.url, "locks", "/image")["records"][0]
    lab.san.fault("no-space", op="compare_and_write", sectors=f"{record['sector']}+1")
    assert source.migrates_to(target)
    wait_until(lambda: target.status() != "inmigrate", "the switchover", 120)
    assert target.status() == "running" and target.reads("\0", 0)
