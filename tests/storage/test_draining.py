"""Whether a takeover resets the LUN follows from what the array was seen to do, not from its name."""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from storage_support import atsfs, succeed

from processes import wait_until
from san import San

SLOW = {"latency": "1ms-10ms"}
SCST = {"login_wait": "commands", "old_session_lingers": "100ms", "key_handover": "35ms",
        "vague_resets": True}


def resets(san):
    return sum(host["management"]["commands"] for name, host in san.counters().items()
               if name != "qualify")


def evict_with_a_write_inside(lab):
    """Returns how many resets that took. The write must not outlive the takeover."""
    victim, peer = lab.hosts
    before = resets(lab.san)
    is_foretold = lab.json("status")["volume"]["takeovers_reset_the_lun"]
    assert ("also resets the LUN" in lab.atsfs("status", peer.mount, check=False).stdout) == is_foretold
    stall = lab.san.fault("stall", host=victim.name, where="inside", existing=True,
                          op="compare_and_write")
    wait_until(lambda: lab.san.status()["held"], "a heartbeat to be held")
    succeed("evict", peer.mount, victim.name)
    assert lab.san.status()["held"] == []
    lab.san.clear(stall)
    assert (resets(lab.san) > before) == is_foretold
    return resets(lab.san) - before


def test_an_array_that_was_shown_to_drain_is_not_reset(make_lab):
    assert evict_with_a_write_inside(make_lab(hosts=2, **SLOW, san_options=SCST)) == 0


@pytest.mark.parametrize("disk", [{}, SLOW], ids=["fast", "slow"])
def test_a_preemption_that_does_not_drain_is_followed_by_a_reset_under_any_name(make_lab, disk):
    lab = make_lab(hosts=2, **disk, san_options={"lio_preemption": True})
    assert evict_with_a_write_inside(lab) == 1


def test_a_volume_that_was_not_qualified_is_reset_until_a_verdict_is_recorded(make_lab, tmp_path):
    def drains_on():
        return int(re.search(r"drains_on\W+(\d+)", succeed("inspect", lab.url, "superblock"))[1])

    lab = make_lab(hosts=2, **SLOW, format_options=["--skip-qualify"])
    assert evict_with_a_write_inside(lab) == 1
    with San(tmp_path / "empty", size="1G", **SLOW) as empty:
        succeed("qualify", empty.url, "--registrations", 4, "--record-in", lab.url)
    assert drains_on() != 0
    for host in lab.hosts:
        host.restart()
    assert evict_with_a_write_inside(lab) == 0

    with San(tmp_path / "shallow", size="1G", lio_preemption=True) as shallow:
        result = atsfs("qualify", shallow.url, "--registrations", 4, "--record-in", lab.url)
    assert result.returncode == 0 and "also reset" in result.stdout
    assert drains_on() == 0


def test_a_takeovers_reset_leads_to_no_other_and_is_no_warning(make_lab):
    lab = make_lab(hosts=4, latency="10ms-30ms", cache="protected", format_options=["--skip-qualify"],
                   san_options={"portals": 2, "login_time": "120ms"})
    victim, *survivors = lab.hosts
    is_over = threading.Event()

    def keep_writing(image):
        with open(image, "wb", buffering=0) as file:
            while not is_over.is_set():
                os.pwrite(file.fileno(), bytes(4096), 0)

    def paths_are_back():
        return all("is down" in (log := host.log.read_text()) and log.count("is up") >= log.count("is down")
                   for host in survivors)

    with ThreadPoolExecutor(8 * len(survivors)) as pool:
        guests = [pool.submit(keep_writing, host.mount / f"{host.name}-{number}")
                  for host in survivors for number in range(8)]
        try:
            victim.kill()
            succeed("evict", survivors[0].mount, victim.name)
            wait_until(paths_are_back, "every session to log in again")
        finally:
            is_over.set()
    for guest in guests:
        guest.result()
    assert resets(lab.san) == 1
    for host in survivors:
        assert not re.search(r"warn.*path", host.log.read_text())
