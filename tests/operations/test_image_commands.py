"""What `atsfs cp`, `receive` and `resize` must refuse, or get right in odd company."""

import os
import subprocess

import pytest
from backups import atsfs, send, take, try_receive, write_at
from mounted import GiB, MiB, opened, run
from processes import program


def test_no_message_goes_into_an_image_when_the_outputs_are_closed(here):
    write_at(here / "image", 0, 8 * MiB)
    snapshot, tool = take(here / "image", "a"), program("atsfs")
    for name, command in ("copy", f"{tool} cp {snapshot}"), ("replica", f"{tool} send {snapshot} | {tool} receive"):
        run("sh", "-c", f"{command} --progress {here / name} >&- 2>&-")
        assert (here / name).read_bytes() == snapshot.read_bytes()
    assert run("sh", "-c", f"{tool} send {snapshot} >&-", check=False).returncode == 1


def test_an_empty_name_is_refused(here):
    write_at(here / "image", 0, 1)
    assert atsfs("cp", here / "image", "", check=False).returncode == 1
    assert try_receive("", send(take(here / "image", "a")))[0] == 1


@pytest.mark.parametrize("name", ["monday", "v1.2", "a.raw"])
def test_cp_does_not_convert_a_snapshot(here, name):
    write_at(here / "web.qcow2", 0, 1)
    snapshot = take(here / "web.qcow2", name)
    assert "does not convert" in atsfs("cp", snapshot, here / "web.raw", check=False).stderr
    atsfs("cp", snapshot, here / "copy.qcow2")


def test_cp_does_not_hide_a_snapshot(here):
    (here / "image").write_bytes(b"then")
    (here / "other").write_bytes(b"other")
    snapshot = take(here / "image", "a")
    assert "is a snapshot" in atsfs("cp", "--force", here / "other", snapshot, check=False).stderr
    assert snapshot.read_bytes() == b"then"


@pytest.mark.parametrize("kind", ["vpc -o subformat=fixed", "vpc", "vmdk", "vhdx", "vdi", "qed", "parallels"])
def test_resize_refuses_what_is_not_raw(here, kind):
    image = here / "image"
    run("qemu-img", "create", "-f", *kind.split(), image, "8M")
    size = image.stat().st_size
    assert "qemu-img resize" in atsfs("resize", image, "1G", check=False).stderr
    assert image.stat().st_size == size


@pytest.mark.parametrize("is_held", [False, True], ids=["idle", "held"])
def test_resizes_at_once_all_add_their_bytes(here, there, is_held):
    run("truncate", "-s", "1G", here / "image")
    with opened(here / "image") as descriptor:
        if is_held:
            os.pwrite(descriptor, b"x", 0)
        for _ in range(3):
            commands = [subprocess.Popen([program("atsfs"), "resize", place / "image", "+1G"])
                        for place in (here, there) * 2]
            assert [command.wait() for command in commands] == [0] * 4
    assert (here / "image").stat().st_size == 13 * GiB
