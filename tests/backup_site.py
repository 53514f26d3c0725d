"""A directory of a volume and a destination, with `atsfs backup` between them."""

import functools
import itertools
import json
import os
import subprocess
from pathlib import Path

from processes import program

# It runs the remote command here, through a shell, as an sshd would.
SSH = """#!/bin/sh
[ "$1" = site2 ] || {{ echo "no such host: $1" >&2; exit 255; }}
shift
PATH={bin}:$PATH exec sh -c "$*"
"""


def backup(*arguments, code=0, **options):
    done = subprocess.run([program("atsfs"), "backup", *map(str, arguments)], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, errors="replace", timeout=300, **options)
    assert code is None or done.returncode == code, done.stdout + done.stderr
    return done


class Site:
    def __init__(self, source, destination, ssh_directory=None):
        self.source, self.destination = source, destination
        self.address = [str(destination)]
        if ssh_directory:
            ssh = ssh_directory / "ssh"
            ssh.write_text(SSH.format(bin=Path(program("atsfs")).parent))
            ssh.chmod(0o755)
            self.address = [f"site2:{destination}", "--ssh", str(ssh)]

    def run_command(self, *options):
        return [program("atsfs"), "backup", "run", self.source, "--to", *self.address, *options]

    def run(self, *options, code=0, **more):
        return json.loads(backup(*self.run_command(*options)[2:], "--json", code=code, **more).stdout)

    def list(self, *name, code=0):
        return json.loads(backup("list", *name, "--from", *self.address, "--json", code=code).stdout)["backups"]

    def restore(self, name, *options, code=0):
        return backup("restore", name, "--from", *self.address, *options, code=code)

    def content_of(self, name, *options):
        target = self.destination.with_name(self.destination.name + "-restored")
        self.restore(name, "--as", target, *options)
        content = target.read_bytes()
        target.unlink()
        return content

    def verify(self, code=0):
        return json.loads(backup("verify", self.source, "--to", *self.address, "--json", code=code).stdout)

    def overdue(self, *options):
        status = json.loads(backup("status", self.source, "--json", *options, code=None).stdout)
        return [os.path.basename(file["path"]) for file in status["files"] if file["is_overdue"]]


def killed_at_each_step(command, calls, directory):
    """Yields functions that run it, and kill whichever thread or child first makes its Nth call of one kind."""
    trace = directory / "trace"
    for call in calls.split(","):
        for count in itertools.count(1):
            yield functools.partial(
                subprocess.run, ["strace", "-f", "-o", trace, "-e", f"trace={call}", "-e",
                                 f"inject={call}:signal=KILL:when={count}", *command],
                capture_output=True, stdin=subprocess.DEVNULL)
            if "killed by SIGKILL" not in trace.read_text():
                break
