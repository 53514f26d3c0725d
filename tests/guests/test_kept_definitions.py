"""A recovery boots the XML that a domain had last, or refuses. See journal/restarting-domains.md."""

import contextlib
import os
import subprocess

import pytest
from libvirt_site import has_file
from test_lost_domains import PATIENCE, RESTART, keeps, make_site, running

from mounted import MiB
from processes import ROOT, wait_until

__all__ = ["make_site"]
RESUME = "<atsfs:resume xmlns:atsfs='urn:atsfs:libvirt:resume'/>"
# QEMU opens its disks before it finds that this is missing.
ONLY_AT_HOME = """<disk type='file'><driver name='qemu' type='qcow2'/><source file='/var/lib/libvirt/own'/>
  <backingStore/><target dev='vdz' bus='virtio'/><readonly/></disk>"""


def second_disk(path, more=""):
    return (f"<disk type='file'><driver name='qemu' type='raw' cache='none'/><source file='{path}'/>"
            f"<target dev='vdb' bus='virtio'/>{more}</disk>")


def kept_file(host, seen_by=None, kind="xml"):
    return (seen_by or host).host.mount / f".domains/{host.host.name}/vm.{kind}"


def wait_until_kept(host, text, has=has_file):
    def has_it():
        with contextlib.suppress(OSError):  # the hook replaces the file
            xml = kept_file(host).read_text()
            return has(xml, text) and xml
    return wait_until(has_it, "the hook to keep the present XML", PATIENCE)


def add_overlay(site, host, *more):
    host.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata",
               "--diskspec", f"vda,file={site.volume}/top", *more)


