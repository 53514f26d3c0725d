"""fcntl and flock locks between hosts, as programs use them."""

import contextlib
import errno
import fcntl
import json
import os
import signal
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from imitation import executable
from mounted import (
    NOBODY, QEMU_FORBIDS_WRITERS, QEMU_WRITES, conflicting_lock, doomed, fails_with, opened, pattern,
    run, set_lock, succeeds,
)
from processes import ROOT, wait_until

KINDS = {
    "posix": lambda file, kind: set_lock(file, kind, 0, 0, fcntl.F_SETLK),
    "description": lambda file, kind: set_lock(file, kind, 0, 0),
    "flock": lambda file, kind: fcntl.flock(file, fcntl.LOCK_NB | FLOCK_OPERATIONS[kind]),
}
FLOCK_OPERATIONS = {
    fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX, fcntl.F_UNLCK: fcntl.LOCK_UN,
}


@contextlib.contextmanager
def program(text, *arguments, **options):
    command = ["/usr/bin/python3", "-u", "-c", text, *map(str, arguments)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          **options) as process:
        try:
            yield process
        finally:
            process.kill()


def lock_record(lab, path):
    inside = path.relative_to(lab.hosts[0].mount)
    shown = lab.atsfs("inspect", lab.hosts[0].mount, "locks", inside, "--json").stdout
    return json.loads(shown)["records"][0]


def waiters(lab, path):
    return [e for e in lock_record(lab, path).get("fields", {}).get("entries", []) if e["waiting"]]


@pytest.mark.parametrize("kind", KINDS)
def test_a_lock_excludes_another_host(here, there, kind):
    lock = KINDS[kind]
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        lock(ours, fcntl.F_WRLCK)
        for wanted in (fcntl.F_WRLCK, fcntl.F_RDLCK):
            with fails_with(errno.EAGAIN):
                lock(theirs, wanted)
        lock(ours, fcntl.F_RDLCK)
        lock(theirs, fcntl.F_RDLCK)
        with fails_with(errno.EAGAIN):
            lock(theirs, fcntl.F_WRLCK)
        lock(ours, fcntl.F_UNLCK)
        lock(theirs, fcntl.F_WRLCK)


