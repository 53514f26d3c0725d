"""Each state of a guest, against what a peer may do to the files that it depends on."""

import errno
import os

import pytest
from bare_qemu import blockdev, drive, vhost
from cast import create, fence, vouch
from lab_host import RESTART
from test_quick_migrations import LATE_ACTIVATION
from test_stale_guests import writing
from test_tickets import save, settled

from mounted import MiB, opened, run
from processes import ROOT, wait_until
from qemu_io import QemuIo

ARRIVAL_BYTE = 2**63 + 3 + 2**32 - 1
either_locking = pytest.mark.parametrize("locking", ["on", "off"])


def is_refused(action, *arguments):
    try:
        action(*arguments)
    except OSError as error:
        return error.errno == errno.EBUSY
    return False


def write_to(path):
    with opened(path, os.O_RDWR) as file:
        os.pwrite(file, bytes(512), 0)


def assert_is_kept(path):
    other = path.with_name("other")
    other.write_bytes(b"")
    assert is_refused(os.unlink, path) and is_refused(os.rename, other, path)


def arrivals(lab, name):
    fields = lab.json("inspect", lab.url, "locks", f"/{name}")["records"][0].get("fields", {})
    return fields["hosts"] if str(ARRIVAL_BYTE) in str(fields) else []


def overlay_on(base, top):
    run("qemu-img", "create", "-u", "-f", "qcow2", "-b", base.name, "-F", "raw", top, "1G", timeout=120)
    return top


def overlay(top, locking):
    option, value, *device = drive(top, "qcow2", locking)
    return [option, f"{value},backing.file.locking={locking}", *device]


def restored(cast, lab, image, disk, is_paused=False):
    guest = writing(cast.qemu(disk))
    saved = save(guest, lab.directory / "saved")
    ticket = lab.atsfs("ticket", image).stdout.strip()
    guest.quit()
    lab.wait_for_release(image.name)
    vouch(lab, image, "--ticket", ticket)
    guest = cast.target(disk, *["-S"] * is_paused)
    assert not guest.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    assert not guest.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    return settled(guest)


@either_locking
def test_a_paused_arrival_keeps_its_disk_and_its_base_until_it_ends(cast, locking):
    lab = cast.lab()
    home, peer = lab.hosts
    top = overlay_on(create(home.mount / "base"), home.mount / "top")
    guest = restored(cast, lab, top, overlay(top, locking), is_paused=True)
    for name in ("top", "base"):
        wait_until(lambda name=name: arrivals(lab, name), "its hold", 120)
        assert_is_kept(peer.mount / name)
    assert is_refused(os.unlink, home.mount / "base")
    assert not guest.qmp("cont") and guest.reads("A", MiB) and guest.writes("B", MiB)
    guest.kill()
    for name in ("top", "base"):
        wait_until(lambda name=name: not is_refused(os.unlink, peer.mount / name), "its end", 120)
        assert not (peer.mount / name).exists()


def test_so_it_does_through_a_restart_and_after_a_rejoin_but_not_once_its_host_is_dead(cast):
    lab = cast.lab(stale_window="60s")
    home, peer = lab.hosts
    image = create(home.mount / "disk")
    restored(cast, lab, image, blockdev(image, locking="off"), is_paused=True)
    for mishap in (lambda: home.kill_daemon().start(), lambda: fence(lab, home)):
        before = wait_until(lambda: arrivals(lab, "disk"), "its hold", 120)
        mishap()
        assert is_refused(os.unlink, peer.mount / "disk")
        wait_until(lambda before=before: arrivals(lab, "disk") not in ([], before), "its new hold", 120)
    home.kill()
    lab.atsfs("evict", peer.mount, home.name)
    (peer.mount / "disk").unlink()


