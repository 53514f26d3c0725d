"""A verdict binds the guest: no new descriptor, overlay or migration gets it round a refusal."""

import contextlib
import errno
import fcntl
import json
import os
import signal
import subprocess

import pytest
from guest import QmpError
from lab_host import RESTART
from machines import MOUNT, VHOST, Disk
from imitation import pass_to_a_target
from mounted import QEMU_WRITES, doomed, fails_with, opened, set_lock
from processes import wait_until
from test_resume import FLUSH, WRITE, evict_and_rejoin, resume

WITHOUT_LOCKS = Disk("drive", options="locking=off")
with_and_without_locks = pytest.mark.parametrize("disk", [MOUNT, WITHOUT_LOCKS], ids=str)


def wake_and_write(fleet, disk, image="disk", **keywords):
    fleet.create_image(disk, image)
    machine = fleet.wake(fleet.lab.hosts[0], disk, image, **keywords)
    machine.run(f"{WRITE.format('old')} && {FLUSH}")
    return machine


def write_elsewhere(image):
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -q -P 0x4e 0 512", image], check=True)


def is_as_written_elsewhere(image):
    with open(image, "rb") as file:
        return file.read(512) == b"N" * 512


def migrate_to_nowhere(machine):
    """As if the target then failed. QEMU opens its images again here, and at `cont`."""
    machine.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    machine.qmp("migrate", {"uri": "exec:cat >/dev/null"})
    return machine.wait_for_migration("completed", "failed")["status"]


def try_to_run_on(machine):
    with contextlib.suppress(QmpError):
        machine.qmp("cont")
        machine.attempt(f"{WRITE.format('stale')} && {FLUSH}")


def lease_of(lab, name):
    shown = lab.atsfs("inspect", lab.hosts[1].mount, "lease", name, "--json").stdout
    return json.loads(shown)["records"][0]["fields"]


def stopped_processes(lab):
    done = lab.atsfs("status", lab.hosts[0].mount, "--json", check=False)
    status = json.loads(done.stdout)
    codes = [warning["code"] for warning in status["warnings"]]
    stopped = set(status["daemon"]["stopped_guests"])
    assert ("guests_stopped" in codes) == (done.returncode == 2) == bool(stopped), status
    return stopped


@with_and_without_locks
@pytest.mark.parametrize("then", ["nothing", "restart", "new mount"])
def test_a_refused_guest_cannot_open_its_image_again(make_fleet, disk, then):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    machine = wake_and_write(fleet, disk)
    evict_and_rejoin(lab)
    write_elsewhere(peer.mount / "disk")
    assert resume(lab, host.mount)[1][machine.process.pid]["state"] == "refused"
    if then == "restart":
        host.kill_daemon(RESTART).start()
    elif then == "new mount":
        host.kill()
        host.start()
    migrate_to_nowhere(machine)
    try_to_run_on(machine)
    assert is_as_written_elsewhere(host.mount / "disk")

    assert stopped_processes(lab) == {machine.process.pid}
    machine.kill()
    wait_until(lambda: not stopped_processes(lab), "the refusal to end with its process")
    assert not list(host.directory.glob("**/guests/*"))
    fleet.wake(host, disk).run(WRITE.format("started again"))


@with_and_without_locks
def test_a_fenced_guest_fails_to_migrate_and_can_still_be_resumed(make_fleet, disk):
    fleet = make_fleet()
    machine = wake_and_write(fleet, disk)
    evict_and_rejoin(fleet.lab)
    assert migrate_to_nowhere(machine) == "failed"
    assert machine.attempt(WRITE.format("failed"))[0] != 0
    assert resume(fleet.lab, machine.host.mount)[0] == 0
    machine.run(f"{WRITE.format('new')} && {FLUSH}")
    assert migrate_to_nowhere(machine) == "completed"
    machine.qmp("cont")
    machine.run(f"{WRITE.format('newer')} && {FLUSH}")


def test_a_source_without_locks_does_not_run_on_over_its_targets_writes(make_fleet):
    fleet = make_fleet()
    source = wake_and_write(fleet, WITHOUT_LOCKS)
    migrate_to_nowhere(source)
    write_elsewhere(fleet.lab.hosts[1].mount / "disk")
    try_to_run_on(source)
    assert is_as_written_elsewhere(source.host.mount / "disk")


def test_an_ended_guest_is_forgotten_before_its_id_can_be_reused(make_fleet):
    """Though nobody asks. Before Linux 6.9 only the id says whether it lives."""
    fleet = make_fleet()
    machine = wake_and_write(fleet, MOUNT)
    evict_and_rejoin(fleet.lab)
    (entries,) = machine.host.directory.glob("**/guests")
    assert os.listdir(entries)
    machine.kill()
    wait_until(lambda: not os.listdir(entries), "the guest to be forgotten", seconds=20)


