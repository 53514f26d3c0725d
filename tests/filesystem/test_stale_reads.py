"""A guest whose disk has moved on gets errors for its reads: it would take the blocks for its own."""

import contextlib
import os

import pytest

from imitation import pass_to_a_target
from mounted import MiB, opened
from processes import ROOT
from qemu_io import QemuIo

REFUSED = "read failed: Device or resource busy\n"


def create_image(lab):
    image = lab.hosts[0].mount / "disk"
    image.write_bytes(b"\1" * MiB)
    return image


def guest(path, *options):
    return QemuIo(path, "raw", "off", "--nocache", *options)


@contextlib.contextmanager
def migrate_and_write(lab):
    image = lab.hosts[1].mount / "disk"
    lab.atsfs("handoff", image, "--here", "--from", "h0")
    with opened(image) as target:
        os.pwrite(pass_to_a_target(target), b"\2" * 65536, 0)
        os.fsync(target)
        yield


@pytest.mark.parametrize("exported", [False, True])
@pytest.mark.parametrize("last_request", ["write", "read"])
def test_a_source_cannot_read_once_its_target_has_written(make_lab, last_request, exported):
    lab = make_lab(hosts=2)
    path = create_image(lab)
    if exported:
        path = lab.hosts[0].directory / "disk.file"
        lab.atsfs("export", lab.hosts[0].mount / "disk", "--file", path)
    with guest(path) as source:
        assert source.ask(f"{last_request} -q -P 1 0 64k") == ""
        with migrate_and_write(lab):
            assert source.ask("read -q -P 1 0 64k") == REFUSED
        assert source.ask("read -q -P 1 0 64k") == REFUSED


def test_a_source_reads_on_while_its_target_has_only_read(make_lab):
    lab = make_lab(hosts=2)
    with guest(create_image(lab)) as source:
        lab.atsfs("handoff", lab.hosts[1].mount / "disk", "--here", "--name-only")
        with guest(lab.hosts[1].mount / "disk") as target:
            assert target.ask("read -q -P 1 0 64k") + source.ask("read -q -P 1 0 64k") == ""
            assert source.ask("write -q -P 2 0 64k") + source.ask("flush") == ""
            assert target.ask("read -q -P 2 0 64k") + source.ask("read -q -P 2 0 64k") == ""


def test_other_programs_see_the_targets_writes(make_lab):
    lab = make_lab(hosts=2)
    image = create_image(lab)
    with guest(image, "--read-only") as backup, opened(image) as program, migrate_and_write(lab):
        assert os.pread(program, 1, 0) == b"\2"
        assert "read failed" not in backup.ask("read -q 0 64k")


def test_without_its_guard_a_source_reads_its_targets_blocks(make_lab, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "guest_reads_only_its_own_disk")
    lab = make_lab(hosts=2, bin_directory=ROOT / "build-hooks/bin")
    with guest(create_image(lab)) as source:
        assert source.ask("write -q -P 1 0 64k") == ""
        with migrate_and_write(lab):
            assert source.ask("read -q -P 2 0 64k") == ""
