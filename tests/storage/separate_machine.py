"""Hosts that share no record of initiator names, as if each were a machine of its own."""

import subprocess
from pathlib import Path

from lab_host import Host
from processes import ROOT, program, wait_until

NAME = "iqn.2027-01.com.example:{}"
FOLDERS = {"boot": "/run/atsfs/names", "disk": "/var/lib/atsfs/names"}


class Machine(Host):
    """Its daemon has a mount namespace of its own, so its files are under `seen_at`."""

    def __init__(self, name, url, directory, initiator, options=(), without_guard="", older=None):
        super().__init__(name, url, directory, ["--initiator-name", NAME.format(initiator), *options])
        atsfs = program("atsfs", ROOT / "build-hooks/bin" if without_guard else older)
        self.is_older = bool(older)
        self.environment = {"ATSFS_REMOVE_GUARD": without_guard}
        mounts = ""
        for own, place in FOLDERS.items():
            (self.directory / own).mkdir(mode=0o700, parents=True, exist_ok=True)
            mounts += f"mkdir -p -m 700 {place}; mount --bind {self.directory / own} {place}; "
        self.program = self.directory / "atsfs"
        self.program.write_text(f"#!/bin/sh\nexec unshare --mount sh -ec '{mounts} exec \"$@\"' - {atsfs} \"$@\"\n")
        self.program.chmod(0o755)

    @property
    def seen_at(self):
        return Path(f"/proc/{self.pid}/root{self.mount}")

    def mounts(self):
        """Starts it, and says whether it has mounted or been refused."""
        before = self.log_text().count("is mounted on")
        self.start(wait=False)
        wait_until(lambda: not self.is_running() or self.log_text().count("is mounted on") > before,
                   f"{self.name} to mount", 180)
        return self.is_running()

    def mounts_once_vouched_for(self):
        """It is refused for a missing record, and then the operator vouches."""
        assert not self.mounts() and "mount once with --no-old-writes" in self.log_tail(1)
        self.options.append("--no-old-writes")
        try:
            return self.mounts()
        finally:
            self.options.remove("--no-old-writes")

    def lose_power(self):
        self.remove()
        subprocess.run(["find", self.directory / "boot", self.run_directory, "-mindepth", "1", "-delete"], check=True)
