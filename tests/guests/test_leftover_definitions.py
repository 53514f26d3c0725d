"""What an earlier death has left under .domains neither boots in a domain's place nor hides one."""

import contextlib
import os
import time

from libvirt_host import LibvirtHost
from test_kept_definitions import second_disk
from test_lost_domains import make_site, running

from processes import wait_until

__all__ = ["make_site"]


def lose(site, host, heir):
    site.cut_power(host)
    site.lab.atsfs("evict", heir.host.mount, host.host.name)


def reboot(site, old):
    """Returns its new libvirt, which knows no domain."""
    old.process.wait()
    old.host.start()
    old.own = old.own.rename(old.own.with_name("libvirt-before"))
    old.exports = old.own / "exports"
    new = site.stack.enter_context(LibvirtHost(old.host, site.volume))
    new.wait_until_ready()
    return new


def test_a_lost_domain_whose_disk_another_has_got_is_not_booted_in_its_place(make_site):
    site = make_site(2)
    home, heir = site.hosts
    site.define_and_start(home, "vm")
    lose(site, home, heir)
    home = reboot(site, home)
    site.define_and_start(home, "web", devices=second_disk(site.volume / "disk"))
    wait_until(lambda: ("vm", "h0", "outdated") in site.listed(heir), "the old XML to be withdrawn", 60)
    lose(site, home, heir)
    said = site.vm(heir, "recover", "h0").stdout
    assert running(heir) == ["web"] and "vm: failed" in said, said


def test_a_rebooted_host_recovers_both_domains_that_share_a_disk(make_site):
    site = make_site(2)
    home, peer = site.hosts
    shared = second_disk(site.create_image("common", format="raw"), "<shareable/>")
    for name in ("vm", "web"):
        site.define_and_start(home, name, devices=shared)
    lose(site, home, peer)
    home = reboot(site, home)
    label = home.host.mount / "disk", "trusted.atsfs.domain"
    os.setxattr(*label, b"unset")  # the hook sets it last
    assert site.vm(home, "recover", "h0", "vm").stdout == "vm: started\n"
    wait_until(lambda: os.getxattr(*label) == b"vm", "the hook to clear up", 60)
    assert site.vm(home, "recover", "h0", "web").stdout == "web: started\n"


def test_a_domain_that_comes_back_paused_to_where_it_was_lost_is_recovered_again(make_site):
    site = make_site(2)
    home, heir = site.hosts
    site.define_and_start(home, "vm")
    lose(site, home, heir)
    assert site.vm(heir, "recover", "h0").returncode == 0
    home = reboot(site, home)
    site.wait_until_marked(heir)
    heir.virsh("suspend", "vm")
    assert not site.migrate(heir, home)
    wait_until(lambda: site.listed(heir) == {("vm", "h0", "paused")}, "its arrival to be noted", 60)
    lose(site, home, heir)
    assert site.vm(heir, "recover", "h0").returncode == 0 and running(heir) == ["vm"]


def test_no_other_host_deletes_the_disk_of_a_paused_arrival(make_site):
    site = make_site(2)
    first, second = site.hosts
    site.start(first)
    first.virsh("suspend", "vm")
    assert not site.migrate(first, second)
    disk, handoff_is_over = first.host.mount / "disk", time.monotonic() + 90
    while disk.exists() and time.monotonic() < handoff_is_over:
        with contextlib.suppress(OSError):
            disk.unlink()
        time.sleep(1)
    assert disk.exists(), "the disk is gone"
