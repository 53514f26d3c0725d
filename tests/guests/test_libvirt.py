"""Two real libvirtds, with the hook that we ship, start, label and migrate a guest."""

import contextlib
import fcntl
import os
import re
import shutil
import subprocess

import pytest
from guest import KERNEL_ARGUMENTS, build_initramfs, kernel
from libvirt_host import EXPORTED_FILES, QEMU_USER, LibvirtHost
from machines import IO_ERROR, LOAD, MEMORY_MIB, MODULES, PROGRESS, WRONG_DATA
from processes import ROOT, wait_until

DOMAIN = """<domain type='qemu'>
  <name>guest</name><uuid>3d5ee0d2-52c5-4b0e-9a51-6c6f8a1f0a01</uuid>
  <metadata>{metadata}</metadata>
  <memory unit='KiB'>{memory_kib}</memory>
  <vcpu current='1'>2</vcpu>
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <os>
    <type arch='x86_64' machine='pc'>hvm</type>
    <kernel>{boot}/vmlinux</kernel><initrd>{boot}/initramfs</initrd><cmdline>{arguments}</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    <emulator>{boot}/emulator</emulator>
    {disk}
    <serial type='file'><source path='/var/log/libvirt/console' append='on'/></serial>
    <controller type='usb' model='none'/><memballoon model='none'/>
  </devices>
</domain>"""

FILE_DISK = """<disk type='volume' device='disk'>
  <driver name='qemu' type='qcow2' cache='none' discard='unmap' error_policy='stop'/>
  <source pool='vms' volume='disk'/><target dev='vda' bus='virtio'/>
</disk>"""

VHOST_DISK = """<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw'/>
  <source type='unix' path='{socket}'><reconnect enabled='yes' timeout='1'/></source>
  <target dev='vda' bus='virtio'/>
</disk>"""

EXPORTED_FILE = EXPORTED_FILES / "guest/disk.qcow2"  # the hook must make its directory
DISKS = {"file": FILE_DISK, "vhost": VHOST_DISK,
         "exported": re.sub("<source.*?>", f"<source file='{EXPORTED_FILE}'/>", FILE_DISK)
         .replace("'volume'", "'file'")}
PLACES = {"vhost": "socket='{socket}' owner='libvirt-qemu'", "exported": f"file='{EXPORTED_FILE}'"}

EXPORT = """<atsfs:exports xmlns:atsfs='urn:atsfs:libvirt'>
  <atsfs:export image='{image}' {place}/>
</atsfs:exports>"""

RESUME = "<atsfs:resume xmlns:atsfs='urn:atsfs:libvirt:resume' mountpoint='{}'/>"

# libvirt rounds memory to a MiB, which tools/guest.py explains we must not have.
EMULATOR = f"""#!/usr/bin/python3
import os, sys
words = [word.replace(":{MEMORY_MIB * 2**20}", ":{MEMORY_MIB * 2**20 + 8192}") for word in sys.argv]
if "-m" in words:
    words[words.index("-m") + 1] = "{MEMORY_MIB * 1024 + 8}K"
os.execvp("qemu-system-x86_64", ["qemu-system-x86_64", *words[1:]])
"""


