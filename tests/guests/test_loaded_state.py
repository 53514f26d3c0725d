"""Proxmox's QEMU loads saved memory by -loadstate, and takes up each disk as soon as it opens it."""

from bare_qemu import drive
from cast import create, vouch
from mounted import MiB
from test_stale_guests import with_and_without_locks

LOADSTATE = ["-name", "-loadstate"]  # our QEMU lacks the option, and the daemon goes by the word


def start_on_two_disks(cast, lab, locking, vouched_for):
    first, second = (create(lab.hosts[0].mount / name, "qcow2") for name in ("first", "second"))
    for path in (first, second)[:vouched_for]:
        vouch(lab, path)
    others = [word.replace("=top", "=first").replace("id=disk", "id=other") for word in drive(first, "qcow2", locking)]
    return cast.qemu(others + drive(second, "qcow2", locking), *LOADSTATE)


@with_and_without_locks
def test_a_word_for_its_first_disk_does_not_admit_it_to_the_next(cast, locking):
    lab = cast.lab(hosts=1)
    assert start_on_two_disks(cast, lab, locking, vouched_for=1).status() == "ended"
    assert "/second\": its guest comes from elsewhere" in lab.hosts[0].log_text()


@with_and_without_locks
def test_with_a_word_for_each_it_runs_and_takes_a_disk_that_is_plugged_in(cast, locking):
    lab = cast.lab(hosts=1)
    guest = start_on_two_disks(cast, lab, locking, vouched_for=2)
    assert guest.writes("A", MiB)
    file = {"driver": "file", "filename": str(create(lab.hosts[0].mount / "third", "qcow2")), "locking": locking}
    assert not guest.qmp("blockdev-add", **{"node-name": "third", "driver": "qcow2", "file": file})
    assert not guest.qmp("block_resize", **{"node-name": "third", "size": 2048 * MiB})
