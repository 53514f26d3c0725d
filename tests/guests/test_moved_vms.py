"""`atsfs move` under real libvirtds, of a guest that checks all that it has written."""

import contextlib
import json
import os
import re
import signal
import subprocess

import pytest
import test_libvirt
from backups import atsfs, names, take
from guest import build_initramfs
from libvirt_host import LibvirtHost
from libvirt_site import AS_SHARED, has_file
from machines import LOAD, MODULES, PROGRESS
from mounted import run
from processes import wait_until
from test_libvirt import wait_for_progress, wait_until_marked

# It stops just before or after one command of virsh, so that the test can act there.
VIRSH = """#!/bin/sh
stop() {{ if [ "$STOP" = "$1" ]; then touch {stopped}; while [ -e {stopped} ]; do sleep 0.1; done; fi; }}
case "$*" in *--pivot) step=pivot;; *) step=$3;; esac
stop "before $step"
/usr/bin/virsh "$@" || exit
stop "after $step"
"""


class TwoVolumes:
    """The VM "guest" is defined on the first host, with a clone on the old volume. In a pool that is qcow2."""

    def __init__(self, stack, make_lab, monkeypatch, kind="file"):
        self.labs = [make_lab(hosts=2, size="16G", mount_options=AS_SHARED, grace="6s") for _ in range(2)]
        lab, self.new = self.labs[0], self.labs[0].directory / "new"
        self.new.mkdir()
        others = dict(zip(lab.hosts, self.labs[1].hosts))
        monkeypatch.setattr(test_libvirt, "LibvirtHost", lambda host, *more: LibvirtHost(
            host, *more, others={self.new: others[host].mount}))
        self.site = test_libvirt.Site(stack, lab, kind.replace("pool", "file"))
        self.hosts, self.old = self.site.hosts, self.site.volume
        self.source, self.target = (one.hosts[1].mount / "disk" for one in self.labs)
        self.hosts[0].virsh("vol-delete", "disk", "vms")
        template, format = lab.hosts[0].mount / "template", "qcow2" if kind == "pool" else "raw"
        run("qemu-img", "create", "-q", "-f", format, template, "512M")
        atsfs("clone", take(template, "ready"), lab.hosts[0].mount / "disk")
        self.hosts[0].virsh("pool-refresh", "vms")
        xml = self.site.xml(self.hosts[0])
        text = xml.read_text().replace("'qcow2'", f"'{format}'")
        if kind == "file":
            text = text.replace("'volume'", "'file'").replace("pool='vms' volume='disk'", f"file='{self.old}/disk'")
        xml.write_text(text)
        self.hosts[0].virsh("define", xml)
        self.hosts[0].virsh("start", "guest")
        wait_for_progress(self.hosts[0])
        build_initramfs(lab.directory / "initramfs", MODULES, [], script="true")  # the load needs a blank disk
        self.tools, self.stopped = lab.directory / "tools", lab.directory / "stopped"
        self.tools.mkdir()
        (self.tools / "virsh").write_text(VIRSH.format(stopped=self.stopped))
        (self.tools / "virsh").chmod(0o755)

    def command(self, host, *arguments, stop=""):
        path = f"{self.tools}:{os.path.dirname(host.host.program)}:/usr/bin:/bin"
        return host.inside("env", f"PATH={path}", f"STOP={stop}", "atsfs", *arguments)

    def atsfs(self, host, *arguments, check=True):
        return run(*self.command(host, *arguments), check=check, timeout=300)

    @contextlib.contextmanager
    def move_stopped(self, host, stop):
        command = self.command(host, "move", self.old, self.new, "--vm", "guest", stop=stop)
        with subprocess.Popen(command, start_new_session=True) as mover:
            wait_until(lambda: self.stopped.exists() or mover.poll() is not None, stop, 120)
            assert mover.poll() is None
            try:
                yield
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(mover.pid, signal.SIGKILL)
                self.stopped.unlink()

    def check_has_all_writes(self, writer, host, image):
        synced = re.findall(PROGRESS, (writer.own / "var/log/libvirt/console").read_text(errors="replace"))[-1][:4]
        copy = self.labs[0].directory / "copy.raw"
        run(*host.inside("qemu-img", "convert", "-U", "-O", "raw", image, copy))
        run(LOAD, "verify", copy, *synced)
        copy.unlink()

    def check_is_moved(self, host):
        for options in ([], ["--inactive"]):
            xml = host.virsh("dumpxml", "guest", *options)
            assert f"{self.new}/disk'" in xml and f"{self.old}/disk" not in xml
        assert host.virsh("domstate", "guest") == "running"
        assert not [name for name in os.listdir(self.source.parent) if "disk" in name or name.startswith(".atsfs")]


@pytest.fixture
def make_site(make_lab, monkeypatch):
    with contextlib.ExitStack() as stack:
        yield lambda kind="file": TwoVolumes(stack, make_lab, monkeypatch, kind)


