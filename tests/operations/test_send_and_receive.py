"""`atsfs send` and `atsfs receive`, onto a volume and onto a plain file."""

import fcntl
import os
import random
import signal
import subprocess

import pytest
from backups import atsfs, listed, names, receive, send, send_command, take, try_receive, write_at
from mounted import (KEEP_SIZE, PUNCH_HOLE, QEMU_WRITES, KiB, MiB, TiB, allocated, fallocate, opened, pattern,
                     run, set_lock)
from processes import program, wait_until

PAGE = 4 * KiB


class Target:
    def __init__(self, directory, is_on_a_volume):
        directory.mkdir()
        self.path, self.is_on_a_volume = directory / "copy", is_on_a_volume

    def state(self):
        """All that a refused stream must leave alone."""
        files = {path.name: path.read_bytes() for path in self.path.parent.iterdir()}
        return files, names(self.path) if files and self.is_on_a_volume else None

    def refuses(self, stream, reason):
        before = self.state()
        code, said = try_receive(self.path, stream)
        assert code == 1 and reason in said, said
        assert self.state() == before


@pytest.fixture(params=["volume", "plain"])
def target(request, there, tmp_path):
    is_on_a_volume = request.param == "volume"
    return Target((there if is_on_a_volume else tmp_path) / "backups", is_on_a_volume)


@pytest.fixture
def image(here):
    """With snapshots a, b and c, and changes between them."""
    image = here / "disk"
    image.write_bytes(pattern("disk", 3 * MiB + 17))
    for number, name in enumerate("abc"):
        write_at(image, number * MiB + PAGE, 100 * KiB, name)
        take(image, name)
    return image


def change_at_random(image, dice):
    with opened(image) as descriptor:
        os.ftruncate(descriptor, dice.randrange(1, 12 * MiB))
        for _ in range(6):
            offset, length = dice.randrange(10 * MiB), dice.choice([1, PAGE, 200 * KiB, 2 * MiB])
            match dice.randrange(4):
                case 0:
                    fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, offset, length)
                case 1:
                    os.pwrite(descriptor, bytes(length), offset)
                case _:
                    os.pwrite(descriptor, dice.randbytes(length), offset)


def test_a_chain_of_streams_follows_an_image_that_grows_and_shrinks(here, target):
    image, dice, base, contents = here / "disk", random.Random(1), None, {}
    for name in map(str, range(8)):
        change_at_random(image, dice)
        contents[name] = image.read_bytes()
        receive(target.path, send(take(image, name), base))
        assert target.path.read_bytes() == contents[name]
        if base:
            atsfs("snapshot", "delete", f"{image}@{base}")
        base = name
    assert os.listdir(target.path.parent) == ["copy"]
    if target.is_on_a_volume:
        assert {name: target.path.with_name(f"copy@{name}").read_bytes() for name in names(target.path)} == contents
        assert listed(target.path)[-1]["identity"] == listed(image)[-1]["identity"]


def test_a_stream_and_its_copy_follow_the_data_and_not_the_size(here, target):
    image = here / "disk"
    write_at(image, 4 * TiB - MiB, MiB)
    write_at(image, 0, PAGE)
    full = send(take(image, "a"))
    write_at(image, 4 * TiB - 2 * PAGE, PAGE, "later")
    changes = send(take(image, "b"), f"{image}@a")
    assert len(full) < MiB + 65 * KiB and len(changes) == 184 + 40 + PAGE + 40
    receive(target.path, full)
    code, said = try_receive(target.path, changes, "--progress")
    assert code == 0 and "100%" in said
    assert allocated(target.path) <= 3 * MiB
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", f"{image}@b", target.path)


