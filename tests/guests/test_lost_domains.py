"""A dead host's domains are listed, and started again by one survivor."""

import contextlib
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from libvirt_site import AS_SHARED, LibvirtSite
from processes import wait_until

RESTART = "<atsfs:restart xmlns:atsfs='urn:atsfs:libvirt:restart' priority='1'/>"
PATIENCE = 300


class Site(LibvirtSite):
    def __init__(self, stack, *arguments):
        super().__init__(stack, *arguments)
        self.stack = stack

    def vm_command(self, host, action, *arguments, volume=None):
        path = f"PATH={Path(host.host.program).parent}:{os.environ['PATH']}"
        return host.inside("env", path, "atsfs", "vm", action, volume or self.volume, *arguments)

    def vm(self, host, *arguments, **options):
        return subprocess.run(self.vm_command(host, *arguments, **options), capture_output=True, text=True,
                              timeout=PATIENCE)

    def listed(self, host):
        domains = json.loads(self.vm(host, "list", "--json").stdout)["domains"]
        return {(each["name"], each["host"], each["state"]) for each in domains}

    def watch(self, host):
        log = self.stack.enter_context(open(host.own / "watch.log", "a"))
        self.stack.callback(lambda: print((host.own / "watch.log").read_text()))
        watcher = subprocess.Popen(self.vm_command(host, "watch"), stdout=log, stderr=log)
        self.stack.callback(watcher.wait)
        self.stack.callback(watcher.kill)  # its child ends with libvirt's namespace

    def define_and_start(self, host, name, metadata="", devices=""):
        image = self.volume / "disk" if name == "vm" else self.create_image(name)
        xml = self.xml(host, image).read_text().replace("</metadata>", metadata + "</metadata>")
        xml = xml.replace("</devices>", devices + "</devices>")
        if name != "vm":
            xml = xml.replace(">vm<", f">{name}<").replace("000000000001", name.encode().hex().zfill(12))
        host.virsh("define", self.file_with(xml))
        host.virsh("start", name)
        wait_until(lambda: keeps(host, name), "its XML to be kept", PATIENCE)

    def cut_power(self, host):
        host.host.kill()
        host.process.kill()

    def lost_by(self, host):
        return [file["path"] for file in self.lab.json("ls", self.lab.url, "--lost-by", host.host.name)["files"]]


def keeps(host, name="vm"):
    return (host.host.mount / f".domains/{host.host.name}/{name}.xml").exists()


def running(host):
    return host.virsh("list", "--name").split()


@pytest.fixture
def make_site(make_lab):
    """Nothing is taken over unless somebody needs it."""
    with contextlib.ExitStack() as stack:
        yield lambda hosts, on_a_socket=False: Site(
            stack, make_lab(hosts=hosts, size="16G", mount_options=AS_SHARED, grace="6s", stale_window="900s"),
            on_a_socket)


def test_two_operators_recover_a_dead_host_at_once_and_each_domain_starts_once(make_site):
    site = make_site(3)
    dead, *survivors = site.hosts
    for name in ("vm", "db", "off"):
        site.define_and_start(dead, name)
    site.write(dead, "A")
    kept = (dead.host.mount / ".domains/h0/off.xml").read_bytes()
    dead.virsh("destroy", "off")
    wait_until(lambda: not keeps(dead, "off"), "the hook to drop its XML", PATIENCE)
    site.lab.wait_for_release("off")
    (dead.host.mount / ".domains/h0/off.xml").write_bytes(kept)  # as if the host had died before that
    assert site.lost_by(dead) == [] and "h0 holds its disk" in site.vm(survivors[0], "recover", "h0", "vm").stdout

    site.cut_power(dead)
    wait_until(lambda: site.lost_by(dead) == ["/db", "/disk"], "its silence", PATIENCE)
    assert site.listed(survivors[0]) == {("vm", "h0", "silent"), ("db", "h0", "silent"), ("off", "h0", "stopped")}
    with ThreadPoolExecutor() as threads:
        reports = list(threads.map(lambda host: site.vm(host, "recover", "h0", "--json"), survivors))
    outcomes = [each for report in reports for each in json.loads(report.stdout)["domains"]]
    assert sorted(each["name"] for each in outcomes if each["state"] == "started") == ["db", "vm"], outcomes
    assert sorted(running(survivors[0]) + running(survivors[1])) == ["db", "vm"] and site.lost_by(dead) == []
    heir, = (host for host in survivors if "vm" in running(host))
    assert "vm" in heir.virsh("list", "--persistent", "--name")
    subprocess.run(["qemu-io", "-r", "-U", "-c", "read -P 65 1M 4k", heir.host.mount / "disk"], check=True)
    site.write(heir, "B")
    assert "knows no host" in site.vm(heir, "recover", "hots0").stderr


