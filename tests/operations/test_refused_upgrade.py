"""An upgrade writes the superblock's copy first. One that an older joiner then stops must change nothing."""

import subprocess

import pytest

from older_programs import LAST_RELEASE, built_from
from processes import program, wait_until


@pytest.mark.parametrize("races", [False, True], ids=["refused_at_once", "refused_in_a_race"])
def test_a_refused_upgrade_is_not_made_by_mending_the_superblock(cast, races):
    lab = cast.lab(hosts=2, size="1G", grace="2s", stale_window="20s", bin_directory=built_from(LAST_RELEASE))
    old, new = lab.hosts
    lab.stop_hosts()
    lab.bin_directory, new.program = None, program("atsfs")
    copy = lab.json("inspect", lab.url, "superblock")["records"][1]["sector"]

    if not races:
        old.start()
    stall = lab.san.fault("stall", op="compare_and_write", sectors=f"{copy}+1")
    upgrade = subprocess.Popen([program("atsfs"), "upgrade", lab.url])
    if races:
        lab.san.wait_until_held()
        old.start()
    lab.san.clear(stall)
    assert upgrade.wait(60) == 1

    new.start()
    old.stop()  # as for a reboot
    lab.san.fault("bad-sector", sectors="0")
    wait_until(lambda: lab.atsfs("check", new.mount, "--repair", "--yes", check=False).returncode == 0, "the mending")
    old.start()
