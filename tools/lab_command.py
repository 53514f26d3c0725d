"""Starts and ends a lab: a simulated SAN, and hosts that have its LUN mounted.

What is running is found by looking, since lab.json is missing after an interrupted start, and
out of date once a host has been started by hand.
"""

import argparse
import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from lab import Lab
from lab_host import RESTART, Host, device_number, remove_witness
from processes import is_running, wait_until
from san import San, SanError

PROGRAMS = ("atsfs", "atsfs-keeper", "atsfs-san")
CANNOT_TAKE_OVER = 3  # the exit code of `atsfs restart`
MOUNT_OPTIONS = ["--metrics", "127.0.0.1:0"]


def servers(commands):
    """Yields the pid and the arguments of each daemon, keeper and SAN, with absolute paths."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if (process / "comm").read_text() == "atsfs-memory\n":
                continue  # it shows its daemon's arguments, and ends with that
            if Path(words[0]).name in PROGRAMS and words[1] in commands:
                start = (process / "cwd").readlink()
                paths = [os.path.normpath(start / word) for word in words[2:] if word]
                yield int(process.name), {*words, *paths}
        except OSError:
            continue


def processes_using(*names, commands=("mount", "keep", "serve")):
    return [pid for pid, arguments in servers(commands) if arguments & set(map(str, names))]


def mountpoints_in(directory):
    return [host / "mnt" for host in directory.glob("h[0-9]*")]


def end_processes(pids, patience=15):
    for numbers, seconds in (([signal.SIGTERM, signal.SIGCONT], patience), ([signal.SIGKILL], 60)):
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


def wake(directory):
    """Makes the SAN answer again, so that hosts can unmount. Returns its URLs, if it runs."""
    for pid in processes_using(directory):
        with contextlib.suppress(ProcessLookupError, SanError, subprocess.TimeoutExpired):
            os.kill(pid, signal.SIGCONT)
            san = San.attach(directory)
            san.clear()
            return san.urls
    return []


def end_lab(directory):
    urls, mounts = wake(directory / "san"), mountpoints_in(directory)
    end_processes(processes_using(*urls, *mounts), patience=15 if urls else 0)
    end_processes(processes_using(*mounts))  # keepers that have just been replaced
    for mount in filter(device_number, mounts):
        subprocess.run(["fusermount3", "-uz", mount], check=True)
    for mount in mounts:
        remove_witness(Path(mount).parent / "run")
    end_processes(processes_using(directory / "san"))
    (directory / "lab.json").unlink(missing_ok=True)


def up(options):
    directory = options.directory.resolve()
    san, description = directory / "san", directory / "lab.json"
    if processes_using(san, *mountpoints_in(directory), commands=("mount", "serve")):
        sys.exit(f"there is a lab in {directory}. End it with: ./dev lab down {directory}")
    if (san / "lun").is_dir():  # of a lab that has ended, or was killed
        end_lab(directory)
        shutil.rmtree(san)
    elif san.exists():
        sys.exit(f"{san} is in the way")
    # Each region costs a sector at format time, so small ones get a smaller LUN.
    size = options.size or ("2T" if options.region_size else "200T")
    lab = Lab(
        directory, options.hosts, size, options.stale_window, options.region_size,
        options.latency, options.cache, mount_options=MOUNT_OPTIONS,
        grace=options.grace, sessions=options.sessions,
    ).start()
    description.write_text(json.dumps(lab.describe(), indent=2) + "\n")
    print(f"{lab.url} is mounted on {directory}/h*/mnt. See {description}.")


def restart(options):
    description = options.directory.resolve() / "lab.json"
    lab = json.loads(description.read_text())
    entry = next((host for host in lab["hosts"] if host["name"] == options.host), None)
    if not entry:
        sys.exit(f"{description} has no host {options.host}")
    host = Host(options.host, lab["device"], Path(entry["mount"]).parent, MOUNT_OPTIONS)
    for host.pid in processes_using(host.mount, commands=["mount"]):
        check = [host.program, "restart", "--check", host.mount]
        if not options.kill and subprocess.run(check).returncode == CANNOT_TAKE_OVER:
            sys.exit(f"{host.name} has not been restarted")
        host.kill_daemon(signal.SIGKILL if options.kill else RESTART)
    host.start()
    with description.open("r+") as file:  # other hosts may be restarting too
        fcntl.flock(file, fcntl.LOCK_EX)
        lab = json.load(file)
        next(each for each in lab["hosts"] if each["name"] == host.name)["pid"] = host.pid
        file.seek(0)
        file.write(json.dumps(lab, indent=2) + "\n")
        file.truncate()


def down(options):
    directory = options.directory.resolve()
    if not (directory / "san/lun").is_dir() and not (directory / "lab.json").exists():
        print(f"There is no lab in {directory}.")
        return
    end_lab(directory)
    print(f"The lab has ended. Its LUN and logs stay in {directory} until the next `up`.")


def main():
    parser = argparse.ArgumentParser(prog="./dev lab", description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser("up", help="start a lab, and describe it in DIR/lab.json")
    start.add_argument("directory", metavar="DIR", type=Path)
    start.add_argument("--hosts", type=int, default=3, metavar="N")
    start.add_argument("--size", help="of the LUN, which is sparse (200T; 2T with --region-size)")
    start.add_argument("--grace", metavar="TIME")
    start.add_argument("--sessions", type=int, help="iSCSI sessions of each host (4)")
    start.add_argument("--stale-window", metavar="TIME")
    start.add_argument("--region-size", metavar="SIZE")
    start.add_argument("--latency", metavar="TIME", help="that the array adds to each command")
    start.add_argument("--cache", choices=["volatile", "protected"], default="volatile")
    start.set_defaults(run=up)
    again = commands.add_parser("restart", help="restart a daemon as its service manager would")
    again.add_argument("directory", metavar="DIR", type=Path)
    again.add_argument("host", metavar="HOST")
    again.add_argument("--kill", action="store_true", help="with SIGKILL, as after a crash")
    again.set_defaults(run=restart)
    end = commands.add_parser("down", help="unmount a lab's hosts, and end its SAN")
    end.add_argument("directory", metavar="DIR", type=Path)
    end.set_defaults(run=down)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that half a lab is cleaned up
    try:
        options.run(options)
    except (RuntimeError, OSError) as error:
        sys.exit(str(error).strip())


if __name__ == "__main__":
    main()
