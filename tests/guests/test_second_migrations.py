"""A QEMU that would be refused if it ran is not cleared by being migrated on."""

import pytest
from bare_qemu import blockdev, drive
from cast import create, fence, name_successor, peek
from lab_host import RESTART
from machines import VHOST
from mounted import MiB
from processes import wait_until
from test_arrivals import paused_target
from test_stale_guests import (WRITE, assert_cannot_move, assert_is_refused, bare_guest, images, linux_guest, migrated,
                               verdict, wait_until_free, writing)


@pytest.mark.parametrize("way", [blockdev, drive])
def test_an_old_source_without_locks_is_neither_continued_nor_migrated_again(cast, way):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    stale = writing(cast.qemu(way(here, locking="off")))
    name_successor(lab, there)
    guest = cast.target(way(there, locking="off"))
    assert stale.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    writing(guest, "B").quit()
    wait_until_free(lab, there)
    for _ in range(2):
        assert "error" in stale.qmp("cont")
    assert not stale.migrates_to(cast.target(way(third, locking="off")))
    assert peek(third, MiB) == b"B"


@pytest.mark.parametrize("way", [blockdev, drive])
def test_nor_is_the_old_source_of_a_migration_within_a_host(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(way(here, locking="off")))
    guest = cast.target(way(here, locking="off"))
    assert stale.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    writing(guest, "B").quit()
    for _ in range(2):
        assert "error" in stale.qmp("cont")
    wait_until_free(lab, there)
    assert not stale.migrates_to(cast.target(way(there, locking="off")))
    assert peek(there, MiB) == b"B"


def paused_arrival(cast, lab, here, there):
    """A source with no locks, and the target to which it has switched over."""
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(target)
    return source, target


@pytest.mark.parametrize("writer", ["its source", "a later guest"])
def test_a_paused_target_without_locks_gets_no_target_once_its_disk_is_written(cast, writer):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source, stale = paused_arrival(cast, lab, here, there)
    if writer == "its source":
        source.qmp("cont")
    else:
        lab.atsfs("handoff", here, "--cancel")  # first, or the named target takes the free image
        source.quit()
        wait_until_free(lab, there)
        source = cast.qemu(blockdev(here, locking="off"))
    writing(source, "B").quit()
    wait_until_free(lab, third)
    assert_cannot_move(cast, lab, stale, third)


