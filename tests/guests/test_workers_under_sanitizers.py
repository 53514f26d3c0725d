"""Guests on every front end keep the workers busy while the array misbehaves, in a daemon that is
built with a sanitizer. Every read is checked, and the sanitizer must have nothing to say."""

import collections
import contextlib
import fcntl
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from history.clients import relay
from mounted import KEEP_SIZE, PUNCH_HOLE, QEMU_WRITES, MiB, fallocate, opened, set_lock
from processes import ROOT, wait_until

THREADS_PER_DISK, BYTES_PER_THREAD, STEPS_BETWEEN_FAULTS = 6, 3 * MiB + 4096, 1500
FAULTS = [
    ("drop", {}), ("busy", {"count": 20}), ("lose-reply", {"count": 3, "op": "write"}),
    ("target-failure", {"count": 3}), ("cut-off", {"portal": 2, "seconds": 1}),
    ("foreign-reset", {}), ("reconfigure", {"cache": "volatile"}), ("drop", {}),
]


class Exported:
    def __init__(self, stack, lab, image, sealed):
        socket = lab.directory / f"{image.name}.socket"
        lab.atsfs("export", image, "--socket", socket)
        self.guest = relay.Relay(str(socket), 600, incoming=False, sealed=sealed)
        stack.callback(self.guest.end)

    def read(self, offset, length):
        return self.guest.perform(relay.READ, offset, length)

    def write(self, offset, data):
        self.guest.perform(relay.WRITE, offset, len(data), data)

    def discard(self, offset, length):
        self.guest.perform(relay.DISCARD, offset, length)

    def flush(self):
        self.guest.perform(relay.FLUSH)


class Mounted:
    def __init__(self, stack, image):
        self.file = stack.enter_context(opened(image, os.O_RDWR))
        set_lock(self.file, fcntl.F_RDLCK, QEMU_WRITES)

    def read(self, offset, length):
        return os.pread(self.file, length, offset)

    def write(self, offset, data):
        assert os.pwrite(self.file, data, offset) == len(data)

    def discard(self, offset, length):
        fallocate(self.file, PUNCH_HOLE | KEEP_SIZE, offset, length)

    def flush(self):
        os.fsync(self.file)


def use(disk, start, choose, steps, done):
    """A part of the disk that is this thread's, though it shares its end blocks with others."""
    content = bytearray(BYTES_PER_THREAD)
    while not done.is_set():
        (action,) = choose.choices(["read", "write", "flush", "discard"], [100, 100, 10, 1])
        length = 2 * MiB if action == "discard" else choose.choice([512, 4096, 4096, 131072])
        offset = choose.randrange(0, BYTES_PER_THREAD - length + 1, 512)
        part = slice(offset, offset + length)
        if action == "read":
            assert disk.read(start + offset, length) == content[part]
        elif action == "write":
            content[part] = data = choose.randbytes(length)
            disk.write(start + offset, data)
        elif action == "discard":
            content[part] = bytes(length)
            disk.discard(start + offset, length)
        else:
            disk.flush()
        steps[disk] += 1


@pytest.mark.parametrize("build", ["build-tsan", "build-asan"])
def test_workers_race_with_each_other_and_with_faults(make_lab, build):
    lab = make_lab(hosts=1, size="8G", cache="protected", latency="100us",
                   san_options={"portals": 2}, bin_directory=ROOT / build / "bin",
                   mount_options=["--workers", "6", "--eager-workers"])
    (host,) = lab.hosts
    images = [host.mount / name for name in ("sealed", "unsealed", "mounted", "file")]
    for image in images:
        image.touch()
        os.truncate(image, THREADS_PER_DISK * BYTES_PER_THREAD)
    steps, done = collections.Counter(), threading.Event()
    lab.atsfs("export", images[3], "--file", lab.directory / "file")

    with contextlib.ExitStack() as stack:
        disks = [Exported(stack, lab, images[0], sealed=True),
                 Exported(stack, lab, images[1], sealed=False), Mounted(stack, images[2]),
                 Mounted(stack, lab.directory / "file")]
        threads = stack.enter_context(ThreadPoolExecutor(len(disks) * THREADS_PER_DISK))
        stack.callback(done.set)
        users = [threads.submit(use, disk, index * BYTES_PER_THREAD,
                                random.Random(f"{number} {index}"), steps, done)
                 for number, disk in enumerate(disks) for index in range(THREADS_PER_DISK)]

        def let_them_work():
            goals = {disk: steps[disk] + STEPS_BETWEEN_FAULTS for disk in disks}
            wait_until(lambda: any(user.done() for user in users)
                       or all(steps[disk] > goal for disk, goal in goals.items()),
                       "requests to succeed", 300)

        for kind, options in FAULTS:
            let_them_work()
            host.call("activity")
            is_of_the_array = kind in ("reconfigure", "foreign-reset")
            lab.san.fault(kind, None if is_of_the_array else host.name, **options)
        let_them_work()
        done.set()
        for user in users:
            user.result()
    assert host.call("activity")["requests_on_workers"] > STEPS_BETWEEN_FAULTS
    lab.stop_hosts()
    assert "Sanitizer" not in host.log_text(), host.log_text()
    lab.check()


def test_quiet_workers_visit_the_core_and_flush_their_own_writes(make_lab):
    lab = make_lab(hosts=1, size="8G", cache="protected", latency="100us",
                   san_options={"portals": 2, "no_fua": True}, bin_directory=ROOT / "build-tsan" / "bin",
                   mount_options=["--workers", "3", "--eager-workers"])
    (host,) = lab.hosts
    blocks = 400

    def grow(disk, faults):
        for block in range(blocks):
            if block % 80 == 40 and faults:
                kind, options = faults.pop()
                lab.san.fault(kind, host.name, **options)
            disk.write(block * MiB, block.to_bytes(4) * 1024)
            disk.flush()
        for block in range(blocks):
            assert disk.read(block * MiB, 4096) == block.to_bytes(4) * 1024

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as threads:
        disks = []
        for name in ("first", "second"):
            (host.mount / name).touch()
            os.truncate(host.mount / name, blocks * MiB)
            disks.append(Exported(stack, lab, host.mount / name, sealed=True))
        list(threads.map(grow, disks, [FAULTS[:4], []]))
    assert host.call("activity")["requests_on_workers"] > blocks
    lab.stop_hosts()
    assert "Sanitizer" not in host.log_text(), host.log_text()
    lab.check()
