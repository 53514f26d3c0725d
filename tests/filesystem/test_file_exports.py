"""`atsfs export --file`: one image, with a FUSE connection of its own. Guests on it are tested
beside the others, in tests/guests."""

import errno
import fcntl
import json
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from floods import READ, WRITE, Caller, flood
from program import Program

from lab_host import RESTART, exported_files
from mounted import NOBODY, KiB, MiB, as_nobody, fails_with, opened, pattern, run, set_lock
from processes import ROOT, program, wait_until
from kernel_host import KernelHost

LOST = ("ENOTCONN", "ECONNABORTED")
OPEN = "f = os.open('disk.file', os.O_RDWR)"
QEMU = f"{OPEN}; set_lock(f, fcntl.F_RDLCK, 101)"
EAGER = ["--workers=3", "--eager-workers"]


@pytest.fixture
def new_lab(make_lab, monkeypatch):
    def make(hosts=1, without_guard=None, **options):
        if without_guard:
            monkeypatch.setenv("ATSFS_REMOVE_GUARD", without_guard)
            options["bin_directory"] = ROOT / "build-hooks/bin"
        return make_lab(hosts=hosts, size="16G", latency="200us", **options)

    return make


@pytest.fixture
def start_program():
    started = []
    yield lambda host: started.append(Program(host.directory)) or started[-1].do("pass")
    for each in started:
        each.process.kill()


def export(lab, host, *options, name="disk", size=64 * MiB):
    image, file = host.mount / name, host.directory / f"{name}.file"
    if not image.exists():
        image.touch()
        os.truncate(image, size)
    lab.atsfs("export", image, "--file", file, *options)
    return file


def refusal(lab, *arguments):
    done = lab.atsfs(*arguments, check=False)
    assert done.returncode != 0, arguments
    return done.stderr


def state_of(host):
    (row,) = host.call("exports")
    return row["state"]


def evict_and_rejoin(lab):
    host, peer = lab.hosts
    lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin()


def test_the_file_is_the_image_until_it_is_unexported(new_lab, start_program):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    file, theirs = export(lab, host), peer.mount / "disk"
    with opened(file) as descriptor:
        os.pwrite(descriptor, pattern(1, 3 * MiB), 5)
        os.pwrite(descriptor, b"end", 70 * MiB)
    os.setxattr(file, "user.note", b"x")
    os.chown(file, NOBODY, NOBODY)
    assert theirs.read_bytes()[5:][:3 * MiB] == pattern(1, 3 * MiB)
    assert theirs.stat()[:2] + theirs.stat()[4:7] == file.stat()[:2] + (NOBODY, NOBODY, 70 * MiB + 3)
    assert os.getxattr(theirs, "user.note") == b"x"

    (row,) = lab.json("exports", host.mount)["exports"]
    assert (row["file"], row["socket"], row["state"]) == (str(file), None, "idle")
    assert f"file  {file}" in lab.atsfs("exports", host.mount).stdout
    guest = start_program(host).do(QEMU)
    assert state_of(host) == "serving"
    export(lab, host)  # which changes nothing
    assert f"process {guest.process.pid}" in refusal(lab, "unexport", host.mount / "disk")
    assert "busy" in run("umount", host.mount, check=False).stderr
    guest.do("os.close(f)")
    lab.atsfs("unexport", host.mount / "disk")
    assert not os.path.lexists(file) and host.call("exports") == []

    export(lab, host)
    guest.do(QEMU)
    lab.atsfs("unexport", host.mount, "--file", file, "--force")
    assert guest.ask("os.pwrite(f, b'x', 0)") in LOST
    with opened(theirs) as descriptor:
        os.pwrite(descriptor, b"the lease is free", 0)
    lab.stop_hosts()
    lab.check()


