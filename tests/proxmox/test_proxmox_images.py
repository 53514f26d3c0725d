"""Images that the plug-in makes, lists, clones and removes."""

import random

import pytest
from check.test_restored_superblock import stranger_on
from mounted import GiB, MiB
from proxmox_site import Refused, Site, Vm


def listed(node, *arguments):
    return {image["volid"]: image["size"] for image in node.call("list_images", *arguments)}


def test_a_directory_that_is_no_volume_is_refused(cast, tmp_path):
    node = Site(cast, hosts=1).nodes[0]
    node.storage["path"] = str(tmp_path)
    with pytest.raises(Refused, match="no atsfs volume is mounted"):
        node.call("activate_storage")
    assert node.call("status") is None and not (tmp_path / "images").exists()
    assert node.call("check_config", 1)["shared"] == 1


def test_images_are_thin_and_every_node_lists_them(cast):
    here, there = Site(cast).nodes
    first, second, other = here.allocate(100), there.allocate(100, size=2 * GiB), here.allocate(101)
    assert listed(there, 100) == {f"vms:{first}": GiB, f"vms:{second}": 2 * GiB}
    assert listed(there) == listed(here, 100) | listed(here, 101)
    assert listed(there, 100, [f"vms:{other}"]) == {f"vms:{other}": GiB} and not listed(there, 102)
    large = here.allocate(102, size=8192 * GiB, format="qcow2")
    assert here.image(large).stat().st_size < MiB


def test_one_damaged_disk_hides_no_other(cast):
    site = Site(cast, hosts=1)
    (node,), lab = site.nodes, site.lab
    damaged, sound = node.allocate(100), node.allocate(101)
    node.host.stop()
    for copy in lab.json("inspect", lab.url, "root", f"/images/{damaged}")["records"]:
        with stranger_on(lab.url) as stranger:
            stranger.write(copy["sector"], bytes(512), fua=True)
    node.host.start()
    assert listed(node) == {f"vms:{damaged}": 0, f"vms:{sound}": GiB}


def test_a_stream_is_imported_sparsely_and_whole_or_not_at_all(cast, tmp_path):
    here, there = Site(cast).nodes
    data = random.randbytes(MiB) + bytes(8 * MiB) + random.randbytes(1024)
    stream, disk = len(data).to_bytes(8, "little") + data, "100/vm-100-disk-0.raw"

    def receive(content, may_rename=0):
        (tmp_path / "in").write_bytes(content)
        return here.call("volume_import", str(tmp_path / "in"), disk, "raw+size", None, None, 0, may_rename)

    for spoilt, complaint in ((stream[:-1], "shorter"), (stream + b"x", "longer")):
        with pytest.raises(Refused, match=complaint):
            receive(spoilt)
    assert not listed(there)
    assert receive(stream) == f"vms:{disk}" and there.image(disk).stat().st_blocks * 512 <= 2 * MiB
    assert receive(stream, may_rename=1) == "vms:100/vm-100-disk-1.raw"
    there.call("volume_export", str(tmp_path / "out"), disk, "raw+size")
    assert (tmp_path / "out").read_bytes() == stream


def test_linked_clones_outlive_their_template(cast):
    here, there = Site(cast).nodes
    vm = Vm(here)
    assert vm.start(here).writes("A", MiB)
    with pytest.raises(Refused, match="only a template or a snapshot"):
        here.call("clone_image", vm.disk, 101)
    vm.stop()
    template = here.call("create_base", vm.disk)
    one, two = (Vm(node, vmid, node.call("clone_image", template, vmid)) for node, vmid in ((here, 101), (there, 102)))
    assert one.start(here).reads("A", MiB) and one.qemu.writes("B", MiB)
    here.call("free_image", template, 1, "raw")
    assert two.start(there).reads("A", MiB) and one.migrate(there).reads("B", MiB)
    assert set(listed(here)) == {"vms:101/vm-101-disk-0.raw", "vms:102/vm-102-disk-0.raw"}


def test_snapshots_are_cloned_follow_a_disk_to_another_vm_and_go_with_it(cast):
    here, there = Site(cast).nodes
    vm = Vm(here)
    assert vm.start(here).writes("A", MiB)
    here.task(("volume_snapshot", vm.disk, "one"), ("volume_snapshot", vm.disk, "two"))
    assert vm.qemu.writes("B", MiB)
    here.call("volume_snapshot_delete", vm.disk, "two")
    with pytest.raises(Refused, match="cannot roll back"):
        vm.roll_back("two")
    clone = Vm(there, 102, there.call("clone_image", vm.disk, 102, "one"))
    vm.stop()

    heir = Vm(here, 101, here.call("rename_volume", vm.disk, 101, "vm-101-disk-0.raw").removeprefix("vms:"))
    here.call("volume_snapshot_rollback", heir.disk, "one")
    assert heir.start(here).reads("A", MiB)
    heir.qemu.quit()
    here.call("free_image", heir.disk)  # with no deactivation, as for a fleecing image
    assert not here.exports() and list(listed(there)) == [f"vms:{clone.disk}"]
    assert clone.start(there).reads("A", MiB)
