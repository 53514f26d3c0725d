"""A request that the next daemon starts again meets each check that it met the first time."""

import os
import subprocess

import pytest
from test_restart import new_lab, restart_while_held, start_program  # noqa: F401

from mounted import MiB
from processes import wait_until


@pytest.mark.parametrize("way", ["mount", "export"])
def test_an_ftruncate_fails_after_a_takeover(new_lab, start_program, way):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    path = host.mount / "disk"
    path.touch()
    if way == "export":
        lab.atsfs("export", path, "--file", path := host.directory / "disk.file")
    caller = start_program(host).do(f"f = os.open('{path}', os.O_RDWR); os.write(f, bytes(2 * MiB)); os.fsync(f)")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    stall = lab.san.fault("stall", host=host.name, op="write")
    caller.begin("os.ftruncate(f, MiB)")
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.fault("drop", host=host.name)
    lab.san.clear(stall)
    lab.atsfs("evict", peer.mount, host.name)
    (peer.mount / "disk").write_bytes(data := b"B" * 4 * MiB)
    host.start()
    assert caller.answer() == "EIO"
    assert (peer.mount / "disk").read_bytes() == data


@pytest.mark.parametrize("call", ["os.ftruncate(f, 0)", "os.truncate('log', 0)", "os.open('log', os.O_RDWR | os.O_TRUNC)"])
def test_a_truncate_that_was_made_is_not_made_again(new_lab, start_program, call):
    """Its daemon dies as it publishes the new size."""
    lab = new_lab()
    host = lab.hosts[0]
    (host.mount / "log").write_bytes(b"old")
    lab.atsfs("export", host.mount / "log", "--file", export := host.directory / "log.file")
    caller = start_program(host).do("f = os.open('log', os.O_RDWR); os.write(f, b'old'); os.fsync(f)")
    writer = start_program(host).do(f"f = os.open('{export}', os.O_RDWR | os.O_DSYNC); os.write(f, b'old')")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    root = lab.json("inspect", lab.url, "root", "/log")["records"][0]["sector"]
    stall = lab.san.fault("stall", host=host.name, op="write", sectors=f"{root}+1", count=1)
    caller.begin(call)
    lab.san.wait_until_held()
    writer.do("os.pwrite(f, b'new', 0)")
    assert not caller.has_answered()
    restart_while_held(lab, host, stall)
    assert caller.answer() is None and (host.mount / "log").read_bytes() == b"new"


def test_a_lookup_that_finds_another_file_leaves_the_first_its_node(new_lab, start_program):
    host, peer = new_lab(hosts=2).hosts
    (peer.mount / "a").write_bytes(b"OLD")
    (peer.mount / "new").write_bytes(b"NEW")
    caller = start_program(host)
    # The first answer is about the directory. The daemon dies as it would give the second.
    with subprocess.Popen(["strace", "-p", str(host.pid), "-P", "/dev/fuse", "-o", "/dev/null", "-e", "trace=writev",
                           "-e", "inject=writev:error=EINTR:signal=KILL:when=2"], stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            caller.begin("answer = os.stat('a').st_ino")
            host.wait_for_exit()
        finally:
            tracer.kill()
    os.rename(peer.mount / "a", peer.mount / "old")
    os.rename(peer.mount / "new", peer.mount / "a")
    host.start()
    assert caller.answer() == (peer.mount / "a").stat().st_ino
    assert caller.ask("open('old').read(), open('a').read()") == ("OLD", "NEW")


def test_a_guests_lock_still_meets_another_hosts(new_lab, start_program):
    """The daemon dies with the lease taken, as it reads the file's locks."""
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    start_program(peer).do("f = os.open('image', os.O_RDWR | os.O_CREAT); os.close(f)\n"
                           "f = os.open('image', os.O_RDWR); set_lock(f, fcntl.F_WRLCK, 0, 1000)")
    guest = start_program(host).do("f = os.open('image', os.O_RDWR)")
    locks = lab.json("inspect", lab.url, "locks", "/image")["records"][0]["sector"]
    stall = lab.san.fault("stall", host=host.name, op="read", sectors=f"{locks}+1", count=1)
    guest.begin("set_lock(f, fcntl.F_RDLCK, 101)")
    lab.san.wait_until_held()
    restart_while_held(lab, host, stall)
    assert guest.answer() == "EAGAIN"
