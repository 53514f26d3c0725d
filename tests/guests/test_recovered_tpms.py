"""No recovery loses the state of a domain's TPM, or boots the domain without it."""

import os
import subprocess

import libvirt_host
import pytest
from test_lost_domains import PATIENCE, RESTART, make_site, running

from processes import ROOT, wait_until

__all__ = ["make_site"]
TPM = "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"


@pytest.fixture(autouse=True)
def swtpm_runs_as_root(monkeypatch):
    monkeypatch.setattr(libvirt_host, "QEMU_CONF", libvirt_host.QEMU_CONF + 'swtpm_user="root"\nswtpm_group="root"\n')


def share_the_states(site):
    """Before 10.10 libvirt takes no path for a state."""
    (site.lab.hosts[0].mount / "tpm").mkdir()
    for host in site.hosts:
        host.run_inside("sh", "-c", f"rmdir /var/lib/libvirt/swtpm; ln -s {site.volume}/tpm /var/lib/libvirt/swtpm")


def has_a_state(host):
    return any((host.host.mount / "tpm").glob("*/*/*.permall"))


def test_a_recovery_that_fails_to_start_keeps_the_state(make_site):
    site = make_site(2)
    dead, survivor = site.hosts
    share_the_states(site)
    medium = site.file_with(" " * 4096)
    cdrom = f"<disk type='file' device='cdrom'><source file='{medium}'/><target dev='hdc' bus='ide'/></disk>"
    site.define_and_start(dead, "vm", devices=TPM + cdrom)
    assert has_a_state(survivor)
    site.cut_power(dead)
    medium.unlink()  # only the dead host had it
    said = site.vm(survivor, "recover", "h0").stdout
    assert "failed" in said and str(medium) in said
    assert has_a_state(survivor)


def test_a_host_that_was_cut_off_keeps_the_state_of_the_domain_that_has_left(make_site):
    site = make_site(2)
    old, new = site.hosts
    share_the_states(site)
    site.define_and_start(old, "vm", RESTART, TPM)
    old.host.pause()
    said = site.vm(new, "recover", "h0").stdout
    old.host.resume()
    assert said == "vm: started\n"
    wait_until(lambda: not running(old), "its old QEMU to be ended", PATIENCE)
    site.watch(old)
    wait_until(lambda: "no longer defined" in (old.own / "watch.log").read_text(), "its host to forget it", PATIENCE)
    assert running(new) and has_a_state(new)


def test_a_domain_whose_state_was_on_the_dead_hosts_own_disk_is_not_booted_with_a_blank_one(make_site):
    site = make_site(2)
    dead, survivor = site.hosts
    site.define_and_start(dead, "vm", devices=TPM)
    site.cut_power(dead)
    refused = site.vm(survivor, "recover", "h0")
    assert refused.returncode == 1 and "its TPM's state" in refused.stdout and not running(survivor)


def test_no_transient_domain_runs_with_a_state_that_its_end_would_delete(make_site):
    site = make_site(1)
    host, = site.hosts
    share_the_states(site)
    xml = site.xml(host).read_text().replace("</devices>", TPM + "</devices>")
    assert "persistent_state" in host.attempt("create", site.file_with(xml)).stderr
    host.virsh("define", site.file_with(xml))
    host.virsh("start", "vm")
    site.wait_until_marked(host)
    # Before 0.8 swtpm cannot migrate with a shared state, so the hook is called as libvirt would.
    arriving = subprocess.check_output(
        host.inside(ROOT / "packaging/libvirt/atsfs", "vm", "migrate", "begin", "-"), text=True,
        input=host.virsh("dumpxml", "--migratable", "vm"),
        env={"PATH": f"{os.path.dirname(host.host.program)}:/usr/bin"})
    assert 'persistent_state="yes"' in arriving