def test_a_bad_stream_changes_nothing(image, target):
    def spoiled(stream):
        for length in (100, 184, len(stream) // 2, len(stream) - 40, len(stream) - 1):
            yield stream[:length], "cut off"
        for at in (20, 190, len(stream) // 2, len(stream) - 1):
            yield stream[:at] + bytes([stream[at] ^ 1]) + stream[at + 1:], "corrupt"
        yield from [(b"", "empty"), (b"hello" * 100, "no stream"), (stream + stream, "follows")]

    for stream in (send(f"{image}@a"), send(f"{image}@b", "a"), send(f"{image}@c")):
        for bad, reason in spoiled(stream):
            target.refuses(bad, reason)
        receive(target.path, stream)
    assert target.path.read_bytes() == image.read_bytes()


def test_a_stream_for_another_base_is_refused(image, here, target):
    target.refuses(send(f"{image}@b", "a"), "there is no")
    receive(target.path, send(f"{image}@a"))
    target.refuses(send(f"{image}@c", "b"), "base")
    namesake = here / "namesake"
    namesake.write_bytes(image.read_bytes())
    take(namesake, "a")
    target.refuses(send(take(namesake, "b"), "a"), "base")
    receive(target.path, send(f"{image}@b", "a"))
    target.refuses(send(f"{image}@b", "a"), "exists already" if target.is_on_a_volume else "base")
    target.refuses(send(f"{image}@c", "a"), "changed" if target.is_on_a_volume else "base")


@pytest.mark.parametrize("change", [lambda path: write_at(path, 2 * MiB, 1), lambda path: os.truncate(path, 9 * MiB)],
                         ids=["write", "growth"])
def test_a_target_that_has_changed_is_refused(image, target, change):
    receive(target.path, send(f"{image}@a"))
    change(target.path)
    target.refuses(send(f"{image}@c", "a"), "has changed since")
    if target.is_on_a_volume:
        wait_until(lambda: atsfs("snapshot", "rollback", f"{target.path}@a", check=False).returncode == 0, "a rollback")
    receive(target.path, send(f"{image}@c", "a" if target.is_on_a_volume else None))
    assert target.path.read_bytes() == image.read_bytes()


def test_a_target_in_use_is_refused(image, target):
    receive(target.path, send(f"{image}@a"))
    with opened(target.path) as descriptor:
        target.refuses(send(f"{image}@b", "a"), "is being written")
        set_lock(descriptor, fcntl.F_RDLCK, QEMU_WRITES)
        target.refuses(send(f"{image}@b"), "is being written")


def test_changes_go_back_to_where_their_base_was_taken(image, there):
    copy = there / "copy"
    receive(copy, send(f"{image}@c"))
    write_at(copy, 5, 5, "elsewhere")
    receive(image, send(take(copy, "d"), "c"))
    assert image.read_bytes() == copy.read_bytes() and names(image) == list("abcd")


def test_a_receive_that_is_killed_in_mid_stream_leaves_nothing(image, target):
    for name in "ab":
        stream, before = send(f"{image}@{name}"), target.state()
        with subprocess.Popen([program("atsfs"), "receive", "--force", target.path], stdin=subprocess.PIPE) as process:
            process.stdin.write(stream[:-1])  # more than a pipe holds
            process.stdin.flush()
            process.kill()
        assert target.state() == before
        wait_until(lambda: try_receive(target.path, stream)[0] == 0, "the killed one's locks to end")


def test_a_plain_file_that_is_half_changed_has_another_name_and_is_finished(image, tmp_path):
    copy, stream = tmp_path / "copy", send(f"{image}@c", "a")
    receive(copy, send(f"{image}@a"))
    killed = subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", "inject=pwrite64:signal=KILL",
                             program("atsfs"), "receive", "--force", copy], input=stream)
    assert killed.returncode == -signal.SIGKILL
    assert sorted(os.listdir(tmp_path)) == ["copy.receiving", "copy.receiving-stream"]
    receive(copy, stream)
    assert os.listdir(tmp_path) == ["copy"] and copy.read_bytes() == image.read_bytes()


def test_a_send_whose_snapshot_is_deleted_fails_and_so_does_its_stream(here, target):
    image = here / "disk"
    image.write_bytes(pattern("disk", MiB) * 40)
    with subprocess.Popen(send_command(take(image, "a")), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as sender:
        start = sender.stdout.read(MiB)
        atsfs("snapshot", "delete", f"{image}@a")
        stream = start + sender.stdout.read()
        assert sender.wait() == 1 and b"Stale" in sender.stderr.read()
    target.refuses(stream, "cut off")
