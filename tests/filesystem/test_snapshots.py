"""`atsfs snapshot create`, `delete` and `rollback` on real daemons. A rollback shows what a snapshot holds."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from mounted import MiB, as_nobody, fails_with, fallocate, free_bytes, opened, pattern
from processes import program, wait_until

REQUEST = "trusted.atsfs.request"


def snapshot(lab, *arguments):
    return lab.atsfs("snapshot", *arguments).stdout


def refusal(lab, *arguments):
    result = lab.atsfs("snapshot", *arguments, check=False)
    assert result.returncode == 1, result
    return result.stderr


def holder_of(lab, path):
    (file,) = (file for file in lab.json("ls")["files"] if str(path).endswith("/mnt" + file["path"]))
    return file["holder"]


def settle(lab, *paths):
    """A lease is released after close() has returned."""
    for path in paths:
        wait_until(lambda: holder_of(lab, path) is None, f"the release of {path}", 120)


def content_at(lab, path, name):
    settle(lab, path)
    snapshot(lab, "rollback", f"{path}@{name}")
    return path.read_bytes()


def has(lab, path, name):
    """It deletes the snapshot to find out."""
    return lab.atsfs("snapshot", "delete", f"{path}@{name}", check=False).returncode == 0


def begin(*arguments):
    return subprocess.Popen([program("atsfs"), "snapshot", *map(str, arguments)], stdout=subprocess.DEVNULL)


def wait_for_request(path):
    wait_until(lambda: REQUEST in os.listxattr(path), "the request", 120)


def test_a_rollback_brings_back_content_and_size_and_keeps_later_snapshots(pair, here, there):
    versions = {"long": pattern("long", 3 * MiB + 5), "short": pattern("short", 1000), "empty": b""}
    for name, content in versions.items():
        (here / "disk").write_bytes(content)  # which truncates
        snapshot(pair, "create", f"{there}/disk@{name}")
    with opened(here / "disk") as disk:
        fallocate(disk, 0, 0, 5 * MiB)
    (here / "disk").rename(here / "renamed")
    for name in ("short", "long", "empty", "long"):
        assert content_at(pair, there / "renamed", name) == versions[name]
        assert (here / "renamed").read_bytes() == versions[name]


@pytest.mark.parametrize("side", ["here", "there"])
def test_a_snapshot_holds_what_an_open_file_was_acknowledged(pair, cast, here, there, side):
    directory = here if side == "here" else there
    writer = cast.holder(here / "disk").do("os.write(f, b'a' * 5000)")
    snapshot(pair, "create", f"{directory}/disk@one")
    writer.do("os.pwrite(f, b'b' * 5000, 2500)")
    snapshot(pair, "create", f"{directory}/disk@two")
    snapshot(pair, "create", f"{directory}/disk@three")
    writer.do("os.pwrite(f, b'c' * 9000, 0)")
    assert "already" in refusal(pair, "create", f"{directory}/disk@one")
    snapshot(pair, "delete", f"{directory}/disk@three")
    assert "no snapshot 'three'" in refusal(pair, "delete", f"{directory}/disk@three")
    assert "in use" in refusal(pair, "rollback", f"{directory}/disk@one")
    assert os.listxattr(here / "disk") == []
    assert writer.ask("os.pread(f, 9999, 0)") == b"c" * 9000
    writer.do("os.close(f)")
    assert content_at(pair, directory / "disk", "one") == b"a" * 5000
    assert content_at(pair, directory / "disk", "two") == b"a" * 2500 + b"b" * 5000


def test_a_snapshot_changes_no_time(pair, here, there):
    (here / "disk").write_bytes(b"x")
    settle(pair, here / "disk")
    before = os.stat(there / "disk")
    snapshot(pair, "create", f"{there}/disk@s")
    after = os.stat(there / "disk")
    assert (after.st_mtime_ns, after.st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)


def test_bad_input_gets_a_reason_and_changes_nothing(pair, here, there, tmp_path):
    for path in (here / "a", here / "b", tmp_path / "plain"):
        path.write_bytes(b"x")
    (here / "void").mkdir()
    for reason, *arguments in [
        ("IMAGE@NAME", "create", f"{here}/a"),
        ("letters", "create", f"{here}/a@"),
        ("letters", "create", f"{here}/a@s s"),
        ("at most 63", "create", f"{here}/a@{'s' * 64}"),
        ("one name", "create", f"{here}/a@s", f"{here}/b@t"),
        ("No such file", "create", f"{here}/a@s", f"{here}/c@s"),
        ("two mounts", "create", f"{here}/a@s", f"{there}/b@s"),
        ("add -r", "create", f"{here}@s"),
        ("no files", "create", "-r", f"{here}/void@s"),
        ("with -r", "create", *[f"{here}/a@s"] * 33),
        ("atsfs", "create", f"{tmp_path}/plain@s"),
        ("no snapshot 's'", "rollback", f"{here}/a@s"),
        ("has a snapshot 's'", "delete", "-r", f"{here}@s"),
    ]:
        assert reason in refusal(pair, *arguments), arguments
    assert "Deleted 0 snapshots" in snapshot(pair, "delete", "-r", "--all", here)


def test_a_snapshot_is_not_taken_for_its_image(pair, here):
    (here / "disk").write_bytes(bytes(512))
    snapshot(pair, "create", f"{here}/disk@s")
    for verb, name in [("create", "t"), ("delete", "s"), ("rollback", "s")]:
        assert "is a snapshot" in refusal(pair, verb, f"{here}/disk@s@{name}")
    assert "is a snapshot" in refusal(pair, "delete", "--all", f"{here}/disk@s")
    assert "is a snapshot" in pair.atsfs("resize", f"{here}/disk@s", "1M", check=False).stderr
    assert (here / "disk").stat().st_size == 512 and has(pair, here / "disk", "s")


def test_a_directory_of_many_files_is_one_group_or_none(pair, cast, here, there):
    (here / "below").mkdir()
    names = [f"{number}" for number in range(36)] + ["below/deep"]
    for name in names:
        (here / name).write_text(name)
    writer = cast.holder(here / "held").do("os.write(f, b'before')")
    snapshot(pair, "create", f"{there}/below/deep@s")
    assert "deep: there is a snapshot 's' already" in refusal(pair, "create", "-r", f"{there}@s")
    assert "Deleted 1 snapshot " in snapshot(pair, "delete", "-r", f"{there}@s")

    rival = cast.holder(there / "rival").do("os.write(f, b'x')")
    said = refusal(pair, "create", "-r", f"{there}@s")
    assert "h0 holds " in said and "h1 holds rival" in said
    rival.do("os.close(f)")
    settle(pair, there / "rival")

    snapshot(pair, "create", "-r", f"{there}@s")
    writer.do("os.pwrite(f, b'after!', 0); os.close(f)")
    (here / "below/deep").write_text("changed")
    assert content_at(pair, here / "held", "s") == b"before"
    assert content_at(pair, here / "below/deep", "s") == b"below/deep"
    assert f"Deleted {len(names) + 2} snapshots" in snapshot(pair, "delete", "-r", f"{there}@s")


def test_a_snapshot_of_a_whole_volume_lets_the_hook_replace_and_drop_a_domains_xml(make_lab):
    lab = make_lab(hosts=1)
    mount = lab.hosts[0].mount
    kept, tenants = mount / ".domains/h0/web.xml", mount / "acme/.domains/disk"
    for path in (kept, tenants):
        path.parent.mkdir(parents=True)
        path.write_text("old")
    snapshot(lab, "create", "-r", f"{mount}@s")
    kept.with_suffix(".draft").write_text("new")
    kept.with_suffix(".draft").rename(kept)
    kept.unlink()
    assert has(lab, tenants, "s")


def test_no_slip_of_the_hand_destroys_a_snapshot(pair, here, there):
    (here / "disk").write_bytes(b"precious")
    (here / "other").write_bytes(b"other")
    for name in ("one", "two"):
        snapshot(pair, "create", f"{here}/disk@{name}")
    settle(pair, here / "disk", here / "other")
    for directory in (here, there):
        with fails_with(errno.EPERM):
            os.unlink(directory / "disk")
        with fails_with(errno.EPERM):
            os.rename(directory / "other", directory / "disk")
        result = pair.atsfs("cp", "--force", directory / "other", directory / "disk", check=False)
        assert result.returncode == 1
    assert sorted(os.listdir(here)) == ["disk", "other"]
    assert "this file has snapshots" in pair.hosts[0].log_text()
    shutil.copyfile(here / "other", here / "disk")
    assert content_at(pair, here / "disk", "one") == b"precious"
    assert "Deleted 2 snapshots" in snapshot(pair, "delete", "--all", there / "disk")
    os.unlink(there / "disk")


def test_only_root_and_the_daemons_owner_may_ask(pair, here):
    (here / "disk").write_bytes(b"x")
    (here / "disk").chmod(0o666)
    copy = Path(shutil.copy(program("atsfs"), pair.directory))
    assert "only root" in as_nobody(copy, "snapshot", "create", f"{here}/disk@s").stderr
    assert not has(pair, here / "disk", "s")


def test_a_handle_from_before_a_rollback_writes_no_more(pair, cast, here, there):
    (here / "disk").write_bytes(b"first")
    snapshot(pair, "create", f"{here}/disk@s")
    old = cast.holder(here / "disk").do("os.pwrite(f, b'later', 0)")
    pair.atsfs("handoff", here / "disk", "--to", "h1")
    assert "in use" in refusal(pair, "rollback", f"{here}/disk@s")
    assert content_at(pair, there / "disk", "s") == b"first"
    assert isinstance(old.ask("os.pwrite(f, b'stale', 0)"), str)
    assert (there / "disk").read_bytes() == b"first"


@pytest.mark.parametrize("fault", ["asker restarts", "asker is fenced", "holder restarts", "holder dies"])
def test_a_command_outlasts(cast, fault):
    lab = cast.lab(hosts=2, size="2G", grace="120s")
    holder, asker = lab.hosts
    writer = cast.holder(holder.mount / "disk").do("os.write(f, b'before')")
    holder.pause()
    command = begin("create", f"{asker.mount}/disk@s")
    cast.callback(command.kill)
    wait_for_request(asker.mount / "disk")
    if fault == "asker restarts":
        asker.kill_daemon().start()
    elif fault == "asker is fenced":
        lab.atsfs("evict", lab.url, asker.name)
        asker.wait_for_rejoin(seconds=120)
    elif fault == "holder restarts":
        holder.kill_daemon().start()
    else:
        holder.kill()
        lab.atsfs("evict", asker.mount, holder.name)
    holder.resume()
    assert command.wait(120) == 0
    writer.process.kill()
    settle(lab, asker.mount / "disk")
    (asker.mount / "disk").write_bytes(b"after")
    assert content_at(lab, asker.mount / "disk", "s") == b"before"


def test_the_last_two_percent_are_kept_for_writes(make_lab):
    lab = make_lab(hosts=1, size="1G")
    mount = lab.hosts[0].mount
    capacity = free_bytes(mount)
    (mount / "disk").write_bytes(pattern("disk", 2 * MiB))
    snapshot(lab, "create", f"{mount}/disk@old")
    with opened(mount / "filler") as filler:
        with fails_with(errno.ENOSPC):
            fallocate(filler, 0, 0, capacity * 99 // 100)
        size = 0
        with fails_with(errno.ENOSPC):
            while True:
                fallocate(filler, 0, size, MiB)
                size += MiB
        assert 0.96 * capacity < size < 0.98 * capacity
        fallocate(filler, 0, 0, size)  # which it has
        os.pwrite(filler, b"x", size)
        assert "last 2%" in refusal(lab, "create", f"{mount}/disk@new")
        with opened(mount / "disk") as disk:
            os.pwrite(disk, b"overwritten", 0)
        with fails_with(errno.ENOSPC):
            while True:
                size += MiB
                os.pwrite(filler, b"x", size)
    assert content_at(lab, mount / "disk", "old") == pattern("disk", 2 * MiB)
    snapshot(lab, "delete", f"{mount}/disk@old")
    os.unlink(mount / "filler")
    wait_until(lambda: free_bytes(mount) > capacity / 2, "the space to be free", 120)
    snapshot(lab, "create", f"{mount}/disk@new")
