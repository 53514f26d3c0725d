"""One `atsfs mount` process, and the ways to hurt it."""

import contextlib
import json
import os
import re
import signal
import socket
import struct
import subprocess
from pathlib import Path
from signal import SIGKILL

from processes import is_running, program, wait_until

RESTART = signal.SIGUSR2  # what a service manager sends
SENT_BY_TESTS = (signal.SIGKILL, signal.SIGTERM, RESTART)


def device_number(mountpoint):
    """Like "0:53", or None if nothing is mounted there. It never touches the mount."""
    escaped = str(mountpoint).replace(" ", "\\040")
    rows = (line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines())
    return next((row[2] for row in reversed(list(rows)) if row[4] == escaped), None)


def exported_files(mountpoint):
    """Where images of that mount are mounted as files, dead or alive. It touches none."""
    source = f"export:{mountpoint}/".replace(" ", "\\040")
    rows = (line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines())
    return [Path(row[4].replace("\\040", " ")) for row in rows if row[-2].startswith(source)]


def remove_witness(run_directory):
    """What dates a run directory (src/restart/spare_witness.h), and would last until a reboot."""
    lock = Path(run_directory, "lock")
    with contextlib.suppress(OSError, struct.error):
        directory = "/dev/atsfs" if os.geteuid() == 0 else f"/dev/shm/atsfs-{os.geteuid()}"
        Path(directory, f"{lock.stat().st_dev}-{lock.stat().st_ino}").unlink(missing_ok=True)
        # The older programs that some tests run keep theirs in System V memory.
        [segment] = struct.unpack_from("i", lock.read_bytes(), 16)
        rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
        if segment and any(row[1:4] == [str(segment), "600", "16"] for row in rows):
            subprocess.run(["ipcrm", "--shmem-id", str(segment)], capture_output=True)


