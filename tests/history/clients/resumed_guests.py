"""Guests that stay on one host and are resumed after its takeovers, with `--resumed-guests`.

`atsfs resume` knows a guest by its process, so each is one. It is asked about one image, never about
the mountpoint: the other clients' handles must stay failed.
"""

import concurrent.futures
import contextlib
import errno
import json
import os
import random
import subprocess
import threading
import time

from history.clients.export import ExportedImage
from history.clients.file_export import ExportedFile
from history.clients.guest_io import GuestIo
from history.clients.multi_host import MultiHostUser
from history.clients.stamps import SECTOR
from processes import program

WAYS = ("mount", "export", "hold")
WAYS_WITH_FILES = ("mount", "held file")  # "mount" then has file exports among its disks
ON_A_SOCKET, HELD = {"export", "hold"}, {"hold", "held file"}
RESUMED, REFUSED, SUSPENDED = "resumed", "refused", "suspended"  # what `atsfs resume` says
UNLISTED, UNANSWERED = "unlisted", "unanswered"  # it does not name the guest, or says nothing
PACE = 4  # times that of the other users
PATIENCE = 1.0  # seconds until a request counts as held


def ask_to_resume(image, process):
    command = [program("atsfs"), "resume", f"{image.mount.mountpoint}/{image.path}", "--json"]
    done = subprocess.run(command, capture_output=True, text=True)
    row = {"state": UNANSWERED, "problem": done.stderr[:300]}
    with contextlib.suppress(ValueError, KeyError):
        ours = (each for each in json.loads(done.stdout)["guests"] if each["process"] == process)
        row = next(ours, {"state": UNLISTED})
    return {"state": row["state"], "problem": row.get("problem") or ""}


def attend(running, disk, settings, resume):
    """An export that holds requests shows no error, so its operator acts on any delay."""
    while concurrent.futures.wait([running], PATIENCE).not_done:
        if disk.mount.recorder.clock.now() > settings.end + settings.reclaim_deadline:
            disk.end()
        else:
            resume()


class Guest:
    """Its disks, and an operator who tries to resume it whenever it fails or hangs."""

    def __init__(self, runner, mount, disks, base, process):
        self.settings, self.choices = runner.settings, runner.choices
        self.mount, self.process, self.holds = mount, process, runner.way in HELD
        self.disks = [runner.io(disk) for disk in disks]
        self.base = [runner.io(disk) for disk in base]
        handles = [disk.handle for disk in disks + base]
        with mount.recorder.request("boot", target=runner.way, result=handles) as answer:
            self.id = answer["id"]
        self.answers = []

    def run(self, stopped):
        resumes = self.choices.randint(1, 3)
        with concurrent.futures.ThreadPoolExecutor(1) as processor:
            looked = 0
            while not stopped() and REFUSED not in self.answers:
                asked = len(self.answers)
                if self.succeeds(processor.submit(self.work if looked == asked else self.look)):
                    if looked == asked and self.answers.count(RESUMED) >= resumes:
                        break
                    looked = asked
                else:
                    time.sleep(self.choices.uniform(0, 0.6))
                    if self.choices.random() < 0.7:  # otherwise it tries again, unresumed
                        self.resume()
            if REFUSED in self.answers:
                for io in self.base + self.disks:
                    self.succeeds(processor.submit(io.read))
                for io in self.disks:
                    self.succeeds(processor.submit(io.write))
                self.resume()
            for io in self.disks:
                self.succeeds(processor.submit(io.image.fsync))

    def work(self):
        for io in self.disks:
            io.run(5, lambda: False)
        for io in self.base:
            io.read()

    def look(self):
        for io in self.disks:
            io.take()
        for io in self.disks + self.base:
            io.verify()

    def succeeds(self, running):
        """Any error but EIO ends the guest."""
        if self.holds:
            attend(running, self.disks[0].image, self.settings, self.resume)
        try:
            running.result()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return False
        return True

    def resume(self):
        image = self.choices.choice(self.disks + self.base).image
        with self.mount.recorder.request("resume_guest", target=f"{self.id:x}") as answer:
            answer["result"] = ask_to_resume(image, self.process)
        self.answers.append(answer["result"]["state"])


