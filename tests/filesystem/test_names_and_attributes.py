"""Directories, owners and attributes. What one host changes, another sees at once."""

import errno
import os
import stat
from concurrent.futures import ThreadPoolExecutor

from mounted import (
    NOBODY, RENAME_EXCHANGE, RENAME_NOREPLACE, as_nobody, fails_with, opened, rename, run,
)


def test_nested_directories(here, there):
    (here / "images/100/old").mkdir(parents=True)
    (here / "images/100/disk.raw").write_bytes(b"disk")
    os.rename(there / "images/100", there / "moved")
    assert sorted(os.listdir(here / "moved")) == ["disk.raw", "old"]
    assert os.listdir(here / "images") == []
    with fails_with(errno.ENOTEMPTY):
        os.rmdir(here / "moved")
    run("rm", "-r", there / "moved")
    assert os.listdir(here) == ["images"]


def test_a_long_listing_is_whole(here, there):
    names = {f"{number:03}-" + "x" * 251 for number in range(300)}
    for name in names:
        (here / name).touch()
    assert sorted(os.listdir(there)) == sorted(names)
    with fails_with(errno.ENAMETOOLONG):
        (here / ("x" * 256)).touch()


def test_neither_a_name_nor_its_absence_is_cached(here, there):
    for round_number in range(20):
        assert not (there / "file").exists()
        (here / "file").write_bytes(b"x" * round_number)
        assert (there / "file").stat().st_size == round_number
        (here / "file").unlink()


def test_a_replaced_file_is_always_old_or_new(here, there):
    def replace():
        for version in range(1, 60):
            (here / "next").write_text(f"{version:08}")
            while True:
                try:
                    os.rename(here / "next", here / "config")
                    break
                except OSError as error:
                    assert error.errno == errno.EBUSY

    (here / "config").write_text(f"{0:08}")
    with ThreadPoolExecutor(1) as threads:
        replacer, latest = threads.submit(replace), 0
        while not replacer.done():
            try:
                version = int((there / "config").read_text())
            except OSError as error:  # as on NFS, for a file that another host has just deleted
                assert error.errno == errno.ESTALE
                continue
            assert version >= latest
            latest = version
        replacer.result()
    assert (there / "config").read_text() == f"{59:08}"


def test_of_two_hosts_that_create_one_name_one_wins(here, there):
    def create(path):
        try:
            os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
        except FileExistsError:
            return 0
        return 1

    def open_or_create(path):
        with opened(path) as file:
            return os.fstat(file).st_ino

    with ThreadPoolExecutor(2) as threads:
        for number in range(40):
            assert sum(threads.map(create, [here / f"x{number}", there / f"x{number}"])) == 1
            inodes = threads.map(open_or_create, [here / f"y{number}", there / f"y{number}"])
            assert len(set(inodes)) == 1


def test_an_unlinked_file_lives_until_it_is_closed(here, there):
    with opened(here / "file") as file:
        os.unlink(here / "file")
        os.pwrite(file, b"still here", 0)
        assert (os.pread(file, 99, 0), os.fstat(file).st_nlink) == (b"still here", 0)
        assert os.listdir(there) == []


def test_a_file_that_another_host_deletes_goes_stale(here, there):
    (here / "file").write_bytes(b"old")
    with opened(there / "file") as file:
        os.unlink(here / "file")
        (here / "file").write_bytes(b"another file")
        with fails_with(errno.ESTALE):
            os.pwrite(file, b"x", 0)
    assert (there / "file").read_bytes() == b"another file"


def test_a_temporary_file_can_be_given_a_name(here, there):
    with opened(here, os.O_TMPFILE | os.O_RDWR) as file, opened("/", os.O_RDONLY) as root:
        os.write(file, b"whole")
        assert os.listdir(there) == []
        os.link(f"/proc/self/fd/{file}", here / "named", src_dir_fd=root)
    assert (there / "named").read_bytes() == b"whole"


def test_modes_are_enforced_on_every_host(here, there):
    (here / "secret").write_text("text")
    os.chmod(here / "secret", 0o600)
    assert "Permission denied" in as_nobody("cat", there / "secret").stderr
    assert "Permission denied" in as_nobody("touch", there / "mine").stderr
    assert "not permitted" in as_nobody("chmod", "644", there / "secret").stderr
    os.chown(here / "secret", NOBODY, -1)
    assert as_nobody("cat", there / "secret").stdout == "text"

    os.chown(here, 0, 123)
    os.chmod(here, 0o3777)
    (here / "roots").touch()
    assert "not permitted" in as_nobody("rm", "-f", there / "roots").stderr
    assert as_nobody("mkdir", there / "mine").returncode == 0
    made = os.stat(here / "mine")
    assert (made.st_uid, made.st_gid, bool(made.st_mode & stat.S_ISGID)) == (NOBODY, 123, True)


def test_attributes_change_from_a_host_that_does_not_hold_the_image(here, there):
    with opened(here / "image") as held:
        os.write(held, b"data")
        os.chown(there / "image", 64055, 108)
        os.chmod(there / "image", 0o640)
        os.setxattr(there / "image", "trusted.libvirt.security.dac", b"+0:+0")
        status = os.fstat(held)
        assert (status.st_uid, status.st_gid, status.st_mode & 0o7777) == (64055, 108, 0o640)
        assert os.getxattr(held, "trusted.libvirt.security.dac") == b"+0:+0"


def test_times_keep_their_nanoseconds(here, there):
    (here / "file").write_bytes(b"data")
    times = (-1_000_000_001, 1_234_567_890_123_456_789)
    os.utime(here / "file", ns=times)
    status = os.stat(there / "file")
    assert (status.st_atime_ns, status.st_mtime_ns) == times


def test_xattrs(here, there):
    (here / "file").touch()
    os.setxattr(here / "file", "user.a", b"\0binary\0")
    os.setxattr(here / "file", "trusted.b", b"")
    assert sorted(os.listxattr(there / "file")) == ["trusted.b", "user.a"]
    assert "trusted" not in as_nobody("getfattr", "-m", "-", there / "file").stdout
    assert os.getxattr(there / "file", "user.a") == b"\0binary\0"
    with fails_with(errno.EEXIST):
        os.setxattr(there / "file", "user.a", b"x", os.XATTR_CREATE)
    with fails_with(errno.ENOSPC):
        os.setxattr(there / "file", "user.a", bytes(4096))
    os.removexattr(there / "file", "user.a")
    with fails_with(errno.ENODATA):
        os.setxattr(here / "file", "user.a", b"x", os.XATTR_REPLACE)


def test_kinds_of_name_that_are_not_supported(here):
    (here / "a").touch()
    (here / "b").touch()
    with fails_with(errno.EPERM):
        os.symlink("a", here / "symlink")
    with fails_with(errno.EPERM):
        os.link(here / "a", here / "link")
    with fails_with(errno.EPERM):
        os.mkfifo(here / "fifo")
    with fails_with(errno.EINVAL):
        rename(here / "a", here / "b", RENAME_EXCHANGE)
    with fails_with(errno.EEXIST):
        rename(here / "a", here / "b", RENAME_NOREPLACE)
    acl = bytes.fromhex("02000000" "01000600ffffffff" "04000400ffffffff" "20000400ffffffff")
    with fails_with(errno.EOPNOTSUPP):
        os.setxattr(here / "a", "system.posix_acl_access", acl)
