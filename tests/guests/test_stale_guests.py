"""A guest whose memory is older than its disk is kept off it, and a rightful one in a like place is not."""

import os
import shutil
import sys
import time
from pathlib import Path

import pytest
from bare_qemu import blockdev, drive, vhost
from cast import NAMED_QEMU, comes_true, create, fence, name_successor, peek, vouch
from lab_host import RESTART, remove_witness
from machines import VHOST
from mounted import MiB, run
from processes import ROOT, wait_until

sys.path.append(str(ROOT / "tests/san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

WRITE = "yes {} | dd of=/dev/vda bs=4096 count=1 iflag=fullblock conv=fsync"
with_and_without_locks = pytest.mark.parametrize("locking", ["on", "off"])


def images(lab, format="raw"):
    """One new image, as each host sees it."""
    create(lab.hosts[0].mount / "disk", format)
    return [host.mount / "disk" for host in lab.hosts]


def writing(guest, letter="A", offset=MiB):
    assert guest.writes(letter, offset)
    return guest


def qcow2_has(path, letter, offset):
    read = f"read -P {ord(letter)} {offset} 4k"
    return run("qemu-io", "-r", "-U", "-f", "qcow2", "-c", read, path, check=False, timeout=120).returncode == 0


def linux_guest(cast, export_options=(), **options):
    fleet = cast.fleet(cast.lab(**options))
    fleet.create_image(VHOST)
    return fleet, fleet.wake(fleet.lab.hosts[0], VHOST, export_options=export_options)


def verdict(export):
    """The state of an export, once it has judged its guest."""
    wait_until(lambda: export()["state"] not in ("connected", "idle"), "the export to judge its guest", 120)
    return export()["state"]


def bare_guest(cast, lab):
    """A program that has written and flushed A through its FrontEnd, `disk`."""
    host = lab.hosts[0]
    lab.atsfs("export", create(host.mount / "disk"), "--socket", host.directory / "socket")
    guest = cast.program(host.directory, imports="front_end").do("disk = FrontEnd('socket')")
    assert guest.ask("disk.writes(b'A')")
    return guest


def wait_until_free(lab, path):
    wait_until(lambda: lab.atsfs("can-migrate", path, "--from-any", check=False).returncode, "the release", 120)


def wait_until_held(lab, path, host):
    wait_until(lambda: lab.atsfs("can-migrate", path, "--from", host, check=False).returncode == 0, "the hold", 120)


def wait_until_closed(host, qemu):
    wait_until(lambda: not list(host.run_directory.glob(f"guests/{qemu.process.pid}-*")), "its close", 120)


def migrated(cast, lab, source, disk, path):
    """Its target, which has written."""
    name_successor(lab, path)
    target = cast.target(disk)
    assert source.migrates_to(target)
    source.quit()
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    return writing(target, "D")


def assert_is_refused(stale, path):
    """QEMU aborts at a write to a disk that it has not taken up."""
    before = peek(path, MiB)
    stale.qmp("cont")
    assert stale.status() != "running" or not stale.writes("Z", MiB)
    assert peek(path, MiB) == before


def assert_cannot_move(cast, lab, stale, path, way=blockdev):
    """All of its memory reaches a target at that path, with a name if it takes no locks."""
    locking = "off" if "locking=off" in str(stale.process.args) else "on"
    if locking == "off":
        lab.atsfs("handoff", path, "--here", "--name-only", check=False)
    target = cast.target(way(path, locking=locking))
    assert stale.migrates_to(target)
    assert_is_refused(target, path)
    target.kill()


@with_and_without_locks
@pytest.mark.parametrize("way", [blockdev, drive])
def test_a_guest_that_cannot_be_resumed_cannot_be_migrated(cast, way, locking):
    lab = cast.lab()
    here, there = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking=locking)))
    fence(lab, lab.hosts[0])
    writing(cast.qemu(blockdev(there, locking=locking)), "B").quit()
    assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == 1

    if locking == "off":
        lab.atsfs("handoff", there, "--here", "--name-only", check=False)
    target = cast.target(way(there, locking=locking))
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    assert peek(there, MiB) == b"B"


def test_the_guest_of_a_dead_mount_is_shown_by_status_and_cannot_be_migrated(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    here, there = images(lab)
    left_over = writing(cast.qemu(blockdev(here)))
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    host.start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    status = lab.atsfs("status", host.mount, check=False)
    assert f"cannot use this volume: {left_over.process.pid}" in status.stdout + status.stderr
    assert_cannot_move(cast, lab, left_over, there)


@with_and_without_locks
@pytest.mark.parametrize("way", [blockdev, drive])
def test_a_refused_guest_takes_nothing_from_the_one_that_runs_and_that_one_migrates(cast, way, locking):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking=locking)))
    fence(lab, lab.hosts[0])
    guest = writing(cast.qemu(blockdev(there, locking=locking)), "B")
    assert_cannot_move(cast, lab, stale, third, way)
    writing(guest, "B")
    migrated(cast, lab, guest, blockdev(third, locking=locking), third)


@with_and_without_locks
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_while_a_guests_host_is_away_only_a_holder_can_migrate(cast, locking, ending):
    lab = cast.lab(hosts=3, stale_window="3s")
    here, there, third = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking=locking)))
    getattr(lab.hosts[0], ending)()
    if ending == "kill":
        lab.atsfs("evict", lab.hosts[1].mount, "h0")
    guest = writing(cast.qemu(blockdev(there, locking=locking)), "B")
    migrated(cast, lab, guest, blockdev(third, locking=locking), third).quit()

    wait_until_free(lab, there)
    assert_cannot_move(cast, lab, stale, there)


def lease_of_the_image(lab, name="/disk"):
    (lease,) = lab.json("inspect", lab.url, "lease", name)["records"]
    return lease["fields"]


@pytest.mark.parametrize("restarted", ["at home", "elsewhere"])
def test_a_host_that_came_back_may_go_away_again(cast, restarted):
    lab = cast.lab(stale_window="3s")
    (crashed, peer), (here, there) = lab.hosts, images(lab)
    lost = writing(cast.qemu(drive(here)))
    crashed.kill()
    lost.kill()
    lab.atsfs("evict", peer.mount, "h0")
    if restarted == "at home":
        crashed.start()
        guest = migrated(cast, lab, writing(cast.qemu(drive(here))), drive(there), there)
    else:
        guest = writing(cast.qemu(drive(there)))
        crashed.start()
    crashed.stop()
    migrated(cast, lab, guest, blockdev(there), there)


