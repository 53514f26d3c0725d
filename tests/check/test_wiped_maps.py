"""Zeros over a file's map or inode, as the tools on a real mount see them."""

import errno
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from mounted import MiB
from processes import wait_until

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

GiB = 1024 * MiB
OFFSETS = [1 * GiB, 30 * GiB, 60 * GiB]


def wipe(lab, sector, size):
    stranger = Initiator(lab.url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    for done in range(0, size, 4096):
        stranger.write(sector + done // 512, bytes(min(4096, size)), fua=True)
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()


def copies_of(lab, *what):
    return [record["sector"] for record in lab.json("inspect", lab.url, *what)["records"]]


def problems_of(lab):
    report = lab.json("check")
    return {finding["kind"] for finding in report["problems"] + report["warnings"]}


def assert_has_data(path):
    with open(path, "rb", buffering=0) as file:
        assert [os.pread(file.fileno(), 4, offset) for offset in OFFSETS] == [b"DATA"] * 3


def assert_eio(call, *arguments):
    with pytest.raises(OSError) as raised:
        call(*arguments)
    assert raised.value.errno == errno.EIO


@pytest.fixture
def lab(make_lab):
    lab = make_lab(hosts=1, size="4G")
    with open(lab.hosts[0].mount / "a.raw", "wb") as file:
        for offset in OFFSETS:
            file.seek(offset)
            file.write(b"DATA")
    wait_until(lambda: lab.json("ls")["files"][0]["holder"] is None, "the release")
    return lab


def test_one_wiped_map_block_costs_nothing_and_two_are_an_error(lab, tmp_path):
    host, backup = lab.hosts[0], tmp_path / "backup"
    image = host.mount / "a.raw"
    first, second = copies_of(lab, "leaf", "a.raw", "256")
    wipe(lab, first, MiB)
    lab.atsfs("cp", image, backup)
    assert_has_data(backup)
    assert problems_of(lab) == {"degraded_mirror"}

    host.stop()
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert problems_of(lab) == set()
    wipe(lab, second, MiB)
    host.start()
    assert_has_data(image)

    wipe(lab, first, MiB)
    with open(image, "rb", buffering=0) as file:
        assert_eio(os.pread, file.fileno(), 4, OFFSETS[0])
        assert_eio(os.lseek, file.fileno(), 0, os.SEEK_DATA)
        assert_eio(os.lseek, file.fileno(), OFFSETS[0], os.SEEK_HOLE)
    assert lab.atsfs("cp", image, tmp_path / "empty", check=False).returncode == 1
    assert not (tmp_path / "empty").exists()
    assert "damaged_map" in problems_of(lab)
    assert_deleted_and_freed(lab)


def test_a_file_with_a_wiped_root_has_no_size(lab, tmp_path):
    image = lab.hosts[0].mount / "a.raw"
    os.stat(image)
    for sector in copies_of(lab, "root", "a.raw"):
        wipe(lab, sector, 4096)
    assert_eio(os.stat, image)
    tar = subprocess.run(["tar", "cf", tmp_path / "all.tar", "-C", image.parent, "."],
                         capture_output=True, text=True)
    assert tar.returncode != 0 and "Input/output error" in tar.stderr
    assert lab.atsfs("cp", image, tmp_path / "empty", check=False).returncode == 1
    assert lab.atsfs("export", image, "--socket", tmp_path / "s", check=False).returncode == 1
    listed = lab.atsfs("ls", lab.url, "--json", check=False)
    [file] = json.loads(listed.stdout)["files"]
    assert (listed.returncode, file["damaged"], file["size_bytes"]) == (1, True, None)
    assert_deleted_and_freed(lab)


def assert_deleted_and_freed(lab):
    host = lab.hosts[0]
    subprocess.run(["rm", "-f", host.mount / "a.raw"], check=True)
    assert os.listdir(host.mount) == []
    host.stop()
    lab.atsfs("check", lab.url, "--repair", "--yes")
    report = lab.json("check")
    assert (report["problems"], report["blocks"]["free"]) == ([], report["blocks"]["data"])


def test_a_file_with_a_wiped_inode_is_an_error_to_a_backup(lab):
    mount = lab.hosts[0].mount
    (mount / "sound").write_bytes(b"sound")
    [sector] = copies_of(lab, "inode", "a.raw")
    wipe(lab, sector, 512)
    assert_eio(os.stat, mount / "a.raw")
    [damaged] = set(os.listdir(mount)) - {"sound"}
    assert_eio(os.stat, mount / damaged)
    assert (mount / "sound").read_bytes() == b"sound"
