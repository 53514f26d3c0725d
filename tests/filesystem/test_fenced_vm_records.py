"""The hook changes a VM's record only as it has judged, however long its next call is held up."""

import contextlib
from xml.etree import ElementTree

import pytest
from processes import ROOT
from test_hostile_tenants import load_hook

XML = b"<domain><name>vm</name><uuid>1</uuid></domain>"


@pytest.fixture
def two_hosts(make_lab, monkeypatch):
    def make(without_guard=None):
        if without_guard:
            monkeypatch.setenv("ATSFS_REMOVE_GUARD", without_guard)
        lab = make_lab(size="4G", bin_directory=without_guard and ROOT / "build-hooks/bin")
        for name in (".domains", ".domains/h0", ".domains/h1"):
            (lab.hosts[0].mount / name).mkdir(0o700)
        return lab

    return make


def take_over(lab):
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    lab.hosts[0].wait_for_rejoin()


def records(lab):
    directory = lab.hosts[1].mount / ".domains"
    return {str(path.relative_to(directory)) for path in directory.glob("*/*")}


@pytest.mark.parametrize("without_guard", [None, "record_changes_in_the_life_that_judged_it"])
def test_an_answer_from_before_a_takeover_removes_no_record(two_hosts, monkeypatch, without_guard):
    lab, definitions = two_hosts(without_guard), load_hook(monkeypatch, "definitions")
    stale, heir = lab.hosts
    (heir.mount / ".domains/h1/vm.xml").write_bytes(XML)
    lab.wait_for_release(".domains/h1/vm.xml")
    with contextlib.nullcontext() if without_guard else pytest.raises(OSError, match="fenced"):
        definitions.drop_elsewhere(str(stale.mount), "h0", "vm", "1", lambda: not take_over(lab))
    assert records(lab) == (set() if without_guard else {"h1/vm.xml"})


@pytest.mark.parametrize("without_guard", [None, "removal_is_of_the_file_that_was_meant"])
def test_a_note_that_is_replaced_just_before_its_removal_stays(two_hosts, monkeypatch, without_guard):
    lab, definitions = two_hosts(without_guard), load_hook(monkeypatch, "definitions")
    mount = lab.hosts[0].mount
    life, note = definitions.Life(str(mount), "h0"), mount / ".domains/h0/vm.moved"
    life.write(note, XML)
    definitions.note_return(str(mount), "h0", "vm", "1", lambda: bool(life.write(note, XML)))
    assert records(lab) == (set() if without_guard else {"h0/vm.moved"})
    definitions.note_return(str(mount), "h0", "vm", "1", lambda: True)
    assert records(lab) == set()


def test_no_xml_is_kept_for_a_guest_that_a_fence_has_stopped(two_hosts, monkeypatch):
    lab, definitions = two_hosts(), load_hook(monkeypatch, "definitions")
    mount = str(lab.hosts[0].mount)
    assert definitions.keep(mount, "h0", "vm", XML, lambda: False) is None
    with pytest.raises(OSError, match="fenced"):
        definitions.keep(mount, "h0", "vm", XML, lambda: not take_over(lab))
    assert records(lab) == set()


def test_a_claimant_that_was_taken_over_leaves_the_next_ones_notes(two_hosts, monkeypatch, tmp_path):
    """It is held up in its start of the domain, which then fails, since another host has the disk."""
    lab, recovery = two_hosts(), load_hook(monkeypatch, "recovery")
    stale, heir = lab.hosts
    (stale.mount / ".domains/dead").mkdir()
    (stale.mount / ".domains/dead/vm.xml").write_bytes(XML)

    def start_too_late(_):
        take_over(lab)
        (heir.mount / ".domains/h0/vm.starting").rename(heir.mount / ".domains/h1/vm.xml")
        (heir.mount / ".domains/h0/vm.moved").write_bytes(XML)
        return "Failed to get lock"

    monkeypatch.setattr(recovery, "open", lambda _, mode: open(tmp_path / "lock", mode), raising=False)
    monkeypatch.setattr(recovery, "judge", lambda *_: {})
    monkeypatch.setattr(recovery, "doubt_about", lambda *_: "")
    monkeypatch.setattr(recovery, "create", start_too_late)
    kept = recovery.KeptDomain(str(stale.mount), "dead", "vm", ".xml", ElementTree.fromstring(XML), XML)
    assert recovery.claim_and_start(kept, "h0", {}).state == "failed"
    assert records(lab) == {"dead/vm.moved", "h0/vm.moved", "h1/vm.xml"}