def test_paths_that_will_not_do_are_left_alone(new_lab):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    taken, place = export(lab, peer), host.directory
    (place / "precious").write_text("x")
    (place / "link").symlink_to("precious")
    (place / "into-volume").symlink_to(host.mount)
    (place / "bound").touch()
    run("mount", "--bind", place / "precious", place / "bound")
    try:
        for path, words in [
            (place / "link", "symbolic link"), (place / "run", "is a directory"),
            (place / "precious", "other than an empty file"), (place / "bound", "is mounted there"),
            (place / "missing/file", "No such file"), (taken, "is mounted there"),
            (host.mount / "file", "on an atsfs volume"), (host.mount / "disk", "on an atsfs volume"),
            (place / "into-volume/file", "on an atsfs volume"),
        ]:
            assert words in refusal(lab, "export", host.mount / "disk", "--file", path), path
    finally:
        run("umount", place / "bound")
    assert (place / "precious").read_text() == "x" and os.listdir(host.mount) == ["disk"]
    assert host.call("exports") == [] and taken.stat().st_size == 64 * MiB


def test_an_owner_alone_has_the_file_and_a_reader_cannot_write(new_lab):
    lab = new_lab()
    (host,) = lab.hosts
    file = export(lab, host, "--owner", "nobody")
    assert as_nobody("dd", "if=/dev/zero", f"of={file}", "count=1", "conv=notrunc").returncode == 0
    assert run("head", "-c1", file, check=False, user=NOBODY - 1).returncode != 0
    assert "not permitted" in as_nobody("chmod", "666", file).stderr
    assert (host.mount / "disk").stat().st_uid == 0
    export(lab, host, "--read-only")
    with fails_with(errno.EROFS):
        os.open(file, os.O_RDWR)
    assert file.read_bytes() == bytes(64 * MiB)


def test_the_export_follows_a_renamed_image_and_fails_for_a_deleted_one(new_lab):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    file = export(lab, host, size=0)
    (peer.mount / "disk").rename(peer.mount / "renamed")
    (peer.mount / "disk").write_bytes(b"another")
    file.write_bytes(b"still mine")
    assert (peer.mount / "renamed").read_bytes() == b"still mine"
    (host.mount / "renamed").unlink()
    with fails_with(errno.ESTALE):
        file.read_bytes()
    assert "already serves" in refusal(lab, "export", host.mount / "disk", "--file", file)
    lab.atsfs("unexport", host.mount, "--file", file)
    assert export(lab, host).read_bytes() == b"another"


def test_the_export_does_not_open_a_replaced_image_that_lives_on_for_a_reader(new_lab):
    lab = new_lab()
    (host,) = lab.hosts
    file = export(lab, host)
    (host.mount / "restored").touch()
    with opened(host.mount / "disk", os.O_RDONLY):
        (host.mount / "restored").rename(host.mount / "disk")
        with fails_with(errno.ESTALE):
            os.open(file, os.O_RDWR)


def append_and_overwrite_after_each_resize(lab):
    host, peer = lab.hosts
    file, theirs = export(lab, host, size=MiB), peer.mount / "disk"
    for size in (3 * MiB, 2 * MiB, 5 * MiB):
        os.truncate(theirs, size)
        with opened(file, os.O_WRONLY) as plain, opened(file, os.O_WRONLY | os.O_APPEND) as appending:
            os.write(appending, b"last")
            # os.pwrite would hide an EINTR.
            run("dd", "if=/dev/zero", f"of=/dev/fd/{plain}", "bs=1", "count=1", f"seek={size - 1}",
                "conv=notrunc", pass_fds=[plain])
        assert theirs.read_bytes()[size - 1:] == b"\0last"
    assert "make the call again" not in host.log_text()


def test_a_new_opening_has_the_size_that_a_peer_gave_the_image(new_lab):
    append_and_overwrite_after_each_resize(new_lab(hosts=2))


def test_that_takes_the_renewal_of_the_root(new_lab):
    lab = new_lab(hosts=2, without_guard="first_open_renews_a_root")
    with pytest.raises((OSError, AssertionError), match="busy|make the call again"):
        append_and_overwrite_after_each_resize(lab)


def test_an_old_descriptor_never_appends_over_what_a_peer_has_added(new_lab):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    with opened(export(lab, host, size=0), os.O_WRONLY | os.O_APPEND) as descriptor:
        (peer.mount / "disk").write_bytes(b"theirs ")
        os.write(descriptor, b"ours")
    assert (peer.mount / "disk").read_bytes() == b"theirs ours"