def test_flock_and_fcntl_do_not_meet_and_flock_still_excludes_locally(here, there):
    with opened(here / "f") as first, opened(here / "f") as second, opened(there / "f") as theirs:
        fcntl.flock(first, fcntl.LOCK_EX)
        with fails_with(errno.EAGAIN):
            fcntl.flock(second, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert conflicting_lock(second, 0, 0) is None and conflicting_lock(theirs, 0, 0) is None
        set_lock(theirs, fcntl.F_WRLCK, 0, 0)


def test_ranges_mean_what_they_mean_on_one_host(here, there):
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        set_lock(ours, fcntl.F_WRLCK, 10, 20)
        set_lock(ours, fcntl.F_UNLCK, 15, 5)
        assert conflicting_lock(theirs, 12) == (fcntl.F_WRLCK, 10, 5)
        assert conflicting_lock(theirs, 15, 0) == (fcntl.F_WRLCK, 20, 10)
        for start, length in ((0, 10), (15, 5), (30, 0)):
            set_lock(theirs, fcntl.F_WRLCK, start, length)
        for byte in (10, 14, 20, 29):
            with fails_with(errno.EAGAIN):
                set_lock(theirs, fcntl.F_RDLCK, byte)
        with fails_with(errno.EAGAIN):
            set_lock(ours, fcntl.F_WRLCK, 100)  # one of QEMU's bytes, but not its kind of lock


def test_a_host_keeps_a_shared_lock_until_its_last_holder_lets_go(here, there):
    with opened(here / "f") as first, opened(here / "f") as second, opened(there / "f") as theirs:
        set_lock(first, fcntl.F_RDLCK, 0, 10)
        set_lock(second, fcntl.F_RDLCK, 5, 10)
        set_lock(first, fcntl.F_UNLCK, 0, 0)
        assert conflicting_lock(theirs, 0, 0) == (fcntl.F_RDLCK, 5, 10)


@pytest.mark.parametrize("kind", KINDS)
def test_data_follows_the_lock_between_descriptors_that_stay_open(here, there, kind):
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        for turn in range(40):
            file = (ours, theirs)[turn % 2]
            KINDS[kind](file, fcntl.F_WRLCK)
            assert os.fstat(file).st_size == turn * 3000
            assert os.pread(file, 1 << 20, 0) == pattern(turn, turn * 3000)
            os.pwrite(file, pattern(turn + 1, (turn + 1) * 3000), 0)
            KINDS[kind](file, fcntl.F_UNLCK)


def test_a_second_writer_is_refused_even_in_a_range_of_its_own(here, there):
    """P4. It has its turn when the first unlocks."""
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        set_lock(ours, fcntl.F_WRLCK, 0, 4)
        set_lock(theirs, fcntl.F_WRLCK, 4, 4)
        os.pwrite(ours, b"ours", 0)
        with fails_with(errno.EBUSY):
            os.pwrite(theirs, b"next", 4)
        set_lock(ours, fcntl.F_UNLCK, 0, 4)
        os.pwrite(theirs, b"next", 4)
        assert os.pread(theirs, 9, 0) == b"oursnext"


def test_a_lock_leaves_the_lease_of_a_writer_that_takes_none(here, there):
    """libvirt locks byte 1 of a running guest's image."""
    with opened(here / "image") as guest, opened(there / "image") as rival:
        os.write(guest, b"guest")
        with opened(here / "image") as libvirt:
            set_lock(libvirt, fcntl.F_WRLCK, 1)
            set_lock(libvirt, fcntl.F_UNLCK, 1)
        with fails_with(errno.EBUSY):
            os.write(rival, b"rival")


GUESTS_LOCKS = """
import fcntl, os, struct, sys
def call(command, kind, byte):
    return struct.unpack("hhqqi", fcntl.fcntl(image, command, struct.pack("hhqqi", kind, 0, byte, 1, 0)))[0]
image = os.open(sys.argv[1], os.O_RDWR)
for byte in (100, 101, 103, 201, 203):
    call(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, byte)
for byte in (100, 101, 103, 201, 203):
    assert call(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, 300 + 2 * (byte % 100) - byte) == fcntl.F_UNLCK
call(fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 101)
"""


def test_a_guests_locks_stay_out_of_the_record(pair, here):
    (here / "image").touch()
    before = lock_record(pair, here / "image")
    run(executable(), "-ISc", GUESTS_LOCKS, here / "image")
    assert lock_record(pair, here / "image") == before  # which would show any write


@pytest.mark.parametrize("byte", [QEMU_WRITES, QEMU_FORBIDS_WRITERS])
@pytest.mark.parametrize("has_written", [False, True])
def test_a_lock_of_a_whole_image_meets_a_guest_on_another_host(here, there, byte, has_written):
    (here / "image").touch()
    with opened(here / "image") as guest, opened(there / "image") as tool:
        set_lock(tool, fcntl.F_WRLCK, 0, 0)
        with fails_with(errno.EAGAIN):
            set_lock(guest, fcntl.F_RDLCK, byte)
        os.write(tool, b"the refused guest has kept no lease")
        set_lock(tool, fcntl.F_UNLCK, 0, 0)
    with opened(here / "image") as guest, opened(there / "image") as tool:
        if has_written and byte == QEMU_WRITES:
            os.write(guest, b"a change alone is no lock")
            set_lock(tool, fcntl.F_WRLCK, 0, 0)
            set_lock(tool, fcntl.F_UNLCK, 0, 0)
        set_lock(guest, fcntl.F_RDLCK, byte)
        assert conflicting_lock(tool, 0, 0) == (fcntl.F_RDLCK, byte, 1)
        with fails_with(errno.EAGAIN):
            set_lock(tool, fcntl.F_WRLCK, 0, 0)
        set_lock(tool, fcntl.F_WRLCK, 0, 100)
        set_lock(tool, fcntl.F_RDLCK, 0, 0)
        with ThreadPoolExecutor(1) as thread:
            waiting = thread.submit(set_lock, tool, fcntl.F_WRLCK, 0, 0, fcntl.F_OFD_SETLKW)
            is_granted_early = bool(wait([waiting], 0.3).done)
            set_lock(guest, fcntl.F_UNLCK, byte)
            waiting.result()
        assert not is_granted_early


@pytest.mark.parametrize("byte", [100, 102, 103, 104, 200, 202, 203, 204])
def test_a_byte_that_qemu_shares_unseen_cannot_be_locked_exclusively(here, there, byte):
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        set_lock(ours, fcntl.F_RDLCK, byte)
        for command in (fcntl.F_SETLK, fcntl.F_OFD_SETLKW):
            with fails_with(errno.ENOLCK):
                set_lock(theirs, fcntl.F_WRLCK, byte, 1, command)


@pytest.mark.parametrize("byte", [100, 102, 103, 104, 200, 202, 203, 204])
def test_a_shared_lock_of_a_byte_with_no_lease_meets_a_peers_exclusive_lock(here, there, byte):
    with opened(there / "file") as theirs:
        set_lock(theirs, fcntl.F_WRLCK, 0, 0)
        with opened(here / "file") as ours:
            with fails_with(errno.EAGAIN):
                set_lock(ours, fcntl.F_RDLCK, byte)
            set_lock(theirs, fcntl.F_UNLCK, 0, 0)
            set_lock(ours, fcntl.F_RDLCK, byte)
            assert conflicting_lock(theirs, 0, 0) == (fcntl.F_RDLCK, byte, 1)
            with fails_with(errno.EAGAIN):
                set_lock(theirs, fcntl.F_WRLCK, 0, 0)
            set_lock(theirs, fcntl.F_WRLCK, 150, 2)
        wait_until(lambda: succeeds(lambda: set_lock(theirs, fcntl.F_WRLCK, 0, 0)), "the lock")


def test_a_lock_of_byte_100_outlasts_a_restart_and_a_resume(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    reader, tool = (cast.holder(each.mount / "file") for each in lab.hosts)
    lock, unlock = (f"set_lock(f, fcntl.{kind}, 0, length=0)" for kind in ("F_WRLCK", "F_UNLCK"))
    reader.do("set_lock(f, fcntl.F_RDLCK, 100)")
    host.kill_daemon().start()
    assert tool.ask(lock) is not None
    lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin()
    tool.do(lock)
    lab.atsfs("resume", host.mount, check=False)
    assert reader.ask("os.pread(f, 1, 0)") is not None
    tool.do(unlock)
    lab.atsfs("resume", host.mount)
    reader.do("os.pread(f, 1, 0)")
    assert tool.ask(lock) is not None
    reader.do(unlock)
    tool.do(lock)


@pytest.mark.parametrize("held", [(100, QEMU_WRITES, 103, 201, 203), (100, 201, 203)])
@pytest.mark.parametrize("start", [99, 102, 202])
def test_a_lease_stands_for_all_of_qemus_bytes(here, there, held, start):
    with opened(here / "image") as guest, opened(there / "image") as tool:
        set_lock(tool, fcntl.F_WRLCK, start, 2)
        with fails_with(errno.EAGAIN):
            for byte in held:
                set_lock(guest, fcntl.F_RDLCK, byte)
        set_lock(tool, fcntl.F_UNLCK, start, 2)
        for byte in held:
            set_lock(guest, fcntl.F_RDLCK, byte)
        assert conflicting_lock(tool, start, 2)
        with fails_with(errno.EAGAIN):
            set_lock(tool, fcntl.F_WRLCK, start, 2)


@pytest.mark.parametrize("byte", [QEMU_WRITES, QEMU_FORBIDS_WRITERS])
def test_an_asynchronous_read_finds_the_new_end_after_qemus_lock(here, there, byte):
    for turn in range(5):  # the kernel is told twice a second in any case
        (here / str(turn)).touch()
        with opened(there / str(turn)) as image:
            (here / str(turn)).write_bytes(b"grown")
            set_lock(image, fcntl.F_RDLCK, byte)
            read = run(ROOT / "build/bin/file-call", image, "read", "aio", 0, 5, pass_fds=[image])
            assert read.stdout.strip() == "grown"


@pytest.mark.parametrize("kind", KINDS)
def test_an_unlock_that_the_array_refuses_says_so_and_is_finished_later(make_lab, kind):
    lab = make_lab(hosts=2)
    here, there = (host.mount / "file" for host in lab.hosts)
    here.touch()
    with opened(here) as ours, opened(there) as theirs:
        KINDS[kind](ours, fcntl.F_WRLCK)
        record = lock_record(lab, here)["sector"]
        lab.san.fault("medium-error", op="compare_and_write", sectors=f"{record}+1")
        with fails_with(errno.EIO):
            KINDS[kind](ours, fcntl.F_UNLCK)
        lab.san.clear()
        wait_until(lambda: succeeds(lambda: KINDS[kind](theirs, fcntl.F_WRLCK)), "the lock")


@pytest.mark.parametrize("guard, locks", [
    ("lock_meets_a_remote_guest", [(fcntl.F_RDLCK, QEMU_WRITES, 1), (fcntl.F_WRLCK, 0, 0)]),
    ("guest_meets_a_remote_lock", [(fcntl.F_WRLCK, 0, 0), (fcntl.F_RDLCK, QEMU_WRITES, 1)]),
])
def test_without_its_guard_a_guest_and_a_tool_both_have_the_image(make_lab, monkeypatch, guard, locks):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", guard)
    first, second = (host.mount / "image" for host in make_lab(bin_directory=ROOT / "build-hooks/bin").hosts)
    first.touch()
    with opened(first) as ours, opened(second) as theirs:
        set_lock(ours, *locks[0])
        set_lock(theirs, *locks[1])


def test_a_guest_and_a_tool_that_race_never_both_win(here, there):
    def attempt(file, *lock):
        return succeeds(lambda: set_lock(file, *lock))

    (here / "image").touch()
    with opened(here / "image") as guest, opened(there / "image") as tool, ThreadPoolExecutor(2) as threads:
        for _ in range(200):
            guests = threads.submit(attempt, guest, fcntl.F_RDLCK, QEMU_WRITES)
            tools = threads.submit(attempt, tool, fcntl.F_WRLCK, 0, 0)
            assert [guests.result(), tools.result()] != [True, True]
            for file in (guest, tool):
                set_lock(file, fcntl.F_UNLCK, 0, 0)


def test_the_shells_lock_files(here, there):
    """The file is truncated by each who opens it, while the holder has it open."""
    script = 'exec 9>"$0/lock"; flock 9; n=$(cat "$0/count"); echo $((n + 1)) >"$0/count"'
    (here / "count").write_text("0")

    def count(directory):
        for _ in range(10):
            run("bash", "-ec", script, directory, timeout=120)

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(count, [here, there] * 2))
    assert (here / "count").read_text() == "40\n"
    for directory in [here, there] * 5:
        run("flock", "--nonblock", directory / "lock", "true")


@pytest.mark.parametrize("call", ["lockf", "flock"])
def test_a_waiter_is_served_or_interrupted_and_a_lock_ends_with_its_process(pair, here, there, call):
    hold = f"import fcntl, sys; f = open(sys.argv[1], 'a'); fcntl.{call}(f, 2); print(); input()"
    with program(hold, here / "file") as holder:
        holder.stdout.readline()
        with program(hold, there / "file") as impatient:
            wait_until(lambda: waiters(pair, here / "file"), "it waits")
            impatient.terminate()
            assert impatient.wait(30) == -signal.SIGTERM
        assert not waiters(pair, here / "file")
        with program(hold, there / "file") as patient:
            wait_until(lambda: waiters(pair, here / "file"), "it waits")
            holder.kill()
            assert patient.stdout.readline() == "\n"


def test_two_readers_can_both_upgrade_a_flock(here, there):
    def upgrade(file):
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.flock(file, fcntl.LOCK_UN)

    with opened(here / "f") as ours, opened(there / "f") as theirs, ThreadPoolExecutor(2) as threads:
        fcntl.flock(ours, fcntl.LOCK_SH)
        fcntl.flock(theirs, fcntl.LOCK_SH)
        assert not wait([threads.submit(upgrade, file) for file in (ours, theirs)], 60).not_done


def test_a_full_record_refuses_locks_but_no_unlock(here, there):
    with opened(here / "file") as ours, opened(there / "file") as theirs:
        with fails_with(errno.ENOLCK):
            for start in range(1000, 9000, 10):
                set_lock(ours, fcntl.F_WRLCK, start, 5)
        assert start == 1000 + 17 * 10
        assert conflicting_lock(theirs, start) is None
        set_lock(ours, fcntl.F_UNLCK, 1002)
        assert conflicting_lock(theirs, 1002) == (fcntl.F_WRLCK, 1000, 5)
        set_lock(ours, fcntl.F_UNLCK, 1010, 0)
        set_lock(theirs, fcntl.F_WRLCK, 1002)


def test_a_user_has_a_bounded_share_of_locks(here):
    take_all = """if True:
        import fcntl, sys
        files = [open(name) for name in sys.argv[1:]]
        try:
            for count in range(4000):
                fcntl.lockf(files[count % 4], fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 1000 + count // 4)
        except OSError as error:
            print(count, error.errno)
        else:
            print("no limit")
        input()
    """
    names = [here / name for name in "abcd"]
    for name in names:
        name.touch(0o644)
    for _ in range(2):
        with program(take_all, *names, user=NOBODY, cwd="/") as greedy, opened(names[0]) as roots:
            assert greedy.stdout.readline().split() == ["1024", str(errno.ENOLCK)]
            set_lock(roots, fcntl.F_RDLCK, 0, 0)


CROWD = """if True:
    import fcntl, os, resource, struct, sys, threading
    resource.setrlimit(resource.RLIMIT_NOFILE, (9000, 9000))
    user, openings, lockers = map(int, sys.argv[2:])
    os.setuid(user)

    def share(file, byte, command=fcntl.F_OFD_SETLK, kind=fcntl.F_RDLCK):
        fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, byte, 1, 0))

    def until_refused(calls):
        count = 0
        try:
            for count, _ in enumerate(calls, 1):
                pass
        except OSError as error:
            print(count, error.errno)
        else:
            print(count, "unrefused")

    files = []
    until_refused(files.append(os.open(sys.argv[1], os.O_RDONLY)) for _ in range(openings))
    until_refused(share(file, byte) for file in files[:lockers] for byte in (100, 102, 103, 104))
    input()
    def storm(file):
        for _ in range(8):
            share(file, 200, kind=fcntl.F_UNLCK)
    threads = [threading.Thread(target=storm, args=[file]) for file in files[:32]]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print("over")
    input()
"""


@pytest.mark.parametrize("without_guard", ["", "lock_calls_take_turns"])
def test_a_user_who_crowds_a_file_gets_a_bounded_share(make_lab, monkeypatch, tmp_path, without_guard):
    """The unit tests of UserQuota hold the turns to their rate. This holds the daemon to the turns."""
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", without_guard)
    reached = Path(os.environ.get("ATSFS_REACHED_FILE", tmp_path / "reached"))
    monkeypatch.setenv("ATSFS_REACHED_FILE", str(reached))
    reached.touch()
    host = make_lab(hosts=1, bin_directory=ROOT / "build-hooks/bin").hosts[0]
    (host.mount / "base").touch(0o644)

    with contextlib.ExitStack() as programs:
        # Root takes most of the locks, since it waits for no turn. They leave others their share.
        roots = programs.enter_context(program(CROWD, host.mount / "base", 0, 1100, 1100, cwd="/"))
        assert roots.stdout.readline().split() == ["1100", "unrefused"]
        assert roots.stdout.readline().split() == ["4096", str(errno.ENOLCK)]
        greedy = programs.enter_context(program(CROWD, host.mount / "base", NOBODY, 4000, 1, cwd="/"))
        assert greedy.stdout.readline().split() == ["2048", str(errno.EAGAIN)]
        assert greedy.stdout.readline().split() == ["4", "unrefused"]
        began = time.monotonic()
        print(file=greedy.stdin, flush=True)
        assert greedy.stdout.readline() == "over\n"
        took = time.monotonic() - began
    assert ("lock_call_waited_for_its_turn" in reached.read_text()) == (not without_guard)
    # No machine is too quick or too slow for this: the daemon may not answer before the last turn.
    calls, entries, seconds_for_an_entry, burst = 32 * 8, 4096 + 1100 + 2048, 3e-6, 0.2
    assert without_guard or took >= calls * entries * seconds_for_an_entry - burst


QUEUE = """if True:
    import fcntl, os, resource, sys, threading
    resource.setrlimit(resource.RLIMIT_NOFILE, (9000, 9000))
    os.setuid(int(sys.argv[2]))
    files = [os.open(sys.argv[1], os.O_RDWR) for _ in range(2000)]
    fcntl.flock(files[0], fcntl.LOCK_EX)
    def job(file):
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.flock(file, fcntl.LOCK_UN)
    jobs = [threading.Thread(target=job, args=[file]) for file in files[1:300]]
    [each.start() for each in jobs]
    fcntl.flock(files[0], fcntl.LOCK_UN)
    [each.join() for each in jobs]
    print("over")
"""


def test_jobs_that_queue_for_a_lock_do_not_pay_for_each_others_turns(here):
    """If they did, their 45,000 wake-ups would take three minutes."""
    (here / "file").touch()
    (here / "file").chmod(0o666)
    with program(QUEUE, here / "file", NOBODY, cwd="/") as jobs:
        assert jobs.communicate(timeout=60)[0] == "over\n"


TRANSACTIONS = """if True:
    import sqlite3, sys
    database = sqlite3.connect(sys.argv[1], timeout=300, isolation_level=None)
    database.execute("PRAGMA journal_mode = " + sys.argv[2])
    for _ in range(int(sys.argv[3])):
        database.execute("BEGIN IMMEDIATE")
        (count,) = database.execute("SELECT count FROM counter").fetchone()
        database.execute("UPDATE counter SET count = ?", (count + 1,))
        database.execute("INSERT INTO log VALUES (?, randomblob(3000))", (count,))
        database.execute("COMMIT")
        print(count)
        assert database.execute("SELECT count = (SELECT count(*) FROM log) FROM counter").fetchone()[0]
"""


def make_database(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(
            "CREATE TABLE counter (count); INSERT INTO counter VALUES (0);"
            "CREATE TABLE log (number UNIQUE, filling);"
        )


def logged_numbers(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return sorted(number for (number,) in database.execute("SELECT number FROM log"))


@pytest.mark.parametrize("journal", ["DELETE", "PERSIST"])
def test_sqlite_loses_no_commit(make_lab, journal):
    lab = make_lab(hosts=3)
    make_database(lab.hosts[0].mount / "db")
    with contextlib.ExitStack() as running:
        writers = [
            running.enter_context(program(TRANSACTIONS, host.mount / "db", journal, 20))
            for host in lab.hosts * 2
        ]
        committed = [int(line) for writer in writers for line in writer.stdout]
        assert [writer.wait() for writer in writers] == [0] * 6
    assert sorted(committed) == logged_numbers(lab.hosts[1].mount / "db") == list(range(120))
    lab.check()


@pytest.mark.parametrize("journal", ["DELETE", "MEMORY"])
def test_sqlite_commits_after_a_peers_vacuum(here, there, journal):
    def connect(directory):
        return contextlib.closing(sqlite3.connect(directory / "db", isolation_level=None))

    def add(rows):
        first.executemany("INSERT INTO t VALUES (0, randomblob(1000))", [()] * rows)

    with connect(here) as first, connect(there) as second:
        first.execute("CREATE TABLE t (balance, filling)")
        add(100)
        second.execute(f"PRAGMA journal_mode = {journal}")
        assert second.execute("SELECT count(*) FROM t").fetchall() == [(100,)]
        first.executescript("DELETE FROM t WHERE rowid > 20; VACUUM")
        assert second.execute("SELECT count(*) FROM t").fetchall() == [(20,)]
        add(40)
        second.executescript("BEGIN; UPDATE t SET balance = -5 WHERE rowid = 50;"
                             "UPDATE t SET balance = 5 WHERE rowid = 1; COMMIT")
        assert first.execute("SELECT sum(balance), max(balance) FROM t").fetchall() == [(0, 5)]


@pytest.mark.parametrize("left", [b"", b"short"])
def test_a_holder_appends_at_the_end_that_the_last_one_cut_back(here, there, left):
    (here / "log").write_bytes(b"a long first line")
    with opened(there / "log", os.O_WRONLY | os.O_APPEND) as log:
        (here / "log").write_bytes(left)
        fcntl.flock(log, fcntl.LOCK_EX)
        os.write(log, b"!")
    assert (here / "log").read_bytes() == left + b"!"


def test_sqlite_outlives_a_host_that_dies_in_a_transaction(make_lab):
    """With a cache of one page, the transaction has reached the database and must be undone."""
    begin = """if True:
        import sqlite3, sys
        database = sqlite3.connect(sys.argv[1], isolation_level=None)
        database.executescript('''PRAGMA cache_size = 1; BEGIN IMMEDIATE;
            WITH RECURSIVE n(i) AS (SELECT 100 UNION SELECT i + 1 FROM n WHERE i < 200)
            INSERT INTO log SELECT i, randomblob(3000) FROM n;''')
        print()
        input()
    """
    lab = make_lab(hosts=2, stale_window="3s")
    doomed_path, path = (host.mount / "db" for host in lab.hosts)
    make_database(path)
    empty = path.stat().st_size
    with program(begin, doomed_path) as victim:
        victim.stdout.readline()
        assert doomed_path.stat().st_size > empty
        lab.hosts[0].kill()
        with program(TRANSACTIONS, path, "DELETE", 3) as survivor:
            assert survivor.stdout.read().split() == ["0", "1", "2"]
    assert logged_numbers(path) == [0, 1, 2]
    lab.check()


def test_a_fenced_holder_loses_its_lock_and_learns_of_it(make_lab):
    lab = make_lab(hosts=2)
    victim, survivor = lab.hosts
    with doomed(victim.mount / "file") as held, opened(survivor.mount / "file") as theirs:
        set_lock(held, fcntl.F_WRLCK, 0, 0)
        os.write(held, b"before")
        lab.atsfs("evict", survivor.mount, victim.name)
        set_lock(theirs, fcntl.F_WRLCK, 0, 10)
        assert os.pread(theirs, 10, 0) == b"before"
        victim.wait_for_rejoin()
        with opened(victim.mount / "file") as again:
            set_lock(again, fcntl.F_WRLCK, 10, 0)
        for call in (
            lambda: os.write(held, b"after"),
            lambda: set_lock(held, fcntl.F_RDLCK, 20),
            lambda: conflicting_lock(held, 0),
            lambda: set_lock(held, fcntl.F_UNLCK, 0, 0),
        ):
            with fails_with(errno.EIO):
                call()


def test_a_lock_ends_with_its_daemon(make_lab):
    lab = make_lab(hosts=2)
    with doomed(lab.hosts[0].mount / "file") as held, opened(lab.hosts[1].mount / "file") as theirs:
        fcntl.flock(held, fcntl.LOCK_EX)
        lab.hosts[0].stop()
        fcntl.flock(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