def test_a_running_vm_is_moved_and_then_backed_up_migrated_and_recovered(make_site):
    site = make_site()
    (first, second), backups = site.hosts, site.labs[0].directory / "backups"
    monday = take(site.source, "monday")
    digest = run("cksum", monday).stdout.split()[0]
    site.atsfs(first, "backup", "run", site.old, "--to", backups)
    assert "run this on h0" in site.atsfs(second, "move", site.old / "disk", site.new, check=False).stderr
    site.atsfs(first, "move", site.old, site.new)
    site.check_is_moved(first)
    wait_for_progress(first)
    assert run("cksum", f"{site.target}@monday").stdout.split()[0] == digest and len(names(site.target)) == 2
    assert json.loads(atsfs("info", site.target, "--json").stdout)["origin"]

    site.atsfs(first, "backup", "run", site.new, "--to", backups)
    rows = json.loads(site.atsfs(first, "backup", "list", "guest", "--from", backups, "--json").stdout)["backups"]
    assert len(rows) == 2 and rows[0]["disk"] == rows[1]["disk"]
    site.atsfs(first, "backup", "verify", site.new, "--to", backups)

    wait_until_marked(first)
    first.virsh(*site.site.migration(first, second, "--live", "--persistent", "--undefinesource"))
    wait_for_progress(second)
    wait_until(site.labs[1].hosts[0].mount.joinpath(".domains/h1/guest.xml").exists, "its XML to be kept")
    for lab in site.labs:
        lab.hosts[1].kill()
    second.process.kill()
    for lab in site.labs:
        lab.atsfs("evict", lab.hosts[0].mount, "h1")
    site.atsfs(first, "vm", "recover", site.new, "h1")
    assert first.virsh("domstate", "guest") == "running"
    site.check_has_all_writes(second, first, site.new / "disk")


def test_a_move_that_is_killed_leaves_its_guest_running(make_site):
    site = make_site("pool")
    host = site.hosts[0]
    for stop in ("after snapshot-create", "after blockcopy", "before pivot"):
        with site.move_stopped(host, stop):
            pass
        wait_for_progress(host)
        if stop == "after snapshot-create":
            assert "being moved" in atsfs("snapshot", "create", f"{site.source}@late", check=False).stderr
            host.virsh("blockresize", "guest", "vda", "600M")
    site.atsfs(host, "move", site.old, site.new, "--vm", "guest")
    site.check_is_moved(host)
    wait_for_progress(host)
    assert not names(site.target)
    host.virsh("destroy", "guest")
    site.check_has_all_writes(host, host, site.new / "disk")


@pytest.mark.parametrize("stop", ["after snapshot-create", "before suspend", "after blockcopy", "after pivot"])
def test_a_host_that_dies_in_a_move_loses_no_write(make_site, stop):
    site = make_site()
    dead, heir = site.hosts
    with site.move_stopped(dead, stop):
        def is_kept():
            kept = [lab.hosts[1].mount / ".domains/h0/guest.xml" for lab in site.labs]
            image = dead.virsh("domblklist", "guest").split()[-1]
            return any(path.exists() and has_file(path.read_text(), image) for path in kept)
        wait_until(is_kept, "the XML to be kept")
        for lab in site.labs:
            lab.hosts[0].kill()
        dead.process.kill()
    for lab in site.labs:
        lab.atsfs("evict", lab.hosts[1].mount, "h0")
    recovery = site.atsfs(heir, "vm", "recover", site.new if stop == "after pivot" else site.old, "h0", check=False)
    if recovery.returncode:  # the mirror had only just got its file
        assert stop == "after blockcopy" and "after its XML was kept" in recovery.stdout
        heir.virsh("define", site.source.with_name(".domains") / "h0/guest.xml")
        heir.virsh("start", "guest")
    site.atsfs(heir, "move", site.old, site.new, "--vm", "guest")
    site.check_is_moved(heir)
    site.check_has_all_writes(dead, heir, site.new / "disk")


def test_a_guest_on_a_socket_is_refused_until_it_is_off(make_site):
    site = make_site("vhost")
    host = site.hosts[0]
    assert "shut it down" in site.atsfs(host, "move", site.old / "disk", site.new, check=False).stderr
    assert not names(site.source) and not os.listdir(site.target.parent)
    host.virsh("destroy", "guest")
    site.atsfs(host, "move", site.old / "disk", site.new)
    host.virsh("start", "guest")
    assert f"{site.new}/disk" in host.virsh("dumpxml", "guest") and not site.source.exists()
    site.check_has_all_writes(host, host, site.new / "disk")


def test_a_guest_writes_nothing_to_its_copy_until_its_new_xml_is_kept(make_site):
    site = make_site()
    host, kept = site.hosts[0], site.labs[1].hosts[1].mount / ".domains/h0/guest.xml"
    with site.move_stopped(host, "before resume"):
        assert has_file(site.source.with_name(".domains").joinpath("h0/guest.xml").read_text(), ".moving.qcow2")
    wait_for_progress(host)
    with site.move_stopped(host, "before resume"):
        assert has_file(kept.read_text(), f"{site.new}/disk")
        assert "trusted.atsfs.mirror" not in os.listxattr(site.target)
    wait_for_progress(host)
