"""Guests that the plug-in starts, moves and brings back."""

import os

import pytest
from bare_qemu import blockdev
from cast import fence
from guest import PATIENCE_SECONDS
from mounted import MiB, run
from processes import wait_until
from proxmox_site import START_HINTS, Node, Refused, Site, Vm
from test_loaded_state import LOADSTATE
from test_managed_guests import plug_in, use
from test_what_guests_keep import is_refused, write_to
from tpm_guest import TpmGuest


def running_vm(cast, hosts=2):
    site = Site(cast, hosts)
    vm = Vm(site.nodes[0])
    assert vm.start(vm.node).writes("A", MiB)
    return vm, *site.nodes


def test_a_guest_migrates_with_nothing_added_by_hand(cast):
    vm, here, _ = running_vm(cast)
    there = Node(here.site, here.site.lab.add_host("far.example.com"))
    for node, old, new in ((there, "A", "B"), (here, "B", "C"), (there, "C", "D")):
        guest = vm.migrate(node)
        assert guest.reads(old, MiB) and guest.writes(new, MiB)
    assert not here.exports() and len(there.exports()) == 1


def test_an_arrival_that_names_no_source_is_refused(cast):
    """To the plug-in it looks like a boot on a second node."""
    vm, _, there = running_vm(cast)
    with pytest.raises(Refused, match="is alive"):
        vm.launch(there, "-incoming", "defer", "-S")
    assert not there.exports() and vm.qemu.writes("B", MiB)


def test_an_arrival_from_a_node_that_lacks_the_disk_is_refused_before_it_starts(cast):
    vm, _, there, third = running_vm(cast, hosts=3)
    with pytest.raises(Refused, match=third.name):
        vm.prepare(there, source=third)
    assert not there.exports() and vm.qemu.writes("B", MiB)


def test_a_migration_that_is_given_up_leaves_nothing(cast):
    vm, _, there = running_vm(cast)
    vm.launch(there, "-incoming", "defer", "-S", source=vm.node).process.terminate()
    vm.deactivate(there)
    assert not there.exports() and vm.qemu.writes("B", MiB)
    assert vm.migrate(there).reads("B", MiB)


def test_a_disk_that_is_only_read_does_not_hinder_a_migration(cast):
    vm, here, there = running_vm(cast)
    vm.config["scsi1"] = f"vms:{here.allocate(vm.id)},ro=1"
    assert vm.migrate(there).writes("B", MiB)


def test_a_migration_from_other_storage_may_write_the_disk_that_it_allocates(cast, tmp_path):
    node = Site(cast).nodes[0]
    run("truncate", "-s", "1G", tmp_path / "local")
    source = cast.qemu(blockdev(tmp_path / "local", locking="off"))
    disk = "100/vm-100-disk-0.raw"
    *_, options = node.task(("alloc_image", 100, "raw", None, MiB), ("activate_volume", disk, None, {}, START_HINTS),
                            ("qemu_blockdev_options", disk), source=node.site.nodes[1])
    target = cast.target(blockdev(options["filename"], locking="off"))
    assert source.migrates_to(target) and target.writes("A", MiB)


def test_a_guest_that_has_migrated_gets_its_first_disk_of_the_volume(cast, tmp_path):
    vm = Vm(Site(cast).nodes[0])
    run("truncate", "-s", "1G", tmp_path / "local")
    local = blockdev(tmp_path / "local", locking="off")
    vm.qemu = cast.target(local)
    assert cast.qemu(local).migrates_to(vm.qemu)
    *_, options = vm.node.task(*[("activate_volume", vm.disk)] * 2, ("qemu_blockdev_options", vm.disk))
    assert not plug_in(vm.qemu, options["filename"], "new") and use(vm.qemu, "new", "write -P 5")


def test_a_snapshots_memory_is_admitted_only_straight_after_its_rollback(cast):
    vm, here, there = running_vm(cast)
    vm.snapshot("one")
    assert vm.migrate(there).writes("B", MiB)
    vm.roll_back("one")
    guest = vm.start(there, *LOADSTATE)
    assert guest.reads("A", MiB) and guest.writes("C", MiB)
    vm.stop()
    assert vm.start(here, *LOADSTATE).status() == "ended"
    assert vm.start(here).reads("C", MiB)
    vm.roll_back("one")
    assert vm.start(here).reads("A", MiB) and vm.qemu.writes("D", MiB)