def test_the_base_of_an_overlay_that_the_hook_has_not_seen_is_not_booted(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm", devices=second_disk(site.create_image("data", format="raw")))
    old = wait_until_kept(dead, "/disk")
    add_overlay(site, dead, "--diskspec", "vdb,snapshot=no")
    site.write(dead, "B", "top")
    wait_until_kept(dead, "/top")
    site.cut_power(dead)
    site.lab.atsfs("evict", heir.host.mount, "h0")
    new = kept_file(dead, heir).read_text()
    kept_file(dead, heir).write_text(old)  # as if the host had died sooner
    refused = site.vm(heir, "recover", "h0")
    assert refused.returncode == 1 and "/disk was released" in refused.stdout and not running(heir)
    kept_file(dead, heir).write_text(new)
    assert site.vm(heir, "recover", "h0").returncode == 0 and "/top" in heir.virsh("domblklist", "vm")


def test_a_disk_that_another_host_has_lost_does_not_make_an_xml_current(make_site):
    site = make_site(3)
    target, home, heir = site.hosts
    site.define_and_start(target, "vm")
    old = wait_until_kept(target, "/disk")
    target.virsh("destroy", "vm")
    site.lab.wait_for_release("disk")
    site.define_and_start(home, "vm", devices=second_disk(site.create_image("data", format="raw")))
    for host in (target, home):
        site.cut_power(host)
        site.lab.atsfs("evict", heir.host.mount, host.host.name)
    kept_file(target, heir).write_text(old)  # as a migration's target leaves it, if it dies in the copy
    assert "vm: stopped" in site.vm(heir, "recover", "h0").stdout and not running(heir)
    assert site.vm(heir, "recover", "h1").returncode == 0 and "/data" in heir.virsh("domblklist", "vm")


def test_an_xml_that_a_full_volume_cannot_replace_is_not_booted(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm")
    with open(dead.host.mount / "filler", "wb") as filler:
        size, step = 0, 1024 * MiB
        while step >= MiB:
            try:
                os.posix_fallocate(filler.fileno(), size, step)
                size += step
            except OSError:
                step //= 2
    (site.scratch / "more").write_bytes(bytes(MiB))
    dead.virsh("attach-device", "vm", site.file_with(second_disk(site.scratch / "more")))

    def is_out_of_force():
        try:
            return "/more" in kept_file(dead).read_text()
        except OSError:
            return not keeps(dead)
    wait_until(is_out_of_force, "the hook to withdraw the old XML", 60)
    site.cut_power(dead)
    site.lab.atsfs("evict", heir.host.mount, "h0")
    (heir.host.mount / "filler").unlink()
    said = site.vm(heir, "recover", "h0").stdout
    assert "/more" in heir.virsh("domblklist", "vm") if running(heir) else "its disks were changed" in said


def test_a_failed_start_is_owed_only_until_the_disks_are_used(make_site):
    site = make_site(2)
    home, unfit = site.hosts
    home.run_inside("qemu-img", "create", "-q", "-f", "qcow2", "/var/lib/libvirt/own", "1M")
    (unfit.own / "var/lib/libvirt/own").write_bytes(bytes(MiB))
    site.define_and_start(home, "vm", devices=ONLY_AT_HOME)
    site.fence(home)
    for _ in range(2):
        assert "qcow2" in site.vm(unfit, "recover", "h0").stdout
    home.virsh("destroy", "vm")
    site.lab.wait_for_release("disk")
    subprocess.run(["qemu-io", "-c", "write 0 4k", home.host.mount / "disk"], check=True, timeout=PATIENCE)
    site.lab.wait_for_release("disk")
    assert "vm: stopped" in site.vm(home, "recover", "h0").stdout and not running(home)


def test_a_guest_that_resumes_after_a_peers_failed_start_is_kept_again(make_site):
    site = make_site(2)
    home, unfit = site.hosts
    (home.own / "var/lib/libvirt/logs").mkdir()
    site.define_and_start(home, "vm", devices="<serial type='file'><source path='/var/lib/libvirt/logs/vm'/></serial>")
    site.write(home, "A")
    site.fence(home)
    assert "/var/lib/libvirt/logs/vm" in site.vm(unfit, "recover", "h0").stdout
    site.lab.atsfs("resume", home.host.mount)
    wait_until(lambda: keeps(home) and not kept_file(home, kind="failed").exists(), "its XML to be back", 60)


def test_a_name_that_is_another_domains_id_ends_the_right_domain(make_site):
    site = make_site(2)
    home, peer = site.hosts
    site.define_and_start(home, "2", RESTART)
    site.define_and_start(home, "other", RESUME)
    assert home.virsh("domid", "other") == "2"
    home.host.pause()
    site.lab.atsfs("evict", peer.host.mount, "h0")
    assert site.vm(peer, "recover", "h0", "2").returncode == 0
    home.host.resume()
    wait_until(lambda: len(running(home)) < 2, "the end of its twin", PATIENCE)
    assert running(home) == ["other"]


def test_a_domain_that_arrives_paused_keeps_its_disk_and_is_recovered(make_site):
    site = make_site(2)
    first, second = site.hosts
    site.start(first)
    site.write(first, "A")
    first.virsh("suspend", "vm")
    assert not site.migrate(first, second)
    with pytest.raises(OSError, match="busy"):
        (second.host.mount / "disk").unlink()
    wait_until(lambda: site.listed(first) == {("vm", "h1", "paused")}, "its arrival to be noted", 60)
    for host in site.hosts:
        assert "vm: held" in site.vm(host, "recover", "h1").stdout
    site.cut_power(second)
    wait_until(lambda: site.listed(first) == {("vm", "h1", "lost")}, "its host's silence", PATIENCE)
    assert site.vm(first, "recover", "h1").returncode == 0 and running(first) == ["vm"]


def test_domains_that_share_a_disk_or_use_a_pool_are_recovered(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    (dead.host.mount / "pool").mkdir()
    for host in site.hosts:
        host.virsh("pool-create-as", "vms", "dir", "--target", site.volume / "pool")
    dead.virsh("vol-create-as", "vms", "new", "64M", "--allocation", "0")
    shared = second_disk(site.create_image("common", format="raw"), "<shareable/>")
    pooled = ("<disk type='volume'><driver name='qemu' type='raw' cache='none'/><source pool='vms' volume='new'/>"
              "<target dev='vdb' bus='virtio'/></disk>")
    for name, devices in {"a": shared, "b": shared, "c": pooled}.items():
        site.define_and_start(dead, name, devices=devices)
    site.cut_power(dead)
    site.lab.atsfs("evict", heir.host.mount, "h0")
    assert [site.vm(heir, "recover", "h0", name).stdout for name in "abc"] == [f"{name}: started\n" for name in "abc"]


def test_a_domain_that_only_reads_a_volume_is_resumed(make_site):
    site = make_site(2)
    home, top = site.hosts[0], site.scratch / "top"
    home.run_inside("qemu-img", "create", "-q", "-f", "qcow2", "-F", "qcow2", "-b", site.volume / "disk", top)
    home.virsh("create", site.file_with(site.xml(home, top).read_text().replace("</metadata>", RESUME + "</metadata>")))
    site.fence(home)
    wait_until(lambda: "is resumed" in home.host.log_text(), "the resume", 60)


def test_settings_may_begin_with_a_byte_order_mark(make_site):
    site = make_site(1)
    host, = site.hosts
    host.virsh("define", site.xml(host))
    host.virsh("autostart", "vm")
    (host.own / "vms.toml").write_text(f"mountpoint = '{site.volume}'\r\n", "utf-8-sig")
    host.run_inside(ROOT / "packaging/libvirt/autostart", host.own / "vms.toml")
    assert running(host) == ["vm"]


def test_nor_is_such_a_base_on_other_storage_booted(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    (site.scratch / "base").write_bytes(bytes(MiB))
    site.define_and_start(dead, "vm", devices=second_disk(site.scratch / "base"))
    old = wait_until_kept(dead, "/base")
    dead.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--diskspec", "vda,snapshot=no",
               "--diskspec", f"vdb,file={site.scratch}/top")
    wait_until_kept(dead, "/top")
    site.cut_power(dead)
    site.lab.atsfs("evict", heir.host.mount, "h0")
    kept_file(dead, heir).write_text(old)  # as if the host had died sooner
    refused = site.vm(heir, "recover", "h0")
    assert not running(heir) and refused.returncode == 1 and "vdb is on other storage" in refused.stdout