@with_and_without_locks
def test_a_stopped_hosts_guest_cannot_be_migrated_to_a_target_that_started_early(cast, locking):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    stale = writing(cast.qemu(blockdev(here, locking=locking)))
    lab.hosts[0].stop()
    target = cast.target(blockdev(third, locking=locking))
    writing(cast.qemu(blockdev(there, locking=locking)), "B").quit()
    if stale.migrates_to(target) and comes_true(lambda: target.status() == "running", 10):
        target.writes("C", MiB)
    assert peek(third, MiB) == b"B"


def test_nor_can_a_guest_that_had_only_read_its_disk(cast):
    lab = cast.lab()
    here, there = images(lab)
    stale = cast.qemu(blockdev(here, locking="off"))
    assert stale.reads("\0", MiB)
    fence(lab, lab.hosts[0])
    writing(cast.qemu(blockdev(there, locking="off")), "B").quit()
    assert_cannot_move(cast, lab, stale, there)


def test_a_repair_of_its_lease_does_not_forget_a_stale_guest(cast):
    lab = cast.lab(size="1G", stale_window="6s")
    (host, peer), (here, there) = lab.hosts, images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    host.stop()
    peer.stop()
    sector = lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]
    stranger = Initiator(lab.url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    stranger.write(sector, bytes(512), fua=True)
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()
    lab.atsfs("check", lab.url, "--repair", "--yes")
    peer.start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    host.start()
    assert_cannot_move(cast, lab, stale, there)


@pytest.mark.parametrize("holds", ["lost", "kept"])
def test_nor_does_a_rollback(cast, holds):
    def copy(source, to):
        lab.stop_hosts()
        lab.san.stop()
        shutil.rmtree(to, ignore_errors=True)
        run("cp", "-a", "--sparse=always", source, to)
        lab.san.start()
        peer.start()

    lab = cast.lab(size="1G")
    (host, peer), (here, there) = lab.hosts, images(lab)
    lun, snapshot = lab.san.directory / "lun", lab.directory / "snapshot"
    copy(lun, snapshot)
    host.start()
    for _ in range(3 * (holds == "lost")):
        writing(cast.qemu(blockdev(there))).quit()
    stale = writing(cast.qemu(blockdev(here)))
    copy(snapshot, lun)
    writing(cast.qemu(blockdev(there)), "B").quit()
    host.start()
    assert_cannot_move(cast, lab, stale, there)


@pytest.mark.parametrize("way", [blockdev, drive])
def test_the_stopped_guests_of_its_old_host_do_not_keep_a_guest_from_moving_on(cast, way):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    left_over = writing(cast.qemu(way(here)))
    guest = cast.target(way(there))
    assert left_over.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    reader = cast.holder(here, "os.O_RDONLY", name=NAMED_QEMU)
    other = writing(cast.qemu(blockdev(create(here.with_name("other")))))
    lab.hosts[0].stop()
    lab.hosts[0].start()
    assert len(stopped_guests(lab.hosts[0])) == len([left_over, reader, other])
    migrated(cast, lab, writing(guest, "B"), way(third), third)


@pytest.mark.parametrize("word", ["given before the fence", "unchecked"])
def test_a_stopped_guest_can_be_migrated_if_nobody_has_held_its_image(cast, word):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(there))).quit()
    guest = writing(cast.qemu(blockdev(here)), "B")
    vouch(lab, there, *["--from", "h0"] * (word != "unchecked"))
    fence(lab, lab.hosts[0])
    target = cast.target(blockdev(there))
    assert guest.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("B", MiB) and target.writes("C", MiB)


@pytest.mark.parametrize("host_is", ["back", "away"])
@pytest.mark.parametrize("command", ["atsfs cp", "mv", "rm"])
def test_a_guest_that_lost_its_image_is_not_migrated_onto_one_that_replaces_it(cast, command, host_is):
    lab = cast.lab()
    (host, peer), (here, there) = lab.hosts, images(lab)
    backup = create(there.with_name("backup"))
    stale = writing(cast.qemu(blockdev(here)))
    if host_is == "back":
        fence(lab, host)
    else:
        host.kill()
        lab.atsfs("evict", peer.mount, host.name)
    if command == "rm":
        there.unlink()
    lab.atsfs("cp", "--force", backup, there) if command == "atsfs cp" else backup.rename(there)
    assert peek(there, MiB) == b"\0"
    assert_cannot_move(cast, lab, stale, there)


@pytest.fixture(params=["a passed descriptor", "a passed descriptor, no locks", "another name", "another name, -drive"])
def disguised_target(request, cast, tmp_path, monkeypatch):
    """Starts a target whose open of that image does not come from QEMU's executable."""
    qemu, wrapper = shutil.which("qemu-system-x86_64"), tmp_path / "qemu-system-x86_64"

    def start(path):
        if "descriptor" in request.param:
            disk, renamed = blockdev("/dev/fdset/1", locking="off" if "no locks" in request.param else "on"), qemu
            line = f'exec {{free}}<>{path}; exec {qemu} -add-fd fd=$free,set=1'
        else:
            disk, renamed = (drive if "drive" in request.param else blockdev)(path), tmp_path / "emulator"
            modules = next(Path("/usr/lib").glob("*-linux-gnu/qemu"))
            line = f"QEMU_MODULE_DIR={modules} exec -a {qemu} {renamed} -L /usr/share/qemu -L /usr/share/seabios"
        if not Path(renamed).exists():
            shutil.copy(qemu, renamed)
        # The manager's own name and arguments must not give it away.
        wrapper.write_text(f"""#!/bin/bash\nWORDS="$*" exec bash -c '{line} $WORDS'\n""")
        wrapper.chmod(0o755)
        with monkeypatch.context() as patch:
            patch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
            return cast.target(disk)

    return start


@pytest.mark.parametrize("host_is", ["back", "away"])
def test_a_disguised_target_is_no_way_out_for_a_stale_guest(cast, disguised_target, host_is):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    if host_is == "back":
        fence(lab, lab.hosts[0])
    else:
        lab.hosts[0].stop()
    writing(cast.qemu(blockdev(there)), "B").quit()
    wait_until_free(lab, there)
    target = disguised_target(third)
    if target.status() == "inmigrate" and stale.migrates_to(target):
        target.qmp("cont")
        assert target.status() != "running"
    assert "guest" in lab.hosts[2].log_text() and peek(third, MiB) == b"B"


def test_but_its_successor_migrates_to_one_while_its_host_is_away(cast, disguised_target):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    writing(cast.qemu(blockdev(here)))
    lab.hosts[0].stop()
    guest = writing(cast.qemu(blockdev(there)), "B")
    target = disguised_target(third)
    assert guest.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("B", MiB) and target.writes("C", MiB)