@pytest.mark.parametrize("on_a_socket", [False, True], ids=["file", "socket"])
def test_one_survivor_restarts_the_domain_that_asks_for_it_and_so_does_the_next(make_site, on_a_socket):
    site = make_site(2 if on_a_socket else 3, on_a_socket)
    dead, *survivors = site.hosts
    site.define_and_start(dead, "vm", RESTART)
    if not on_a_socket:
        site.define_and_start(dead, "db")
    for host in site.hosts:
        site.watch(host)
    while survivors:
        site.cut_power(dead)
        wait_until(lambda: any(map(keeps, survivors)), "the restart", PATIENCE)
        dead, = filter(running, survivors)
        assert running(dead) == ["vm"]
        survivors.remove(dead)
        assert not any((host.own / "var/log/libvirt/qemu/vm.log").exists() for host in survivors)
    assert on_a_socket or ("db", "h0", "lost") in site.listed(dead)


def test_a_host_that_cannot_start_a_domain_leaves_it_to_one_that_can(make_site):
    site = make_site(3)
    dead, unfit, fit = site.hosts
    for host in (dead, fit):
        (host.own / "var/lib/libvirt/logs").mkdir()
    site.define_and_start(dead, "vm", RESTART, "<serial type='file'><source path='/var/lib/libvirt/logs/vm'/></serial>")
    site.cut_power(dead)
    site.lab.atsfs("evict", fit.host.mount, "h0")
    failed = site.vm(unfit, "recover", "h0")
    assert failed.returncode == 1 and "/var/lib/libvirt/logs/vm" in failed.stdout
    assert site.listed(fit) == {("vm", "h0", "failed")} and not unfit.virsh("list", "--all", "--name")
    copy = fit.own / "var/lib/libvirt/copy"  # the same definitions, as on a copy of the LUN
    copy.mkdir()
    fit.run_inside("mount", "--bind", site.volume, copy)
    assert "none of its disks" in site.vm(fit, "recover", "h0", volume=copy).stdout
    site.watch(fit)
    wait_until(lambda: keeps(fit), "the restart", PATIENCE)
    wait_until(lambda: site.listed(fit) == {("vm", "h2", "running")}, "the end of the claim", PATIENCE)


def test_a_claim_outlasts_its_host(make_site):
    site = make_site(3)
    dead, claimant, last = site.hosts
    site.define_and_start(dead, "vm", RESTART)
    site.cut_power(dead)
    site.lab.atsfs("evict", last.host.mount, "h0")
    (claimant.host.mount / ".domains/h1").mkdir()
    (claimant.host.mount / ".domains/h0/vm.xml").rename(claimant.host.mount / ".domains/h1/vm.starting")
    site.watch(last)
    assert site.listed(last) == {("vm", "h1", "starting")}
    site.cut_power(claimant)
    wait_until(lambda: keeps(last), "the restart", PATIENCE)
    assert running(last) == ["vm"]


def test_a_host_that_was_only_stalled_ends_its_twin_and_never_boots_the_old_definition(make_site):
    site = make_site(2)
    stalled, peer = site.hosts
    site.define_and_start(stalled, "vm", RESTART)
    site.watch(peer)
    stalled.host.pause()
    wait_until(lambda: keeps(peer), "the restart", PATIENCE)
    site.write(peer, "A")
    stalled.host.resume()
    wait_until(lambda: not running(stalled), "the end of its twin", PATIENCE)
    peer.virsh("destroy", "vm")
    site.lab.wait_for_release("disk")
    assert "restarted on another host" in stalled.attempt("start", "vm").stderr
    site.watch(stalled)
    wait_until(lambda: not stalled.virsh("list", "--all", "--name"), "it to be undefined", PATIENCE)
    assert not running(peer)


def test_a_domain_is_resumed_whichever_volume_its_metadata_names(make_site):
    site = make_site(2)
    host = site.hosts[0]
    site.define_and_start(host, "vm", "<atsfs:resume xmlns:atsfs='urn:atsfs:libvirt:resume' mountpoint='/srv/old'/>")
    wait_until(lambda: "trusted.atsfs.domain" in os.listxattr(host.host.mount / "disk"), "its label", PATIENCE)
    site.fence(host)
    wait_until(lambda: not site.lab.atsfs("can-migrate", host.host.mount / "disk", check=False).returncode,
               "the resume", PATIENCE)
    site.write(host, "A")


@pytest.mark.parametrize("cause", ["error", "operator"])
def test_a_paused_domain_is_not_listed_as_running(make_site, cause):
    def wait_for(state):
        wait_until(lambda: site.listed(peer) == {("vm", "h0", state)}, f"it to be {state}", PATIENCE)

    site = make_site(2)
    host, peer = site.hosts
    (host.host.mount / "raw").write_bytes(b"a" * 2**20)
    site.lab.wait_for_release("raw")
    xml = site.xml(host, site.volume / "raw").read_text()
    host.virsh("create", site.file_with(xml.replace("'qcow2'", "'raw' error_policy='stop'")))
    wait_for("running")
    if cause == "error":
        block = site.lab.json("inspect", site.lab.url, "leaf", "/raw", 0)["records"][0]["fields"]["entries"]["0"]
        site.lab.san.fault("medium-error", op="read", sectors=f"{block * 2048}+8")
    host.virsh("reset" if cause == "error" else "suspend", "vm")  # its firmware reads the first sector
    wait_for("paused")
    site.lab.san.clear()
    host.virsh("resume", "vm")
    wait_for("running")
