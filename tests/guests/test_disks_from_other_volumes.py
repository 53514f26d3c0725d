"""A recovery notices a disk that has just come from a volume which the kept XML does not use."""

import contextlib

import pytest
from cast import create
from libvirt_site import AS_SHARED
from test_kept_definitions import kept_file, second_disk, wait_until_kept
from test_leftover_definitions import lose
from test_lost_domains import Site, running
from test_unseen_changes import wait_until_followed


@pytest.mark.parametrize("name, is_taken_over", [("h0", True), ("h0", False), ("alias", True)],
                         ids=["lost", "held", "by another name"])
def test_a_domain_is_not_booted_without_a_disk_from_another_volume(make_lab, name, is_taken_over):
    lab, other = (make_lab(hosts=hosts, size="16G", mount_options=AS_SHARED, grace="6s", stale_window="900s")
                  for hosts in (2, 0))
    there, peer = other.add_host(name), other.add_host("h1")
    create(there.mount / "more").chmod(0o666)
    other.wait_for_release("more")
    (place := lab.directory / "other").mkdir()
    with contextlib.ExitStack() as stack:
        site = Site(stack, lab, False, None, [{place: host.mount} for host in other.hosts])
        dead, heir = site.hosts
        for domain in ("vm", "web"):
            site.define_and_start(dead, domain)
        wait_until_followed(dead, "disk", "vm")
        old = wait_until_kept(dead, "/disk")
        dead.virsh("attach-device", "vm", site.file_with(second_disk(place / "more")))
        wait_until_kept(dead, "/more")
        if is_taken_over:
            there.kill()
            lose(site, dead, heir)
            other.atsfs("evict", peer.mount, name)
        else:  # it has lost only the first volume
            dead.host.kill()
            lab.atsfs("evict", heir.host.mount, "h0")
        kept_file(dead, heir, "outdated").unlink(missing_ok=True)
        kept_file(dead, heir).write_text(old)  # as if that had come sooner
        refused = site.vm(heir, "recover", "h0")
        assert running(heir) == ["web"] and f"was given {place}/more" in refused.stdout, refused.stdout
