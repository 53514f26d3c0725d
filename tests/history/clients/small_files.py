"""Appends, attributes, names and locks, with `--small-files`. Every call is recorded, apart from
the guests' record."""

import collections
import contextlib
import ctypes
import fcntl
import os
import random
import re
import time

from history.clients.mount import Mount, libc

TOP = "small_files"
LOGS = [f"{TOP}/log{index}" for index in range(16)]
MOVABLE = [f"dir{index}" for index in range(6)]
LOCKED_FILES = {f"{TOP}/flock": fcntl.flock, f"{TOP}/lockf": fcntl.lockf}
ATTRIBUTE = "user.test"
RACE_SECONDS = 3
RMDIR_SECONDS = 5
UTIME_OMIT = (1 << 30) - 2
KEPT_HANDLES = 3
RENAME_NOREPLACE = 1
LINE = re.compile(rb"<([0-9a-f]{16})(\.*)>")


def line_of(request):
    """Its length follows from its id, and is hardly ever a multiple of a sector."""
    return b"<%016x%s>" % (request, b"." * (request * 7919 % 1400))


def lines_in(data):
    """The ids of the whole lines, in order."""
    found = ((int(match[1], 16), match[0]) for match in LINE.finditer(data))
    return [request for request, text in found if text == line_of(request)]


@contextlib.contextmanager
def opened(mount, path, flags):
    with mount.recorder.request("open_path", path=path):
        descriptor = os.open(path, flags, 0o644, dir_fd=mount.root)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def at(mount, path):
    return f"/proc/self/fd/{mount.root}/{path}"


def movable_in(mount):
    with mount.recorder.request("walk") as answer:
        answer["result"] = found = []
        waiting = [f"{TOP}/movable"]
        while waiting and len(found) < 4 * len(MOVABLE):
            parent = waiting.pop()
            inside = [f"{parent}/{name}" for name in os.listdir(at(mount, parent))]
            found += inside
            waiting += inside
    return found


def read_attributes(mount, path):
    with mount.recorder.request("get", path=path, target="owner") as answer:
        answer["result"] = os.stat(path, dir_fd=mount.root).st_uid
    with mount.recorder.request("get", path=path, target="xattr") as answer:
        answer["result"] = int(os.getxattr(at(mount, path), ATTRIBUTE))


def read_mode_and_atime(mount, path):
    with mount.recorder.request("get", path=path, target="mode") as answer:
        answer["result"] = os.stat(path, dir_fd=mount.root).st_mode & 0o777
    with mount.recorder.request("get", path=path, target="atime") as answer:
        answer["result"] = os.stat(path, dir_fd=mount.root).st_atime_ns


def set_access_time(mount, path, nanoseconds):
    times = (ctypes.c_long * 4)(*divmod(nanoseconds, 10**9), 0, UTIME_OMIT)
    if libc.utimensat(mount.root, path.encode(), times, 0):
        raise OSError(ctypes.get_errno(), "utimensat")


def prepare(mount):
    movable = [f"/movable/{name}" for name in MOVABLE]
    for directory in ["", "/races", "/removable", "/own", "/movable", *movable]:
        os.mkdir(TOP + directory, dir_fd=mount.root)
    for path in LOCKED_FILES:
        with opened(mount, path, os.O_CREAT | os.O_WRONLY) as descriptor:
            os.write(descriptor, bytes(8))
    for path in LOGS:
        with opened(mount, path, os.O_CREAT | os.O_WRONLY) as descriptor:
            os.setxattr(descriptor, ATTRIBUTE, b"0")
            os.chown(descriptor, 0, -1)
            os.chmod(descriptor, 0)
        set_access_time(mount, path, 0)


def read_log(mount, path):
    with opened(mount, path, os.O_RDWR | os.O_APPEND) as descriptor:
        os.write(descriptor, b"end")  # takes the lease, from the dead too
        with mount.recorder.request("read_log", path=path) as answer:
            answer["result"] = lines_in(os.pread(descriptor, os.fstat(descriptor).st_size, 0))
    read_attributes(mount, path)
    read_mode_and_atime(mount, path)


