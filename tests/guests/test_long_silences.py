"""A silent host is taken over early only if somebody needs it."""

import time

import pytest
from machines import BOTH_PATHS, IO_ERROR, VHOST, Disk
from test_resume import resume, wait_until_stopped

SILENCE_SECONDS = 90
WRITE = "dd if=/bin/busybox of=/dev/vda bs=64k count=1 seek={}0 oflag=direct conv=fsync"
READ = "dd if=/dev/vda bs=64k count=1 skip={}0 iflag=direct 2>&- | md5sum"


def test_guests_outlive_90_seconds_of_silence_with_default_settings(make_fleet):
    """Three hosts fall silent in three ways, and a fourth works on and watches them."""
    fleet = make_fleet(hosts=4)
    lab = fleet.lab
    *silent, healthy = lab.hosts
    stalled, cut_off, paused = silent
    guests = []
    for host in lab.hosts:
        for disk in BOTH_PATHS if host in silent else BOTH_PATHS[:1]:
            image = fleet.create_image(disk, f"{host.name}-{disk}").name
            guests.append(fleet.wake(host, disk, image).start_load())
    *waiting, neighbour = guests

    lab.san.fault("stall", host=stalled.name)
    lab.san.fault("cut-off", host=cut_off.name)
    paused.pause()
    ends = time.monotonic() + SILENCE_SECONDS
    time.sleep(20)
    neighbour.wait_for_progress().finish_load()
    assert {path.name for path in healthy.mount.iterdir()} >= {guest.image for guest in guests}
    assert healthy.counters()["silent_hosts"] == len(silent)
    time.sleep(ends - time.monotonic())
    lab.san.clear()
    paused.resume()

    for guest in waiting:
        guest.wait_for_progress().finish_load()
        assert guest.longest_wait_ms() > (SILENCE_SECONDS - 5) * 1000 and not guest.said(IO_ERROR)
    assert lab.json("events")["events"] == []
    assert [host.state()["rejoins"] for host in lab.hosts] == [0] * len(lab.hosts)
    for guest in guests:
        guest.kill()
    lab.check()


def test_neighbours_resume_after_90_seconds_in_which_a_guest_was_started_elsewhere(make_fleet):
    """With default settings, so it is that start which has each silent host taken over."""
    fleet = make_fleet(hosts=3)
    lab = fleet.lab
    *silent, healthy = lab.hosts

    def start(host, disk, role):
        image = fleet.create_image(disk, f"{host.name}-{disk}-{role}").name
        return fleet.wake(host, disk, image, export_options=["--hold"]).start_load()

    disks = (Disk("drive", stops=True), VHOST)
    moved, staying = ([start(host, disk, role) for host in silent for disk in disks]
                      for role in ("moved", "stays"))
    for host, fault in zip(silent, ("stall", "cut-off")):
        lab.san.fault(fault, host=host.name)
    ends = time.monotonic() + SILENCE_SECONDS
    time.sleep(20)
    assert lab.json("events")["events"] == []
    successors = [fleet.wake(healthy, old.disk, old.image) for old in moved]
    for old, new in zip(moved, successors):
        new.verify(old.synced())
        new.run("blkdiscard /dev/vda")
    time.sleep(max(0, ends - time.monotonic()))
    for new in successors:
        new.start_load()
    lab.san.clear()

    for host in silent:
        host.wait_for_rejoin()
    for guest in moved + staying:
        wait_until_stopped(guest)
    verdicts = {pid: guest for host in silent for pid, guest in resume(lab, host.mount)[1].items()}
    for guest in staying:
        assert verdicts[guest.process.pid]["state"] == "resumed", verdicts
    for guest in moved:
        assert verdicts[guest.process.pid]["state"] == "refused", verdicts
        assert f"{healthy.name} has held" in verdicts[guest.process.pid]["problem"]
    for guest in moved + staying:
        guest.qmp("cont")
    for guest in moved:
        guest.wait_for(IO_ERROR) if guest.disk == VHOST else wait_until_stopped(guest)
    for guest in staying + successors:
        guest.wait_for_progress().finish_load()
        assert not guest.said(IO_ERROR)
    for guest in moved + staying + successors:
        guest.kill()
    lab.check()


def test_an_export_that_is_started_just_after_its_holder_died_outwaits_the_grace(make_fleet):
    fleet = make_fleet(grace="20s", stale_window="100s")
    dying, survivor = fleet.lab.hosts
    fleet.create_image(VHOST)
    old = fleet.wake(dying, VHOST)
    old.run(WRITE.format(100))
    written = old.run(READ.format(100))
    dying.kill()
    old.process.kill()
    new = fleet.launch(survivor, VHOST, export_options=["--wait", "3s"]).wait_until_ready()
    assert new.export()["state"] == "serving" and not new.said(IO_ERROR)
    assert new.run(READ.format(100)) == written


@pytest.mark.parametrize("disk", [*BOTH_PATHS, Disk("drive", "qcow2"), Disk("blockdev")], ids=str)
def test_a_guest_that_is_started_elsewhere_needs_its_dead_host(make_fleet, disk):
    """QEMU reads before it locks, and the dead host's journal has what no peer can see yet."""
    fleet = make_fleet(grace="6s", stale_window="100s")
    lab = fleet.lab
    dying, survivor = lab.hosts
    fleet.create_image(disk)
    old = fleet.wake(dying, disk)
    old.run(WRITE.format(100))
    time.sleep(2)
    slot = lab.json("inspect", lab.url, "slot", dying.name)["records"][0]["sector"]
    last_record = lab.json("inspect", lab.url, "inode", "/disk")["records"][0]["sector"]
    # Its records, and not the guest's own qcow2 tables, which go by compare-and-write too.
    lab.san.fault("stall", host=dying.name, op="compare_and_write", sectors=f"{slot}+{last_record - slot + 1}")
    old.run(WRITE.format(200))
    old.process.kill()
    dying.kill()
    died = time.monotonic()

    time.sleep(8)
    silent = next(host for host in lab.json("hosts")["hosts"] if host["name"] == dying.name)
    assert silent["silent"] and silent["grace_left_seconds"] == 0
    assert 0 < silent["takeover_in_seconds"] < 93
    assert "or as soon as a peer needs" in lab.atsfs("status", lab.url, check=False).stdout
    new = fleet.wake(survivor, disk)
    assert new.run(READ.format(200)) == new.run(READ.format(100)) != new.run(READ.format(300))
    assert time.monotonic() - died < 90, "it waited for the window"