class Host:
    """Keeps its mountpoint, log and run directory in `directory`, as a machine of its own would."""

    def __init__(self, name, url, directory, options=(), bin_directory=None):
        self.name, self.url, self.options = name, url, [str(option) for option in options]
        self.directory = Path(directory).resolve()
        self.mount = self.directory / "mnt"
        self.log = self.directory / "log"
        self.run_directory = self.directory / "run"
        self.program = program("atsfs", bin_directory)
        self.environment = {}
        self.process = None
        self.pid = None

    def start(self, wait=True):
        self.directory.mkdir(parents=True, exist_ok=True)
        if not device_number(self.mount):
            self.mount.mkdir(exist_ok=True)
        command = [self.program, "mount", self.url, self.mount, *["--host", self.name] * bool(self.name)]
        command += ["--run-directory", self.run_directory] if self.run_directory else []
        command += self.options
        if "--metrics" not in self.options:
            command += ["--metrics", "off"]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | self.environment, start_new_session=True,
            )
        self.pid = self.process.pid
        if wait:
            self.wait_until_mounted()
        return self

    def is_running(self):
        if self.process:
            return self.process.poll() is None
        return self.pid is not None and is_running(self.pid)

    def crashed(self):
        """Whether its latest process died of a signal that no test sends."""
        code = self.process.poll() if self.process else None
        return code is not None and code < 0 and -code not in SENT_BY_TESTS

    def is_mounted(self):
        """Whether the daemon serves its mountpoint now, and is not fenced."""
        try:
            state = self.state()
        except OSError:
            return False
        return state["pid"] == self.pid and state["state"] == "mounted"

    def wait_until_mounted(self, seconds=120):
        def mounted():
            if not self.is_running():
                raise RuntimeError(f"{self.name} did not mount:\n{self.log_tail()}")
            return self.is_mounted()

        wait_until(mounted, f"{self.name} to mount", seconds)

    def wait_for_rejoin(self, rejoins=1, seconds=60):
        """Until this process has been fenced and has joined again, `rejoins` times in all."""
        wait_until(lambda: self.state()["rejoins"] >= rejoins, f"{self.name} to rejoin", seconds)

    def call(self, command, **fields):
        """One command of the control socket (src/machine/control.h)."""
        root = "/run/atsfs" if os.geteuid() == 0 else f"/tmp/atsfs-{os.geteuid()}"
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(60)
            connection.connect(f"{root}/control/{device_number(self.mount)}")
            connection.sendall(json.dumps({"command": command, **fields}).encode() + b"\n")
            line = connection.makefile().readline()
        if not line:
            raise ConnectionError(f"{self.name} closed its control socket")
        answer = json.loads(line)
        if "error" in answer:
            raise RuntimeError(answer["error"])
        return answer["result"]

    def state(self):
        return self.call("state")

    def counters(self):
        return self.state()["counters"]

    def log_text(self):
        """With every line that it has logged by now, which a thread of its own writes."""
        def is_writing():
            with contextlib.suppress(OSError):
                threads = Path(f"/proc/{self.pid}/task").glob("*/stat")
                return any(re.search(r"\(log\) [RD]", thread.read_text()) for thread in threads)

        wait_until(lambda: not is_writing(), "the log to be written")
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def log_tail(self, lines=40):
        return "\n".join(self.log_text().splitlines()[-lines:])

    def signal(self, number):
        if self.is_running():
            os.kill(self.pid, number)

    def keepers(self):
        """The processes that hold its mount while it has no daemon. There is one, or none."""
        def is_keeper(process):
            with contextlib.suppress(OSError):
                return (process / "comm").read_text() in ("exe\n", "atsfs-keeper\n") and (
                    process / "cmdline").read_bytes().split(b"\0")[1:3] == [b"keep", bytes(self.mount)]
        return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_keeper(process)]

    def wardens(self) -> list[int]:
        """One is beside each keeper, and one whose keeper was killed may linger."""
        def is_warden(process: Path) -> bool:
            with contextlib.suppress(OSError):
                return (process / "cmdline").read_bytes().split(b"\0")[1:3] == [b"warden", bytes(self.mount)]
            return False
        return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_warden(process)]

    def children(self, name):
        def is_one(process):
            with contextlib.suppress(OSError):
                return re.match(rf"\d+ \({name}\) [^Z] {self.pid} ", (process / "stat").read_text())
        return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_one(process)]

    def fd_proxies(self):
        """The child that handles what the exports' clients send. There is one, or none."""
        return self.children("atsfs-fd-proxy")

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def wait_for_exit(self, seconds=120):
        """Returns the exit code, or None for a process that another program started."""
        wait_until(lambda: not self.is_running(), f"{self.name} to exit", seconds)
        return self.process.returncode if self.process else None

    def kill_daemon(self, number=SIGKILL):
        """The keeper lives on, so open files wait for start()."""
        self.signal(number)
        self.resume()
        self.wait_for_exit()
        return self

    def kill(self):
        """The keeper too, so open files fail. The dead mount stays until start() or remove()."""
        with contextlib.suppress(ProcessLookupError):
            if self.is_running():
                os.killpg(self.pid, signal.SIGKILL)
        self.wait_for_exit()
        for keeper in self.keepers():  # of an earlier daemon
            with contextlib.suppress(ProcessLookupError):
                os.kill(keeper, signal.SIGKILL)

    def stop(self):
        """An orderly unmount. Raises unless the daemon gave everything back."""
        self.signal(signal.SIGTERM)
        self.resume()
        if code := self.wait_for_exit():
            raise RuntimeError(f"{self.name} exited with {code}:\n{self.log_tail()}")

    def restart(self):
        """A kill(), unless it has already stopped, and a new daemon."""
        self.kill()
        return self.start()

    def remove(self):
        """Leaves neither a process nor a mount."""
        self.kill()
        # Without force, a child that waits for a page keeps the unmount waiting too (D16).
        by_force = ["umount", "--force", "--lazy", "--no-canonicalize"]
        for path in exported_files(self.mount):
            subprocess.run([*by_force, path], check=True)
        if device_number(self.mount):
            subprocess.run([*(by_force if os.geteuid() == 0 else ["fusermount3", "-uz"]), self.mount], check=True)
        if self.run_directory:
            remove_witness(self.run_directory)
