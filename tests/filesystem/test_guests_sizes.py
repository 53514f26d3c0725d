"""QEMU seeks to the end only when it takes an image. Whatever makes the kernel's size doubtful after
that must not reach its guest: aio=native passes EINTR on, and aio=io_uring can hang at it."""

import contextlib
import os
import subprocess

import pytest

from mounted import KiB, MiB
from processes import wait_until

PROMPT = b"qemu-io> "
CLUSTER = 64 * KiB
each_engine = pytest.mark.parametrize("engine", ["--nocache --aio=native", "--aio=io_uring", "--aio=threads"])


class Qemu(contextlib.AbstractContextManager):
    def __init__(self, path, engine, locking):
        options = f"driver=qcow2,file.filename={path},file.locking={locking}"
        self.process = subprocess.Popen(["qemu-io", *engine.split(), "--image-opts", options],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        stderr=subprocess.STDOUT, bufsize=0)
        self.answer()

    def __exit__(self, *_):
        self.process.communicate()

    def begin_write(self, cluster):
        self.process.stdin.write(f"write -q -P {cluster + 1} {cluster * CLUSTER} {CLUSTER}\n".encode())

    def answer(self):
        said = b""
        while not said.endswith(PROMPT):
            said += self.process.stdout.read(1) or pytest.fail(f"qemu-io has ended: {said}")
        return said.removesuffix(PROMPT).decode()

    def write(self, cluster):
        self.begin_write(cluster)
        return self.answer()


def create_image(lab, exported=False):
    """Returns the name that QEMU is to use."""
    image, file = lab.hosts[0].mount / "disk", lab.hosts[0].directory / "disk.file"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "1G"], check=True)
    if exported:
        lab.atsfs("export", image, "--file", file)
    return file if exported else image


def assert_grows_and_is_overwritten(qemu, host):
    assert [qemu.write(cluster) for cluster in 2 * list(range(12))] == [""] * 24
    assert "make the call again" not in host.log_text()


@pytest.mark.parametrize("held", ["data", "record"])
@each_engine
@pytest.mark.parametrize("locking, exported", [("on", False), ("off", False), ("on", True)])
def test_a_guest_is_resumed_after_a_fence_has_undone_its_images_growth(make_lab, engine, locking, exported, held):
    lab = make_lab(hosts=2, grace="60s", stale_window="60s")
    host, peer = lab.hosts
    with Qemu(create_image(lab, exported), engine, locking) as qemu:
        assert qemu.write(0) == ""
        rejoins = host.state()["rejoins"]
        journals_end = lab.json("inspect", lab.url, "region", "0")["records"][0]["sector"]
        all_writes = lab.san.fault("stall", host=host.name, op="write")
        try:
            qemu.begin_write(1)
            wait_until(lambda: any(each["sectors"] * 512 == CLUSTER for each in lab.san.held()), "its data")
            if held == "record":  # of the new size, which follows the data
                lab.san.fault("stall", host=host.name, op="write", sectors=f"0+{journals_end}")
                lab.san.clear(all_writes)
                wait_until(lambda: any(each["sector"] < journals_end for each in lab.san.held()), "its record")
            lab.atsfs("evict", peer.mount, host.name)
        finally:
            lab.san.clear()
        host.wait_for_rejoin(rejoins + 1)
        assert "Input/output error" in qemu.answer()
        lab.atsfs("resume", host.mount)
        assert_grows_and_is_overwritten(qemu, host)


@each_engine
@pytest.mark.parametrize("where", ["peer", "beside_the_export"])
def test_an_image_is_extended_behind_an_idle_guest(make_lab, engine, where):
    lab = make_lab(hosts=2)
    image = lab.hosts[where == "peer"].mount / "disk"
    with Qemu(create_image(lab, exported=where != "peer"), engine, "off") as qemu:
        os.truncate(image, MiB)
        assert_grows_and_is_overwritten(qemu, lab.hosts[0])
