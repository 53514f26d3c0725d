"""What cannot be done safely gets a clear error, and nothing is overwritten."""

import ctypes
import errno
import os
import struct

import pytest

from lab import Host
from mounted import MiB, data_ranges, fails_with, opened, pattern, run
from processes import program
from san import San

SECTOR = 512
SUPERBLOCK_SECTORS = (0, 2048)
MAGIC, ADDRESS, FORMAT_OFFSET = slice(8, 12), slice(20, 28), 42  # docs/format.md


def refusal(*arguments):
    result = run(program("atsfs"), *arguments, check=False, timeout=120)
    assert result.returncode == 1, result
    return result.stderr


def refused_mount(url, directory, name="newcomer"):
    host = Host(name, url, directory)
    try:
        assert host.start(wait=False).wait_for_exit() == 1
    finally:
        host.remove()
    return host.log_tail()


def changes(san):
    return sum(bool(event.get("changed")) and event["op"] != "reserve_out" for event in san.audit()
               if "op" in event)


def rewrite_sectors(san, sectors, edit):
    """Behind the array's back. Its files are striped, but each record states its own address."""
    san.stop()
    addresses = {struct.pack("<Q", sector) for sector in sectors}
    edited = 0
    for stripes in (san.directory / "lun").iterdir():
        with opened(stripes) as file:
            for start, end in data_ranges(file):
                for offset in range(start, end, SECTOR):
                    record = bytearray(os.pread(file, SECTOR, offset))
                    if record[MAGIC].isupper() and bytes(record[ADDRESS]) in addresses:
                        edited += 1
                        os.pwrite(file, edit(record), offset)
    assert edited == len(addresses)
    san.start()


def flip_a_bit(record):
    record[50] ^= 1
    return record


def raise_the_format(record):
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    record[FORMAT_OFFSET] += 1
    return struct.pack("<Q", checksum(bytes(record[8:]), ctypes.c_size_t(SECTOR - 8))) + record[8:]


def test_a_lun_with_other_data_is_neither_mounted_nor_formatted(tmp_path):
    with San(tmp_path / "san", size="8G") as san:
        run("qemu-io", "-f", "raw", "-c", "write -P 7 4k 4k", san.url)
        before = changes(san)
        assert before > 0
        assert "no atsfs volume" in refused_mount(san.url, tmp_path / "host")
        assert "no atsfs volume" in refusal("check", san.url)
        assert "--force" in refusal("format", san.url)
        assert changes(san) == before
        run("qemu-io", "-f", "raw", "-c", "read -P 7 4k 4k", san.url)  # and it is not reserved
        run(program("atsfs"), "format", "--force", san.url)


def test_a_volume_in_use_is_never_formatted(make_lab):
    lab = make_lab(hosts=1, stale_window="3s")
    with opened(lab.hosts[0].mount / "image") as image:
        assert "in use" in refusal("format", "--force", lab.url)
        os.write(image, b"undisturbed")
    lab.stop_hosts()
    assert "--force" in refusal("format", lab.url)
    lab.atsfs("format", "--force", lab.url)
    assert os.listdir(lab.hosts[0].start().mount) == []
    lab.check()


@pytest.mark.parametrize(
    "edit, words", [(raise_the_format, "install a newer atsfs"), (flip_a_bit, "bad checksum")]
)
def test_a_superblock_that_cannot_be_trusted(make_lab, tmp_path, edit, words):
    lab = make_lab(hosts=0)
    rewrite_sectors(lab.san, SUPERBLOCK_SECTORS, edit)
    before = changes(lab.san)
    assert words in refused_mount(lab.url, tmp_path)
    refusal("format", lab.url)
    assert changes(lab.san) == before


def test_regions_so_small_that_their_table_would_fill_the_array(tmp_path):
    with San(tmp_path / "san", size="32T") as san:
        assert "at least 2 MiB" in refusal("format", san.url, "--region-size", "1M")


