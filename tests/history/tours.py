"""Users that travel from host to host with one image, in a run on one machine. Each is a process,
and records its requests under the name of the host that it is on."""

import concurrent.futures
import contextlib
import functools
import os
import random
import time

from history.byte_image import ByteImage, ByteIo, Inks
from history.clock import Clock
from history.export import ExportedImage
from history.guest_io import LARGE, REACH, REFUSALS, GuestIo, shape
from history.mount import Mount, file_id, run_atsfs
from history.record import Recorder
from history.settings import MIB

TOURS, COPIES = "tours", "copies"
FLOOD_DEPTH = 32
GORGE_WINDOWS = 12
STEPS_PER_VISIT = 14  # at up to three writes each
LAST_VISIT_AT, NO_VISIT_AFTER = 140, 255 - 3 * STEPS_PER_VISIT - 1  # writes made to a file


class Traveller:
    def __init__(self, settings, folder, number):
        self.settings, self.folder, self.clock = settings, folder, Clock()
        self.last_moment = settings.end
        self.choices = random.Random(f"tour {settings.seed} {number}")
        self.recorder = functools.cache(lambda host: Recorder(folder, host, self.clock))

    def live(self):
        self.clock.sleep_until(self.settings.begin)
        while not self.stopped():
            if path := self.somewhere(self.create):
                self.tour(path)
                self.somewhere(self.delete, path, until=self.settings.end)

    def stopped(self):
        return self.clock.now() > self.last_moment

    def mount(self, but=None):
        return self.on(self.choices.choice([name for name in self.settings.names if name != but]))

    def on(self, host):
        return Mount(self.recorder(host), f"{self.folder}/{host}/mnt")

    def somewhere(self, action, *arguments, until=0):
        """Tries hosts until it works on one. The checker will judge the errors."""
        while not self.stopped() or self.clock.now() < until:
            with contextlib.suppress(OSError), self.mount() as mount:
                return action(mount, *arguments)
            time.sleep(0.2)
        return None

    def create(self, mount):
        with mount.create(TOURS) as image:
            image.truncate(shape(image.file)[0])
            image.fsync()
        if self.settings.cap and self.choices.random() < 0.5:
            with mount.recorder.request("cap", file=image.file, path=image.path):
                path = f"{mount.mountpoint}/{image.path}"
                run_atsfs("limit", path, "--iops", str(self.settings.cap))
        return image.path

    def verify(self, mount, path):
        with mount.open(path, os.O_RDWR) as image:
            io = GuestIo(image, self.choices, 0)
            io.take()
            io.verify()

    def delete(self, mount, path):
        with contextlib.suppress(FileNotFoundError):
            mount.unlink(path)


class Scribe(Traveller):
    """Writes odd lengths at odd places, a few requests on each host. In the end it copies the
    image, and deletes it while it is still using it."""

    deleted = None

    def tour(self, path):
        inks = Inks()
        while not self.stopped() and not self.somewhere(self.visit, path, inks):
            pass

    def visit(self, mount, path, inks):
        """Returns whether the tour is over."""
        if path == self.deleted or len(inks) > NO_VISIT_AFTER:
            return True
        last = len(inks) > LAST_VISIT_AT
        deletes = last and self.choices.random() < 0.5
        with ByteImage(mount, path, self.choices.choice([0, os.O_DIRECT]), inks) as disk:
            io = ByteIo(disk, self.choices, self.settings.pace)
            io.take()
            if not self.settings.fill:  # a read must not need space on a full volume
                disk.open_scratch()
            io.verify()
            if deletes:
                self.deleted = path  # even if the answer is lost
                mount.unlink(path)
                io.run(STEPS_PER_VISIT, self.stopped)
                io.verify()
                return True
            io.run(self.choices.randint(1, STEPS_PER_VISIT), self.stopped)
            if last or self.choices.random() < 0.5:
                disk.fsync()
        if last and not self.settings.fill:
            self.copy(path)
        return last

    def copy(self, path):
        copy = f"{COPIES}/{os.path.basename(path)}"
        with contextlib.suppress(OSError), self.mount() as mount:
            with mount.recorder.request("copy", file=file_id(path), path=copy):
                run_atsfs("cp", f"{mount.mountpoint}/{path}", f"{mount.mountpoint}/{copy}")
        self.somewhere(self.compare, path, copy)
        self.somewhere(self.delete_copy, copy)

    def compare(self, mount, path, copy):
        def content(name):
            descriptor = os.open(name, os.O_RDONLY, dir_fd=mount.root)
            try:
                places = [0, *(spot - REACH for spot in shape(file_id(path))[1])]
                size = os.fstat(descriptor).st_size
                return size, [os.pread(descriptor, LARGE, place) for place in places]
            finally:
                os.close(descriptor)

        with mount.recorder.request("compare", path=copy) as answer:
            try:
                answer["result"] = "same" if content(copy) == content(path) else "different"
            except FileNotFoundError:
                answer["result"] = "missing"

    def delete_copy(self, mount, copy):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(copy, dir_fd=mount.root)


class Migrant(Traveller):
    """A guest on the fast path with a deep queue, which migrates until something fails. Then its
    image is read through the mount of another host."""

    def tour(self, path):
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


class LocklessMigrant(Traveller):
    """A guest on the mount whose QEMU takes no locks, as Proxmox's. Only a name lets it move."""

    def tour(self, path):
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
                self.trespass(target)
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
        self.trespass(source)
        new.verify()
        return target

    def trespass(self, image):
        with contextlib.suppress(OSError):
            GuestIo(image, self.choices, 0).take()


class Hog(Traveller):
    """Takes all the space that is left while the others grow, keeps it a while, and lets it go."""

    def live(self):
        self.last_moment -= 2 * self.settings.reclaim_deadline  # the run must end with room
        super().live()

    def tour(self, path):
        self.rest(3)
        self.somewhere(self.gorge, path)
        self.rest(1)

    def rest(self, windows):
        until = self.clock.now() + self.choices.uniform(0, 2 * windows) * self.settings.window
        self.clock.sleep_until(min(until, self.last_moment))

    def gorge(self, mount, path):
        with mount.open(path, os.O_RDWR) as image:
            reached, step = 0, 64 * MIB
            until = min(self.last_moment, self.clock.now() + GORGE_WINDOWS * self.settings.window)
            while step >= MIB and self.clock.now() < until:
                try:
                    image.reserve(reached, step)
                    reached += step
                except OSError as error:
                    if error.errno not in REFUSALS:
                        raise
                    step //= 4


def cast(settings):
    kinds = [Scribe, Migrant] * settings.tours
    return kinds + [Hog] if kinds and settings.fill else kinds