class Site:
    def __init__(self, stack, lab, kind):
        self.lab, self.kind = lab, kind
        self.volume = self.lab.directory / "vms"
        self.volume.mkdir()
        shutil.copy(kernel(), self.lab.directory)
        (lab.directory / "emulator").write_text(EMULATOR)
        (lab.directory / "emulator").chmod(0o755)
        build_initramfs(self.lab.directory / "initramfs", MODULES, [LOAD],
                        script="numbered-blocks run /dev/vda &")
        self.hosts = [stack.enter_context(LibvirtHost(host, self.volume, kind == "exported"))
                      for host in self.lab.hosts]
        for host in self.hosts:
            host.wait_until_ready()
            host.virsh("pool-create-as", "vms", "dir", "--target", self.volume)
        self.hosts[0].virsh("vol-create-as", "vms", "disk", "512M", "--allocation", "0",
                            "--format", "raw" if kind == "vhost" else "qcow2")
        for host in self.hosts[1:]:
            host.virsh("pool-refresh", "vms")

    def xml(self, host, resumes=False):
        """The daemons share one machine, so each needs a socket of its own."""
        places = {"image": self.volume / "disk", "socket": host.host.directory / "disk.socket"}
        place = PLACES.get(self.kind)
        metadata = EXPORT.format(place=place.format(**places), **places) if place else ""
        if resumes:
            metadata = metadata.replace(" owner=", " hold='yes' owner=") + RESUME.format(self.volume)
        path = host.own / "guest.xml"
        path.write_text(DOMAIN.format(
            metadata=metadata, boot=self.lab.directory,
            disk=DISKS[self.kind].format(**places), arguments=KERNEL_ARGUMENTS,
            memory_kib=MEMORY_MIB * 1024))
        return path

    def migration(self, source, target, *options):
        address = self.lab.directory / "migration"
        address.mkdir(exist_ok=True)
        address.chmod(0o777)
        return ["migrate", "guest", target.uri, f"unix://{address}/socket", *options]

    def live_xml(self, source, target):
        """As `virsh dumpxml` has it, with its mark, but with the target's socket."""
        wait_until_marked(source)
        path = target.own / "arriving.xml"
        path.write_text(source.virsh("dumpxml", "--migratable", "guest")
                        .replace(f"{source.host.directory}/disk.socket", f"{target.host.directory}/disk.socket"))
        return path

    def image(self):
        return next(row for row in self.lab.json("ls")["files"] if row["path"] == "/disk")


def wait_for_progress(host):
    def synced():
        console = (host.own / "var/log/libvirt/console").read_text(errors="replace")
        assert IO_ERROR not in console and WRONG_DATA not in console, console[-2000:]
        return min(map(int, (re.findall(PROGRESS, console) or ["0000"])[-1][:4]))
    before = synced()
    wait_until(lambda: synced() > before + 8, "the load to go on", seconds=120)


@pytest.fixture
def make_site(make_lab):
    with contextlib.ExitStack() as stack:
        yield lambda kind, **options: Site(stack, make_lab(size="16G", **options), kind)


