"""A paused domain whose memory is dumped gives up its locks until it goes on."""

import os

from test_lost_domains import make_site  # noqa: F401
from test_what_guests_keep import arrivals, assert_is_kept, is_refused

from processes import wait_until


def test_no_peer_deletes_the_disk_of_a_paused_domain_that_was_dumped(make_site):  # noqa: F811
    site = make_site(2)
    host, disk = site.hosts[0], site.lab.hosts[1].mount / "disk"
    site.define_and_start(host, "vm")
    site.write(host, "A")
    host.virsh("suspend", "vm")
    host.virsh("dump", "vm", site.scratch / "memory")
    wait_until(lambda: arrivals(site.lab, "disk"), "its mark", 60)
    assert_is_kept(disk)
    host.virsh("resume", "vm")
    site.write(host, "B")
    host.virsh("destroy", "vm")
    wait_until(lambda: not is_refused(os.unlink, disk), "its end", 120)
