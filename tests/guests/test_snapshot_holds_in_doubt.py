"""A hold on a snapshot that has lapsed does not come back."""

from test_what_guests_keep import overlay, overlay_on

from mounted import MiB
from processes import wait_until


def overlay_on_a_snapshot(lab, name):
    base = lab.hosts[0].mount / name
    base.write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", f"{base}@gold")
    return overlay(overlay_on(base.with_name(f"{name}@gold"), base.with_name(f"{name}.top")), "on")


def delete(lab, name):
    return lab.atsfs("snapshot", "delete", lab.hosts[-1].mount / f"{name}@gold", check=False)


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
