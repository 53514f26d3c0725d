"""The overlay of a running VM's move escapes QEMU's race of a zeroing with a write beside it."""

import importlib
import subprocess

import pytest

from mounted import MiB
from processes import ROOT


@pytest.mark.parametrize("written, zeroed", [("36k 4k", "8k 4k"), ("12k 4k", "8k 4k"), ("8704 512", "8k 512")])
def test_a_zeroing_loses_no_write_that_is_in_flight_beside_it(tmp_path, monkeypatch, written, zeroed):
    monkeypatch.syspath_prepend(ROOT / "packaging/libvirt")
    image, overlay = tmp_path / "disk", tmp_path / "overlay"
    with image.open("wb") as file:
        file.truncate(64 * MiB)
    importlib.import_module("atsfs_hook.moves").make_overlay(str(overlay), str(image), "raw", 64 * MiB)

    steps = ["write 0 64k", "write -z 0 64k", "break write_aio A", f"aio_write -P 7 {written}", "wait_break A",
             f"write -z -u {zeroed}", "resume A", "aio_flush", "write -P 9 10M 4k", f"read -P 7 {written}",
             "read -P 0 0 8k"]
    commands = [word for step in steps for word in ("-c", step)]
    subprocess.run(["qemu-io", "-d", "unmap", "-f", "qcow2", f"blkdebug::{overlay}", *commands], check=True)
    subprocess.run(["qemu-img", "check", overlay], check=True)
