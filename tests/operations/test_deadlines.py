"""Setting the grace and the stale window, at format time and later."""

import subprocess
import time

import pytest

from processes import ROOT, program


def deadlines(lab):
    volume = lab.json("status")["volume"]
    return volume["grace_seconds"], volume["stale_window_seconds"]


def refusal(lab, *arguments):
    result = lab.atsfs(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def test_the_grace_is_never_longer_than_the_window(make_lab):
    lab = make_lab(hosts=0, size="4G")
    assert deadlines(lab) == (15, 120)
    again = ["format", lab.url, "--force", "--skip-qualify"]
    assert "no longer than the window" in refusal(lab, *again, "--grace", "3m")
    assert "no longer than the window" in refusal(lab, "upgrade", lab.url, "--grace", "3m")
    assert deadlines(lab) == (15, 120)
    lab.atsfs(*again, "--stale-window", "3s")
    assert deadlines(lab) == (3, 3)


@pytest.mark.parametrize("option", ["--grace", "--stale-window"])
def test_a_deadline_of_zero_is_not_taken_for_an_upgrade(make_lab, option):
    lab = make_lab(hosts=0, size="4G")
    assert "cannot be 0" in refusal(lab, "upgrade", lab.url, option, "0s")


def test_the_deadlines_can_be_changed(make_lab):
    lab = make_lab(hosts=2, size="4G", stale_window="3s")
    first, second = lab.hosts
    assert deadlines(lab) == (3, 3)

    for target in (first.mount, lab.url):
        assert "unmount or evict" in refusal(lab, "upgrade", target, "--grace", "2s")
    lab.atsfs("upgrade", second.mount, "--stale-window", "1h")
    assert deadlines(lab) == (3, 3600)
    time.sleep(2)
    second.pause()
    time.sleep(5)
    second.resume()
    assert "fencing h1" not in first.log_tail()

    lab.stop_hosts()
    lab.atsfs("upgrade", lab.url, "--grace", "15s", "--stale-window", "120s")
    assert deadlines(lab) == (15, 120)
    (first.start().mount / "file").write_text("written")
    lab.check()


@pytest.mark.parametrize("option, is_allowed", [("--stale-window", True), ("--grace", False)])
def test_timed_fencing_keeps_its_grace_while_hosts_run(make_lab, option, is_allowed):
    timed = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]
    lab = make_lab(hosts=1, size="4G", format_options=timed)
    result = lab.atsfs("upgrade", lab.url, option, "30s", check=False)
    assert (result.returncode == 0) == is_allowed, result.stderr
    assert deadlines(lab) == (15, 30 if is_allowed else 120)


@pytest.mark.parametrize("sector", [0, 2048], ids=["superblock", "copy"])
def test_two_changes_at_once_keep_each_other(make_lab, sector):
    lab = make_lab(hosts=1, size="4G")
    stall = lab.san.fault("stall", op="compare_and_write", sectors=f"{sector}+1", count=1)
    with subprocess.Popen([program("atsfs"), "upgrade", lab.url, "--stale-window", "300s"]) as slow:
        try:
            lab.san.wait_until_held()
            lab.atsfs("upgrade", lab.hosts[0].mount, "--grace", "100s")
        finally:
            lab.san.clear(stall)
    assert slow.returncode == 0 and deadlines(lab) == (100, 300)
    original, copy = (lab.json("inspect", lab.url, "sector", at)["records"][0] for at in (0, 2048))
    assert original["fields"]["shorter_grace"] == copy["fields"]["shorter_grace"]


def test_a_new_deadline_switches_no_feature_on(make_lab):
    lab = make_lab(hosts=1, size="4G")
    newer = [program("atsfs", ROOT / "build-hooks/bin"), "upgrade", lab.url, "--stale-window", "300s"]
    subprocess.run(newer, env={"ATSFS_PLAYS_NEWER": "1"}, check=True, timeout=300)
    assert deadlines(lab) == (15, 300)
    lab.hosts[0].restart()
