"""A second QEMU that is started on an image by mistake, with no locks to stop it, spoils nothing."""

import pytest
from bare_qemu import blockdev
from cast import create, name_successor, peek, vouch
from mounted import MiB, run
from test_arrivals import paused_target
from test_stale_guests import assert_is_refused, images, migrated, with_and_without_locks, writing
from test_tickets import both_ways, restore, save, tcp_address


def is_accepted(lab, path, ticket):
    return lab.atsfs("handoff", path, "--here", "--ticket", ticket, check=False).returncode == 0


@both_ways
@pytest.mark.parametrize("writer", ["booted before", "booted after", "a tool"])
def test_a_save_is_void_once_another_has_written_beside_its_qemu(cast, way, writer):
    lab = cast.lab()
    here, there = images(lab)
    disk = way(here, locking="off")
    first = writing(cast.qemu(disk))
    second = cast.qemu(disk) if writer == "booted before" else None
    save(first, lab.directory / "saved")

    def ticket():
        return lab.atsfs("ticket", here, "--process", first.process.pid).stdout.strip()

    tickets = {ticket()}
    if writer == "a tool":
        tool = run("qemu-io", "-f", "raw", "-c", "write -P 66 1M 4k", here, check=False, timeout=120)
        if way is blockdev:  # which keeps it open to write, and so holds it
            assert tool.returncode != 0 and peek(here, MiB) == b"A"
            return
        assert tool.returncode == 0
    else:
        writing(second or cast.qemu(disk), "B").quit()
    tickets.add(ticket())
    assert not any(is_accepted(lab, here, each) for each in tickets)
    first.quit()
    lab.wait_for_release("disk")
    assert not any(is_accepted(lab, there, each) for each in tickets)


@both_ways
def test_but_not_if_the_other_has_only_read(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    first = writing(cast.qemu(way(here, locking="off")))
    saved = save(first, lab.directory / "saved")
    ticket = lab.atsfs("ticket", here).stdout.strip()
    second = cast.qemu(way(here, locking="off"))
    assert second.reads("A", MiB)
    first.quit()
    second.quit()
    lab.wait_for_release("disk")
    vouch(lab, there, "--ticket", ticket)
    writing(restore(cast, way(there, locking="off"), saved), "B")


def test_nobody_writes_beside_the_source_of_a_paused_target(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    vouch(lab, there, "--from", "h0")
    target = paused_target(cast, blockdev(there, locking="off"))
    assert source.migrates_to(target, tcp_address())
    second = cast.qemu(blockdev(here, locking="off"))
    assert not second.writes("B", MiB)
    second.kill()
    source.quit()
    assert not target.qmp("cont") and target.reads("A", MiB) and target.writes("C", MiB)


@both_ways
@with_and_without_locks
@pytest.mark.parametrize("has_written", [True, False], ids=["written", "idle so far"])
def test_a_guest_that_boots_beside_a_writer_does_not_write_after_it(cast, way, locking, has_written):
    lab = cast.lab()
    here, there = images(lab)
    lab.wait_for_release("disk")
    rightful = cast.qemu(way(here, locking=locking))
    if has_written:
        writing(rightful)
    mistake = cast.qemu(way(there, locking="off"))
    mistake.request("read 1M 4k")
    writing(rightful, "B").quit()
    lab.wait_for_release("disk")
    assert_is_refused(mistake, there)
    writing(cast.qemu(way(there, locking="off")), "C")


def test_nor_does_an_arrived_guest_into_which_that_disk_is_plugged(cast):
    def request(line):
        guest.qmp("human-monitor-command", **{"command-line": f'qemu-io new "{line}"'})

    lab = cast.lab()
    here, there = images(lab)
    guest = migrated(cast, lab, writing(cast.qemu(blockdev(here))), blockdev(there), there)
    rightful = writing(cast.qemu(blockdev(create(here.with_name("other")))))
    guest.qmp("blockdev-add", driver="file", filename=str(there.with_name("other")), locking="off",
              **{"node-name": "new"})
    request("read 1M 4k")
    writing(rightful, "B").quit()
    lab.wait_for_release("other")
    request("write -P 90 1M 4k")
    assert peek(there.with_name("other"), MiB) == b"B"


def test_nor_does_one_that_boots_during_a_switchover(cast):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    name_successor(lab, there)
    target = paused_target(cast, blockdev(there))
    assert source.migrates_to(target, tcp_address())
    source.quit()
    mistake = cast.qemu(blockdev(third, locking="off"))
    mistake.request("read 1M 4k")
    assert not target.qmp("cont")
    writing(target, "B").quit()
    lab.wait_for_release("disk")
    assert_is_refused(mistake, third)


@pytest.mark.parametrize("format", ["raw", "qcow2"])
def test_a_guest_boots_as_soon_as_the_last_ones_host_has_died(cast, format):
    lab = cast.lab()
    here, there = images(lab, format)
    writing(cast.qemu(blockdev(here, format, "off")))
    lab.hosts[0].kill()
    guest = cast.qemu(blockdev(there, format, "off"))
    assert guest.reads("A", MiB) and guest.writes("B", MiB)