def test_but_the_guest_that_holds_the_image_migrates_on_beside_it(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source, left_over = paused_arrival(cast, lab, here, there)
    source.qmp("cont")
    lab.atsfs("handoff", here, "--cancel")
    guest = migrated(cast, lab, source, blockdev(third, locking="off"), third)
    migrated(cast, lab, guest, blockdev(here, locking="off"), here)
    assert_is_refused(left_over, here)


@pytest.mark.parametrize("fault", ["fence", "stop"])
def test_a_left_over_target_stays_refused_when_its_host_comes_back(cast, fault):
    lab = cast.lab(hosts=3)
    host, (here, there, third) = lab.hosts[1], images(lab)
    source, stale = paused_arrival(cast, lab, here, there)
    source.qmp("cont")
    writing(source, "B").quit()
    wait_until_free(lab, third)
    if fault == "fence":
        fence(lab, host)
    else:
        host.stop()
        host.start()
    assert_cannot_move(cast, lab, stale, third)


def test_and_is_refused_if_the_fence_came_first(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source, stale = paused_arrival(cast, lab, here, there)
    fence(lab, lab.hosts[1])
    source.qmp("cont")
    writing(source, "B").quit()
    wait_until_free(lab, third)
    assert_cannot_move(cast, lab, stale, third)


def test_a_guest_with_two_disks_migrates_beside_its_left_over_target(cast):
    def disks(image):
        return [*blockdev(image, locking="off"), "-blockdev", "node-name=data,driver=raw,cache.direct=on,"
                f"file.driver=file,file.filename={image.parent}/data,file.locking=off",
                "-device", "virtio-blk-pci,drive=data"]

    def target(*arguments):
        for name in ("disk", "data"):
            name_successor(lab, there.parent / name)
        return cast.target(disks(there), *arguments)

    lab = cast.lab()
    here, there = images(lab)
    create(here.parent / "data")
    guest = writing(cast.qemu(disks(here)))
    assert guest.migrates_to(target("-S"))
    assert not guest.qmp("cont")
    writing(guest)
    second = target()
    assert guest.migrates_to(second) and second.writes("B", MiB)


def test_so_does_one_that_reopened_its_disk_and_has_not_written_again(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    guest = writing(cast.qemu(drive(here, locking="off")))
    name_successor(lab, there)
    assert guest.migrates_to(cast.target(drive(there, locking="off"), "-S"))
    assert not guest.qmp("cont")
    migrated(cast, lab, guest, drive(third, locking="off"), third)


def test_a_target_whose_source_had_not_written_is_not_migrated_on_once_that_does(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = cast.qemu(blockdev(here, locking="off"))
    name_successor(lab, there)
    stale = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(stale)
    source.qmp("cont")
    writing(source, "B").quit()
    wait_until_free(lab, third)
    assert_cannot_move(cast, lab, stale, third)


def test_a_left_over_target_does_not_hide_a_guest_that_its_host_loses_later(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source, _ = paused_arrival(cast, lab, here, there)
    source.qmp("cont")
    source.quit()
    wait_until_free(lab, third)
    lab.atsfs("handoff", here, "--cancel")
    stale = writing(cast.qemu(blockdev(there)), "B")
    fence(lab, lab.hosts[1])
    writing(cast.qemu(blockdev(here)), "C").quit()
    assert_cannot_move(cast, lab, stale, third)


@pytest.mark.parametrize("is_paused", [False, True])
def test_on_a_socket_only_the_guest_with_the_older_memory_is_refused(cast, is_paused):
    def arrival(source, host):
        target = fleet.target(host, VHOST, arguments=["-S"])
        source.migrate_to(target)
        source.process.kill()
        wait_until(lambda: source.export()["state"] == "idle", "the source to be gone", 120)
        return target

    fleet, source = linux_guest(cast, hosts=3)
    lab, (first, second, third) = fleet.lab, fleet.lab.hosts
    source.run(WRITE.format("A"))
    if is_paused:
        source.qmp("stop")
    stale = arrival(source, second)
    later = fleet.wake(first, VHOST)
    later.run(WRITE.format("B"))
    if is_paused:
        later.qmp("stop")
    later = arrival(later, third)
    later.qmp("cont")
    assert verdict(later.export) == "serving"
    later.process.kill()
    wait_until_free(lab, first.mount / "disk")
    stale = arrival(stale, first)
    stale.qmp("cont")
    assert verdict(stale.export) == "refused"


def test_the_name_of_a_failed_migration_does_not_keep_out_the_next_target(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    name_successor(lab, there)
    left_over = paused_target(cast, blockdev(there))
    assert source.migrates_to(left_over) and not source.qmp("cont")
    target = paused_target(cast, blockdev(third))
    assert writing(source, "B").migrates_to(target)
    source.quit()
    assert not target.qmp("cont") and target.reads("B", MiB)
    writing(target, "C").quit()
    assert_is_refused(left_over, there)
    writing(cast.qemu(blockdev(here)), "D")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_so_is_an_old_source_whose_export_was_forced_off(cast, is_restarted):
    fleet, stale = linux_guest(cast)
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    there = peer.mount / "disk"
    stale.run(WRITE.format("A"))
    first = fleet.target(peer, VHOST, arguments=["-S"])
    stale.migrate_to(first)
    first.kill()
    wait_until(lambda: stale.export()["state"] == "released", "the release", 120)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    if is_restarted:
        host.kill_daemon(RESTART).start()
    wait_until_free(lab, there)
    writing(cast.qemu(blockdev(there)), "B", 0).quit()
    stale.qmp("cont")
    target = fleet.target(peer, VHOST)
    stale.migrate_to(target)
    stale.kill()
    wait_until(lambda: target.status() != "inmigrate", "the switchover", 120)
    target.qmp("cont")
    assert verdict(target.export) == "refused"


def test_a_restart_does_not_forget_a_forced_off_guest_that_has_its_image_as_another_device(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "again")
    assert guest.do("other = FrontEnd('again')").ask("other.writes(b'B')")
    host.kill_daemon(RESTART).start()
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    assert not guest.ask("disk.connect() and disk.writes(b'C', seconds=15)")
    assert peek(host.mount / "disk") == b"B"


def test_a_guest_that_is_served_again_is_not_listed_when_its_refused_export_is_forced_off(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    image, first = create(host.mount / "disk"), host.directory / "first"
    lab.atsfs("export", image, "--socket", first)
    guest = cast.program(host.directory, imports="front_end").do("disk = FrontEnd('first')")
    assert guest.ask("disk.writes(b'A')")
    lab.atsfs("unexport", image, "--force")
    lab.atsfs("export", image, "--socket", first)
    guest.do("disk.connect()")
    wait_until(lambda: host.call("exports")[0]["state"] == "refused", "the refusal")
    lab.atsfs("export", image, "--socket", host.directory / "again")
    assert guest.do("other = FrontEnd('again')").ask("other.writes(b'B')")
    lab.atsfs("unexport", image, "--socket", first, "--force")
    assert not host.call("state")["stopped_guests"]