def test_a_lun_that_shuts_us_out_is_not_called_blank(make_lab):
    """Like LIO, this array admits the name that reserved it only under the ISID that it had then."""
    name = "iqn.2027-01.com.example:ops"
    lab = make_lab(hosts=0, san_options={"reservations": "name"})
    lab.add_host(options=["--initiator-name", name, "--sessions", "1", "--no-old-writes"]).stop()
    lab.add_host(options=["--initiator-name", f"{name}:observer", "--sessions", "1"]).stop()
    lab.san.options += [f"--admit={name}", f"--admit={name}:observer"]  # or a command would take its port's name
    lab.san.restart()
    assert "keeps this initiator out" in refusal("hosts", lab.url, "--initiator-name", name)


def test_a_full_registry(make_lab, tmp_path):
    lab = make_lab(hosts=2, stale_window="3s", format_options=["--max-hosts", "2"])
    assert "slots" in refused_mount(lab.url, tmp_path)
    assert [host.counters()["fences"] for host in lab.hosts] == [0, 0]
    lab.hosts[1].stop()
    lab.add_host()


def test_a_lun_that_cannot_fence_needs_timed_fencing(tmp_path):
    with San(tmp_path / "san", size="8G", reservations="none") as san:
        assert "--fencing timed" in refusal("format", san.url)
        run(program("atsfs"), "format", san.url, "--fencing", "timed", "--max-io-delay", "2s", "--new-lun")
        host = Host("h0", san.url, tmp_path / "host")
        try:
            (host.start().mount / "file").write_text("text")
            status = run(program("atsfs"), "status", host.mount, check=False)
            assert status.returncode == 1 and "timer" in status.stdout
        finally:
            host.remove()


def test_a_lun_that_only_claims_to_compare_and_write(tmp_path):
    with San(tmp_path / "san", size="8G", no_compare_and_write=True) as san:
        assert "compare" in refusal("format", san.url).lower()


@pytest.mark.parametrize("record", ["lease", "inode", "root"])
def test_damage_fails_only_the_file_that_it_concerns(make_lab, record):
    lab = make_lab(hosts=1, mount_options=["--no-mending"])
    host = lab.hosts[0]
    for name in ("damaged", "sound"):
        (host.mount / name).write_bytes(pattern(name, 2 * MiB))
    host.stop()
    copies = lab.json("inspect", lab.url, record, "/damaged")["records"]
    rewrite_sectors(lab.san, [copy["sector"] for copy in copies], flip_a_bit)

    host.start()
    with fails_with(errno.EIO):
        (host.mount / "damaged").read_bytes()
    assert "bad checksum" in host.log_tail()
    assert "sound" in os.listdir(host.mount)
    assert (host.mount / "sound").read_bytes() == pattern("sound", 2 * MiB)
    (host.mount / "new").write_bytes(pattern("new", 2 * MiB))
    assert host.counters()["fences"] == 0
    assert lab.atsfs("check", lab.url, check=False).returncode != 0


@pytest.mark.parametrize("records", ["lease", "inode", "inode+xattrs", "root"])
def test_so_it_does_on_a_host_that_mends(make_lab, records):
    def attributes():
        found = (host.mount / "damaged").stat()
        return found.st_ino, found.st_mode, found.st_uid, found.st_gid, found.st_size

    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    for name in ("damaged", "sound"):
        (host.mount / name).write_bytes(pattern(name, 2 * MiB))
    before = attributes()
    host.stop()
    copies = [copy for record in records.split("+")
              for copy in lab.json("inspect", lab.url, record, "/damaged")["records"]]
    rewrite_sectors(lab.san, [copy["sector"] for copy in copies if copy["state"] != "blank"], flip_a_bit)

    host.start()
    can_be_mended = records in ("lease", "inode")  # the xattrs have the inode's only copy; both roots are gone
    if can_be_mended:
        assert (host.mount / "damaged").read_bytes() == pattern("damaged", 2 * MiB)
        assert attributes() == before
    else:
        with fails_with(errno.EIO):
            (host.mount / "damaged").read_bytes()
    assert "sound" in os.listdir(host.mount)
    assert (host.mount / "sound").read_bytes() == pattern("sound", 2 * MiB)
    (host.mount / "new").write_bytes(pattern("new", 2 * MiB))
    assert host.counters()["fences"] == 0
    assert (lab.atsfs("check", lab.url, check=False).returncode == 0) == can_be_mended
