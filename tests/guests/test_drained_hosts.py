"""libvirt puts no VM on a drained host, and the VMs that it has can leave."""

import contextlib

from libvirt_site import AS_SHARED, TUNNEL, LibvirtSite


def test_a_guest_leaves_a_drained_host_and_neither_returns_nor_boots_there(make_lab):
    lab = make_lab(size="16G", mount_options=AS_SHARED)
    with contextlib.ExitStack() as stack:
        site = LibvirtSite(stack, lab, False)
        first, second = site.hosts
        site.start(first)
        lab.atsfs("host", "drain", second.host.mount, first.host.name)
        assert not site.migrate(first, second, *TUNNEL)
        assert "is drained" in site.migrate(second, first, *TUNNEL)
        site.write(second, "A")
        second.virsh("destroy", "vm")
        assert "is drained" in first.attempt("create", site.xml(first)).stderr
        lab.atsfs("host", "undrain", second.host.mount, first.host.name)
        site.start(first)
