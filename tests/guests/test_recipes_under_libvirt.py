"""The short pages' commands, run as root on hosts that have libvirt."""

import contextlib
import re

import pytest
import test_libvirt
from libvirt_host import LibvirtHost
from libvirt_site import AS_SHARED, LibvirtSite
from machines import MODULES

from guest import READY, build_initramfs
from mounted import run
from operations.test_documented_commands import blocks
from processes import wait_until
from recipes import HOSTS_FILE, follow, make_crashed_linux_disk, recipe

RESCUE = """(until [ -e /dev/vdb1 ]; do sleep 0.1; done
mount /dev/vdb1 /mnt && cat /mnt/etc/hosts && umount /mnt; echo unmounted) &"""
SSH = '#!/bin/sh\nuntil [ "$1" = site1 ] || [ "$1" = site2 ]; do shift; done\nshift\nexec sh -c "$*"\n'


@pytest.fixture
def stack(make_lab):
    with contextlib.ExitStack() as stack:
        yield stack


def request_in_vm(host, name, request):
    for each in (request, "flush"):
        host.virsh("qemu-monitor-command", name, "--hmp",
                   f'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "{each}"')


def test_a_rescue_vm_reads_a_file_of_a_snapshot(stack, make_lab, tmp_path):
    site = test_libvirt.Site(stack, make_lab(hosts=1, size="16G"), "file")
    host, = site.hosts
    build_initramfs(site.lab.directory / "initramfs", MODULES, script=RESCUE)
    make_crashed_linux_disk(host.host.mount / "web.raw", tmp_path)
    site.lab.atsfs("snapshot", "create", host.host.mount / "web.raw@monday")
    host.virsh("create", site.xml(host))
    console, names = host.own / "var/log/libvirt/console", {"/srv/vms": site.volume, "rescue": "guest"}
    wait_until(lambda: READY in console.read_text(), "the boot", 300)

    follow(recipe("restore-a-file", "atsfs clone", "attach-disk"), names, host.inside())
    wait_until(lambda: "unmounted" in console.read_text(), "the VM to read the disk", 300)
    assert HOSTS_FILE in console.read_text()
    follow(recipe("restore-a-file", "detach-disk"), names, host.inside())
    wait_until(lambda: "old.raw" not in host.virsh("domblklist", "guest"), "the VM to give the disk up")
    follow(recipe("restore-a-file", "rm /srv"), names, host.inside())


def test_an_encrypted_vm_migrates_and_is_restored(stack, make_lab, tmp_path):
    site = LibvirtSite(stack, make_lab(hosts=2, size="16G", mount_options=AS_SHARED))
    first, second = site.hosts
    names = {"/srv/vms": site.volume, "/root": tmp_path, "/tmp": tmp_path, "/backup": tmp_path / "backup"}
    (tmp_path / "backup").mkdir()
    site.create_image("web.raw", format="raw")
    follow(recipe("encryption", "qemu-img convert"), names, first.inside())
    for host in site.hosts:
        follow(recipe("encryption", "secret-define"), names, host.inside())
    source, = blocks("docs/encryption.md", "xml")
    xml = re.sub("<source file=.*?/>", source.replace("/srv/vms", str(site.volume)), site.xml(first).read_text())
    first.virsh("create", site.file_with(xml))

    site.wait_until_marked(first, "web.qcow2")
    request_in_vm(first, "vm", "write -P 65 1M 4k")
    assert not site.migrate(first, second)
    request_in_vm(second, "vm", "write -P 66 2M 4k")
    follow("atsfs backup run /srv/vms --to /backup", names, second.inside())
    request_in_vm(second, "vm", "write -P 67 2M 4k")
    second.virsh("destroy", "vm")
    follow("atsfs backup restore vm --from /backup --force\nvirsh create /srv/vms/vm-*.xml\nvirsh destroy vm",
           names, second.inside())
    run("qemu-io", "-r", "--object", f"secret,id=key,file={tmp_path}/web.key", "--image-opts",
        f"driver=qcow2,encrypt.key-secret=key,file.filename={second.host.mount}/web.qcow2",
        "-c", "read -P 65 1M 4k", "-c", "read -P 66 2M 4k")


class TwoSites:
    """Each has a SAN and a host of its own. The VM "web" runs at the first."""

    def __init__(self, stack, make_lab, scratch):
        labs = [make_lab(hosts=1, size="16G") for _ in range(2)]
        site = LibvirtSite(stack, labs[0])
        self.volume, self.scratch = site.volume, scratch
        self.hosts = [*site.hosts, stack.enter_context(LibvirtHost(labs[1].hosts[0], site.volume))]
        self.hosts[1].wait_until_ready()
        (scratch / "ssh").write_text(SSH)
        (scratch / "ssh").chmod(0o755)
        for host in self.hosts:
            (host.own / "backup").mkdir()
        (labs[0].hosts[0].mount / "prod").mkdir()
        (labs[0].hosts[0].mount / "disk").rename(labs[0].hosts[0].mount / "prod/web.qcow2")
        xml = site.xml(self.hosts[0], site.volume / "prod/web.qcow2").read_text().replace(">vm<", ">web<")
        self.hosts[0].virsh("define", site.file_with(xml))
        self.hosts[0].virsh("start", "web")

    def follow(self, host, mark):
        other, = set(self.hosts) - {host}
        there = f"site{self.hosts.index(other) + 1}:{other.own}/backup"
        names = {"/srv/vms": self.volume, " /backup": f" {host.own}/backup",
                 "site1:/backup": there, "site2:/backup": there}
        follow(recipe("second-site", mark), names, host.inside(), [self.scratch])


def require_letter(host, letter):
    run("qemu-io", "-r", "-U", "-c", f"read -P {ord(letter)} 1M 4k", host.host.mount / "prod/web.qcow2")


def write_letter(host, letter):
    request_in_vm(host, "web", f"write -P {ord(letter)} 1M 4k")
    require_letter(host, letter)


def test_a_site_fails_over_and_back_twice(stack, make_lab, tmp_path):
    sites = TwoSites(stack, make_lab, tmp_path)
    first, second = sites.hosts
    for backed_up, lost, early, last in ("ABCD", "EFGH"):
        write_letter(first, backed_up)
        sites.follow(first, "--daily")
        write_letter(first, lost)
        first.virsh("destroy", "web")

        sites.follow(second, "backup restore")
        require_letter(second, backed_up)

        sites.follow(first, "backup stop")
        write_letter(second, early)
        sites.follow(second, "--to site1")
        write_letter(second, last)
        second.virsh("destroy", "web")
        sites.follow(second, "--to site1")
        sites.follow(first, "backup restore")
        require_letter(first, last)
        sites.follow(second, "backup stop")
