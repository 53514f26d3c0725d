"""What guests and their operators do to a disk, besides moving it."""

import errno
import os
import signal
import subprocess
import time

import pytest
from history.clients import relay
from lab_host import RESTART
from machines import BOTH_PATHS, FILE, VHOST, Disk
from mounted import succeeds
from processes import wait_until

MIB = 2**20
QCOW2 = Disk("blockdev", "qcow2")
both_paths = pytest.mark.parametrize("disk", BOTH_PATHS, ids=str)


def allocated_mib(path):
    return os.stat(path).st_blocks * 512 // MIB


def qemu_img(*arguments):
    subprocess.run(["qemu-img", *arguments], check=True)


def test_overlays_on_many_hosts_share_a_backing_image_that_nobody_can_write(make_fleet):
    fleet = make_fleet(hosts=4)
    *users, other = fleet.lab.hosts
    with open(fleet.create_image(Disk("drive"), "base"), "r+b") as base:
        os.pwrite(base.fileno(), b"golden", 100 * 1024)  # where the load does not go
    machines = []
    for host in users:
        fleet.create_image(QCOW2, host.name, backing="base")
        machines.append(fleet.wake(host, QCOW2, host.name).start_load())

    with open(other.mount / "base", "r+b", buffering=0) as base, pytest.raises(OSError):
        base.write(b"tin")
    for host in (users[0], other):
        writer = ["qemu-io", "-f", "raw", "-c", "write 0 512", host.mount / "base"]
        assert "lock" in subprocess.run(writer, capture_output=True, text=True).stderr

    moved = fleet.target(other, QCOW2, users[0].name)
    machines[0].migrate_to(moved)
    for machine in (moved, *machines[1:]):
        machine.wait_for_progress().finish_load()
        assert machine.run("dd if=/dev/vda bs=1k skip=100 count=1 2>&- | head -c 6") == "golden"


def test_backing_image_cannot_be_written_from_a_host_that_reads_it(make_fleet):
    fleet = make_fleet(hosts=1)
    base = fleet.create_image(Disk("drive"), "base")
    fleet.create_image(QCOW2, backing="base")
    fleet.wake(fleet.lab.hosts[0], QCOW2)
    with open(base, "r+b", buffering=0) as file, pytest.raises(OSError):
        file.write(b"tin")


def run_job_to_its_pivot(machine, command, arguments):
    machine.qmp(command, {"job-id": "job", **arguments})
    machine.wait_for_event("BLOCK_JOB_READY")
    machine.qmp("job-complete", {"id": "job"})
    assert "error" not in machine.wait_for_event("BLOCK_JOB_COMPLETED")["data"]
    machine.wait_for_progress()


@pytest.mark.parametrize("disk", [Disk("drive"), Disk("drive", "qcow2")], ids=str)
def test_snapshot_commit_and_mirror_under_load(make_fleet, disk):
    fleet = make_fleet()
    here, there = fleet.lab.hosts
    fleet.create_image(disk)
    machine = fleet.wake(here, disk).start_load()

    before_snapshot = machine.synced()
    machine.qmp("blockdev-snapshot-sync",
                {"device": "top", "snapshot-file": str(here.mount / "overlay"), "format": "qcow2"})
    machine.wait_for_progress()
    # Another host can back up what is now a backing image.
    qemu_img("convert", "-f", disk.format, there.mount / "disk", there.mount / "backup")

    run_job_to_its_pivot(machine, "block-commit", {"device": "top"})
    run_job_to_its_pivot(machine, "drive-mirror", {
        "device": "top", "target": str(here.mount / "copy"), "format": disk.format, "sync": "full"})
    for left_behind in ("overlay", "disk"):
        (there.mount / left_behind).unlink()
    machine.finish_load()
    machine.kill()
    fleet.wake(there, disk, "copy").verify(machine.synced())
    fleet.wake(there, Disk("drive"), "backup").verify(before_snapshot)
    fleet.lab.check()