def test_a_guest_never_runs_between_the_saving_of_its_memory_and_its_disks_snapshot(cast):
    vm, here, _ = running_vm(cast)
    vm.snapshot("one")
    assert vm.qemu.status() == "running" and vm.qemu.writes("B", MiB)
    vm.qemu.qmp("stop")
    vm.snapshot("two")
    assert vm.qemu.status() == "paused" and not vm.qemu.qmp("cont")
    vm.config["snapshots"] = {"three": {"vmstate": "local:100/vm-100-state-three.raw"}}
    with pytest.raises(Refused, match="vmstatestorage"):
        here.call("volume_snapshot", vm.disk, "three")


@pytest.mark.parametrize("hibernate", [Vm.hibernate, Vm.hibernate_to_other_storage])
def test_a_hibernated_guest_wakes_on_another_node_but_only_once(cast, hibernate):
    vm, here, there = running_vm(cast)
    hibernate(vm)
    guest = vm.start(there, *LOADSTATE)
    assert guest.reads("A", MiB) and guest.writes("B", MiB)
    old_memory = vm.config.pop("vmstate")
    vm.stop()
    vm.config["vmstate"] = old_memory
    with pytest.raises(Refused, match="has changed since"):
        vm.start(here, *LOADSTATE)


@pytest.mark.parametrize("hibernate", [Vm.hibernate, Vm.hibernate_to_other_storage])
def test_a_hibernated_guest_does_not_wake_on_a_changed_backing_file(cast, hibernate):
    node = Site(cast, hosts=1).nodes[0]
    base, vm = node.image(node.allocate(100)), Vm(node, disk=node.allocate(100, format="qcow2"))
    run("qemu-img", "rebase", "-u", "-b", base, "-F", "raw", node.image(vm.disk))
    vm.format = "qcow2"
    assert vm.start(node).writes("A", MiB)
    hibernate(vm)
    assert vm.start(node, *LOADSTATE).writes("B", MiB)
    vm.stop()
    vm.config.pop("vmstate")
    assert vm.start(node).writes("C", MiB)
    vm.hibernate_to_other_storage()
    wait_until(lambda: not is_refused(write_to, base), "its end", PATIENCE_SECONDS)
    with pytest.raises(Refused, match="which has changed since"):
        vm.start(node, *LOADSTATE)


def vm_on_an_overlay(node):
    base, vm = node.image(node.allocate(100)), Vm(node, disk=node.allocate(100, format="qcow2"))
    run("qemu-img", "rebase", "-u", "-b", base, "-F", "raw", node.image(vm.disk))
    vm.format = "qcow2"
    assert vm.start(node).writes("A", MiB)
    return base, vm


def write_once_free(base):
    wait_until(lambda: not is_refused(write_to, base), "its end", PATIENCE_SECONDS)


def test_nor_on_one_that_changed_before_the_plug_in_heard_of_its_end(cast):
    node = Site(cast, hosts=1).nodes[0]
    base, vm = vm_on_an_overlay(node)
    vm.config |= {"lock": "suspended", "vmstate": "local:100/vm-100-state-suspend.raw"}
    vm.qemu.quit()
    write_once_free(base)
    vm.deactivate(node)
    with pytest.raises(Refused, match="which has changed since"):
        vm.start(node, *LOADSTATE)


@pytest.mark.parametrize("is_written", [False, True])
def test_a_snapshots_memory_comes_back_until_the_backing_file_changes(cast, is_written):
    node = Site(cast, hosts=1).nodes[0]
    base, vm = vm_on_an_overlay(node)
    vm.snapshot("one")
    vm.stop()
    if is_written:
        write_once_free(base)
    assert vm.start(node).writes("B", MiB)
    vm.roll_back("one")
    assert (vm.start(node, *LOADSTATE).status() == "ended") == is_written
    vm.qemu.kill()
    node.call("volume_snapshot_delete", vm.disk, "one")
    assert not [name for name in os.listxattr(node.image(vm.disk)) if name.endswith(".one")]


@pytest.mark.parametrize("kind", ["read-only disk", "ISO"])
def test_a_guest_that_only_reads_the_storage_needs_nothing_added_by_hand(cast, kind):
    site = Site(cast)
    here, there = site.nodes
    vm = Vm(here)
    if kind == "ISO":
        (here.host.mount / "template/iso").mkdir(parents=True, exist_ok=True)
        (image := here.host.mount / "template/iso/a.iso").write_bytes(bytes(MiB))
        site.lab.wait_for_release("template/iso/a.iso")
        vm.disk = "iso/a.iso"
    else:
        image = here.image(vm.disk)
    vm.config, vm.options = {"scsi0": f"vms:{vm.disk},ro=1"}, ",read-only=on"
    vm.start(here)
    assert vm.migrate(there).reads("\0", 4096)
    vm.hibernate_to_other_storage()
    assert vm.start(here, *LOADSTATE).reads("\0", 4096)
    vm.stop()
    write_once_free(image)
    assert (vm.start(here, *LOADSTATE).status() == "ended") == (kind != "ISO")