def list_final_names(mount):
    children = [path for parent in mount.list(f"{TOP}/removable") for path in mount.list(parent)]
    found = {
        "movable": movable_in(mount),
        "races": mount.list(f"{TOP}/races"),
        "children": children,
    }
    mount.recorder.event("final_names", result=found)


class SmallFiles:
    """Each public method is one round of one thread."""

    def __init__(self, recorder, mountpoint, settings):
        self.recorder, self.mountpoint, self.settings = recorder, mountpoint, settings
        # Another label would change what every seed draws.
        self.choices = random.Random(f"errands {settings.seed} {recorder.host}")
        self._held, self._failed = None, collections.deque()

    def repeat(self, action, rest):
        while self.recorder.clock.now() < self.settings.end:
            with contextlib.suppress(OSError), Mount(self.recorder, self.mountpoint) as mount:
                action(mount)
            time.sleep(self.choices.uniform(0, 2 * rest))

    def append(self, mount):
        """Hosts take turns at one file, so each rewrites a sector that holds another's line."""
        path, sync = self.choices.choice(LOGS), self.choices.choice([0, os.O_SYNC, os.O_DSYNC])
        with opened(mount, path, os.O_WRONLY | os.O_APPEND | sync) as descriptor:
            for _ in range(self.choices.randint(1, 4)):
                with self.recorder.request("append", path=path) as answer:
                    line = line_of(answer["id"])
                    if os.write(descriptor, line) < len(line):
                        raise OSError("a short write")
                    if not sync:
                        os.fdatasync(descriptor)

    def take_turn(self, mount):
        """Under a lock, reads what the last holder wrote and overwrites it. There is no fsync."""
        path, lock = self.choices.choice(list(LOCKED_FILES.items()))
        value = self.recorder.new_id()
        with opened(mount, path, os.O_RDWR) as descriptor:
            with self.recorder.request("wait_for_lock", path=path):
                lock(descriptor, fcntl.LOCK_EX)
            granted = self.recorder.clock.now()
            with self.recorder.request("get", path=path, target="data") as answer:
                answer["result"] = int.from_bytes(os.pread(descriptor, 8, 0), "big")
            time.sleep(self.choices.uniform(0, 0.1))
            held = self.recorder.clock.now()
            with self.recorder.request("set", path=path, target="data", result=value):
                os.pwrite(descriptor, value.to_bytes(8, "big"), 0)
                self.recorder.event("section", path=path, start=granted, end=held)
                lock(descriptor, fcntl.LOCK_UN)

    def set_owner_or_xattr(self, mount):
        """Changes the attributes of files that other hosts are writing, as libvirt does."""
        path, value = self.choices.choice(LOGS), self.choices.randrange(1, 1 << 31)
        which = self.choices.choice(["owner", "xattr"])
        with self.recorder.request("set", path=path, target=which, result=value):
            if which == "owner":
                os.chown(path, value, -1, dir_fd=mount.root)
            else:
                os.setxattr(at(mount, path), ATTRIBUTE, b"%d" % value)
        read_attributes(mount, self.choices.choice(LOGS))

    def set_mode_or_atime(self, mount):
        """Likewise modes and access times, which no read or append may change."""
        path, which = self.choices.choice(LOGS), self.choices.choice(["mode", "atime"])
        value = self.choices.randint(1, 0o777 if which == "mode" else 1 << 61)
        with self.recorder.request("set", path=path, target=which, result=value):
            if which == "mode":
                os.chmod(path, value, dir_fd=mount.root)
            else:
                set_access_time(mount, path, value)
        read_mode_and_atime(mount, self.choices.choice(LOGS))

    def race_with_rmdir(self, mount):
        """Some hosts put a name into an empty directory at the instant at which others remove it."""
        turn = int(self.recorder.clock.now() / RMDIR_SECONDS) + 1
        parent = f"{TOP}/removable/{turn}"
        path = f"{parent}/{self.recorder.new_id():x}"
        idle = max(0, self.settings.hosts - 4)
        way = self.choices.choices(["create", "mkdir", "rmdir", None], [1, 1, 2, idle])[0]
        if way:
            with contextlib.suppress(FileExistsError), self.recorder.request("mkdir", path=parent):
                os.mkdir(parent, dir_fd=mount.root)
        self.recorder.clock.sleep_until(turn * RMDIR_SECONDS + self.choices.uniform(0, 0.004))
        if way == "rmdir":
            with self.recorder.request("rmdir", path=parent):
                os.rmdir(parent, dir_fd=mount.root)
        elif way:
            with self.recorder.request("create_inside", path=path, target=parent):
                if way == "mkdir":
                    os.mkdir(path, dir_fd=mount.root)
                else:
                    os.close(os.open(path, os.O_CREAT | os.O_EXCL, dir_fd=mount.root))

    def race(self, mount):
        """A quarter of the hosts go for one new name at one instant, each in its own way."""
        turn = int(self.recorder.clock.now() / RACE_SECONDS) + 1
        path, draft = f"{TOP}/races/{turn}", f"{TOP}/own/{self.recorder.new_id():x}"
        way = self.choices.choices(["create", "mkdir", "rename", None], [1, 1, 1, 9])[0]
        if not way and self._is_bound_to_race():
            way = "create"
        if way == "rename":
            with opened(mount, draft, os.O_CREAT | os.O_WRONLY):
                pass
        self.recorder.clock.sleep_until(turn * RACE_SECONDS)
        if not way:
            return
        with contextlib.suppress(FileExistsError), self.recorder.request(
            "race", path=path, target=way
        ):
            if way == "create":
                os.close(os.open(path, os.O_CREAT | os.O_EXCL, dir_fd=mount.root))
            elif way == "mkdir":
                os.mkdir(path, dir_fd=mount.root)
            elif libc.renameat2(
                mount.root, draft.encode(), mount.root, path.encode(), RENAME_NOREPLACE
            ):
                raise OSError(ctypes.get_errno(), "renameat2")
        if way == "rename":
            with contextlib.suppress(FileNotFoundError):
                with self.recorder.request("unlink_draft", path=draft):
                    os.unlink(draft, dir_fd=mount.root)

    def _is_bound_to_race(self):
        """After the last fault two hosts miss no race, so that some name is sure to be contested."""
        is_calm = self.recorder.clock.now() > self.settings.end - self.settings.calm
        return is_calm and self.recorder.host in self.settings.names[:2]

    def move(self, mount):
        """Directories go into each other. Two moves that cross would make a loop."""
        if directories := movable_in(mount):
            directory = self.choices.choice(directories)
            parent = self.choices.choice([*directories, f"{TOP}/movable"])
            target = f"{parent}/{os.path.basename(directory)}"
            with self.recorder.request("move", path=directory, target=target):
                os.rename(directory, target, src_dir_fd=mount.root, dst_dir_fd=mount.root)

    def keep_open(self, mount):
        """Keeps one file open for as long as it works, and goes on trying those that failed."""
        for handle in self._failed:
            with contextlib.suppress(OSError):
                self._use(*handle)
        if not self._held:
            path = f"{TOP}/own/{self.recorder.host}"
            with self.recorder.request("hold", path=path) as answer:
                descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644, dir_fd=mount.root)
            self._held = answer["id"], descriptor
        try:
            self._use(*self._held)
        except OSError:
            self._failed.append(self._held)
            self._held = None
            if len(self._failed) > KEPT_HANDLES:
                os.close(self._failed.popleft()[1])

    def _use(self, handle, descriptor):
        what, call = self.choices.choice(
            [
                ("write", lambda: os.pwrite(descriptor, b"x" * 700, 100)),
                ("read", lambda: os.pread(descriptor, 700, 100)),
                ("fsync", lambda: os.fsync(descriptor)),
                ("truncate", lambda: os.ftruncate(descriptor, 1000)),
            ]
        )
        with self.recorder.request("use_open_file", handle=handle, target=what):
            call()
