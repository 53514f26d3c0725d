"""Where no reservation tells, `format` goes by what the LUN holds."""

import subprocess
import time

import pytest
from test_restored_superblock import TIMED, atsfs, stranger_on

from processes import program
from san import San

MIDDLE = 1 << 20  # of 1 GiB, in sectors
MARK = 2040


def begin(*arguments):
    return subprocess.Popen([program("atsfs"), *arguments], stdin=subprocess.DEVNULL)


def test_a_stalled_format_spares_a_volume_with_timed_fencing(tmp_path):
    with San(tmp_path, size="1G") as san:
        stall = san.fault("stall", op="write_same", count=1)
        with begin("format", san.url, *TIMED) as slow:
            san.wait_until_held()
            quick = atsfs("format", san.url, *TIMED)
            san.clear(stall)
        assert "another format has begun" in quick.stderr and slow.returncode == 0


@pytest.mark.parametrize("has_a_rival, fencing", [(False, TIMED), (True, TIMED), (False, [])])
def test_a_forced_format_spares_a_host_that_mounts_as_it_sets_its_mark(make_lab, has_a_rival, fencing):
    lab = make_lab(hosts=0, size="1G", format_options=fencing)
    command = ["format", lab.url, *fencing, "--force", "--skip-qualify"]

    def stall_at_the_mark():
        stall = lab.san.fault("stall", op="compare_and_write", sectors=f"{MARK}+1", where="reply", count=1)
        process = begin(*command)
        lab.san.wait_until_held()
        return process, stall

    if has_a_rival:
        rival, stall = stall_at_the_mark()
        rival.kill()
        rival.wait()
        lab.san.clear(stall)
    slow, stall = stall_at_the_mark()
    host = lab.add_host()
    (host.mount / "image").write_text("data")
    lab.san.clear(stall)
    assert slow.wait() == 1
    assert "image" in lab.atsfs("ls", lab.url).stdout


def test_a_forced_qualify_leaves_alone_a_lun_that_is_being_formatted(tmp_path):
    with San(tmp_path, size="1G") as san:
        stall = san.fault("stall", op="write_same", count=1)
        with begin("format", san.url, *TIMED) as slow:
            san.wait_until_held()
            trial = atsfs("qualify", san.url, "--fencing", "timed", "--force")
            san.clear(stall)
        assert trial.returncode != 0 and "holds an atsfs volume" in trial.stdout + trial.stderr
        assert slow.returncode == 0


def format_beside_a_stalled_qualify(san, op, sector, *options):
    """Returns what the format said, and whether the middle of the LUN is as it was then."""
    stall = san.fault("stall", op=op, sectors=f"{sector}+1", count=1)
    with begin("qualify", san.url, "--fencing", "timed"):
        san.wait_until_held()
        quick = atsfs("format", san.url, *TIMED, *options)
        with stranger_on(san.url) as stranger:
            before = stranger.read(MIDDLE - 8, 16)
        san.clear(stall)
    with stranger_on(san.url) as stranger:
        return quick, stranger.read(MIDDLE - 8, 16) == before


def test_nor_is_one_made_under_a_stalled_qualify(tmp_path):
    with San(tmp_path, size="1G") as san:
        quick, _ = format_beside_a_stalled_qualify(san, "write", MIDDLE)
        assert "a qualification has begun" in quick.stderr


def test_a_qualify_that_stalls_before_its_tag_leaves_nothing_in_one(tmp_path):
    with San(tmp_path, size="1G") as san:
        quick, is_spared = format_beside_a_stalled_qualify(san, "compare_and_write", MIDDLE - 1)
        assert quick.returncode == 0 and is_spared


@pytest.mark.parametrize("checks", [["--skip-qualify"], []])
def test_a_stalled_qualify_spares_a_volume_that_is_made_by_force(tmp_path, checks):
    with San(tmp_path, size="1G") as san:
        stall = san.fault("stall", op="write", sectors=f"{MIDDLE}+1", where="reply", count=1)
        with begin("qualify", san.url, "--fencing", "timed") as slow:
            san.wait_until_held()
            options = [option for option in TIMED if option != "--skip-qualify"]
            began = time.monotonic()
            quick = atsfs("format", san.url, *options, *checks, "--force")
            took = time.monotonic() - began - (0 if checks else 10)  # its checks watch the other first
            with stranger_on(san.url) as stranger:  # a guest's data, which begins as a race's counter does
                stranger.write(MIDDLE, bytes(512) + b"g" * 3584, fua=True)
                before = stranger.read(MIDDLE - 8, 16)
            san.clear(stall)
        assert quick.returncode == 0 and slow.returncode != 0
        assert took >= 16, "it must outwait the last look, and a write that is on its way"
        with stranger_on(san.url) as stranger:
            assert stranger.read(MIDDLE - 8, 16) == before


def test_so_does_a_write_of_it_that_is_inside_the_array_with_reservations(tmp_path):
    with San(tmp_path, size="1G") as san:
        stall = san.fault("stall", op="write", sectors=f"{MIDDLE}+1", where="inside", count=1)
        with begin("qualify", san.url, "--fencing", "timed"):
            san.wait_until_held()
            quick = atsfs("format", san.url, "--skip-qualify", "--force")
            with stranger_on(san.url) as stranger:
                stranger.write(MIDDLE, b"g" * 4096, fua=True)
            san.clear(stall)
        with stranger_on(san.url) as stranger:
            assert quick.returncode == 0 and stranger.read(MIDDLE, 8) == b"g" * 4096


@pytest.mark.parametrize("journal", ["20M", "20488K", "200M"])
def test_a_wiped_volume_of_two_files_and_odd_journals_is_not_formatted(tmp_path, journal):
    with San(tmp_path, size="1G") as san:
        shape = ["--max-files", "2", "--max-hosts", "4", "--journal-size", journal, "--max-size", "1G"]
        assert atsfs("format", san.url, *TIMED, *shape).returncode == 0
        with stranger_on(san.url) as stranger:
            for sector in range(0, 4096, 8):
                stranger.write(sector, bytes(4096), fua=True)
        assert "what is left of one" in atsfs("format", san.url, *TIMED).stderr


@pytest.mark.parametrize("size, journals_mib", [("1G", 81), ("200T", 130_003)])
def test_nor_is_one_that_an_older_atsfs_has_made(tmp_path, size, journals_mib):
    with San(tmp_path / "model", size="1G") as model, San(tmp_path / "wiped", size=size) as san:
        assert atsfs("format", model.url, *TIMED).returncode == 0
        with stranger_on(model.url) as source, stranger_on(san.url) as stranger:
            for table in range(6):  # where they were after those journals
                stranger.write((journals_mib + 2) * 2048 - 1920 + 128 * table, source.read(0), fua=True)
        assert "what is left of one" in atsfs("format", san.url, *TIMED).stderr