@pytest.mark.parametrize("disk", [*BOTH_PATHS, QCOW2, FILE], ids=str)
def test_discard_gives_space_back_and_reads_as_zeros(make_fleet, disk):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(disk)
    machine = fleet.wake(fleet.lab.hosts[0], disk)
    machine.run("tr '\\0' x </dev/zero | head -c 1048576 >/tmp/x; for n in $(seq 0 31); do "
                "dd if=/tmp/x of=/dev/vda bs=1M seek=$n oflag=direct; done; sync /dev/vda")
    full, free = allocated_mib(image), os.statvfs(image).f_bfree
    assert full >= 32
    machine.run("blkdiscard /dev/vda && sync /dev/vda")
    wait_until(lambda: allocated_mib(image) <= full - 30, "the image to shrink")
    wait_until(lambda: (os.statvfs(image).f_bfree - free) * os.statvfs(image).f_frsize >= 30 * MIB,
               "the volume to have the space")
    machine.run("cmp -n 33554432 /dev/vda /dev/zero")


def test_a_discard_of_many_of_an_exports_largest_requests(make_fleet):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(VHOST, size="64G")
    machine = fleet.boot(fleet.lab.hosts[0], VHOST)
    machine.run("for n in 0 4094 4095 4096 65535; do "
                "dd if=/dev/urandom of=/dev/vda bs=4k count=1 seek=$((n * 256)) oflag=direct; done")
    assert allocated_mib(image) == 5
    machine.run("blkdiscard /dev/vda")
    assert allocated_mib(image) == 0


@both_paths
def test_guest_waits_on_a_full_volume_and_goes_on_when_there_is_room(make_fleet, disk):
    fleet = make_fleet(hosts=1, size="4G")
    host = fleet.lab.hosts[0]
    fleet.create_image(disk)
    machine = fleet.wake(host, disk)
    with open(host.mount / "ballast", "wb") as ballast:
        room = os.statvfs(host.mount)
        os.posix_fallocate(ballast.fileno(), 0, room.f_bavail * room.f_frsize - 128 * MIB)
    machine.send("numbered-blocks run /dev/vda &")
    if disk.way == "vhost":
        wait_until(lambda: "the guest is waiting" in host.log_tail(), "the volume to fill")
    else:
        assert machine.wait_for_event("BLOCK_IO_ERROR")["data"]["nospace"]
        wait_until(lambda: machine.status() == "io-error", "QEMU to pause the guest")
    (host.mount / "ballast").unlink()
    machine.qmp("cont")
    machine.wait_for_progress().finish_load()
    fleet.lab.check()


@pytest.mark.parametrize("stop", ["pause", "migration", "paused migration"])
def test_a_write_that_waits_for_space_outlasts_a_stop_of_its_guest(make_fleet, stop):
    fleet = make_fleet(size="4G")
    host, peer = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST)
    with open(host.mount / "ballast", "wb") as ballast:
        size = 0
        for step in 1024 * MIB, 64 * MIB, 8 * MIB, MIB:
            while succeeds(lambda: os.posix_fallocate(ballast.fileno(), size, step), [errno.ENOSPC]):
                size += step
    machine.send("yes A | dd of=/dev/vda bs=4096 count=1 seek=5000 iflag=fullblock conv=fsync &")
    wait_until(lambda: "the guest is waiting" in host.log_text(), "the write to wait")
    if "pause" in stop:
        machine.qmp("stop")
    if "migration" in stop:
        source, machine = machine, fleet.target(peer, VHOST)
        source.migrate_to(machine)
        if "pause" in stop:
            source.process.kill()
    (host.mount / "ballast").unlink()
    machine.qmp("cont")
    machine.run("wait $!")
    with open(machine.host.mount / image.name, "rb") as file:
        assert os.pread(file.fileno(), 4, 5000 * 4096) == b"A\nA\n"


