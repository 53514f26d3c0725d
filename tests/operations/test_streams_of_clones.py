"""A clone is sent as its changes from its origin, and received as a clone of that origin's copy."""

import json
import os
import random
import signal
import subprocess

import pytest
from backups import atsfs, names, receive, send, take, try_receive, write_at
from mounted import KEEP_SIZE, PUNCH_HOLE, KiB, MiB, fallocate, opened, pattern
from processes import program, wait_until

PAGE = 4 * KiB


@pytest.fixture
def origin(here):
    """A snapshot with a hole and a ragged end, whose image has changed since."""
    template = here / "template"
    template.write_bytes(pattern("template", 3 * MiB))
    write_at(template, 5 * MiB, MiB + 17)
    ready = take(template, "ready")
    write_at(template, 0, 2 * MiB, "later")
    return ready


@pytest.fixture(params=["volume", "plain"])
def copy_of_template(request, there, tmp_path, origin):
    site = (there if request.param == "volume" else tmp_path) / "site"
    site.mkdir()
    receive(site / "template", send(origin))
    return site / "template"


def clone_of(origin, name="clone"):
    atsfs("clone", origin, origin.with_name(name))
    return origin.with_name(name)


def receive_clone(image, stream, template):
    code, said = try_receive(image, stream, "--origin", template)
    assert code == 0, said


def change_at_random(image, dice):
    with opened(image) as descriptor:
        for _ in range(5):
            offset, length = dice.randrange(7 * MiB), dice.choice([1, PAGE, 200 * KiB, 2 * MiB])
            match dice.randrange(5):
                case 0:
                    fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, offset, length)
                case 1:
                    os.pwrite(descriptor, bytes(length), offset)
                case 2:
                    os.ftruncate(descriptor, offset)
                case _:
                    os.pwrite(descriptor, dice.randbytes(length), offset)


def test_clones_that_grow_and_shrink_come_back_whole_and_take_later_streams(origin, copy_of_template):
    before = copy_of_template.read_bytes()
    for number in range(8):
        clone, dice = clone_of(origin, f"clone-{number}"), random.Random(number)
        copy = copy_of_template.with_name(clone.name)
        for name in ("older", "first"):
            change_at_random(clone, dice)
            first = take(clone, name)
        if number % 2:
            atsfs("snapshot", "delete", f"{clone}@older")
        change_at_random(clone, dice)
        second = take(clone, "second")
        receive_clone(copy, send(first, origin), copy_of_template)
        assert copy.read_bytes() == first.read_bytes()
        receive(copy, send(second, "first"))
        assert copy.read_bytes() == second.read_bytes()
    assert copy_of_template.read_bytes() == before


def test_a_stream_and_its_copy_hold_only_the_changes(origin, there):
    template, copy = there / "copy-of-template", there / "copy"
    receive(template, send(origin))
    clone = clone_of(origin)
    write_at(clone, MiB + PAGE, 2 * PAGE)
    night = take(clone, "night")
    changes = json.loads(atsfs("diff", origin, night, "--json").stdout)
    assert changes == [{"offset": MiB + PAGE, "length": 2 * PAGE, "zero": False}]
    stream = send(night, origin)
    assert len(stream) < 3 * PAGE
    receive_clone(copy, stream, template)
    assert str(copy) in atsfs("children", f"{template}@ready").stdout
    assert names(copy) == ["night"]
    atsfs("snapshot", "delete", "--all", template)
    template.unlink()
    assert copy.read_bytes() == night.read_bytes()


def test_a_clones_stream_changes_no_file_and_needs_the_right_origin(origin, copy_of_template):
    clone, site = clone_of(origin), copy_of_template.parent
    write_at(clone, 0, PAGE)
    stream = send(take(clone, "night"), origin)
    receive(site / "other", send(take(origin.with_name("template"), "other")))
    before = {path.name: path.read_bytes() for path in site.iterdir()}
    for image, its_stream, options, reason in [
        (copy_of_template, stream, [], "give --origin"),
        (site / "new", stream, [], "give --origin"),
        (site / "other", stream, ["--origin", copy_of_template], "makes a new image"),
        (site / "new", stream, ["--origin", site / "other"], "the stream's base is a snapshot 'ready'"),
        (site / "new", stream, ["--origin", site / "absent"], "absent"),
        (site / "new", stream[:-1], ["--origin", copy_of_template], "cut off"),
        (site / "new", send(origin), ["--origin", copy_of_template], "leave out --origin"),
    ]:
        code, said = try_receive(image, its_stream, *options)
        assert code == 1 and reason in said, said
        assert {path.name: path.read_bytes() for path in site.iterdir()} == before


def test_only_the_origin_is_a_base_and_only_until_a_flattening(origin):
    clone = clone_of(origin)
    night, other = take(clone, "night"), take(origin.with_name("template"), "other")
    assert "not the origin" in atsfs("send", "-i", other, night, check=False).stderr
    assert "not the origin" in atsfs("diff", night, origin, check=False).stderr
    atsfs("flatten", clone)
    assert "not the origin" in atsfs("send", "-i", origin, night, check=False).stderr


@pytest.mark.parametrize("end", ["restart", "kill"])
def test_a_clone_that_is_half_received_outlasts_a_restart_and_leaves_nothing_if_killed(make_lab, end):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    template, copy = host.mount / "template", host.mount / "copy"
    template.write_bytes(pattern("template", 8 * MiB))
    ready = take(template, "ready")
    clone = clone_of(ready)
    write_at(clone, PAGE, 6 * MiB)
    night = take(clone, "night")
    stream = send(night, ready)
    command = [program("atsfs"), "receive", "--origin", template, copy]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as receiver:
        receiver.stdin.write(stream[:-100])  # more than a pipe holds, so the clone has been made
        receiver.stdin.flush()
        if end == "restart":
            host.kill_daemon(signal.SIGUSR2)
            host.start()
            receiver.stdin.write(stream[-100:])
        else:
            receiver.kill()
    if end == "restart":
        assert receiver.returncode == 0
        assert copy.read_bytes() == night.read_bytes()
    else:
        assert not copy.exists()
        for image in (clone, template):
            atsfs("snapshot", "delete", "--all", image)
            image.unlink()
        wait_until(lambda: host.counters()["volume_used_bytes"] == 0, "all space is back")
    lab.check()
