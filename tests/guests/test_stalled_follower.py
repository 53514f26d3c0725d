"""A host stops just after a domain's start, which is then recovered. Its hook must not undo that afterwards."""

import time

from test_lost_domains import PATIENCE, keeps, make_site
from test_upgraded_hook import holders

from processes import wait_until

__all__ = ["make_site"]


def test_a_host_that_comes_back_does_not_boot_its_old_definition(make_site):
    site = make_site(2)
    old, new = site.hosts
    old.virsh("define", site.xml(old))
    old.virsh("start", "vm")
    deadline = time.monotonic() + PATIENCE
    while not keeps(old):  # with no rest, so as to stop the daemon before the hook's next step
        assert time.monotonic() < deadline
    old.host.kill_daemon()
    said = site.vm(new, "recover", "h0").stdout
    old.host.start()
    assert "started" in said
    old.virsh("destroy", "vm")
    wait_until(lambda: not holders(old), "its hook to have done all", PATIENCE)
    new.virsh("destroy", "vm")
    assert "was restarted on another host" in old.attempt("start", "vm").stderr
