"""A guest on a socket brings its ticket in its ring, or by another carrier if it has no ring."""

import os

import pytest
from machines import VHOST
from mounted import GiB, MiB, opened
from processes import wait_until

READ = "dd if=/dev/vda count=1 iflag=direct | grep -q {}"
WRITE = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock conv=fsync"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(stale_window="15s")


@pytest.fixture
def source(fleet):
    fleet.create_image(VHOST)
    guest = fleet.wake(fleet.lab.hosts[0], VHOST)
    guest.run(WRITE.format("A"))
    return guest


def set_driver(guest, action):
    guest.run(f"echo virtio0 >/sys/bus/virtio/drivers/virtio_blk/{action}")


def verdict_on(guest):
    wait_until(lambda: guest.export()["state"] in ("serving", "refused"), "the export to judge its guest", 120)
    return guest.export()["state"]


def end(guest):
    guest.kill()
    wait_until(lambda: guest.export()["state"] == "idle", "its export to notice", 120)


def vouch(fleet, *options):
    fleet.lab.atsfs("handoff", fleet.lab.hosts[1].mount / "disk", "--here", *options)


def begin_save(fleet, guest):
    saved = fleet.lab.directory / "saved"
    guest.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    guest.qmp("migrate", {"uri": f"exec:cat >{saved}.part; mv {saved}.part {saved}"})
    return saved


def restore(fleet, saved):
    guest = fleet.launch(fleet.lab.hosts[1], VHOST, arguments=["-incoming", f"exec:cat {saved}"])
    guest.wait_for_migration("completed")
    return guest


def test_a_saved_guest_is_restored_until_its_disk_changes_and_then_only_on_the_operators_word(fleet, source):
    saved = begin_save(fleet, source)
    wait_until(saved.exists, "the save", 120)
    end(source)
    first = restore(fleet, saved)
    first.run(WRITE.format("B"))
    ticket = fleet.lab.atsfs("ticket", first.file).stdout.strip()
    end(first)

    vouch(fleet, "--ticket", ticket)  # it is good, but the ring knows better
    second = restore(fleet, saved)
    assert verdict_on(second) == "refused"
    vouch(fleet, "--ticket", ticket, "--process", second.process.pid)
    assert second.attempt(READ.format("B"))[0] != 0
    assert f"--here --unchecked --process {second.process.pid}" in second.host.log_tail()

    second.host.kill_daemon().start()
    vouch(fleet, "--unchecked", "--process", second.process.pid)
    second.run(READ.format("B"))
    second.run(WRITE.format("C"))


def test_a_guest_is_restored_although_its_daemon_died_as_it_was_saved(fleet, source):
    san = fleet.lab.san
    refusal = san.fault("busy", host="h0", op="compare_and_write")
    saved = begin_save(fleet, source)
    wait_until(lambda: source.export()["state"] == "released", "the hand-over", 120)
    source.host.kill_daemon()
    san.clear(refusal)
    source.host.start()
    wait_until(saved.exists, "the save", 120)
    end(source)
    assert restore(fleet, saved).attempt(READ.format("A"))[0] == 0


def test_the_left_over_target_of_a_paused_guest_is_not_cleared_by_a_second_migration(fleet, source):
    source.qmp("stop")
    stale = fleet.target(fleet.lab.hosts[1], VHOST)
    source.migrate_to(stale)
    source.qmp("cont")
    source.run(WRITE.format("B"))
    end(source)
    target = fleet.target(source.host, VHOST)
    stale.migrate_to(target)
    target.qmp("cont")
    assert verdict_on(target) == "refused"


def test_a_left_over_target_is_refused_after_its_source_was_reset(fleet, source):
    stale = fleet.target(fleet.lab.hosts[1], VHOST, arguments=["-S"])
    source.migrate_to(stale)
    wait_until(lambda: source.status() == "postmigrate", "the source to stop")
    source.qmp("set-action", {"reboot": "reset"})
    source.qmp("system_reset")
    wait_until(lambda: source.status() == "prelaunch", "the reset")
    source.qmp("cont")
    source.wait_until_ready().run(WRITE.format("B"))
    end(source)
    stale.qmp("cont")
    assert verdict_on(stale) == "refused"


def test_a_guest_that_resets_its_disk_during_the_copy_arrives_with_no_ring(fleet, source):
    vouch(fleet, "--from", source.host.name)
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    tunnel = fleet.lab.directory / "tunnel"
    os.mkfifo(tunnel)
    target.qmp("migrate-incoming", {"uri": f"exec:cat {tunnel}"})
    source.qmp("migrate-set-parameters", {"max-bandwidth": 1000})
    source.qmp("migrate", {"uri": f"exec:cat >{tunnel}"})
    source.wait_for_migration("active")
    for action in ("unbind", "bind", "unbind"):
        set_driver(source, action)
        if action == "bind":
            source.run(WRITE.format("B"))
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    target.wait_for_migration("completed")
    end(source)
    set_driver(target, "bind")
    assert verdict_on(target) == "serving"
    target.run(READ.format("B"))


@pytest.mark.parametrize("change", ["resize", "reservation"])
def test_a_guest_that_is_resized_while_it_is_paused_in_a_migration_keeps_its_disk(fleet, source, change):
    source.begin_migration(fleet.target(fleet.lab.hosts[1], VHOST), 1000)
    source.wait_for_migration("active")
    source.qmp("stop")
    wait_until(lambda: source.export()["state"] == "released", "the hand-over")
    with opened(source.file) as image:
        os.ftruncate(image, GiB) if change == "resize" else os.posix_fallocate(image, 8 * MiB, MiB)
    source.qmp("cont")
    assert verdict_on(source) == "serving"


def test_a_disk_is_plugged_into_a_guest_that_has_arrived(fleet, source):
    socket = fleet.sockets / "more"
    fleet.lab.atsfs("export", fleet.create_image(VHOST, "more"), "--socket", socket)
    source.qmp("chardev-add", {"id": "more", "backend": {"type": "socket", "data": {
        "addr": {"type": "unix", "data": {"path": str(socket)}}, "server": False}}})
    source.qmp("device_add", {"driver": "vhost-user-blk-pci", "chardev": "more"})
    source.run("echo 1 >/sys/bus/pci/rescan; until [ -b /dev/vdb ]; do sleep 0.1; done")
    source.run(WRITE.format("B").replace("vda", "vdb"))


def test_no_word_admits_a_guest_that_left_a_fenced_export(fleet, source):
    """Its requests in flight were not migrated."""
    vouch(fleet, "--unchecked")
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    fleet.lab.atsfs("evict", target.host.mount, source.host.name)
    wait_until(lambda: source.export()["state"] == "dead", "the fence", 120)
    source.migrate_to(target)
    assert verdict_on(target) == "refused"


def test_no_word_admits_a_guest_that_was_unexported(fleet, source):
    """Its QEMU reconnects by itself, and would take what was meant for the next guest."""
    fleet.lab.atsfs("unexport", source.file, "--force")
    fleet.lab.atsfs("export", fleet.create_image(VHOST, "other"), "--socket", source.socket, "--unchecked")
    assert verdict_on(source) == "refused"
