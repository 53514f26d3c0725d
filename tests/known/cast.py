"""The labs and programs of a test that may leave any of them hanging, and ways to look at them.

The test itself keeps no file open, and makes no call that its bug could hang: a Program does.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
from pathlib import Path

from bare_qemu import BareQemu
from lab_host import device_number, exported_files
from machines import Fleet
from mounted import GiB, opened
from processes import ROOT, wait_until
from program import Program

FORCE_AND_DETACH = 3
NAMED_QEMU = "qemu-system-x86"


def abort_mount(path):
    """Fails every call that waits for it."""
    if device_number(path):
        ctypes.CDLL(None).umount2(bytes(path), FORCE_AND_DETACH)


def kill_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


class Cast(contextlib.ExitStack):
    def __init__(self, make_lab, shared):
        super().__init__()
        self._make_lab, self._shared, self._labs = make_lab, shared, []

    def __exit__(self, *exception):
        # A program cannot even be killed while a mount owes it an answer.
        for host in (host for lab in self._labs for host in lab.hosts):
            if host.is_running():
                kill_group(host.process)
            for path in (*exported_files(host.mount), host.mount):
                abort_mount(path)
        return super().__exit__(*exception)

    def lab(self, hosts=2, size="16G", **options):
        self._labs.append(self._make_lab(hosts=hosts, size=size, **options))
        return self._labs[-1]

    def program(self, directory, name=None, user=None, imports=None, arguments=()):
        """It ends with the test, and so do its children."""
        program = Program(directory, arguments)
        self.callback(program.process.wait, 120)
        self.callback(program.process.kill)
        self.callback(kill_group, program.process)
        program.do("os.setpgid(0, 0); libc = ctypes.CDLL(None); import mmap, socket, threading")
        if imports:
            paths = [str(ROOT / path) for path in ("tools", "tests/filesystem", "tests/known")]
            program.do(f"sys.path += {paths}; from {imports} import *")
        if name:
            program.do(f"libc.prctl(15, b'{name}')")
        if user:
            program.do(f"os.setgroups([]); os.setgid({user}); os.setuid({user})")
        return program

    def holder(self, path, flags="os.O_RDWR | os.O_CREAT", **options):
        """A program that has that file open as `f`."""
        return self.program(path.parent, **options).do(f"f = os.open('{path.name}', {flags}, 0o644)")

    def qemu(self, disk, *arguments):
        return self.enter_context(BareQemu([*disk, *arguments], [host for lab in self._labs for host in lab.hosts]))

    def target(self, disk, *arguments):
        return self.qemu(disk, "-incoming", "defer", *arguments)

    def fleet(self, lab):
        return self.enter_context(Fleet(lab, self._shared))


def comes_true(condition, seconds):
    try:
        return wait_until(condition, "it", seconds)
    except TimeoutError:
        return False


def outcome(program, step, seconds=10):
    """What the step gives, or "no answer"."""
    program.begin(step)
    return program.answer() if program.has_answered(seconds) else "no answer"


def create(path, format="raw", size=GiB):
    subprocess.run(["qemu-img", "create", "-q", "-f", format, path, str(size)], check=True, timeout=120)
    return path


def peek(path, offset=0, length=1):
    with opened(path, os.O_RDONLY) as file:
        return os.pread(file, length, offset)


def fence(lab, host):
    """Another host takes it over, and it joins again."""
    peer = next(other for other in lab.hosts if other is not host)
    lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin(seconds=120)


def name_successor(lab, path):
    lab.atsfs("handoff", path, "--here", "--name-only")


def vouch(lab, path, *word):
    """For the next QEMU to open that path: --unchecked, unless another word is given."""
    lab.atsfs("handoff", path, "--here", *word or ["--unchecked"])


def cut_power(lab, host):
    """To the host and the array, whose cache is lost."""
    host.kill()
    lab.san.fault("power-cut", lose="everything")


def place_of_write(lab, length):
    """The first sector of the last write that had that length."""
    return [event["ranges"][0][0] for event in lab.san.audit()
            if event.get("op") == "write" and event["ranges"][0][1] * 512 == length][-1]


def fill(program):
    """Takes all free space, the first GiB of it for the file `filler0`."""
    for number, mibs in enumerate([1024] * 4 + [128] * 8 + [16] * 8 + [1] * 40):
        program.ask(f"os.posix_fallocate(os.open('filler{number}', os.O_RDWR | os.O_CREAT), 0, {mibs} * MiB)")
        program.do("os.closerange(3, 100)")


def memory_kib(host, *kinds):
    rows = (line.split() for line in Path(f"/proc/{host.pid}/status").read_text().splitlines())
    return sum(int(row[1]) for row in rows if row[0][:-1] in kinds)