def test_a_target_does_not_lock_its_own_disk_although_a_backup_reads_it(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = cast.qemu(drive(here, locking="off"))
    assert source.reads("\0", 0)
    name_successor(lab, there)
    backup = cast.holder(here, "os.O_RDONLY").do("set_lock(f, fcntl.F_RDLCK, QEMU_FORBIDS_WRITERS)")
    target = cast.target(drive(there, locking="off"))
    backup.do("os.close(f)")
    assert writing(source).migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("A", MiB) and target.writes("B", MiB)


@with_and_without_locks
def test_a_guest_that_is_resumed_during_its_migration_can_write_at_the_target(cast, locking):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking=locking))
    fence(lab, lab.hosts[0])
    lab.atsfs("resume", lab.hosts[0].mount)
    assert writing(source, "B").migrates_to(target)
    source.quit()
    assert target.reads("B", MiB) and target.writes("C", MiB)


def test_the_target_of_a_failed_migration_without_locks_cannot_write_later(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(drive(here, locking="off")))
    name_successor(lab, there)
    target = cast.target(drive(there, locking="off"), "-S")
    assert source.migrates_to(target)
    lab.atsfs("handoff", here, "--cancel")
    source.qmp("cont")
    writing(source, "B").quit()
    writing(cast.qemu(drive(here, locking="off")), "C").quit()
    target.qmp("cont")
    target.writes("D", MiB)
    assert peek(there, MiB) == b"C"


@pytest.mark.parametrize("meanwhile", ["cancelled", "a guest there", "a guest here"])
def test_nor_can_it_if_its_source_kept_its_descriptor(cast, meanwhile):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(target)
    if meanwhile == "cancelled":
        lab.atsfs("handoff", here, "--cancel")
        source.qmp("cont")
        writing(source, "B").quit()
    else:
        lab.atsfs("handoff", here, "--cancel")  # first, or the named target takes the free image
        source.quit()
        wait_until_free(lab, there)
        writing(cast.qemu(blockdev(here if meanwhile == "a guest here" else there, locking="off")), "B").quit()
    target.qmp("cont")
    assert not target.writes("C", MiB) and peek(there, MiB) == b"B"


@pytest.mark.parametrize("format", ["raw", "qcow2"])
@pytest.mark.parametrize("name", ["left", "given again"])
def test_the_target_of_a_failed_migration_cannot_write_although_nobody_cancels_its_name(cast, name, format):
    lab = cast.lab()
    here, there = images(lab, format)
    source = writing(cast.qemu(blockdev(here, format, "off")))
    name_successor(lab, there)
    target = cast.target(blockdev(there, format, "off"), "-S")
    assert source.migrates_to(target)
    source.qmp("cont")
    if name == "given again":
        lab.atsfs("handoff", here, "--cancel")
        name_successor(lab, there)
    writing(source, "B").quit()
    target.qmp("cont")
    assert not target.writes("C", MiB)
    assert qcow2_has(there, "B", MiB) if format == "qcow2" else peek(there, MiB) == b"B"


@pytest.mark.parametrize("mishap", ["failed resize", "fence"])
def test_nor_can_it_after_a_mishap_of_its_source(cast, mishap):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    if mishap == "failed resize":
        assert source.qmp("block_resize", size=2**60, **{"node-name": "top"})
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(target)
    if mishap == "fence":
        fence(lab, host)
    source.qmp("cont")
    if mishap == "fence":
        lab.atsfs("resume", host.mount)
    writing(source, "B").quit()
    target.qmp("cont")
    assert not target.writes("C", MiB) and peek(there, MiB) == b"B"


@pytest.mark.parametrize("source_has_written", [False, True])
def test_nor_can_it_if_the_array_fails_the_note_that_its_source_goes_on(cast, source_has_written):
    lab = cast.lab()
    here, there = images(lab)
    source = cast.qemu(blockdev(here, locking="off"))
    if source_has_written:
        writing(source)
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(target)
    lease = lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]
    refusal = lab.san.fault("no-space", op="compare_and_write", sectors=f"{lease}+1")
    assert not source.qmp("cont") and not source.writes("B", MiB)
    lab.san.clear(refusal)
    writing(source, "B").quit()
    target.qmp("cont")
    assert not target.writes("C", MiB) and peek(there, MiB) == b"B"


def arrived(cast, lab, source, disk, path):
    """A guest that has migrated with no locks, and written nothing since. Its source lives on."""
    name_successor(lab, path)
    guest = cast.target(disk)
    assert source.migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    return guest


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("its_source", ["was booted", "had arrived", "wrote meanwhile", "was restarted", "was fenced"])
def test_the_target_of_a_failed_migration_cannot_write_although_its_source_had_not_written(cast, way, its_source):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    lab.wait_for_release("disk")
    if its_source == "had arrived":
        first = cast.qemu(way(there, locking="off"))
        source = arrived(cast, lab, first, way(here, locking="off"), here)
        first.quit()
        wait_until_held(lab, there, "h0")
    else:
        source = cast.qemu(way(here, locking="off"))
    name_successor(lab, there)
    target = cast.target(way(there, locking="off"), "-S")
    if its_source == "wrote meanwhile":
        writing(source)
    assert source.migrates_to(target)
    if its_source == "was restarted":
        host.kill_daemon(RESTART).start()
    if its_source == "was fenced":
        fence(lab, host)
    source.qmp("cont")
    if its_source == "was fenced":
        lab.atsfs("resume", host.mount)
        source.qmp("cont")
    writing(source, "B")
    target.qmp("cont")
    assert not target.writes("C", MiB)
    writing(source, "B").quit()
    assert not target.writes("C", MiB) and peek(there, MiB) == b"B"


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("first_has_written", [False, True])
def test_but_a_guest_that_never_writes_keeps_its_disk_through_failures_and_migrations(cast, way, first_has_written):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    first = cast.qemu(way(here, locking="off"))
    if first_has_written:
        writing(first)
    guest = arrived(cast, lab, first, way(there, locking="off"), there)
    left_over = cast.target(way(third, locking="off"), "-S")
    assert guest.migrates_to(left_over)
    guest.qmp("cont")
    first.quit()
    wait_until_held(lab, here, "h1")
    assert_is_refused(left_over, third)
    assert guest.reads("\0", 0)
    last = cast.target(way(here, locking="off"))  # it waits through the next one's arrival
    source, guest = guest, arrived(cast, lab, guest, way(third, locking="off"), third)
    source.quit()
    wait_until_held(lab, here, "h2")
    name_successor(lab, here)
    assert guest.migrates_to(last)
    wait_until(lambda: last.status() == "running", "the target to run", 120)
    assert last.writes("B", MiB)


