"""A recovery notices a disk that came just before its host died, whatever the XML's evidence."""

import contextlib
import os
import sys
from xml.etree import ElementTree

from test_kept_definitions import kept_file, second_disk, wait_until_kept
from test_leftover_definitions import lose
from test_lost_domains import make_site, running
from test_unseen_changes import wait_until_followed

from processes import ROOT

__all__ = ["make_site"]


def test_an_xml_with_no_stamp_is_refused_beside_a_lost_disk_of_no_domain(make_site):
    site = make_site(2)
    dead, heir = site.hosts
    for name in ("vm", "web"):
        site.define_and_start(dead, name)
    wait_until_followed(dead, "disk", "vm")
    old = wait_until_kept(dead, "/disk")
    dead.virsh("attach-device", "vm", site.file_with(second_disk(site.create_image("data", format="raw"))))
    new = wait_until_kept(dead, "/data")
    lose(site, dead, heir)
    kept_file(dead, heir, "outdated").unlink(missing_ok=True)
    kept_file(dead, heir).write_text(old.partition("<!-- atsfs")[0])  # as an older hook keeps it
    refused = site.vm(heir, "recover", "h0", "vm")
    assert not running(heir) and f"may have been given {site.volume}/data" in refused.stdout, refused.stdout
    kept_file(dead, heir).write_text(new.partition("<!-- atsfs")[0])
    done = site.vm(heir, "recover", "h0")
    assert done.returncode == 0 and sorted(running(heir)) == ["vm", "web"], done.stdout


def test_a_disk_that_is_being_plugged_in_is_not_kept_as_a_part_of_the_old_xml(monkeypatch):
    """libvirt is played here: it names the disk only once a command has waited for its job."""
    monkeypatch.syspath_prepend(ROOT / "packaging/libvirt")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    from atsfs_hook import follower

    disks, kept = ["/volume/old"], []

    def xml():
        return f"<domain id='1'><uuid>1</uuid><devices>{''.join(map(second_disk, disks))}</devices></domain>".encode()

    def libvirt(command):
        if "dumpxml" not in command:
            disks.append("/volume/new")
        return xml()

    monkeypatch.setattr(follower, "output_of", libvirt)
    monkeypatch.setattr(follower, "read_status", lambda _: ElementTree.fromstring(b"<domstatus>%b</domstatus>" % xml()))
    monkeypatch.setattr(follower.Process, "open_files", lambda _: {"/volume/old", "/volume/new"})
    monkeypatch.setattr(follower.definitions, "keep", lambda *arguments: kept.append(arguments[3]))
    run = follower.Run("vm", follower.Process(os.getpid(), 1, True))
    run.answers = {"/volume/old": {"volume": "1", "mountpoint": "/volume", "host": "h0"}}
    run.keep_definition(ElementTree.fromstring(xml()), {"vdb": follower.Use()}, set())
    assert disks == ["/volume/old", "/volume/new"] and not kept, "an XML was kept while its disks were changing"
    run.keep_definition(ElementTree.fromstring(xml()), {"vdb": follower.Use()}, set())
    named = {source.get("file") for source in ElementTree.fromstring(kept[0]).iter("source")}
    assert set(follower.Evidence.of(kept[0]).other_files) == named


def test_an_xml_is_found_although_a_recovery_moves_it_to_a_new_directory(monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(ROOT / "packaging/libvirt")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    from atsfs_hook import doubts, kept_domains

    (tmp_path / "h0").mkdir()
    (tmp_path / "h0/web.xml").write_text(f"<domain><devices>{second_disk('/volume/web')}</devices></domain>")

    def list_and_then_claim(mountpoint):
        hosts = kept_domains.hosts_with_definitions(mountpoint)
        if hosts == ["h0"]:
            (tmp_path / "h1").mkdir()
            (tmp_path / "h0/web.xml").rename(tmp_path / "h1/web.starting")
        return hosts

    monkeypatch.setattr(kept_domains, "directory_on", lambda _: contextlib.nullcontext(tmp_path))
    monkeypatch.setattr(doubts, "hosts_with_definitions", list_and_then_claim)
    monkeypatch.setattr(doubts, "named_files", lambda kept: {kept.domain.find(".//source").get("file")})
    lost = {"/volume/web": 1, "/volume/stray": 2}
    assert doubts.files_of_no_domain(lost, {"disk": {"mountpoint": "/volume"}}) == ["/volume/stray"]
