"""A guest's pages are swapped out, and touching one blocks. pretend_swap.cc makes that so."""

import time

import pytest
from machines import VHOST
from processes import program

GRACE = 2


def add_swapping_host(lab, swap):
    host = lab.add_host()
    host.stop()
    host.environment |= {"LD_PRELOAD": program("pretend-swap"), "PRETEND_SWAP": str(swap)}
    return host.start()


def touches(swap):
    return (swap / "touches").read_text().split()


@pytest.mark.parametrize("cache, workers", [("protected", "2"), ("volatile", "0")])
def test_hung_swap_stops_its_guest_and_not_the_host(make_fleet, tmp_path, cache, workers):
    fleet = make_fleet(hosts=0, cache=cache, grace=f"{GRACE}s", stale_window=f"{GRACE}s",
                       mount_options=["--workers", workers])
    host, peer = (add_swapping_host(fleet.lab, tmp_path) for _ in range(2))
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST).start_load()

    (tmp_path / "hung").touch()
    try:
        time.sleep(1)
        synced = machine.synced()
        time.sleep(2 * GRACE)
        assert machine.synced() == synced
        assert peer.counters()["takeovers"] == 0
        (host.mount / "neighbour").write_bytes(b"served meanwhile")
    finally:
        (tmp_path / "hung").unlink()

    # Rings also start and stop, their answers are logged, and a new daemon takes them up.
    machine.wait_for_progress()
    host.restart()
    machine.wait_for_progress()
    target = fleet.target(peer, VHOST)
    machine.migrate_to(target)
    target.wait_for_progress().finish_load()
    assert set(touches(tmp_path)) == {"other"}
    assert host.counters()["fences"] == 0
