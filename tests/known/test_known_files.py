"""Open bugs in what ordinary programs see: data, times, names and locks."""

import os
import random
import signal
import subprocess
import time

import pytest
from cast import cut_power, fill, outcome, peek, place_of_write

from known_issues import expect, known_issue
from lab_host import RESTART
from mounted import MiB, allocated
from processes import program

PIECE = 56 * 512  # no record of the volume has this length
LAG_SECONDS = 2
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


@known_issue("sync and syncfs save nothing")
def test_syncfs_saves_a_write(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A"))
    time.sleep(4)  # for the checkpoint, which flushes
    writer.do("os.pwrite(f, b'B' * 4096, 0); assert libc.syncfs(f) == 0")
    cut_power(lab, host)
    expect(peek(peer.mount / "file") == b"B", "the write is gone")


@known_issue("a crash moves on no time that was set, and a write's is recorded only once a second")
@pytest.mark.parametrize("change", ["os.utime(f, (1000, 1000))", "time.sleep(3); os.fchmod(f, 0o600)"])
def test_a_write_just_before_a_crash_moves_a_time_that_was_set(cast, change):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A")).do(change)
    before = (peer.mount / "file").stat().st_mtime_ns
    inode = lab.json("inspect", lab.url, "inode", "/file")["records"][0]["sector"]
    lab.san.fault("stall", where="fabric", host=host.name, op="compare_and_write", sectors=f"{inode}+1")
    writer.do(SAVE.format("B"))
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    time.sleep(LAG_SECONDS + 1)
    expect((peer.mount / "file").stat().st_mtime_ns != before, "rsync would skip the file")


@known_issue("a file grows before its data is there")
@pytest.mark.parametrize("readers_host", [0, 1], ids=["here", "on a peer"])
def test_a_reader_sees_no_zeros_where_an_append_is_landing(cast, readers_host):
    lab = cast.lab()
    writer = cast.holder(lab.hosts[0].mount / "log").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    reader = cast.holder(lab.hosts[readers_host].mount / "log")
    stall = lab.san.fault("stall", op="write", sectors=f"{place_of_write(lab, PIECE) + PIECE // 512}+1")
    writer.begin("os.write(f, b'B' * 4096)")
    lab.san.wait_until_held()
    time.sleep(LAG_SECONDS)
    seen = outcome(reader, f"answer = os.pread(f, 1, {PIECE})", seconds=3)
    lab.san.clear(stall)
    expect(seen != b"\0", "it read a zero that nobody wrote")


@known_issue("a peer's old size outlives the bytes that a truncate zeroes")
def test_a_peer_reads_no_zeros_after_a_truncate(cast):
    host, peer = cast.lab().hosts
    writer, reader = cast.holder(host.mount / "file"), cast.program(peer.mount)
    for _ in range(3):
        writer.do("os.pwrite(f, b'A' * 8000, 0); os.fsync(f)")
        time.sleep(1)
        reader.do("f = os.open('file', os.O_RDONLY); os.pread(f, MiB, 0)")
        writer.do("os.ftruncate(f, 100); os.fsync(f)")
        expect(0 not in reader.ask("os.pread(f, MiB, 0)"), "it read contents that the file never had")


@known_issue("a write that is refused for space has made its first part")
def test_an_append_that_fails_leaves_nothing(cast):
    host, = cast.lab(hosts=1, size="4G").hosts
    writer = cast.holder(host.mount / "log", "os.O_RDWR | os.O_CREAT | os.O_APPEND")
    writer.do("os.write(f, b'.' * (MiB - 5))")
    fill(cast.program(host.mount))
    answer = writer.ask("os.write(f, b'0123456789')")
    expect(answer != "ENOSPC" or not peek(host.mount / "log", MiB - 5), "five of its bytes are in the file")


@known_issue("the first write after a restart frees what was reserved beyond the end")
def test_a_reservation_outlives_a_restart(cast):
    host, = cast.lab(hosts=1).hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A"))
    writer.do("fallocate(f, KEEP_SIZE, 0, 64 * MiB); os.fsync(f)")
    host.kill_daemon(RESTART).start()
    writer.do("os.pwrite(f, b'B' * 4096, 4096); os.fsync(f)")
    expect(allocated(host.mount / "file") >= 64 * MiB, "the reserved space is gone")


@known_issue("two renames take a lease and a name's lock in opposite orders")
def test_two_renames_of_one_directory_do_not_wait_for_each_other(cast):
    lab = cast.lab(latency="100us-1ms")
    first, second = (cast.program(host.mount) for host in lab.hosts)
    deadline, turn = time.monotonic() + 20, 0
    while time.monotonic() < deadline:
        turn += 1
        first.do(f"os.makedirs('{turn}/D'); os.mkdir('{turn}/E')")
        first.begin(f"time.sleep({random.Random(turn).random() * 0.008}); os.rename('{turn}/E', '{turn}/D')")
        second.begin(f"os.rename('{turn}/E', '{turn}/D/E')")
        expect(first.has_answered(10) and second.has_answered(10), "the renames hang")
        first.answer()
        second.answer()


@known_issue("the loser of a race for a name waits for the file that had it")
def test_a_file_that_is_only_read_can_be_replaced_by_two_hosts_at_once(cast):
    lab = cast.lab(latency="100us-1ms")
    (lab.hosts[0].mount / "file").write_text("old")
    racers = [cast.program(host.mount) for host in lab.hosts]
    for _ in range(5):
        for number, racer in enumerate(racers):
            racer.do(f"os.close(os.open('new{number}', os.O_CREAT)); f = os.open('file', os.O_RDONLY)")
        for number, racer in enumerate(racers):
            racer.begin(f"os.rename('new{number}', 'file')")
        expect("EBUSY" not in [racer.answer() for racer in racers], "a rename got EBUSY")
        for racer in racers:
            racer.ask("os.close(f)")


@known_issue("a name that is still locked counts as an occupant")
def test_a_directory_that_was_seen_empty_can_be_removed(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    deleter = cast.program(host.mount).do("os.mkdir('d'); os.close(os.open('d/file', os.O_CREAT))")
    remover = cast.program(peer.mount)
    inode = lab.json("inspect", lab.url, "inode", "/d/file")["records"][0]["sector"]
    lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=f"{inode}+1", where="reply")
    deleter.begin("os.unlink('d/file')")
    answer = outcome(remover, "while os.path.exists('d/file'): time.sleep(0.01)\nos.rmdir('d')")
    expect(answer != "ENOTEMPTY", "rmdir got ENOTEMPTY")


@known_issue("atsfs limit reads both caps and writes both back")
def test_two_caps_that_are_set_at_once_both_hold(cast):
    lab = cast.lab(latency="1ms")
    here, there = (host.mount / "image" for host in lab.hosts)
    here.touch()
    for turn in range(1, 21):
        commands = [subprocess.Popen([program("atsfs"), "limit", *words]) for words in (
            [here, "--iops", str(1000 + turn)], [there, "--bandwidth", f"{100 + turn}M"])]
        if [command.wait(120) for command in commands] == [0, 0]:
            expect(lab.json("limit", here) == {"iops": 1000 + turn, "bytes_per_second": (100 + turn) * MiB},
                   "a cap that was confirmed is gone")


@known_issue("QEMU's other bytes are locked only on their own host")
def test_a_shared_lock_of_byte_100_keeps_out_a_peers_exclusive_lock(cast):
    first, second = (cast.holder(host.mount / "file") for host in cast.lab().hosts)
    first.do("set_lock(f, fcntl.F_RDLCK, 100)")
    expect(second.ask("set_lock(f, fcntl.F_WRLCK, 0, length=0)") is not None, "both hold their locks")


@known_issue("the kernel grants a directory's lock by itself")
def test_a_lock_on_a_directory_keeps_out_a_peer(cast):
    lock = "fcntl.flock(os.open('.', os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    first, second = (cast.program(host.mount) for host in cast.lab().hosts)
    first.do(lock)
    expect(second.ask(lock) is not None, "both hold the lock")


@known_issue("the kernel answers an asynchronous read from the size that it knows")
def test_an_asynchronous_read_finds_what_a_peer_has_appended(cast):
    host, peer = cast.lab().hosts
    (host.mount / "file").write_bytes(b"A" * 4096)
    reader = cast.holder(host.mount / "file", "os.O_RDONLY | os.O_DIRECT", imports="floods")
    reader.do("requests = Requests(1, 4096)")
    writer = cast.holder(peer.mount / "file").do("os.pwrite(f, b'A' * 4096, 0)")
    host.pause()
    writer.do("os.pwrite(f, b'B' * 4096, 4096); os.fsync(f)")
    time.sleep(LAG_SECONDS + 1)
    read = outcome(reader, "requests.submit(READ, f, 4096); answer = requests.outcomes_in_order()", seconds=3)
    expect(read != [0], "it found the end of the file")


@known_issue("the kernel serves its pages while no process of ours runs")
def test_sendfile_on_a_stopped_host_gives_no_old_bytes(cast):
    host, peer = cast.lab().hosts
    (host.mount / "file").write_bytes(b"A" * 4096)
    writer = cast.holder(peer.mount / "file").do(SAVE.format("A"))
    reader = cast.holder(host.mount / "file", "os.O_RDONLY").do("near, far = socket.socketpair()")
    send = "answer = far.recv(os.sendfile(near.fileno(), f, 0, 1))"
    assert outcome(reader, send, seconds=60) == b"A"
    for process in (host.pid, *host.keepers()):
        os.kill(process, signal.SIGSTOP)
    writer.do(SAVE.format("B"))
    time.sleep(LAG_SECONDS + 1)
    expect(outcome(reader, send, seconds=3) != b"A", "it sent what a peer has overwritten")


@known_issue("the kernel holds a file's lock for a write that waits for space")
def test_an_fsync_does_not_wait_behind_a_write_that_waits_for_space(cast):
    host, peer = cast.lab(size="1G", cache="protected", grace="100s").hosts
    (peer.mount / "file").write_bytes(b"x")
    writer = cast.holder(host.mount / "image").do("os.ftruncate(f, GiB)").do(SAVE.format("A"))
    syncer = cast.holder(host.mount / "image")
    peer.pause()  # with the last free space
    block = 1
    while (answer := outcome(writer, f"os.pwrite(f, b'B' * 4096, {block} * MiB)", seconds=5)) is None:
        block += 1
    if answer == "no answer":
        expect(outcome(syncer, "os.fsync(f)", seconds=5) is None, "the fsync waits too")
