"""`atsfs clone` on real daemons, and what programs then find in the clone."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from backups import atsfs, take
from mounted import (KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE, MiB, TiB, allocated, as_nobody, data_ranges, fallocate,
                     opened, pattern, run)
from processes import program, wait_until


def clone(snapshot, path):
    atsfs("clone", snapshot, path)
    return path


def refusal(*arguments):
    result = atsfs("clone", *arguments, check=False)
    assert result.returncode == 1, result
    return result.stderr


def make_template(directory, content=b"template"):
    (directory / "template").write_bytes(content)
    return take(directory / "template", "ready")


def change_at_random(descriptor, model, dice):
    offset = dice.randrange(4) * MiB + dice.choice([0, 0, 512, 4096, dice.randrange(MiB)])
    length = dice.choice([1, 512, 4096, 5000, MiB, 2 * MiB + 1])
    kind, data = dice.randrange(6), bytes(length)
    if kind == 0:
        os.ftruncate(descriptor, offset)
        model[:] = model[:offset].ljust(offset, b"\0")
        return
    if kind == 1:
        fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, offset, length)
        model[offset:offset + length] = bytes(len(model[offset:offset + length]))
        return
    model[:] = model.ljust(offset + length, b"\0")
    if kind == 2:
        fallocate(descriptor, 0, offset, length)
        return
    if kind == 3:
        fallocate(descriptor, ZERO_RANGE, offset, length)
    else:
        data = dice.randbytes(length)
        assert os.pwrite(descriptor, data, offset) == length
    model[offset:offset + length] = data


def test_a_family_of_clones_follows_its_model_on_both_hosts(here, there):
    dice = random.Random(1)
    models = {"template@ready": pattern("template", 3 * MiB + 700)}
    make_template(here, models["template@ready"])
    for number in range(8):
        side, parent = dice.choice([here, there]), dice.choice([name for name in models if "@" in name])
        path = clone(side / parent, side / str(number))
        model = models[path.name] = bytearray(models[parent])
        with opened(path) as descriptor:
            for step in range(12):
                change_at_random(descriptor, model, dice)
                assert os.pread(descriptor, 8 * MiB, 0) == model
                if step == 5:
                    models[take(path, "s").name] = bytes(model)
    for name, model in models.items():
        assert (here / name).read_bytes() == (there / name).read_bytes() == model, name


def test_programs_that_skip_holes_find_all_of_a_fresh_clone(here, there, tmp_path):
    with opened(here / "template") as template:
        for offset in (MiB, 4 * MiB):
            os.pwrite(template, pattern(offset, MiB), offset)
        os.ftruncate(template, 8 * MiB)
    content = take(here / "template", "ready").read_bytes()
    disk = clone(there / "template@ready", there / "disk")
    assert allocated(disk) == 2 * MiB
    for source in (disk, take(disk, "s")):
        with opened(source, os.O_RDONLY) as descriptor:
            assert data_ranges(descriptor) == [(MiB, 2 * MiB), (4 * MiB, 5 * MiB)]
        run("tar", "-cSf", tmp_path / "archive", "-C", there, source.name)
        run("tar", "-xf", tmp_path / "archive", "-C", tmp_path)
        run("qemu-img", "convert", "-f", "raw", source, tmp_path / "converted")
        run("cp", source, there / "copied")
        for copy in (tmp_path / source.name, tmp_path / "converted", there / "copied"):
            assert copy.read_bytes() == content, copy
            copy.unlink()
    with opened(disk) as descriptor:  # a hole over the origin's data
        assert os.copy_file_range(descriptor, descriptor, MiB, 0, 4 * MiB) == MiB
    assert disk.read_bytes() == content[:4 * MiB] + bytes(4 * MiB)


def test_a_qcow2_template_can_be_cloned(here, there):
    run("qemu-img", "create", "-f", "qcow2", here / "template", "1G")
    run("qemu-io", "-c", "write -P 1 0 2M", here / "template")
    disk = clone(take(here / "template", "ready"), here / "disk")
    run("qemu-io", "-c", "write -P 2 1M 2M", "-c", "write -P 3 900M 4k", disk)
    run("qemu-img", "check", there / "disk")
    run("qemu-io", "-r", "-c", "read -P 1 0 1M", "-c", "read -P 2 1M 2M", "-c", "read -P 3 900M 4k", there / "disk")


def test_a_huge_protected_template_gives_a_writable_clone(pair, here, there):
    with opened(here / "template") as template:
        os.pwrite(template, b"end", 8 * TiB - 3)
    (here / "template").chmod(0o440)
    take(here / "template", "ready")
    pair.wait_for_release(f"{here.name}/template", 120)
    atsfs("protect", here / "template")
    disk = there / os.fsdecode(b"not UTF-8 \xff")
    subprocess.run([program("atsfs"), "clone", there / "template@ready", disk], check=True, capture_output=True)
    assert disk.stat().st_mode & 0o777 == 0o640 and disk.stat().st_size == 8 * TiB
    with opened(disk) as descriptor:
        os.pwrite(descriptor, b"E", 8 * TiB - 3)
        assert os.pread(descriptor, 9, 8 * TiB - 4) == b"\0End"
    disk.unlink()


def test_bad_input_gets_a_reason_and_changes_nothing(pair, here, there, tmp_path):
    snapshot = make_template(here)
    for reason, *arguments in [
        ("IMAGE@NAME", here / "template", here / "new"),
        ("no snapshot 'other'", here / "template@other", here / "new"),
        ("No such file", here / "missing@ready", here / "new"),
        ("is a snapshot", f"{snapshot}@ready", here / "new"),
        ("exists", snapshot, here / "template"),
        ("exists", snapshot, snapshot),
        ("exists", snapshot, here),
        ("no directory", snapshot, here / "missing/new"),
        ("no directory", snapshot, ""),
        ("at most", snapshot, here / ("n" * 300)),
        ("atsfs cp", snapshot, tmp_path / "new"),
        ("atsfs cp", snapshot, there / "new"),
    ]:
        assert reason in refusal(*arguments), arguments
    copy = Path(shutil.copy(program("atsfs"), pair.directory))
    assert "only root" in as_nobody(copy, "clone", snapshot, here / "new").stderr
    assert os.listdir(here) == ["template"]


def test_a_quota_counts_only_what_a_clone_has_of_its_own(here):
    snapshot = make_template(here, pattern("template", 20 * MiB))
    (here / "tenant").mkdir()
    atsfs("quota", here / "tenant", "5M")
    for name in ("one", "two"):
        clone(snapshot, here / "tenant" / name)
    assert "quota of 5" in refusal(snapshot, here / "tenant/three")
    assert sorted(os.listdir(here / "tenant")) == ["one", "two"]


def test_of_many_who_want_one_name_only_one_succeeds(here, there):
    make_template(here)
    commands = [subprocess.Popen([program("atsfs"), "clone", side / "template@ready", side / "disk"])
                for side in [here, there] * 3]
    assert sorted(command.wait(120) for command in commands) == [0, 1, 1, 1, 1, 1]
    assert (here / "disk").read_bytes() == b"template"


@pytest.mark.parametrize("stage", ["asking the holder", "named"])
def test_the_command_outlasts_a_restart_of_its_daemon(cast, stage):
    lab = cast.lab(hosts=2, size="2G", grace="120s")
    holder, asker = lab.hosts
    cast.holder(holder.mount / "template").do("os.write(f, b'template')")
    take(holder.mount / "template", "ready")
    if stage == "named":  # the directory's time is written after the name
        inode = lab.json("inspect", lab.url, "inode", 0)["records"][0]["sector"]
        lab.san.fault("stall", host=asker.name, op="compare_and_write", sectors=f"{inode}+1")
    else:
        holder.pause()
    command = subprocess.Popen([program("atsfs"), "clone", asker.mount / "template@ready", asker.mount / "disk"])
    cast.callback(command.kill)
    if stage == "named":
        lab.san.wait_until_held()
    else:
        wait_until(lambda: os.listxattr(asker.mount / "template"), "the request", 120)
    asker.kill_daemon()
    lab.san.clear()
    asker.start()
    holder.resume()
    assert command.wait(120) == 0
    assert (holder.mount / "disk").read_bytes() == b"template"
