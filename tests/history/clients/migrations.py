"""Guests that migrate, with `--migrating-guests`."""

import concurrent.futures
import contextlib
import os
import time
from pathlib import Path

from history.clients.export import ExportedImage
from history.clients.file_export import ExportedFile, FileExport
from history.clients.guest_io import GuestIo
from history.clients.mount import Mount
from history.clients.multi_host import MultiHostUser

FLOOD_DEPTH = 32
BOOTS_PER_IMAGE = 8
STALE_SOURCE, WITHOUT_LOCKS = ("stale", "source"), ("without", "locks")


def note_move(how, source, target):
    target.mount.recorder.event("moved", target=how, result=[source.through, target.through])


def note_right(guest, other, since):
    """That guest is about to run, with current memory, in a migration that began then."""
    guest.mount.recorder.event("rightful", file=guest.file, target=other.mount.recorder.host, result=since)


@contextlib.contextmanager
def ticket_left(source, mount):
    """As the manual says, a migration that fails is followed by `--cancel`."""
    try:
        source.vouch_on(mount, "--ticket", source.ticket())
        yield
    except OSError:
        withdraw(source, mount)
        raise


def withdraw(source, mount):
    with contextlib.suppress(OSError):
        source.withdraw_from(mount)


class Migrant(MultiHostUser):
    """A failed migration may keep its image from everyone for a minute, and its user waits that out.
    So if no user has brought about one of its `events` by the end of the load, it goes on."""

    events = ()

    def live(self):
        super().live()
        give_up = self.settings.end + self.settings.reclaim_deadline
        while not all(self.mark_of(event).exists() for event in self.events) and self.clock.now() < give_up:
            self.last_moment = self.clock.now() + self.settings.window
            super().live()

    def mark_of(self, event):
        return Path(self.folder, " ".join(event) + ".seen")


class MigratingGuest(Migrant):
    """A guest on the fast path with a deep queue, which migrates until something fails. Then its
    image is read through the mount of another host."""

    events = (STALE_SOURCE,)
    has_resumed_a_source = False  # a slow run has too few migrations to leave that to chance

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
                began = self.clock.now()
                is_between_drivers = self.choices.random() < 0.3  # so no ring brings its ticket
                target = self.export(exports, path, source, is_between_drivers)
                target.wait_until_connected()
                memory = source.depart()
                if is_between_drivers:
                    memory = b""
                if self.choices.random() < 0.15:
                    note_right(source, target, began)
                    return self.cancel(source, target, memory)
                note_right(target, source, began)
                target.arrive(memory, source)
                io = GuestIo(target, self.choices, 0)
                io.take()
                if self.choices.random() < 0.3 or not self.has_resumed_a_source:
                    self.has_resumed_a_source = True
                    source.resume()
                    self.mark_of(STALE_SOURCE).touch()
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
        if not memory:
            withdraw(source, target.mount)

    def export(self, exports, path, source=None, needs_a_ticket=False):
        with self.mount(but=source and source.mount.recorder.host) as mount:
            if needs_a_ticket:
                exports.enter_context(ticket_left(source, mount))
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


