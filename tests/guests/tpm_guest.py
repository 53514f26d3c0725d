"""A QEMU with no locks and its swtpm, started as Proxmox starts them. The test is the guest's driver."""

import socket
import struct
import subprocess
import tempfile
from pathlib import Path

from bare_qemu import blockdev
from guest import PATIENCE_SECONDS
from processes import wait_until

REGISTERS = 0xFED40000
LOCALITY, START, BUFFER = REGISTERS + 0x08, REGISTERS + 0x4C, REGISTERS + 0x80
STARTUP, DEFINE_SPACE, INCREMENT, READ = 0x144, 0x12A, 0x134, 0x14E
OWNER, COUNTER = 0x40000001, 0x01000001
OWNERS_COUNTER = 1 << 1 | 1 << 4 | 1 << 17 | 1 << 25
EMPTY_PASSWORD = struct.pack(">IIHBH", 9, 0x40000009, 0, 0, 0)
HALT = b"\xf4"


def set_up(state):
    subprocess.run(["swtpm_setup", "--tpm2", "--ecc", "--createek", "--not-overwrite", "--runas", "0",
                    "--tpmstate", f"file://{state}"], check=True, timeout=PATIENCE_SECONDS)


class TpmGuest:
    def __init__(self, cast, disk, state, *arguments):
        place = Path(cast.enter_context(tempfile.TemporaryDirectory(prefix="atsfs-")))
        (place / "bios").write_bytes(HALT * 65536)
        self.swtpm = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "swtpm", "socket", "--tpm2", "--terminate",
             "--tpmstate", f"backend-uri=file://{state},mode=0600", "--ctrl", f"type=unixio,path={place}/control",
             "--pid", f"file={place}/pid"], stdin=subprocess.DEVNULL)
        cast.callback(self.swtpm.wait, PATIENCE_SECONDS)
        cast.callback(self.swtpm.kill)
        wait_until((place / "pid").exists, "swtpm", PATIENCE_SECONDS)
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(place / "bus"))
            listener.listen()
            listener.settimeout(PATIENCE_SECONDS)
            self.qemu = cast.qemu(
                blockdev(disk, locking="off"), "-bios", place / "bios", "-qtest", f"unix:{place}/bus",
                "-qtest-log", "none", "-chardev", f"socket,id=swtpm,path={place}/control",
                "-tpmdev", "emulator,id=tpm,chardev=swtpm", "-device", "tpm-crb,tpmdev=tpm", *arguments)
            self._bus = cast.enter_context(listener.accept()[0])
        self._bus.settimeout(PATIENCE_SECONDS)
        self._replies = cast.enter_context(self._bus.makefile())

    @classmethod
    def boot(cls, cast, disk, state):
        set_up(state)
        guest = cls(cast, disk, state)
        guest._access(f"writel {LOCALITY} 1")
        guest._begin(0x8001, STARTUP, bytes(2))
        assert guest.finish() is not None
        return guest

    def _access(self, line):
        self._bus.sendall(line.encode() + b"\n")
        return self._replies.readline().split()[-1]

    def _begin(self, tag, code, body):
        command = struct.pack(">HII", tag, 10 + len(body), code) + body
        self._access(f"write {BUFFER} {len(command)} 0x{command.hex()}")
        self._access(f"writel {START} 1")

    def _begin_on_counter(self, code, parameters=b""):
        self._begin(0x8002, code, struct.pack(">II", OWNER, COUNTER) + EMPTY_PASSWORD + parameters)

    def has_answered(self):
        return int(self._access(f"readl {START}"), 16) == 0

    def finish(self):
        """The answer's body, or None if the command has failed."""
        wait_until(self.has_answered, "the TPM", PATIENCE_SECONDS)
        answer = bytes.fromhex(self._access(f"read {BUFFER} 64")[2:])
        return None if any(answer[6:10]) else answer[10:]

    def make_counter(self):
        public = struct.pack(">HHIHIHH", 0, 14, COUNTER, 0x0B, OWNERS_COUNTER, 0, 8)
        self._begin(0x8002, DEFINE_SPACE, struct.pack(">I", OWNER) + EMPTY_PASSWORD + public)
        assert self.finish() is not None

    def begin_count(self):
        self._begin_on_counter(INCREMENT)

    def counts(self):
        """The TPM saves its state before it answers."""
        self.begin_count()
        return self.finish() is not None

    def counter(self):
        self._begin_on_counter(READ, struct.pack(">HH", 8, 0))
        return int.from_bytes(self.finish()[6:14], "big")

    def quit(self):
        self.qemu.quit()
        self.swtpm.wait(PATIENCE_SECONDS)

    def kill(self):
        self.swtpm.kill()
        self.qemu.kill()
        self.swtpm.wait(PATIENCE_SECONDS)
