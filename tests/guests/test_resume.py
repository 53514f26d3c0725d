"""After a takeover, the guests whose images nobody took go on, and the others never do."""

import contextlib
import errno
import fcntl
import json
import os
import signal
import subprocess

import pytest
from lab_host import RESTART
from machines import FILE, IO_ERROR, MOUNT, VHOST, Disk
from processes import wait_until

STOPPING = Disk("drive", stops=True)
STALE_WINDOW = "3s"
WRITE = "echo {} | dd of=/dev/vda bs=4k conv=sync oflag=direct"
FLUSH = "sync /dev/vda"
CACHE = "echo '{}' >/sys/block/vda/cache_type"
# A worker's writes are durable, so it answers a guest's flush without one of the array's.
ON_THE_CORE = ["--workers=0"]


def resume(lab, target, *options):
    """The exit code, and each guest by its process."""
    done = lab.atsfs("resume", target, "--json", *options, check=False)
    return done.returncode, {guest["process"]: guest for guest in json.loads(done.stdout)["guests"]}


def evict_and_rejoin(lab):
    host, peer = lab.hosts
    rejoins = host.state()["rejoins"]
    lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin(rejoins + 1)


def lock_as_qemu(image):
    with open(image, "rb") as file:
        fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 101)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, 101)


def wait_until_stopped(machine):
    if machine.disk in (VHOST, FILE):
        wait_until(lambda: machine.export()["state"] == "holding", "the export to hold")
    else:
        wait_until(lambda: machine.status() == "io-error", "QEMU to pause")


@pytest.mark.parametrize("disk", [STOPPING, VHOST, FILE], ids=str)
@pytest.mark.parametrize("fault", ["stall", "pause"])
def test_neighbours_resume_and_the_guest_that_was_started_elsewhere_does_not(make_fleet, disk, fault):
    fleet = make_fleet(stale_window=STALE_WINDOW, cache="volatile")
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    for image in ("moved", "stays"):
        fleet.create_image(disk, image)
    old, neighbour = (fleet.wake(host, disk, image, export_options=["--hold"]).start_load()
                      for image in ("moved", "stays"))

    lab.san.fault("stall", host=host.name) if fault == "stall" else host.pause()
    wait_until(lambda: peer.counters()["takeovers"], "the takeover")
    new = fleet.wake(peer, disk, "moved")
    new.verify(old.synced())
    new.run("blkdiscard /dev/vda")
    new.start_load()
    lab.san.clear()
    host.resume()
    host.wait_for_rejoin()
    for machine in (old, neighbour):
        wait_until_stopped(machine)

    code, guests = resume(lab, host.mount)
    assert code == 1 and guests[neighbour.process.pid]["state"] == "resumed", guests
    refused = guests[old.process.pid]
    assert refused["state"] == "refused" and f"/moved: {peer.name} has held" in refused["problem"]
    for machine in (old, neighbour):
        machine.qmp("cont")
    if disk in (VHOST, FILE):
        old.wait_for(IO_ERROR)
    else:
        wait_until_stopped(old)
    for machine in (neighbour, new):
        machine.wait_for_progress().finish_load()
    new.kill()
    assert resume(lab, host.mount / "moved")[1][old.process.pid]["state"] == "refused"
    lab.check()


def test_a_guest_resumes_with_all_of_its_disks_or_with_none(make_fleet):
    """One disk is exported, and the other is an overlay on the mount with a backing image."""
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(VHOST)
    base = fleet.create_image(MOUNT, "base")
    overlay = fleet.create_image(Disk("drive", "qcow2"), "overlay", backing=base)
    lab.atsfs("handoff", overlay, "--here", "--unchecked")
    machine = fleet.wake(host, VHOST, arguments=["-drive", f"if=none,id=more,file={overlay},cache=none",
                                                 "-device", "virtio-blk-pci,drive=more"])
    machine.run(WRITE.format("first"))
    evict_and_rejoin(lab)
    assert machine.attempt(WRITE.format("failed"))[0] != 0
    assert resume(lab, host.mount, "--list")[1][machine.process.pid]["state"] == "suspended"
    assert machine.export()["state"] == "dead"

    with open(peer.mount / "base", "r+b") as other:
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        guest = resume(lab, host.mount)[1][machine.process.pid]
        assert guest["state"] == "suspended" and "has locked" in guest["problem"]

    code, guests = resume(lab, overlay)
    assert code == 0
    paths = {file["path"] for file in guests[machine.process.pid]["files"]}
    assert paths == {"/disk", "/overlay", "/base"}
    machine.run("dd if=/dev/vda count=1 iflag=direct | grep -q first")
    machine.run(f"{WRITE.format('second')} && {FLUSH}")
    with pytest.raises(OSError):
        lock_as_qemu(peer.mount / "base")
    assert resume(lab, host.mount) == (0, {})

    evict_and_rejoin(lab)
    lock_as_qemu(peer.mount / "base")
    code, guests = resume(lab, host.mount / "disk")
    assert code == 1 and f"/base: {peer.name} has held" in guests[machine.process.pid]["problem"]
    assert machine.attempt(WRITE.format("third"))[0] != 0
    for image in ("disk", "overlay"):
        lock_as_qemu(peer.mount / image)


