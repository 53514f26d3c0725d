"""A tour of atsfs on real processes: `./dev demo`. Every claim that it prints, it has checked."""

import contextlib
import ctypes
import errno
import os
import random
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, scratch_parent
from processes import wait_until

MiB, TiB = 1 << 20, 1 << 40
HOSTS, STALE_SECONDS, WRITES_PER_IMAGE, LATE_WRITES = 4, 3, 500, 8
CLONE_FILES = 0x400

# A new process first closes the descriptors that it inherits, and on a stalled host that may wait.
# So commands are run from a thread with a table of descriptors of its own, which has no images.
operator = ThreadPoolExecutor(1)


def operate(action, *arguments, **options):
    return operator.submit(action, *arguments, **options).result()


def say(line):
    print(f"\n\033[1m{line}\033[0m" if sys.stdout.isatty() else f"\n{line}", flush=True)


def show(text):
    print("\n".join(f"    {line}".rstrip() for line in text.splitlines()), flush=True)


def require(condition, what):
    if not condition:
        sys.exit(f"The demo failed: it expected {what}.")


def error_of(action, *arguments):
    """The errno that the action fails with, or 0."""
    try:
        action(*arguments)
    except OSError as error:
        return error.errno
    return 0


class Image:
    """A guest's disk, and what it must hold."""

    def __init__(self, name, files):
        self.name, self.files, self.saved = name, files, {}

    def open_on(self, host):
        descriptor = os.open(host.mount / self.name, os.O_RDWR | os.O_CREAT, 0o644)
        self.files.callback(error_of, os.close, descriptor)
        return descriptor

    def save(self, descriptor, offset):
        data = random.randbytes(4096)
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
        self.saved[offset] = data

    def grow(self, descriptor, writes=WRITES_PER_IMAGE):
        os.ftruncate(descriptor, 4 * TiB)
        for block in random.sample(range(4 * TiB // MiB), writes):
            self.save(descriptor, block * MiB)

    def is_intact_on(self, host):
        descriptor = self.open_on(host)
        return all(
            os.pread(descriptor, 8192, offset) == data + bytes(4096)
            for offset, data in self.saved.items()
        )


def grow_images(lab, images, descriptors):
    say(f"2. Each host grows a thin 4 TiB image at once: {WRITES_PER_IMAGE} synced first writes.")
    with ThreadPoolExecutor(HOSTS) as threads:
        list(threads.map(Image.grow, images, descriptors))
    show(operate(lab.atsfs, "ls", lab.hosts[0].mount).stdout)


def hand_over(lab, image):
    source, target = lab.hosts[:2]
    say(f"3. An image has one writer. {target.name} tries to write {image.name}, and is refused.")
    descriptor = image.open_on(target)
    require(error_of(image.save, descriptor, 0) == errno.EBUSY, "EBUSY")
    show(f"log of {target.name}: {target.log_tail(1)}")

    say(f"4. {source.name} hands {image.name} over, as in a migration, and {target.name} writes.")
    operate(lab.atsfs, "handoff", source.mount / image.name, "--to", target.name)
    image.save(descriptor, 0)
    require(image.is_intact_on(target), "the target to read all that the source saved")
    show(f"{target.name} reads all {WRITES_PER_IMAGE} blocks that {source.name} saved.")


def stall_and_take_over(lab, image, descriptor):
    victim, heir = lab.hosts[-1], lab.hosts[0]
    offsets = list(image.saved)[:LATE_WRITES]
    say(f"5. The network stalls {victim.name}, with {LATE_WRITES} writes to {image.name} queued.")
    with ThreadPoolExecutor(LATE_WRITES) as threads:
        image.grow(descriptor, 20)  # so that the journal has something to replay
        stall = operate(lab.san.fault, "stall", host=victim.name, where="fabric")
        try:
            started = time.monotonic()
            late = [threads.submit(error_of, os.pwrite, descriptor, b"late" * 1024, offset)
                    for offset in offsets]
            say(f"6. After {STALE_SECONDS} s of silence a peer fences it, and replays its journal.")
            restarted = image.open_on(heir)
            wait_until(lambda: not error_of(image.save, restarted, offsets[0]), "the takeover")
            seconds = time.monotonic() - started
            show(f"{heir.name} writes {image.name}, {seconds:.1f} s after the stall began.")
            show(operate(lab.atsfs, "events", heir.mount).stdout)
            for offset in offsets:
                image.save(restarted, offset)
        finally:
            operate(lab.san.clear, stall)
        say("7. The stall ends. Its writes arrive, aimed at newer data. The array refuses them.")
        require(all(write.result() == errno.EIO for write in late), "EIO for every late write")

    victim.wait_for_rejoin()
    refused = sum(
        (entry.get("host"), entry["event"], entry.get("op")) == (victim.name, "refused", "write")
        for entry in lab.san.audit()
    )
    require(refused > 0, "refused writes in the array's log")
    show(f"The array refused {refused} writes. {victim.name} got EIO for each, and has rejoined.")


def snapshot_and_clone(lab: Lab, image: Image) -> Image:
    near, holder, far = lab.hosts[:3]
    snapshot, clone = f"{image.name}@monday", Image("clone.raw", image.files)
    say(f"8. {near.name} snapshots {image.name} while {holder.name} holds it. {far.name} clones that.")
    operate(lab.atsfs, "snapshot", "create", near.mount / snapshot)
    operate(lab.atsfs, "clone", far.mount / snapshot, far.mount / clone.name)
    clone.saved = dict(image.saved)
    offsets = list(image.saved)
    image.save(image.open_on(holder), offsets[0])
    clone.save(clone.open_on(far), offsets[1])
    show("Nothing is copied. Each then overwrites a page, which only it sees.")
    show(operate(lab.atsfs, "ls", near.mount).stdout)
    return clone


def tour(lab, files):
    show(f"{lab.url}\nis mounted on {lab.directory}/h*/mnt")
    images = [Image(f"vm{number}.raw", files) for number in range(HOSTS)]
    descriptors = [image.open_on(host) for image, host in zip(images, lab.hosts)]
    grow_images(lab, images, descriptors)
    hand_over(lab, images[0])
    stall_and_take_over(lab, images[-1], descriptors[-1])
    images.append(snapshot_and_clone(lab, images[0]))

    say("9. Every host reads back every synced write.")
    for host in lab.hosts:
        require(all(image.is_intact_on(host) for image in images), f"intact data on {host.name}")
    show(lab.atsfs("status", lab.hosts[0].mount, check=False).stdout)
    files.close()

    say("10. The hosts unmount, and an independent check accounts for every block.")
    lab.stop_hosts()
    show(lab.atsfs("check", lab.url).stdout)


def main():
    require(operate(ctypes.CDLL(None).unshare, CLONE_FILES) == 0, "unshare(2) to work")
    require(os.geteuid() == 0, "to be run as root, for its mounts")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that it cleans up
    say(f"1. Start a simulated SAN with a 200 TiB LUN, format it, and mount it on {HOSTS} hosts.")
    with (
        tempfile.TemporaryDirectory(prefix="atsfs-demo-", dir=scratch_parent()) as directory,
        Lab(directory, HOSTS, "200T", stale_window=f"{STALE_SECONDS}s") as lab,
        contextlib.ExitStack() as files,
    ):
        tour(lab, files)
    say("Done, and cleaned up. For a cluster of your own: ./dev lab up /tmp/lab --hosts 3")


if __name__ == "__main__":
    main()
