"""A simulated SAN and hosts that have its LUN mounted, each a process of its own.

    with Lab(directory, hosts=3, size="1T", stale_window="3s") as lab:
        (lab.hosts[0].mount / "hello").write_text("hello")
        lab.hosts[0].kill()
        lab.check()

`./dev lab up DIR --hosts N` leaves one running, and `./dev lab down DIR` ends it.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from lab_host import Host, device_number, program, wait_until
from san import San, is_running

__all__ = ["Host", "Lab", "program", "scratch_parent", "wait_until"]


def scratch_parent():
    """Where short-lived labs go: in memory if there is plenty, since an array that syncs to a busy
    disk is many times slower. None means the usual temporary directory."""
    memory = Path("/dev/shm")
    return memory if memory.is_dir() and shutil.disk_usage(memory).free > 24 << 30 else None


class Lab:
    """Hosts are h0, h1 and so on. `san_options` are arguments of San. `before_mount(lab)` runs on
    the freshly formatted volume."""

    def __init__(
        self, directory, hosts=2, size="1T", stale_window=None, region_size=None, latency=None,
        cache="volatile", format_options=(), mount_options=(), san_options=None,
        bin_directory=None, before_mount=None,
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
        if region_size:
            self._format_options += ["--region-size", region_size]
        self._mount_options = list(mount_options)
        self._before_mount = before_mount

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.close()

    def start(self):
        self.directory.mkdir(parents=True, exist_ok=True)
        try:
            self.san.start()
            self.url = ",".join(self.san.urls)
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


def processes_using(path):
    """Programs of ours that name `path`. After a restart by hand, lab.json's pids are old."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        is_server = Path(words[0]).name in ("atsfs", "atsfs-san") and words[1] in ("mount", "serve")
        if is_server and str(path) in words:
            found.append(int(process.name))
    return found


def end_processes(pids):
    for numbers, seconds in (([signal.SIGTERM, signal.SIGCONT], 15), ([signal.SIGKILL], 60)):
        for pid in pids:
            for number in numbers:
                try:
                    os.kill(pid, number)
                except ProcessLookupError:
                    break
        try:
            wait_until(lambda: not any(map(is_running, pids)), "the lab to end", seconds)
            return
        except TimeoutError:
            pids = [pid for pid in pids if is_running(pid)]
    raise TimeoutError(f"these processes do not end: {pids}")


def up(options):
    description = options.directory / "lab.json"
    san = options.directory.resolve() / "san"
    if description.exists() or processes_using(san):
        sys.exit(f"there is a lab in {options.directory}. End it with: ./dev lab down DIR")
    if (san / "lun").is_dir():  # of a lab that has ended
        shutil.rmtree(san)
    elif san.exists():
        sys.exit(f"{san} is in the way")
    lab = Lab(
        options.directory, options.hosts, options.size, options.stale_window, options.region_size,
        options.latency, options.cache, mount_options=["--metrics", "127.0.0.1:0"],
    ).start()
    description.write_text(json.dumps(lab.describe(), indent=2) + "\n")
    print(f"{lab.url} is mounted on {lab.directory}/h*/mnt. See {description}.")


def down(options):
    description = options.directory / "lab.json"
    if not description.exists():
        sys.exit(f"there is no lab in {options.directory}")
    lab = json.loads(description.read_text())
    mounts = [host["mount"] for host in lab["hosts"]]
    end_processes([pid for mount in mounts for pid in processes_using(mount)])
    for mount in filter(device_number, mounts):
        subprocess.run(["fusermount3", "-uz", mount], check=True)
    end_processes(processes_using(lab["san"]))
    description.unlink()
    print(f"The lab has ended. Its LUN and logs stay in {options.directory} until the next `up`.")


def main():
    parser = argparse.ArgumentParser(prog="./dev lab", description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser("up", help="start a lab, and describe it in DIR/lab.json")
    start.add_argument("directory", metavar="DIR", type=Path)
    start.add_argument("--hosts", type=int, default=3, metavar="N")
    start.add_argument("--size", default="200T", help="of the LUN, which is a sparse file (200T)")
    start.add_argument("--stale-window", metavar="TIME")
    start.add_argument("--region-size", metavar="SIZE")
    start.add_argument("--latency", metavar="TIME", help="that the array adds to each command")
    start.add_argument("--cache", choices=["volatile", "protected"], default="volatile")
    start.set_defaults(run=up)
    end = commands.add_parser("down", help="unmount a lab's hosts, and end its SAN")
    end.add_argument("directory", metavar="DIR", type=Path)
    end.set_defaults(run=down)
    options = parser.parse_args()
    try:
        options.run(options)
    except (RuntimeError, TimeoutError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