def test_but_the_next_target_of_a_source_that_was_fenced_gets_the_disk(cast):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    assert source.migrates_to(cast.target(blockdev(there, locking="off"), "-S"))
    fence(lab, host)
    source.qmp("cont")
    lab.atsfs("resume", host.mount)
    writing(source, "B")
    name_successor(lab, there)
    target = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("B", MiB) and target.writes("D", MiB)


def test_a_new_name_undoes_its_cancellation_although_a_source_once_went_on(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    left_over = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(left_over)
    source.qmp("cont")
    target = cast.target(blockdev(there, locking="off"))
    for _ in range(2):
        lab.atsfs("handoff", here, "--cancel")
        name_successor(lab, there)
    left_over.qmp("cont")
    assert not left_over.writes("C", MiB)
    assert writing(source, "B").migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("B", MiB) and target.writes("D", MiB)


def test_the_next_attempt_succeeds_under_that_name_whatever_its_source_does_meanwhile(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    left_over = cast.target(blockdev(there, locking="off"), "-S")
    assert source.migrates_to(left_over)
    source.qmp("cont")
    target = cast.target(blockdev(there, locking="off"))
    left_over.qmp("cont")
    assert not left_over.writes("C", MiB)

    assert not source.qmp("block_resize", size=1024 * MiB, **{"node-name": "top"})
    for command in ("stop", "cont", "system_reset", "query-block", "query-named-block-nodes"):
        source.qmp(command)
    assert writing(source, "B").migrates_to(target)
    source.qmp("query-block")
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    assert target.reads("B", MiB) and target.writes("D", MiB)


def test_a_target_that_has_not_written_outlasts_a_resize_and_a_failed_migration_of_its_own(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here, locking="off")))
    name_successor(lab, there)
    guest = cast.target(blockdev(there, locking="off"))
    assert source.migrates_to(guest)
    source.quit()
    wait_until_held(lab, here, "h1")
    name_successor(lab, here)
    lab.atsfs("handoff", here, "--cancel")
    run("truncate", "-s", "2G", there, timeout=120)
    assert guest.writes("B", MiB)


@pytest.mark.parametrize("way", [blockdev, drive])
@pytest.mark.parametrize("source_has_written", [False, True])
@pytest.mark.parametrize("first", ["target", "target that ends", "source"])
def test_after_a_migration_without_locks_on_one_host_only_one_side_goes_on(cast, way, source_has_written, first):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    source = cast.qemu(way(here, locking="off"))
    if source_has_written:
        writing(source)
    target = cast.target(way(here, locking="off"), "-S")
    assert source.migrates_to(target)
    winner, loser = (source, target) if first == "source" else (target, source)
    winner.qmp("cont")
    writing(winner, "B")
    if first == "target that ends":
        winner.quit()
        lab.hosts[0].kill_daemon(RESTART).start()
    loser.qmp("cont")
    assert not loser.writes("C", MiB) and not loser.reads("B", MiB) and peek(here, MiB) == b"B"
    assert first == "target that ends" or winner.writes("D", MiB)


def test_but_a_first_write_of_its_source_does_not_count_against_a_waiting_target(cast):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    disk = blockdev(here, locking="off")
    source = arrived(cast, lab, cast.qemu(disk), disk, here)
    guest = cast.target(disk)
    assert writing(source).migrates_to(guest)
    wait_until(lambda: guest.status() == "running", "the target to run", 120)
    assert guest.migrates_to(cast.target(disk, "-S"))
    guest.qmp("cont")
    assert guest.writes("B", MiB)


def test_but_the_other_user_of_a_shared_disk_keeps_it(cast):
    lab = cast.lab(hosts=1)
    disk = blockdev(images(lab)[0], locking="off")
    other, source = writing(cast.qemu(disk)), writing(cast.qemu(disk), "B")
    target = cast.target(disk)
    assert source.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    writing(target, "C")
    assert other.reads("C", MiB) and other.writes("D", MiB) and target.reads("D", MiB)


@pytest.mark.parametrize("where", ["here", "there"])
@pytest.mark.parametrize("writer", ["its source", "another guest"])
def test_a_source_refuses_its_target_although_another_qemu_of_its_host_has_written(cast, writer, where):
    lab = cast.lab()
    here, there = images(lab)
    disk = blockdev(here, locking="off")
    other = writing(cast.qemu(disk))
    source = arrived(cast, lab, other, disk, here) if writer == "its source" else cast.qemu(disk)
    if where == "there":
        name_successor(lab, there)
    target = cast.target(blockdev(there if where == "there" else here, locking="off"), "-S")
    assert source.migrates_to(target)
    source.qmp("cont")
    writing(source, "B")
    target.qmp("cont")
    assert not target.writes("C", MiB) and peek(here, MiB) == b"B"


@pytest.mark.parametrize("where", ["here", "there"])
@with_and_without_locks
def test_a_guest_keeps_its_disk_when_one_that_may_only_read_it_is_saved(cast, locking, where):
    lab = cast.lab()
    here, there = images(lab)
    first = writing(cast.qemu(blockdev(here, locking="off")))
    only_reads = ",read-only=on,force-share=on"
    reader = cast.qemu(blockdev(here if where == "here" else there, locking=locking, more=only_reads))
    guest = arrived(cast, lab, first, blockdev(there, locking="off"), there)
    first.quit()
    wait_until_held(lab, here, "h1")
    assert not reader.qmp("migrate", uri="exec:cat >/dev/null")
    wait_until(lambda: reader.status() == "postmigrate", "the save", 120)
    assert not reader.qmp("cont")
    assert guest.reads("A", MiB) and guest.writes("B", MiB)


def test_a_source_that_began_under_a_writer_does_not_overwrite_its_target_on_one_host(cast):
    lab = cast.lab(hosts=1)
    here, = images(lab)
    disk = blockdev(here, locking="off")
    earlier = writing(cast.qemu(disk))
    source = cast.qemu(disk)
    assert source.reads("A", MiB)
    earlier.quit()
    wait_until_closed(lab.hosts[0], earlier)
    target = cast.target(disk)
    assert source.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 60)
    writing(target, "B")
    source.qmp("cont")
    source.writes("C", MiB)
    assert peek(here, MiB) == b"B"


