"""Random calls that depend on a file's size, through all of its inodes, against a model. A call
does just what it would on a local filesystem, or fails as the documents allow and does nothing.

A seed decides the calls, but not how those of a crowd fall. ATSFS_SEEDS gives the number of seeds.
"""

import contextlib
import errno
import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_several_inodes import FALSE_SIZE, Scene, call, kernels_size

from mounted import MiB, opened, succeeds
from processes import wait_until

STEPS, DESCRIPTORS, RECORD = 120, 4, 8
REFUSALS = ("EINTR", "EBUSY")


class Run:
    def __init__(self, scene, restart_daemon, seed):
        self.scene, self.restart_daemon, self.random = scene, restart_daemon, random.Random(seed)
        self.model, self.numbers = bytearray(b"AAAAAAAA"), itertools.count()
        self.descriptors = [self.open() for _ in range(DESCRIPTORS)]

    def name(self):
        return self.random.choice([self.scene.mount, self.scene.export])

    def open(self):
        return os.open(self.name(), os.O_RDWR)

    def close_all(self):
        while self.descriptors:
            with contextlib.suppress(OSError):
                os.close(self.descriptors.pop())

    def record(self):
        return f"{next(self.numbers):07};"

    def resize(self, size):
        self.model[:] = self.model[:size].ljust(size, b"\0")

    def near_the_end(self):
        return max(0, len(self.model) + RECORD * self.random.choice([-9, -2, -1, 0, 1, 3, 600, MiB // RECORD]))

    def write_at(self, descriptor, offset, *options):
        record, route = self.record(), self.random.choice(["sync", "aio", "uring"])
        answer = call(descriptor, "write", route, offset, record, *options)
        if answer in REFUSALS:
            return
        assert answer == str(RECORD)
        self.resize(max(len(self.model), offset))
        self.model[offset:offset + RECORD] = record.encode()
        assert call(descriptor, "read", "aio", offset, RECORD) == record

    def append(self, descriptor):
        self.write_at(descriptor, len(self.model), "append")

    def write(self, descriptor):
        self.write_at(descriptor, self.near_the_end())

    def fail_to_write(self, descriptor):
        assert call(descriptor, "write", "aio", len(self.model) + 16 * MiB, "CC", "unmapped") == "EFAULT"

    def ftruncate(self, descriptor):
        answer = call(descriptor, "truncate", "sync", size := self.near_the_end(), "-")
        if answer not in REFUSALS:
            assert answer == "0"
            self.resize(size)

    def truncate(self, _):
        os.truncate(self.name(), size := self.random.choice([RECORD, self.near_the_end()]))
        self.resize(size)

    def empty(self, _):
        self.name().write_bytes(b"")
        self.resize(0)

    def seek(self, descriptor):
        os.lseek(descriptor, 0, os.SEEK_END)

    def stat(self, descriptor):
        assert os.fstat(descriptor).st_size == len(self.model)

    def reopen(self, descriptor):
        os.close(descriptor)
        self.descriptors[self.descriptors.index(descriptor)] = self.open()

    def compare(self, _):
        assert self.name().read_bytes() == self.model

    def let_the_peer_change_it(self, _):
        """Only descriptors that have yet to write can stay open through that."""
        def take_the_lease():
            with opened(self.scene.theirs) as theirs:
                os.pwrite(theirs, self.model[:1], 0)

        self.close_all()
        self.resize(max(len(self.model), RECORD))
        os.truncate(self.scene.mount, len(self.model))
        wait_until(lambda: succeeds(take_the_lease), "the lease")
        self.descriptors = [self.open() for _ in range(DESCRIPTORS)]
        os.truncate(self.scene.theirs, size := self.near_the_end())
        self.resize(size)
        os.truncate(self.scene.mount, size)  # or a read could lag

    def restart(self, _):
        self.restart_daemon()

    def fence(self, _):
        for descriptor in self.descriptors:
            os.fsync(descriptor)
        self.scene.fence(self.descriptors[0])
        for descriptor in self.descriptors:
            wait_until(lambda: kernels_size(descriptor) == FALSE_SIZE, "the false size")
            assert call(descriptor, "read", "aio", len(self.model), 1) == "EIO"
            assert call(descriptor, "write", "sync", 0, "C", "append") == "EIO"
        self.scene.resume()
        assert {kernels_size(descriptor) for descriptor in self.descriptors} == {len(self.model)}

    def crowd(self, _, chance_of_a_restart=0.25):
        """All append at once, beside a reader and perhaps a restart."""
        restarts = self.random.random() < chance_of_a_restart
        # With no daemon, a child would never get past the closing of its descriptors.
        manners = ["sync"] * 5 + ["seek"] * 2 + ([] if restarts else ["aio", "fail"])

        def keep_appending(descriptor, dice, records):
            made = []
            for record in records:
                manner = dice.choice(manners)
                if manner == "seek":
                    self.seek(descriptor)
                if manner == "fail":
                    self.fail_to_write(descriptor)
                if manner == "aio":
                    answer = call(descriptor, "write", "aio", 0, record, "append")
                    assert answer in (str(RECORD), *REFUSALS)
                    is_made = answer == str(RECORD)
                else:
                    is_made = succeeds(lambda: os.pwritev(descriptor, [record.encode()], 0, os.RWF_APPEND), [errno.EBUSY])
                made += [record.encode()] * is_made
            return made

        with ThreadPoolExecutor(DESCRIPTORS) as threads, opened(self.scene.mount, os.O_RDONLY) as reader:
            appenders = [threads.submit(keep_appending, descriptor, random.Random(self.random.random()),
                                        [self.record() for _ in range(12)]) for descriptor in self.descriptors]
            if restarts:
                self.restart(None)
            while not all(appender.done() for appender in appenders):
                os.pread(reader, MiB, len(self.model))
        made = [record for appender in appenders for record in appender.result()]
        tail = self.scene.mount.read_bytes()[len(self.model):]
        assert sorted(tail[at:at + RECORD] for at in range(0, len(tail), RECORD)) == sorted(made)
        self.model += tail

    WEIGHTS = {append: 12, write: 6, fail_to_write: 4, ftruncate: 4, truncate: 2, empty: 2, seek: 4, stat: 4,
               reopen: 10, compare: 6, let_the_peer_change_it: 2, restart: 1, fence: 1, crowd: 4}

    def step(self):
        (action,) = self.random.choices(list(self.WEIGHTS), self.WEIGHTS.values())
        descriptor = self.random.choice(self.descriptors)
        print(action.__name__, self.descriptors.index(descriptor), len(self.model))
        action(self, descriptor)


@pytest.mark.parametrize("seed", range(int(os.environ.get("ATSFS_SEEDS", 4))))
def test_random_calls_agree_with_a_model(make_lab, seed):
    lab = make_lab(hosts=2, size="4G", grace="60s", stale_window="60s", latency="200us")
    scene = Scene(lab)
    with scene.restarter() as restart_daemon:
        run = Run(scene, restart_daemon, seed)
        try:
            for _ in range(STEPS):
                run.step()
        finally:
            run.close_all()
    assert scene.theirs.read_bytes() == run.model


@pytest.mark.parametrize("seed", range(int(os.environ.get("ATSFS_SEEDS", 4))))
def test_no_append_of_a_crowd_is_lost_in_a_restart(make_lab, seed):
    scene = Scene(make_lab(hosts=2, size="4G", grace="60s", stale_window="60s", latency="200us"))
    with scene.restarter() as restart_daemon:
        run = Run(scene, restart_daemon, seed)
        try:
            for _ in range(25):
                run.crowd(None, chance_of_a_restart=1)
        finally:
            run.close_all()
