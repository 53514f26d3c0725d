"""A guest whose disk has moved on gets errors for its reads: it would take the blocks for its own."""

import contextlib
import os

import pytest

from bare_qemu import blockdev
from cast import vouch
from imitation import pass_to_a_target
from mounted import MiB, opened
from processes import ROOT
from qemu_io import QemuIo

REFUSED = "read failed: Device or resource busy"


def create_image(lab):
    image = lab.hosts[0].mount / "disk"
    image.write_bytes(b"\1" * MiB)
    return image


def guest(cast, path):
    return cast.qemu(blockdev(path, locking="off"))


@contextlib.contextmanager
def target_of(lab):
    image = lab.hosts[1].mount / "disk"
    vouch(lab, image, "--from", "h0")
    with opened(image) as target:
        yield pass_to_a_target(target)


@contextlib.contextmanager
def migrate_and_write(lab):
    with target_of(lab) as target:
        os.pwrite(target, b"\2" * 65536, 0)
        os.fsync(target)
        yield


@pytest.mark.parametrize("exported", [False, True])
@pytest.mark.parametrize("last_request", ["writes", "reads"])
def test_a_source_cannot_read_once_its_target_has_written(cast, last_request, exported):
    lab = cast.lab()
    path = create_image(lab)
    if exported:
        path = lab.hosts[0].directory / "disk.file"
        lab.atsfs("export", lab.hosts[0].mount / "disk", "--file", path)
    source = guest(cast, path)
    assert getattr(source, last_request)("\1", 0)
    with migrate_and_write(lab):
        assert REFUSED in source.request("read 0 64k")
    assert REFUSED in source.request("read 0 64k")


def test_a_source_reads_on_while_its_target_has_only_read(cast):
    lab = cast.lab()
    source = guest(cast, create_image(lab))
    with target_of(lab) as target:
        assert os.pread(target, 1, 0) == b"\1" and source.reads("\1", 0)
        assert source.writes("\2", 0)
        assert os.pread(target, 1, 0) == b"\2" and source.reads("\2", 0)


def test_other_programs_see_the_targets_writes(cast):
    lab = cast.lab()
    image = create_image(lab)
    guest(cast, image)
    with QemuIo(image, "raw", "off", "--nocache", "--read-only") as backup, opened(image) as program:
        with migrate_and_write(lab):
            assert os.pread(program, 1, 0) == b"\2"
            assert "read failed" not in backup.ask("read -q 0 64k")


def test_without_its_guard_a_source_reads_its_targets_blocks(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "guest_reads_only_its_own_disk")
    lab = cast.lab(bin_directory=ROOT / "build-hooks/bin")
    source = guest(cast, create_image(lab))
    assert source.writes("\1", 0)
    with migrate_and_write(lab):
        assert source.reads("\2", 0)
