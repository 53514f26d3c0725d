"""Users whose image several hosts want, with `--shared-images`. Each aims at one sentence of
docs/guests.md or of P6 that the other users meet seldom or never."""

import concurrent.futures
import contextlib
import os
import time

from history.clients.export import ExportedImage
from history.clients.guest_io import GuestIo
from history.clients.mount import run_atsfs
from history.clients.multi_host import MultiHostUser
from history.clients.stamps import SECTOR
from history.settings import KIB, MIB

STREAM_BYTES, STREAM_DEPTH = 32 * MIB, 4
EVICTED_SHARE = 0.2


class SharedImageUser(MultiHostUser):
    def hosts(self, count):
        return self.choices.sample(self.settings.names, count)

    def io(self, image):
        return GuestIo(image, self.choices, self.settings.pace)

    def rewrite(self, mount, path):
        with mount.open(path, os.O_RDWR) as image:
            io = self.io(image)
            io.take()
            io.verify()
            io.run(10, self.stopped)
            image.truncate(io.size)  # a guest cannot read past the end of its disk
            image.fsync()
        return True


class HandoffUser(SharedImageUser):
    """Names a successor, and sometimes has its own host evicted just then. A third host tries to
    get in before the successor does."""

    def live(self):
        self.last_moment -= self.settings.calm  # it makes faults
        super().live()

    def use(self, path):
        source, successor, third = self.hosts(3)
        with contextlib.suppress(OSError):
            self.send(path, source, successor, third)
        for _ in range(self.choices.randint(1, 2)):
            with contextlib.suppress(OSError), self.on(third) as mount:
                self.intrude(mount, path)
        give_up = self.clock.now() + self.settings.reclaim_deadline
        while self.clock.now() < min(give_up, self.settings.end):
            with contextlib.suppress(OSError), self.on(successor) as mount:
                with contextlib.suppress(FileNotFoundError):
                    self.rewrite(mount, path)
                return
            time.sleep(0.5)

    def send(self, path, source, successor, third):
        with self.on(source) as mount, mount.open(path, os.O_RDWR) as image:
            io = self.io(image)
            io.take()
            io.run(10, self.stopped)
            image.fsync()
            name_only = self.choices.random() < 0.5
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                if self.choices.random() < EVICTED_SHARE and not self.stopped():
                    pool.submit(self.evict, source, third, self.choices.uniform(0, 0.1) * name_only)
                time.sleep(self.choices.uniform(0, 0.04) * (not name_only))
                image.hand_off(successor, *["--name-only"] * name_only)
            if name_only:
                io.run(5, self.stopped)

    def evict(self, victim, evictor, delay):
        time.sleep(delay)
        with self.recorder("nemesis").request("fault", path="evict", target=victim, result=0):
            with contextlib.suppress(OSError):  # either host may be down
                run_atsfs("evict", f"{self.folder}/{evictor}/mnt", victim)

    def intrude(self, mount, path):
        way = self.choices.choice(["write", "lock", "unlink"])
        if way == "unlink":
            return mount.unlink(path)
        with mount.open(path, os.O_RDWR) as image:
            return image.lock("lock") if way == "lock" else self.io(image).take()


class ReadOnlySharer(SharedImageUser):
    """Guests on up to three hosts share an image through read-only exports, while another host
    tries to write it. Between two such rounds it is rewritten."""

    def use(self, path):
        for _ in range(4):
            if self.somewhere(self.rewrite, path):
                with contextlib.suppress(OSError):
                    self.share(path)

    def share(self, path):
        writer, *hosts = self.hosts(self.choices.randint(2, min(4, self.settings.hosts)))
        with contextlib.ExitStack() as exports:
            readers = []
            for host in hosts:
                with self.on(host) as mount:
                    disk = ExportedImage(mount, path, self.settings.end, read_only=True)
                readers.append(exports.enter_context(disk))
                disk.share()
            for _ in range(self.choices.randint(1, 5)):
                if not readers or self.stopped():
                    break
                self.choices.choice(readers).try_to_write()
                with contextlib.suppress(OSError), self.on(writer) as mount:
                    self.rewrite(mount, path)
                readers = [disk for disk in readers if self.still_reads(disk)]

    def still_reads(self, disk):
        with contextlib.suppress(OSError):
            self.io(disk).verify()
            return True
        return False


class SequentialWriter(SharedImageUser):
    """Fills whole blocks, which need no zeroing first, several at a time and by either front end.
    Another host then reads all of them, and so meets any that a fault left with older bytes."""

    def use(self, path):
        with contextlib.suppress(OSError), self.mount() as mount:
            if self.choices.random() < 0.5:
                disk = ExportedImage(mount, path, self.settings.end)
            else:
                disk = mount.open(path, os.O_RDWR | self.choices.choice([0, os.O_DIRECT]))
            with disk:
                self.stream(disk)
        self.somewhere(self.read_back, path)

    def stream(self, disk):
        self.io(disk).take()
        at = MIB
        with concurrent.futures.ThreadPoolExecutor(STREAM_DEPTH + 1) as pool:
            while at < STREAM_BYTES and not self.stopped():
                answers = [pool.submit(disk.read, at + self.choices.randrange(3) * MIB, MIB)]
                for _ in range(STREAM_DEPTH):
                    length = self.choices.choice([MIB, MIB, MIB, 2 * MIB, 512 * KIB, MIB - SECTOR])
                    answers.append(pool.submit(disk.write, at, length))
                    at += length
                concurrent.futures.wait(answers)
                for answer in answers:
                    answer.result()
                at += -at % MIB
                if self.choices.random() < 0.2:  # the next writes go where blocks were just freed
                    disk.discard(at := at - 2 * MIB, 2 * MIB)
                if self.choices.random() < 0.5:
                    disk.fsync()
                time.sleep(self.choices.uniform(0, 20 * self.settings.pace))

    def read_back(self, mount, path):
        with mount.open(path, os.O_RDWR | os.O_DIRECT) as image:
            self.io(image).take()
            for at in range(0, STREAM_BYTES + 2 * STREAM_DEPTH * MIB, MIB):
                image.read(at, MIB)
