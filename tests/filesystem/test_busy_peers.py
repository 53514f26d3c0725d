"""What a file's other users get while one host keeps opening, writing or trimming it."""

import contextlib
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from mounted import GiB, MiB, fallocate, opened, run
from processes import wait_until

PUNCH = 3


@contextlib.contextmanager
def repeated(action):
    over = threading.Event()

    def repeat():
        while not over.is_set():
            action()

    with ThreadPoolExecutor(1) as pool:
        repeating = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
        repeating.result()


def test_a_slow_reader_is_not_starved_by_a_peer_that_opens_for_each_append(make_lab):
    lab = make_lab(hosts=2)
    writer, reader = lab.hosts
    (writer.mount / "log").write_bytes(b"x" * MiB)

    def append():
        with opened(writer.mount / "log", os.O_WRONLY | os.O_APPEND) as log:
            os.write(log, b"line\n")

    with opened(reader.mount / "log", os.O_RDONLY) as log, repeated(append):
        lab.san.fault("slow", host=reader.name, op="read", delay="30ms")
        for _ in range(3):
            assert os.pread(log, MiB, 0) == b"x" * MiB


def test_one_large_trim_makes_readers_start_again_only_once(make_lab):
    lab = make_lab(hosts=1, size="64G")
    host = lab.hosts[0]
    with opened(host.mount / "disk") as disk:
        fallocate(disk, 0, 0, 16 * GiB)
        fallocate(disk, PUNCH, 0, 16 * GiB)
        wait_until(lambda: host.counters()["blocks_freed"] == 16 * 1024, "the frees")
    # The tidier may have begun before the trim had ended, and raised it for each of the two parts.
    assert lab.json("inspect", None, "lease", "/disk")["records"][0]["fields"]["reuse_count"] <= 2


def test_a_copy_finds_no_end_where_a_peer_fills_a_hole(make_lab):
    lab = make_lab(hosts=2, latency="1ms")
    here, there = (host.mount for host in lab.hosts)
    with opened(here / "disk") as disk:
        os.ftruncate(disk, 8 * MiB)

        def write_and_trim():
            os.pwrite(disk, b"x" * 4096, 0)
            time.sleep(random.random() / 100)
            fallocate(disk, PUNCH, 0, MiB)
            time.sleep(random.random() / 100)

        with opened(there / "disk") as source, opened(there / "copy") as copy, repeated(write_and_trim):
            for _ in range(100):
                assert os.copy_file_range(source, copy, 4096, 0, 0) == 4096


def test_a_closed_file_can_be_written_while_the_array_unmaps_its_trim(cast):
    """Each close cuts a turn of the tidier short, and from the fourth on it makes the release wait."""
    lab = cast.lab()
    host, peer = lab.hosts
    trimmer, writer = cast.holder(host.mount / "disk"), cast.program(peer.mount)
    trimmer.do("os.write(f, b'x' * 8 * MiB); os.close(f)")
    earlier = None
    for block in range(1, 7):
        trimmer.do("f = os.open('disk', os.O_RDWR); os.pwrite(f, b'y' * 4096, 0)")
        # It lets by the one command that the earlier stall holds.
        stall = lab.san.fault("stall", host=host.name, op=["write_same", "unmap"], skip=int(block > 1))
        trimmer.do(f"fallocate(f, {PUNCH}, {block} * MiB, MiB)")
        if block > 1:
            lab.san.clear(earlier)
        wait_until(lambda: host.counters()["blocks_freed"] == block, "the next turn")
        lab.san.wait_until_held()
        trimmer.do("os.close(f)")
        writer.do("f = os.open('disk', os.O_RDWR); os.pwrite(f, b'z' * 4096, 0); os.close(f)")
        earlier = stall
    lab.san.clear(earlier)


def test_a_starved_read_does_not_hold_up_a_stop_for_long(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do("os.write(f, b'x' * MiB)")
    reader = cast.holder(peer.mount / "file", "os.O_RDONLY")
    writer.begin("while True: os.pwrite(f, b'x' * 100, MiB); os.ftruncate(f, MiB + 1)")
    lab.san.fault("slow", host=peer.name, op="read", delay="20ms")
    reader.begin("while True: os.pread(f, MiB, 0)")
    time.sleep(2)
    peer.signal(signal.SIGTERM)
    peer.wait_for_exit(50)


def test_nor_do_many(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do("os.write(f, b'x' * MiB)")
    reader = cast.holder(peer.mount / "file", "os.O_RDONLY").do("import threading")
    writer.begin("while True: os.pwrite(f, b'x' * 100, MiB); os.ftruncate(f, MiB + 1)")
    lab.san.fault("slow", host=peer.name, op="read", delay="20ms")
    reader.do("for _ in range(256): threading.Thread(target=os.pread, args=(f, MiB, 0)).start()")
    time.sleep(2)
    peer.signal(signal.SIGTERM)
    assert peer.wait_for_exit(90) == 0


def test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros(make_lab):
    lab = make_lab(hosts=2, size="16G", grace="60s", stale_window="60s")
    (writer, reader), end = lab.hosts, 300 * MiB

    def stall(host, op, *record):
        pages = lab.json("inspect", None, *record)["records"]
        return [lab.san.fault("stall", host=host.name, op=op, sectors=f"{page['sector']}+8") for page in pages]

    def append():
        # Not in this process, whose children would inherit the descriptor and wait to close it.
        run(sys.executable, "-c", "import os, sys; file = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND);"
            "os.write(file, b'B' * 4096); os.close(file)", writer.mount / "file")

    def size_in_root():
        return max(page["fields"]["size"] for page in lab.json("inspect", None, "root", "/file")["records"])

    with opened(writer.mount / "file") as file:
        os.pwrite(file, b"A" * 4096, end - 4096)
    wait_until(lambda: lab.json("ls")["files"][0]["holder"] is None, "the release")
    with opened(reader.mount / "file", os.O_RDONLY | os.O_DIRECT) as file, ThreadPoolExecutor(2) as threads:
        time.sleep(2)  # until its view has expired
        try:
            roots = stall(reader, "read", "root", "/file")
            stall(writer, "write", "leaf", "/file", "300")
            reading = threads.submit(os.pread, file, 4096, end)
            lab.san.wait_until_held(2)
            threads.submit(append)
            wait_until(lambda: size_in_root() > end, "the root")
            for fault in roots:
                lab.san.clear(fault)
            assert reading.result(60) in (b"", b"B" * 4096)
        finally:
            lab.san.clear()
