"""What some of the rules for guests prevent: each case goes wrong once its guard is removed."""

import contextlib

from bare_qemu import blockdev, drive
from cast import create, vouch
from lab_host import RESTART
from libvirt_site import AS_SHARED
from test_announced_disks import stop_follower
from test_arriving_readers import on_a_base, saved_reader
from test_bases_in_tickets import chain, change, save_and_end
from test_kept_definitions import kept_file, second_disk
from test_lost_domains import Site
from test_stale_guests import images, writing
from test_tickets import restore
from test_unseen_changes import wait_until_followed

from processes import ROOT

HOOKS = ROOT / "build-hooks/bin"


def test_a_told_ticket_outlasts_a_write(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "saves_ticket_ends_at_the_next_write")
    lab = cast.lab(hosts=1, bin_directory=HOOKS)
    here, = images(lab)
    guest = writing(cast.qemu(blockdev(here, locking="off")))
    ticket = lab.atsfs("ticket", here).stdout.strip()
    assert guest.writes("B", 0)
    guest.quit()
    lab.wait_for_release("disk")
    vouch(lab, here, "--ticket", ticket)


def test_a_guest_that_was_not_saved_gets_a_ticket(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "save_shows_by_a_reopening")
    lab = cast.lab(hosts=1, bin_directory=HOOKS)
    here, = images(lab)
    writing(cast.qemu(drive(here, locking="off")))
    assert lab.atsfs("ticket", here).stdout


def test_a_guest_starts_on_a_base_that_was_written_after_its_word(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "bases_are_checked_at_the_start")
    lab = cast.lab(hosts=1, bin_directory=HOOKS)
    base, top = chain(lab)
    saved, ticket = save_and_end(lab, cast.qemu(blockdev(top, "qcow2")), top)
    vouch(lab, top, "--ticket", ticket)
    change(lab, base)
    assert restore(cast, blockdev(top, "qcow2"), saved).status() == "running"


def test_a_guest_that_writes_nothing_here_is_restored_onto_a_changed_base(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "arriving_reader_is_judged")
    lab = cast.lab(hosts=1, bin_directory=HOOKS)
    base, disk = on_a_base(lab, "on")
    saved, _ = saved_reader(cast, lab, disk, base)
    change(lab, base)
    assert restore(cast, disk, saved).status() == "running"


def test_a_snapshot_is_deleted_under_an_opening_that_an_older_daemon_did_not_save(cast, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "snapshots_opening_has_a_handle")
    lab = cast.lab(hosts=1, bin_directory=HOOKS)
    gold = create(lab.hosts[0].mount / "base").with_name("base@gold")
    lab.atsfs("snapshot", "create", gold)
    assert cast.qemu([], "-blockdev", f"driver=file,node-name=gold,filename={gold},read-only=on").status() == "running"
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "unsaved_openings_are_found")
    lab.hosts[0].kill_daemon(RESTART).start()
    lab.atsfs("snapshot", "delete", gold)


def test_a_disk_from_another_volume_is_not_noted(make_lab, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "foreign_disk_is_announced")
    lab, other = (make_lab(hosts=1, size="16G", mount_options=AS_SHARED, bin_directory=HOOKS) for _ in range(2))
    create(other.hosts[0].mount / "more").chmod(0o666)
    other.wait_for_release("more")
    (place := lab.directory / "other").mkdir()
    with contextlib.ExitStack() as stack:
        site = Site(stack, lab, False, None, [{place: other.hosts[0].mount}])
        host, = site.hosts
        site.define_and_start(host, "vm")
        wait_until_followed(host, "disk", "vm")
        stop_follower(host)
        host.virsh("attach-device", "vm", site.file_with(second_disk(place / "more")))
        assert not kept_file(host, kind="given").exists()
