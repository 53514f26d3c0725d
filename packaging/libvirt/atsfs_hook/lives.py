"""The only way in which the hook changes a VM's record. See src/daemon/record_commands.h.

Take a Life first, then learn what justifies the change, and then make it through that Life. If the
host has been taken over at any moment since, the change fails with an OSError.
"""

import os
from pathlib import Path

from .commands import call_daemon
from .mounts import control_socket_of


class Life:
    """One incarnation of this host on one volume. Paths end in a host's directory and a name."""

    def __init__(self, mountpoint: str, host: str) -> None:
        self.socket, self.host = control_socket_of(mountpoint), host
        self.id = self.call("life")["life"]

    def call(self, command: str, **more: object) -> dict:
        reply = call_daemon(self.socket, command, **more)
        if "error" in reply:
            raise OSError(reply["error"])
        return reply["result"]

    def change(self, path: Path, **how: object) -> bool:
        return self.call("change_record", life=self.id, **{"from": path.parts[-2:]}, **how)["was_there"]

    def rename(self, path: Path, new: Path) -> bool:
        """Returns whether there was such a file."""
        return self.change(path, to=new.parts[-2:])

    def remove(self, path: Path) -> None:
        self.change(path)

    def remove_inode(self, path: Path, inode: int) -> None:
        self.change(path, inode=inode)

    def write(self, path: Path, xml: bytes) -> int:
        """Replaces the file in one step, and returns its inode. No other host has a draft of that name."""
        draft = path.parents[1] / self.host / f"{path.name}.draft"
        draft.parent.mkdir(0o700, exist_ok=True)
        try:
            with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
                file.write(xml)
                file.flush()
                os.fsync(file)
                inode = os.fstat(file.fileno()).st_ino
            if not self.rename(draft, path):
                raise FileNotFoundError(f"the directory of {path.name} has been removed")
        except OSError:
            draft.unlink(missing_ok=True)
            raise
        return inode
