"""Open bugs in what ordinary programs see: data, times, names and locks."""

import itertools
import os
import signal
import time

from cast import outcome

from known_issues import expect, known_issue
from mounted import MiB
from processes import wait_until

LAG_SECONDS = 2
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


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
    processes = host.pid, *host.keepers()
    for old, new in itertools.pairwise("ABCDEF"):  # the page may be dropped just before the stop
        wait_until(lambda: outcome(reader, send, seconds=60) == old.encode(), "the page to be cached")
        for process in processes:
            os.kill(process, signal.SIGSTOP)
        writer.do(SAVE.format(new))
        time.sleep(LAG_SECONDS + 1)
        sent = outcome(reader, send, seconds=3)
        expect(sent != old.encode(), "it sent what a peer has overwritten")
        for process in processes:
            os.kill(process, signal.SIGCONT)
        if sent == "no answer":
            reader.answer()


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


@known_issue("any reuse of a file's blocks voids every read of it that is under way")
def test_a_slow_reader_is_not_starved_by_a_peer_that_keeps_trimming(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do("os.write(f, b'x' * MiB)")
    reader = cast.holder(peer.mount / "file", "os.O_RDONLY")
    writer.begin("while True: os.pwrite(f, b'y' * 100, 2 * MiB); os.ftruncate(f, MiB)")
    lab.san.fault("slow", host=peer.name, op="read", delay="10ms")
    expect(outcome(reader, "answer = os.pread(f, 1, 0)") == b"x", "bytes that never change cannot be read")