@pytest.mark.parametrize("is_lost", [False, True])
def test_unflushed_writes_outlast_a_killed_daemon_and_the_cache(make_fleet, is_lost):
    fleet = make_fleet(cache="volatile")
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST)
    machine.run(WRITE.format("earlier"))
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    machine.run(WRITE.format("unflushed"))
    host.kill()
    if is_lost:
        lab.san.fault("power-cut", lose="everything")
    lab.atsfs("evict", peer.mount, host.name)
    host.start()
    assert machine.attempt(FLUSH)[0] != 0

    done = lab.atsfs("resume", host.mount, check=False)
    assert done.returncode == 0, done.stdout
    machine.run(f"{FLUSH} && dd if=/dev/vda count=1 iflag=direct | grep -q unflushed")
    host.restart()
    machine.run(f"{WRITE.format('later')} && {FLUSH}")


def lose_the_cache_and_the_slot(lab, is_killed):
    host, peer = lab.hosts
    host.kill() if is_killed else lab.san.fault("stall", where="fabric", host=host.name)
    lab.san.fault("power-cut", lose="everything")
    lab.atsfs("evict", peer.mount, host.name)
    lab.san.clear()
    host.start() if is_killed else host.wait_for_rejoin()


def wake_writing_through(fleet):
    host = fleet.lab.hosts[0]
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST, export_options=["--hold"])
    machine.run(f"{CACHE.format('write through')} && {WRITE.format('earlier')}")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    return machine


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("held", ["flush", "write"])
def test_a_write_that_was_never_answered_is_kept(make_fleet, held, is_killed):
    fleet = make_fleet(cache="volatile", mount_options=ON_THE_CORE if held == "flush" else [])
    lab, host, machine = fleet.lab, fleet.lab.hosts[0], wake_writing_through(fleet)
    lab.san.fault("stall", where="fabric", host=host.name, op=held)
    machine.run(f"({WRITE.format('unanswered')} && touch /answered) >/dev/null 2>&1 & true")
    lab.san.wait_until_held()
    lose_the_cache_and_the_slot(lab, is_killed)
    code, guests = resume(lab, host.mount)
    assert code == 0, guests
    wait_until(lambda: machine.attempt("test -e /answered")[0] == 0, "the answer")
    assert "unanswered" in machine.run("dd if=/dev/vda count=1 iflag=direct | head -n 1")


def test_a_guest_that_has_stopped_writing_through_loses_nothing_with_the_cache(make_fleet):
    fleet = make_fleet(cache="volatile")
    lab, host, machine = fleet.lab, fleet.lab.hosts[0], wake_writing_through(fleet)
    machine.run(CACHE.format("write back"))
    lab.san.fault("stall", where="fabric", host=host.name, op="flush")
    machine.run(WRITE.format("answered"))
    lose_the_cache_and_the_slot(lab, is_killed=True)
    code, guests = resume(lab, host.mount)
    assert code == 0, guests
    machine.run("dd if=/dev/vda count=1 iflag=direct | grep -q answered")


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_guest_whose_flush_failed_is_resumed_with_its_writes(make_fleet, is_taken_over):
    fleet = make_fleet(cache="volatile", mount_options=ON_THE_CORE)
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST)
    machine.run(WRITE.format("earlier"))
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    machine.run(WRITE.format("unflushed"))
    lab.san.fault("medium-error", host=host.name, op="flush")
    assert machine.attempt(FLUSH)[0] != 0
    host.kill()
    lab.san.clear()
    if is_taken_over:
        lab.atsfs("evict", peer.mount, host.name)
    lab.san.fault("power-cut", lose="everything")
    host.start()
    assert machine.attempt(FLUSH)[0] != 0

    done = lab.atsfs("resume", host.mount, check=False)
    assert done.returncode == 0, done.stdout
    machine.run(f"{FLUSH} && dd if=/dev/vda count=1 iflag=direct | grep -q unflushed")


