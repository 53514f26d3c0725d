"""A revert never gives old memory a disk that it has not put back."""

import pytest
from test_kept_definitions import second_disk
from test_lost_domains import make_site, running

__all__ = ["make_site"]


@pytest.mark.parametrize("kind", ["internal", "external"])
def test_memory_is_not_reverted_without_one_of_its_disks(make_site, kind):
    site = make_site(1)
    (host,) = site.hosts
    site.define_and_start(host, "vm", devices=second_disk(site.create_image("data")).replace("'raw'", "'qcow2'"))
    memory = ["--memspec", site.scratch / "memory"] if kind == "external" else []
    taken = host.attempt("snapshot-create-as", "vm", "part", *memory, "--diskspec", f"vda,snapshot={kind}",
                         "--diskspec", "vdb,snapshot=no")
    assert (taken.returncode == 0) if memory else "unsupported" in taken.stderr, taken.stderr
    host.virsh("destroy", "vm")
    reverted = host.attempt("snapshot-revert", "vm", "part")
    assert reverted.returncode and not running(host)
    if memory and "not supported" not in reverted.stderr:  # as it is before libvirt 9.9
        assert "has memory but not vdb" in reverted.stderr
        host.virsh("start", "vm")
        host.virsh("snapshot-create-as", "vm", "whole", "--memspec", site.scratch / "whole")
        host.virsh("destroy", "vm")
        host.virsh("snapshot-revert", "vm", "whole")
        assert running(host) == ["vm"]
