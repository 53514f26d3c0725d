"""What tests do with snapshots and their streams."""

import json
import os
import subprocess

from mounted import opened, pattern, run
from processes import program


def atsfs(*arguments, check=True):
    return run(program("atsfs"), *arguments, check=check, stdin=subprocess.DEVNULL)


def take(image, name):
    """Returns the snapshot's path."""
    atsfs("snapshot", "create", f"{image}@{name}")
    return image.with_name(f"{image.name}@{name}")


def listed(image):
    return json.loads(atsfs("snapshot", "list", image, "--json").stdout)


def names(image):
    return [row["name"] for row in listed(image)]


def write_at(image, offset, length, seed="data"):
    with opened(image) as descriptor:
        assert os.pwrite(descriptor, pattern((seed, offset), length), offset) == length


def send_command(snapshot, base=None):
    return [program("atsfs"), "send", *(["-i", base] if base else []), snapshot]


def send(snapshot, base=None):
    done = subprocess.run(send_command(snapshot, base), capture_output=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def try_receive(image, stream, *options):
    """Its exit code, and what it said. A full stream may replace the image."""
    done = subprocess.run([program("atsfs"), "receive", "--force", image, *options], input=stream, capture_output=True)
    return done.returncode, done.stderr.decode()


def receive(image, stream):
    code, said = try_receive(image, stream)
    assert code == 0, said
