"""What a file's other users get while one host keeps opening, writing or trimming it."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from mounted import GiB, MiB, fallocate, opened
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


def test_a_closed_file_can_be_written_while_the_array_unmaps_its_trim(make_lab):
    lab = make_lab(hosts=2, size="1T")
    with opened(lab.hosts[0].mount / "disk") as disk:
        os.pwrite(disk, b"x" * MiB, 0)
        fallocate(disk, 0, 0, 100 * GiB)
        slowness = lab.san.fault("slow", op=["write_same", "unmap"], delay="3s")
        fallocate(disk, PUNCH, GiB, 99 * GiB)
    for turn in range(80):
        with opened(lab.hosts[turn % 2].mount / "disk") as disk:
            os.pwrite(disk, b"y" * 4096, 0)
            time.sleep(0.6 * random.random())
    lab.san.clear(slowness)