@pytest.mark.parametrize("options", [[], EAGER], ids=["core", "workers"])
def test_verified_io_sees_no_restart(new_lab, options):
    lab = new_lab(cache="protected", mount_options=options)
    (host,) = lab.hosts
    jobs = {"small": ["--rw=randwrite", "--bs=4k", "--fsync=16"],
            "large": ["--rw=write", "--bsrange=64k-1m", "--iodepth=8"],
            "threads": ["--rw=randwrite", "--bs=8k", "--ioengine=psync"]}
    fio = subprocess.Popen(
        ["fio", "--output-format=json", "--ioengine=libaio", "--direct=1", "--iodepth=32",
         "--size=32M", "--fallocate=none", "--verify=crc32c", "--verify_backlog=64",
         "--verify_state_save=0", "--time_based", "--runtime=10m", "--allow_file_create=0",
         *(word for name, job in jobs.items()
           for word in [f"--name={name}", f"--filename={export(lab, host, name=name)}", *job])],
        stdout=subprocess.PIPE, text=True)

    def let_it_work():
        def reads():
            return sum(image["read"]["requests"] > 0 for image in host.call("activity")["images"])
        wait_until(lambda: reads() == len(jobs) or fio.poll() is not None, "every job to read")

    try:
        let_it_work()
        for number in range(15):
            time.sleep(random.uniform(0, 0.2))
            host.kill_daemon(RESTART if number % 4 == 0 else signal.SIGKILL).start()
        let_it_work()
        assert fio.poll() is None
    finally:
        fio.terminate()
    output = fio.communicate(timeout=60)[0]
    for job in json.loads(output[output.index("{"):])["jobs"]:
        assert job["error"] == 0 and job["read"]["total_ios"] > 0
    assert re.search(r"going on with [1-9]\d* requests of file exports", host.log_text())
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_without_the_keeper_open_files_fail_and_the_file_is_mounted_anew(new_lab, start_program, ending):
    lab = new_lab()
    (host,) = lab.hosts
    file = export(lab, host)
    guest = start_program(host).do(f"{OPEN}; os.write(f, b'kept'); os.fsync(f)")
    getattr(host, ending)()
    assert guest.ask("os.pread(f, 4, 0)") in LOST
    with fails_with(errno.ENOTCONN if ending == "kill" else errno.ENOENT):
        file.read_bytes()  # and it is never an empty disk
    host.start()
    assert exported_files(host.mount) == [file] and file.read_bytes()[:4] == b"kept"
    assert guest.ask("os.pread(f, 4, 0)") in LOST


CHURN = """
until [ -e stop ]; do
  {atsfs} export mnt/other --file other.file && echo x >> other.file
  {atsfs} unexport mnt/other
done
"""


def test_kills_in_the_middle_of_exporting_and_unexporting_leave_nothing_behind(new_lab, start_program):
    lab = new_lab()
    (host,) = lab.hosts
    file, image = export(lab, host), host.mount / "other"
    image.touch()
    guest = start_program(host).do(QEMU)
    churn = subprocess.Popen(["sh", "-c", CHURN.format(atsfs=program("atsfs"))], cwd=host.directory)
    try:
        wait_until(lambda: image.stat().st_size > 0, "the first export")
        for _ in range(20):
            time.sleep(random.uniform(0, 0.1))
            host.kill_daemon().start()
            guest.do("os.pwrite(f, b'x', 0)")
    finally:
        (host.directory / "stop").touch()
        churn.wait(60)
    assert set(export(lab, host, name="other").read_bytes().split()) == {b"x"}
    lab.atsfs("unexport", image)
    assert exported_files(host.mount) == [file] and len(host.call("exports")) == 1
    for process in (host.pid, *host.keepers()):
        wait_until(lambda: devices_of(process) <= 4, "every other connection to be closed")
    with opened(image) as descriptor:
        set_lock(descriptor, fcntl.F_WRLCK, 0, 0)


def devices_of(process):
    """The daemon has each /dev/fuse twice."""
    listing = run("ls", "-l", f"/proc/{process}/fd", check=False).stdout
    return listing.count("/dev/fuse")


