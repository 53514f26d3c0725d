"""The rest of a clone's life on real daemons: what the commands show, deleting its origin, and flattening."""

import json
import os

import pytest
from backups import atsfs, listed, receive, send, take, write_at
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, fallocate, opened, pattern
from processes import wait_until
from test_clones import clone, make_template

CONTENT = pattern("template", 5 * MiB + 700)


def info(path):
    return json.loads(atsfs("info", path, "--json").stdout)


def test_the_commands_follow_a_template_to_its_end(make_lab):
    lab = make_lab(hosts=2, size="2G")
    near, far = (host.mount for host in lab.hosts)
    snapshot = make_template(near, CONTENT)
    one, two = (clone(far / snapshot.name, far / name) for name in ("one", "two"))
    assert atsfs("children", snapshot).stdout.split() == [str(near / "one"), str(near / "two")]
    assert [row["path"] for row in lab.json("children", far / snapshot.name)] == [str(one), str(two)]
    assert lab.json("children", take(near / "template", "other")) == []
    assert [(row["clones"], row["frees"]) for row in listed(near / "template")] == [(2, 0), (0, 0)]
    assert "/one  (clone of /template@ready)" in atsfs("ls", near).stdout
    with pytest.raises(PermissionError):
        (near / "template").unlink()

    atsfs("snapshot", "delete", "--all", near / "template")
    assert "a deleted snapshot of /template" in atsfs("info", one).stdout
    number = info(near / "template")["number"]
    (near / "template").unlink()
    assert info(one)["origin"] == {"path": None, "snapshot": None, "number": number}
    assert lab.json("ls", near)["kept_origins"] == [{"number": number, "allocated_bytes": 6 * MiB}]
    assert lab.json("du", near)["directories"][0]["used_bytes"] == 6 * MiB
    assert lab.json("status", near)["space"]["being_freed_bytes"] == 0
    assert lab.json("check", near)["kept_origins"] == 1
    assert one.read_bytes() == CONTENT

    assert "100%" in atsfs("flatten", "--progress", near / "one").stderr
    assert info(one)["origin"] is None and "no clone" in atsfs("flatten", one).stdout
    assert two.read_bytes() == CONTENT
    two.unlink()
    wait_until(lambda: lab.json("check", near)["orphans"] == 0, "the template's end", 120)
    assert one.read_bytes() == CONTENT and lab.json("ls", near)["kept_origins"] == []


def test_copies_and_streams_of_a_clone_have_its_origins_data(here, there, tmp_path):
    disk = clone(make_template(here, CONTENT), here / "disk")
    write_at(disk, MiB + 100, 5000)
    first = take(disk, "first")
    with opened(disk) as descriptor:
        fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, 2 * MiB, MiB)
    write_at(disk, 4 * MiB, 4096)
    second = take(disk, "second")
    wanted = disk.read_bytes()
    for name in ("cloned", "flattened"):
        assert json.loads(atsfs("diff", first, second, "--json").stdout) == [
            {"offset": 2 * MiB, "length": MiB, "zero": True}, {"offset": 4 * MiB, "length": 4096, "zero": False}]
        for copy in (tmp_path / name, there / name):
            receive(copy, send(there / first.name))
            receive(copy, send(there / second.name, "first"))
            assert copy.read_bytes() == wanted
        atsfs("cp", there / "disk", there / f"{name}.copy")
        assert (there / f"{name}.copy").read_bytes() == wanted
        atsfs("flatten", there / "disk")


def test_a_clone_with_clones_is_not_flattened(here, there, tmp_path):
    middle = clone(make_template(here, CONTENT), here / "middle")
    last = clone(take(middle, "s"), here / "last")

    def refusal(path):
        result = atsfs("flatten", path, check=False)
        assert result.returncode == 1 and not info(middle)["flattening"]
        return result.stderr

    (tmp_path / "elsewhere").touch()
    assert all(map(refusal, [here, here / "missing", here / "middle@s", tmp_path / "elsewhere"]))
    assert "'s' has been cloned" in refusal(middle)
    atsfs("snapshot", "delete", f"{middle}@s")
    assert str(last) in refusal(middle)
    for path in (last, middle):
        atsfs("flatten", there / path.name)
        assert info(path)["origin"] is None and path.read_bytes() == CONTENT
    assert sorted(os.listdir(here)) == ["last", "middle", "template"]
