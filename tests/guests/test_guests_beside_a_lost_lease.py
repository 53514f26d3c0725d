"""A guest whose memory is current goes on, although the page of its lease is lost."""

from bare_qemu import blockdev, drive
from cast import comes_true, create, vouch
from filesystem.test_mending import spoil


def test_a_guest_migrates_although_its_release_meets_a_bad_page(cast):
    lab = cast.lab(stale_window="8s")
    host, peer = lab.hosts
    source = cast.qemu(blockdev(create(host.mount / "image")))
    assert source.writes("A", 0)
    assert comes_true(lambda: host.counters()["journal_used_bytes"] == 0, 60)
    vouch(lab, peer.mount / "image", "--from", host.name)
    target = cast.target(blockdev(peer.mount / "image"))
    uri = f"unix:{lab.directory}/migration"
    source.qmp("migrate-set-capabilities", capabilities=[{"capability": "pause-before-switchover", "state": True}])
    assert target.qmp("migrate-incoming", uri=uri) == {} and source.qmp("migrate", uri=uri) == {}
    assert comes_true(lambda: source.qmp("query-migrate").get("status") == "pre-switchover", 60)
    spoil(lab, "lease", "/image")
    source.qmp("migrate-continue", state="pre-switchover")
    assert comes_true(lambda: lab.atsfs("check", lab.url, check=False).returncode == 0, 120)
    assert comes_true(lambda: target.status() == "running", 60)
    assert target.reads("A", 0) and target.writes("B", 0)


def test_a_saved_guests_ticket_outlasts_its_host_and_its_lease_but_no_write(cast):
    lab = cast.lab(stale_window="8s")
    host, peer = lab.hosts
    guest = cast.qemu(drive(create(host.mount / "image")))
    assert guest.writes("A", 0)
    guest.qmp("migrate", uri=f"exec:cat >{lab.directory}/saved")
    assert comes_true(lambda: guest.status() == "postmigrate", 60)
    ticket = lab.atsfs("ticket", host.mount / "image").stdout.strip()
    guest.quit()
    lab.wait_for_release("image")
    host.stop()

    def restore_after_a_loss():
        spoil(lab, "lease", "/image")
        (peer.mount / "image").stat()
        return lab.atsfs("handoff", peer.mount / "image", "--here", "--ticket", ticket, check=False)

    assert restore_after_a_loss().returncode == 0
    cast.holder(peer.mount / "image").do("os.pwrite(f, b'B' * 4096, 0); os.close(f)")
    lab.wait_for_release("image")
    assert "has changed" in restore_after_a_loss().stderr
