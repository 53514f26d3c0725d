"""A simulated SAN and hosts that have its LUN mounted, each a process of its own.

    with Lab(directory, hosts=3, size="1T", stale_window="3s") as lab:
        (lab.hosts[0].mount / "hello").write_text("hello")
        lab.hosts[0].kill()
        lab.check()

`./dev lab up DIR --hosts N` leaves one running, and `./dev lab down DIR` ends it.
"""

import json
import shutil
import signal
import subprocess
from pathlib import Path

from lab_host import Host
from processes import program, wait_until
from san import San


def scratch_parent():
    """Where short-lived labs go: in memory if there is plenty, since an array that syncs to a busy
    disk is many times slower. None means the usual temporary directory."""
    memory = Path("/dev/shm")
    return memory if memory.is_dir() and shutil.disk_usage(memory).free > 24 << 30 else None


class Lab:
    """Hosts are h0, h1 and so on. `san_options` are arguments of San. `before_mount(lab)` runs on
    the freshly formatted volume. An `archive` of an array's directory stands in for the format."""

    def __init__(
        self, directory, hosts=2, size="1T", stale_window=None, region_size=None, latency=None,
        cache="volatile", format_options=(), mount_options=(), san_options=None,
        bin_directory=None, before_mount=None, grace=None, sessions=None, archive=None,
    ):
        self.directory = Path(directory).resolve()
        self.hosts = []
        self.url = None
        self.san = San(
            self.directory / "san", size=size, latency=latency, cache=cache, **(san_options or {})
        )
        self.bin_directory = bin_directory
        self._host_count = hosts
        self._format_options = list(format_options)
        if stale_window:
            self._format_options += ["--stale-window", stale_window]
        if grace:
            self._format_options += ["--grace", grace]
        if region_size:
            self._format_options += ["--region-size", region_size]
        self._mount_options = list(mount_options)
        if sessions:
            self._mount_options += ["--sessions", sessions]
        self._before_mount = before_mount
        self._archive = archive

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.close()

    def start(self):
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            if self._archive:
                self.san.directory.mkdir()
                subprocess.run(["tar", "-xf", self._archive, "-C", self.san.directory], check=True)
            self.san.start()
            self.url = ",".join(self.san.urls)
            if not self._archive:
                self.atsfs("format", self.url, *self._format_options)
            if self._before_mount:
                self._before_mount(self)
            for _ in range(self._host_count):
                self.add_host(wait=False)
            for host in self.hosts:
                host.wait_until_mounted()
        except BaseException:
            self.close()
            raise
        return self

    def add_host(self, name=None, options=(), wait=True):
        label = f"h{len(self.hosts)}"
        host = Host(
            name or label, self.url, self.directory / label, [*self._mount_options, *options],
            self.bin_directory,
        )
        self.hosts.append(host)
        return host.start(wait)

    def atsfs(self, *arguments, check=True, timeout=600):
        result = subprocess.run(
            [program("atsfs", self.bin_directory), *map(str, arguments)],
            stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"atsfs {arguments[0]} exited with {result.returncode}:\n"
                f"{result.stdout[-4000:]}{result.stderr[-4000:]}"
            )
        return result

    def json(self, command, target=None, *arguments):
        """What `atsfs COMMAND TARGET --json` prints, whatever its exit code."""
        result = self.atsfs(command, target or self.url, *arguments, "--json", check=False)
        if not result.stdout:
            raise RuntimeError(f"atsfs {command} printed nothing:\n{result.stderr}")
        return json.loads(result.stdout)

    def wait_for_release(self, name, seconds=60):
        """Of a file in the volume's root. The release follows the close."""
        def is_free():
            (file,) = (file for file in self.json("ls")["files"] if file["path"] == f"/{name}")
            return file["holder"] is None
        wait_until(is_free, f"the release of {name}", seconds)

    def check(self):
        """Raises unless the volume is consistent. Returns the report."""
        return json.loads(self.atsfs("check", self.url, "--json").stdout)

    def stop_hosts(self):
        """Unmounts every running host in an orderly way, all at once."""
        running = [host for host in self.hosts if host.is_running()]
        for host in running:
            host.signal(signal.SIGTERM)
            host.resume()
        for host in running:
            if code := host.wait_for_exit():
                raise RuntimeError(f"{host.name} exited with {code}:\n{host.log_tail()}")

    def close(self):
        """Kills everything, and deletes the LUN. The hosts' logs stay."""
        for host in self.hosts:
            host.signal(signal.SIGKILL)
        for host in self.hosts:
            host.remove()
        self.san.kill()
        shutil.rmtree(self.san.directory, ignore_errors=True)

    def describe(self):
        return {
            "device": self.url,
            "san": str(self.san.directory),
            "san_pid": self.san.pid,
            "hosts": [
                {"name": host.name, "mount": str(host.mount), "pid": host.pid, "log": str(host.log)}
                for host in self.hosts
            ],
        }
