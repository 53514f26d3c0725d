"""Starts that fail, frees that are refused, and templates that change."""

import os

import pytest
from bare_qemu import blockdev
from cast import create, peek
from known_issues import expect, known_issue
from mounted import MiB, run
from proxmox_site import Refused, Site, Vm
from test_loaded_state import LOADSTATE
from test_managed_guests import plug_in, use
from test_proxmox_guests import running_vm


@pytest.mark.parametrize("failures", [6])
def test_a_hibernated_guest_wakes_after_wakes_that_failed(cast, failures):
    vm, here, _ = running_vm(cast)
    vm.hibernate()
    for _ in range(failures):  # QEMU opens the disk, and then misses a device
        assert vm.start(here, *LOADSTATE, "-device", "virtio-net-pci,netdev=missing").status() == "ended"
        vm.qemu.kill()
        vm.deactivate(here)
    assert vm.start(here, *LOADSTATE).reads("A", MiB)


def test_a_start_says_which_drive_would_freeze_the_vm_in_a_stall(cast):
    here, _ = Site(cast).nodes
    vm = Vm(here)
    for key, options, controller, is_safe in [
            ("scsi0", ",iothread=1", "virtio-scsi-single", True), ("scsi0", "", "virtio-scsi-single", False),
            ("scsi0", ",iothread=1", "virtio-scsi-pci", False), ("virtio0", ",aio=native,iothread=on", "lsi", True),
            ("sata0", ",aio=threads", "lsi", True), ("ide0", ",aio=native", "lsi", False),
            ("efidisk0", "", "lsi", True)]:
        vm.config = {key: f"vms:{vm.disk}{options}", "scsihw": controller}
        vm.prepare(here)
        assert (f"give {key} aio=threads" not in here.task_log) == is_safe, vm.config


@pytest.mark.parametrize("owner", [100, 999])
def test_a_guest_wakes_on_a_disk_that_is_named_for_another_vm(cast, owner):
    here, _ = Site(cast).nodes
    vm = Vm(here, 100, here.allocate(owner))
    assert vm.start(here).writes("A", MiB)
    vm.hibernate()
    assert vm.start(here, *LOADSTATE).reads("A", MiB)


@pytest.mark.parametrize("why", ["running here", "running elsewhere", "protected", "on the mount"])
def test_a_free_that_is_refused_keeps_the_snapshots(cast, why):
    vm, here, there = running_vm(cast)
    here.call("volume_snapshot", vm.disk, "one")
    if why == "protected":
        vm.stop()
        here.site.lab.atsfs("protect", here.image(vm.disk))
    if why == "on the mount":
        vm.stop()
        assert cast.qemu(blockdev(there.image(vm.disk), locking="off")).writes("B", MiB)
    with pytest.raises(Refused):
        (here if why == "running here" else there).call("free_image", vm.disk)
    assert os.path.exists(f"{here.image(vm.disk)}@one")


@pytest.mark.parametrize("was_cloned", [False, True])
def test_a_linked_clone_has_what_its_template_holds(cast, was_cloned):
    here, _ = Site(cast).nodes
    template = here.call("create_base", here.allocate(50))
    if was_cloned:
        here.call("clone_image", template, 100)
    run("qemu-io", "-f", "raw", here.image(template), "-c", "write -P 65 0 1M", check=False)  # as virt-customize
    assert peek(here.image(here.call("clone_image", template, 101))) == peek(here.image(template))


def test_clones_of_an_unchanged_template_share_one_snapshot(cast):
    here, _ = Site(cast).nodes
    template = here.call("create_base", here.allocate(50))

    def snapshots_after_a_clone(vmid):
        here.call("clone_image", template, vmid)
        return [row["identity"] for row in here.site.lab.json("snapshot", "list", here.image(template))]

    assert snapshots_after_a_clone(100) == snapshots_after_a_clone(101)


@pytest.mark.parametrize("is_written", [True, False])
def test_a_migrated_guest_can_move_on_with_a_first_disk_that_was_plugged_in(cast, tmp_path, is_written):
    here, there = Site(cast).nodes
    vm = Vm(here)
    local = blockdev(create(tmp_path / "other-storage"), locking="off")
    vm.qemu = cast.target(local)
    assert cast.qemu(local).migrates_to(vm.qemu)
    *_, options = here.task(("activate_volume", vm.disk), ("qemu_blockdev_options", vm.disk))
    assert not plug_in(vm.qemu, options["filename"], "new")
    assert not is_written or use(vm.qemu, "new", "write -P 5")
    assert not vm.qemu.qmp("device_add", driver="virtio-blk-pci", drive="new", id="plugged")
    vm.prepare(there, source=here)
    assert here.site.lab.json("ls", here.image(vm.disk))["files"][0]["holder"] == "h0"


@known_issue("nothing tells the plug-in which VM has had the disk")
def test_a_guest_wakes_from_other_storage_on_a_disk_of_another_vm(cast):
    here, _ = Site(cast).nodes
    vm = Vm(here, 100, here.allocate(999))
    assert vm.start(here).writes("A", MiB)
    vm.hibernate_to_other_storage()
    expect(vm.start(here, *LOADSTATE).reads("A", MiB), "its memory is refused")