def test_a_process_that_locks_as_qemu_does_is_bound_and_an_ordinary_one_is_not(make_lab):
    lab = make_lab(hosts=2)
    mount = lab.hosts[0].mount
    with opened(mount / "unplugged") as unplugged:
        set_lock(unplugged, fcntl.F_RDLCK, 100)
        set_lock(unplugged, fcntl.F_RDLCK, QEMU_WRITES)
    with doomed(mount / "disk") as disk, doomed(mount / "log") as log:
        set_lock(disk, fcntl.F_RDLCK, 100)
        set_lock(disk, fcntl.F_RDLCK, QEMU_WRITES)
        os.write(log, b"before")
        evict_and_rejoin(lab)
        with opened(mount / "log") as rotated:
            os.write(rotated, b"after")
        with fails_with(errno.EIO):
            os.open(mount / "disk", os.O_RDONLY)
    lab.hosts[0].kill_daemon(RESTART).start()
    for flags in (os.O_RDONLY, os.O_WRONLY | os.O_TRUNC):
        with fails_with(errno.EIO):
            os.open(mount / "disk", flags)
    for name in ("log", "unplugged"):
        (mount / name).write_bytes(b"again")
    subprocess.run(["cat", mount / "disk"], check=True)


@pytest.mark.parametrize("disk", [MOUNT, VHOST], ids=str)
def test_a_guest_is_not_resumed_under_an_overlay(make_fleet, disk):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    machine = wake_and_write(fleet, disk)
    evict_and_rejoin(lab)
    qcow2 = Disk("drive", "qcow2")
    fleet.create_image(qcow2, "top", backing="disk")
    fleet.wake(peer, qcow2, "top").kill()
    guest = resume(lab, host.mount)[1][machine.process.pid]
    assert guest["state"] == "refused" and guest["taken"], guest
    assert f"{peer.name} has held the file since, perhaps under an overlay" in guest["problem"]


@pytest.mark.parametrize("starts_an_overlay, is_swept", [(False, False), (True, False), (True, True)])
def test_an_overlay_that_takes_no_locks_is_noticed_but_a_look_is_not(make_fleet, starts_an_overlay, is_swept):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    machine = wake_and_write(fleet, WITHOUT_LOCKS)
    beneath, top = peer.mount / "disk", peer.mount / "top"
    if is_swept:  # a name gives the sweep work there, as discarded blocks would
        lab.atsfs("handoff", host.mount / "disk", "--here", "--name-only")
    evict_and_rejoin(lab)
    if is_swept:
        wait_until(lambda: not lease_of(lab, "disk")["writer"]["number"], "the sweep to clear the writer")
    subprocess.run(["qemu-img", "create", "-qu", "-fqcow2", "-Fraw", "-bdisk", top, "1M"], check=True)
    subprocess.run(["qemu-img", "info", "-U", beneath], check=True, capture_output=True)
    if starts_an_overlay:
        subprocess.run(
            ["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio", "-drive",
             f"if=virtio,file={top},file.locking=off,backing.file.locking=off"],
            input=b"quit\n", check=True, capture_output=True)
    guest = resume(lab, host.mount)[1][machine.process.pid]
    assert guest["state"] == ("refused" if starts_an_overlay else "resumed"), guest
    assert not starts_an_overlay or "perhaps under an overlay" in guest["problem"]


@pytest.mark.parametrize("is_swept", [False, True])
@pytest.mark.parametrize("disk", [MOUNT, Disk("drive", "qcow2")], ids=str)
def test_a_waiting_target_or_a_backup_costs_no_resume(make_fleet, disk, is_swept):
    """With locks a migration needs no name, and its target opens the image only to read."""
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    machine = wake_and_write(fleet, disk)
    if is_swept:
        lab.atsfs("handoff", host.mount / "disk", "--here", "--name-only")
    evict_and_rejoin(lab)
    if is_swept:
        wait_until(lambda: not lease_of(lab, "disk")["writer"]["number"], "the sweep to clear the writer")
    with fleet.target(peer, disk) as target:
        assert target.status() == "inmigrate"
    subprocess.run(["qemu-io", "-rU", "-f", disk.format, "-c", "read 0 1M", peer.mount / "disk"], check=True)
    guest = resume(lab, host.mount)[1][machine.process.pid]
    assert guest["state"] == "resumed", guest


@pytest.mark.parametrize("disk", [MOUNT, VHOST], ids=str)
def test_no_overlay_starts_on_the_fenced_host_while_its_guest_waits(make_fleet, disk):
    fleet = make_fleet()
    lab, host = fleet.lab, fleet.lab.hosts[0]
    machine = wake_and_write(fleet, disk)
    evict_and_rejoin(lab)
    top = host.mount / "top"
    subprocess.run(["qemu-img", "create", "-qu", "-fqcow2", "-Fraw", "-bdisk", top, "1M"], check=True)

    def start_overlay():
        return subprocess.run(
            ["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio",
             "-drive", f"if=virtio,file={top}"], input="quit\n", capture_output=True, text=True)

    assert "lock" in start_overlay().stderr
    host.kill_daemon(RESTART).start()
    assert "lock" in start_overlay().stderr
    assert resume(lab, host.mount)[0] == 0
    evict_and_rejoin(lab)
    machine.kill()
    wait_until(lambda: start_overlay().returncode == 0, "the image to be free")