@pytest.mark.parametrize("has_daemon", [True, False])
def test_umount_ends_an_export(new_lab, has_daemon):
    lab = new_lab()
    (host,) = lab.hosts
    file = export(lab, host)
    if not has_daemon:
        host.kill_daemon()
    run("umount", "--no-canonicalize", file)
    if not has_daemon:
        host.start()
    wait_until(lambda: host.call("exports") == [], "the export to end")
    assert not os.path.lexists(file)
    assert export(lab, host).stat().st_size == 64 * MiB


def test_a_path_on_a_filesystem_that_does_not_answer_holds_nobody_up(new_lab):
    lab = new_lab(hosts=2, stale_window="60s")
    host, peer = lab.hosts
    file, place = export(lab, host), host.directory / "silent"
    place.mkdir()
    with opened("/dev/fuse", os.O_RDWR) as device:
        run("mount", "-it", "fuse", "silent", place, pass_fds=[device],
            *["-o", f"fd={device},rootmode=40000,user_id=0,group_id=0"])
        try:
            with pytest.raises(RuntimeError, match="does not answer"):
                host.call("export", inode=file.stat().st_ino, image=str(host.mount / "disk"),
                          file=str(place / "file"), read_only=False, wait_nanoseconds=0)
            host.kill_daemon().start()
            assert file.read_bytes()[:1] == b"\0"
        finally:
            run("umount", "-fl", "--no-canonicalize", place)


def test_locks_exclude_across_exports_mounts_and_hosts(new_lab, start_program):
    lab = new_lab(hosts=2)
    host, peer = lab.hosts
    export(lab, host)
    export(lab, peer, "--wait", "60s")
    ours, theirs = start_program(host).do(QEMU), start_program(peer).do(OPEN)
    neighbour = start_program(host).do("f = os.open('mnt/disk', os.O_RDWR)")
    assert neighbour.ask("conflicting_lock(f, 101) is not None")
    theirs.begin("set_lock(f, fcntl.F_RDLCK, 101)")
    wait_until(lambda: host.name in peer.log_text().partition("is mounted")[2], "its first attempt")
    assert not theirs.has_answered()
    ours.do("os.close(f)")
    assert theirs.answer() is None


WAITERS = """
import threading
refused, waiting = [], []
def wait():
    with opened('disk.file') as mine:
        try:
            set_lock(mine, fcntl.F_WRLCK, 0, command=fcntl.F_OFD_SETLKW)
        except OSError as error:
            refused.append(error.errno)
threads = [threading.Thread(target=wait) for _ in range(300)]
for thread in threads: thread.start()
while len(refused) < 300 - 64: time.sleep(0.01)
"""


# lockf and flock ask to wait even when they unlock.
@pytest.mark.parametrize("unlock", ["set_lock(f, fcntl.F_UNLCK, 0)",
                                    "set_lock(f, fcntl.F_UNLCK, 0, command=fcntl.F_OFD_SETLKW)"],
                         ids=["at_once", "waiting"])
def test_an_unlock_gets_past_any_number_of_waiters(new_lab, start_program, unlock):
    lab = new_lab()
    export(lab, lab.hosts[0])
    holder = start_program(lab.hosts[0]).do(f"{OPEN}; set_lock(f, fcntl.F_WRLCK, 0)")
    waiters = start_program(lab.hosts[0]).do(WAITERS)
    holder.do(unlock)
    waiters.do("[thread.join() for thread in threads]")
    assert waiters.ask("set(refused)") == {errno.ENOLCK}


def test_a_signal_ends_the_wait_for_a_lock(new_lab, start_program):
    lab = new_lab()
    export(lab, lab.hosts[0])
    start_program(lab.hosts[0]).do(f"{OPEN}; set_lock(f, fcntl.F_WRLCK, 0)")
    waiter = start_program(lab.hosts[0]).do(OPEN)
    waiter.do("def give_up(*_): raise OSError(errno.ETIME, '')")
    waiter.do("signal.signal(signal.SIGALRM, give_up)")
    waiter.begin("signal.alarm(1); set_lock(f, fcntl.F_WRLCK, 0, command=fcntl.F_OFD_SETLKW)")
    assert waiter.answer() in ("ETIME", "EINTR")


