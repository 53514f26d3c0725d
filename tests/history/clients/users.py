"""The kinds of user that a client has, each a thread."""

import contextlib
import errno
import os
import random
import time

from history.clients.export import ExportedImage
from history.clients.file_export import attach
from history.clients.guest_io import REFUSALS, GuestIo
from history.clients.mount import Mount, file_id
from history.settings import KIB, MIB

IMAGES_PER_HOST = 3
CONFIGURATIONS = 3
CONFIGURATION_LIMIT = 64 * KIB
BURST_WRITES = 20
CONTESTED_BYTES = 64 * KIB
BUSY_PLACE = 64 * KIB, 4 * KIB  # a place that lies before every spot


def burst_times(settings):
    gap = settings.seconds / (settings.bursts + 1)
    return [settings.begin + gap * (index + 1) for index in range(settings.bursts)]


class User:
    """Repeats round() and starts over after any error, which the checker will judge."""

    def __init__(self, client, number):
        self.client, self.settings = client, client.settings
        self.choices = random.Random(f"{self.settings.seed} {client.host} {number}")

    def live(self):
        client = self.client
        while not client.stopped.is_set():
            try:
                with attach(self.settings, self.choices, client.recorder, client.mountpoint) as mount:
                    self.round(mount)
            except OSError as error:
                if error.errno not in (errno.EBUSY, errno.ENOENT):
                    time.sleep(0.2)
            time.sleep(self.settings.pace * 10)

    def io(self, image):
        return GuestIo(image, self.choices, self.settings.pace)

    def caching(self):
        return self.choices.choice([0, os.O_DIRECT])

    def pool(self):
        return self.choices.choice(self.settings.pools)

    def work(self, image, steps):
        io = self.io(image)
        io.take()
        io.verify()
        io.run(steps, self.client.stopped.is_set)
        if self.choices.random() < 0.7:  # otherwise close() alone must publish it
            image.fsync()


class Guest(User):
    """Keeps an image for a long time, and comes back to it after an error."""

    path = None

    def round(self, mount):
        if self.path is None:
            with mount.create(self.pool()) as image:
                self.path = image.path
                image.truncate(self.io(image).size)
        with self.client.alone_with(self.path):
            try:
                with mount.open(self.path, os.O_RDWR | self.caching()) as image:
                    self.work(image, self.choices.randint(50, 500))
                    image.fsync()
            except OSError as error:
                if error.errno in (errno.EBUSY, errno.ENOENT):
                    self.path = None
                raise
        if self.choices.random() < 0.3:
            self.path = None


class Contender(User):
    """Goes for any image, held or not: writes to it, hands it on, renames it or deletes it."""

    def round(self, mount):
        for path in self.handed_to_us(mount):
            with self.client.alone_with(path):
                self.borrow(mount, path)
        paths = mount.list(self.pool())
        if not paths:
            return
        crowded = len(paths) * len(self.settings.pools) > IMAGES_PER_HOST * self.settings.hosts
        actions = [self.borrow, self.migrate, self.rename, self.delete]
        action = self.choices.choices(actions, [10, 1, 3, 15 if crowded else 0.5])[0]
        path = self.choices.choice(paths)
        with self.client.alone_with(path):
            action(mount, path)

    def borrow(self, mount, path):
        with mount.open(path, os.O_RDWR | self.caching()) as image:
            if self.choices.random() < 0.3:
                self.io(image).verify()
            if self.choices.random() < 0.3:
                image.lock("lock")
            self.work(image, self.choices.randint(1, 25))

    def migrate(self, mount, path):
        successor = self.choices.choice(
            [name for name in self.settings.names if name != self.client.host]
        )
        with mount.open(path, os.O_RDWR | self.caching()) as image:
            self.work(image, 5)
            image.fsync()
            image.hand_off(successor)
            note = f"inbox/{successor}/{path.replace('/', '+')}"
            with mount.recorder.request("note", path=note):
                os.close(os.open(note, os.O_CREAT | os.O_WRONLY, dir_fd=mount.root))
            time.sleep(self.choices.uniform(0, 1))
            self.io(image).write()  # the source must not get in again behind its successor

    def handed_to_us(self, mount):
        for note in mount.list(f"inbox/{self.client.host}"):
            with mount.recorder.request("note", path=note):
                os.unlink(note, dir_fd=mount.root)
            yield os.path.basename(note).replace("+", "/")

    def rename(self, mount, path):
        mount.rename(path, mount.new_path(self.pool(), file_id(path)))

    def delete(self, mount, path):
        with mount.open(path, os.O_RDWR) as image:  # a last look, or a lost write would go unseen
            self.io(image).take()
            self.io(image).verify()
        mount.unlink(path)


