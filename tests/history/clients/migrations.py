"""Guests that migrate, with `--migrating-guests`."""

import concurrent.futures
import contextlib
import os

from history.clients.export import ExportedImage
from history.clients.guest_io import GuestIo
from history.clients.multi_host import MultiHostUser

FLOOD_DEPTH = 32


class MigratingGuest(MultiHostUser):
    """A guest on the fast path with a deep queue, which migrates until something fails. Then its
    image is read through the mount of another host."""

    def use(self, path):
        with contextlib.suppress(OSError):
            self.migrate(path)
        self.somewhere(self.verify, path)

    def migrate(self, path):
        with contextlib.ExitStack() as exports:
            source = self.export(exports, path)
            GuestIo(source, self.choices, 0).take()
            for _ in range(self.choices.randint(1, 6)):
                self.work(source)
                target = self.export(exports, path, source)
                target.wait_until_connected()
                memory = source.depart()
                if self.choices.random() < 0.3:
                    memory = b""  # a guest between two drivers brings no rings
                if self.choices.random() < 0.15:
                    return self.cancel(source, target, memory)
                target.arrive(memory, source)
                io = GuestIo(target, self.choices, 0)
                io.take()
                if self.choices.random() < 0.3:
                    source.resume()
                io.verify()
                source = target
            source.fsync()

    def cancel(self, source, target, memory):
        """The source goes on and ends. The target, which nobody killed, must stay out."""
        source.come_back()
        GuestIo(source, self.choices, 0).take()
        self.work(source)
        source.fsync()
        source.end()
        target.resume(memory)

    def export(self, exports, path, source=None):
        with self.mount(but=source and source.mount.recorder.host) as mount:
            disk = ExportedImage(mount, path, self.settings.end, incoming=bool(source))
        return exports.enter_context(disk)

    def work(self, disk):
        io = GuestIo(disk, self.choices, self.settings.pace)
        for _ in range(self.choices.randint(1, 4)):
            io.run(10, self.stopped)
            self.flood(io)

    def flood(self, io):
        kinds = [io.write, io.read, io.image.fsync, io.discard_sectors, io.discard_blocks]
        requests = self.choices.choices(kinds, [20, 4, 3, 2, 1], k=2 * FLOOD_DEPTH)
        with concurrent.futures.ThreadPoolExecutor(FLOOD_DEPTH) as pool:
            answers = [pool.submit(request) for request in requests]
        for answer in answers:
            answer.result()


class MigratingGuestWithoutLocks(MultiHostUser):
    """A guest on the mount whose QEMU takes no locks, as Proxmox's. Only a name lets it move."""

    def use(self, path):
        with contextlib.suppress(OSError):
            self.migrate(path)
        self.somewhere(self.verify, path)

    def migrate(self, path):
        with contextlib.ExitStack() as running:
            source = self.start(running, self.mount(), path)
            GuestIo(source, self.choices, 0).take()
            for _ in range(self.choices.randint(1, 6)):
                GuestIo(source, self.choices, self.settings.pace).run(10, self.stopped)
                with contextlib.ExitStack() as other:
                    mount = self.mount(but=source.mount.recorder.host)
                    target = self.start(other, mount, path)
                    if arrived := self.move(source, target, other):
                        source, ended = arrived, running.pop_all()
                        running.push(other.pop_all())
                        ended.close()
            source.fsync()

    def start(self, qemu, mount, path):
        image = qemu.enter_context(qemu.enter_context(mount).open(path, os.O_RDWR | os.O_DIRECT))
        GuestIo(image, self.choices, 0).verify()
        return image

    def move(self, source, target, qemu):
        """Returns the image on which it runs, if it has moved."""
        old, new = (GuestIo(image, self.choices, self.settings.pace) for image in (source, target))
        through = self.choices.choice([source, target]).mount
        source.hand_off(target.mount.recorder.host, "--name-only", through=through)
        # Only a real QEMU may write through a descriptor under which the file has shrunk.
        reopens = source.can_resize = self.choices.random() < 0.5
        for _ in range(self.choices.randint(1, 3)):
            old.run(8, self.stopped)
            new.read()
        source.fsync()
        if self.choices.random() < 0.15:
            source.cancel_handoff()
            if self.choices.random() < 0.3:
                self.try_to_write(target)
            old.take()
            return None
        if reopens:  # as under -drive
            target = qemu.enter_context(target.mount.open(target.path, os.O_RDWR | os.O_DIRECT))
            new = GuestIo(target, self.choices, self.settings.pace)
        target.find_end()
        new.verify()
        with self.recorder(target.mount.recorder.host).request(
            "arrive", file=target.file, target=source.mount.recorder.host
        ):
            new.take()
        self.try_to_write(source)
        new.verify()
        return target

    def try_to_write(self, image):
        with contextlib.suppress(OSError):
            GuestIo(image, self.choices, 0).take()
