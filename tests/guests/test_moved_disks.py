"""A running domain's disk is moved to another file."""

from test_lost_domains import PATIENCE, make_site

from processes import wait_until

__all__ = ["make_site"]


def test_info_names_the_domain_only_for_the_file_that_it_has_now(make_site):
    site = make_site(1)
    (host,) = site.hosts

    def named():
        files = (host.host.mount / name for name in ("disk", "moved"))
        return [file.name for file in files if file.exists() and site.lab.json("info", file)["domain"] == "vm"]

    site.start(host)
    wait_until(lambda: named() == ["disk"], "its label", PATIENCE)
    host.virsh("blockcopy", "vm", "vda", site.volume / "moved", "--wait", "--pivot")
    wait_until(lambda: "moved" in named(), "its new label", PATIENCE)
    assert named() == ["moved"]
