"""A guest moves both ways between a host of the last release, with its hook, and one of this."""

import contextlib

import pytest
from libvirt_site import AS_SHARED, TUNNEL, LibvirtSite
from older_programs import LAST_RELEASE, built_from
from processes import ROOT, wait_until


@pytest.mark.timeout(2400)  # the first case builds that release
@pytest.mark.parametrize("on_a_socket", [False, True], ids=["file", "socket"])
def test_a_rolling_upgrade(make_lab, on_a_socket):
    programs = built_from(LAST_RELEASE)
    lab = make_lab(hosts=1, size="16G", mount_options=AS_SHARED, bin_directory=programs)
    lab.bin_directory = None
    lab.add_host()
    lab.add_host()

    def wait_until_on(host):
        site.wait_until_marked(host)
        name = host.host.name
        wait_until(lambda: any((row["path"], row["holder"]) == ("/disk", name) for row in lab.json("ls")["files"]),
                   "the guest to take its image", 120)

    with contextlib.ExitStack() as stack:
        site = LibvirtSite(stack, lab, on_a_socket, trees=[programs.parents[1], ROOT, ROOT])
        old, new, other = site.hosts
        old.virsh("create", site.xml(old))
        wait_until_on(old)
        site.fence(old)
        assert "no host holds it" in site.migrate(old, new, *TUNNEL)
        lab.atsfs("resume", old.host.mount)
        for source, target in [(old, new), (new, other), (other, old), (old, new)]:
            assert not site.migrate(source, target, *TUNNEL)
            wait_until_on(target)
        site.fence(new)
        assert "no host holds it" in site.migrate(new, old, *TUNNEL)
        lab.atsfs("resume", new.host.mount)

        old.host.stop()
        lab.atsfs("upgrade", new.host.mount)
        site.wait_until_marked(new)
        new.virsh("save", "vm", site.scratch / "saved")
        new.virsh("restore", site.scratch / "saved")
        site.wait_until_marked(new)
