"""`atsfs move` of files that no VM has. tests/guests/test_moved_vms.py has libvirt's part."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from backup_site import Site, killed_at_each_step
from backups import atsfs, listed, names, take, write_at
from mounted import MiB, opened, run
from processes import program
from qemu_io import QemuIo


@pytest.fixture(scope="module")
def new_volume(make_shared_lab):
    lab = make_shared_lab(hosts=1)
    yield lab.hosts[0].mount
    lab.stop_hosts()
    lab.check()


@pytest.fixture
def new(new_volume):
    return Path(tempfile.mkdtemp(dir=new_volume))


def move(*arguments, code=0):
    done = atsfs("move", *arguments, "--json", check=False)
    assert done.returncode == code, done.stderr
    return json.loads(done.stdout) if done.stdout else done.stderr


def all_of(image):
    """What must be the same after a move."""
    status = image.stat()
    snapshots = [(row["name"], row["time"], Path(f"{image}@{row['name']}").read_bytes()) for row in listed(image)]
    return image.read_bytes(), snapshots, status.st_uid, status.st_mode, status.st_mtime_ns


def test_an_image_keeps_its_snapshots_limit_and_backup_chain(here, new, tmp_path):
    image = here / "web.raw"
    for night in ("monday", "tuesday"):
        write_at(image, 0, 3 * MiB, night)
        take(image, night)
    atsfs("snapshot", "rollback", f"{image}@monday")
    Site(here, tmp_path / "backups").run()
    write_at(image, 5 * MiB, 100)
    os.chown(image, 7, 7)
    atsfs("limit", image, "--iops", "500")
    before = all_of(image)
    move(image, new)
    assert all_of(new / "web.raw") == before and not os.listdir(here) and os.listdir(new) == ["web.raw"]
    assert "500 requests" in atsfs("limit", new / "web.raw").stdout
    site = Site(new, tmp_path / "backups")
    assert site.run()["sent_bytes"] < MiB and len({one["disk"] for one in site.list()}) == 1
    assert site.content_of(new / "web.raw") == before[0]


def test_it_says_that_a_file_has_moved_although_its_old_snapshot_is_in_use(here, new):
    write_at(image := here / "web.raw", 0, 3 * MiB)
    snapshot, before = take(image, "monday"), image.read_bytes()
    with QemuIo(snapshot, "raw", "on", "-r"):
        (left,) = move(image, new, code=1)["left"]
    assert "it has moved" in left["problem"] and (new / image.name).read_bytes() == before
    move(image, new)
    assert not os.listdir(here)


def test_a_directory_is_emptied_and_its_clones_stay_thin(here, new):
    (tenant := here / "acme").mkdir(0o750)
    (tenant / "empty").mkdir()
    (tenant / "note").touch()
    atsfs("quota", tenant, "10G")
    write_at(template := here / "template.raw", 0, 16 * MiB)
    atsfs("clone", take(template, "ready"), middle := here / "middle.raw")
    atsfs("protect", template)
    write_at(middle, 0, 4096)
    origin, clones = take(middle, "ready"), [tenant / f"{number}.raw" for number in range(3)]
    for clone in clones:
        atsfs("clone", origin, clone)
        write_at(clone, MiB, 4096, clone.name)
    files = [path.relative_to(here) for path in (template, middle, tenant / "note", *clones)]
    before = [all_of(here / file) for file in files]
    with opened(clones[0]) as writer:
        os.pwrite(writer, clones[0].read_bytes()[:1], 0)
        first = move(here, new, code=1)
    before[3] = all_of(clones[0])
    assert {Path(one["path"]) for one in first["left"]} == {template, middle, clones[0]}
    assert first["copied_bytes"] + move(here, new)["copied_bytes"] < 17 * MiB
    assert [all_of(new / file) for file in files] == before and not here.exists()
    assert sorted(os.listdir(new)) == ["acme", "middle.raw", "template.raw"] and (new / "acme/empty").is_dir()
    assert (new / "acme").stat().st_mode & 0o777 == 0o750 and "10 GiB" in atsfs("quota", new / "acme").stdout
    assert json.loads(atsfs("info", new / "template.raw", "--json").stdout)["protected"]


def test_what_cannot_be_moved_is_refused_before_anything_is_copied(here, new, tmp_path):
    image, base, overlay = here / "web.raw", here / "base.raw", here / "top.qcow2"
    for path in (image, base, new / "web.raw"):
        write_at(path, 0, MiB, str(path))
    run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", base, overlay)
    run("qemu-img", "create", "-q", "-f", "qcow2", "-o", f"data_file={here}/data.raw", here / "meta", "1M")
    theirs = (new / "web.raw").read_bytes()
    for arguments, reason in {(image, new): "exists", (base, new): "backing file", (overlay, new): "overlay",
                              (here / "meta", new): "data file", (here / "data.raw", new): "data file",
                              (image, here / "other"): "one volume", (image, tmp_path): "not on a mounted",
                              (here / "none", new): "no file", (image, new / "a/b"): "no directory",
                              (here, new / "web.raw"): "not a directory", (here, new, "--vm", "web"): "VM"}.items():
        assert reason in move(*arguments, code=1)
    assert os.listdir(new) == ["web.raw"] and (new / "web.raw").read_bytes() == theirs
    assert len(os.listdir(here)) == 5 and not names(image) and not names(base)


@pytest.mark.parametrize("is_written_meanwhile", [False, True])
def test_a_move_that_is_killed_at_any_step_is_finished_by_the_next(here, new, tmp_path, is_written_meanwhile):
    """An operator goes on with the old file for as long as that is there."""
    old, moved = here / "web.raw", new / "web.raw"
    command = [program("atsfs"), "move", old, moved]
    calls = "renameat2,unlink,fsetxattr" + ("" if is_written_meanwhile else ",wait4")
    for step, attempt in enumerate(killed_at_each_step(command, calls, tmp_path)):
        write_at(old, 0, MiB, step)
        take(old, "kept")
        write_at(old, 0, 4096, "since")
        content = old.read_bytes(), Path(f"{old}@kept").read_bytes()
        is_done = attempt().returncode == 0
        if is_written_meanwhile and (current := old if old.exists() else moved if not os.listdir(here) else None):
            write_at(current, 8192, 4096, "meanwhile")
            content = current.read_bytes(), content[1]
        if not is_done:
            subprocess.run(command, check=bool(os.listdir(here)), capture_output=True)
        assert (moved.read_bytes(), Path(f"{moved}@kept").read_bytes()) == content
        assert names(moved) == ["kept"] and not os.listdir(here) and os.listdir(new) == ["web.raw"]
        atsfs("snapshot", "delete", "--all", moved)
        moved.unlink()
    assert step > 8


def test_neither_file_is_lost_if_both_are_written_after_a_cut(here, new, tmp_path):
    old, moved = here / "web.raw", new / "web.raw"
    write_at(old, 0, MiB)
    run("strace", "-f", "-o", tmp_path / "trace", "-e", "inject=renameat2:signal=KILL:when=2",
        program("atsfs"), "move", old, moved, check=False)
    contents = [(write_at(path, 0, 4096, str(path)), path.read_bytes())[1] for path in (old, moved)]
    assert "both" in move(old, moved, code=1)["left"][0]["problem"]
    assert [old.read_bytes(), moved.read_bytes()] == contents