class ExportedGuest(User):
    """A guest on the fast path. Its handle lives on when its daemon restarts."""

    def round(self, mount):
        with mount.create("drafts") as image:  # where nobody shrinks it before the guest runs
            image.truncate(self.io(image).size)
        path, until = image.path, self.settings.end
        with self.client.alone_with(path), ExportedImage(mount, path, until) as disk:
            self.io(disk).take()
            with Mount(mount.recorder, mount.mountpoint) as now:  # the daemon may be a new one
                now.rename(path, now.new_path(self.pool(), image.file))
            self.work(disk, self.choices.randint(50, 600))
            disk.fsync()


class BusyGuest(User):
    """A guest that is busy enough to be given a worker. Beside its recorded requests, the same
    handle reads one saved place at full speed. Those reads are only compared with each other."""

    def round(self, mount):
        with mount.create("drafts") as image:  # where nobody shrinks it before the guest runs
            image.truncate(self.io(image).size)
        with self.attach(mount, image.path) as disk:
            io = self.io(disk)
            io.take()
            disk.write(*BUSY_PLACE)
            disk.fsync()
            with disk.reading_busily(*BUSY_PLACE):
                with Mount(mount.recorder, mount.mountpoint) as now:  # the daemon may be a new one
                    now.rename(image.path, now.new_path(self.pool(), image.file))
                self.work(disk, self.choices.randint(300, 1500))

    @contextlib.contextmanager
    def attach(self, mount, path):
        with self.client.alone_with(path), mount.open(path, os.O_RDWR | os.O_DIRECT) as disk:
            yield disk


class ExportedBusyGuest(BusyGuest):
    @contextlib.contextmanager
    def attach(self, mount, path):
        with self.client.alone_with(path), ExportedImage(mount, path, self.settings.end) as disk:
            yield disk


class Reader(User):
    """Reads images, with or without a lease, and replaces and reads small shared files."""

    def round(self, mount):
        self.choices.choices([self.watch, self.publish, self.fetch], [3, 1, 4])[0](mount)

    def watch(self, mount):
        paths = mount.list(self.pool())
        if not paths:
            return
        path = self.choices.choice(paths)
        with self.client.alone_with(path), mount.open(path, os.O_RDONLY | self.caching()) as image:
            io = self.io(image)
            if self.choices.random() < 0.2:
                image.lock("share")
            image.size()
            for _ in range(self.choices.choice([3, 10, 40])):
                io.read()
                if self.client.stopped.wait(self.settings.pace * 4):
                    break

    def configuration(self):
        return f"published/{self.choices.randrange(CONFIGURATIONS)}"

    def publish(self, mount):
        draft = mount.create("drafts")
        try:
            with draft:
                draft.write(0, self.choices.randrange(KIB, CONFIGURATION_LIMIT, KIB))
                draft.fsync()
            mount.publish(draft.path, self.configuration())
        except OSError as error:
            if error.errno in (errno.EBUSY, *REFUSALS):
                mount.unlink(draft.path)
            raise

    def fetch(self, mount):
        mount.fetch(self.configuration(), CONFIGURATION_LIMIT)


class Grower(User):
    """Writes to new blocks at the same moments as the growers of the other hosts."""

    def __init__(self, client, number):
        super().__init__(client, number)
        self.moments = burst_times(self.settings)

    def round(self, mount):
        if not self.moments:
            self.client.stopped.wait()
            return
        moment = self.moments.pop(0)
        with mount.create("bursts", os.O_DIRECT) as image:
            mount.recorder.clock.sleep_until(moment)
            for block in range(BURST_WRITES):
                image.write(block * MIB, 4 * KIB)
                image.fsync()
            for block in range(BURST_WRITES):
                image.read(block * MIB, 64 * KIB)
        mount.unlink(image.path)


class Overwriter(User):
    """Overwrites one place for as long as it can, so a stall finds a write to it in the queue."""

    has_created = False

    def round(self, mount):
        if self.has_created:
            self.client.stopped.wait()
            return
        with mount.create(self.settings.contested[self.client.number], os.O_DIRECT) as image:
            self.has_created = True
            image.write(0, CONTESTED_BYTES)
            image.fsync()
            while not self.client.stopped.wait(0.05):
                image.write(0, CONTESTED_BYTES)


class NextWriter(User):
    """Takes an Overwriter's image as soon as it can, rewrites that place once, and watches it."""

    def round(self, mount):
        for path in mount.list(self.settings.contested[self.client.number - self.settings.overwriters]):
            with mount.open(path, os.O_RDWR | os.O_DIRECT) as image:
                if image.size() < CONTESTED_BYTES:
                    return
                image.write(0, CONTESTED_BYTES)
                image.fsync()
                while not self.client.stopped.wait(0.2):
                    image.read(0, CONTESTED_BYTES)
