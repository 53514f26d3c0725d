"""A domain whose overlay is on other storage brings no ticket, so its mark says how its bases stood."""

import re
import subprocess

import pytest
from bare_qemu import blockdev
from libvirt_site import TUNNEL
from test_libvirt_tickets import change_image, make_site
from test_restore_with_xml import remove_stamp
from test_tickets import save, settled
from test_what_guests_keep import is_refused, write_to

from mounted import MiB, run
from processes import wait_until

__all__ = ["make_site"]
UNSAFE = [*TUNNEL, "--unsafe"]  # libvirt cannot tell that the overlay's directory is shared


def create_overlay(site):
    top = site.scratch / "top"
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", site.volume / "disk", "-F", "qcow2", top, "64M")
    top.chmod(0o666)
    return top


def wait_until_its_base_is_marked(host, but=None):
    entry = rf":{(host.host.mount / 'disk').stat().st_ino}&quot;: &quot;(\w+)"
    return wait_until(lambda: set(re.findall(entry, host.virsh("dumpxml", "vm"))) - {but}, "its base's mark", 120).pop()


def start_on_an_overlay(site, host):
    host.virsh("create", site.xml(host, create_overlay(site)))
    return wait_until_its_base_is_marked(host)


@pytest.mark.parametrize("is_written", [False, True])
def test_a_fenced_domain_migrates_only_while_its_base_is_unchanged(make_site, is_written):
    site = make_site()
    first, second = site.hosts
    start_on_an_overlay(site, first)
    for source, target in (first, second), (second, first):
        assert not site.migrate(source, target, *UNSAFE)
    site.fence(first)
    if is_written:
        change_once_free(site)
        assert "has changed since" in site.migrate(first, second, *UNSAFE)
    else:
        site.lab.atsfs("resume", first.host.mount)
        assert not site.migrate(first, second, *UNSAFE)


@pytest.mark.parametrize("is_stale", [False, True])
def test_an_overlay_elsewhere_takes_no_refused_domain_past_its_ticket(make_site, is_stale):
    site = make_site()
    first, second = site.hosts
    site.start(first)
    site.write(first, "A")
    if is_stale:
        site.fence(first)
        change_image(site)
    first.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external",
                "--diskspec", f"vda,file={create_overlay(site)}")
    wait_until_its_base_is_marked(first)
    complaint = site.migrate(first, second, *UNSAFE)
    assert "changed since" in complaint if is_stale else not complaint


def test_a_save_is_restored_until_its_base_changes(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    first = start_on_an_overlay(site, host)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved)
    host.virsh("save", "vm", saved)
    change_once_free(site)
    assert "has changed since" in host.attempt("restore", saved).stderr
    site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("restore", saved)
    wait_until_its_base_is_marked(host, but=first)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved)


def test_so_is_one_whose_overlay_is_on_the_same_volume(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    top = host.host.mount / "top"
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", site.volume / "disk", "-F", "qcow2", top, "64M")
    top.chmod(0o666)
    host.virsh("create", site.xml(host, site.volume / "top"))
    wait_until_its_base_is_marked(host)
    host.virsh("save", "vm", saved)
    change_once_free(site)
    assert f"{site.volume}/disk: it has changed since" in host.attempt("restore", saved).stderr


def test_so_is_the_memory_of_an_internal_snapshot(make_site):
    site = make_site(hosts=1)
    host, = site.hosts
    host.virsh("define", site.xml(host, create_overlay(site)))
    host.virsh("start", "vm")
    wait_until_its_base_is_marked(host)
    host.virsh("snapshot-create-as", "vm", "one")
    host.virsh("snapshot-revert", "vm", "one", "--running")
    host.virsh("destroy", "vm")
    change_once_free(site)
    assert "has changed since" in host.attempt("snapshot-revert", "vm", "one", "--running").stderr
    host.virsh("start", "vm")
    host.virsh("destroy", "vm")
    site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("snapshot-revert", "vm", "one", "--running")


def test_so_is_one_that_only_reads_a_disk(make_site):
    site = make_site()
    (first, second), saved = site.hosts, site.scratch / "saved"
    first.virsh("create", site.file_with(site.xml(first).read_text().replace("</disk>", "<readonly/></disk>")))
    wait_until_its_base_is_marked(first)
    assert not site.migrate(first, second, *TUNNEL)
    second.virsh("save", "vm", saved)
    second.virsh("restore", saved)
    second.virsh("save", "vm", saved)
    change_once_free(site)
    assert "has changed since" in second.attempt("restore", saved).stderr


@pytest.mark.parametrize("is_written", [False, True])
def test_a_save_of_an_earlier_release_goes_by_the_time_of_its_base(make_site, is_written):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    top = host.host.mount / "top"
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", site.volume / "disk", "-F", "qcow2", top, "64M")
    top.chmod(0o666)
    host.virsh("create", site.xml(host, site.volume / "top"))
    site.write(host, "A", "top")
    site.wait_until_marked(host, "top")
    host.virsh("save", "vm", saved)
    older, count = re.subn(rb' (bases|stamped)="[^"]*"', lambda found: b" " * len(found[0]), saved.read_bytes())
    assert count == 2
    saved.write_bytes(older)
    remove_stamp(saved)
    if is_written:
        change_once_free(site)
        assert "newer than this guest's disks" in host.attempt("restore", saved).stderr
        site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("restore", saved)


def test_a_save_that_has_only_a_snapshot_on_the_volume_is_restored(make_site):
    site = make_site(hosts=1)
    (host,), saved, top = site.hosts, site.scratch / "saved", site.scratch / "top"
    (host.host.mount / "disk").chmod(0o644)
    site.lab.atsfs("snapshot", "create", host.host.mount / "disk@gold")
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", site.volume / "disk@gold", "-F", "qcow2", top, "64M")
    top.chmod(0o666)
    host.virsh("create", site.xml(host, top))
    wait_until(lambda: 'bases="{&quot;' in host.virsh("dumpxml", "vm"), "its base's mark", 120)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved)


def test_a_save_that_has_no_mark_does_not_come_onto_a_base(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    start_on_an_overlay(site, host)
    host.virsh("save", "vm", saved)
    xml = re.sub(r"<atsfs:hosts.*?</atsfs:hosts>", "", host.virsh("save-image-dumpxml", saved), flags=re.DOTALL)
    host.virsh("save-image-define", saved, site.file_with(xml))
    assert "brings nothing that says how it stood" in host.attempt("restore", saved).stderr
    site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("restore", saved)


def change_once_free(site):
    command = ["qemu-io", "-c", "write 2M 4k", site.lab.hosts[-1].mount / "disk"]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the end of its readers", 120)
    site.lab.wait_for_release("disk")


def test_a_bare_guest_is_not_restored_onto_a_changed_base(cast, tmp_path):
    lab = cast.lab(hosts=1)
    base = lab.hosts[0].mount / "base"
    base.write_bytes(b"b" * MiB)
    lab.wait_for_release("base")
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", base, "-F", "raw", tmp_path / "top", "1G")
    disk = [word.replace("direct=on", "direct=off") for word in blockdev(tmp_path / "top", "qcow2")]
    source = cast.qemu(disk)
    saved = save(source, lab.directory / "saved")
    source.quit()
    wait_until(lambda: not is_refused(write_to, base), "its end", 120)
    lab.wait_for_release("base")
    guest = cast.target(disk)
    guest.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    settled(guest)
    assert guest.status() != "running"
