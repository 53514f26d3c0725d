"""Changes of a running domain, for which libvirt calls no hook."""

import operator
import os

import pytest
from libvirt_site import EXPORT, SOCKET
from test_kept_definitions import kept_file, second_disk, wait_until_kept
from test_leftover_definitions import lose, reboot
from test_lost_domains import PATIENCE, make_site, running

from known_issues import expect, known_issue
from mounted import MiB
from processes import wait_until

__all__ = ["make_site"]


def wait_until_followed(host, image, name):
    """The hook sets the label last."""
    label = host.host.mount / image, "trusted.atsfs.domain"
    wait_until(lambda: label[1] in os.listxattr(label[0]) and os.getxattr(*label) == name.encode(),
               "its label", PATIENCE)


def test_only_the_domain_that_got_a_disk_in_the_last_moment_is_refused(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    for name in ("vm", "web"):
        site.define_and_start(dead, name)
    wait_until_followed(dead, "disk", "vm")
    old = wait_until_kept(dead, "/disk")
    dead.virsh("attach-device", "vm", site.file_with(second_disk(site.create_image("data", format="raw"))))
    new = wait_until_kept(dead, "/data")
    lose(site, dead, heir)
    kept_file(dead, heir, "outdated").unlink(missing_ok=True)
    kept_file(dead, heir).write_text(old)  # as if the host had died sooner
    refused = site.vm(heir, "recover", "h0")
    assert running(heir) == ["web"] and f"was given {site.volume}/data" in refused.stdout, refused.stdout
    kept_file(dead, heir).write_text(new)
    assert site.vm(heir, "recover", "h0").returncode == 0 and "/data" in heir.virsh("domblklist", "vm")


def test_an_extent_a_mirror_a_bind_mount_and_a_read_only_socket_are_no_changes(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    dead.run_inside("qemu-img", "create", "-q", "-f", "vmdk", "-o", "subformat=monolithicFlat", site.volume / "d", "1M")
    (dead.host.mount / "d-flat").chmod(0o666)
    bound, socket = site.scratch / "bound", site.scratch / "socket"
    bound.mkdir()
    for host in site.hosts:
        host.run_inside("mount", "--bind", site.volume, bound)
    export = EXPORT.format(image=site.create_image("tools", format="raw"), socket=socket)
    disks = second_disk(bound / "d").replace("'raw'", "'vmdk'") + SOCKET.format(socket=socket).replace("'vda'", "'vdc'")
    site.define_and_start(dead, "vm", export.replace("owner=", "read-only='yes' owner="), disks)
    wait_until_followed(dead, "disk", "vm")
    dead.virsh("blockcopy", "vm", "vda", site.volume / "mirror", "--transient-job", "--wait")
    wait_until_kept(dead, "vms/mirror", operator.contains)
    lose(site, dead, heir)
    assert site.vm(heir, "recover", "h0").stdout == "vm: started\n"


def test_the_file_of_a_backup_is_no_added_disk(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm")
    dead.virsh("backup-begin", "vm", site.file_with(
        f"<domainbackup mode='pull'><server transport='unix' socket='{site.scratch}/nbd'/><disks>"
        f"<disk name='vda' type='file'><scratch file='{site.volume}/before'/></disk></disks></domainbackup>"))
    wait_until_kept(dead, "/before", operator.contains)
    lose(site, dead, heir)
    assert "/before" in site.lost_by(dead)
    assert site.vm(heir, "recover", "h0").stdout == "vm: started\n"


@pytest.mark.parametrize("kind", ["xml", "starting"])
def test_a_disk_that_another_domain_got_by_another_path_boots_only_that_one(make_site, kind):
    site = make_site(2)
    home, heir = site.hosts
    (site.scratch / "link").symlink_to(site.volume / "disk")
    site.define_and_start(home, "vm")
    wait_until_followed(home, "disk", "vm")
    lose(site, home, heir)
    old = kept_file(home, heir).read_text()
    left = kept_file(home, heir).rename(kept_file(home, heir, kind))
    home = reboot(site, home)
    site.define_and_start(home, "web", devices=second_disk(site.scratch / "link"))
    wait_until_followed(home, "disk", "web")
    lose(site, home, heir)
    assert not left.exists()
    kept_file(home, heir, "outdated").unlink()
    left.write_text(old)  # as if it had been plugged in, and the host had died at once
    assert "was given to another guest" in site.vm(heir, "recover", "h0", "vm").stdout and not running(heir)
    assert site.vm(heir, "recover", "h0", "web").stdout == "web: started\n"


def test_a_domain_that_asks_for_resumes_only_once_it_runs_is_resumed(make_site):
    site = make_site(2)
    home = site.hosts[0]
    site.define_and_start(home, "vm")
    home.virsh("metadata", "vm", "--live", "--uri", "urn:atsfs:libvirt:resume", "--key", "atsfs", "--set", "<resume/>")
    site.fence(home)
    wait_until(lambda: "is resumed" in home.host.log_text(), "the resume", 120)


@known_issue("a disk that is plugged in from other storage leaves no trace on the LUN")
def test_a_domain_is_not_booted_without_a_disk_that_it_has_just_got_from_other_storage(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm")
    old = wait_until_kept(dead, "/disk")
    (site.scratch / "more").write_bytes(bytes(MiB))
    dead.virsh("attach-device", "vm", site.file_with(second_disk(site.scratch / "more")))
    wait_until_kept(dead, "/more")
    lose(site, dead, heir)
    kept_file(dead, heir).write_text(old)  # as if the host had died sooner
    site.vm(heir, "recover", "h0")
    expect(not running(heir), "it runs without the disk")
