"""Under libvirt a rightful guest gets its disks with nothing added, and a stale one is refused early."""

import contextlib
import os
import subprocess

import pytest
from libvirt_site import AS_SHARED, TUNNEL, LibvirtSite, has_file
from processes import wait_until

both_ways = pytest.mark.parametrize("on_a_socket", [False, True], ids=["file", "socket"])


@pytest.fixture
def make_site(make_lab):
    with contextlib.ExitStack() as stack:
        yield lambda on_a_socket=False, hosts=2: LibvirtSite(
            stack, make_lab(hosts=hosts, size="16G", mount_options=AS_SHARED), on_a_socket)


def change_image(site):
    site.lab.wait_for_release("disk")
    subprocess.run(["qemu-io", "-c", "write 2M 4k", site.lab.hosts[-1].mount / "disk"], check=True)
    site.lab.wait_for_release("disk")


@both_ways
def test_a_guest_migrates_through_tunnels_as_fast_as_libvirt_can(make_site, on_a_socket):
    site = make_site(on_a_socket)
    first, second = site.hosts
    site.start(first)
    for source, target in [(first, second), (second, first)] * 2:
        assert not site.migrate(source, target, *TUNNEL)
    first.virsh("suspend", "vm")
    assert not site.migrate(first, second, *TUNNEL)
    second.virsh("resume", "vm")
    site.wait_until_marked(second)
    assert "<other:note" in second.virsh("dumpxml", "vm")


@both_ways
def test_a_saved_guest_is_restored_until_its_disk_changes(make_site, on_a_socket):
    site = make_site(on_a_socket, hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    site.start(host)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved)
    site.wait_until_marked(host)
    host.virsh("destroy", "vm")
    change_image(site)
    assert "has changed since" in host.attempt("restore", saved).stderr
    site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("restore", saved)
    site.wait_until_marked(host)
    host.virsh("destroy", "vm")
    assert "has changed since" in host.attempt("restore", saved).stderr


def test_a_managed_save_is_refused_after_a_boot_elsewhere(make_site):
    site = make_site()
    first, second = site.hosts
    first.virsh("define", site.xml(first))
    for letter in "AB":
        first.virsh("start", "vm")
        site.write(first, letter)
        site.wait_until_marked(first)
        first.virsh("managedsave", "vm")
    site.start(second)
    site.write(second, "C")
    second.virsh("destroy", "vm")
    assert "has changed since" in first.attempt("start", "vm").stderr
    first.virsh("start", "vm", "--force-boot")
    site.write(first, "D")


def test_a_revert_works_and_a_snapshot_of_memory_alone_goes_stale(make_site):
    site = make_site()
    first, second = site.hosts
    first.virsh("define", site.xml(first))
    site.start(first)
    first.virsh("snapshot-create-as", "vm", "memory", "--no-metadata", "--memspec", site.scratch / "memory",
                "--diskspec", "vda,snapshot=no")
    first.virsh("snapshot-create-as", "vm", "whole")
    site.write(first, "A")
    first.virsh("destroy", "vm")
    assert "has changed since" in second.attempt("restore", site.scratch / "memory").stderr
    first.virsh("snapshot-revert", "vm", "whole")
    site.write(first, "B")


@both_ways
def test_a_stale_guest_stays_where_it_is(make_site, on_a_socket):
    site = make_site(on_a_socket, hosts=3)
    stale, rightful, target = site.hosts
    site.start(stale)
    site.fence(stale)
    site.start(rightful)
    assert f"{stale.host.name} does not hold" in site.migrate(stale, target)
    assert not site.migrate(rightful, target)
    site.wait_until_marked(target)
    target.virsh("destroy", "vm")
    change_image(site)
    assert "no host holds it" in site.migrate(stale, target)
    os.rename(target.host.mount / "disk", target.host.mount / "old")
    site.create_image("disk")
    assert "no host holds it" in site.migrate(stale, target)
    assert stale.virsh("domstate", "vm") == "running"


def test_xml_with_no_mark_needs_the_operator_to_name_the_source(make_site):
    site = make_site()
    first, second = site.hosts
    site.start(first)
    assert "--here --from HOST" in site.migrate(first, second, *TUNNEL, "--xml", site.xml(second))
    site.write(first, "A")
    site.lab.atsfs("handoff", second.host.mount / "disk", "--here", "--from", first.host.name)
    assert not site.migrate(first, second, *TUNNEL, "--xml", site.xml(second))
    site.write(second, "B")


