"""A QEMU with no locks stops unseen. Another process of its host must not write behind its back."""

import pytest
from bare_qemu import blockdev, drive
from cast import peek, vouch
from lab_host import RESTART
from mounted import MiB
from test_arrivals import paused_target
from test_stale_guests import images, writing
from test_tickets import save

WRITE = "os.pwrite(f, b'{}' * 4096, 2 * MiB)"


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("writer", ["an earlier tool", "a guest that boots"])
def test_a_neighbour_of_a_source_cannot_write_behind_its_paused_target(cast, way, writer):
    lab = cast.lab()
    here, there = images(lab)
    tool = cast.holder(here)
    assert tool.ask(WRITE.format("B")) == 4096
    source = writing(cast.qemu(way(here, locking="off")))
    vouch(lab, there, "--from", "h0")
    target = paused_target(cast, way(there, locking="off"))
    assert source.migrates_to(target)
    if writer == "an earlier tool":
        assert tool.ask(WRITE.format("C")) == "EBUSY"
    else:
        second = cast.qemu(way(here, locking="off"))
        assert not second.writes("C", 2 * MiB)
        second.kill()
    assert not target.qmp("cont") and target.writes("D", MiB) and target.reads("B", 2 * MiB)


def test_a_second_guest_may_write_again_once_the_migration_is_cancelled(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here, locking="off")))
    vouch(lab, there, "--from", "h0")
    lab.atsfs("handoff", here, "--cancel")
    assert cast.qemu(blockdev(here, locking="off")).writes("B", 2 * MiB)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_saved_guest_does_not_go_on_after_a_boot_on_its_host(cast, is_restarted):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    first = writing(cast.qemu(blockdev(here, locking="off")))
    save(first, lab.directory / "saved")
    writing(cast.qemu(blockdev(here, locking="off")), "B").quit()
    if is_restarted:
        lab.hosts[0].kill_daemon(RESTART).start()
    for _ in range(2):
        assert first.qmp("cont") and first.status() != "running"
    assert peek(here, MiB) == b"B"
    vouch(lab, here, "--unchecked", "--process", first.process.pid)
    assert not first.qmp("cont") and first.writes("C", MiB)


def test_one_that_has_run_beside_the_other_goes_on_after_each_save(cast):
    lab = cast.lab(hosts=1)
    disk = blockdev(images(lab)[0], locking="off")
    first, second = writing(cast.qemu(disk)), writing(cast.qemu(disk), "B")
    writing(first, "C")
    for number in range(2):
        save(first, lab.directory / f"saved{number}")
        writing(second, "D")
        assert not first.qmp("cont")
    assert first.writes("E", MiB)
