"""What was said of one disk, or of an earlier attempt, neither admits nor refuses a guest elsewhere."""

import time

import pytest
from bare_qemu import blockdev, drive
from cast import create, vouch
from lab_host import RESTART
from mounted import MiB
from processes import wait_until
from test_arrivals import paused_target
from test_stale_guests import assert_is_refused, images, with_and_without_locks, writing
from test_tickets import restore, save, settled, tcp_address


def two_disks(first, second, locking):
    """The guest's requests go to the second."""
    renamed = [word.replace("=top", "=first").replace("id=disk", "id=other")
               for word in blockdev(first, locking=locking)]
    return renamed + blockdev(second, locking=locking)


@with_and_without_locks
def test_a_word_for_one_disk_does_not_admit_a_stale_guest_to_the_next(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    guest = writing(cast.qemu(two_disks(create(here.with_name("first")), here, locking)))
    saved = save(guest, lab.directory / "saved")
    guest.quit()
    writing(cast.qemu(blockdev(here)), "B").quit()
    lab.wait_for_release("disk")
    copy = create(there.with_name("copy"))
    vouch(lab, copy)
    assert_is_refused(restore(cast, two_disks(copy, there, locking), saved), there)


@with_and_without_locks
def test_a_guest_moves_onto_a_copy_of_one_disk_and_keeps_the_next(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(two_disks(create(here.with_name("first")), here, locking)))
    copy = create(there.with_name("copy"))
    vouch(lab, copy)
    vouch(lab, there, "--from", "h0")
    target = cast.target(two_disks(copy, there, locking))
    assert source.migrates_to(target, tcp_address()) and settled(target).status() == "running"
    assert target.reads("A", MiB) and target.writes("B", MiB)


@with_and_without_locks
@pytest.mark.parametrize("renamed", ["while it runs", "while it is stopped"])
def test_a_source_does_not_go_on_with_a_file_that_took_its_images_name(cast, locking, renamed):
    lab = cast.lab()
    here, there = images(lab)
    guest = writing(cast.qemu(drive(here, locking=locking)))
    if renamed == "while it is stopped":
        save(guest, lab.directory / "saved")
    lab.hosts[0].kill_daemon(RESTART).start()
    there.rename(there.with_name("old"))
    writing(cast.qemu(drive(create(there))), "B").quit()
    lab.wait_for_release("disk")
    wait_until(lambda: here.stat().st_ino == there.stat().st_ino, "the new name", 120)
    if renamed == "while it runs":
        save(guest, lab.directory / "saved")
    assert_is_refused(guest, there)


@with_and_without_locks
def test_a_word_from_an_earlier_attempt_does_not_cost_a_paused_target_its_disk(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    vouch(lab, there, "--from", "h0")
    save(source, lab.directory / "saved")
    assert not source.qmp("cont")
    writing(source, "B")
    target = paused_target(cast, blockdev(there, locking=locking))
    time.sleep(2)  # for its daemon to find that no source has that ticket
    assert source.migrates_to(target, tcp_address(), has_a_stale_word=True)
    source.quit()
    assert not target.qmp("cont") and target.writes("C", MiB)