class GuestRunner(MultiHostUser):
    """Runs one guest after another. Half of them have a rival, which goes for one of their disks
    from other hosts, and so gets it at the next takeover unless the resume comes first."""

    def __init__(self, settings, folder, number):
        super().__init__(settings, folder, number)
        turn, place = divmod(number, settings.hosts)
        ways = WAYS_WITH_FILES if settings.file_exports else WAYS
        self.home, self.way = settings.names[place], ways[(turn + place) % len(ways)]

    def io(self, image):
        choices = random.Random(self.choices.random())  # the rival has a thread of its own
        return GuestIo(image, choices, PACE * self.settings.pace)

    def use(self, path):
        more = self.choices.randrange(3) if self.way == "mount" else 0
        paths = [path, *filter(None, (self.somewhere(self.create) for _ in range(more)))]
        with contextlib.suppress(OSError):
            self.stay(paths)
        time.sleep(0.2)
        for each in paths:
            self.somewhere(self.verify, each)
        for each in paths[1:]:
            self.somewhere(self.delete, each, until=self.settings.end)

    def stay(self, paths):
        with contextlib.ExitStack() as stack:
            rivals = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
            guest = self.boot(stack, stack.enter_context(self.on(self.home)), paths)
            ended = threading.Event()
            stack.callback(ended.set)
            way = self.choices.choice(["write", "lock", "share", None, None])
            rival = way and rivals.submit(self.rival, self.choices.choice(paths), way, ended)
            guest.run(self.stopped)
        if rival:
            rival.result()

    def boot(self, stack, mount, paths):
        if self.way in ON_A_SOCKET:
            disk = ExportedImage(mount, paths[0], self.settings.end, hold=self.way in HELD)
            return self.boot_from(stack.enter_context(disk), disk.process)
        if self.way == "held file":
            disk = ExportedFile(mount, paths[0], os.O_RDWR | os.O_DIRECT, options=["--hold"])
            stack.enter_context(disk).can_resize = False  # as a guest cannot; that is not held
            if self.choices.random() < 0.7:
                disk.lock("lock")
            return self.boot_from(disk, os.getpid())
        caching = self.choices.choice([0, os.O_DIRECT])
        base = []
        if len(paths) > 1 and self.choices.random() < 0.5:
            base = [stack.enter_context(mount.open(paths[-1], os.O_RDONLY | caching))]
            base[0].lock("share")
        writable = paths[: len(paths) - len(base)]
        disks = [stack.enter_context(mount.open(path, os.O_RDWR | caching)) for path in writable]
        if self.choices.random() < 0.4:
            locked, call = self.choices.choice(disks), self.choices.choice(["flock", "lockf"])
            locked.exclude(call)
            if self.choices.random() < 0.5:
                locked.admit(call)
        for disk in disks:
            if self.choices.random() < 0.7:
                disk.lock("lock")
            self.io(disk).take()
        for disk in base:  # or a takeover may lie between its opens, and bind only the first
            disk.read(0, SECTOR)
        return Guest(self, mount, disks, base, os.getpid())

    def boot_from(self, disk, process):
        with concurrent.futures.ThreadPoolExecutor(1) as processor:
            first = processor.submit(self.io(disk).take)
            if self.way in HELD:  # even its first write may be held
                attend(first, disk, self.settings, lambda: ask_to_resume(disk, process))
        first.result()
        return Guest(self, disk.mount, [disk], [], process)

    def rival(self, path, way, ended):
        """A writer's lease, used or not, costs the guest its resume. So does a reader's, but on a
        backing image."""
        while not ended.wait(0.4):
            with contextlib.suppress(OSError), self.mount(but=self.home) as mount:
                with mount.open(path, os.O_RDWR) as image:
                    io = self.io(image)
                    io.take() if way == "write" else image.lock(way)
                    io.verify()
                    if way == "write":
                        io.write()
                if way != "share":
                    return