def test_a_guest_without_locks_is_not_resumed_over_a_write_on_its_own_host(cast):
    lab = cast.lab()
    here, _ = images(lab, "qcow2")
    guest = cast.qemu(blockdev(here, "qcow2", locking="off"))
    assert guest.reads("\0", 0)
    fence(lab, lab.hosts[0])
    run("qemu-io", "-f", "qcow2", "-c", f"write -P {ord('B')} 600M 4k", "-c", "flush", here, timeout=120)
    lab.atsfs("resume", lab.hosts[0].mount, check=False)
    guest.writes("C", 800 * MiB)
    assert qcow2_has(here, "B", 600 * MiB)


def test_nor_is_a_tool_of_qemus_that_had_only_read(cast):
    lab = cast.lab()
    here, _ = images(lab)
    tool = cast.holder(here, name="qemu-nbd").do("os.pread(f, 512, 0)")
    fence(lab, lab.hosts[0])
    cast.holder(here).do("os.pwrite(f, b'B', 0); os.close(f)")
    lab.atsfs("resume", lab.hosts[0].mount, check=False)
    tool.ask("os.pwrite(f, b'C', 0)")
    assert peek(here) == b"B"


def test_a_guest_that_has_only_read_is_resumed_if_nobody_wrote(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = cast.qemu(blockdev(there, locking="off"))
    name_successor(lab, here)
    guest = cast.target(blockdev(here, locking="off"))
    assert source.migrates_to(guest)
    source.quit()
    fence(lab, lab.hosts[0])
    lab.atsfs("resume", lab.hosts[0].mount)
    assert guest.writes("B", MiB)


def overlay_on(top, base):
    """QEMU's arguments for one that takes no locks."""
    if not top.exists():
        run("qemu-img", "create", "-u", "-f", "qcow2", "-b", base, "-F", "raw", top, "1G", timeout=120)
    return blockdev(top, "qcow2", "off", ",backing.driver=raw,backing.file.driver=file,"
                    f"backing.file.filename={base},backing.file.locking=off")


def test_an_overlay_without_locks_keeps_writers_off_its_backing_image(cast):
    lab = cast.lab()
    here, there = images(lab)
    top = there.with_name("top")
    writing(cast.qemu(blockdev(there))).quit()
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", there, "-F", "raw", top, "1G", timeout=120)
    overlay = cast.qemu(blockdev(top, "qcow2", "off", ",backing.driver=raw,backing.file.driver=file,"
                                 f"backing.file.filename={there},backing.file.locking=off"))
    assert overlay.reads("A", MiB)
    cast.qemu(blockdev(here)).writes("B", MiB)
    time.sleep(3)
    assert overlay.reads("A", MiB)


def test_so_it_does_on_its_own_host_and_after_a_migration_until_it_ends(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(overlay_on(here.with_name("top"), here)))
    guest = migrated(cast, lab, source, overlay_on(there.with_name("top"), there), there.with_name("top"))
    for path in (here, there):
        for locking in ("on", "off"):
            rival = cast.qemu(drive(path, locking=locking))
            assert not rival.writes("B", 2 * MiB)
            rival.kill()
    guest.quit()
    writing(cast.qemu(drive(here, locking="off")))


def is_kept_from_writers(cast, lab, path):
    wait_until_free(lab, path)
    rival = cast.qemu(drive(path, locking="off"))
    is_kept = not rival.writes("B", 2 * MiB)
    rival.kill()
    return is_kept


def test_so_does_one_that_was_restored_once_it_writes(cast):
    lab = cast.lab()
    here, there = images(lab)
    disk, saved = overlay_on(here.with_name("top"), here), lab.directory / "saved"
    guest = writing(cast.qemu(disk))
    guest.qmp("migrate", uri=f"exec:cat >{saved}; touch {saved}.whole")
    wait_until(saved.with_suffix(".whole").exists, "the guest to be saved", 120)
    guest.quit()
    vouch(lab, here.with_name("top"))
    restored = cast.qemu(disk, "-incoming", f"exec:cat {saved}")
    wait_until(lambda: restored.status() == "running", "the guest to be restored", 120)
    writing(restored, "C")
    assert is_kept_from_writers(cast, lab, there)


@pytest.mark.parametrize("way", [blockdev, drive])
def test_so_does_one_that_a_snapshot_has_made_until_it_is_committed(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    guest = writing(cast.qemu(way(here, locking="off")))
    file = {"driver": "file", "filename": str(create(here.with_name("top"), "qcow2")), "locking": "off"}
    assert not guest.qmp("blockdev-add", driver="qcow2", file=file, backing=None, **{"node-name": "overlay"})
    assert not guest.qmp("blockdev-snapshot", node="top", overlay="overlay")
    wait_until_free(lab, there)
    writing(guest, "C")
    assert is_kept_from_writers(cast, lab, there)

    assert not guest.qmp("block-commit", device="overlay", **{"job-id": "commit"})
    wait_until(lambda: guest.qmp("query-block-jobs")[0]["ready"], "the commit", 120)
    assert peek(here, MiB) == b"C"


@pytest.mark.parametrize("way", ["blockdev-snapshot-sync", "blockdev-create"])
def test_a_snapshot_that_qemu_formats_keeps_writers_off_its_base(cast, way):
    lab = cast.lab()
    here, there = images(lab)
    top = here.with_name("top")
    guest = writing(cast.qemu(blockdev(here, locking="off")))
    if way == "blockdev-snapshot-sync":
        names = {"node-name": "top", "snapshot-file": str(top), "snapshot-node-name": "overlay"}
        assert not guest.qmp(way, format="qcow2", **names)
    else:
        top.touch()
        assert not guest.qmp("blockdev-add", driver="file", filename=str(top), locking="off", **{"node-name": "new"})
        assert not guest.qmp(way, options={"driver": "qcow2", "file": "new", "size": 1024 * MiB}, **{"job-id": "job"})
        wait_until(lambda: guest.qmp("query-jobs")[0]["status"] == "concluded", "the overlay", 120)
        guest.qmp("job-dismiss", id="job")
        assert not guest.qmp("blockdev-add", driver="qcow2", file="new", backing=None, **{"node-name": "overlay"})
        assert not guest.qmp("blockdev-snapshot", node="top", overlay="overlay")
    wait_until_free(lab, there)
    writing(guest, "C")
    assert is_kept_from_writers(cast, lab, there)


@pytest.mark.parametrize("is_named", [False, True])
def test_a_second_disk_that_is_yet_to_be_written_is_not_taken_for_one(cast, is_named):
    def disks(first):
        second = f"if=virtio,id=second,file={first}2,format=raw,cache=none,file.locking=off"
        return [*drive(first, "qcow2", "off"), "-drive", second]

    lab = cast.lab()
    here, there = images(lab, "qcow2")
    create(here.with_name("disk2"))
    source = writing(cast.qemu(disks(here)))
    for path in (there, there.with_name("disk2"))[:1 + is_named]:
        name_successor(lab, path)
    target = cast.target(disks(there))
    assert source.migrates_to(target)
    wait_until(lambda: target.status() == "running", "the target to run", 120)
    writing(target, "B")
    target.qmp("human-monitor-command", **{"command-line": 'qemu-io second "write -P 67 0 4k"'})
    assert peek(there.with_name("disk2")) == b"C"


def test_an_overlay_is_restored_on_an_image_whose_writers_host_never_came_back(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here)))
    lab.hosts[0].kill()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    writing(cast.qemu(blockdev(there)), "B").quit()
    wait_until_free(lab, there)
    assert cast.target(overlay_on(there.with_name("top"), there)).status() == "inmigrate"