def test_pool_start_migrate_and_stop(make_site):
    site = make_site("file", mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    first.virsh("create", site.xml(first))
    wait_for_progress(first)

    second.virsh("pool-refresh", "vms")
    assert "512.00 MiB" in second.virsh("vol-info", "--pool", "vms", "disk")

    image = second.host.mount / "disk"
    assert "trusted.libvirt.security.dac" in os.listxattr(image)
    for source, target in [(first, second), (second, first)]:
        os.chown(image, -1, 0)
        source.virsh(*site.migration(source, target, "--live"))
        wait_for_progress(target)
        assert site.image()["holder"] == target.host.name
        # The destination labelled the image while the source still held it.
        assert (image.stat().st_uid, image.stat().st_gid) == (QEMU_USER, QEMU_USER)

    assert "lock" in second.attempt("create", site.xml(second)).stderr
    wait_for_progress(first)
    first.virsh("destroy", "guest")
    assert set(os.listxattr(image)) <= {"trusted.atsfs.domain"}
    wait_until(lambda: site.image()["holder"] is None, "the lease to be free")
    site.lab.check()


@pytest.mark.parametrize("kind", DISKS)
def test_hook_resumes_a_guest_that_asks_for_it(make_site, kind):
    site = make_site(kind)
    first, second = site.hosts
    first.virsh("create", site.xml(first, resumes=True))
    wait_for_progress(first)
    site.lab.atsfs("evict", second.host.mount, first.host.name)
    first.host.wait_for_rejoin()
    wait_until(lambda: "is resumed" in first.host.log_tail(), "the resume")
    wait_for_progress(first)


def migration_hook(target, xml):
    """Its complaint. The source's libvirt would wait for its stalled mount before it came to this."""
    (target.own / "arriving.xml").write_text(xml)
    done = subprocess.run(
        target.inside("sh", "-c", '"$0" guest migrate begin - <"$1" >"$1~" && "$0" guest prepare begin - <"$1~"',
                      ROOT / "packaging/libvirt/atsfs", target.own / "arriving.xml"),
        text=True, capture_output=True, env={"PATH": f"{os.path.dirname(target.host.program)}:/usr/bin"})
    assert done.returncode != 0
    return done.stderr


def wait_until_marked(host):
    wait_until(lambda: f'"{host.host.name}"' in host.virsh("dumpxml", "guest").replace("&quot;", '"'),
               "the hook to mark the domain with its host")


@pytest.mark.parametrize("kind", DISKS)
def test_hook_fails_a_migration_off_a_fenced_host_until_the_guest_is_resumed(make_site, kind):
    site = make_site(kind, mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    first.virsh("create", site.xml(first), "--paused")
    wait_until_marked(first)
    first.virsh("resume", "guest")
    wait_for_progress(first)
    first.virsh("suspend", "guest")
    options = ["--live", "--xml", site.live_xml(first, second)] if kind == "vhost" else ["--live"]
    site.lab.atsfs("evict", second.host.mount, first.host.name)
    first.host.wait_for_rejoin()
    assert "no host holds it" in first.attempt(*site.migration(first, second, *options)).stderr
    site.lab.atsfs("resume", first.host.mount)
    first.virsh("resume", "guest")
    wait_for_progress(first)
    first.virsh(*site.migration(first, second, *options))
    wait_until_marked(second)
    wait_for_progress(second)


def test_so_it_does_if_the_disk_was_moved_onto_the_volume_after_the_domain_had_started(make_site):
    site = make_site("file", mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    local, xml = site.lab.directory / "local", site.xml(first)
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", local, "512M"], check=True)
    xml.write_text(re.sub("<source pool=[^>]*>", f"<source file='{local}'/>", xml.read_text())
                   .replace("type='volume'", "type='file'"))
    first.virsh("create", xml)
    wait_for_progress(first)
    wait_until(lambda: "atsfs:hosts" in first.virsh("dumpxml", "guest"), "the mark")
    first.virsh("blockcopy", "guest", "vda", site.volume / "disk", "--format", "qcow2", "--reuse-external",
                "--wait", "--pivot")
    first.virsh("suspend", "guest")
    site.lab.atsfs("evict", second.host.mount, first.host.name)
    first.host.wait_for_rejoin()
    assert "no host holds it" in first.attempt(*site.migration(first, second, "--live")).stderr
    site.lab.atsfs("resume", first.host.mount)
    first.virsh("resume", "guest")
    wait_for_progress(first)
    first.virsh(*site.migration(first, second, "--live"))
    wait_for_progress(second)


def test_hook_fails_the_migration_of_a_guest_that_runs_elsewhere_and_ends_it_if_asked(make_site):
    site = make_site("file", mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    third = site.lab.add_host()
    xml = site.xml(first, resumes=True)
    xml.write_text(xml.read_text().replace(" mountpoint=", " end-if-taken='yes' mountpoint="))
    first.virsh("create", xml, "--paused")
    wait_until_marked(first)
    site.lab.san.fault("stall", where="fabric", host=first.host.name)
    site.lab.atsfs("evict", third.mount, first.host.name)
    with open(third.mount / "disk", "rb") as image:
        fcntl.lockf(image, fcntl.LOCK_SH, 1, 101)
        refusal = migration_hook(second, first.virsh("dumpxml", "--migratable", "guest"))
        assert f"{first.host.name} does not hold" in refusal
        site.lab.san.clear()
        wait_until(lambda: "guest" not in first.virsh("list"), "the hook to end the guest")


@pytest.mark.parametrize("kind", ["file", "exported"])
def test_libvirt_takes_a_plain_mount_for_unshared(make_site, kind):
    site = make_site(kind)
    first, second = site.hosts
    first.virsh("create", site.xml(first))
    assert "without shared storage" in first.attempt(*site.migration(first, second, "--live")).stderr


def test_hook_keeps_a_third_host_out_between_release_and_claim(make_site):
    site = make_site("file", mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    third = site.lab.add_host()
    first.virsh("create", site.xml(first))
    wait_for_progress(first)
    first.virsh(*site.migration(first, second, "--live", "--suspend"))
    assert (site.image()["holder"], site.image()["successor"]) == (None, second.host.name)
    with open(third.mount / "disk", "r+b", buffering=0) as image, pytest.raises(OSError):
        image.write(b"intruder")
    second.virsh("resume", "guest")
    wait_for_progress(second)

    second.virsh(*site.migration(second, first, "--live", "--suspend"))
    assert site.image()["successor"] == first.host.name
    first.virsh("destroy", "guest")
    wait_until(lambda: site.image()["successor"] is None, "the name to end with its target", seconds=20)


def test_hook_exports_the_disk_wherever_the_guest_goes(make_site):
    site = make_site("vhost")
    first, second = site.hosts
    first.virsh("create", site.xml(first))
    wait_for_progress(first)
    for source, target, options in [(first, second, ["--live"]), (second, first, [])]:
        source.virsh(*site.migration(source, target, "--xml", site.live_xml(source, target), *options))
        wait_for_progress(target)
        assert [row["state"] for row in target.host.call("exports")] == ["serving"]
        assert source.host.call("exports") == []


def test_hook_exports_a_file_wherever_the_guest_goes(make_site):
    site = make_site("exported", mount_options=["--subtype", "glusterfs"])
    first, second = site.hosts
    image = second.host.mount / "disk"

    def runs_only_on(host):
        wait_for_progress(host)
        assert image.stat().st_uid == QEMU_USER
        for each in site.hosts:
            assert [row["state"] for row in each.host.call("exports")] == ["serving"] * (each is host)

    first.virsh("define", site.xml(first))
    first.virsh("autostart", "guest")
    (first.own / "vms.toml").write_text(f"mountpoint = '{site.volume}'")
    first.run_inside(ROOT / "packaging/libvirt/autostart", first.own / "vms.toml")
    assert first.virsh("domstate", "guest") == "running"
    runs_only_on(first)
    assert "trusted.libvirt.security.dac" in os.listxattr(image)
    assert "lock" in second.attempt("create", site.xml(second)).stderr
    first.restart_libvirtd()
    runs_only_on(first)

    first.virsh(*site.migration(first, second, "--live", "--suspend"))
    assert (site.image()["holder"], site.image()["successor"]) == (None, second.host.name)
    second.virsh("resume", "guest")
    runs_only_on(second)

    # A save from before the hook has noted the ticket that came with the resume needs --unchecked.
    (guest,) = site.lab.json("can-migrate", image)["guests"]
    assert guest["holds"]
    wait_until(lambda: guest["ticket"] in second.virsh("dumpxml", "guest"), "the hook to note its ticket", 120)
    memory = site.lab.directory / "memory"
    second.virsh("save", "guest", memory)
    assert second.host.call("exports") == []
    first.virsh("restore", memory)
    runs_only_on(first)

    first.virsh("destroy", "guest")
    assert set(os.listxattr(image)) <= {"trusted.atsfs.domain"} and image.stat().st_uid == 0
    assert first.host.call("exports") == [] and not list(first.exports.glob("*/*"))
    site.lab.check()


@pytest.mark.parametrize("event", ["started", "reconnect"])
def test_trouble_in_the_hook_never_ends_a_running_domain(event):
    done = subprocess.run([ROOT / "packaging/libvirt/atsfs", "guest", event, "begin", "-"],
                          input="<domain", capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, "")
    assert "cannot follow guest" in done.stderr


def test_a_misspelt_export_does_not_end_the_images_others(tmp_path):
    """libvirt releases a domain whose start the hook has failed."""
    (tmp_path / "atsfs").write_text(f'#!/bin/sh\necho "$*" >> {tmp_path}/calls\n')
    (tmp_path / "atsfs").chmod(0o755)
    domain = """<domain><metadata><exports xmlns='urn:atsfs:libvirt'>
      <export image='/srv/a' flie='/run/a'/><export image='/srv/b' file='/run/b'/>
    </exports></metadata></domain>"""
    subprocess.run([ROOT / "packaging/libvirt/atsfs", "guest", "release", "end", "-"],
                   input=domain, text=True, env={"PATH": str(tmp_path)}, check=True)
    assert (tmp_path / "calls").read_text() == "unexport /srv/b --file=/run/b\n"