@pytest.mark.parametrize("fault", ["no-space", "medium-error"])
def test_an_export_outlasts_an_array_that_refuses_its_claim_for_a_moment(make_fleet, fault):
    fleet = make_fleet(hosts=1)
    host, san = fleet.lab.hosts[0], fleet.lab.san
    fleet.create_image(VHOST)
    machine = fleet.launch(host, VHOST, arguments=["-S"])
    lease = fleet.lab.json("inspect", None, "lease", "/disk")["records"][0]
    refusal = san.fault(fault, op="compare_and_write", sectors=lease["sector"])
    machine.qmp("cont")
    wait_until(lambda: san.counters()[host.name]["compare_and_write"]["failed"] > 0, "a claim")
    wait_until(lambda: machine.export()["state"] != "connected"
               or san.counters()[host.name]["compare_and_write"]["failed"] > 10, "more of them")
    san.clear(refusal)
    wait_until(lambda: machine.export()["state"] != "connected", "the claim to end")
    assert machine.export()["state"] == "serving"


def test_a_migration_outlasts_an_array_that_is_full_at_its_switchover(make_fleet):
    fleet = make_fleet()
    (host, peer), san = fleet.lab.hosts, fleet.lab.san
    fleet.create_image(VHOST)
    source = fleet.wake(host, VHOST)
    source.run("echo kept | dd of=/dev/vda bs=512 conv=sync oflag=direct")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    target = fleet.target(peer, VHOST)
    lease = fleet.lab.json("inspect", None, "lease", "/disk")["records"][0]
    refusal = san.fault("no-space", host=host.name, op="compare_and_write", sectors=lease["sector"])
    source.begin_migration(target)
    wait_until(lambda: source.export()["state"] == "dead"
               or san.counters()[host.name]["compare_and_write"]["failed"] > 10, "its releases")
    san.clear(refusal)
    target.wait_for_migration("completed")
    target.run("dd if=/dev/vda count=1 iflag=direct | grep -q kept")
    assert source.export()["state"] == "released"