def test_a_guest_is_not_resumed_beneath_an_overlay_that_lies_elsewhere(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here)))
    fence(lab, lab.hosts[0])
    assert cast.qemu(overlay_on(lab.directory / "top", there)).reads("A", MiB)
    assert "perhaps under an overlay" in lab.atsfs("resume", lab.hosts[0].mount, check=False).stdout


def test_a_guest_that_has_lost_a_disk_on_one_volume_is_not_resumed_on_another(cast):
    taken, spared = labs = cast.lab(), cast.lab()
    guest = cast.program("/", name=NAMED_QEMU)
    for lab in labs:
        guest.do(f"f = os.open('{images(lab)[0]}', os.O_RDWR); os.pwrite(f, b'A' * 4096, 0); os.fsync(f)")
        fence(lab, lab.hosts[0])
    cast.holder(taken.hosts[1].mount / "disk").do("os.pwrite(f, b'B' * 4096, 0); os.fsync(f)")
    assert taken.atsfs("resume", taken.hosts[0].mount, check=False).returncode == 1
    spared.atsfs("resume", spared.hosts[0].mount, check=False)
    assert guest.ask("os.pwrite(f, b'C' * 4096, 0)") != 4096


@pytest.mark.parametrize("is_taken", [False, True])
def test_the_order_of_two_volumes_resumes_is_no_matter(cast, is_taken):
    first, second = labs = cast.lab(), cast.lab()
    guest = cast.program("/", name=NAMED_QEMU).do("files = []")
    for lab in labs:
        guest.do(f"files.append(os.open('{images(lab)[0]}', os.O_RDWR)); os.pwrite(files[-1], b'A' * 4096, 0)")
        fence(lab, lab.hosts[0])
    if is_taken:
        cast.holder(second.hosts[1].mount / "disk").do("os.pwrite(f, b'B' * 4096, 0); os.fsync(f)")
    for number, lab in enumerate(labs):
        assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == is_taken
        assert (guest.ask(f"os.pwrite(files[{number}], b'C' * 4096, 0)") != 4096) == is_taken


def test_a_fenced_descriptor_cannot_take_qemus_lock_again(cast):
    lab = cast.lab()
    lock = "set_lock(f, fcntl.F_RDLCK, QEMU_WRITES)"
    old, new = (cast.holder(host.mount / "image") for host in lab.hosts)
    old.do(lock)
    fence(lab, lab.hosts[0])
    new.do(lock)
    assert old.ask(lock) is not None
    assert old.ask("set_lock(f, fcntl.F_RDLCK, 102)") is not None
    assert old.ask("set_lock(f, fcntl.F_UNLCK, QEMU_WRITES)") is not None


