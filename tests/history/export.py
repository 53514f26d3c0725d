"""An image used through a vhost-user-blk export. It is recorded like an open file."""

import contextlib
import errno
import os
import struct
import subprocess
import threading

from history.mount import Image, file_id, run_atsfs
from lab_host import program

REQUEST = struct.Struct("<QQQ")
READ, WRITE, FLUSH, DISCARD, WRITE_ZEROES = 0, 1, 4, 11, 13


class ExportedImage(Image):
    can_resize = False

    def __init__(self, mount, path):
        self.mount, self.path, self.file = mount, path, file_id(path)
        self._turn = threading.Lock()
        self._socket = f"{os.path.dirname(mount.mountpoint)}/{mount.recorder.new_id():x}.socket"
        with mount.recorder.request("export", file=self.file, path=path) as answer:
            run_atsfs("export", f"{mount.mountpoint}/{path}", "--socket", self._socket)
        self.handle = answer["id"]
        self._relay = subprocess.Popen(
            [program("atsfs-guest-relay"), self._socket],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def __exit__(self, *_):
        with self._request("close"):
            self._relay.communicate()
            run_atsfs("unexport", self.mount.mountpoint, "--socket", self._socket)

    def fsync(self):
        with self._request("fsync"):
            self._perform(FLUSH, 0, 0)

    def _put(self, offset, data):
        self._perform(WRITE, offset, len(data), data)

    def _get(self, offset, length):
        return self._perform(READ, offset, length)

    def _fallocate(self, kind, mode, offset, length):
        with self._request(kind, offset=offset, length=length):
            self._perform(DISCARD if kind == "discard" else WRITE_ZEROES, offset, length)

    def _perform(self, kind, offset, length, data=b""):
        with self._turn:
            with contextlib.suppress(BrokenPipeError):
                self._relay.stdin.write(REQUEST.pack(kind, offset, length) + data)
                self._relay.stdin.flush()
            status = self._relay.stdout.read(1)
            if status != b"\0":
                raise OSError(errno.EIO if status else errno.ENOTCONN, "the export failed")
            return self._relay.stdout.read(length if kind == READ else 0)
