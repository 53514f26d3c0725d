"""Images that are used through `atsfs export --file`, with `--file-exports`. Such a file is promised
all that the mount is, so it is recorded as any other open file, and the same checks judge it."""

import contextlib
import errno
import os
import re
import time
from pathlib import Path

from history.clients.mount import Image, Mount, file_id, run_atsfs

THROUGH_A_FILE = "file"  # the result of its open, in the record
EXPORTED_SHARE = 2 / 3
RELEASE_SECONDS = 120


def attach(settings, choices, recorder, mountpoint):
    if settings.file_exports:
        return ExportingMount(recorder, mountpoint, choices)
    return Mount(recorder, mountpoint)


def mount_id(descriptor):
    """It asks no filesystem, and so refreshes nothing that the kernel has cached."""
    return re.search(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text())[1]


@contextlib.contextmanager
def found(path):
    descriptor = os.open(path, os.O_PATH)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class FileExport(contextlib.AbstractContextManager):
    """It lasts through restarts, whatever becomes of the files that are open on it."""

    def __init__(self, mount, path, *options):
        self.recorder, self.mountpoint, self.image = mount.recorder, mount.mountpoint, path
        self.place = Path(mount.mountpoint).with_name(f"{mount.recorder.new_id():x}.disk")
        try:
            run_atsfs("export", f"{mount.mountpoint}/{path}", "--file", self.place, *options)
        except OSError as error:
            os.stat(path, dir_fd=mount.root)  # the command may have looked in the bare folder
            raise OSError(str(error)) from error

    def __exit__(self, *_):
        """The kernel tells the daemon of a last close only later, and any child that this process
        is starting has a copy of the descriptor."""
        give_up = time.monotonic() + RELEASE_SECONDS
        with contextlib.suppress(OSError), self.recorder.request("unexport", path=self.image):
            while True:
                try:
                    return self.remove()
                except OSError as error:
                    if "Stop it first" not in str(error) or time.monotonic() > give_up:
                        raise

    def remove(self, *options):
        run_atsfs("unexport", self.mountpoint, "--file", self.place, *options)

    def open(self, flags):
        """While there is no daemon there may be no file, or the empty one that it is mounted on."""
        with contextlib.ExitStack() as stack:
            folder = file = stack.enter_context(found(self.place.parent))
            with contextlib.suppress(FileNotFoundError):
                file = stack.enter_context(found(self.place))
            if mount_id(file) == mount_id(folder):
                raise OSError(errno.ENOTCONN, "not mounted")
            return os.open(f"/proc/self/fd/{file}", flags)


class ExportedFile(Image):
    """Unless it is given an export, it makes one as part of its open, which thus looks up the name."""

    through = THROUGH_A_FILE

    def __init__(self, mount, path, flags, export=None, options=()):
        self.export, self._options, self._own = export, options, contextlib.ExitStack()
        with self._own:
            super().__init__(mount, "open", path, file_id(path), flags)
            self._own = self._own.pop_all()

    def __exit__(self, *_):
        with self._own:
            super().__exit__()

    def reopen(self, flags):
        return ExportedFile(self.mount, self.path, flags, self.export)

    def end(self):
        """Fails the requests that are held."""
        with contextlib.suppress(OSError):
            self.export.remove("--force")

    def _open(self, flags):
        if not self.export:
            self.export = self._own.enter_context(FileExport(self.mount, self.path, *self._options))
        return self.export.open(flags)


class ExportingMount(Mount):
    """Opens most images through an export, and the rest as they are."""

    def __init__(self, recorder, mountpoint, choices):
        super().__init__(recorder, mountpoint)
        self.choices = choices

    def open(self, path, flags):
        if self.choices.random() > EXPORTED_SHARE:
            return super().open(path, flags)
        read_only = flags & os.O_ACCMODE == os.O_RDONLY and self.choices.random() < 0.5
        return ExportedFile(self, path, flags, options=["--read-only"] * read_only)