@pytest.mark.parametrize("how", ["unplugged", "lost with the mount"])
def test_an_export_is_not_resumed_without_its_guests_other_disk(make_fleet, how):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    other = fleet.create_image(MOUNT, "other")
    lab.atsfs("handoff", other, "--here", "--unchecked")
    machine = wake_and_write(fleet, VHOST, arguments=["-blockdev", f"file,node-name=other,filename={other}"])
    if how == "unplugged":
        evict_and_rejoin(lab)
        machine.qmp("blockdev-del", {"node-name": "other"})
        wait_until(lambda: host.counters()["open_images"] <= 1, "the kernel to close it")
    else:
        host.kill()
        lab.atsfs("evict", peer.mount, host.name)
        host.start()
    guest = resume(lab, host.mount)[1][machine.process.pid]
    assert guest["state"] == "refused" and guest["problem"].startswith("/other: "), guest
    assert machine.attempt(WRITE.format("half"))[0] != 0


def test_status_and_can_migrate_know_who_waits_for_a_resume(make_fleet, tmp_path):
    fleet = make_fleet(hosts=3)
    lab, (host, peer, third) = fleet.lab, fleet.lab.hosts

    def answers(image):
        questions = [(host, []), (third, ["--from", host.name]), (third, ["--from-any"])]
        return [lab.atsfs("can-migrate", asked.mount / image, *options, check=False).returncode == 0
                for asked, options in questions]

    machines = [wake_and_write(fleet, disk, disk.way) for disk in (MOUNT, VHOST)]
    assert not stopped_processes(lab)
    assert answers("drive") == answers("vhost") == [True] * 3
    lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin()
    assert stopped_processes(lab) == {machine.process.pid for machine in machines}
    assert answers("drive") == answers("vhost") == [False] * 3

    fleet.wake(peer, MOUNT, "drive")
    resume(lab, host.mount)
    assert stopped_processes(lab) == {machines[0].process.pid}
    assert (answers("drive"), answers("vhost")) == ([False, False, True], [True] * 3)
    lab.atsfs("can-migrate", tmp_path, "--from-any")


def test_only_a_guest_whose_disk_was_taken_is_ended_and_only_if_asked(make_fleet):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    kinds = {"mounted": MOUNT, "exported": VHOST, "unlocked": WITHOUT_LOCKS, "neighbour": MOUNT,
             "source": MOUNT, "unlocked source": WITHOUT_LOCKS}
    machines = {image: wake_and_write(fleet, disk, image) for image, disk in kinds.items()}
    for image in ("source", "unlocked source"):
        migrate_to_nowhere(machines[image])
    with doomed(host.mount / "ordinary") as ordinary:
        os.write(ordinary, bytes(512))
        evict_and_rejoin(lab)
        for image in (kinds.keys() | {"ordinary"}) - {"neighbour"}:
            write_elsewhere(peer.mount / image)
        resume(lab, host.mount / "mounted")
        assert machines["mounted"].status() == "running"
        guests = resume(lab, host.mount, "--end-taken")[1]
    assert guests[os.getpid()]["state"] == "refused"
    assert [guests[machine.process.pid]["state"] for machine in machines.values()] == (
        ["ended"] * 3 + ["resumed", "refused", "refused"])
    for machine in machines.values():
        if guests[machine.process.pid]["state"] == "ended":
            assert machine.process.wait() == -signal.SIGKILL
        else:
            machine.status()


@pytest.mark.parametrize("way", ["blockdev", "drive"])
def test_a_source_that_its_successor_made_let_go_is_never_ended_and_never_writes(make_fleet, way):
    fleet = make_fleet()
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    source = wake_and_write(fleet, Disk(way, options="locking=off"))
    lab.atsfs("handoff", peer.mount / "disk", "--here", "--from", host.name)
    with opened(peer.mount / "disk") as target:
        os.write(pass_to_a_target(target), b"N" * 512)
    host.kill_daemon(RESTART).start()
    migrate_to_nowhere(source)
    try_to_run_on(source)
    assert is_as_written_elsewhere(host.mount / "disk")
    evict_and_rejoin(lab)
    write_elsewhere(peer.mount / "disk")
    assert resume(lab, host.mount, "--end-taken")[1][source.process.pid]["state"] == "refused"
    try_to_run_on(source)  # its last `cont` failed, so it is still at its switchover
    assert is_as_written_elsewhere(host.mount / "disk")
    source.status()
