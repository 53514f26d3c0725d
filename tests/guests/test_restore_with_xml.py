"""libvirt shows the hook the XML of `virsh restore --xml`, and not the one that was saved with the memory."""

import os
import re
import shutil
from xml.etree import ElementTree

import pytest
from test_libvirt_tickets import make_site

from mounted import MiB

__all__ = ["make_site"]
STAMP = 76  # its place in the header
# So that, like a real guest's, its save does not fit in a pipe.
FILLING = """<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
  <arg value='-device'/><arg value='loader,file={},addr=0x1000000,force-raw=on'/></commandline>"""


def save(site, host, *restoring):
    """Returns a save that has since been restored and gone stale, and the XML of the guest that came of it."""
    saved = site.scratch / "monday"
    (noise := site.scratch / "noise").write_bytes(os.urandom(8 * MiB))
    xml = site.file_with(site.xml(host).read_text().replace("</domain>", FILLING.format(noise) + "</domain>"))
    host.virsh("create", xml)
    site.wait_until_marked(host)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved, "--xml", xml, *restoring)
    site.write(host, "B")
    site.wait_until_marked(host)
    present = site.file_with(host.virsh("dumpxml", "--migratable", "vm"))
    host.virsh("destroy", "vm")
    return saved, present


@pytest.mark.parametrize("options", [[], ["--bypass-cache"]], ids=["plain", "direct"])
def test_a_restore_goes_by_the_tickets_in_its_save(make_site, options):
    site = make_site(hosts=1)
    host, = site.hosts
    saved, present = save(site, host, *options)
    assert host.attempt("restore", saved, "--xml", present, *options).returncode != 0
    assert "has changed since" in (host.own / "log").read_text()  # virsh may tell only of its helper's end


def remove_stamp(saved):
    with saved.open("r+b") as file:
        file.seek(STAMP)
        file.write(bytes(16))


def make_room_as_if_it_were_the_first_xml(saved):
    """As when two marks happen to be equally long. It cuts the header short, so the save is good only for a refusal."""
    with saved.open("r+b") as file:
        header = file.read(92)
        used = file.read(int.from_bytes(header[20:24], "little")).rstrip(b"\0")
        file.seek(20)
        length = len(used) + 1 + 64 * 1024
        file.write(length.to_bytes(4, "little"))
        file.seek(92 + len(used))
        file.write(bytes(length - len(used)))


@pytest.mark.parametrize("way", ["plain", "--bypass-cache", "paused", "gzip", "managed"])
def test_a_new_save_is_stamped_and_refuses_a_later_xml_of_any_length(make_site, way):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    if way == "gzip":
        with (host.own / "etc/libvirt/qemu.conf").open("a") as settings:
            settings.write('save_image_format = "gzip"\n')
        host.restart_libvirtd()
    host.virsh("define", site.xml(host))
    host.virsh("start", "vm")
    site.wait_until_marked(host)
    if way == "paused":
        host.virsh("suspend", "vm")
    if way == "managed":
        host.virsh("managedsave", "vm")
        saved.write_bytes((host.own / "var/lib/libvirt/qemu/save/vm.save").read_bytes())
        host.virsh("start", "vm")
    else:
        host.virsh("save", "vm", saved, *[way] * way.startswith("--"))
        host.virsh("restore", saved, "--running")
    assert saved.read_bytes()[STAMP:STAMP + 4] == b"atsf"
    site.write(host, "B")
    site.wait_until_marked(host)
    present = site.file_with(host.virsh("dumpxml", "--migratable", "vm"))
    host.virsh("destroy", "vm")
    host.virsh("save-image-define", saved, present)
    make_room_as_if_it_were_the_first_xml(saved)
    assert "XML has been replaced" in host.attempt("restore", saved).stderr


def test_an_old_save_is_refused_although_its_xml_was_replaced_by_a_later_guests(make_site):
    site = make_site(hosts=1)
    host, = site.hosts
    saved, present = save(site, host)
    remove_stamp(saved)
    host.virsh("save-image-define", saved, present)
    make_room_as_if_it_were_the_first_xml(short := shutil.copy(saved, site.scratch / "short"))
    assert "has no stamp" in host.attempt("restore", short).stderr
    assert host.attempt("restore", saved).returncode
    site.lab.atsfs("handoff", host.host.mount / "disk", "--here", "--unchecked")
    host.virsh("restore", saved)


def test_the_memory_of_a_snapshot_is_stamped_too(make_site):
    site = make_site(hosts=1)
    (host,), memory = site.hosts, site.scratch / "memory"
    site.start(host)
    host.virsh("snapshot-create-as", "vm", "--no-metadata", "--memspec", f"file={memory}",
               "--diskspec", f"vda,file={site.volume}/top")
    site.wait_until_marked(host, "top")
    assert memory.read_bytes()[STAMP:STAMP + 4] == b"atsf"
    host.virsh("destroy", "vm")
    host.virsh("restore", memory)
    site.write(host, "B")


def test_with_a_generation_id_libvirt_itself_refuses_a_later_guests_xml(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    host.virsh("create", site.file_with(site.xml(host).read_text().replace("</name>", "</name><genid/>", 1)))
    site.wait_until_marked(host)
    host.virsh("save", "vm", saved)
    host.virsh("restore", saved)
    present = site.file_with(host.virsh("dumpxml", "--migratable", "vm"))
    assert "genid" in host.attempt("save-image-define", saved, present).stderr


@pytest.mark.parametrize("is_managed", [False, True])
def test_a_save_whose_own_xml_was_edited_is_restored(make_site, is_managed):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    kind, what = ("managedsave", "vm") if is_managed else ("save-image", saved)
    host.virsh("define", site.xml(host))
    host.virsh("start", "vm")
    site.wait_until_marked(host)
    host.virsh(*["managedsave", "vm"] if is_managed else ["save", "vm", saved])
    for title in ("a first edit", "2nd"):
        xml = re.sub("</uuid>(.*</title>)?", f"</uuid><title>{title}</title>", host.virsh(f"{kind}-dumpxml", what),
                     flags=re.DOTALL)
        host.virsh(f"{kind}-define", what, site.file_with(xml))
    host.virsh("start" if is_managed else "restore", what)
    assert "<title>2nd</title>" in host.virsh("dumpxml", "vm")


def test_an_xml_of_an_earlier_version_is_not_taken_for_the_saves_own(make_site):
    site = make_site(hosts=1)
    host, = site.hosts
    saved, present = save(site, host)
    remove_stamp(saved)
    host.virsh("save-image-define", saved, site.file_with(present.read_text().replace(' stamped="yes"', "")))
    assert "XML has been replaced" in host.attempt("restore", saved).stderr


def test_a_save_with_many_devices_is_restored_after_an_editor_has_changed_its_prefixes(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    devices = """<memballoon model='virtio'/><serial type='pty'/><channel type='unix'>
      <target type='virtio' name='org.qemu.guest_agent.0'/></channel>"""
    host.virsh("create", site.file_with(site.xml(host).read_text().replace("<memballoon model='none'/>", devices)))
    site.wait_until_marked(host)
    host.virsh("setmem", "vm", "9M", "--live")
    host.virsh("save", "vm", saved)
    domain = ElementTree.fromstring(host.virsh("save-image-dumpxml", saved))
    ElementTree.SubElement(domain, "title").text = "edited"
    host.virsh("save-image-define", saved, site.file_with(ElementTree.tostring(domain, "unicode")))
    host.virsh("restore", saved)
    assert "<title>edited</title>" in host.virsh("dumpxml", "vm")
