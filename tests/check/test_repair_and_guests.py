"""What a repair does to a handoff that was under way, and to an export."""

import os
import subprocess

import pytest
from test_after_a_repair import repair
from test_repair_evidence import overwrite

from mounted import MiB, doomed, opened


def test_a_dead_successor_does_not_come_to_life(make_lab):
    lab = make_lab(hosts=2, size="1G", stale_window="3s", format_options=["--max-hosts", "2", "--max-files", "64"])
    source, target = lab.hosts
    for _ in range(2):
        target.stop()
        target.start()
    with doomed(source.mount / "image") as file:
        os.pwrite(file, b"data", 500 * MiB)
        os.fsync(file)
        lab.atsfs("handoff", target.mount / "image", "--here", "--name-only")
        source.kill()
        target.kill()
    overwrite(lab, 0, bytes(MiB))
    assert "write a new lease" in repair(lab).stdout
    source.start()
    for _ in range(5):
        target.start()
        assert not lab.json("ls")["files"][0].get("successor")
        target.stop()
    with opened(source.mount / "image") as file:
        assert os.pread(file, 4, 500 * MiB) == b"data"
    lab.check()


def head(path):
    return subprocess.run(["head", "-c", "4", path], capture_output=True, timeout=60).stdout


def test_an_export_is_closed_while_its_image_is_set_aside_with_no_directory(make_lab, tmp_path):
    lab = make_lab(hosts=1, size="1G", stale_window="3s", format_options=["--max-files", "16"])
    host = lab.hosts[0]
    with opened(host.mount / "image") as file:
        os.pwrite(file, b"head", 0)
        os.pwrite(file, bytes(MiB), 300 * MiB)
    lab.atsfs("export", host.mount / "image", "--file", tmp_path / "old")
    with pytest.raises(OSError):
        for number in range(16):
            (host.mount / str(number)).touch()
    host.stop()
    for record in lab.json("inspect", lab.url, "leaf", "/image", 300)["records"]:
        overwrite(lab, record["sector"], bytes(4096))
    repair(lab)
    (aside,) = host.start().mount.glob("lost+found-*")
    assert head(tmp_path / "old") == b"" and "has set the image aside" in host.log_tail()
    lab.atsfs("export", aside, "--file", tmp_path / "new")
    assert head(tmp_path / "new") == b"head"
    aside.rename(host.mount / "image")
    assert head(tmp_path / "old") == b"head"
