"""libvirt shows the hook the XML of `virsh restore --xml`, and not the one that was saved with the memory."""

import os

import pytest
from test_libvirt_tickets import make_site

from known_issues import expect, known_issue
from mounted import MiB

__all__ = ["make_site"]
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


@known_issue("nothing in the memory of a guest on a file says which ticket it had")
def test_an_old_save_is_refused_although_its_xml_was_replaced_by_a_later_guests(make_site):
    site = make_site(hosts=1)
    host, = site.hosts
    saved, present = save(site, host)
    host.virsh("save-image-define", saved, present)
    expect(host.attempt("restore", saved).returncode != 0, "its stale memory got the disk")
