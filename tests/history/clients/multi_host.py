"""Users that take one image from host to host, in a run on one machine. Each is a process, and
records its requests under the name of the host that it is on."""

import contextlib
import functools
import os
import random
import time

from history.clients.byte_image import ByteImage, ByteIo, ByteValues
from history.clients.file_export import attach
from history.clients.guest_io import LARGE, REACH, REFUSALS, GuestIo, shape
from history.clients.mount import file_id, run_atsfs
from history.clock import Clock
from history.record import Recorder
from history.settings import MIB

MULTI_HOST, COPIES = "multi_host", "copies"
FILL_WINDOWS = 12
STEPS_PER_VISIT = 14  # at up to three writes each
LAST_VISIT_AT, NO_VISIT_AFTER = 140, 255 - 3 * STEPS_PER_VISIT - 1  # writes made to a file


class MultiHostUser:
    def __init__(self, settings, folder, number):
        self.settings, self.folder, self.clock = settings, folder, Clock()
        self.last_moment = settings.end
        # Another label would change what every seed draws.
        self.choices = random.Random(f"tour {settings.seed} {number}")
        self.recorder = functools.cache(lambda host: Recorder(folder, host, self.clock))

    def live(self):
        self.clock.sleep_until(self.settings.begin)
        while not self.stopped():
            if path := self.somewhere(self.create):
                self.use(path)
                self.somewhere(self.delete, path, until=self.settings.end)

    def stopped(self):
        return self.clock.now() > self.last_moment

    def mount(self, but=None):
        return self.on(self.choices.choice([name for name in self.settings.names if name != but]))

    def on(self, host):
        return attach(self.settings, self.choices, self.recorder(host), f"{self.folder}/{host}/mnt")

    def somewhere(self, action, *arguments, until=0):
        """Tries hosts until it works on one. The checker will judge the errors."""
        while not self.stopped() or self.clock.now() < until:
            with contextlib.suppress(OSError), self.mount() as mount:
                return action(mount, *arguments)
            time.sleep(0.2)
        return None

    def create(self, mount):
        with mount.create(MULTI_HOST) as image:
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


class UnalignedWriter(MultiHostUser):
    """Writes odd lengths at odd places, a few requests on each host. In the end it copies the
    image, and deletes it while it is still using it."""

    deleted = None
    has_compared = False

    def use(self, path):
        values = ByteValues()
        while not self.stopped() and not self.somewhere(self.visit, path, values):
            pass

    def visit(self, mount, path, values):
        """Returns whether it is done with the image."""
        if path == self.deleted or len(values) > NO_VISIT_AFTER:
            return True
        is_worn = len(values) > LAST_VISIT_AT
        deletes = is_worn and self.choices.random() < 0.5
        last = is_worn or self.owes_a_copy()
        with ByteImage(mount, path, self.choices.choice([0, os.O_DIRECT]), values) as disk:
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

    def owes_a_copy(self):
        """A slow run can come near its end, well after the last fault, with none compared yet."""
        is_late = self.clock.now() > self.settings.end - self.settings.calm * 2 / 3
        return is_late and not self.has_compared and not self.settings.fill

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
                self.has_compared = True
            except FileNotFoundError:
                answer["result"] = "missing"

    def delete_copy(self, mount, copy):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(copy, dir_fd=mount.root)


class VolumeFiller(MultiHostUser):
    """Takes all the space that is left while the others grow, keeps it a while, and lets it go."""

    def live(self):
        self.last_moment -= 2 * self.settings.reclaim_deadline  # the run must end with room
        super().live()

    def use(self, path):
        self.rest(3)
        self.somewhere(self.fill, path)
        self.rest(1)

    def rest(self, windows):
        until = self.clock.now() + self.choices.uniform(0, 2 * windows) * self.settings.window
        self.clock.sleep_until(min(until, self.last_moment))

    def fill(self, mount, path):
        with mount.open(path, os.O_RDWR) as image:
            reached, step = 0, 64 * MIB
            until = min(self.last_moment, self.clock.now() + FILL_WINDOWS * self.settings.window)
            while step >= MIB and self.clock.now() < until:
                try:
                    image.reserve(reached, step)
                    reached += step
                except OSError as error:
                    if error.errno not in REFUSALS:
                        raise
                    step //= 4
