"""fio and qemu-img work on the mount, and the result reads back from another host."""

import json
import os

import pytest

from mounted import GiB, MiB, allocated, opened, pattern, run

EXTENTS = [(0, 3 * MiB), (100 * MiB + 512, 70_000), (2 * GiB - MiB, MiB)]


@pytest.fixture
def original(tmp_path):
    with opened(tmp_path / "original.raw") as file:
        for offset, length in EXTENTS:
            os.pwrite(file, pattern(offset, length), offset)
    return tmp_path / "original.raw"


@pytest.mark.parametrize(
    "options",
    [
        "--ioengine=libaio --direct=1 --iodepth=32 --bsrange=512-256k",
        "--ioengine=io_uring --direct=1 --iodepth=32 --bs=4k --fsync=64",
        "--ioengine=psync --bsrange=1000-3m --bs_unaligned=1",
    ],
    ids=["libaio", "io_uring", "buffered"],
)
def test_fio_verifies(here, there, tmp_path, options):
    job = ["fio", "--name=job", "--size=64M", "--rw=randwrite", "--verify=crc32c"]
    job += ["--fallocate=truncate", "--randseed=7", *options.split()]
    run(*job, f"--filename={here}/image", cwd=tmp_path)
    verify = [*job, f"--filename={there}/image", "--verify_only"]
    run(*verify, cwd=tmp_path)

    with opened(here / "image") as file:
        os.pwrite(file, bytes(8 * MiB), 20 * MiB)
    assert run(*verify, cwd=tmp_path, check=False).returncode != 0


@pytest.mark.parametrize("how", ["-t writeback", "-t none -W", "-C"])
@pytest.mark.parametrize("kind", ["raw", "qcow2"])
def test_qemu_img_converts_in_and_within(original, here, there, kind, how):
    run("qemu-img", "convert", "-O", kind, original, here / "first")
    run("qemu-img", "convert", *how.split(), "-O", kind, there / "first", there / "second")
    run("qemu-img", "compare", original, here / "second")
    assert allocated(here / "second") <= 8 * MiB

    mapped = json.loads(run("qemu-img", "map", "--output=json", here / "second").stdout)
    data = [(part["start"], part["start"] + part["length"]) for part in mapped if part["data"]]
    assert sum(end - start for start, end in data) <= 5 * MiB
    for offset, length in EXTENTS:
        overlaps = (min(end, offset + length) - max(start, offset) for start, end in data)
        assert sum(max(0, overlap) for overlap in overlaps) == length
    if kind == "qcow2":
        run("qemu-img", "check", here / "second")


@pytest.mark.parametrize("preallocation", ["off", "falloc", "full"])
@pytest.mark.parametrize("kind", ["raw", "qcow2"])
def test_qemu_img_creates(here, there, kind, preallocation):
    run("qemu-img", "create", "-f", kind, "-o", f"preallocation={preallocation}", here / "a", "32M")
    assert (allocated(there / "a") >= 32 * MiB) == (preallocation != "off")
    run("qemu-img", "resize", "-f", kind, there / "a", "1T")
    run("qemu-io", "-f", kind, "-t", "none", "-c", "write -P 7 900G 1M", there / "a")
    run("qemu-io", "-f", kind, "-c", "read -P 7 900G 1M", "-c", "read -P 0 0 32M", here / "a")
    if kind == "qcow2":
        run("qemu-img", "check", here / "a")
