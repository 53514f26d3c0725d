"""A guest runs, and others start, while one page of metadata after another goes bad."""

import pytest
from machines import BOTH_PATHS
from processes import wait_until

PLACES = [("slot", "h0"), ("superblock",), ("bucket", "/"), ("inode", "/"), ("lease", "/disk"),
          ("locks", "/disk"), ("region", 0), ("root", "/disk")]


@pytest.mark.parametrize("disk", BOTH_PATHS, ids=str)
def test_a_guest_runs_through_bad_sectors(make_fleet, disk):
    fleet = make_fleet(hosts=2, stale_window="8s")
    lab, (home, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(disk)
    guest = fleet.wake(home, disk).start_load()

    def is_consistent():
        return lab.atsfs("check", peer.mount, check=False).returncode == 0

    for number, place in enumerate(PLACES):
        sector = lab.json("inspect", peer.mount, *place)["records"][0]["sector"]
        lab.san.fault("bad-sector", sectors=str(sector))
        (peer.mount / f"new{number}").write_bytes(b"data")
        assert (peer.mount / "disk").stat().st_size > 0
        guest.wait_for_progress()
        if place[0] in ("locks", "region"):  # nothing may need them before the patrol comes
            lab.atsfs("check", peer.mount, "--repair", "--yes", check=False)
        wait_until(is_consistent, f"the mending of {place}", seconds=120)

    guest.finish_load()
    guest.verify(guest.synced())
    assert [host.counters()["takeovers"] for host in lab.hosts] == [0, 0]
    assert fleet.writers() == ["h0"]
    lab.check()
