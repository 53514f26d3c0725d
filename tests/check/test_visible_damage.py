"""Damage that fails a file shows in `status` and `ls`, and hides no other file."""

import os

import pytest
from test_repair_evidence import overwrite


def sector_of(lab, record):
    return lab.json("inspect", lab.url, *record.split())["records"][0]["sector"]


def marked(lab):
    listing = lab.atsfs("ls", lab.url, check=False)
    assert [listing.returncode, lab.atsfs("status", lab.url, check=False).returncode] == [1, 2]
    return [line.partition("(damaged")[0].split()[-1] for line in listing.stdout.splitlines() if "damaged" in line]


@pytest.mark.parametrize("record, directory", [
    ("inode 0", "/"), ("lease 0", "/"), ("bucket 0", "/"), ("bucket /vms", "/vms/")])
def test_status_and_ls_tell_of_a_damaged_directory(make_lab, record, directory):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    (host.mount / "vms").mkdir()
    (host.mount / "vms/image").write_text("data")
    host.stop()
    overwrite(lab, sector_of(lab, record), bytes(512))
    with pytest.raises(OSError, match="Input/output"):
        (host.start().mount / "vms/image").read_text()
    assert marked(lab) == [directory]


@pytest.mark.parametrize("record", ["locks", "xattrs"])
def test_they_tell_of_a_files_damaged_locks_or_attributes(make_lab, record):
    lab = make_lab(hosts=1, size="1G")
    (lab.hosts[0].mount / "image").write_text("data")
    lab.hosts[0].stop()
    overwrite(lab, sector_of(lab, f"{record} /image"), bytes(512))
    assert marked(lab) == ["/image"]


def test_they_tell_of_a_damaged_bucket_that_a_large_directory_shares(make_lab):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    for directory, names in ("large", 40), ("small", 1):
        (host.mount / directory).mkdir()
        for name in range(names):
            (host.mount / directory / str(name)).touch()
    host.stop()
    # The shared table follows the files' own buckets.
    files = lab.json("status", lab.url)["volume"]["max_files"]
    overwrite(lab, sector_of(lab, "bucket 0") + files, bytes(512))
    with pytest.raises(OSError, match="Input/output"):
        os.listdir(host.start().mount / "large")
    assert marked(lab) == ["/large/"]


def test_an_unreadable_inode_does_not_hide_its_neighbours(make_lab):
    lab = make_lab(hosts=1, size="1G")
    mount = lab.hosts[0].mount
    for name in ("bad", "good"):
        (mount / name).write_text("data")
    lab.san.fault("medium-error", op="read", sectors=f"{sector_of(lab, 'inode /bad')}+1")
    stand_in, good = sorted(os.listdir(mount))
    assert stand_in.startswith("atsfs-damaged-file-") and good == "good"
    with pytest.raises(OSError, match="Input/output"):
        (mount / stand_in).stat()


def test_a_passing_read_error_does_not_tell_a_backup_that_a_file_is_gone(make_lab):
    lab = make_lab(hosts=1, size="1G")
    mount = lab.hosts[0].mount
    (mount / "image").write_text("data")
    lab.san.fault("medium-error", op="read", sectors=f"{sector_of(lab, 'inode /image')}+1")
    [stand_in] = os.listdir(mount)
    lab.san.clear()
    with pytest.raises(OSError, match="Input/output"):
        (mount / stand_in).stat()
    assert os.listdir(mount) == ["image"]
    (mount / "image").unlink()
    with pytest.raises(FileNotFoundError):
        (mount / stand_in).stat()
