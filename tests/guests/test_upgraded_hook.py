"""The package is upgraded under a running domain. Domains that come afterwards get the new hook's work."""

import contextlib
import re
import shutil
import subprocess

import pytest
from libvirt_site import AS_SHARED, TUNNEL
from older_programs import LAST_RELEASE, built_from
from test_kept_definitions import wait_until_kept
from test_lost_domains import PATIENCE, Site

from processes import ROOT, program, wait_until

pytestmark = pytest.mark.timeout(2400)  # it may have to build that release
RESUME = "<atsfs:resume xmlns:atsfs='urn:atsfs:libvirt:resume'/>"


def holders(host):
    locks = subprocess.check_output(host.inside("lslocks", "--raw", "--output", "PID,PATH"), text=True)
    return set(re.findall(r"(\d+) /run/libvirt/atsfs-(?:follow|watch).lock", locks))


@pytest.fixture
def site(make_lab):
    old = built_from(LAST_RELEASE)
    lab = make_lab(hosts=0, size="16G", mount_options=AS_SHARED, grace="6s", stale_window="900s", bin_directory=old)
    installed = lab.bin_directory = lab.directory / "installed"

    def install(tree, atsfs):
        shutil.rmtree(installed, ignore_errors=True)
        shutil.copytree(tree / "packaging/libvirt", installed / "packaging/libvirt")
        (installed / "atsfs").symlink_to(atsfs)

    install(old.parents[1], old / "atsfs")
    lab.add_host()
    lab.add_host()
    with contextlib.ExitStack() as stack:
        site = Site(stack, lab, False, [installed] * 2)
        site.define_and_start(site.hosts[0], "old", RESUME)
        wait_until(lambda: len(holders(site.hosts[0])) == 2, "the old hook's tasks", PATIENCE)
        old_holders = holders(site.hosts[0])
        install(ROOT, program("atsfs"))
        for host in site.hosts:
            host.host.kill_daemon().start()
            host.restart_libvirtd()  # it starts the tasks, as the package does
        lab.atsfs("upgrade", lab.hosts[0].mount)
        wait_until(lambda: len(holders(site.hosts[0]) - old_holders) == 2, "the new hook's tasks", PATIENCE)
        yield site


def test_a_domain_that_arrives_paused_after_the_upgrade_is_recovered(site):
    dead, survivor = site.hosts
    site.start(survivor)
    survivor.virsh("suspend", "vm")
    assert not site.migrate(survivor, dead, *TUNNEL)
    wait_until_kept(dead, r', false, "\w+"', lambda xml, its_ticket: re.search(its_ticket, xml))
    site.cut_power(dead)
    assert "vm: started" in site.vm(survivor, "recover", "h0").stdout
