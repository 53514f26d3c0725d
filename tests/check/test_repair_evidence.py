"""A repair goes by what the whole LUN shows, where the record that would say is lost or wrong."""

import ctypes
import json
import os
import struct
import subprocess

import pytest
from test_restored_superblock import stranger_on

from mounted import MiB
from processes import wait_until

COPY = 2048
FEATURES_OFFSET = 46  # docs/format.md


def overwrite(lab, first, content):
    with stranger_on(lab.url) as stranger:
        for done in range(0, len(content), 4096):
            stranger.write(first + done // 512, content[done:done + 4096], fua=True)


def superblock_of(lab):
    with stranger_on(lab.url) as stranger:
        return stranger.read(0)


@pytest.mark.parametrize("shape", [[], ["--max-hosts", "4", "--journal-size", "16M"]], ids=["same", "moved"])
@pytest.mark.parametrize("wiped", [512, 2 * MiB])
def test_the_superblock_of_another_volume_is_not_believed(make_lab, wiped, shape):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    older = superblock_of(lab)
    lab.atsfs("format", lab.url, "--force", "--stale-window", "3s", *shape)
    right = superblock_of(lab)
    host = lab.add_host()
    (host.mount / "image").write_text("data")
    host.stop()
    overwrite(lab, 0, older.ljust(wiped, b"\0"))
    refused = lab.atsfs("check", lab.url, "--repair", "--yes", check=False)
    assert refused.returncode != 0 and "nothing was changed" in refused.stderr
    overwrite(lab, 0, right)
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert (host.start().mount / "image").read_text() == "data"


def refuses_tables_that_outlived_a_format(make_lab, wiped):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    older = superblock_of(lab)
    overwrite(lab, 0, bytes(2 * MiB))
    lab.atsfs("format", lab.url, "--force", "--skip-qualify", "--stale-window", "3s", "--max-hosts", "2",
              "--journal-size", "4M", "--max-files", "64")
    overwrite(lab, 0, older.ljust(wiped, b"\0"))
    overwrite(lab, COPY, bytes(512))
    refused = lab.atsfs("check", lab.url, "--repair", "--yes", check=False)
    return refused.returncode != 0 and "nothing was changed" in refused.stderr


def test_nor_is_one_whose_tables_have_outlived_a_format(make_lab):
    assert refuses_tables_that_outlived_a_format(make_lab, wiped=512)


def test_nor_is_it_if_the_slots_are_lost_too(make_lab):
    assert refuses_tables_that_outlived_a_format(make_lab, wiped=MiB)


def test_the_operator_can_say_which_of_two_volumes_is_the_later(make_lab):
    """The earlier one's tables lie among the later one's journals."""
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    older = superblock_of(lab)
    overwrite(lab, 0, bytes(2 * MiB))
    lab.atsfs("format", lab.url, "--force", "--skip-qualify", "--stale-window", "3s", "--max-hosts", "2",
              "--journal-size", "40M")
    right = superblock_of(lab)
    host = lab.add_host()
    (host.mount / "image").write_text("data")
    host.stop()
    for superblock in (older, right):
        overwrite(lab, 0, superblock.ljust(2 * MiB, b"\0"))
        assert "--trust-superblock" in lab.atsfs("check", lab.url, "--repair", "--yes", check=False).stderr
    lab.atsfs("check", lab.url, "--repair", "--yes", "--trust-superblock")
    assert (host.start().mount / "image").read_text() == "data"


def test_the_start_of_another_volume_is_mended_by_the_right_superblock(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    with stranger_on(lab.url) as stranger:
        foreign = {sector: stranger.read(sector, 8) for sector in (128, COPY)}
    lab.atsfs("format", lab.url, "--force", "--stale-window", "3s")
    for sector, content in foreign.items():
        overwrite(lab, sector, content)
    lab.atsfs("check", lab.url, "--repair", "--yes")


def place_of(path):
    generation, index = divmod(path.stat().st_ino - 1, 1 << 32)
    return index, generation


@pytest.mark.parametrize("trace", ["child", "bucket", "xattr"])
def test_a_directory_that_loses_lease_and_inode_keeps_its_generation(make_lab, trace):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-files", "8"])
    host = lab.hosts[0]
    directory = host.mount / "directory"
    for _ in range(1000):
        directory.mkdir()
        index, generation = place_of(directory)
        if generation >= 3:
            break
        directory.rmdir()
    if trace == "xattr":
        os.setxattr(directory, "user.secret", b"old")
    else:
        (directory / "image").write_text("data")
    if trace == "bucket":
        (directory / "image").unlink()
    host.stop()
    lease, bucket = (lab.json("inspect", lab.url, kind, "/directory")["records"][0]["sector"]
                     for kind in ("lease", "bucket"))
    overwrite(lab, lease, bytes(1024))
    if trace == "child":
        overwrite(lab, bucket, bytes(512))
    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    if trace == "child":
        assert (host.mount / f"lost+found/{index}-unnamed/image").read_text() == "data"
        return
    for _ in range(1000):
        directory.mkdir()
        if place_of(directory)[0] == index:
            break
        directory.rmdir()
    assert place_of(directory) > (index, generation) and os.listxattr(directory) == []


def test_no_upgrade_hides_that_an_older_atsfs_may_have_met_a_damaged_lease(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-hosts", "1"])
    host = lab.hosts[0]
    (host.mount / "log").write_bytes(b"first")
    host.stop()
    lease = lab.json("inspect", lab.url, "lease", "/log")["records"][0]["sector"]
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    with stranger_on(lab.url) as stranger:
        for sector in (0, COPY):  # as 0.2 made them
            record = bytearray(stranger.read(sector))
            record[FEATURES_OFFSET + 1] &= ~1
            sealed = struct.pack("<Q", checksum(bytes(record[8:]), ctypes.c_size_t(504))) + record[8:]
            stranger.write(sector, sealed, fua=True)
        stranger.write(lease, bytes(512), fua=True)
    for command in ["upgrade"], ["check", "--repair", "--yes"]:
        assert "a format from atsfs 0.2 or before" in lab.atsfs(*command, lab.url, check=False).stderr


def test_ls_counts_no_discard_twice_if_a_file_is_written_again_meanwhile(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="60s")
    image = lab.hosts[0].mount / "image"

    def root():
        return lab.json("inspect", lab.url, "root", "/image")["records"][0]

    def is_released():
        return not lab.json("ls", lab.url)["files"][0]["holder"]

    image.write_bytes(b"v" * 8 * MiB)
    wait_until(is_released, "the release")
    with open(image, "wb") as truncated:
        os.fsync(truncated.fileno())
        stall = lab.san.fault("stall", op="read", sectors=f"{root()['sector']}+1", count=1)
        slow = subprocess.Popen([lab.hosts[0].program, "ls", lab.url, "--json"], stdout=subprocess.PIPE)
        lab.san.wait_until_held()
    wait_until(is_released, "the release")
    image.write_bytes(b"w")
    wait_until(is_released, "the release")
    lab.san.clear(stall)
    file, = json.loads(slow.communicate()[0])["files"]
    assert file["allocated_bytes"] <= MiB


def test_ls_and_status_tell_of_a_lost_leaf(make_lab):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    with open(host.mount / "image", "wb") as image:
        os.pwrite(image.fileno(), b"data", 300 << 20)
    host.stop()
    sectors = [record["sector"] for record in lab.json("inspect", lab.url, "leaf", "/image", 300)["records"]]
    with stranger_on(lab.url) as stranger:
        pages = {sector: stranger.read(sector, 8) for sector in sectors}
    for sector in sectors:
        overwrite(lab, sector, bytes(4096))
    with open(host.start().mount / "image", "rb") as image, pytest.raises(OSError):
        os.pread(image.fileno(), 4, 300 << 20)
    assert [lab.atsfs(command, host.mount, check=False).returncode for command in ("ls", "status")] == [1, 2]
    for sector, page in pages.items():
        overwrite(lab, sector, page)
    lab.atsfs("ls", host.mount)
