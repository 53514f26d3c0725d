"""What can come between one daemon and the next: other mounts, new names, damage, and no daemon at all."""

import os
import re
import signal
import subprocess
import time

import pytest
from cast import abort_mount, comes_true, create, fence, outcome
from stuck_notice import export_with_a_stuck_notice

from lab_host import RESTART, Host, device_number
from mounted import MiB, run
from processes import ROOT, program, wait_until

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"
TIMED = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]
LOST = ("ENOTCONN", "ECONNABORTED")


def outlives_a_restart(host, guest, seconds=60):
    """With the daemon started again whenever it ends, as by a service manager."""
    def has_answered():
        if not host.is_running():
            host.start(wait=False)
        return guest.has_answered(0.5)

    guest.begin(SAVE)
    return comes_true(has_answered, seconds) and guest.answer() is None


def write_script(path, text):
    path.unlink(missing_ok=True)
    run("install", "/dev/stdin", path, input=f"#!/bin/sh\n{text}\n")
    return path


def damage_first_sector(lab):
    with open(lab.san.directory / "lun/000", "r+b") as lun:
        lun.write(b"Z" * 512)


def test_a_restart_outlasts_a_late_keeper(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    keeper, = host.keepers()
    os.kill(keeper, signal.SIGSTOP)
    try:
        host.kill_daemon(RESTART).start(wait=False)
        time.sleep(8)
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert outlives_a_restart(host, guest), "the guest's write hangs or fails"


def test_a_second_mount_beside_a_restart_does_not_take_the_successors_place(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    second = subprocess.Popen(host.process.args, stderr=subprocess.PIPE, text=True)
    cast.callback(second.kill)
    time.sleep(6)  # it has given up on the keeper, and used to wait for the lock next
    host.kill_daemon(RESTART)
    if not comes_true(lambda: second.poll() is not None, 10):  # it began late, and is the successor
        assert outcome(guest, SAVE, seconds=60) is None
        return
    assert "already mounted" in second.stderr.read() and outlives_a_restart(host, guest)


def test_nor_does_a_mount_on_another_directory(cast):
    lab = cast.lab(hosts=1)
    host, second = lab.hosts[0], Host("h0", lab.url, lab.directory / "second")
    guest = cast.holder(host.mount / "image").do(SAVE)
    second.run_directory = host.run_directory
    lab.hosts.append(second)
    host.kill_daemon()
    assert second.start(wait=False).wait_for_exit(30) == 1 and "waits for its next daemon" in second.log_text()
    assert outlives_a_restart(host, guest)
    host.kill()
    second.start()


def test_a_restart_outlasts_a_new_name_of_the_machine(cast):
    lab = cast.lab(hosts=0)
    host = Host("", lab.url, lab.directory / "h0")
    lab.hosts.append(host)

    def start_as(name):
        host.program = write_script(lab.directory / "atsfs", f"""exec unshare --uts sh -c \\
            'echo {name} > /proc/sys/kernel/hostname && exec "$0" "$@"' {program("atsfs")} "$@" """)
        return host.start().state()["host"]

    assert start_as("old") == "old"
    guest = cast.holder(host.mount / "image").do(SAVE)
    host.kill_daemon(RESTART)
    assert start_as("new") == "old" and outcome(guest, SAVE, seconds=60) is None
    host.stop()
    assert start_as("new") == "new"


def test_a_host_mounts_although_its_last_directory_is_now_another_hosts(cast):
    lab = cast.lab(hosts=1)
    host, other = lab.hosts[0], Host("other", lab.url, lab.directory / "other")
    host.stop()
    other.mount, host.mount = host.mount, host.directory / "elsewhere"
    lab.hosts.append(other)
    other.start()
    host.start(wait=False)
    wait_until(lambda: not host.is_running() or host.is_mounted(), "it to mount or end")
    assert host.is_running(), host.log_tail(1)


def test_a_restart_outlasts_a_damaged_first_sector(cast):
    lab = cast.lab(hosts=1, mount_options=["--no-mending"])
    host, = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    damage_first_sector(lab)
    lab.atsfs("restart", "--check", host.mount)
    for number in (RESTART, signal.SIGKILL):
        assert outlives_a_restart(host.kill_daemon(number), guest)
    host.stop()
    assert host.start(wait=False).wait_for_exit() == 1 and "its copy is intact" in host.log_tail(1)


def test_a_crash_with_timed_fencing_outlasts_a_damaged_first_sector(cast):
    lab = cast.lab(hosts=1, format_options=TIMED, stale_window="10s")
    host, = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    damage_first_sector(lab)
    assert outlives_a_restart(host.kill_daemon(), guest)


def test_no_restart_forgets_a_peers_grow(cast):
    lab = cast.lab(hosts=2, stale_window="60s", mount_options=["--restart-wait", "60s", "--no-mending"])
    host, peer = lab.hosts
    host.kill_daemon()
    lab.san.grow("32G")
    lab.atsfs("grow", peer.mount)
    damage_first_sector(lab)
    host.start(wait=False)
    wait_until(lambda: not host.is_running() or "uses its copy" in host.log_tail(20), "it to end or go on")
    assert not host.is_running() and "its copy is intact" in host.log_tail(1)


def test_a_restart_is_refused_if_the_copy_may_not_stand_in(cast):
    lab = cast.lab(hosts=0, format_options=TIMED, stale_window="1s")
    earlier = lab.directory / "earlier"
    run("qemu-img", "dd", "-f", "raw", "bs=512", "skip=2048", "count=2049", f"if={lab.url}", f"of={earlier}")
    lab.atsfs("format", lab.url, "--force", "--skip-qualify", "--stale-window", "10s", *TIMED)
    host = lab.add_host()
    run("qemu-io", "-f", "raw", "-c", f"write -s {earlier} 1M 512", lab.url)
    damage_first_sector(lab)
    wait_until(lambda: "superblock is damaged" in lab.atsfs("restart", "--check", host.mount, check=False).stderr,
               "the refusal")
    host.kill_daemon()
    assert host.start(wait=False).wait_for_exit() == 1 and "its copy is intact" in host.log_tail(1)


def test_no_restart_believes_a_copy_that_a_grow_has_left_ahead(cast):
    lab = cast.lab(hosts=1, mount_options=["--no-mending"])
    host, = lab.hosts
    lab.san.grow("32G")
    stall = lab.san.fault("stall", op="compare_and_write", sectors="0+1")
    grow = subprocess.Popen([host.program, "grow", host.mount], stderr=subprocess.DEVNULL)
    cast.callback(grow.kill)
    lab.san.wait_until_held()
    grow.kill()
    host.kill_daemon()
    damage_first_sector(lab)
    lab.san.fault("drop", host=host.name)
    lab.san.clear(stall)
    assert host.start(wait=False).wait_for_exit() == 1 and "its copy is intact" in host.log_tail(1)


def test_a_mount_with_neither_daemon_nor_keeper_gives_errors(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (host.mount / "image").write_bytes(b"x" * 8 * MiB)
    reader = cast.holder(host.mount / "image", "os.O_RDONLY").do("copy = os.memfd_create('copy')")
    reader.do("for offset in 0, 7 * MiB: os.sendfile(copy, f, offset, 4096)")
    lab.san.fault("stall", op="read")
    reader.begin("os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED); os.sendfile(copy, f, 0, 4096)")
    time.sleep(2)
    for process in (host.pid, *host.keepers()):
        os.kill(process, signal.SIGKILL)
    assert reader.has_answered(8), "the call hangs"


def test_a_file_export_gives_errors_before_a_killed_keeper_is_replaced(cast):
    host, reader = export_with_a_stuck_notice(cast)
    host.kill()
    assert outcome(reader, "os.pread(f, 1, 0)", seconds=8) in LOST


def test_the_warden_of_a_killed_keeper_leaves_a_live_daemons_mount_alone(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    first, = wait_until(host.wardens, "a warden")
    os.kill(*host.keepers(), signal.SIGKILL)
    wait_until(lambda: host.wardens() and first not in host.wardens(), "the next warden alone", 120)
    guest.do(SAVE).do("os.close(f)")
    host.stop()
    wait_until(lambda: not host.wardens(), "its end", 120)


def test_a_file_export_with_neither_daemon_nor_keeper_gives_errors(cast):
    host, reader = export_with_a_stuck_notice(cast)
    host.kill_daemon()
    wait_until(lambda: not host.keepers(), "the keeper to give up")
    assert outcome(reader, "os.pread(f, 1, 0)", seconds=8) in LOST


def test_a_new_daemon_ends_the_file_exports_of_a_killed_keeper(cast):
    host, reader = export_with_a_stuck_notice(cast)
    os.kill(*wait_until(host.wardens, "a warden"), signal.SIGKILL)
    host.restart()
    assert outcome(reader, "os.pread(f, 1, 0)", seconds=8) in LOST
    assert (host.directory / "file").read_bytes() == b"A" * 100 + b"B"


def test_a_new_daemon_ends_a_mount_that_only_a_stuck_process_holds(cast):
    host, = cast.lab(hosts=1).hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    keeper, = wait_until(host.keepers, "a keeper")
    os.kill(*wait_until(host.wardens, "a warden"), signal.SIGKILL)
    pidfd_getfd, keepers_device = 438, 3
    cast.program("/").do(f"assert libc.syscall({pidfd_getfd}, os.pidfd_open({keeper}), {keepers_device}, 0) > 0")
    host.kill()
    guest.begin(SAVE)
    host.start(wait=False).wait_until_mounted(30)
    assert guest.answer() in LOST


def test_a_mount_that_has_waited_spares_a_silent_one_that_came_meanwhile(cast):
    lab = cast.lab(hosts=0)
    host, late = (Host(name, lab.url, lab.directory / name) for name in ("h0", "late"))
    lab.hosts += [late, host]
    late.mount, trace = host.mount, lab.directory / "trace"
    host.directory.mkdir()
    late.program = write_script(lab.directory / "atsfs", f"""exec strace -o {trace} -P {late.run_directory}/lock \\
        -e trace=openat -e inject=openat:signal=STOP:when=1 {host.program} "$@" """)
    late.start(wait=False)
    wait_until(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), "it to find the directory free")
    guest = cast.holder(host.start().mount / "image").do(SAVE)
    host.pause()
    os.killpg(late.pid, signal.SIGCONT)
    comes_true(lambda: not late.is_running(), 30)
    host.resume()
    assert outcome(guest, SAVE, seconds=60) is None and "already mounted" in late.log_text()


@pytest.mark.alone  # another test's mount would take the device number
def test_a_daemon_that_is_slow_to_stop_leaves_the_next_mount_alone(cast):
    first, second = cast.lab(hosts=1), cast.lab(hosts=0)
    old, new = first.hosts[0], Host("h0", second.url, second.directory / "h0")
    (old.mount / "file").write_text("x")
    stall = first.san.fault("stall", host=old.name)
    abort_mount(old.mount)
    new.mount = old.mount
    second.hosts.append(new)
    new.start()
    first.san.clear(stall)
    old.wait_for_exit()
    assert device_number(new.mount), "the second volume is unmounted"


def test_nor_does_one_that_is_stopped_after_a_lazy_unmount_end_it(cast):
    first, second = cast.lab(hosts=1), cast.lab(hosts=0)
    old, new = first.hosts[0], Host("h0", second.url, second.directory / "h0")
    cast.holder(old.mount / "image")
    run("umount", "--lazy", old.mount)
    new.mount = old.mount
    second.hosts.append(new)
    new.start()
    old.stop()
    assert new.is_mounted()


def test_an_unmount_as_the_keeper_starts_a_daemon_is_not_undone(cast):
    lab = cast.lab(hosts=0)
    host = Host("h0", lab.url, lab.directory / "h0")
    lab.hosts.append(host)
    host.mount.mkdir(parents=True)
    installed, begun, go, code = (lab.directory / name for name in ("atsfs", "begun", "go", "code"))
    run("install", host.program, installed)
    run(installed, "mount", host.url, host.mount, "--host", host.name, "--metrics", "off",
        "--run-directory", host.run_directory, "--background", timeout=60)
    host.pid = host.state()["pid"]
    wait_until(host.keepers, "a keeper")
    write_script(installed, f"""touch {begun}; until [ -e {go} ] || [ ! -e {begun} ]; do sleep 0.1; done
        {host.program} "$@"; echo $? > {code}""")
    host.kill_daemon(RESTART)
    wait_until(begun.exists, "the keeper to start a daemon")
    run("umount", "--no-canonicalize", host.mount)
    go.touch()
    wait_until(code.exists, "that daemon to mount or end")
    assert not device_number(host.mount)


@pytest.mark.parametrize("kind", ["file", "socket"])
def test_an_exports_guest_keeps_the_mount_busy_between_daemons(cast, kind):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    umount = lambda: run("umount", "--no-canonicalize", host.mount, check=False, timeout=60).stderr
    lab.atsfs("export", create(host.mount / "disk"), f"--{kind}", host.directory / "disk")
    guest = cast.program(host.directory, imports="front_end")
    guest.do("f = os.open('disk', os.O_RDWR)" if kind == "file" else "disk = FrontEnd('disk')")
    for _ in range(2):
        guest.do(SAVE if kind == "file" else "assert disk.connect() and disk.writes(b'A')")
        host.kill_daemon(RESTART)
        assert "busy" in umount()
        host.start()
    guest.process.kill()
    wait_until(lambda: umount() == "", "the mount to be free")
    assert host.wait_for_exit() == 0


def test_an_eviction_that_a_restart_overtakes_says_so(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    slot = lab.json("inspect", lab.url, "slot", host.state()["slot"])["records"][0]["sector"]
    stall = lab.san.fault("stall", host=peer.name, op="compare_and_write", sectors=f"{slot}+1", count=1)
    evict = subprocess.Popen([peer.program, "evict", peer.mount, host.name], stderr=subprocess.PIPE, text=True)
    cast.callback(evict.kill)
    lab.san.wait_until_held()
    host.kill_daemon(RESTART).start()
    guest.do(SAVE)
    lab.san.clear(stall)
    assert "evict it again" in evict.communicate(timeout=120)[1]
    lab.atsfs("evict", peer.mount, host.name)
    cast.holder(peer.mount / "image").do(SAVE)


@pytest.mark.parametrize("restarts, slots", [(2, "8"), (1, "2")])
def test_so_does_one_whose_victims_slot_has_been_taken_again(cast, restarts, slots):
    lab = cast.lab(format_options=["--max-hosts", slots])
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    evict, stall = stalled_eviction(cast, lab)
    for _ in range(restarts):
        host.kill_daemon().start()
    guest.do(SAVE)
    lab.san.clear(stall)
    assert "evict it again" in evict.communicate(timeout=120)[1]
    lab.atsfs("evict", peer.mount, host.name)
    cast.holder(peer.mount / "image").do(SAVE)


def stalled_eviction(cast, lab):
    """Of the first host by the second, which has read the slots and written none."""
    host, peer = lab.hosts[:2]
    slot = lab.json("inspect", lab.url, "slot", host.state()["slot"])["records"][0]["sector"]
    stall = lab.san.fault("stall", host=peer.name, op="compare_and_write", sectors=f"{slot}+1", count=1)
    evict = subprocess.Popen([peer.program, "evict", peer.mount, host.name], stderr=subprocess.PIPE, text=True)
    cast.callback(evict.kill)
    lab.san.wait_until_held()
    return evict, stall


def test_but_one_that_another_eviction_and_a_rejoin_overtake_is_done(cast):
    lab = cast.lab(hosts=3)
    host, _, third = lab.hosts
    evict, stall = stalled_eviction(cast, lab)
    lab.atsfs("evict", third.mount, host.name)
    host.wait_for_rejoin(seconds=120)
    lab.san.clear(stall)
    evict.communicate(timeout=120)
    assert evict.returncode == 0


def test_the_unit_waits_for_its_lun_with_a_command_that_0_2_can_run(tmp_path):
    unit = (ROOT / "packaging/atsfs@.service").read_text()
    assert re.findall(r"^ExecStart=(.*)", unit, re.MULTILINE) == ["/usr/bin/atsfs mount --config /etc/atsfs/%i.toml"]
    name, = re.findall(r"^Environment=(\w+)=60s$", unit, re.MULTILINE)
    result = run("env", f"{name}=1s", program("atsfs"), "mount", "/dev/mapper/no-such-map", tmp_path, check=False)
    assert "waiting for the LUN" in result.stderr


@pytest.mark.alone
@pytest.mark.parametrize("size, depth", [(MiB, 2), (4096, 20)])  # the table's memory, and its places
def test_hundreds_of_held_exports_do_not_stop_another(cast, size, depth):
    lab = cast.lab(cache="protected", mount_options=["--workers", "0", "--zero-ahead", "0"])
    host, held = lab.hosts[0], 450 if size == MiB else 600
    for name in [*map(str, range(held)), "idle"]:
        (host.mount / name).write_bytes(b"A" * 4096)
        os.truncate(host.mount / name, 2 * MiB)
        lab.atsfs("export", host.mount / name, "--file", host.directory / name, *["--hold"] * (name != "idle"))
    guests, reader = cast.program(host.directory, imports="floods"), cast.program(host.directory)
    guests.do(f"files = [os.open(str(name), os.O_RDWR | os.O_DIRECT) for name in range({held})]")
    guests.do(f"requests = Requests({depth * held}, {size})\nfor f in files: os.pwrite(f, bytes(4096), 0)")
    fence(lab, host)
    guests.begin(f"for f in files: [requests.submit(WRITE, f, n * {size}) for n in range({depth})]; time.sleep(0.02)")
    guests.has_answered(30)
    answer = outcome(reader, "os.pread(os.open('idle', os.O_RDONLY), 1, 0)")
    assert answer != "no answer", "an idle export cannot be read"