def test_a_definition_with_an_old_mark_is_moved_and_started(make_site):
    site = make_site()
    first, second = site.hosts
    site.start(first)
    first.virsh("define", site.file_with(first.virsh("dumpxml", "vm")))
    first.virsh("destroy", "vm")
    change_image(site)
    first.virsh("migrate", "--offline", "--persistent", "vm", second.uri, f"unix://{site.scratch}/unused")
    second.virsh("start", "vm")
    site.write(second, "A")


def test_disks_are_plugged_in_and_block_jobs_run_between_migrations(make_site):
    site = make_site()
    first, second = site.hosts
    site.start(first)
    first.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--diskspec",
                f"vda,file={site.volume}/top")
    site.write(first, "A", "top")
    assert not site.migrate(first, second, *TUNNEL)
    second.virsh("blockcommit", "vm", "vda", "--active", "--pivot", "--wait")
    site.write(second, "B")
    second.virsh("attach-disk", "vm", site.create_image("more"), "vdb", "--subdriver", "qcow2", "--cache", "none")
    second.virsh("blockcopy", "vm", "vda", site.volume / "copy", "--wait", "--pivot")
    assert not site.migrate(second, first, *TUNNEL)
    site.write(first, "C", "copy")
    site.write(first, "D", "more", disk=1)


def start_on_local_storage(site, host):
    local = site.scratch / "local"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", local, "64M"], check=True)
    host.virsh("create", site.xml(host, local))
    wait_until(lambda: "atsfs:hosts" in host.virsh("dumpxml", "vm"), "the mark")
    return local


def test_a_restored_guest_gets_its_first_disk_of_a_volume(make_site):
    site = make_site(hosts=1)
    (host,) = site.hosts
    start_on_local_storage(site, host)
    host.virsh("save", "vm", site.scratch / "saved")
    host.virsh(f"restore {site.scratch}/saved; attach-disk vm {site.volume}/disk vdb --subdriver qcow2 --cache none")
    site.write(host, "A", disk=1)


def test_a_migration_copies_a_disk_onto_the_volume(make_site):
    site = make_site()
    first, second = site.hosts
    local = start_on_local_storage(site, first)
    xml = first.virsh("dumpxml", "--migratable", "vm").replace(str(local), f"{site.volume}/disk")
    assert not site.migrate(first, second, "--copy-storage-all", "--disks-uri", f"unix://{site.scratch}/disks",
                            "--xml", site.file_with(xml))
    site.write(second, "A")


def test_the_firmwares_variables_count_as_a_disk(make_site):
    site = make_site()
    first, second = site.hosts
    firmware = (f"<loader readonly='yes' type='pflash'>{site.file_with(' ' * 2**17)}</loader>"
                f"<nvram>{site.create_image('variables', '128K', 'raw')}</nvram>")
    first.virsh("create", site.xml(first, firmware=firmware))
    site.wait_until_marked(first, "variables")
    assert not site.migrate(first, second, *TUNNEL)
    for image in ("variables", "disk"):
        site.wait_until_marked(second, image)
    second.virsh("save", "vm", site.scratch / "saved")
    first.virsh("restore", site.scratch / "saved")
    site.wait_until_marked(first, "variables")


def test_a_dead_hosts_guest_is_started_on_the_disk_that_it_had_last(make_site):
    site = make_site()
    dead, survivor = site.hosts
    kept = survivor.host.mount / ".domains"

    def wait_until_kept_by(*hosts):
        def is_so():
            with contextlib.suppress(OSError):  # the hook replaces the file
                found = {path.parent.name: path.read_text() for path in kept.glob("*/vm.xml")}
                are_current = all(has_file(xml, "/top") for xml in found.values())
                return are_current and list(found) == [host.host.name for host in hosts]
        wait_until(is_so, "the hook to keep the present XML")

    site.start(dead)
    dead.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--diskspec", f"vda,file={site.volume}/top")
    wait_until_kept_by(dead)
    xml = kept / dead.host.name / "vm.xml"
    assert (kept.stat().st_mode & 0o777, xml.stat().st_mode & 0o777) == (0o700, 0o600)
    assert "atsfs:hosts" not in xml.read_text()
    dead.host.kill()
    site.lab.atsfs("evict", survivor.host.mount, dead.host.name)
    survivor.virsh("create", xml)
    site.write(survivor, "A", "top")
    wait_until_kept_by(survivor)
    survivor.virsh("destroy", "vm")
    wait_until_kept_by()
