"""What a repair that ends with "consistent" leaves behind."""

import contextlib
import fcntl
import os

import pytest
from test_repair_evidence import overwrite

from mounted import KEEP_SIZE, PUNCH_HOLE, QEMU_FORBIDS_WRITERS, MiB, doomed, fallocate, opened, set_lock


def sector_of(lab, *what):
    return lab.json("inspect", lab.url, *what)["records"][0]["sector"]


def noise(size):
    return b"\x5a" * size


def repair(lab):
    return lab.atsfs("check", lab.url, "--repair", "--yes")


@pytest.mark.parametrize("journals_too", [False, True])
def test_a_file_whose_writers_slot_and_journal_are_wiped_does_not_keep_its_name(make_lab, journals_too):
    lab = make_lab(hosts=1, size="1G", stale_window="3s")
    host = lab.hosts[0]
    (host.mount / "image").write_bytes(b"x" * MiB)
    host.stop()
    journals, end = 2056, sector_of(lab, "region", "0")  # docs/format.md
    with doomed(host.start().mount / "image") as file:
        os.pwrite(file, b"y" * 4096, 5 * MiB)
        os.fsync(file)
        host.kill()
    overwrite(lab, 0, bytes(MiB))
    if journals_too:
        overwrite(lab, journals, bytes((end - journals) * 512))
    repair(lab)
    (image,) = host.start().mount.rglob("*image")
    if journals_too:
        assert image.parent.name == "lost+found"
    else:
        assert image.name == "image" and image.read_bytes()[5 * MiB:] == b"y" * 4096


def test_a_dead_readers_lease_does_not_come_to_life(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-hosts", "2"])
    host = lab.hosts[0]
    (host.mount / "base").write_text("data")
    for _ in range(3):
        host.stop()
        host.start()
    with doomed(host.mount / "base", os.O_RDONLY) as file:
        set_lock(file, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)
        host.kill()
    overwrite(lab, 0, bytes(MiB))
    repair(lab)
    for _ in range(8):
        host.start()
        assert lab.json("ls")["files"][0]["readers"] == []
        host.stop()


def test_a_second_repair_sees_no_overlap_where_there_is_none(make_lab):
    lab = make_lab(hosts=2, size="256M", stale_window="3s")
    first, second = lab.hosts
    second.kill()
    with doomed(first.mount / "trimmed") as file:
        os.pwrite(file, b"y" * (40 * MiB), 500 * MiB)
        os.fsync(file)
        fallocate(file, KEEP_SIZE | PUNCH_HOLE, 500 * MiB, 39 * MiB)
        os.fsync(file)
        first.kill()
    slot = sector_of(lab, "slot", "h0")
    overwrite(lab, 0, bytes(512))
    repair(lab)
    second.start()
    with opened(second.mount / "other") as file, contextlib.suppress(OSError):
        for block in range(215):
            os.pwrite(file, b"z", block * MiB)
    second.stop()
    lab.check()
    overwrite(lab, slot, bytes(512))
    repair(lab)
    second.start()
    assert sorted(os.listdir(second.mount)) == ["other", "trimmed"]
    with opened(second.mount / "trimmed") as file:
        assert os.pread(file, 2, 539 * MiB - 1) == b"\0y"


def test_a_closed_root_directory_stays_closed(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="3s")
    host = lab.hosts[0]
    host.mount.chmod(0o700)
    host.stop()
    overwrite(lab, sector_of(lab, "inode", "0"), bytes(512))
    assert "closed to all but root" in repair(lab).stdout
    assert host.start().mount.stat().st_mode & 0o777 == 0o700


def lose_a_root_and_the_superblock(lab, path):
    """No host can mount until the repair, so none can make room for it."""
    for record in lab.json("inspect", lab.url, "root", path)["records"]:
        overwrite(lab, record["sector"], bytes(4096))
    overwrite(lab, 0, bytes(512))


def test_a_full_file_table_does_not_block_a_repair(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-files", "16"])
    host = lab.hosts[0]
    (host.mount / "image").write_text("data")
    os.chown(host.mount / "image", 1234, 1234)
    index = lab.json("ls")["files"][0]["number"]
    with pytest.raises(OSError):
        for number in range(16):
            (host.mount / str(number)).touch()
    host.stop()
    lose_a_root_and_the_superblock(lab, "/image")
    repair(lab)
    (image,) = host.start().mount.glob("*image")
    assert image.name == f"lost+found-{index}-image"
    assert (image.stat().st_uid, image.stat().st_mode & 0o777) == (0, 0o600)


def test_nor_do_files_that_have_the_names_of_its_directory(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-files", "400"])
    host = lab.hosts[0]
    (host.mount / "image").write_text("data")
    for suffix in ["+4", *("+" * count for count in range(246))]:
        (host.mount / f"lost+found{suffix}").touch()
    host.stop()
    lose_a_root_and_the_superblock(lab, "/image")
    repair(lab)
    (image,) = host.start().mount.rglob("*image")
    assert image.parent.name == "lost+found+5"


def test_a_crash_on_a_repaired_volume_needs_no_repair(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s", format_options=["--max-files", "16"])
    roots = sector_of(lab, "lease", "0") + 128  # docs/format.md
    for copy in (0, 1):  # all but the root directory's
        overwrite(lab, roots + (16 * copy + 1) * 8, noise(15 * 4096))
    found = lab.atsfs("check", lab.url, check=False)
    assert found.returncode != 0 and "unused root page" in found.stdout
    repair(lab)
    first, second = lab.add_host(), lab.add_host()
    with doomed(first.mount / "new") as file:
        os.pwrite(file, b"data", 0)
        os.fsync(file)
        first.kill()
    lab.atsfs("evict", second.mount, "h0")
    assert (second.mount / "new").read_text() == "data"


def test_a_repaired_volume_can_grow(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    overwrite(lab, sector_of(lab, "region", "0"), noise(MiB // 2))
    repair(lab)
    host = lab.add_host()
    lab.san.grow("2G")
    lab.atsfs("grow", host.mount)
    with opened(host.mount / "image") as file:
        os.posix_fallocate(file, 0, 1400 * MiB)
    lab.check()
