"""How a ticket reaches a QEMU that has its disk as a file, and what the operator does if none has."""

import os
import re
import shlex
import socket

import time

import pytest
from bare_qemu import blockdev, drive
from cast import create, fence, name_successor, peek, vouch
from lab_host import RESTART
from mounted import MiB, run
from processes import wait_until
from slow_start import CRAWL, until_connection_is_seen
from test_arrivals import paused_target
from test_stale_guests import (arrived, assert_is_refused, images, migrated, wait_until_held,
                               with_and_without_locks, writing)

both_ways = pytest.mark.parametrize("way", [blockdev, drive])


def tcp_address():
    """No other test has this address, so its port stays free."""
    host = "127." + ".".join(map(str, os.getpid().to_bytes(3, "big")))
    with socket.create_server((host, 0)) as server:
        return f"tcp:{host}:{server.getsockname()[1]}"


def settled(qemu):
    wait_until(lambda: qemu.qmp("query-migrate").get("status") == "completed"
               and qemu.status() not in ("inmigrate", "finish-migrate"), "the migration", 120)
    return qemu


def save(guest, path):
    assert not guest.qmp("migrate", uri=f"exec:cat >{path}.part; mv {path}.part {path}")
    settled(guest)
    wait_until(path.exists, "the save", 120)
    return path


def restore(cast, disk, saved):
    return settled(cast.qemu(disk, "-incoming", f"exec:cat {saved}"))


def migrate_around(lab, source, target, event):
    uri = tcp_address()
    source.qmp("migrate-set-parameters", **{"max-bandwidth": CRAWL})
    with until_connection_is_seen(lab.hosts, source, target):
        assert not target.qmp("migrate-incoming", uri=uri) and not source.qmp("migrate", uri=uri)
    event()
    assert source.qmp("query-migrate")["status"] in ("setup", "active")
    source.qmp("migrate-set-parameters", **{"max-bandwidth": 10**10})
    settled(source)
    return settled(target)


def run_the_logged_command(lab, host, qemu):
    command = re.search(rf"'atsfs (handoff [^']* --process {qemu.process.pid})'", host.log_text())
    lab.atsfs(*shlex.split(command[1]))


@both_ways
@with_and_without_locks
@pytest.mark.parametrize("format, is_exported", [("raw", False), ("qcow2", False), ("qcow2", True)])
def test_a_guest_makes_three_hops_over_tcp(cast, way, locking, format, is_exported):
    lab = cast.lab(hosts=3)
    paths = files = images(lab, format)
    if is_exported:
        files = [host.directory / "file" for host in lab.hosts]
        for path, file in zip(paths, files):
            lab.atsfs("export", path, "--file", file)
    guest = writing(cast.qemu(way(files[0], format, locking)))
    for host, old, new in ((1, "A", "B"), (2, "B", "C"), (0, "C", "D")):
        if locking == "off":
            name_successor(lab, paths[host])
        source, guest = guest, cast.target(way(files[host], format, locking))
        assert source.migrates_to(guest, tcp_address()) and settled(guest).status() == "running"
        assert guest.reads(old, MiB) and guest.writes(new, MiB)
        source.quit()


