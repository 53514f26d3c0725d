"""The reserve of zeroed regions, as an operator meets it."""

import os

import pytest

from processes import wait_until

MIB = 1 << 20


@pytest.fixture(autouse=True)
def as_by_default(monkeypatch):
    monkeypatch.delenv("ATSFS_ZERO_AHEAD")


def wait_until_full(filler):
    def is_full():
        counters = filler.counters()
        return not counters["filling_reserve"] and counters["reserve_blocks"] > 0

    wait_until(is_full, "the reserve is full", seconds=300)


def test_one_host_zeroes_ahead_and_another_grows_without_zeroing(make_lab):
    lab = make_lab(hosts=0, size="4G", region_size="16M", stale_window="15s")
    filler = lab.add_host()
    wait_until_full(filler)
    target = filler.counters()["reserve_target_blocks"] * MIB
    status = lab.json("status", filler.mount)
    assert 0 < status["space"]["zeroed_ahead_bytes"] == target <= status["space"]["total_bytes"] / 16
    assert "wanted; the array zeroes" in lab.atsfs("status", filler.mount, check=False).stdout

    lab.stop_hosts()
    grower = lab.add_host()
    with open(grower.mount / "image", "wb", buffering=0) as image:
        for block in range(40):
            os.pwrite(image.fileno(), b"x", block * MIB)
    assert grower.counters()["blocks_zeroed"] == 0
    assert (grower.mount / "image").read_bytes().count(0) == 39 * MIB + 1 - 40
    lab.stop_hosts()
    lab.check()


def test_a_thin_array_that_stores_zeros_gets_none_unless_asked(make_lab):
    lab = make_lab(hosts=1, size="4G", region_size="16M", san_options={"write_same": "no-unmap-bit"})
    assert lab.hosts[0].counters()["reserve_target_blocks"] == 0
    assert "this host wants none" in lab.atsfs("status", lab.hosts[0].mount, check=False).stdout
    lab.stop_hosts()
    asked = lab.add_host(options=["--zero-ahead", "64M"])
    wait_until_full(asked)
    assert asked.counters()["reserve_blocks"] == 64

    refusal = lab.atsfs("mount", lab.url, asked.mount, "--zero-ahead", "1T", check=False)
    assert refusal.returncode != 0 and "from 0 to 512G" in refusal.stderr
