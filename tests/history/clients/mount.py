"""A host's mount as a client uses it. Every call is recorded, and every failure is an OSError.

An image's name begins with the id of its file and is never used again, so a name says what the
bytes behind it must be.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
import subprocess

from history.clients import stamps
from history.clients.relay import CHANGED_READ, built
from imitation import executable, pass_to_a_guest, pass_to_a_target
from processes import program

KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 0x01, 0x02, 0x10
LEASE_BYTES = {"lock": 101, "share": 201}
QEMU = """
import fcntl, struct, sys
try:
    fcntl.fcntl(int(sys.argv[1]), fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 100, 1, 0))
    print(0, flush=True)
except OSError as error:
    print(error.errno, flush=True)
sys.stdin.read()
"""
libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def file_id(path):
    return int(os.path.basename(path).split(".")[0], 16)


def run_atsfs(*arguments):
    # A close in the child can wait out a stall. Before its exec, that would stop all of our threads.
    done = subprocess.run([program("atsfs"), *arguments], capture_output=True, text=True, close_fds=False)
    if done.returncode != 0:
        for code in (errno.ENOENT, errno.ENOSPC):
            if os.strerror(code) in done.stderr:
                raise OSError(code, done.stderr)
        if "the array is out of space" in done.stderr:
            raise OSError(errno.ENOSPC, done.stderr)
        raise OSError(done.stderr.strip() or f"exit code {done.returncode}")
    return done.stdout


class Mount(contextlib.AbstractContextManager):
    """Holds the root open: without a daemon, calls fail rather than reach the bare folder."""

    def __init__(self, recorder, mountpoint):
        self.recorder, self.mountpoint = recorder, mountpoint
        with recorder.request("attach"):
            self.root = os.open(mountpoint, os.O_PATH)
            try:
                if os.fstat(self.root).st_dev == os.stat(os.path.dirname(mountpoint)).st_dev:
                    raise OSError(errno.ENOTCONN, "not mounted")
            except OSError:
                os.close(self.root)
                raise

    def __exit__(self, *_):
        os.close(self.root)

    def new_path(self, directory, file):
        return f"{directory}/{file:x}.{self.recorder.new_id() & 0xffffffffff:x}"

    def list(self, directory):
        with self.recorder.request("list", path=directory) as answer:
            with self._directory(directory) as descriptor:
                answer["result"] = os.listdir(descriptor)
        return [f"{directory}/{name}" for name in answer["result"]]

    def create(self, directory, flags=0):
        file = self.recorder.new_id()
        return Image(
            self,
            "create",
            self.new_path(directory, file),
            file,
            flags | os.O_RDWR | os.O_CREAT | os.O_EXCL,
        )

    def open(self, path, flags):
        return Image(self, "open", path, file_id(path), flags)

    def rename(self, path, target, kind="rename"):
        with self.recorder.request(kind, file=file_id(path), path=path, target=target):
            os.rename(path, target, src_dir_fd=self.root, dst_dir_fd=self.root)

    def unlink(self, path):
        with self.recorder.request("unlink", file=file_id(path), path=path):
            os.unlink(path, dir_fd=self.root)

    def publish(self, path, target):
        """Renames over a well-known name, as tools do with a configuration file."""
        self.rename(path, target, kind="publish")

    def fetch(self, path, length):
        """Reads whichever file has a well-known name now."""
        with self.recorder.request("fetch", path=path) as answer:
            descriptor = os.open(path, os.O_RDONLY, dir_fd=self.root)
            try:
                data = os.read(descriptor, length)
            finally:
                os.close(descriptor)
            answer["file"] = stamps.file_of(data)
            answer["result"] = stamps.describe(data, answer["file"], 0)

    def free_bytes(self):
        status = os.statvfs(self.root)
        return status.f_bavail * status.f_frsize

    @contextlib.contextmanager
    def _directory(self, path):
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self.root)
        try:
            yield descriptor
        finally:
            os.close(descriptor)


class RestRefused(OSError):
    """The kernel has acknowledged a write up to `offset`, and at `start` the rest got EBUSY."""

    def __init__(self, offset, start):
        super().__init__(errno.EBUSY, os.strerror(errno.EBUSY))
        self.offset, self.start = offset, start


class Image(contextlib.AbstractContextManager):
    """One open file. Several threads may use it at once."""

    can_resize = True
    through = "mount"

    def __init__(self, mount, kind, path, file, flags):
        self.mount, self.path, self.file, self._departed = mount, path, file, False
        writable = flags & os.O_ACCMODE != os.O_RDONLY
        with self._opening(kind, writable) as answer:
            self.descriptor = self._open(flags)
        self.handle = answer["id"]

    def __exit__(self, *_):
        with contextlib.nullcontext() if self._departed else self._request("close"):
            os.close(self.descriptor)

    def reopen(self, flags):
        return Image(self.mount, "open", self.path, self.file, flags)

    def write(self, offset, length):
        """EBUSY says that nothing was written, so a short write before it is an entry of its own.
        Another error leaves the whole in doubt."""
        with self._request("write", offset=offset, length=length) as answer:
            try:
                return self._put(offset, stamps.stamped(self.file, answer["id"], offset, length))
            except RestRefused as refused:
                answer["length"], rest = refused.offset - offset, refused
        left = length - answer["length"]
        with self._request("write", start=rest.start, offset=rest.offset, length=left):
            raise rest

    def read(self, offset, length):
        with self._request("read", offset=offset, length=length) as answer:
            answer["result"] = stamps.describe(self._get(offset, length), self.file, offset)

    def fsync(self):
        with self._request("fsync"):
            os.fsync(self.descriptor)

    def discard(self, offset, length):
        self._fallocate("discard", PUNCH_HOLE | KEEP_SIZE, offset, length)

    def zero(self, offset, length):
        self._fallocate("zero", ZERO_RANGE | KEEP_SIZE, offset, length)

    def reserve(self, offset, length):
        self._fallocate("reserve", KEEP_SIZE, offset, length)

    def truncate(self, size):
        with self._request("truncate", offset=size):
            os.ftruncate(self.descriptor, size)

    def size(self):
        with self._request("size") as answer:
            answer["result"] = os.fstat(self.descriptor).st_size
        return answer["result"]

    def lock(self, kind):
        """Takes a lease as QEMU does: "lock" for writing, "share" for a backing image."""
        with self._request(kind):
            self._set_lease_byte(kind, fcntl.F_RDLCK)

    @contextlib.contextmanager
    def in_a_qemu(self, *options):
        """A guest is known by the process that locks byte 100, so each needs one of its own."""
        command = [executable(), "-IS", "-c", QEMU, str(self.descriptor), *options]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, pass_fds=[self.descriptor], **pipes) as qemu:
            with self._request("start_qemu"):
                if code := int(qemu.stdout.readline()):
                    raise OSError(code, "cannot lock byte 100")
            self._which_guest = ("--process", str(qemu.pid))
            yield self

    def as_a_guest(self):
        with self._request("start_qemu", target="ends_at_once"):
            pass_to_a_guest(self.descriptor)
        return self

    def as_a_target(self):
        """A QEMU with -incoming, which takes the ticket that was left on its host."""
        with self._request("start_qemu", target="ends_at_once"):
            pass_to_a_target(self.descriptor)
        return self

    def depart(self):
        """The source's half of a migration by QEMU's locks. To the record it is a close."""
        self.fsync()
        with self._request("close", target="unlock"):
            self._set_lease_byte("lock", fcntl.F_UNLCK)
        self._departed = True

    def come_back(self):
        """`cont` on the source of a cancelled migration. To the record it is a new handle."""
        with self._opening("open", True) as answer:
            self.handle, self._departed = answer["id"], False
        self.lock("lock")

    def resume(self, takes_locks=True):
        """`cont` on a guest whose memory is older than the disk. It must not get to write."""
        with self.mount.recorder.request("resume", path=self.path) as answer:
            answer["result"] = "refused"
            with contextlib.suppress(OSError):
                if takes_locks:
                    self._set_lease_byte("lock", fcntl.F_RDLCK)
                self._put(0, b"?" * stamps.SECTOR)
                answer["result"] = "written"

    def exclude(self, call):
        """Takes a lock that is none of QEMU's, by "flock" or "lockf"."""
        with self._request("exclude", target=call):
            self._set_lock(call, fcntl.LOCK_EX)

    def admit(self, call):
        with self._request("admit", target=call):
            self._set_lock(call, fcntl.LOCK_UN)

    @contextlib.contextmanager
    def reading_busily(self, offset, length):
        """Meanwhile another process reads that place through this handle, as fast as it can."""
        command = [built("atsfs-busy-reader"), *map(str, (self.descriptor, offset, length))]
        with subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[self.descriptor]) as reader:
            try:
                yield
            finally:
                reader.stdin.close()
                if reader.wait() == CHANGED_READ:
                    self.mount.recorder.event("changed_read", path=self.path)
                elif reader.returncode:
                    self.mount.recorder.event("broken", result=f"a reader ended with {reader.returncode}")

    def find_end(self):
        """As QEMU does when its guest has arrived."""
        with self._request("size", target="seek") as answer:
            answer["result"] = os.lseek(self.descriptor, 0, os.SEEK_END)

    def cancel_handoff(self):
        with self._request("cancel_handoff"):
            run_atsfs("handoff", f"{self.mount.mountpoint}/{self.path}", "--cancel")

    def hand_off(self, successor, *options, through=None):
        path = f"{(through or self.mount).mountpoint}/{self.path}"
        with self._request("handoff", target=successor, result=(through or self.mount).recorder.host):
            run_atsfs("handoff", path, "--to", successor, *options)

    _which_guest = ()  # the ticket of a running guest with locks is asked for by its process

    def ticket(self):
        with self.mount.recorder.request("ticket", path=self.path, result=self.handle):
            return run_atsfs("ticket", f"{self.mount.mountpoint}/{self.path}", *self._which_guest).strip()

    def vouch_on(self, mount, *word):
        """Names that host, and leaves this guest's ticket for the next QEMU to arrive there."""
        source = {"target": self.mount.recorder.host, "result": self.handle}
        with mount.recorder.request("vouch", file=self.file, **source):
            run_atsfs("handoff", f"{mount.mountpoint}/{self.path}", "--here", *word)

    def withdraw_from(self, mount):
        with mount.recorder.request("withdraw", file=self.file):
            run_atsfs("handoff", f"{mount.mountpoint}/{self.path}", "--cancel")

    def _open(self, flags):
        return os.open(self.path, flags, 0o644, dir_fd=self.mount.root)

    def _opening(self, kind, writable):
        fields = {"file": self.file, "path": self.path, "writable": writable}
        return self.mount.recorder.request(kind, result=self.through, **fields)

    def _set_lease_byte(self, kind, mode):
        wanted = struct.pack("hhqqi", mode, os.SEEK_SET, LEASE_BYTES[kind], 1, 0)
        try:
            fcntl.fcntl(self.descriptor, fcntl.F_OFD_SETLK, wanted)
        except BlockingIOError as error:
            raise OSError(errno.EBUSY, "the way in which a lock is refused") from error

    def _set_lock(self, call, mode):
        if call == "flock":
            fcntl.flock(self.descriptor, mode)
        else:
            fcntl.lockf(self.descriptor, mode, 1)

    def _put(self, offset, data):
        with mmap.mmap(-1, len(data)) as aligned:
            aligned.write(data)
            written = os.pwritev(self.descriptor, [aligned], offset)
        if written == len(data):
            return
        start = self.mount.recorder.clock.now()
        try:
            self._put(offset + written, data[written:])  # the rest tells why
        except OSError as error:
            if error.errno != errno.EBUSY or isinstance(error, RestRefused):
                raise
            raise RestRefused(offset + written, start) from error

    def _get(self, offset, length):
        with mmap.mmap(-1, length) as aligned:
            return aligned[: os.preadv(self.descriptor, [aligned], offset)]

    def _fallocate(self, kind, mode, offset, length):
        with self._request(kind, offset=offset, length=length):
            if libc.fallocate(self.descriptor, mode, offset, length) != 0:
                raise OSError(ctypes.get_errno(), "fallocate")

    def _request(self, kind, **fields):
        return self.mount.recorder.request(kind, file=self.file, handle=self.handle, **fields)
