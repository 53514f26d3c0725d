"""A guest that has arrived on a socket may never have stopped there."""

import pytest
from cast import create
from machines import VHOST
from test_socket_tickets import WRITE, verdict_on
from test_stopped_socket_guests import fleet

from known_issues import expect, known_issue
from processes import wait_until

__all__ = ["fleet"]


@pytest.mark.parametrize("loads", [True, False])
def test_an_unseen_loadvm_is_refused_on_a_guests_new_host(fleet, loads):
    here, there = fleet.lab.hosts
    fleet.create_image(VHOST)
    store = ["-drive", f"file={create(fleet.lab.directory / 'store', 'qcow2')},format=qcow2,if=none"]
    source = fleet.boot(here, VHOST, arguments=store)
    source.run(WRITE.format("A"))
    assert source.qmp("human-monitor-command", {"command-line": "savevm old"}) == ""
    source.run(WRITE.format("B"))
    guest = fleet.target(there, VHOST, arguments=store)
    source.migrate_to(guest)
    source.kill()
    guest.run(WRITE.format("C"))
    assert verdict_on(guest) == "serving"
    guest.qmp("set-action", {"reboot": "reset"})
    there.kill()
    wait_until(lambda: "disconnected" in str(guest.qmp("query-chardev")), "QEMU to notice", 120)
    if loads:
        assert guest.qmp("human-monitor-command", {"command-line": "loadvm old"}) == ""
    there.start()
    assert (guest.attempt(WRITE.format("D"))[0] == 0) != loads


@pytest.mark.parametrize("writes_there", [True, False])
def test_so_is_one_whose_savevm_was_unseen_on_the_old_host(fleet, writes_there):
    def unseen(machine, line):
        machine.qmp("set-action", {"reboot": "reset"})
        machine.host.kill()
        wait_until(lambda: "disconnected" in str(machine.qmp("query-chardev")), "QEMU to notice", 120)
        assert machine.qmp("human-monitor-command", {"command-line": line}) == ""
        machine.host.start()

    fleet.create_image(VHOST)
    store = ["-drive", f"file={create(fleet.lab.directory / 'store', 'qcow2')},format=qcow2,if=none"]
    source = fleet.boot(fleet.lab.hosts[0], VHOST, arguments=store)
    source.run(WRITE.format("A"))
    unseen(source, "savevm old")
    source.run(WRITE.format("B"))
    guest = fleet.target(fleet.lab.hosts[1], VHOST, arguments=store)
    source.migrate_to(guest)
    source.kill()
    guest.run(WRITE.format("C") if writes_there else "dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    unseen(guest, "loadvm old")
    assert guest.attempt(WRITE.format("D"))[0] != 0


def test_a_qemu_that_starts_from_a_snapshot_is_refused_although_its_memory_has_no_ring(fleet):
    host = fleet.lab.hosts[0]
    fleet.create_image(VHOST)
    store = ["-drive", f"file={create(fleet.lab.directory / 'store', 'qcow2')},format=qcow2,if=none"]
    guest = fleet.boot(host, VHOST, arguments=store)
    driver = f"echo {guest.run('basename $(readlink /sys/block/vda/device)')} >/sys/bus/virtio/drivers/virtio_blk"
    guest.run(f"{driver}/unbind")
    assert guest.qmp("human-monitor-command", {"command-line": "savevm old"}) == ""
    guest.run(f"{driver}/bind")
    guest.run(WRITE.format("B"))
    guest.kill()
    fleet.lab.wait_for_release("disk")
    stale = fleet.launch(host, VHOST, arguments=[*store, "-loadvm", "old"])
    stale.send(f"{driver}/bind")
    assert verdict_on(stale) == "refused"


@known_issue("QEMU tells a disk that has been reset nothing of a loadvm")
def test_loadvm_is_refused_although_the_guest_had_reset_its_disk(fleet):
    """A guest resets it as it suspends. This one unbinds its driver, which the export cannot tell from that."""
    fleet.create_image(VHOST)
    store = ["-drive", f"file={create(fleet.lab.directory / 'store', 'qcow2')},format=qcow2,if=none"]
    guest = fleet.boot(fleet.lab.hosts[0], VHOST, arguments=store)
    guest.qmp("set-action", {"reboot": "reset"})
    device = guest.run("basename $(readlink /sys/block/vda/device)")
    for command in "savevm", "loadvm":
        guest.run(WRITE.format("A" if command == "savevm" else "B"))
        guest.run(f"echo {device} >/sys/bus/virtio/drivers/virtio_blk/unbind")
        assert guest.qmp("human-monitor-command", {"command-line": f"{command} old"}) == ""
        guest.run(f"echo {device} >/sys/bus/virtio/drivers/virtio_blk/bind")
    expect(guest.attempt(WRITE.format("C"))[0] != 0, "its old memory has written the disk")