@pytest.mark.parametrize("disk", [*BOTH_PATHS, FILE], ids=str)
def test_resize_reaches_the_running_guest(make_fleet, disk):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(disk)
    machine = fleet.boot(fleet.lab.hosts[0], disk)
    if disk.way == "vhost":
        os.truncate(image, 2048 * MIB)
    else:
        machine.qmp("block_resize", {"device": "top", "size": 2048 * MIB})
    wait_until(lambda: machine.run("cat /sys/block/vda/size") == str(2048 * MIB // 512), "the size")
    machine.run("echo far | dd of=/dev/vda bs=1M seek=2047 conv=fsync")
    with open(image, "rb") as file:
        assert os.pread(file.fileno(), 3, 2047 * MIB) == b"far"


def wait_for_size(machine, size):
    wait_until(lambda: machine.run("cat /sys/block/vda/size") == str(size // 512), "the size", 8)


def test_a_guest_is_told_of_a_resize_that_came_while_it_was_paused(make_fleet):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(VHOST)
    machine = fleet.wake(fleet.lab.hosts[0], VHOST)
    machine.qmp("stop")
    os.truncate(image, 1024 * MIB)
    time.sleep(1)  # for the export to notice
    machine.qmp("cont")
    wait_for_size(machine, 1024 * MIB)
    os.truncate(image, 2048 * MIB)
    wait_for_size(machine, 2048 * MIB)


def test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected(make_fleet):
    fleet = make_fleet(hosts=1)
    image = fleet.create_image(VHOST)
    machine = fleet.wake(fleet.lab.hosts[0], VHOST)
    machine.host.stop()
    machine.host.start()
    machine.run("echo A | dd of=/dev/vda conv=fsync")
    os.truncate(image, 1024 * MIB)
    wait_for_size(machine, 1024 * MIB)


def test_export_uses_a_queue_for_each_processor(make_fleet):
    fleet = make_fleet(hosts=1)
    fleet.create_image(VHOST)
    # With a thread for each processor, some boots fail: see journal/bugs/emulated-host-does-not-boot.md.
    machine = fleet.boot(fleet.lab.hosts[0], VHOST, arguments=["-smp", "2", "-accel", "tcg,thread=single"])
    machine.run("for n in 1 2; do taskset $n dd if=/dev/vda of=/dev/null count=50 iflag=direct; done")
    interrupts = machine.run("awk '/virtio0-req/ {print $2 + $3}' /proc/interrupts").split()
    assert len(interrupts) == 2 and min(map(int, interrupts)) > 0
    assert machine.run("cat /sys/block/vda/serial")


def test_a_socket_keeps_its_given_serial_number_through_a_restart(make_fleet):
    fleet, serial = make_fleet(hosts=1), "web disk, 20 letters"
    fleet.create_image(VHOST)
    machine = fleet.wake(fleet.lab.hosts[0], VHOST, export_options=["--serial", serial])
    assert machine.run("cat /sys/block/vda/serial").strip() == serial
    machine.host.kill_daemon(RESTART).start()
    assert machine.run("cat /sys/block/vda/serial").strip() == serial
    refused = fleet.lab.atsfs("export", machine.host.mount / "disk", "--socket", machine.socket, "--serial",
                              serial + "!", check=False)
    assert "at most 20 characters" in refused.stderr


def test_write_through_guest_loses_nothing_without_a_flush_even_after_migrating(make_fleet):
    fleet = make_fleet()
    first, second = fleet.lab.hosts
    fleet.create_image(VHOST)
    source = fleet.wake(first, VHOST)
    target = fleet.target(second, VHOST)
    assert source.run("cat /sys/block/vda/cache_type") == "write back"
    source.run("echo 'write through' >/sys/block/vda/cache_type")
    source.migrate_to(target)
    target.run("echo precious | dd of=/dev/vda bs=4k conv=sync oflag=direct")
    second.kill()
    fleet.lab.san.fault("power-cut", lose="everything")
    target.kill()
    with open(second.start().mount / "disk", "rb") as image:
        assert image.read(8) == b"precious"


def test_write_through_outlives_a_restart_in_which_the_array_fails_reads(make_fleet):
    fleet = make_fleet(hosts=1)
    host, san = fleet.lab.hosts[0], fleet.lab.san
    fleet.create_image(VHOST)
    machine = fleet.wake(host, VHOST)
    machine.run("echo earlier | dd of=/dev/vda bs=4k conv=sync oflag=direct")
    machine.run("echo 'write through' >/sys/block/vda/cache_type")
    notes = fleet.lab.json("inspect", host.mount, "xattrs", "/disk")["records"]
    machine.process.send_signal(signal.SIGSTOP)  # so that it reconnects into the fault
    host.restart()
    fault = san.fault("medium-error", host=host.name, op="read",
                      sectors=f"{notes[0]['sector']}+{len(notes)}")
    machine.process.send_signal(signal.SIGCONT)
    machine.run("echo precious | dd of=/dev/vda bs=4k conv=sync oflag=direct")
    host.kill()
    san.clear(fault)
    san.fault("power-cut", lose="everything")
    machine.kill()
    with open(host.start().mount / "disk", "rb") as image:
        assert image.read(8) == b"precious"


def test_write_through_guest_loses_nothing_beside_a_copy_of_its_disk(make_fleet, tmp_path):
    fleet = make_fleet()
    (host, peer), saved = fleet.lab.hosts, tmp_path / "saved"
    for image in ("disk", "copy"):
        fleet.create_image(VHOST, image)
    first = fleet.wake(host, VHOST)
    first.run("echo 'write through' >/sys/block/vda/cache_type")
    first.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    first.qmp("migrate", {"uri": f"exec:cat >{saved}; touch {saved}.whole"})
    first.wait_for_migration("completed")
    wait_until(saved.with_suffix(".whole").exists, "the guest to be saved")
    first.kill()
    restored = fleet.launch(host, VHOST, "copy", ["-incoming", f"exec:cat {saved}"], export_options=["--unchecked"])
    restored.wait_for_migration("completed")
    assert restored.run("cat /sys/block/vda/queue/write_cache") == "write through"
    restored.run("echo earlier | dd of=/dev/vda bs=4k conv=sync,fsync")
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    restored.run("echo precious | dd of=/dev/vda bs=4k conv=sync,fsync")
    host.kill()
    fleet.lab.san.fault("power-cut", lose="everything")
    restored.kill()
    fleet.lab.atsfs("evict", peer.mount, host.name)
    with open(peer.mount / "copy", "rb") as image:
        assert image.read(8) == b"precious"


def test_a_waiting_guest_cannot_switch_the_holders_cache_on(make_fleet):
    fleet = make_fleet()
    image = fleet.create_image(VHOST)
    fleet.wake(fleet.lab.hosts[0], VHOST).run("echo 'write through' >/sys/block/vda/cache_type")
    second = fleet.wake(fleet.lab.hosts[1], VHOST, export_options=["--wait", "2m"])
    second.run("echo 'write back' >/sys/block/vda/cache_type")
    assert "user.atsfs.write_through" in os.listxattr(image)


def test_read_only_exports_share_an_image_and_keep_writers_off(make_fleet):
    fleet = make_fleet(hosts=3)
    fleet.create_image(VHOST)
    for host in fleet.lab.hosts[:2]:
        reader = fleet.boot(host, VHOST, export_options=["--read-only"])
        assert reader.run("cat /sys/block/vda/ro") == "1"
        reader.run("cmp -n 4096 /dev/vda /dev/zero")
    with pytest.raises(OSError):
        os.truncate(fleet.lab.hosts[2].mount / "disk", 0)


@pytest.mark.parametrize("next_daemon", ["on_its_host", "on_another_host"])
def test_a_guest_that_saw_no_cache_is_flushed_though_its_note_has_gone(make_lab, next_daemon):
    """While it waits, the holder can remove the note by switching its own cache on."""
    lab = make_lab(hosts=1, size="8G", cache="protected")
    (host,) = lab.hosts
    image, socket = host.mount / "disk", lab.directory / "disk.socket"
    image.write_bytes(bytes(512))
    lab.atsfs("export", image, "--socket", socket, "--unchecked")
    guest = relay.Relay(str(socket), 60, incoming=True, sealed=True)

    def flushes():
        return lab.san.counters()[host.name]["flush"]["commands"]

    try:
        guest.perform(relay.GREET)
        os.removexattr(image, "user.atsfs.write_through")
        guest.perform(relay.RUN_GUEST)
        assert guest.perform(relay.PROBE, 0, 1) == b"\0"
        guest.perform(relay.WRITE, 0, 512, bytes(512))
        lab.san.fault("reconfigure", cache="volatile")
        if next_daemon == "on_another_host":
            guest.perform(relay.SWITCH_OVER, 0, relay.MIGRATED_BYTES)
            assert "user.atsfs.write_through" in os.listxattr(image)
            return
        host.kill_daemon().start()
        guest.perform(relay.WRITE, 0, 512, bytes(512))
        before = flushes()
        for _ in range(50):
            guest.perform(relay.WRITE, 0, 512, bytes(512))
        assert flushes() - before >= 50
    finally:
        guest.end()


def test_an_export_shows_physical_sectors_of_4_kib(make_fleet):
    fleet = make_fleet(hosts=1)
    fleet.create_image(VHOST)
    sizes = fleet.wake(fleet.lab.hosts[0], VHOST).run(
        "cd /sys/block/vda/queue && cat logical_block_size physical_block_size minimum_io_size")
    assert sizes.split() == ["512", "4096", "4096"]
