"""A guest gets no snapshot that cannot be held, and a hold that has lapsed does not come back."""

from older_programs import RELEASE_WITH_SNAPSHOTS, built_from
from test_what_guests_keep import overlay, overlay_on

from known_issues import expect, known_issue
from mounted import MiB
from processes import program, wait_until


def overlay_on_a_snapshot(lab, name):
    base = lab.hosts[0].mount / name
    base.write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", f"{base}@gold")
    return overlay(overlay_on(base.with_name(f"{name}@gold"), base.with_name(f"{name}.top")), "on")


def delete(lab, name):
    return lab.atsfs("snapshot", "delete", lab.hosts[-1].mount / f"{name}@gold", check=False)


def test_no_guest_starts_on_a_snapshot_before_the_upgrade(cast):
    lab = cast.lab(hosts=0, bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    lab.bin_directory = None
    lab.add_host()
    disk = overlay_on_a_snapshot(lab, "base")
    assert cast.qemu(disk).status() == "ended"
    assert (lab.hosts[0].mount / "base@gold").read_bytes() == b"b" * MiB
    lab.atsfs("upgrade", lab.hosts[0].mount)
    guest = cast.qemu(disk)
    assert "is in use" in delete(lab, "base").stderr and guest.reads("b", 0)


@known_issue("an older daemon leaves no record of who has a snapshot open")
def test_a_snapshot_is_kept_for_a_guest_that_opened_it_under_an_older_daemon(cast):
    lab = cast.lab(hosts=1, bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    host = lab.hosts[0]
    guest = cast.qemu(overlay_on_a_snapshot(lab, "base"))
    assert guest.reads("b", 0)
    lab.bin_directory = None
    host.program = program("atsfs")
    host.kill_daemon().start()
    lab.atsfs("upgrade", host.mount)
    assert guest.reads("b", 0)
    expect("is in use" in delete(lab, "base").stderr, "it was deleted")


def test_the_hold_of_a_guest_that_ended_in_a_fence_does_not_return_when_its_host_dies(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    guests = [cast.qemu(overlay_on_a_snapshot(lab, name)) for name in ("first", "second")]
    lab.san.fault("cut-off", home.name)
    for guest in guests:
        guest.process.kill()
    lab.atsfs("evict", peer.mount, home.name)
    lab.san.clear()
    home.wait_for_rejoin(seconds=120)
    wait_until(lambda: delete(lab, "first").returncode == 0, "the holds to lapse", 240)
    home.kill()
    lab.atsfs("evict", peer.mount, home.name)
    assert delete(lab, "second").returncode == 0
