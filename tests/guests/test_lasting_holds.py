"""A snapshot under a running overlay stays until that guest's host is back, or is forgotten."""

import pytest
from filesystem.test_mending import spoil
from test_what_guests_keep import overlay, overlay_on

from mounted import MiB
from processes import wait_until

FORMER_HOSTS = "1928+112"  # sectors


@pytest.mark.parametrize("mishap", ["locks", "spare", "spare, forgotten"])
def test_a_cut_off_hosts_snapshot_is_kept(cast, mishap):
    lab = cast.lab(grace="2s", stale_window="4s", format_options=["--max-hosts", "2" if "spare" in mishap else "8"])
    home, peer = lab.hosts
    for number in range(8):  # so that the base shares no page with the root directory or the overlay
        (home.mount / f"before{number}").touch()
    (home.mount / "base").write_bytes(b"b" * MiB)
    for number in range(8):
        (home.mount / f"after{number}").touch()
    lab.atsfs("snapshot", "create", home.mount / "base@gold")
    guest = cast.qemu(overlay(overlay_on(home.mount / "base@gold", home.mount / "top"), "on"))
    assert guest.writes("A", MiB) and guest.reads("b", 0)

    def delete():
        return lab.atsfs("snapshot", "delete", peer.mount / "base@gold", check=False).stderr

    cut = lab.san.fault("cut-off", host=home.name)
    lab.atsfs("evict", peer.mount, home.name)
    assert "is in use" in delete()
    if "spare" in mishap:
        spare = lab.add_host()
        wait_until(lambda: lab.json("inspect", lab.url, "slot", spare.name)["records"][0]["fields"]["beats"] > 40,
                   "the spare has settled", 120)
    else:
        spoil(lab, mishap, "/base")
    assert "is in use" in delete()
    if mishap == "spare":
        unreadable = lab.san.fault("medium-error", op="read", sectors=FORMER_HOSTS)
        assert "is in use" in delete()
        lab.san.clear(unreadable)
    if "forgotten" in mishap:
        lab.atsfs("host", "forget", peer.mount, home.name)
        assert delete() == ""
    if "spare" in mishap:
        spare.stop()
    lab.san.clear(cut)
    home.wait_for_rejoin()
    resumed = lab.atsfs("resume", home.mount, check=False)
    if "forgotten" in mishap:
        assert resumed.returncode == 1 and "has been deleted" in resumed.stdout + resumed.stderr
    else:
        assert resumed.returncode == 0 and guest.reads("b", 0) and guest.writes("B", MiB)


def guest_on_a_snapshot(cast, lab):
    home = lab.hosts[0]
    (home.mount / "base").write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", home.mount / "base@gold")
    guest = cast.qemu(overlay(overlay_on(home.mount / "base@gold", home.mount / "top"), "on"))
    assert guest.writes("A", MiB) and guest.reads("b", 0)


def test_a_mended_lock_record_keeps_the_snapshot_of_a_host_that_is_long_away(cast):
    lab = cast.lab(grace="2s", stale_window="30s", format_options=["--max-hosts", "2"])
    home, peer = lab.hosts
    guest_on_a_snapshot(cast, lab)
    lab.san.fault("cut-off", host=home.name)
    cast.callback(lab.san.clear)
    lab.atsfs("evict", peer.mount, home.name)
    for _ in range(5):
        lab.add_host().stop()
    spoil(lab, "locks", "/base")
    assert "is in use" in lab.atsfs("snapshot", "delete", peer.mount / "base@gold", check=False).stderr
    lab.atsfs("host", "forget", peer.mount, home.name)
    lab.atsfs("snapshot", "delete", peer.mount / "base@gold")


def test_a_restarted_daemon_resumes_no_guest_whose_snapshot_is_gone(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    guest_on_a_snapshot(cast, lab)
    home.kill_daemon()
    lab.atsfs("evict", peer.mount, home.name)
    lab.atsfs("host", "forget", peer.mount, home.name)
    lab.atsfs("snapshot", "delete", peer.mount / "base@gold")
    home.start()
    resumed = lab.atsfs("resume", home.mount, check=False)
    assert resumed.returncode == 1 and "has been deleted" in resumed.stdout + resumed.stderr