@pytest.mark.parametrize("is_written", [False, True])
def test_a_neighbours_boot_does_not_vouch_for_a_sleeper_on_their_read_only_disk(cast, is_written):
    node = Site(cast, hosts=1).nodes[0]
    shared = node.allocate(101)
    sleeper, owner = Vm(node, 100, shared), Vm(node, 101, shared)
    for vm in sleeper, owner:
        vm.config, vm.options = {"scsi0": f"vms:{shared},ro=1"}, ",read-only=on"
    sleeper.start(node)
    sleeper.hibernate_to_other_storage()
    if is_written:
        write_once_free(node.image(shared))
    assert owner.start(node).reads("\0", 4096)
    assert (sleeper.start(node, *LOADSTATE).status() == "ended") == is_written


@pytest.mark.parametrize("is_written", [False, True])
def test_a_read_only_overlay_is_rolled_back_until_its_backing_file_changes(cast, is_written):
    node = Site(cast, hosts=1).nodes[0]
    base, vm = vm_on_an_overlay(node)
    vm.stop()
    vm.config["scsi0"], vm.options = vm.config["scsi0"] + ",ro=1", ",read-only=on"
    vm.start(node)
    vm.snapshot("one")
    vm.roll_back("one")
    if is_written:
        write_once_free(base)
    assert (vm.start(node, *LOADSTATE).status() == "ended") == is_written


def test_a_rollback_does_not_vouch_for_hibernated_memory(cast):
    vm, here, _ = running_vm(cast)
    vm.snapshot("one")
    assert vm.qemu.writes("B", MiB)
    vm.hibernate()
    here.call("volume_snapshot_rollback", vm.disk, "one")
    assert vm.start(here, *LOADSTATE).status() == "ended"


def test_the_service_resumes_a_guest_whose_write_has_waited_out_a_takeover(cast):
    vm, here, there = running_vm(cast)
    fence(here.site.lab, here.host)
    here.start_service()
    assert vm.qemu.writes("B", MiB)
    assert vm.migrate(there).reads("B", MiB)


def test_the_service_ends_a_guest_whose_disk_was_taken(cast):
    vm, here, there = running_vm(cast)
    old = vm.qemu
    fence(here.site.lab, here.host)
    assert vm.start(there).writes("B", MiB)
    here.start_service()
    old.process.wait(PATIENCE_SECONDS)
    vm.deactivate(here)
    assert vm.migrate(here).reads("B", MiB)


def test_a_recovered_guest_migrates_and_rolls_back_while_its_old_node_is_down(cast):
    vm, dead, here, there = running_vm(cast, hosts=3)
    vm.snapshot("one")
    assert vm.qemu.writes("B", MiB)
    dead.host.kill()
    vm.qemu.kill()
    assert vm.start(here).reads("B", MiB) and vm.qemu.writes("C", MiB)
    assert vm.migrate(there).reads("C", MiB)
    vm.roll_back("one")
    assert vm.start(there, *LOADSTATE).reads("A", MiB)


def test_a_tpm_counts_from_its_first_start_through_migrations(cast):
    here, there = Site(cast).nodes
    vm = Vm(here)
    state = here.allocate(vm.id, size=4 * MiB)
    vm.config["tpmstate0"] = f"vms:{state},version=v2.0"
    guest = TpmGuest.boot(cast, *vm.prepare(here, ("map_volume", state)))
    guest.make_counter()
    for node in (there, here):
        assert guest.counts()
        target = TpmGuest(cast, *vm.prepare(node, ("map_volume", state), source=vm.node), "-incoming", "defer")
        assert guest.qemu.migrates_to(target.qemu) and target.counts() and target.qemu.writes("A", MiB)
        guest.quit()
        vm.deactivate(vm.node)
        guest, vm.node = target, node
    guest.kill()
    vm.deactivate(here)
    assert TpmGuest.boot(cast, *vm.prepare(here, ("map_volume", state))).counter() == 4


def test_cloud_init_is_rewritten_under_its_guest(cast):
    node = Site(cast).nodes[0]
    vm = Vm(node)
    medium = node.allocate(vm.id, "vm-100-cloudinit.raw", 4 * MiB)
    vm.config["ide2"] = f"vms:{medium},media=cdrom"
    file = f"driver=file,locking=off,filename={node.image(medium)}"
    guest = vm.start(node, "-blockdev", f"node-name=medium,read-only=on,{file}")
    assert guest.writes("A", MiB) and use(guest, "medium", "read -P 0")
    node.call("activate_volume", medium)
    run("qemu-io", "--image-opts", file, "-c", "write -P 7 0 64k")
    assert use(guest, "medium", "read -P 7")
