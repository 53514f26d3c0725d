"""An offline migration leaves the name of its note in the definition."""

from libvirt_site import TUNNEL
from test_lost_domains import PATIENCE, keeps, make_site

from processes import wait_until

__all__ = ["make_site"]


def test_such_a_definition_is_not_booted_after_a_recovery_elsewhere(make_site):
    site = make_site(2)
    old, new = site.hosts
    new.virsh("define", site.xml(new))
    new.virsh("migrate", "--offline", "--persistent", "vm", old.uri)
    new.virsh("start", "vm")
    site.wait_until_marked(new)
    assert not site.migrate(new, old, *TUNNEL)
    site.write(old, "A")
    site.wait_until_marked(old)
    wait_until(lambda: keeps(old) and not keeps(new), "its XML", PATIENCE)
    old.host.pause()
    said = site.vm(new, "recover", "h0").stdout
    old.host.resume()
    assert said == "vm: started\n"
    old.host.wait_for_rejoin()
    old.virsh("destroy", "vm")
    new.virsh("destroy", "vm")
    assert "restarted on another host" in old.attempt("start", "vm").stderr