def test_a_guest_whose_export_was_forced_off_is_not_served_a_newer_disk(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    writer = cast.holder(peer.mount / "disk")
    wait_until(lambda: writer.ask("os.pwrite(f, b'B' * 4096, 0)") == 4096, "the image to be free")
    writer.do("os.fsync(f); os.close(f)")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    guest.ask("disk.connect() and disk.writes(b'C', seconds=15)")
    assert peek(host.mount / "disk") == b"B"


@pytest.mark.parametrize("locking", ["on", "off"])
def test_a_guest_whose_file_export_was_forced_off_cannot_be_migrated_over_a_newer_disk(cast, locking):
    lab = cast.lab(hosts=3)
    here, there, third = images(lab)
    exports = [host.directory / "file" for host in lab.hosts]
    lab.atsfs("export", here, "--file", exports[0])
    stale = writing(cast.qemu(blockdev(exports[0], locking=locking)))
    lab.atsfs("unexport", here, "--force")
    time.sleep(3)
    writing(cast.qemu(blockdev(there, locking=locking)), "B").quit()
    time.sleep(1)
    lab.atsfs("export", third, "--file", exports[2])
    target = cast.target(blockdev(exports[2], locking=locking))
    has_arrived = target.status() == "inmigrate" and stale.migrates_to(target)
    if has_arrived and comes_true(lambda: target.status() == "running", 5):
        target.writes("C", MiB)
    assert peek(third, MiB) == b"B", "the stale guest wrote over the newer disk"


def stopped_guests(host):
    return host.call("state")["stopped_guests"]


@pytest.mark.parametrize("then", ["restart", "stop and start", "fence"])
def test_a_guest_that_was_forced_off_before_a_restart_is_not_served_a_newer_disk(cast, then):
    def exported(on):
        lab.atsfs("export", on.mount / "disk", "--socket", on.directory / "socket")
        return vhost(on.directory / "socket")

    lab = cast.lab()
    host, peer = lab.hosts
    _, there = images(lab)
    source = cast.qemu(exported(host))
    assert verdict(lambda: host.call("exports")[0]) == "serving"
    time.sleep(3)  # for the firmware to give up booting
    source.qmp("stop")
    lab.atsfs("unexport", host.mount / "disk", "--force")
    if then == "restart":
        host.kill_daemon(RESTART).start()
    elif then == "fence":
        fence(lab, host)
    else:
        host.stop()
        host.start()
    time.sleep(3)  # in which it might say that it has no such guest
    writer = cast.holder(there)
    wait_until(lambda: writer.ask("os.pwrite(f, b'B' * 4096, MiB)") == 4096, "the image to be free")
    writer.do("os.fsync(f); os.close(f)")
    target = cast.target(exported(peer))
    if target.status() == "inmigrate" and source.migrates_to(target):
        source.kill()
        target.qmp("cont")
        assert verdict(lambda: peer.call("exports")[0]) == "refused"


def test_such_a_guest_counts_as_stopped_until_it_has_reset_its_disk(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    assert stopped_guests(host) == [guest.process.pid]
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    assert guest.ask("FrontEnd('socket').writes(b'B')")
    assert stopped_guests(host) == []
    wait_until(lambda: host.call("exports")[0]["state"] == "idle", "the disk to be unplugged", 120)
    lab.atsfs("unexport", host.mount / "disk")
    assert stopped_guests(host) == []


def test_nor_is_it_served_another_image(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    host.stop()
    host.start()
    lab.atsfs("export", create(host.mount / "other"), "--socket", host.directory / "socket")
    assert guest.ask("disk.connect()")
    assert verdict(lambda: host.call("exports")[0]) == "refused"


def test_a_paused_guest_that_cannot_be_resumed_cannot_be_migrated_to_a_socket(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    lab.atsfs("export", create(host.mount / "disk"), "--socket", host.directory / "socket")
    source = cast.qemu(vhost(host.directory / "socket"))
    assert verdict(lambda: host.call("exports")[0]) == "serving"
    time.sleep(3)  # for the firmware to give up booting
    source.qmp("stop")
    fence(lab, host)
    cast.holder(peer.mount / "disk").do("os.pwrite(f, b'B' * 4096, MiB); os.close(f)")
    assert lab.atsfs("resume", host.mount, check=False).returncode == 1

    lab.atsfs("export", peer.mount / "disk", "--socket", peer.directory / "socket")
    target = cast.target(vhost(peer.directory / "socket"))
    if source.migrates_to(target):
        source.kill()
        target.qmp("cont")
        assert verdict(lambda: peer.call("exports")[0]) == "refused"


def test_the_first_of_two_targets_is_refused_although_its_guest_had_no_driver(cast):
    fleet, source = linux_guest(cast, hosts=3)
    driver = "echo virtio0 > /sys/bus/virtio/drivers/virtio_blk/{}"
    first, second = (fleet.target(host, VHOST, arguments=["-S"]) for host in fleet.lab.hosts[1:])
    source.run(driver.format("unbind"))
    source.migrate_to(first)
    wait_until(lambda: source.status() == "postmigrate", "the source to stop")
    source.qmp("cont")
    source.run(driver.format("bind"))
    source.run(WRITE.format("A"))
    source.migrate_to(second)
    source.process.kill()
    first.qmp("cont")
    first.send(driver.format("bind"))
    assert verdict(first.export) != "serving"


def early_target(cast, lab, host):
    """A program with -incoming, for which that host has a ticket that is good so far."""
    image = host.mount / "disk"
    guest = cast.qemu(blockdev(image))
    ticket = lab.atsfs("ticket", image, "--process", guest.process.pid).stdout.strip()
    guest.quit()
    lab.wait_for_release("disk")
    vouch(lab, image, "--ticket", ticket)
    return cast.program(host.directory, imports="front_end", arguments=["-incoming"])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_target_that_connected_before_the_first_claim_is_refused_after_a_write(cast, is_restarted):
    lab = cast.lab()
    host, peer = lab.hosts
    for each, image in zip(lab.hosts, images(lab)):
        lab.atsfs("export", image, "--socket", each.directory / "socket")
    wait_until_free(lab, peer.mount / "disk")
    early = early_target(cast, lab, peer).do("disk = FrontEnd('socket', rings=0)")
    source = cast.program(host.directory, imports="front_end").do("disk = FrontEnd('socket')")
    assert source.ask("disk.writes(b'A')")
    source.process.kill()
    wait_until_free(lab, peer.mount / "disk")
    if is_restarted:
        peer.kill_daemon(RESTART).start()
    early.do("disk.kicks = [os.eventfd(0)]; disk.connect()")
    assert verdict(lambda: peer.call("exports")[0]) == "refused"


@pytest.mark.parametrize("is_paused", [False, True])
def test_of_two_targets_that_connected_before_it_only_the_last_is_served(cast, is_paused):
    def paused_target(host):
        return fleet.target(host, VHOST, arguments=["-S"])

    fleet, booted = linux_guest(cast, hosts=3)
    lab, (first, second, third) = fleet.lab, fleet.lab.hosts
    source = paused_target(second)
    booted.migrate_to(source)
    booted.process.kill()
    wait_until_free(lab, first.mount / "disk")
    wait_until(lambda: booted.export()["state"] == "idle", "the first QEMU to be gone", 120)
    left_over, rightful = paused_target(third), paused_target(first)
    source.migrate_to(left_over)
    wait_until(lambda: source.status() == "postmigrate", "the source to stop")
    source.qmp("cont")
    source.run(WRITE.format("A"))
    if is_paused:
        source.qmp("stop")
    source.migrate_to(rightful)
    source.process.kill()
    wait_until_free(lab, first.mount / "disk")
    left_over.qmp("cont")
    assert verdict(left_over.export) == "refused"
    rightful.qmp("cont")
    assert verdict(rightful.export) == "serving"


def test_a_guest_that_is_resumed_during_its_migration_is_served_at_the_target(cast):
    fleet, source = linux_guest(cast, export_options=["--hold"])
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    source.run(WRITE.format("A"))
    name_successor(lab, peer.mount / "disk")
    target = fleet.target(peer, VHOST, export_options=["--hold"])
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    fence(lab, host)
    lab.atsfs("resume", host.mount)
    source.run(WRITE.format("B"))
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    source.wait_for_migration("completed")
    target.wait_for_migration("completed")
    source.process.kill()
    assert verdict(target.export) == "serving"


def connected_target(fleet, **options):
    target = fleet.target(fleet.lab.hosts[1], VHOST, **options)
    wait_until(lambda: target.export()["state"] == "connected", "the target to connect", 120)
    return target


@pytest.mark.parametrize("options, is_restarted", [([], False), (["--hold"], True)])
def test_a_source_that_goes_on_while_its_host_is_fenced_refuses_its_target(cast, options, is_restarted):
    fleet, source = linux_guest(cast, export_options=options)
    lab, host = fleet.lab, source.host
    source.run(WRITE.format("A"))
    target = connected_target(fleet, export_options=options)
    source.qmp("stop")
    source.migrate_to(target)
    fence(lab, host)
    source.qmp("cont")
    if is_restarted:
        host.kill_daemon().start()
    lab.atsfs("resume", host.mount)
    source.run(WRITE.format("B"))
    source.kill()
    target.qmp("cont")
    assert verdict(target.export) == "refused"


@pytest.mark.parametrize("is_paused", [False, True])
def test_but_its_next_migration_is_served(cast, is_paused):
    fleet, source = linux_guest(cast, export_options=["--hold"])
    lab, host = fleet.lab, source.host
    source.run(WRITE.format("A"))
    source.qmp("stop")
    ticket = lease_of_the_image(lab)["ticket"]
    fence(lab, host)
    source.qmp("cont")
    if is_paused:
        lab.atsfs("resume", host.mount)
        wait_until(lambda: lease_of_the_image(lab)["ticket"] != ticket, "its new ticket", 120)
        target = connected_target(fleet)
    else:
        target = connected_target(fleet)
        lab.atsfs("resume", host.mount)
    source.run(WRITE.format("B"))
    if is_paused:
        source.qmp("stop")
    source.migrate_to(target)
    source.kill()
    target.qmp("cont")
    assert verdict(target.export) == "serving"
    target.run(WRITE.format("C"))


@pytest.mark.parametrize("runs_on", [False, True])
def test_a_restart_is_no_resume_and_hides_none(cast, runs_on):
    fleet, source = linux_guest(cast)
    host, peer = fleet.lab.hosts
    source.run(WRITE.format("A"))
    target = fleet.target(peer, VHOST)
    wait_until(lambda: target.export()["state"] == "connected", "the target to connect", 120)
    host.kill_daemon().start()
    source.run(WRITE.format("B"))
    source.qmp("stop")
    source.migrate_to(target)
    if runs_on:
        host.kill_daemon().start()
        source.qmp("cont")
        source.run(WRITE.format("C"))
    source.kill()
    target.qmp("cont")
    assert verdict(target.export) == ("refused" if runs_on else "serving")


@pytest.mark.parametrize("commands", [1, 5])
def test_a_guest_is_not_resumed_over_a_rollback(cast, commands):
    lab = cast.lab(hosts=1)
    host, lun, snapshot = lab.hosts[0], lab.san.directory / "lun", lab.directory / "snapshot"
    guest = bare_guest(cast, lab)
    host.stop()
    lab.san.stop()
    run("cp", "-a", "--sparse=always", lun, snapshot)
    lab.san.start()
    host.start()
    assert guest.ask("disk.connect() and disk.writes(b'B')")
    host.stop()
    lab.san.stop()
    shutil.rmtree(lun)
    snapshot.rename(lun)
    lab.san.start()

    for _ in range(commands):
        lab.atsfs("upgrade", lab.url)  # which takes the host's slot, as the next host does
    lab.add_host()
    time.sleep(8)
    host.start()
    lab.atsfs("resume", host.mount, check=False)
    assert guest.ask("disk.connect() and disk.read(seconds=10)") != b"A"


def put_back(copy, host):
    """Its lock stays, and so does the count that dates the directory."""
    for records in host.run_directory.iterdir():
        if records.is_dir():
            shutil.rmtree(records)
    run("cp", "-a", f"{copy}/.", host.run_directory)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_run_directory_from_before_an_export_does_not_make_its_guest_a_target(cast, is_restarted):
    lab = cast.lab(hosts=1)
    host, copy = lab.hosts[0], lab.directory / "copy"
    run("cp", "-a", host.run_directory, copy)
    guest = bare_guest(cast, lab)
    host.stop()
    put_back(copy, host)
    host.start()
    if is_restarted:
        host.kill_daemon(RESTART).start()
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    assert guest.ask("disk.connect()")
    assert verdict(lambda: host.call("exports")[0]) == "refused"

    guest.process.kill()
    wait_until(lambda: host.call("exports")[0]["state"] == "idle", "the guest to be gone", 120)
    assert cast.program(host.directory, imports="front_end").ask("FrontEnd('socket').writes(b'B')")


def test_a_host_with_an_older_run_directory_does_not_vouch_for_its_guests(cast):
    lab = cast.lab()
    host, copy = lab.hosts[0], lab.directory / "copy"
    here, there = images(lab)
    run("cp", "-a", host.run_directory, copy)
    stale = writing(cast.qemu(blockdev(here)))
    host.stop()
    put_back(copy, host)
    host.start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    assert_cannot_move(cast, lab, stale, there)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_host_with_an_empty_run_directory_does_not_vouch_for_its_guests(cast, is_restarted):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    stale = writing(cast.qemu(blockdev(here)))
    host.stop()
    shutil.rmtree(host.run_directory)
    host.start()
    if is_restarted:
        host.kill_daemon(RESTART).start()
    writing(cast.qemu(blockdev(there)), "B").quit()
    assert_cannot_move(cast, lab, stale, there)


def test_a_guest_migrates_to_a_host_that_has_rebooted_although_another_volumes_guest_runs(cast):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    lost = writing(cast.qemu(blockdev(here)))
    host.stop()
    lost.kill()
    remove_witness(host.run_directory)
    shutil.rmtree(host.run_directory)
    writing(cast.qemu(blockdev(create(lab.directory / "elsewhere", size=2 * MiB))))
    host.start()
    migrated(cast, lab, writing(cast.qemu(blockdev(there)), "B"), blockdev(here), here)


def test_a_guest_that_was_forced_off_stops_no_migration_once_it_has_ended(cast):
    lab = cast.lab()
    host, (here, there) = lab.hosts[0], images(lab)
    guest = cast.fleet(lab).boot(host, VHOST)
    guest.run(WRITE.format("A"))
    lab.atsfs("unexport", here, "--force")
    guest.kill()
    lab.wait_for_release("disk")
    source = writing(cast.qemu(blockdev(there)), "B")
    target = cast.target(blockdev(here))
    assert source.migrates_to(target)
    assert target.status() == "running" and target.writes("C", MiB)


def test_an_idle_export_does_not_hide_a_guest_that_was_forced_off(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    guest = bare_guest(cast, lab).do("del disk")
    wait_until(lambda: host.call("exports")[0]["state"] == "idle", "the first export to be idle")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "again")
    assert guest.do("disk = FrontEnd('again')").ask("disk.writes(b'B')")
    lab.atsfs("unexport", host.mount / "disk", "--socket", host.directory / "again", "--force")
    assert stopped_guests(host) == [guest.process.pid]


def test_nor_does_a_visit_through_another_device(cast):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    guest = bare_guest(cast, lab)
    lab.atsfs("unexport", host.mount / "disk", "--force")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "again")
    assert guest.do("other = FrontEnd('again')").ask("other.writes(b'B')")
    lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket")
    assert not guest.ask("disk.connect() and disk.writes(b'C', seconds=15)")
    assert peek(host.mount / "disk") == b"B"