def test_so_does_a_target_on_a_socket(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    lab.atsfs("export", create(home.mount / "disk"), "--socket", socket := home.directory / "socket")
    target = cast.target(vhost(socket), "-S")
    wait_until(lambda: arrivals(lab, "disk"), "its hold", 120)
    assert_is_kept(peer.mount / "disk")
    target.kill()
    wait_until(lambda: not arrivals(lab, "disk"), "its end", 120)
    (peer.mount / "disk").unlink()


@pytest.mark.parametrize("way, format", [(blockdev, "raw"), (drive, "raw"), (drive, "qcow2")])
def test_a_restored_guest_without_locks_holds_its_disk_before_it_writes(cast, way, format):
    lab = cast.lab()
    home, peer = lab.hosts
    image = create(home.mount / "disk", format)
    guest = restored(cast, lab, image, way(image, format, "off"))
    assert is_refused(write_to, peer.mount / "disk")
    vouch(lab, peer.mount / "disk", "--from", home.name)
    target = cast.target(way(peer.mount / "disk", format, "off"))
    assert guest.migrates_to(target) and settled(target).reads("A", MiB) and target.writes("B", MiB)


def test_so_does_one_that_has_moved_within_its_host(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    disk = blockdev(create(home.mount / "disk"), locking="off")
    source = writing(cast.qemu(disk))
    vouch(lab, home.mount / "disk", "--from", home.name)
    target = cast.target(disk)
    assert source.migrates_to(target) and settled(target).status() == "running"
    lab.atsfs("handoff", home.mount / "disk", "--cancel")
    source.quit()
    wait_until(lambda: not arrivals(lab, "disk") and lab.atsfs(
        "can-migrate", peer.mount / "disk", "--from", home.name, check=False).returncode == 0, "its hold", 60)
    assert is_refused(write_to, peer.mount / "disk") and target.writes("B", MiB)


def test_a_restored_overlay_without_locks_keeps_writers_off_its_base_before_it_writes(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    top = overlay_on(create(home.mount / "base"), home.mount / "top")
    guest = restored(cast, lab, top, overlay(top, "off"))
    assert is_refused(write_to, peer.mount / "base") and guest.writes("B", MiB)


@pytest.mark.parametrize("host", [0, 1], ids=["same host", "peer"])
@pytest.mark.parametrize("first", ["top", "base", "a locked CD"])
def test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk(cast, host, first):
    lab = cast.lab()
    writer = writing(cast.qemu(blockdev(create(lab.hosts[0].mount / "base"))))
    base = lab.hosts[host].mount / "base"
    top = overlay_on(base, base.with_name("top"))
    disk = overlay(top, "off") if first != "base" else [
        "-blockdev", f"node-name=base,driver=file,filename={base},locking=off,read-only=on",
        *blockdev(top, "qcow2", "off", ",backing=base")]
    if first == "a locked CD":
        disk = ["-drive", f"file={create(base.with_name('cd'))},format=raw,media=cdrom", *disk]
    assert cast.qemu(disk).status() == "ended"
    writing(writer, "B").quit()
    lab.wait_for_release("base")
    assert cast.qemu(disk).reads("B", MiB)


@pytest.mark.parametrize("ending", ["return", "forget"])
def test_a_snapshot_is_kept_for_a_guest_whose_host_is_fenced(cast, ending):
    lab = cast.lab()
    home, peer = lab.hosts
    (home.mount / "base").write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", home.mount / "base@gold")
    guest = cast.qemu(overlay(overlay_on(home.mount / "base@gold", home.mount / "top"), "on"))

    def delete(host=peer):
        return lab.atsfs("snapshot", "delete", host.mount / "base@gold", check=False)

    lab.san.fault("cut-off", home.name)
    lab.atsfs("evict", peer.mount, home.name)
    run("flock", peer.mount / "base", "true")  # which rewrites the record
    assert "is in use" in delete().stderr
    if ending == "forget":
        lab.atsfs("host", "forget", peer.mount, home.name)
    else:
        lab.san.clear()
        home.wait_for_rejoin(seconds=120)
        assert "is in use" in delete(home).stderr and "is in use" in delete().stderr
        lab.atsfs("resume", home.mount)
        assert guest.reads("b", 0)
        guest.kill()
    wait_until(lambda: delete().returncode == 0, "the deletion", 120)
    lab.san.clear()


@pytest.mark.parametrize("ending", ["quits", "closes it"])
def test_a_snapshot_is_kept_for_a_guest_whose_opening_an_older_daemon_did_not_save(cast, ending):
    def delete(name="gold"):
        return lab.atsfs("snapshot", "delete", peer.mount / f"base@{name}", check=False)

    lab = cast.lab(bin_directory=ROOT / "build-hooks/bin")
    home, peer = lab.hosts
    home.environment = {"ATSFS_REMOVE_GUARD": "snapshots_opening_has_a_handle"}
    home.kill_daemon(RESTART).start()
    (home.mount / "base").write_bytes(b"b" * MiB)
    for name in ("gold", "idle"):
        lab.atsfs("snapshot", "create", home.mount / f"base@{name}")
    (home.mount / "base@idle").read_bytes()
    guest = cast.qemu([], "-blockdev", f"driver=file,node-name=gold,filename={home.mount}/base@gold,read-only=on")
    assert guest.status() == "running"
    home.environment = {}
    home.kill_daemon(RESTART).start()
    wait_until(lambda: "keeping a snapshot" in home.log_text(), "the guest to be found", 120)
    assert "is in use" in delete().stderr and delete("idle").returncode == 0
    home.kill_daemon(RESTART).start()
    assert "is in use" in delete().stderr
    if ending == "quits":
        guest.quit()
    else:
        assert not guest.qmp("blockdev-del", **{"node-name": "gold"})
    wait_until(lambda: delete().returncode == 0, "the deletion", 120)


@pytest.mark.parametrize("daemon", ["sees it", "is blind"])
def test_it_is_kept_for_any_process_that_has_had_it_open_since_that_daemon(cast, daemon):
    """It is no QEMU. Without its guard, a daemon takes itself for one in a PID namespace."""
    def delete(name):
        return lab.atsfs("snapshot", "delete", peer.mount / f"base@{name}", check=False)

    lab = cast.lab(bin_directory=ROOT / "build-hooks/bin")
    home, peer = lab.hosts
    home.environment = {"ATSFS_REMOVE_GUARD": "snapshots_opening_has_a_handle"}
    home.kill_daemon(RESTART).start()
    (home.mount / "base").write_bytes(b"b" * MiB)
    for name in ("gold", "later"):
        lab.atsfs("snapshot", "create", peer.mount / f"base@{name}")
    reader = cast.holder(home.mount / "base@gold", "os.O_RDONLY")
    home.environment = {"ATSFS_REMOVE_GUARD": "daemon_sees_every_process"} if daemon == "is blind" else {}
    home.kill_daemon(RESTART).start()
    wait_until(lambda: "keeping a snapshot" in home.log_text(), "its hold", 120)
    (home.mount / "base@later").read_bytes()
    home.kill_daemon(RESTART).start()
    assert "is in use" in delete("gold").stderr and delete("later").returncode == 0
    reader.do("os.close(f)")
    if daemon == "is blind":
        assert "is in use" in delete("gold").stderr
        (home.mount / "base").rename(home.mount / "moved")  # so that the kernel forgets that name
        assert not (home.mount / "base@gold").exists()
        (home.mount / "moved").rename(home.mount / "base")
    wait_until(lambda: delete("gold").returncode == 0, "the deletion", 120)


def test_a_snapshot_is_kept_beneath_a_tools_overlay(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    (home.mount / "base").write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", home.mount / "base@gold")
    tool = QemuIo(overlay_on(home.mount / "base@gold", home.mount / "top"), "qcow2", "on")
    cast.callback(tool.process.wait)
    cast.callback(tool.process.kill)
    assert "wrote" in tool.ask("write 0 4k")
    assert "is in use" in lab.atsfs("snapshot", "delete", peer.mount / "base@gold", check=False).stderr


def test_a_guest_that_has_migrated_and_runs_does_not_keep_a_rewritable_medium(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    create(home.mount / "disk")
    os.setxattr(create(home.mount / "seed", size=MiB), "user.atsfs.rewritable", b"1")

    def disks(host):
        return [*blockdev(host.mount / "disk", locking="off"),
                "-blockdev", f"node-name=seed,driver=file,filename={host.mount}/seed,locking=off,read-only=on"]

    source = writing(cast.qemu(disks(home)))
    vouch(lab, peer.mount / "disk", "--from", home.name)
    target = cast.target(disks(peer))
    assert source.migrates_to(target)
    writing(settled(target), "B")
    source.quit()
    wait_until(lambda: not arrivals(lab, "seed"), "the end of its mark", 60)
    os.rename(create(peer.mount / "new", size=MiB), peer.mount / "seed")
