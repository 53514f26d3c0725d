"""The steps before and after the load, made by a host of their own that no fault is aimed at."""

import concurrent.futures
import contextlib
import errno
import os
import random
import time

from history.clients.guest_io import LARGE, REACH, GuestIo
from history.clients.mount import file_id, run_atsfs
from history.clients.multi_host import COPIES, MULTI_HOST
from history.settings import GIB, KIB, MIB

NAME = "inspector"
FILL_SAMPLES = 200
THREADS = 4


class Inspector:
    def __init__(self, settings, mount):
        self.settings, self.mount, self.recorder = settings, mount, mount.recorder
        self.directories = ["filler", "bursts", "drafts", *settings.pools, *settings.contested]

    def prepare(self):
        inboxes = [f"inbox/{name}" for name in self.settings.names]
        for directory in [*self.directories, MULTI_HOST, COPIES, "published", "inbox", *inboxes]:
            os.mkdir(directory, dir_fd=self.mount.root)
        capacity = self.mount.free_bytes()
        self.recorder.event("capacity", result=capacity)
        if self.settings.fill:
            with self.mount.create("filler") as filler:
                self.reserve(filler, int(capacity * self.settings.fill) // MIB * MIB)
                filler.fsync()

    def verify_everything(self):
        """Takes every image, from the dead too, and reads all that was ever written to it."""
        for path in self.mount.list("filler"):
            self.mount.unlink(path)
        for path in self.mount.list(MULTI_HOST):  # each has been verified by its own user
            self.patiently(self.mount.unlink, path)
        for name in os.listdir(copies := f"{self.mount.mountpoint}/{COPIES}"):
            self.patiently(os.unlink, f"{copies}/{name}")
        with concurrent.futures.ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(self.patiently, [self.verify] * len(paths := self.paths()), paths))
        self.recorder.event("final_listing", result=[file_id(path) for path in self.paths()])

    def empty_and_fill(self):
        for path in self.paths():
            self.patiently(self.mount.unlink, path)
        with self.mount.create("filler", os.O_DIRECT) as image:
            image.write(0, 4 * KIB)
            reached = self.reserve(image, self.settings.size_gib * GIB)
            self.recorder.event("filled", result=reached)
            image.write(0, 4 * KIB)
            image.truncate(reached)
            for spot in range(MIB, reached, max(1, reached // MIB // FILL_SAMPLES) * MIB):
                image.write(spot, 4 * KIB)
                image.read(spot - REACH, 2 * REACH)
            image.discard(0, 2 * MIB)
            image.fsync()
            image.read(0, 2 * MIB)
        self.mount.unlink(image.path)

    def paths(self):
        return [path for directory in self.directories for path in self.mount.list(directory)]

    def verify(self, path):
        with contextlib.suppress(OSError):  # a handoff that was not taken up holds for a minute
            run_atsfs("handoff", f"{self.mount.mountpoint}/{path}", "--cancel")
        with self.mount.open(path, os.O_RDWR | os.O_DIRECT) as image:
            io = GuestIo(image, random.Random(0), pace=0)
            io.take()
            io.verify(LARGE)

    def patiently(self, action, *arguments):
        """Waits out a takeover. The checker decides whether a refusal came too late."""
        give_up = time.monotonic() + self.settings.reclaim_deadline + 5
        while True:
            try:
                return action(*arguments)
            except OSError as error:
                if error.errno not in (errno.EBUSY, errno.EAGAIN) or time.monotonic() > give_up:
                    raise
            time.sleep(0.2)

    def reserve(self, image, wanted):
        """Once there have been snapshots, only writes get the last 2%, and zeroing is one."""
        reached, step, take = 0, 4 * GIB, image.zero if self.settings.snapshots else image.reserve
        while (step := min(step, wanted - reached) // MIB * MIB) > 0:
            try:
                self.patiently(take, reached, step)
                reached += step
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step //= 2
        return reached
