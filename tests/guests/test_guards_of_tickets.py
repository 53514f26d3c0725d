"""What some of the rules for guests prevent: each case goes wrong once its guard is removed."""

import contextlib

from bare_qemu import blockdev
from cast import create, vouch
from libvirt_site import AS_SHARED
from test_announced_disks import stop_follower
from test_kept_definitions import kept_file, second_disk
from test_lost_domains import Site
from test_stale_guests import images, writing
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
