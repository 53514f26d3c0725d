"""Starts, faults and stops an atsfs-san. docs/san.md describes the options and the faults.

    with San(directory, size="1T", latency="200us") as san:
        stall = san.fault("stall", host="h1", where="inside")
        ...
        san.clear(stall)

A keyword becomes the option of the same name: no_unmap_zeroes=True is --no-unmap-zeroes.
"""

import json
import os
import select
import signal
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

from processes import free_port, is_running, program, wait_until

PATIENCE_SECONDS = 60


class SanError(RuntimeError):
    pass


def as_options(keywords):
    options = []
    for name, value in keywords.items():
        option = "--" + name.replace("_", "-")
        if value is True:
            options.append(option)
        elif isinstance(value, (list, tuple)):
            options += [option, ",".join(map(str, value))]
        elif value is not None and value is not False:
            options += [option, str(value)]
    return options


class San:
    """`listen` is ADDRESS:PORT or a list of them; by default `portals` free loopback ports.

    `arguments` go to `atsfs-san serve` as they are, and `wrapper` goes before it (taskset, say).
    """

    def __init__(self, directory, size="200T", portals=1, listen=None, arguments=(), wrapper=(),
                 **options):
        self.directory = Path(directory)
        self.size = size
        listen = listen or [f"127.0.0.1:{free_port()}" for _ in range(portals)]
        self.listen = [listen] if isinstance(listen, str) else listen
        self.options = as_options(options) + list(arguments)
        self.wrapper = list(wrapper)
        self.log = self.directory / "san.log"
        self.urls = []
        self.pid = None
        self._process = None

    @classmethod
    def attach(cls, directory):
        """A SAN that another process started."""
        san = cls(directory, size=None)
        status = san.status()
        san.urls, san.pid = status["urls"], status["pid"]
        return san

    @property
    def url(self):
        return self.urls[0]

    def __enter__(self):
        return self.start()

    def __exit__(self, *exception):
        self.stop()

    def start(self):
        """After stop() or kill(), it comes back on the same ports with the same data."""
        self.directory.mkdir(parents=True, exist_ok=True)
        portals = [urlsplit(url).netloc for url in self.urls] or self.listen
        command = [*self.wrapper, program("atsfs-san"), "serve", self.directory, *self.options]
        command += as_options({"size": self.size})
        command += [word for portal in portals for word in ("--listen", portal)]
        with open(self.log, "ab") as log:
            self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log,
                                             stdout=subprocess.PIPE, start_new_session=True)
        self.pid = self._process.pid
        with self._process.stdout as output:
            ready, _, _ = select.select([output], [], [], PATIENCE_SECONDS)
            urls = [output.readline().decode().strip() for _ in portals] if ready else [""]
        if not all(urls):
            self._end(signal.SIGKILL)
            raise SanError(f"atsfs-san did not start: {self.log.read_text()}")
        self.urls = urls
        return self

    def stop(self):
        """Raises if the SAN had crashed, which no test should overlook."""
        code = self._end(signal.SIGTERM)
        if code:
            raise SanError(f"atsfs-san ended with {code}: {self.log.read_text()}")

    def kill(self):
        self._end(signal.SIGKILL)

    def restart(self):
        self.kill()
        return self.start()

    def _end(self, how):
        pid, process, self.pid, self._process = self.pid, self._process, None, None
        deadline = time.monotonic() + PATIENCE_SECONDS
        if pid and is_running(pid):
            os.kill(pid, how)
            if process:  # a test may have paused it
                process.send_signal(signal.SIGCONT)
        while pid and is_running(pid):
            if time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
            time.sleep(0.01)
        return process.wait() if process else 0

    def _order(self, command, *arguments):
        done = subprocess.run([program("atsfs-san"), command, self.directory, *arguments],
                              text=True, capture_output=True, timeout=PATIENCE_SECONDS)
        if done.returncode != 0:
            raise SanError(done.stderr.strip())
        return json.loads(done.stdout) if done.stdout else None

    def fault(self, kind, host=None, seconds=None, **options):
        """Returns the id for clear(), if the fault lasts. With no host it is for all."""
        if seconds is not None:
            options["for"] = f"{round(seconds * 1e6)}us"
        return self._order("fault", kind, *as_options({"host": host, "all": not host, **options}))

    def clear(self, fault=None):
        self._order("fault", "clear", *([] if fault is None else [str(fault)]))

    def release(self, command):
        """`command` is an entry of held(), or its number."""
        number = command["command"] if isinstance(command, dict) else command
        self._order("fault", "release", str(number))

    def status(self):
        return self._order("status")

    def held(self):
        return self.status()["held"]

    def wait_until_held(self, count=1):
        def enough():
            held = self.held()
            return held if len(held) >= count else None

        return wait_until(enough, f"{count} commands to be held", PATIENCE_SECONDS)

    def counters(self):
        return self._order("counters")

    def grow(self, size):
        self._order("grow", "--size", str(size))
        self.size = size

    def audit(self):
        """Every event up to now, in order. Raises rather than pass over lost lines."""
        if self.pid and self.status()["audit_lines_lost"]:
            raise SanError("the audit log has lost lines: raise audit_limit")
        sequence = 0
        with open(self.directory / "audit.log") as log:
            for line in log:
                if not line.endswith("\n"):  # it is being written
                    return
                event = json.loads(line)
                sequence = 1 if event["event"] == "start" else sequence + 1
                if event["seq"] != sequence:
                    raise SanError(f"the audit log has a gap before {line}")
                yield event
