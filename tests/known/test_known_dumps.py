"""What the dump of a paused domain's memory still costs."""

from known_issues import expect, known_issue
from processes import wait_until
from test_leftover_definitions import lose
from test_lost_domains import PATIENCE, make_site
from test_unseen_changes import wait_until_followed
from test_upgraded_hook import holders

__all__ = ["make_site"]


@known_issue("it lets go of its disks, and its hook learns of that only afterwards")
def test_a_domain_is_recovered_although_its_host_died_just_after_its_dump(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    site.define_and_start(dead, "vm")
    wait_until_followed(dead, "disk", "vm")
    dead.virsh("suspend", "vm")
    hooks = wait_until(lambda: holders(dead), "its hook", PATIENCE)
    dead.run_inside("sh", "-c", f"kill -STOP {' '.join(hooks)} || true")  # so that the host dies before their next look
    dead.virsh("dump", "vm", site.scratch / "memory")
    site.lab.wait_for_release("disk", PATIENCE)
    lose(site, dead, heir)
    said = site.vm(heir, "recover", "h0").stdout
    expect(said == "vm: started\n", said)
