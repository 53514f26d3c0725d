"""A QEMU with no system to boot, which starts at once. Its monitor makes the guest's requests."""

import contextlib
import json
import socket
import subprocess
import tempfile
from pathlib import Path

from guest import PATIENCE_SECONDS
from processes import wait_until
from slow_start import CRAWL, needs_a_poll, until_connection_is_seen

DEVICE = ["-device", "virtio-blk-pci,id=disk,drive=top"]


def drive(path, format="raw", locking="on"):
    return ["-drive", f"if=none,id=top,file={path},format={format},cache=none,file.locking={locking}", *DEVICE]


def blockdev(path, format="raw", locking="on", more=""):
    return ["-blockdev", f"node-name=top,driver={format},cache.direct=on,file.driver=file,"
            f"file.filename={path},file.locking={locking}{more}", *DEVICE]


def vhost(socket_path):
    return ["-object", "memory-backend-memfd,id=ram,size=32M,share=on", "-machine", "memory-backend=ram",
            "-chardev", f"socket,id=export,path={socket_path}",
            "-device", "vhost-user-blk-pci,id=disk,chardev=export"]


class BareQemu:
    """One that refuses its disk ends, and then answers every command with an error."""

    def __init__(self, arguments, hosts=()):
        self._hosts = hosts
        self._directory = tempfile.TemporaryDirectory(prefix="atsfs-")
        self._output = Path(self._directory.name) / "output"
        self._monitor, far_end = socket.socketpair()
        self._monitor.settimeout(PATIENCE_SECONDS)
        self._replies = self._monitor.makefile()
        with far_end, open(self._output, "w") as output:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "stdbuf", "-oL", "qemu-system-x86_64", "-accel", "tcg",
                 "-display", "none", "-nodefaults", "-no-user-config", "-m", "32M",
                 "-chardev", f"socket,id=qmp,fd={far_end.fileno()}", "-mon", "chardev=qmp,mode=control",
                 *map(str, arguments)],
                stdin=subprocess.DEVNULL, stdout=output, stderr=output, pass_fds=[far_end.fileno()])
        self.qmp("qmp_capabilities")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        print(f"---- QEMU {self.process.pid}\n{self._output.read_text()}")
        self._replies.close()
        self._monitor.close()
        self._directory.cleanup()

    def kill(self):
        self.process.kill()
        self.process.wait(PATIENCE_SECONDS)

    def quit(self):
        self.qmp("quit")
        self.process.wait(PATIENCE_SECONDS)

    def qmp(self, command, **arguments):
        """What it returns, or {"error": ...}."""
        try:
            self._monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
            for reply in map(json.loads, self._replies):
                if "return" in reply or "error" in reply:
                    return reply.get("return", reply)
        except ConnectionError:
            pass
        return {"error": "QEMU has ended"}

    def status(self):
        return self.qmp("query-status").get("status", "ended")

    def request(self, request):
        seen = self._output.stat().st_size
        line = f'qemu-io -d /machine/peripheral/disk/virtio-backend "{request}"'
        return str(self.qmp("human-monitor-command", **{"command-line": line})) + self._output.read_text()[seen:]

    def writes(self, letter, offset):
        """Whether it could write and flush 4 KiB of that letter."""
        said = self.request(f"write -P {ord(letter)} {offset} 4k") + self.request("flush")
        return "wrote 4096" in said and "failed" not in said

    def reads(self, letter, offset):
        said = self.request(f"read -P {ord(letter)} {offset} 4k")
        return "read 4096" in said and "failed" not in said

    def migrates_to(self, target, uri=None, has_a_stale_word=False):
        """Whether both call the migration completed. The target may yet fail to run."""
        uri = uri or f"unix:{target._directory.name}/migration"
        crawls = has_a_stale_word or needs_a_poll(target._hosts, self, target, not uri.startswith("unix:"))
        self.qmp("migrate-set-parameters", **{"max-bandwidth": CRAWL if crawls else 10**10})
        with until_connection_is_seen(target._hosts, self, target) if crawls else contextlib.nullcontext():
            refusal = target.qmp("migrate-incoming", uri=uri) or self.qmp("migrate", uri=uri)
        self.qmp("migrate-set-parameters", **{"max-bandwidth": 10**10})
        if refusal:
            return False

        def result(side):
            report = side.qmp("query-migrate")
            status = "failed" if "error" in report else report.get("status")
            return status in ("completed", "failed") and side.status() != "finish-migrate" and status

        return all(wait_until(lambda: result(side), "the migration", PATIENCE_SECONDS) == "completed"
                   for side in (self, target))
