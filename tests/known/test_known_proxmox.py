"""Guests for which the Proxmox plug-in has no ticket, or makes no export."""

from concurrent.futures import ThreadPoolExecutor, wait

from cast import fence
from known_issues import expect, known_issue
from mounted import MiB
from proxmox.proxmox_site import Site, Vm
from test_loaded_state import LOADSTATE
from test_managed_guests import plug_in, use


@known_issue("a backup carries no ticket")
def test_a_guest_wakes_from_a_restored_backup_of_its_hibernation(cast):
    node = Site(cast, hosts=1).nodes[0]
    vm = Vm(node)
    node.image(vm.disk).write_bytes(b"A" * 2 * MiB)
    state = node.allocate(vm.id, f"vm-{vm.id}-state-suspend-2027-01-08.raw")
    vm.config |= {"lock": "suspended", "vmstate": f"vms:{state}"}
    expect(vm.start(node, *LOADSTATE).reads("A", MiB), "its memory is refused")


@known_issue("the plug-in looks for the QEMU of the VM that the disk is named for")
def test_a_plugged_disk_of_another_vm_waits_out_a_takeover(cast):
    node = Site(cast).nodes[0]
    lab, vm, disk = node.site.lab, Vm(node), node.allocate(999)
    guest = vm.start(node)
    vm.config["scsi1"] = f"vms:{disk}"
    *_, options = node.task(("activate_volume", disk), ("qemu_blockdev_options", disk))
    assert not plug_in(guest, options["filename"], "new") and use(guest, "new", "write -P 5")
    fence(lab, node.host)
    with ThreadPoolExecutor() as pool:
        write = pool.submit(use, guest, "new", "write -P 6")
        wait([write], timeout=10)
        lab.atsfs("resume", node.host.mount, check=False)
    expect(write.result(), "its write failed")
