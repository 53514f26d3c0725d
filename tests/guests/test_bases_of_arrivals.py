"""A guest that arrives paused never runs on a file that it only reads, and that has changed."""

import pytest
from bare_qemu import blockdev
from cast import create, vouch
from machines import VHOST
from test_quick_migrations import LATE_ACTIVATION
from test_socket_tickets import verdict_on
from test_stopped_socket_guests import saved
from test_tickets import save, settled
from test_what_guests_keep import either_locking, is_refused, overlay, overlay_on, restored, write_to

from mounted import MiB, run
from processes import wait_until


@either_locking
def test_nobody_writes_the_base_of_a_paused_arrival(cast, locking):
    lab = cast.lab()
    home, peer = lab.hosts
    top = overlay_on(create(home.mount / "base"), home.mount / "top")
    guest = restored(cast, lab, top, overlay(top, locking), is_paused=True)
    assert is_refused(write_to, peer.mount / "base") and is_refused(write_to, home.mount / "base")
    assert not guest.qmp("cont") and guest.reads("A", MiB) and guest.writes("B", MiB)
    guest.kill()
    wait_until(lambda: not is_refused(write_to, peer.mount / "base"), "its end", 120)


@either_locking
@pytest.mark.parametrize("meanwhile", ["nothing", "write here", "write there, restart"])
def test_a_write_beneath_an_overlay_elsewhere_is_noticed(cast, tmp_path, locking, meanwhile):
    lab = cast.lab(stale_window="60s")
    home, peer = lab.hosts
    (home.mount / "base").write_bytes(b"b" * MiB)
    lab.wait_for_release("base")
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", home.mount / "base", "-F", "raw", tmp_path / "top", "1G")
    backing = (f",backing.driver=raw,backing.file.driver=file,backing.file.filename={home.mount}/base"
               f",backing.file.locking={locking}")
    disk = [word.replace("direct=on", "direct=off")
            for word in blockdev(tmp_path / "top", "qcow2", locking, backing)]
    source = cast.qemu(disk)
    memory = save(source, lab.directory / "saved")
    vouch(lab, home.mount / "base", "--ticket", lab.atsfs("ticket", home.mount / "base").stdout.strip())
    source.quit()
    guest = cast.target(disk, "-S")
    assert not guest.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    assert not guest.qmp("migrate-incoming", uri=f"exec:cat {memory}")
    settled(guest)
    if "write" in meanwhile:
        writer = peer if "there" in meanwhile else home
        wait_until(lambda: not is_refused(write_to, writer.mount / "base"), "its source's end", 120)
        lab.wait_for_release("base")
    if "restart" in meanwhile:
        home.kill_daemon().start()
    assert (not guest.qmp("cont") and guest.reads("b", 4096)) == (meanwhile == "nothing")


@pytest.mark.parametrize("is_written", [False, True])
def test_so_is_one_to_the_image_of_a_read_only_socket(make_fleet, is_written):
    fleet = make_fleet(stale_window="60s")
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    fleet.lab.wait_for_release("disk")
    source = fleet.boot(here, VHOST, export_options=["--read-only"])
    target = fleet.target(there, VHOST, arguments=["-S"], export_options=["--read-only"])
    source.migrate_to(target)
    if is_written:
        write_to(image)
        fleet.lab.wait_for_release("disk")
    for guest in target, source:
        guest.qmp("cont")
        wait_until(lambda guest=guest: guest.export()["state"] != "released", "its claim", 120)
        assert verdict_on(guest) == ("refused" if is_written else "serving")


@pytest.mark.parametrize("history, verdict", [("", "serving"), ("written", "refused"), ("written, vouched", "serving")])
def test_a_save_on_a_read_only_socket_says_how_its_image_stood(make_fleet, history, verdict):
    fleet = make_fleet()
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    write_to(image)
    fleet.lab.wait_for_release("disk")
    source = fleet.boot(here, VHOST, export_options=["--read-only"])
    restore = saved(fleet, source)
    source.kill()
    if "written" in history:
        wait_until(lambda: not is_refused(write_to, image), "its end", 120)
        fleet.lab.wait_for_release("disk")
    if "vouched" in history:
        vouch(fleet.lab, there.mount / "disk")
    guest = fleet.launch(there, VHOST, arguments=[*restore, "-S"], export_options=["--read-only"])
    guest.wait_for_migration("completed")
    guest.qmp("cont")
    assert verdict_on(guest) == verdict