@with_and_without_locks
def test_a_guest_migrates_over_many_connections(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source, target = writing(cast.qemu(blockdev(here, locking=locking))), cast.target(blockdev(there, locking=locking))
    if locking == "off":
        name_successor(lab, there)
    for side in (source, target):
        assert not side.qmp("migrate-set-capabilities", capabilities=[{"capability": "multifd", "state": True}])
        assert not side.qmp("migrate-set-parameters", **{"multifd-channels": 8})
    assert source.migrates_to(target, tcp_address()) and settled(target).writes("B", MiB)


@both_ways
@with_and_without_locks
def test_a_disk_that_is_never_written_follows_its_guest(cast, way, locking):
    lab = cast.lab(hosts=3)
    paths = images(lab)
    guest = cast.qemu(way(paths[0], locking=locking))
    for host in (1, 2, 0):
        source, guest = guest, arrived(cast, lab, guest, way(paths[host], locking=locking), paths[host])
        source.quit()
        wait_until_held(lab, paths[host - 1], f"h{host}")
    assert guest.writes("B", MiB)


@pytest.mark.parametrize("its_source", ["has ended", "lingers"])
def test_an_idle_disk_may_first_be_written_during_the_next_copy(cast, its_source):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    first = writing(cast.qemu(blockdev(here, locking="off")))
    second = arrived(cast, lab, first, blockdev(there, locking="off"), there)
    if its_source == "has ended":
        first.quit()
        wait_until_held(lab, here, "h1")
        name_successor(lab, third)
    target = cast.target(blockdev(third, locking="off"))

    def write_and_name():
        writing(second, "B")
        with until_connection_is_seen(lab.hosts, second, target):
            name_successor(lab, third)

    assert migrate_around(lab, second, target, write_and_name).writes("C", MiB)


@with_and_without_locks
@pytest.mark.parametrize("word", [[], ["--from", "h0"]], ids=["untold", "told"])
@pytest.mark.parametrize("fault", ["restarts", "source is fenced", "target is fenced"])
def test_a_migration_outlasts_a_fault_during_its_copy(cast, locking, word, fault):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    if word or locking == "off":
        vouch(lab, there, *word or ["--name-only"])
    target = cast.target(blockdev(there, locking=locking))

    def strike():
        if fault == "restarts":
            for host in lab.hosts:
                host.kill_daemon(RESTART).start()
        else:
            host = lab.hosts[fault == "target is fenced"]
            fence(lab, host)
            lab.atsfs("resume", host.mount)
        if fault == "target is fenced" and locking == "off":
            name_successor(lab, there)
        writing(source, "B")

    migrate_around(lab, source, target, strike)
    source.quit()
    assert target.status() == "running" and target.reads("B", MiB) and target.writes("C", MiB)


@with_and_without_locks
@pytest.mark.parametrize("then", ["its source ends", "its source's host dies", "its daemon restarts"])
def test_a_paused_target_keeps_its_ticket(cast, locking, then):
    lab = cast.lab()
    (host, peer), (here, there) = lab.hosts, images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    if locking == "off":
        name_successor(lab, there)
    target = paused_target(cast, blockdev(there, locking=locking))
    assert source.migrates_to(target, tcp_address())
    if then == "its source's host dies":
        host.kill()
        lab.atsfs("evict", peer.mount, host.name)
    source.kill()
    if then == "its daemon restarts":
        peer.kill_daemon().start()
    assert not target.qmp("cont") and target.writes("B", MiB)


@both_ways
@with_and_without_locks
def test_a_restore_needs_its_ticket_and_works_once(cast, way, locking):
    lab = cast.lab()
    here, there = images(lab)
    disk = way(there, locking=locking)
    guest = writing(cast.qemu(way(here, locking=locking)))
    saved = save(guest, lab.directory / "saved")
    ticket = lab.atsfs("ticket", here).stdout.strip()
    guest.quit()
    lab.wait_for_release("disk")
    untold = restore(cast, disk, saved)
    assert_is_refused(untold, there)
    untold.kill()
    for _ in range(5):
        run("qemu-io", "-f", "raw", "-c", "read 0 4k", there, timeout=120)
    vouch(lab, there, "--ticket", ticket)
    writing(restore(cast, disk, saved), "B").quit()
    assert lab.atsfs("handoff", there, "--here", "--ticket", ticket, check=False).returncode != 0
    assert_is_refused(restore(cast, disk, saved), there)


@both_ways
@with_and_without_locks
@pytest.mark.parametrize("remedy", ["the source goes on", "the logged command", "told beforehand"])
def test_a_migration_through_a_tunnel_takes_one_command(cast, way, locking, remedy):
    lab = cast.lab()
    (here, there), pipe = images(lab), lab.directory / "pipe"
    os.mkfifo(pipe)
    source = writing(cast.qemu(way(here, locking=locking)))
    vouch(lab, there, *["--from", "h0"] if remedy == "told beforehand" else ["--name-only"])
    guest = target = cast.qemu(way(there, locking=locking), "-incoming", f"exec:cat {pipe}")
    assert not source.qmp("migrate", uri=f"exec:cat >{pipe}")
    settled(source)
    assert settled(target).status() == ("running" if remedy == "told beforehand" else "paused")
    if remedy == "the source goes on":
        guest = source
    if remedy == "the logged command":
        source.quit()
        run_the_logged_command(lab, lab.hosts[1], target)
    assert not guest.qmp("cont") and guest.reads("A", MiB) and guest.writes("B", MiB)


@with_and_without_locks
def test_so_does_a_move_onto_a_copy(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source, copy = cast.qemu(blockdev(here, locking=locking)), create(there.with_name("copy"))
    target = cast.target(blockdev(copy, locking=locking))
    assert source.migrates_to(target)
    assert_is_refused(settled(target), copy)
    run_the_logged_command(lab, lab.hosts[1], target)
    assert not target.qmp("cont") and target.writes("B", MiB)


@with_and_without_locks
@pytest.mark.parametrize("word", [["--name-only"], ["--from", "h0"]], ids=["untold", "told"])
def test_an_old_save_is_not_fed_to_a_target_of_the_guest_that_went_on(cast, locking, word):
    lab = cast.lab()
    here, there = images(lab)
    guest = writing(cast.qemu(blockdev(here, locking=locking)))
    vouch(lab, there, *word)
    target = cast.target(blockdev(there, locking=locking))
    saved = save(guest, lab.directory / "saved")
    assert not guest.qmp("cont")
    save(writing(guest, "B"), lab.directory / "later")
    time.sleep(3)  # in which the daemons would pass its ticket on, if they counted that connection
    guest.quit()
    assert not target.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    assert_is_refused(settled(target), there)


@with_and_without_locks
def test_a_connection_from_before_its_source_went_on_carries_no_ticket(cast, locking):
    lab = cast.lab()
    (here, there), wire = images(lab), lab.directory / "wire"
    target = cast.target(blockdev(there, locking=locking), "-chardev", f"socket,id=w,path={wire},server=on,wait=off")
    guest = writing(cast.qemu(blockdev(here, locking=locking)))
    saved = save(guest, lab.directory / "saved")
    assert not guest.qmp("human-monitor-command", **{"command-line": f"chardev-add socket,id=w,path={wire}"})
    assert not guest.qmp("cont")
    name_successor(lab, there)
    save(writing(guest, "B"), lab.directory / "later")
    time.sleep(3)  # in which the daemons would pass its ticket on, if they counted that connection
    guest.quit()
    assert not target.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    assert_is_refused(settled(target), there)


def test_a_guest_that_boots_uses_up_a_word_that_was_left(cast):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    guest = writing(cast.qemu(blockdev(here)))
    saved = save(guest, lab.directory / "saved")
    guest.quit()
    vouch(lab, here)
    writing(cast.qemu(blockdev(here)), "B").quit()
    assert_is_refused(restore(cast, blockdev(here), saved), here)


@with_and_without_locks
def test_an_arrived_guest_commits_to_its_base_and_gets_a_new_disk(cast, locking):
    def disk(base):
        return blockdev(base.with_name("top"), "qcow2", locking, f",backing.file.locking={locking},backing.driver=raw,"
                        f"backing.file.driver=file,backing.file.filename={base}")

    lab = cast.lab()
    here, there = images(lab)
    run("qemu-img", "create", "-f", "qcow2", "-b", "disk", "-F", "raw", here.with_name("top"), timeout=120)
    lab.wait_for_release("disk")
    guest = migrated(cast, lab, writing(cast.qemu(disk(here))), disk(there), there.with_name("top"))
    lab.hosts[1].kill_daemon(RESTART).start()
    assert not guest.qmp("block-commit", device="top", **{"job-id": "commit"})
    wait_until(lambda: guest.qmp("query-block-jobs")[0]["ready"], "the commit", 120)
    assert peek(there, MiB) == b"D"

    new = create(there.with_name("new"))
    assert not guest.qmp("blockdev-add", driver="file", filename=str(new), locking=locking, **{"node-name": "new"})
    guest.qmp("human-monitor-command", **{"command-line": 'qemu-io new "write -P 69 0 4k"'})
    assert peek(new) == b"E"


def test_two_hosts_share_a_template_that_their_guests_open_for_writing_and_only_read(cast):
    def start(base):
        top = create(base.parent / f"top-{base.parent.parent.name}", "qcow2")
        return cast.qemu(["-blockdev", f"node-name=base,driver=raw,file.driver=file,file.filename={base}",
                          *blockdev(top, "qcow2", more=",backing=base")])

    lab = cast.lab()
    for base in images(lab):
        writing(start(base))


def test_no_ticket_is_printed_for_a_guest_that_has_not_given_its_disk_up(cast):
    """As after QEMU's background-snapshot, which the daemon cannot tell from no save at all."""
    lab = cast.lab(hosts=1)
    here, = images(lab)
    guest = writing(cast.qemu(blockdev(here)))
    assert "background-snapshot" in lab.atsfs("ticket", here, check=False).stderr
    running = lab.atsfs("ticket", here, "--process", guest.process.pid).stdout
    save(guest, lab.directory / "saved")
    assert lab.atsfs("ticket", here).stdout == running


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("writes_on", [False, True])
def test_the_ticket_of_a_guest_with_no_locks_ends_with_its_next_write(cast, writes_on, restarts):
    """As after QEMU's background-snapshot, of which the daemon hears nothing."""
    lab = cast.lab(hosts=1)
    here, = images(lab)
    guest = writing(cast.qemu(blockdev(here, locking="off")))
    ticket = lab.atsfs("ticket", here).stdout.strip()
    if restarts:
        lab.hosts[0].kill_daemon(RESTART).start()
    assert not writes_on or guest.writes("B", 0)
    guest.quit()
    lab.wait_for_release("disk")
    word = lab.atsfs("handoff", here, "--here", "--ticket", ticket, check=False)
    assert "has changed since" in word.stderr if writes_on else word.returncode == 0


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_for_one_with_no_locks_whose_save_would_show(cast, restarts):
    """With auto-read-only, as -drive has, a save opens the disk again to read. A background-snapshot does not."""
    lab = cast.lab(hosts=1)
    here, = images(lab)
    guest = writing(cast.qemu(drive(here, locking="off")))
    for number in range(2):
        if restarts:
            lab.hosts[0].kill_daemon(RESTART).start()
        guest.qmp("stop")
        assert "has not given" in lab.atsfs("ticket", here, check=False).stderr
        save(guest, lab.directory / f"saved{number}")
        lab.atsfs("ticket", here)
        assert not guest.qmp("cont") and guest.writes("B", 0)
