"""Python under QEMU's name, for a test that needs what only QEMU's executable is granted."""

import functools
import os
import shutil
import subprocess
import sys

from processes import ROOT

CLAIM = """
import fcntl, struct, sys
try:
    for kind in (fcntl.F_RDLCK, fcntl.F_UNLCK):
        fcntl.fcntl(int(sys.argv[1]), fcntl.F_OFD_SETLK, struct.pack("hhqqi", kind, 0, 100, 1, 0))
except OSError as error:
    sys.exit(error.errno)
"""


@functools.cache
def executable(name="qemu-system-x86_64"):
    path = ROOT / "build/imitation" / name
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_name(f"draft{os.getpid()}")
        shutil.copy(sys.executable, draft)
        draft.replace(path)
    return path


def pass_to_a_guest(descriptor, *options):
    """Makes it the disk of a QEMU with those options, and leaves no lock. It stays the caller's to use."""
    command = [executable(), "-IS", "-c", CLAIM, str(descriptor), *options]
    if code := subprocess.run(command, pass_fds=[descriptor]).returncode:
        raise OSError(code, "cannot lock byte 100")
    return descriptor


def pass_to_a_target(descriptor):
    """It has only the ticket that a handoff has left by now."""
    return pass_to_a_guest(descriptor, "-incoming")
