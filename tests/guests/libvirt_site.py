"""Hosts with libvirt, and a domain that has no system to boot. Its monitor makes the guest's writes."""

import itertools
import re
import subprocess
from xml.etree import ElementTree

from libvirt_host import LibvirtHost
from processes import ROOT, wait_until

AS_SHARED = ["--subtype", "glusterfs"]
TUNNEL = ["--p2p", "--tunnelled"]
DOMAIN = """<domain type='qemu'>
  <name>vm</name><uuid>a75f5000-0000-4000-8000-000000000001</uuid>
  <metadata><other:note xmlns:other='urn:example:other'>kept</other:note>{metadata}</metadata>
  <memory unit='MiB'>32</memory>
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <os><type arch='x86_64' machine='pc'>hvm</type>{firmware}</os>
  <features><acpi/></features>
  <devices>{disk}<controller type='usb' model='none'/><memballoon model='none'/></devices>
</domain>"""
FILE = """<disk type='file'><driver name='qemu' type='qcow2' cache='none'/>
  <source file='{image}'/><target dev='vda' bus='virtio'/></disk>"""
SOCKET = """<disk type='vhostuser'><driver name='qemu' type='raw'/>
  <source type='unix' path='{socket}'/><target dev='vda' bus='virtio'/></disk>"""
EXPORT = """<atsfs:exports xmlns:atsfs='urn:atsfs:libvirt'>
  <atsfs:export image='{image}' socket='{socket}' owner='libvirt-qemu'/></atsfs:exports>"""


def has_file(xml, end):
    """Only the elements count: the comment of a kept XML also names files that QEMU merely has open."""
    return any(value.endswith(end) for each in ElementTree.fromstring(xml).iter() for value in each.attrib.values())


class LibvirtSite:
    """The domain is "vm", and its image "disk". `on_a_socket` makes that raw; otherwise it is qcow2."""

    def __init__(self, stack, lab, on_a_socket=False, trees=None, others=None):
        self.lab, self.on_a_socket = lab, on_a_socket
        self.volume, self.scratch = lab.directory / "vms", lab.directory / "s"
        self._numbers = itertools.count()
        self.volume.mkdir()
        self.scratch.mkdir()
        self.scratch.chmod(0o777)
        self.hosts = [stack.enter_context(LibvirtHost(host, self.volume, tree=tree, others=more))
                      for host, tree, more in zip(lab.hosts, trees or itertools.repeat(ROOT),
                                                  others or itertools.repeat(None))]
        self.create_image("disk")
        for host in self.hosts:
            host.wait_until_ready()

    def create_image(self, name, size="64M", format=None):
        subprocess.run(["qemu-img", "create", "-q", "-f", format or ("raw" if self.on_a_socket else "qcow2"),
                        self.lab.hosts[0].mount / name, size], check=True)
        self.lab.wait_for_release(name)
        return self.volume / name

    def file_with(self, text):
        path = self.scratch / str(next(self._numbers))
        path.write_text(text)
        return path

    def xml(self, host, image=None, firmware=""):
        places = {"image": image or self.volume / "disk", "socket": host.host.directory / "socket"}
        disk, metadata = (SOCKET, EXPORT) if self.on_a_socket else (FILE, "")
        return self.file_with(
            DOMAIN.format(disk=disk.format(**places), metadata=metadata.format(**places), firmware=firmware))

    def start(self, host):
        host.virsh("create", self.xml(host))
        self.wait_until_marked(host)

    def wait_until_marked(self, host, image="disk"):
        def is_marked():
            guests = self.lab.json("can-migrate", host.host.mount / image)["guests"]
            return any(guest["holds"] and guest["ticket"] and guest["ticket"] in host.virsh("dumpxml", "vm")
                       for guest in guests)
        wait_until(is_marked, "the hook to mark the domain with its ticket", 120)

    def write(self, host, letter, image="disk", disk=0):
        for request in (f"write -P {ord(letter)} 1M 4k", "flush"):
            host.virsh("qemu-monitor-command", "vm", "--hmp",
                       f'qemu-io -d /machine/peripheral/virtio-disk{disk}/virtio-backend "{request}"')
        subprocess.run(["qemu-io", "-r", "-U", "-c", f"read -P {ord(letter)} 1M 4k",
                        f'json:{{"driver": "qcow2", "backing": null, "file.filename": "{host.host.mount / image}"}}'],
                       check=True)

    def migrate(self, source, target, *options):
        """Returns virsh's complaint, which is empty if the migration succeeded."""
        if self.on_a_socket:  # the daemons share one machine, so each needs a socket of its own
            xml = re.sub(r"[^'\"]*/socket(?=['\"])", str(target.host.directory / "socket"),
                         source.virsh("dumpxml", "--migratable", "vm"))
            options = [*options, "--xml", self.file_with(xml)]
        if "--tunnelled" not in options:
            options = [*options, "--migrateuri", f"unix://{self.scratch}/{next(self._numbers)}"]
        done = source.attempt("migrate", "--live", "vm", target.uri, *options)
        return done.stderr if done.returncode else ""

    def fence(self, host):
        peer = next(other for other in self.lab.hosts if other is not host.host)
        self.lab.atsfs("evict", peer.mount, host.host.name)
        host.host.wait_for_rejoin()
