"""Real daemons that fall silent together. tests/simulation/scenarios/suspensions.cc has the races."""

from processes import wait_until

ALLOWED = 1


def has_consented(lab, host):
    (slot,) = lab.json("inspect", host.mount, "slot", host.name)["records"]
    return slot["fields"]["suspension"] == ALLOWED


def can_empty(path):
    try:
        path.write_bytes(b"")
    except OSError:
        return False
    return True


def test_a_suspended_host_goes_on_unless_it_is_needed(cast):
    lab = cast.lab(hosts=8, size="64G", sessions=2, grace="10s", stale_window="600s",
                   san_options={"preset": "limited", "portals": 2})
    spared, second, first = silent = lab.hosts[:3]
    survivor = lab.hosts[-1]
    guests = [cast.holder(host.mount / host.name).do("os.pwrite(f, b'before', 0); os.fsync(f)") for host in silent]
    wait_until(lambda: all(has_consented(lab, host) for host in silent), "their consent")
    for host in silent:
        host.pause()
    try:
        wait_until(lambda: can_empty(survivor.mount / first.name), "the first takeover", seconds=100)
        assert not {key["host"] for key in lab.san.status()["registrations"]} & {second.name, spared.name}
        assert (survivor.mount / second.name).read_bytes() == b"before"
        wait_until(lambda: can_empty(survivor.mount / second.name), "the second takeover")
        assert lab.san.counters()[survivor.name]["management"]["commands"] == 1
    finally:
        for host in silent:
            host.resume()
    guests[0].do("os.pwrite(f, b'after!', 0); os.fsync(f)")
    first.wait_for_rejoin()
    second.wait_for_rejoin()
    assert (survivor.mount / spared.name).read_bytes() == b"after!"
    assert spared.counters()["fences"] == 0
