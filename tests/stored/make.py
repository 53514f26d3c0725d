"""Makes the stored volumes and streams in this folder, with programs built from the project's history.

    PYTHONPATH=tools:tests:tests/filesystem /usr/bin/python3 -B tests/stored/make.py [NAME...]

A volume is the directory of a simulated array. tests/stored_volumes.py and stored_tenant.py say what each holds."""

import errno
import itertools
import json
import lzma
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import make_tenant
from lab import Lab
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, doomed, fallocate
from older_programs import built_from
from processes import wait_until
from stored_tenant import BACKUP_DIRECTORY, BACKUP_VOLUME
from stored_volumes import (DISCARDED, FIRST, FOLDER, FULL, FULL_SIZE, OVERWRITE, SECOND, SIZE, VOLUMES, StoredVolume,
                            filling, unsettled)

COMMITS = {"0.4": "8b4356e5"}  # the earlier releases are named by theirs


def fill(lab: Lab, volume: StoredVolume) -> None:
    (folder := lab.hosts[0].mount / "vms").mkdir()
    image = folder / "disk"
    for name, content in ("first", FIRST), ("second", SECOND):
        with open(os.open(image, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(content)
        if volume.has_snapshots:
            lab.atsfs("snapshot", "create", f"{image}@{name}")
    os.chown(image, 1111, 2222)
    os.setxattr(image, "user.owner", b"tenant")
    if volume.has_snapshots:
        lab.atsfs("protect", image)
    lab.wait_for_release("vms/disk")


def send(lab: Lab, release: str) -> None:
    for name, base in ("first", []), ("second", ["-i", "first"]):
        command = [lab.hosts[0].program, "send", *base, lab.hosts[0].mount / f"vms/disk@{name}"]
        store_stream(release, name, subprocess.check_output(command))


def store_stream(release: str, name: str, content: bytes) -> None:
    (FOLDER / f"{release}-{name}.stream.xz").write_bytes(lzma.compress(content))


def add_a_tenant(lab: Lab, release: str) -> None:
    """With its streams and its backups."""
    plain = lab.directory / "backups"
    with Lab(lab.directory / "site2", hosts=1, size=SIZE, bin_directory=lab.bin_directory,
             format_options=["--max-hosts", "4", "--max-files", "64"]) as other:
        make_tenant.fill_until_thursday(lab, [plain, other.hosts[0].mount / "backups"])
        other.stop_hosts()
        store(other, BACKUP_VOLUME)
    archive(BACKUP_DIRECTORY, plain, ["."])
    for name, content in make_tenant.streams(lab).items():
        store_stream(release, name, content)
    make_tenant.live_through(lab, "fri")
    make_tenant.wait_until_collected(lab)


def crash(lab: Lab, volume: StoredVolume) -> None:
    """Each host has an open file whose blocks only its journal maps, and one that is deleted."""
    if volume.has_a_tenant:
        make_tenant.fill_until_thursday(lab, [])
    with ExitStack() as stack:
        for host in lab.hosts:
            for name in "deleted", host.name:
                file = stack.enter_context(doomed(host.mount / name))
                os.write(file, unsettled(host.name))
                os.fsync(file)
                if name == "deleted":
                    (host.mount / name).unlink()
        if volume.has_a_tenant:
            make_tenant.live_through(lab, "fri")
            wait_until(lambda: make_tenant.is_packing(lab), "the packing")
        for host in lab.hosts:
            host.kill()
    lab.san.fault("power-cut", lose="everything")
    lab.san.clear()
    assert not volume.has_a_tenant or make_tenant.is_packing(lab), "a checkpoint came first: run this again"


def archive(path: Path, directory: Path, parts: list[str]) -> None:
    subprocess.run(["tar", "--create", "--sparse", "--xz", "--sort=name", "--mtime=@0",
                    "--file", path, "--directory", directory, *parts], check=True)


def store(lab: Lab, name: str) -> None:
    lab.san.stop()
    parts = [path.name for path in lab.san.directory.iterdir() if path.name == "lun" or path.suffix == ".json"]
    archive(FOLDER / f"{name}.tar.xz", lab.san.directory, sorted(parts))


def make(name: str, volume: StoredVolume) -> None:
    commit = COMMITS.get(volume.release, volume.release)
    with tempfile.TemporaryDirectory() as directory, Lab(
            directory, hosts=0, size=SIZE, grace="3s", stale_window="10m", bin_directory=built_from(commit),
            format_options=["--max-hosts", "2" if volume.has_crashed else "4", "--max-files", "64"]) as lab:
        lab.bin_directory = built_from(volume.mounted_by or commit)
        lab.add_host()
        lab.add_host()
        fill(lab, volume)
        if volume.has_crashed:
            crash(lab, volume)
        else:
            if volume.has_snapshots:
                send(lab, volume.release)
            if volume.has_a_tenant:
                add_a_tenant(lab, volume.release)
            lab.stop_hosts()
        store(lab, name)


def fill_up_and_crash(lab: Lab) -> dict[str, int]:
    """Returns how many blocks each host has synced."""
    blocks = {host.name: 0 for host in lab.hosts}
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        files = {host.name: stack.enter_context(doomed(host.mount / host.name)) for host in lab.hosts}
        for name, file in itertools.cycle(files.items()):
            offset, data = filling(name, blocks[name])
            try:
                os.pwrite(file, data, offset)
            except OSError as error:
                assert error.errno == errno.ENOSPC
                break
            os.fsync(file)
            blocks[name] += 1
        for file in files.values():
            fallocate(file, PUNCH_HOLE | KEEP_SIZE, DISCARDED * MiB, MiB)
            os.fsync(file)
        try:
            for name, file in files.items():
                lab.san.fault("stall", name, where="inside", op="write")
                pool.submit(os.pwrite, file, OVERWRITE, 0)
            wait_until(lambda: len({command["host"] for command in lab.san.held()}) == 2, "both hosts' writes")
        finally:
            for host in lab.hosts:
                host.kill()
    lab.san.fault("power-cut", lose="everything")
    lab.san.clear()
    return blocks


def make_full() -> None:
    with tempfile.TemporaryDirectory() as directory, Lab(
            directory, size=FULL_SIZE, grace="3s", stale_window="10m", bin_directory=built_from("c9a541fd"),
            format_options=["--max-hosts", "4", "--max-files", "64"]) as lab:
        (FOLDER / f"{FULL}.json").write_text(json.dumps(fill_up_and_crash(lab)) + "\n")
        store(lab, FULL)


if __name__ == "__main__":
    for each in sys.argv[1:] or [*VOLUMES, FULL]:
        if each == FULL:
            make_full()
        else:
            make(each, VOLUMES[each])