class MigratingGuestWithoutLocks(Migrant):
    """A guest on the mount whose QEMU takes no locks, as Proxmox's. Only `--from` lets it move."""

    events = (WITHOUT_LOCKS,)

    def use(self, path):
        with contextlib.suppress(OSError):
            self.migrate(path)
        self.somewhere(self.verify, path)

    def migrate(self, path):
        with contextlib.ExitStack() as running:
            source = self.start(running, self.mount(), path).as_a_guest()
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
        source.vouch_on(target.mount, "--from", source.mount.recorder.host)
        target.as_a_target()
        # Only a real QEMU may write through a descriptor under which the file has shrunk.
        reopens = source.can_resize = self.choices.random() < 0.5
        for _ in range(self.choices.randint(1, 3)):
            old.run(8, self.stopped)
            new.read()
        source.fsync()
        if self.choices.random() < 0.15:
            source.cancel_handoff()
            source.find_end()  # as QEMU has done after its open, and after each resize
            source.find_end()  # `cont`
            if self.choices.random() < 0.3:
                self.try_to_write(target)
            old.take()
            target.resume(takes_locks=False)
            return None
        if reopens:  # as under -drive, but here by another process
            source.vouch_on(target.mount, "--from", source.mount.recorder.host)
            target = qemu.enter_context(target.reopen(os.O_RDWR | os.O_DIRECT)).as_a_target()
            new = GuestIo(target, self.choices, self.settings.pace)
        target.find_end()
        new.verify()
        with self.recorder(target.mount.recorder.host).request(
            "arrive", file=target.file, target=source.mount.recorder.host
        ):
            new.take()
        note_move("without locks", source, target)
        self.mark_of(WITHOUT_LOCKS).touch()
        self.try_to_write(source)
        new.verify()
        return target

    def try_to_write(self, image):
        with contextlib.suppress(OSError):
            GuestIo(image, self.choices, 0).take()


class MigratingGuestWithLocks(MigratingGuest):
    """A guest whose QEMU takes locks. It moves among three hosts, and between their mounts and their
    file exports. Those are made once, and must outlast the guest's failures and the hosts'."""

    events = (("file", "mount"), ("mount", "file"), ("file", "file"))

    def use(self, path):
        with contextlib.ExitStack() as stack:
            self.exports = {}
            for host in self.choices.sample(self.settings.names, 3):
                with contextlib.suppress(OSError), self.on(host) as mount:
                    with mount.recorder.request("export_file", path=path):
                        self.exports[host] = stack.enter_context(FileExport(mount, path))
            for _ in range(BOOTS_PER_IMAGE):
                if self.stopped() or len(self.exports) < 2:
                    break
                try:
                    self.migrate(path)
                except OSError:
                    time.sleep(0.5)
        self.somewhere(self.verify, path)

    def migrate(self, path):
        with contextlib.ExitStack() as running:
            source, stale = self.start(running, path), []
            self.run_on(source)
            for _ in range(self.choices.randint(1, 4)):
                self.work(source)
                began = self.clock.now()
                target = self.start(running, path, source)
                GuestIo(source, self.choices, 0).run(5, self.stopped)
                source.depart()
                if self.choices.random() < 0.2:
                    note_right(source, target, began)
                    source.come_back()
                    GuestIo(source, self.choices, 0).take()
                    withdraw(source, target.mount)  # the target has its ticket, and keeps it
                    stale.append(target)
                else:
                    note_right(target, source, began)
                    self.run_on(target)
                    note_move("with locks", source, target)
                    self.mark_of((source.through, target.through)).touch()
                    stale.append(source)
                    source = target
            source.depart()  # so that nothing but their age keeps the others out
            for image in stale:
                image.resume()

    def start(self, running, path, source=None):
        but = source and source.mount.recorder.host
        host = self.choices.choice([name for name in self.exports if name != but])
        mount = running.enter_context(Mount(self.recorder(host), self.exports[host].mountpoint))
        flags = os.O_RDWR | self.choices.choice([0, os.O_DIRECT, os.O_DIRECT])
        if self.front_end_after(source) == "mount":
            image = mount.open(path, flags)
        else:
            image = ExportedFile(mount, path, flags, self.exports[host])
        running.enter_context(image)
        if source:
            running.enter_context(ticket_left(source, mount))
        return running.enter_context(image.in_a_qemu(*["-incoming"] * bool(source)))

    def front_end_after(self, source):
        """Each kind of move is made once first, since a slow run has too few to leave that to chance."""
        drawn = "mount" if self.choices.random() < 0.3 else "file"
        owed = (move for move in self.events if not self.mark_of(move).exists())
        return next((to for start, to in owed if source and start == source.through), drawn)

    def run_on(self, image):
        image.lock("lock")
        image.find_end()
        io = GuestIo(image, self.choices, 0)
        io.verify()
        io.take()
