"""With `--snapshots`: a guest writes two disks, one write at a time, while other hosts snapshot
both. It goes from host to host, and at times is rolled back in between. Then it goes on with
clones of a snapshot, and its old disks are deleted. Its record lies apart."""

import concurrent.futures
import contextlib
import functools
import os
import shutil
import time
from pathlib import Path

from history.clients.export import ExportedImage
from history.clients.mount import Mount, run_atsfs
from history.clients.multi_host import MultiHostUser
from history.record import SNAPSHOTS, Recorder
from history.settings import KIB, MIB

PAGE = 4 * KIB
PLACES = (0, PAGE, MIB, 2 * MIB + PAGE)
VISITS, SNAPSHOTS_PER_VISIT, MOST_KEPT = 5, 2, 3
FIRST_CLONED_VISIT = 1  # by its end a rolled-back disk has been written, and a snapshot deleted


class SnapshottedGuest(MultiHostUser):
    def __init__(self, settings, folder, number):
        super().__init__(settings, folder, number)
        self.recorder = functools.cache(lambda host: Recorder(Path(folder, SNAPSHOTS), host, self.clock))
        self.home = self.directory = f"snapshots{number}"
        self.disks, self.kept, self.names = [], [], 0

    def live(self):
        """However slow the run, it takes, reads, rolls back to, clones and deletes at least one snapshot."""
        self.clock.sleep_until(self.settings.begin)
        while True:
            self.insist(self.create_disks)
            for visit in range(VISITS):
                if visit > FIRST_CLONED_VISIT + 1 and self.stopped():
                    break
                self.insist(self.visit)
                self.read_all()
                if visit == 0 or self.choices.random() < 0.3:
                    self.roll_back(self.choices.choice(self.kept))
                while len(self.kept) > MOST_KEPT:
                    name = self.kept.pop(self.choices.randrange(len(self.kept)))
                    with contextlib.suppress(OSError), self.plain_mount() as mount:
                        self.command(mount, "delete", self.directory, name, "-r")
                if visit == FIRST_CLONED_VISIT or (visit > FIRST_CLONED_VISIT and self.choices.random() < 0.3):
                    self.go_on_with_clones(self.choices.choice(self.kept))
            self.insist(self.read_disks)
            self.insist(self.delete_disks, self.home)
            if self.stopped():
                return

    def plain_mount(self):
        host = self.choices.choice(self.settings.names)
        return Mount(self.recorder(host), f"{self.folder}/{host}/mnt")

    def insist(self, action, *arguments):
        while True:
            try:
                with self.plain_mount() as mount:
                    return action(mount, *arguments)
            except OSError:
                if self.clock.now() > self.settings.end + self.settings.reclaim_deadline:
                    raise
                time.sleep(0.2)

    def command(self, mount, verb, path, name, *options, **fields):
        with mount.recorder.request(verb + "_snapshot", path=path, target=name, **fields):
            run_atsfs("snapshot", verb, *options, f"{mount.mountpoint}/{path}@{name}")

    def create_disks(self, mount):
        self.delete_disks(mount, self.home)
        os.mkdir(self.home, dir_fd=mount.root)
        self.make_directory(mount)
        self.disks, self.kept = [], []
        for _ in range(2):
            with mount.create(self.directory) as disk:
                disk.truncate(3 * MIB)
                disk.fsync()
            self.disks.append(disk)

    def make_directory(self, mount):
        self.names += 1
        self.directory = f"{self.home}/{self.names}"
        os.mkdir(self.directory, dir_fd=mount.root)

    def delete_disks(self, mount, directory):
        with contextlib.suppress(FileNotFoundError):
            os.stat(directory, dir_fd=mount.root)
            run_atsfs("snapshot", "delete", "-r", "--all", f"{mount.mountpoint}/{directory}")
            shutil.rmtree(directory, dir_fd=mount.root)

    def clone_disks(self, mount, name):
        """A clone keeps its disk's file name, which its stamps repeat. Each attempt has a new directory."""
        self.make_directory(mount)
        paths = [f"{self.directory}/{os.path.basename(disk.path)}" for disk in self.disks]
        for disk, path in zip(self.disks, paths):
            with mount.recorder.request("clone_snapshot", file=disk.file, path=disk.path, target=name):
                run_atsfs("clone", f"{mount.mountpoint}/{disk.path}@{name}", f"{mount.mountpoint}/{path}")
        return paths

    def go_on_with_clones(self, name):
        self.insist(self.read_disks)  # the last chance to judge a rollback or a deletion
        self.read_all()
        former = self.directory
        for disk, path in zip(self.disks, self.insist(self.clone_disks, name)):
            disk.path = path
        self.kept = []
        self.insist(self.delete_disks, former)

    def visit(self, mount):
        self.read_disks(mount)
        is_exported = not self.stopped() and self.choices.random() < 0.5
        with contextlib.ExitStack() as stack:
            disks = [
                stack.enter_context(
                    ExportedImage(mount, disk.path, self.settings.end) if is_exported
                    else mount.open(disk.path, os.O_RDWR | self.choices.choice([0, os.O_DIRECT])))
                for disk in self.disks
            ]
            for disk in disks:
                disk.write(0, PAGE)
            taking = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1)).submit(self.take)
            while not taking.done():
                self.choices.choice(disks).write(self.choices.choice(PLACES), PAGE)
                time.sleep(self.settings.pace)
            taking.result()

    def take(self):
        for _ in range(SNAPSHOTS_PER_VISIT):
            self.names += 1
            with self.plain_mount() as mount:
                self.command(mount, "create", self.directory, f"s{self.names}", "-r")
            self.kept.append(f"s{self.names}")

    def read_disks(self, mount):
        for disk in self.disks:
            with mount.open(disk.path, os.O_RDWR | os.O_DIRECT) as image:
                image.lock("lock")
                for place in PLACES:
                    image.read(place, PAGE)

    def read_snapshot(self, mount, disk, name):
        with mount.open(f"{disk.path}@{name}", os.O_RDONLY) as snapshot:
            for place in PLACES:
                snapshot.read(place, PAGE)

    def read_all(self):
        for name in self.kept:
            for disk in self.disks:
                self.insist(self.read_snapshot, disk, name)

    def roll_back(self, name):
        for disk in self.disks:
            self.insist(functools.partial(self.command, file=disk.file), "rollback", disk.path, name)
