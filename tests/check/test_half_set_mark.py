"""A repair that is cut off while it marks the superblocks must leave no mark that nothing reports."""

import subprocess

import pytest
from test_repair_evidence import overwrite

from cast import comes_true
from processes import program


@pytest.mark.parametrize("unmarked", [0, 2048], ids=["original", "copy"])
def test_a_repair_that_is_cut_off_at_its_mark_leaves_a_copy_that_serves(cast, unmarked):
    lab = cast.lab(hosts=1, size="1G", grace="2s", stale_window="6s")
    host = lab.hosts[0]
    (host.mount / "image").write_bytes(b"saved")
    host.stop()
    host.options.remove("--no-mending")
    overwrite(lab, lab.json("inspect", lab.url, "region", 0)["records"][0]["sector"], b"Z" * 512)
    stall = lab.san.fault("stall", op="compare_and_write", sectors=f"{unmarked}+1")
    repair = subprocess.Popen([program("atsfs"), "check", lab.url, "--repair", "--yes"])
    lab.san.wait_until_held()
    repair.kill(), repair.wait()
    lab.san.fault("power-cut")
    lab.san.clear(stall)

    def is_consistent():
        return lab.atsfs("check", host.mount, "--repair", "--yes", check=False).returncode == 0

    try:
        host.start()
    except RuntimeError:  # a refusal is right too
        lab.atsfs("check", lab.url, "--repair", "--yes")
        host.start()
    assert comes_true(is_consistent, 30)
    host.stop()
    lab.atsfs("check", lab.url, "--repair", "--yes")  # "If it is interrupted, run it again."
    assert lab.check()["warnings"] == []

    host.start()
    guest = cast.holder(host.mount / "image")
    lab.san.fault("bad-sector", sectors="0")
    host.kill_daemon().start()
    assert guest.ask("os.pread(f, 5, 0)") == b"saved"
    assert comes_true(is_consistent, 30)
