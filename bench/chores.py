#!/usr/bin/python3
"""Times what managers and backups do to a volume, on a lab of its own. Run it as root, in a built checkout."""

import argparse
import contextlib
import io
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path += [str(Path(place).resolve()) for place in ("tools", "tests", "tests/guests", "tests/known", "tests/proxmox")]

from guest import Guest, build_initramfs  # noqa: E402
from lab import Lab  # noqa: E402
from libvirt_host import LibvirtHost  # noqa: E402
from proxmox_site import Node  # noqa: E402
from san import San  # noqa: E402

MiB, GiB = 2**20, 2**30


@contextlib.contextmanager
def timed(what: str, size: int = 0) -> Iterator[None]:
    start = time.monotonic()
    yield
    seconds = time.monotonic() - start
    print(f"{what}: {size / MiB / seconds:.1f} MiB/s" if size else f"{what}: {seconds:.3f} s", file=sys.stderr)


def disks(lab: Lab) -> None:
    """Three hosts make 3,000 VMs of two disks, and every third VM has a snapshot."""
    def make_vm(number: int) -> None:
        directory = lab.hosts[number // 3 % 3].mount / f"images/{number}"
        directory.mkdir()
        for disk in range(2):
            with open(directory / f"vm-{number}-disk-{disk}.raw", "x") as file:
                file.truncate(GiB + number * MiB)
        if number % 3 == 0:
            lab.atsfs("snapshot", "create", "-r", f"{directory}@one")

    images = lab.hosts[0].mount / "images"
    images.mkdir()
    with ThreadPoolExecutor(24) as threads:
        list(threads.map(make_vm, range(3000)))
    with timed("allocate"):
        (images / "new").mkdir()
        os.listdir(images / "new")
        subprocess.run(["qemu-img", "create", "-q", images / "new/disk.raw", "32G"], check=True)
    with timed("list"):
        listing = lab.atsfs("ls", images, "--json").stdout
    sizes = sorted(file["size_bytes"] for file in json.loads(listing)["files"] if file["type"] == "file")
    assert sizes == [GiB + number // 2 * MiB for number in range(6000)] + [32 * GiB]
    with timed("the plug-in's list"):
        volumes = Node(SimpleNamespace(vms=[]), lab.hosts[0]).call("list_images")
    assert sorted(volume["size"] for volume in volumes) == sizes[:-1]


def pool(lab: Lab) -> None:
    def make_image(number: int) -> None:
        with open(lab.hosts[1].mount / f"{number}.raw", "xb") as file:
            file.truncate(GiB)
            file.write(b"boot" * 1024)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(make_image, range(1000)))
    with tempfile.TemporaryDirectory() as place, contextlib.redirect_stdout(io.StringIO()), \
            LibvirtHost(lab.hosts[0], Path(place)) as libvirt:
        libvirt.wait_until_ready()
        with timed("start of a pool"):
            libvirt.virsh("pool-create-as", "vms", "dir", "--target", place)
        with timed("refresh"):
            libvirt.virsh("pool-refresh", "vms")
        assert libvirt.virsh("vol-list", "vms").count(f"{place}/") == 1000


def bare_lun(directory: Path, latency: str) -> None:
    """Over as many sessions as a host has."""
    def stream(part: int, *options: str) -> None:
        subprocess.run(["qemu-img", "bench", "-f", "raw", "-s", "1M", "-c", "256", "-d", "8", "-o", f"{256 * part}M",
                        *options, bare.urls[0]], check=True, capture_output=True)

    bare = San(directory, size="1G", latency=latency, cache="protected")
    bare.start()
    try:
        for name, options in ("bare writes", ["-w", "--pattern", "7"]), ("bare reads", ["-q"]):
            with timed(name, GiB), ThreadPoolExecutor(4) as threads:
                for done in [threads.submit(stream, part, *options) for part in range(4)]:
                    done.result()
    finally:
        bare.stop()


def copies(lab: Lab) -> None:
    source, image = lab.directory / "source", lab.hosts[0].mount / "image"
    source.write_bytes(os.urandom(GiB))
    with timed("cp in", GiB):
        lab.atsfs("cp", source, image)
    with timed("cp within", GiB):
        lab.atsfs("cp", image, image.with_name("copy"))
    with timed("cp out", GiB):
        lab.atsfs("cp", image.with_name("copy"), source.with_name("copy"))
    subprocess.run(["cmp", source, source.with_name("copy")], check=True)
    for file in (source, image):
        os.truncate(file, 8 * MiB)
    for name, command in ("tar c", ["tar", "c", "-C", str(image.parent), "image"]), \
            ("dd of 4 KiB", ["dd", f"if={image}", "bs=4k"]):
        with timed(name, 8 * MiB):
            output = subprocess.run(command, check=True, capture_output=True).stdout
        assert source.read_bytes() in output
    archive = subprocess.run(["tar", "c", "-C", source.parent, source.name], check=True, capture_output=True).stdout
    with timed("tar x", 8 * MiB):
        subprocess.run(["tar", "x", "-C", image.parent], input=archive, check=True)
    subprocess.run(["qemu-img", "compare", "-q", source, image.with_name(source.name)], check=True)


def send(lab: Lab) -> None:
    """A quiet guest on the mount reads a page at a time, alone and then beside a backup and a copy."""
    def wait_beside(what: str, command: list[str | Path], size: int) -> None:
        waits = []
        with timed(what, size), subprocess.Popen(command, stdout=subprocess.DEVNULL) as neighbour:
            while neighbour.poll() is None:
                time.sleep(0.0001)
                start = time.monotonic()
                assert os.pread(guest.fileno(), len(page), 0) == page
                waits.append(time.monotonic() - start)
        assert neighbour.returncode == 0
        print(f"p99 beside {what}: {1000 * sorted(waits)[len(waits) * 99 // 100]:.2f} ms", file=sys.stderr)

    host, source, page = lab.hosts[0], lab.directory / "source", os.urandom(4096)
    source.write_bytes(os.urandom(16 * MiB) * 64)
    with open(host.mount / "guest", "w+b", buffering=0) as guest:
        guest.write(page)
        wait_beside("a rest", ["sleep", "1"], 0)
        wait_beside("a copy", [host.program, "cp", source, host.mount], GiB)
        lab.atsfs("snapshot", "create", host.mount / "source@one")
        wait_beside("a send", [host.program, "send", host.mount / "source@one"], GiB)


def savevm(lab: Lab) -> None:
    """Of a guest with 256 MiB."""
    initramfs = build_initramfs(lab.directory / "initramfs", modules=["virtio_pci", "virtio_blk"])
    for cache in ("none", "writeback"):
        image = lab.hosts[0].mount / cache
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "40G"], check=True)
        with contextlib.redirect_stdout(io.StringIO()), \
                Guest(initramfs, ["-drive", f"file={image},format=qcow2,if=virtio,cache={cache}"]) as guest:
            guest.wait_until_ready().run("dd if=/dev/urandom of=/tmp/data bs=1M count=64; md5sum /tmp/data >/tmp/sum")
            with timed(f"savevm with cache={cache}"):
                assert not guest.qmp("human-monitor-command", {"command-line": "savevm one"})
            assert not guest.qmp("human-monitor-command", {"command-line": "loadvm one"})
            assert "OK" in guest.run("md5sum -c /tmp/sum")


