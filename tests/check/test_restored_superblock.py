"""A superblock that comes from a backup."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from processes import program

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

TIMED = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun", "--skip-qualify"]


def atsfs(*arguments):
    return subprocess.run([program("atsfs"), *arguments], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=300)


@contextlib.contextmanager
def stranger_on(url):
    stranger = Initiator(url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    yield stranger
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()


def restore_after_a_change(lab, loses_the_copy=True):
    with stranger_on(lab.url) as stranger:
        backup = stranger.read(0)
    lab.atsfs("upgrade", lab.hosts[0].mount if lab.hosts else lab.url, "--stale-window", "1h")
    with stranger_on(lab.url) as stranger:
        if loses_the_copy:
            stranger.write(2048, bytes(512), fua=True)
        stranger.write(0, backup, fua=True)


def test_a_restored_superblock_keeps_the_later_deadlines(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    restore_after_a_change(lab)
    lab.atsfs("check", lab.url, "--repair", "--yes")
    with stranger_on(lab.url) as stranger:
        assert (3600 * 10**9).to_bytes(8, "little") in stranger.read(0)
    assert lab.json("status", lab.url)["volume"]["stale_window_seconds"] == 3600


@pytest.mark.parametrize("loses_the_copy", [False, True])
def test_nobody_goes_by_it_until_it_is_repaired(make_lab, loses_the_copy):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    restore_after_a_change(lab, loses_the_copy)
    for command in (["upgrade"], ["upgrade", "--stale-window", "2m"], ["check"]):  # the first mounts
        refused = lab.atsfs(*command, lab.url, check=False)
        assert refused.returncode != 0 and "older than the volume's settings" in refused.stdout + refused.stderr
    lab.atsfs("check", lab.url, "--repair", "--yes")
    lab.atsfs("check", lab.url)
    assert lab.json("status", lab.add_host().mount)["volume"]["stale_window_seconds"] == 3600


def test_nor_does_a_host_that_is_mounted(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    with stranger_on(lab.url) as stranger:
        backup = stranger.read(0)
    lab.atsfs("upgrade", lab.url, "--grace", "15s", "--stale-window", "1h")
    host = lab.add_host()
    with stranger_on(lab.url) as stranger:
        stranger.write(0, backup, fua=True)
    lab.atsfs("grow", host.mount, check=False)  # which reads it at once
    (host.mount / "image").write_text("data")  # the old grace has another pace, which would fence it
    assert "grace has changed" not in host.log_text()


def read_sector(lab, sector):
    with stranger_on(lab.url) as stranger:
        return stranger.read(sector)


def write_sector(lab, sector, data):
    with stranger_on(lab.url) as stranger:
        stranger.write(sector, data, fua=True)


def stale_window(lab):
    return lab.json("status", lab.url)["volume"]["stale_window_seconds"]


def test_the_note_is_not_taken_for_a_damaged_root_page(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="30s")
    backup = read_sector(lab, 0)
    lab.atsfs("upgrade", lab.url, "--stale-window", "1h")
    said = lab.atsfs("check", lab.url)
    assert "warning" not in said.stdout + said.stderr
    lab.atsfs("check", lab.url, "--repair", "--yes")
    write_sector(lab, 0, backup)
    assert stale_window(lab) == 3600


def test_a_change_after_a_harmless_restore_keeps_nobody_out(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="120s")
    backup = read_sector(lab, 0)
    for window in ("1h", "120s") * 2:
        lab.atsfs("upgrade", lab.url, "--stale-window", window)
    write_sector(lab, 0, backup)
    lab.atsfs("upgrade", lab.add_host().mount, "--stale-window", "5m")
    lab.add_host()
    assert stale_window(lab) == 300


def test_a_grow_does_not_hide_a_restore(make_lab):
    lab = make_lab(hosts=1, size="1G", stale_window="30s", format_options=["--max-size", "8G"])
    restore_after_a_change(lab, loses_the_copy=False)
    lab.san.grow("2G")
    assert "older than the volume's settings" in lab.atsfs("grow", lab.hosts[0].mount, check=False).stderr
    assert stale_window(lab) == 3600


def test_a_stale_note_does_not_outrank_a_sound_copy(make_lab):
    lab = make_lab(hosts=0, size="1G")
    place = lab.json("inspect", lab.url, "root", "/")["records"][0]["sector"]
    lab.atsfs("upgrade", lab.url, "--stale-window", "30s")
    note = read_sector(lab, place)
    lab.atsfs("upgrade", lab.url, "--stale-window", "1h")
    assert read_sector(lab, place) != note
    write_sector(lab, place, note)  # as an older program leaves it
    write_sector(lab, 0, bytes(512))
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert stale_window(lab) == 3600


def test_a_restored_copy_keeps_the_later_deadlines_although_sector_0_is_damaged(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="30s")
    backup = read_sector(lab, 2048)
    lab.atsfs("upgrade", lab.url, "--stale-window", "1h")
    write_sector(lab, 2048, backup)
    write_sector(lab, 0, bytes(512))
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert stale_window(lab) == 3600
