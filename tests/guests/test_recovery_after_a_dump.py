"""A paused domain whose memory is dumped lets go of its disks, but has not stopped."""

import contextlib

from test_kept_definitions import kept_file
from test_leftover_definitions import lose
from test_lost_domains import PATIENCE, make_site
from test_unseen_changes import wait_until_followed

from processes import wait_until

__all__ = ["make_site"]


def test_it_is_recovered_when_its_host_dies(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm")
    wait_until_followed(dead, "disk", "vm")
    dead.virsh("suspend", "vm")
    dead.virsh("dump", "vm", site.scratch / "memory")

    def has_its_ticket():
        ticket = site.lab.atsfs("ticket", dead.host.mount / "disk").stdout.strip()
        with contextlib.suppress(OSError):  # the hook replaces the file
            return ticket in kept_file(dead).read_text()

    wait_until(has_its_ticket, "the hook to keep its ticket", PATIENCE)
    lose(site, dead, heir)
    assert site.vm(heir, "recover", "h0").stdout == "vm: started\n"
