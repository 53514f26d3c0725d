"""What a repair or a format still gets wrong. README.md's "Known issues" has each."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from known_issues import expect, known_issue
from processes import ROOT, program
from san import San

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


@known_issue("nothing on the LUN shows that a superblock is an old one")
def test_a_restored_superblock_keeps_the_later_deadlines(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    with stranger_on(lab.url) as stranger:
        backup = stranger.read(0)
    lab.atsfs("upgrade", lab.url, "--stale-window", "1h")
    with stranger_on(lab.url) as stranger:
        stranger.write(2048, bytes(512), fua=True)
        stranger.write(0, backup, fua=True)
    lab.atsfs("check", lab.url, "--repair", "--yes")
    expect(lab.json("status", lab.url)["volume"]["stale_window_seconds"] == 3600, "the old window is back")


@known_issue("the journal that would tell has been written over")
def test_a_file_whose_growth_was_skipped_is_set_aside(make_lab):
    """As a takeover by 0.2 leaves it: the lease damaged, and the root page without the new size."""
    lab = make_lab(hosts=1, size="1G", format_options=["--max-hosts", "1"])
    host = lab.hosts[0]
    (host.mount / "log").write_bytes(b"first")
    host.stop()
    sectors = [record["sector"] for record in lab.json("inspect", lab.url, "root", "/log")["records"]]
    lease = lab.json("inspect", lab.url, "lease", "/log")["records"][0]["sector"]
    with stranger_on(lab.url) as stranger:
        roots = {sector: stranger.read(sector, 8) for sector in sectors}
    host.start()
    with open(host.mount / "log", "ab", buffering=0) as log:
        log.write(b" and second")
        os.fsync(log.fileno())
    host.restart()
    (host.mount / "other").write_bytes(b"a later life's journal")
    host.stop()
    with stranger_on(lab.url) as stranger:
        for sector, page in {**roots, lease: bytes(512)}.items():
            stranger.write(sector, page, fua=True)
    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    log = host.mount / "log"
    expect(not log.exists() or log.read_bytes() == b"first and second", "it has lost its end and kept its name")


@known_issue("with no reservation, nothing stops a write that is on its way")
def test_a_stalled_format_spares_a_volume_with_timed_fencing(tmp_path):
    with San(tmp_path, size="1G") as san:
        stall = san.fault("stall", op="write_same", count=1)
        with subprocess.Popen([program("atsfs"), "format", san.url, *TIMED], stdin=subprocess.DEVNULL) as slow:
            san.wait_until_held()
            quick = atsfs("format", san.url, *TIMED)
            san.clear(stall)
        expect(quick.returncode != 0 or slow.returncode != 0, "it has replaced the other's volume")


@known_issue("its few records lie between the sectors that are looked at")
def test_a_wiped_volume_of_two_files_and_odd_journals_is_not_formatted(tmp_path):
    with San(tmp_path, size="1G") as san:
        shape = ["--max-files", "2", "--max-hosts", "4", "--journal-size", "20M", "--max-size", "1G"]
        assert atsfs("format", san.url, *TIMED, *shape).returncode == 0
        with stranger_on(san.url) as stranger:
            for sector in range(0, 4096, 8):
                stranger.write(sector, bytes(4096), fua=True)
        expect(atsfs("format", san.url, *TIMED).returncode != 0, "it was destroyed with no --force")


@known_issue("with no lease, old copies of the root page pass for a sign that the dead host holds the file")
def test_a_replay_leaves_a_released_map_alone_though_both_copies_of_its_root_are_old():
    done = subprocess.run([ROOT / "build/tests/atsfs_check_scene_test", "--gtest_also_run_disabled_tests",
                           "--gtest_filter=DamagedTakeover.*RootHasTwo"], capture_output=True, text=True)
    expect("the replay wrote the map" not in done.stdout, "a peer may have held the file")
    assert "[  PASSED  ] 1 test." in done.stdout


@known_issue("they read no leaf page, and the daemon does not say what it has met")
def test_ls_and_status_tell_of_a_lost_leaf(make_lab):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    with open(host.mount / "image", "wb") as image:
        os.pwrite(image.fileno(), b"data", 300 << 20)
    host.stop()
    sectors = [record["sector"] for record in lab.json("inspect", lab.url, "leaf", "/image", 300)["records"]]
    with stranger_on(lab.url) as stranger:
        pages = {sector: stranger.read(sector, 8) for sector in sectors}
        for sector in sectors:
            stranger.write(sector, bytes(4096), fua=True)
    with open(host.start().mount / "image", "rb") as image, pytest.raises(OSError):
        os.pread(image.fileno(), 4, 300 << 20)
    codes = [lab.atsfs(command, host.mount, check=False).returncode for command in ("ls", "status")]
    with stranger_on(lab.url) as stranger:
        for sector, page in pages.items():
            stranger.write(sector, page, fua=True)
    expect(0 not in codes, "they say that all is well")
