"""Arrivals beside a second guest, or beside a takeover."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from bare_qemu import blockdev
from cast import comes_true, create, vouch
from test_quick_migrations import LATE_ACTIVATION
from test_stale_guests import images, writing
from test_tickets import settled
from test_what_guests_keep import ARRIVAL_BYTE

from mounted import MiB
from processes import wait_until


def test_a_host_with_two_guests_cannot_be_named_as_the_source(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    guest = cast.target(blockdev(here))
    assert stale.migrates_to(guest)
    writing(settled(guest), "B")
    wait_until(lambda: str(ARRIVAL_BYTE - 1) in str(lab.json("inspect", lab.url, "locks", "/disk")), "its mark", 30)
    assert "has two guests" in lab.atsfs("handoff", there, "--here", "--from", "h0", check=False).stderr
    vouch(lab, there, "--ticket", lab.atsfs("ticket", here, "--process", guest.process.pid).stdout.strip())
    stale.kill()
    wait_until(lambda: lab.atsfs("handoff", there, "--here", "--from", "h0", check=False).returncode == 0, "its end")


def test_a_host_that_has_just_mounted_takes_the_guest_of_a_fenced_source(cast):
    lab = cast.lab(hosts=1, stale_window="60s")
    source = writing(cast.qemu(blockdev(create(lab.hosts[0].mount / "disk"))))
    newcomer = lab.add_host()
    target = cast.target(blockdev(newcomer.mount / "disk"))
    lab.san.fault("stall", host="h0", op="compare_and_write")  # so that it is heard no more
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION) and not source.qmp("stop")
    lab.atsfs("evict", newcomer.mount, "h0")
    lab.san.clear()
    lab.hosts[0].wait_for_rejoin(seconds=120)
    assert source.migrates_to(target)
    source.kill()
    assert not target.qmp("cont") and target.reads("A", MiB) and target.writes("B", MiB)


def test_a_target_waits_for_the_takeover_of_its_source(cast):
    lab = cast.lab(hosts=3, stale_window="120s")
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    vouch(lab, there, "--from", "h0")
    target = cast.target(blockdev(there), "-S")
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION) and not source.qmp("stop")
    lab.san.fault("stall", host="h2", op="reserve_out", where="reply")
    with subprocess.Popen([lab.hosts[2].program, "evict", third.parent, "h0"]), ThreadPoolExecutor(1) as pool:
        try:
            lab.san.wait_until_held()
            assert source.migrates_to(target)
            answer = pool.submit(target.qmp, "cont")
            assert not comes_true(answer.done, 9), answer.result()
        finally:
            lab.san.clear()
        assert not answer.result() and target.writes("B", MiB)