@pytest.mark.parametrize("peer_writes", [False, True])
def test_a_source_that_has_handed_over_needs_no_resume(make_fleet, peer_writes):
    fleet = make_fleet(cache="volatile")
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(VHOST)
    source = fleet.wake(host, VHOST)
    source.run(WRITE.format("first"))
    source.migrate_to(target := fleet.target(peer, VHOST))
    assert source.export()["state"] == "released"
    if peer_writes:
        target.run(WRITE.format("target"))
    target.kill()
    evict_and_rejoin(lab)
    source.qmp("cont")
    if peer_writes:
        assert source.attempt(WRITE.format("second"))[0] != 0
        assert "has changed since this guest had it" in source.export()["problem"]
    else:
        source.run("dd if=/dev/vda count=1 iflag=direct | grep -q first")
        source.run(f"{WRITE.format('second')} && {FLUSH}")
        host.restart()
        source.run(f"{WRITE.format('third')} && {FLUSH}")


def test_held_requests_outlast_a_restart_and_so_does_a_suspended_file(make_fleet):
    fleet = make_fleet()
    host, machines = fleet.lab.hosts[0], []
    for disk in (STOPPING, VHOST, FILE):
        fleet.create_image(disk, str(disk))
        machines.append(fleet.wake(host, disk, str(disk), export_options=["--hold"]).start_load())
    evict_and_rejoin(fleet.lab)
    for machine in machines:
        wait_until_stopped(machine)
    host.kill_daemon(RESTART).start()
    code, guests = resume(fleet.lab, host.mount)
    assert code == 0 and set(guests) == {machine.process.pid for machine in machines}, guests
    for machine in machines:
        machine.qmp("cont")
        machine.wait_for_progress().finish_load()


def test_a_guest_that_is_resumed_while_it_reconnects_keeps_its_image(make_fleet):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST, export_options=["--hold"])
    machine.run(WRITE.format("first"))
    evict_and_rejoin(lab)
    wait_until_stopped(machine)
    machine.process.send_signal(signal.SIGSTOP)
    host.restart()  # without its keeper, or QEMU would have no need to reconnect
    lease = lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]
    stall = lab.san.fault("stall", host=host.name, op="read", sectors=f"{lease}+1", count=1)
    machine.process.send_signal(signal.SIGCONT)
    lab.san.wait_until_held()
    assert resume(lab, host.mount)[0] == 0
    lab.san.clear(stall)
    machine.run("dd if=/dev/vda count=1 iflag=direct | grep -q first")
    with pytest.raises(BlockingIOError):
        lock_as_qemu(peer.mount / "disk")


@pytest.mark.parametrize("disk", [VHOST, FILE, Disk("drive", options="aio=native", exported=True)],
                         ids=str)
def test_held_requests_end_with_their_guest(make_fleet, disk):
    fleet = make_fleet()
    fleet.create_image(disk)
    machine = fleet.wake(fleet.lab.hosts[0], disk, export_options=["--hold"]).start_load()
    evict_and_rejoin(fleet.lab)
    wait_until(lambda: machine.export()["state"] == "holding", "the export to hold")
    machine.kill()
    wait_until(lambda: machine.export()["guest_process"] is None, "the session to end")


def close_whatever_it_says(file):
    with contextlib.suppress(OSError):
        file.close()


@pytest.mark.parametrize("lock", ["flock", "fcntl", "given up"])
def test_a_handle_whose_lock_ended_is_never_resumed(make_lab, lock):
    lab = make_lab(hosts=2)
    with contextlib.ExitStack() as stack:
        file = open(lab.hosts[0].mount / "file", "w+b", buffering=0)
        stack.callback(close_whatever_it_says, file)
        take = fcntl.lockf if lock == "fcntl" else fcntl.flock
        take(file, fcntl.LOCK_EX)
        file.write(b"data")
        if lock == "given up":
            take(file, fcntl.LOCK_UN)
        evict_and_rejoin(lab)
        with pytest.raises(OSError) as failure:
            os.pread(file.fileno(), 4, 0)
        assert failure.value.errno == errno.EIO
        if lock == "given up":
            assert resume(lab, lab.hosts[0].mount)[0] == 0
            assert os.pread(file.fileno(), 4, 0) == b"data"
            return
        for _ in range(2):
            assert "its lock" in resume(lab, lab.hosts[0].mount)[1][os.getpid()]["problem"]
            with pytest.raises(OSError):
                take(file, fcntl.LOCK_UN)
        with pytest.raises(OSError):
            file.write(b"more")
        subprocess.run(["flock", "-n", lab.hosts[1].mount / "file", "true"], check=True)