@pytest.mark.parametrize("holds", [False, True])
def test_after_a_takeover_requests_fail_or_wait_until_a_resume(new_lab, start_program, holds):
    lab = new_lab(hosts=2)
    host = lab.hosts[0]
    export(lab, host, *["--hold"] * holds)
    guest = start_program(host).do(f"{QEMU}; os.pwrite(f, b'before', 0); os.fsync(f)")
    evict_and_rejoin(lab)
    assert state_of(host) == ("holding" if holds else "dead")
    step = "fallocate(f, PUNCH_HOLE | KEEP_SIZE, 0, 2); os.pwrite(f, b'after', 6); os.fsync(f)"
    guest.begin(step)
    if holds:
        host.kill_daemon().start()
        assert not guest.has_answered()
    else:
        assert guest.answer() == "EIO"
    lab.atsfs("resume", host.mount)
    if not holds:
        guest.begin(step)
    assert guest.answer() is None and guest.ask("os.pread(f, 11, 0)") == b"\0\0foreafter"


def request_memory(host):
    status = Path(f"/proc/{host.pid}/status").read_text()
    return sum(int(re.search(rf"{name}:\s+(\d+)", status)[1]) for name in ("RssAnon", "RssShmem")) * KiB


@pytest.mark.parametrize("options", [[], EAGER], ids=["core", "workers"])
def test_a_flood_waits_in_the_kernel_and_is_never_refused(new_lab, options):
    lab = new_lab(hosts=2, cache="protected", mount_options=options)
    host, peer = lab.hosts
    flooded, quiet = (export(lab, host, name=name) for name in ("flooded", "quiet"))
    for file in (flooded, quiet):
        with opened(file) as descriptor:
            os.pwrite(descriptor, b"x" * MiB, 0)
    lab.atsfs("limit", host.mount / "flooded", "--bandwidth", "4K")
    before = request_memory(host)
    with Caller(flood(WRITE, [flooded], 1000, MiB)) as writer:
        writer.step()
        assert quiet.read_bytes()[:2 * MiB] == b"x" * MiB + bytes(MiB)
        writer.begin()
        assert not writer.has_answered()
        lab.atsfs("limit", peer.mount / "flooded", "--bandwidth", "off")
        most = before
        while not writer.has_answered(0.01):
            most = max(most, request_memory(host))
        assert writer.answer() == {MiB: 1000}
    assert most - before < 128 * MiB
    with Caller(flood(READ, [flooded], 3000, MiB, 8 * MiB)) as reader:
        reader.step()
        assert reader.step() == {MiB: 3000}


@pytest.mark.parametrize("without_guard", [None, "late_notice_has_its_connection_read"])
def test_a_notice_gets_past_what_waits_in_the_kernel(new_lab, start_program, without_guard):
    """It needs the last page, whose read stands behind writes that a cap keeps unread."""
    lab = new_lab(without_guard=without_guard)
    (host,) = lab.hosts
    file = export(lab, host, size=4 * MiB + 100)
    reader = start_program(host).do(OPEN)
    lab.atsfs("limit", host.mount / "disk", "--bandwidth", "4K")
    with Caller(flood(WRITE, [file], 4, MiB)) as writer:
        writer.step()
        reader.do("os.posix_fadvise(f, 4 * MiB, 100, os.POSIX_FADV_WILLNEED)")
        os.truncate(host.mount / "disk", 4 * MiB + 200)
        writer.begin()
        if without_guard:
            assert not writer.has_answered(3)
            lab.atsfs("limit", host.mount / "disk", "--bandwidth", "off")
        assert writer.answer() == {MiB: 4}  # which under the cap takes a quarter of an hour


