"""A long random run of file operations gives the same answers on atsfs as on ext4.

Set ATSFS_EXT4_SEEDS to run more seeds.
"""

import errno
import os
import random
import stat

import pytest

from mounted import (
    KEEP_SIZE, PUNCH_HOLE, RENAME_NOREPLACE, ZERO_RANGE, MiB, data_ranges, fallocate, pattern,
    rename, run,
)

STEPS = 6000
DESCRIPTORS = 6
NOT_OPEN = 1 << 30


@pytest.fixture
def ext4(tmp_path):
    run("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_journal_init", tmp_path / "disk", "2G")
    (tmp_path / "mnt").mkdir()
    run("mount", "-o", "loop,noinit_itable", tmp_path / "disk", tmp_path / "mnt")
    (tmp_path / "mnt/root").mkdir()
    yield tmp_path / "mnt/root"
    run("umount", "--lazy", tmp_path / "mnt")
    (tmp_path / "disk").unlink()


def describe(status):
    size = status.st_size if stat.S_ISREG(status.st_mode) else None
    return status.st_mode, status.st_uid, status.st_gid, size, status.st_nlink > 0


def content(path):
    """Also checks that all that is called a hole is zeros: where holes are may differ."""
    with open(path, "rb") as file:
        data = file.read()
        holes = bytearray(data)
        for start, end in data_ranges(file.fileno()):
            holes[start:end] = bytes(end - start)
    assert holes == bytes(len(data))
    return data


def tree(root):
    return {
        path.relative_to(root): (
            describe(path.stat()),
            {name: os.getxattr(path, name) for name in os.listxattr(path)},
            path.is_file() and content(path),
        )
        for path in root.rglob("*")
    }


class Side:
    """Two sides with one seed make the same choices, for as long as they get the same answers."""

    def __init__(self, root, seed):
        self.root, self.random = root, random.Random(seed)
        self.descriptors = [NOT_OPEN] * DESCRIPTORS
        self.choices = []

    def step(self):
        name = self.random.choices(list(WEIGHTS), WEIGHTS.values())[0]
        self.choices = [name]
        try:
            return getattr(self, name)()
        except OSError as error:
            return errno.errorcode[error.errno]

    def note(self, choice):
        self.choices.append(choice)
        return choice

    def pick(self, *options):
        return self.note(self.random.choice(options))

    def path(self):
        depth = self.random.choice([1, 1, 1, 2, 2, 3])
        return self.root / self.note("/".join(self.random.choices("abcde", k=depth)))

    def file(self):
        return self.descriptors[self.pick(*range(DESCRIPTORS))]

    def offset(self):
        near = self.random.randrange(4) * MiB + self.random.choice([0, 0, 512, 4096, MiB // 2])
        return self.note(max(0, near + self.random.choice([0, 0, self.random.randint(-700, 700)])))

    def length(self):
        most = self.random.choice([10, 512, 5000, 70000, 2 * MiB])
        return self.note(self.random.choice([most, self.random.randint(1, most)]))

    def open(self):
        slot = self.pick(*range(DESCRIPTORS))
        flags = self.pick(os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_RDONLY)
        flags |= self.pick(0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL)
        flags |= self.pick(0, 0, 0, 0, 0, os.O_TRUNC, os.O_APPEND, os.O_SYNC)
        descriptor = os.open(self.path(), flags, self.pick(0o600, 0o644, 0o777))
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            return os.close(descriptor)
        old, self.descriptors[slot] = self.descriptors[slot], descriptor
        return os.close(old)

    def close_all(self):
        for descriptor in self.descriptors:
            if descriptor != NOT_OPEN:
                os.close(descriptor)

    def write(self):
        return os.pwrite(self.file(), pattern(self.random.random(), self.length()), self.offset())

    def read(self):
        return os.pread(self.file(), self.length(), self.offset())

    def copy(self):
        source, destination, length = self.file(), self.file(), self.length()
        return os.copy_file_range(source, destination, length, self.offset(), self.offset())

    def allocate(self):
        mode = self.pick(0, KEEP_SIZE, PUNCH_HOLE | KEEP_SIZE, ZERO_RANGE, ZERO_RANGE | KEEP_SIZE)
        return fallocate(self.file(), mode, self.offset(), self.length())

    def truncate(self):
        return os.truncate(self.file() if self.pick(True, False) else self.path(), self.offset())

    def sync(self):
        return os.fsync(self.file())

    def status(self):
        return describe(os.fstat(self.file())), describe(os.stat(self.path()))

    def make_directory(self):
        return os.mkdir(self.path(), self.pick(0o700, 0o755))

    def remove(self):
        return self.pick(os.unlink, os.rmdir)(self.path())

    def rename(self):
        return rename(self.path(), self.path(), self.pick(0, 0, RENAME_NOREPLACE))

    def list(self):
        return sorted(os.listdir(self.path()))

    def change_owner(self):
        return os.chown(self.path(), self.pick(-1, 0, 7), self.pick(-1, 0, 9))

    def change_mode(self):
        return os.chmod(self.path(), self.pick(0o400, 0o755, 0o2770, 0o1777))

    def change_times(self):
        path = self.path()
        os.utime(path, ns=(self.random.getrandbits(60), self.random.getrandbits(60)))
        return os.stat(path).st_atime_ns, os.stat(path).st_mtime_ns

    def set_xattr(self):
        value = pattern(self.random.random(), self.pick(0, 5, 80))
        flags = self.pick(0, 0, os.XATTR_CREATE, os.XATTR_REPLACE)
        return os.setxattr(self.path(), self.pick("user.a", "user.b", "trusted.c"), value, flags)

    def take_xattr(self):
        return self.pick(os.getxattr, os.removexattr)(self.path(), self.pick("user.a", "user.b"))


WEIGHTS = {
    "open": 12, "write": 14, "read": 14, "copy": 3, "allocate": 6, "truncate": 4, "sync": 2,
    "status": 6, "make_directory": 4, "remove": 6, "rename": 8, "list": 2, "change_owner": 2,
    "change_mode": 2, "change_times": 2, "set_xattr": 4, "take_xattr": 3,
}


@pytest.mark.parametrize("seed", range(int(os.environ.get("ATSFS_EXT4_SEEDS", 3))))
def test_the_same_answers_as_ext4(ext4, here, there, seed):
    reference, subject = Side(ext4, seed), Side(here, seed)
    succeeded = set()
    try:
        for step in range(STEPS):
            expected, actual = reference.step(), subject.step()
            same = actual == expected  # apart, so that a failure does not print megabytes
            assert same, f"step {step}, {subject.choices}: {actual!r:.200} != {expected!r:.200}"
            if not isinstance(expected, str):
                succeeded.add(subject.choices[0])
    finally:
        reference.close_all()
        subject.close_all()
    assert succeeded == set(WEIGHTS)
    expected, actual = tree(ext4), tree(there)
    assert actual.keys() == expected.keys()
    assert [path for path in expected if actual[path] != expected[path]] == []
