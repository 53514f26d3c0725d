"""Openings, locks and requests race with each other, with fences and with an unmount, in daemons
that are built with AddressSanitizer. Whatever the order, each is answered, and nothing leaks."""

import collections
import errno
import fcntl
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from mounted import (
    KEEP_SIZE, PUNCH_HOLE, QEMU_FORBIDS_WRITERS, QEMU_WRITES, MiB, fallocate, opened, set_lock,
)
from processes import ROOT, wait_until

THREADS_PER_HOST, FENCES, STEPS_BETWEEN_FAULTS = 8, 3, 500
EXPECTED = {"EBUSY", "EAGAIN", "ENOENT", "ESTALE", "EIO", "ENOTCONN", "ECONNABORTED"}


def use_a_file(directory, choose):
    name = str(choose.randrange(6))
    file = os.open(name, os.O_RDWR | os.O_CREAT, dir_fd=directory)
    offset = choose.randrange(8 * MiB)
    actions = [
        lambda: os.pwrite(file, b"x" * choose.choice([1, 4096, MiB]), offset),
        lambda: os.pread(file, 65536, offset),
        lambda: os.fsync(file),
        lambda: os.ftruncate(file, offset),
        lambda: fallocate(file, PUNCH_HOLE | KEEP_SIZE, offset, 2 * MiB),
        lambda: os.copy_file_range(file, file, MiB, offset, offset + MiB),
        lambda: os.unlink(name, dir_fd=directory),
        lambda: os.close(os.dup(file)),
        *3 * [lambda: set_lock(
            file, choose.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK]),
            choose.choice([QEMU_WRITES, QEMU_FORBIDS_WRITERS]), choose.choice([1, 1, 0]),
            choose.choice([fcntl.F_OFD_SETLK, fcntl.F_SETLK]),
        )],
    ]
    try:
        for action in choose.choices(actions, k=4):
            action()
    finally:
        os.close(file)


def test_requests_race_with_fences_and_an_unmount(make_lab):
    lab = make_lab(size="8G", bin_directory=ROOT / "build-asan/bin")
    victim, survivor = lab.hosts
    outcomes, done = collections.Counter(), threading.Event()

    def work(directory, seed):
        choose = random.Random(seed)
        while not done.is_set():
            try:
                use_a_file(directory, choose)
                outcomes["done"] += 1
            except OSError as error:
                outcomes[errno.errorcode[error.errno]] += 1

    def let_them_work():
        goal = outcomes["done"] + STEPS_BETWEEN_FAULTS
        wait_until(lambda: outcomes["done"] > goal, "requests to succeed", 300)

    for host in lab.hosts:
        (host.mount / host.name).mkdir()
    with (
        opened(victim.mount / victim.name, os.O_RDONLY) as own,
        opened(survivor.mount / victim.name, os.O_RDONLY) as contested,
        opened(survivor.mount / survivor.name, os.O_RDONLY) as other,
        ThreadPoolExecutor(2 * THREADS_PER_HOST) as threads,
    ):
        directories = [own] * THREADS_PER_HOST + [contested] + [other] * (THREADS_PER_HOST - 1)
        workers = threads.map(work, directories, range(len(directories)))
        try:
            for fence in range(FENCES):
                let_them_work()
                survivor.call("evict", host=victim.name)
                victim.wait_for_rejoin(fence + 1)
            let_them_work()
            lab.stop_hosts()
        finally:
            done.set()
        list(workers)
    assert set(outcomes) - EXPECTED == {"done"} and outcomes["EIO"] > 0, outcomes
    lab.check()
