"""An image used through a vhost-user-blk export. It is recorded like an open file."""

import contextlib
import errno
import json
import os

from history.clients import relay
from history.clients.mount import Image, file_id, run_atsfs
from history.clients.stamps import SECTOR

SWITCHOVER = "switchover"


class ExportedImage(Image):
    can_resize = False

    def __init__(self, mount, path, until, incoming=False, read_only=False, hold=False):
        """The guest waits for a missing daemon until then. An incoming one waits for arrive()."""
        self.mount, self.path, self.file = mount, path, file_id(path)
        self._socket = f"{os.path.dirname(mount.mountpoint)}/{mount.recorder.new_id():x}.socket"
        options = ["--socket", self._socket, *["--read-only"] * read_only, *["--hold"] * hold]
        with mount.recorder.request("export", file=self.file, path=path) as answer:
            run_atsfs("export", f"{mount.mountpoint}/{path}", *options)
        self.handle = answer["id"]
        seconds = until - mount.recorder.clock.now()
        self._relay = relay.Relay(self._socket, seconds, incoming, sealed=self.handle % 3)
        self.process = self._relay.process
        self._arriving, self._departed, self._ended = incoming, False, False
        self._sees_cache = None  # until its driver has looked

    def __exit__(self, *_):
        if not self._ended:
            self.end()

    def end(self):
        recorder, self._ended = self.mount.recorder, True
        with recorder.request("unexport") if self._departed else self._request("close"):
            if self._relay.end() == relay.CHANGED_READ:
                recorder.event("changed_read", path=self.path)
            run_atsfs("unexport", self.mount.mountpoint, "--socket", self._socket)

    def fsync(self):
        """Like Linux, most guests send no flush to a disk that showed them no write cache."""
        if self._sees_cache is not False or self.handle % 4 == 0:
            with self._request("fsync"):
                self._relay.perform(relay.FLUSH)

    @contextlib.contextmanager
    def reading_busily(self, offset, length):
        """The relay goes on until the guest ends."""
        with self.mount.recorder.request("connect", path=self.path):
            self._relay.perform(relay.READ_BUSILY, offset, length)
        yield

    def wait_until_connected(self):
        """QEMU has met its daemon before it can receive a migration."""
        with self.mount.recorder.request("connect", path=self.path):
            self._relay.perform(relay.GREET)

    def depart(self):
        """The source's half of a migration, which promises as much as an fsync and a close."""
        with self._request("fsync", target=SWITCHOVER):
            memory = self._relay.perform(relay.SWITCH_OVER, 0, relay.MIGRATED_BYTES)
            if (state := self._state()) != "released":
                raise OSError(errno.EIO, f"the export is {state}")
        with self._request("close"):
            self._departed = True
        return memory

    def arrive(self, memory, source=None):
        """A driver that comes along with the memory does not look at the cache mode again."""
        if source and memory:
            self._believe(source._sees_cache)
        self._relay.perform(relay.RUN_GUEST, 0, len(memory), memory)

    def come_back(self):
        """`cont` on the source of a cancelled migration. To the record it is a new handle."""
        with self.mount.recorder.request("export", file=self.file, path=self.path) as answer:
            self._relay.perform(relay.RUN_GUEST)
        self.handle, self._departed = answer["id"], False
        self._believe(self._sees_cache)

    def resume(self, memory=b""):
        """`cont` on a guest whose memory is older than the disk. Its write must be refused."""
        with self.mount.recorder.request("resume", path=self.path) as answer:
            answer["result"] = "refused"
            with contextlib.suppress(OSError):
                self.arrive(memory)
                self._relay.perform(relay.WRITE, 0, SECTOR, b"?" * SECTOR)
                answer["result"] = "written"

    def share(self):
        """A read-only guest has its reader lease by the time that its first read is answered."""
        with self._request("share"), self._refusal_as_busy(True):
            self._relay.perform(relay.READ, 0, SECTOR)

    def try_to_write(self):
        """A read-only guest's write, which must be refused."""
        with self.mount.recorder.request("forbidden_write", path=self.path) as answer:
            answer["result"] = "refused"
            with contextlib.suppress(OSError):
                self._relay.perform(relay.WRITE, 0, SECTOR, b"?" * SECTOR)
                answer["result"] = "written"

    def _state(self):
        try:
            rows = json.loads(run_atsfs("exports", self.mount.mountpoint, "--json"))["exports"]
        except OSError:
            return "without a daemon"
        return next((row["state"] for row in rows if row["socket"] == self._socket), None)

    def _believe(self, sees_cache):
        self._sees_cache = sees_cache
        if sees_cache is False:
            self.mount.recorder.event("no_write_cache", result=self.handle)

    def _put(self, offset, data):
        if self._sees_cache is None:
            self._believe(self._relay.perform(relay.PROBE, 0, 1) != b"\0")
        arriving, self._arriving = self._arriving, False
        with self._refusal_as_busy(arriving):
            self._relay.perform(relay.WRITE, offset, len(data), data)

    @contextlib.contextmanager
    def _refusal_as_busy(self, is_first_request):
        try:
            yield
        except OSError as error:
            if is_first_request and self._state() == "refused":
                raise OSError(errno.EBUSY, "the way in which a guest is refused") from error
            raise

    def _get(self, offset, length):
        return self._relay.perform(relay.READ, offset, length)

    def _fallocate(self, kind, mode, offset, length):
        with self._request(kind, offset=offset, length=length):
            order = relay.DISCARD if kind == "discard" else relay.WRITE_ZEROES
            self._relay.perform(order, offset, length)