def test_a_late_notice_misses_the_export_that_came_after_its_own(new_lab, start_program):
    """The notice to one export of an image is stuck as above, and that to the other comes next."""
    lab = new_lab(without_guard="late_notice_has_its_connection_read")
    (host,) = lab.hosts
    image, second = host.mount / "disk", host.directory / "second"
    file = export(lab, host, size=4 * MiB + 100)
    lab.atsfs("export", image, "--file", second)
    user = start_program(host).do(f"{OPEN}; second = os.open('second', os.O_RDONLY)")
    lab.atsfs("limit", image, "--bandwidth", "4K")
    with Caller(flood(WRITE, [file], 4, MiB)) as writer:
        writer.step()
        user.do("os.posix_fadvise(f, 4 * MiB, 100, os.POSIX_FADV_WILLNEED)")
        os.truncate(image, 4 * MiB + 200)
        wait_until(lambda: cached_size(file) > 4 * MiB + 100, "the first notice")
        lab.atsfs("unexport", image, "--file", second, "--force")
        other = export(lab, host, name="other", size=0)
        user.do("log = os.open('other.file', os.O_WRONLY | os.O_APPEND)")
        lab.atsfs("limit", image, "--bandwidth", "off")
        writer.step()
    os.truncate(image, 5 * MiB)
    wait_until(lambda: cached_size(file) == 5 * MiB, "a later notice")
    assert cached_size(other) == 0
    user.do("os.write(log, b'first')")
    assert other.read_bytes() == b"first"


def cached_size(file):
    return int(run("stat", "--cached=always", "--format=%s", file).stdout)


def test_idle_exports_take_next_to_no_memory(new_lab):
    lab = new_lab()
    (host,) = lab.hosts
    export(lab, host).write_bytes(b"x")
    before = request_memory(host)
    for number in range(125):
        image, file = host.mount / str(number), host.directory / str(number)
        image.touch()
        host.call("export", inode=image.stat().st_ino, image=str(image), file=str(file),
                  read_only=False, wait_nanoseconds=0)
        assert file.read_bytes() == b""
    assert request_memory(host) - before < 125 * 64 * KiB
    host.kill_daemon().start()
    assert all((host.directory / str(number)).stat().st_size == 0 for number in range(125))
    host.stop()
    assert exported_files(host.mount) == []


def test_on_the_oldest_kernel(new_lab, tmp_path):
    lab = new_lab(stale_window="60s")
    theirs = lab.hosts[0].mount / "disk"
    theirs.write_bytes(bytes(4 * MiB))
    host = KernelHost(tmp_path, programs=[program("file-call")])
    url = lab.url.replace("127.0.0.1", "10.0.2.2")
    with host.guest:
        host.guest.wait_until_ready()
        assert host.start(url), host.log()
        host.run("atsfs export /mnt/disk --file /tmp/file")
        write = "file-call 7 write aio 0 3 numbered"
        host.run(f"(exec 7<>/tmp/file; until [ -e /tmp/stop ]; do [ $({write}) = {3 * MiB} ] || "
                 "exit; touch /tmp/began; done; echo right) > /tmp/writes 2>&1 &")
        for _ in range(3):
            host.run("rm -f /tmp/began")
            host.wait_until("[ -e /tmp/began -o -s /tmp/writes ]")
            host.run("kill -KILL $daemon; wait $daemon; true")
            assert host.start(url), host.log()
        host.run("touch /tmp/stop")
        host.wait_until("[ -s /tmp/writes ]")
        assert host.run("cat /tmp/writes") == "right"

        with opened(theirs) as descriptor:
            host.run("exec 7</tmp/file")
            os.pwrite(descriptor, b"grown", 5 * MiB)
        host.wait_until(f'[ "$(file-call 7 read aio {5 * MiB} 5 direct)" = grown ]')
        host.run("exec 7<&-; atsfs unexport /mnt/disk && [ ! -e /tmp/file ]")


@pytest.mark.parametrize("resizer", [0, 1], ids=["same host", "peer"])
def test_a_reader_of_an_export_does_not_make_a_new_descriptor_old(new_lab, resizer):
    lab = new_lab(hosts=2)
    file, image = export(lab, lab.hosts[0], size=4 * MiB), lab.hosts[resizer].mount / "disk"
    with opened(file, os.O_RDONLY):
        for size in (8 * MiB, MiB, 5 * MiB, 0):
            os.truncate(image, size)
            run("truncate", "-s", "3M", file)
            os.truncate(image, size)
            run("bash", "-c", f"printf last >> {file}")
            assert image.read_bytes()[size:] == b"last"