def flatten(lab: Lab) -> None:
    """The fifth in a chain of clones of 3 TiB, each of which has written in the same four places."""
    size, pages = 3072 * GiB, {}
    chain = [lab.hosts[0].mount / str(depth) for depth in range(6)]
    chain[0].touch()
    os.truncate(chain[0], size)
    for depth, (image, clone) in enumerate(zip(chain, chain[1:])):
        with open(image, "r+b") as file:
            for offset in range(depth * MiB // 3, size, size // 4):
                pages[offset] = os.urandom(4096)
                os.pwrite(file.fileno(), pages[offset], offset)
        lab.atsfs("snapshot", "create", f"{image}@one")
        lab.atsfs("clone", f"{image}@one", clone)
    with timed("map of a sparse clone"):
        subprocess.run(["qemu-img", "map", "-f", "raw", chain[-1]], check=True, capture_output=True)
    with timed("flatten"):
        lab.atsfs("flatten", chain[-1])
    with open(chain[-1], "rb") as flat:
        assert all(os.pread(flat.fileno(), len(page), offset) == page for offset, page in pages.items())


def main() -> None:
    chores: dict[str, Callable[[Lab], None]] = {
        "disks": disks, "pool": pool, "copies": copies, "savevm": savevm, "flatten": flatten, "send": send,
        "bare": lambda lab: bare_lun(lab.directory / "bare", options.latency)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("chores", nargs="+", choices=chores)
    parser.add_argument("--latency", default="1ms")
    options = parser.parse_args()
    for name in options.chores:
        with tempfile.TemporaryDirectory(prefix="atsfs-chores-", dir="/dev/shm") as directory, \
                Lab(Path(directory), hosts=3, size="1T", latency=options.latency, cache="protected") as lab:
            chores[name](lab)


if __name__ == "__main__":
    main()
