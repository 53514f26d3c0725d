"""P12: nothing that a guest, an unprivileged user or a log does takes its host down.

A test shows that the daemon goes on while the trouble still lasts, and so needs no time limit.
"""

import contextlib
import errno
import fcntl
import itertools
import os
import re
import select
import shutil
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from hung_mount import hung_mount
from kernel_host import KernelHost

from lab import Host
from lab_host import RESTART
from processes import ROOT, is_running, program, wait_until

HOOKS = ROOT / "build-hooks" / "bin"
GET_FEATURES, SET_MEMORY_TABLE, SET_BACK_CHANNEL = 1, 5, 21
WRITEBACK_WAIT = "folio_wait|fuse_|request_wait_answer|inode_wait|inode_sleep"
FUSE_WAIT = "request_wait_answer|fuse_(simple_request|chan_send)"


def add_host(lab, without_guard=""):
    host = Host("h0", lab.url, lab.directory / "h0", bin_directory=HOOKS)
    host.environment = {"ATSFS_REMOVE_GUARD": without_guard}
    lab.hosts.append(host)
    return host.start()


def export(lab, mount, name="image"):
    with open(mount / name, "wb") as image:
        image.truncate(1 << 30)
    lab.atsfs("export", mount / name, "--socket", lab.directory / f"{name}.sock")
    return lab.directory / f"{name}.sock"


def message(verb, payload=b""):
    return struct.pack("III", verb, 1, len(payload)) + payload


def connect(path):
    """Returns once the daemon has answered."""
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(60)
    connection.connect(str(path))
    connection.sendall(message(GET_FEATURES))
    assert len(connection.recv(20)) == 20
    return connection


def threads(pid, waiting_in=""):
    """The names of those whose place in the kernel matches. Some come and go at any moment."""
    names = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if re.search(waiting_in, (thread / "wchan").read_text()):
                names.append((thread / "comm").read_text().strip())
    return names


def threads_closing(host, waiting_in="sk_stream_wait_close|wait_woken"):
    return [name for pid in (host.pid, *host.fd_proxies()) for name in threads(pid, waiting_in)]


def has_open(pid, name):
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if name in os.readlink(link):
                return True
    return False


def pause(host):
    host.pause()
    wait_until(lambda: ") T" in Path(f"/proc/{host.pid}/stat").read_text(), "it to stop")


@contextlib.contextmanager
def traced(host, *options):
    """The daemon's own thread, by strace."""
    with subprocess.Popen(["strace", f"-p{host.pid}", *options]) as tracer:
        try:
            status = Path(f"/proc/{host.pid}/status")
            wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status.read_text(), "strace")
            yield
        finally:
            tracer.kill()


def tampering(host, call, how):
    """With the next such system call of the daemon's own thread."""
    return traced(host, "-qqo/dev/null", f"--trace={call}", f"--inject={call}:{how}:when=1")


@contextlib.contextmanager
def lingering_socket():
    """Yields one whose last close() blocks until the block is left."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        sender = socket.create_connection(server.getsockname())
        with server.accept()[0]:
            sender.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    sender.send(bytes(65536))
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))
            yield sender


def inside_a_back_channel(connection, path, bomb):
    near, far = socket.socketpair()
    with near, far:
        socket.send_fds(near, [b"."], [bomb.fileno()])
        socket.send_fds(connection, [message(SET_BACK_CHANNEL)], [far.fileno()])


def behind_a_bad_message(connection, path, bomb):
    connection.sendall(bytes(12))
    socket.send_fds(connection, [b"."], [bomb.fileno()])


def behind_a_harmless_one(connection, path, bomb):
    """Linux shows the eventfd with the first message too, and one inspection serves for both."""
    connection.sendall(message(GET_FEATURES))
    with open(os.eventfd(0)) as event:
        for descriptor in (event, bomb):
            socket.send_fds(connection, [message(GET_FEATURES)], [descriptor.fileno()])
    return "keep it, or the first reply would fail"


def among_too_many(connection, path, bomb):
    with open(os.devnull) as filler:
        socket.send_fds(connection, [message(GET_FEATURES)], [filler.fileno()] * 252 + [bomb.fileno()])


def as_urgent_data(connection, path, bomb):
    rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", bomb.fileno()))]
    try:
        connection.sendmsg([b"."], rights, socket.MSG_OOB)
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
        pytest.skip("this kernel has no CONFIG_AF_UNIX_OOB, so nobody can send urgent data")
    connection.sendall(bytes(12))


def on_a_connection_that_is_turned_away(connection, path, bomb):
    with socket.socket(socket.AF_UNIX) as second:
        second.connect(str(path))
        socket.send_fds(second, [b"."], [bomb.fileno()])
    return "keep the first"


@pytest.mark.parametrize("without_guard, deliver", [
    ("", inside_a_back_channel),
    ("", behind_a_bad_message),
    ("", behind_a_harmless_one),
    ("", among_too_many),
    ("", as_urgent_data),
    ("", on_a_connection_that_is_turned_away),
    ("strangers_things_go_on_a_thread", inside_a_back_channel),
])
def test_a_close_that_blocks_holds_up_nobody_else(make_lab, without_guard, deliver):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    hostile, neighbours = export(lab, host.mount), export(lab, host.mount, "neighbour")
    with connect(hostile) as connection, lingering_socket() as bomb:
        pause(host)  # so that the last reference is the daemon's
        keeps_connection = deliver(connection, hostile, bomb)
        bomb.close()
        if not keeps_connection:
            connection.close()
        host.resume()

        blocked = wait_until(lambda: threads_closing(host), "the daemon to close it")
        assert blocked == (["atsfs"] if without_guard else ["atsfs-fd-proxy"])
        if not without_guard:
            connect(neighbours).close()
            (host.mount / "file").write_text("written meanwhile")
            assert threads_closing(host) == blocked


@pytest.mark.parametrize("without_guard, end", [
    ("", SIGKILL), ("", RESTART), ("fd_proxy_takes_strangers_descriptors", SIGKILL)])
def test_a_file_of_a_hung_mount_does_not_hold_up_a_restart(make_lab, without_guard, end):
    """Every close() of it waits for that mount, and no signal ends the wait."""
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    hung = make_lab(hosts=1).hosts[0]
    hostile, neighbours = export(lab, host.mount), export(lab, host.mount, "neighbour")
    with connect(hostile) as connection, connect(neighbours):
        pause(host)
        with open(hung.mount / "bomb", "w") as bomb:
            socket.send_fds(connection, [message(GET_FEATURES)], [bomb.fileno()])
        pause(hung)
        try:
            host.resume()
            blocked = wait_until(lambda: threads_closing(host, FUSE_WAIT), "a close that blocks")
            fd_proxies = host.fd_proxies()
            host.signal(end)
            if without_guard:
                wait_until(lambda: set(threads(host.pid)) == {"atsfs", "closer"}, "the others to end")
                wait_until(lambda: threads(host.pid, FUSE_WAIT) == ["closer"], "it to wait on")
                assert host.is_running()
                return
            host.wait_for_exit()
            host.start()
            (host.mount / "file").write_text("written meanwhile")
            assert [name for pid in fd_proxies for name in threads(pid, FUSE_WAIT)] == blocked
        finally:
            hung.resume()
    connect(neighbours).close()
    wait_until(lambda: not any(map(is_running, fd_proxies)), "the old fd proxy to end")


@pytest.mark.parametrize("deliver", [
    inside_a_back_channel, among_too_many, on_a_connection_that_is_turned_away])
def test_a_file_that_is_unread_at_a_crash_does_not_hold_up_the_restart(make_lab, deliver):
    """Its last reference is in one of the dying daemon's sockets."""
    lab = make_lab(hosts=0)
    host = add_host(lab)
    hostile, neighbours = export(lab, host.mount), export(lab, host.mount, "neighbour")
    with hung_mount(lab.directory / "hung") as (path, hang), connect(hostile) as connection:
        pause(host)
        with open(path, "r+b") as bomb:
            deliver(connection, hostile, bomb)
        hang()
        host.kill_daemon().start()
        blocked = wait_until(lambda: threads_closing(host, WRITEBACK_WAIT), "a close that blocks")
        assert set(blocked) == {"atsfs-fd-proxy"}
        host.kill_daemon(RESTART).start()
        connect(neighbours).close()
        (host.mount / "file").write_text("written meanwhile")


def test_nor_does_one_on_a_connection_that_waits_for_the_last_guest_to_end(make_lab):
    lab = make_lab(hosts=0)
    host = add_host(lab)
    hostile = export(lab, host.mount)
    with hung_mount(lab.directory / "hung") as (path, hang), socket.socket(socket.AF_UNIX) as second:
        lab.san.fault("stall", host=host.name)
        with socket.socket(socket.AF_UNIX) as first:
            first.connect(str(hostile))
            wait_until(lambda: host.call("exports")[0]["state"] == "connected", "the first guest")
        second.connect(str(hostile))
        with open(path, "r+b") as bomb:
            socket.send_fds(second, [message(GET_FEATURES)], [bomb.fileno()])
        hang()
        for _ in range(10):  # each takes the daemon a turn of its loop, as accepting does
            host.state()
        host.kill_daemon()
        lab.san.clear()
        host.start()
        blocked = wait_until(lambda: threads_closing(host, WRITEBACK_WAIT), "a close that blocks")
        assert set(blocked) == {"atsfs-fd-proxy"}
        host.kill_daemon().start()


@pytest.mark.parametrize("without_guard", ["", "fd_proxy_accepts_callers"])
def test_nor_does_one_on_a_connection_that_has_just_been_accepted(make_lab, without_guard):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    hostile = export(lab, host.mount)
    connect(export(lab, host.mount, "neighbour")).close()
    processes = [host.pid, *wait_until(host.fd_proxies, "an fd proxy")]
    with hung_mount(lab.directory / "hung") as (path, hang):
        pause(host)
        with open(path, "r+b") as bomb:
            on_a_connection_that_is_turned_away(None, hostile, bomb)
        hang()
        with tampering(host, "setsockopt", "signal=KILL"):  # the first thing that it does with one
            host.resume()
            blocked = wait_until(lambda: [pid for pid in processes if threads(pid, WRITEBACK_WAIT)],
                                 "a close that blocks")
        assert (host.pid in blocked) == bool(without_guard)
        if not without_guard:
            assert host.wait_for_exit() == -SIGKILL
            host.start()
            connect(hostile).close()


def test_nor_does_one_in_a_listener_whose_name_has_been_removed(make_lab):
    lab = make_lab(hosts=0)
    host = add_host(lab)
    hostile = export(lab, host.mount)
    with hung_mount(lab.directory / "hung") as (path, hang):
        (keeper,) = wait_until(host.keepers, "a keeper")
        host.kill_daemon()
        with open(path, "r+b") as bomb:
            on_a_connection_that_is_turned_away(None, hostile, bomb)
        hostile.unlink()
        hang()
        host.start()
        wait_until(lambda: not is_running(keeper) or threads(keeper, WRITEBACK_WAIT), "its end")
        assert not is_running(keeper), "it would keep the memory of every guest"
        blocked = wait_until(lambda: threads_closing(host, WRITEBACK_WAIT), "a close that blocks")
        assert set(blocked) == {"atsfs-fd-proxy"}
        host.kill_daemon().start()
        connect(hostile).close()


def test_nothing_can_be_sent_to_the_daemon_when_it_asks_whether_a_socket_is_in_use(make_lab):
    lab = make_lab(hosts=0)
    host = add_host(lab)
    (host.mount / "image").write_bytes(bytes(512))
    path = str(lab.directory / "taken.sock")
    with (socket.create_server(path, family=socket.AF_UNIX) as taken, ThreadPoolExecutor(1) as pool,
          tampering(host, "connect", "delay_exit=1s")):
        exporting = pool.submit(lab.atsfs, "export", host.mount / "image", "--socket", path, check=False)
        with taken.accept()[0] as probe, pytest.raises(BrokenPipeError):
            probe.send(b".")
        assert "Address already in use" in exporting.result().stderr


def test_an_fd_proxy_that_dies_is_replaced(make_lab):
    lab = make_lab(hosts=0)
    host = add_host(lab)
    with connect(export(lab, host.mount)) as connection, open(os.eventfd(0)) as event:
        for _ in range(2):
            socket.send_fds(connection, [message(GET_FEATURES)], [event.fileno()])
            assert len(connection.recv(20)) == 20
            (fd_proxy,) = host.fd_proxies()
            os.kill(fd_proxy, SIGKILL)
            wait_until(lambda: not is_running(fd_proxy) and len(threads(fd_proxy)) <= 1, "it to die")


@pytest.mark.parametrize("without_guard", ["", "full_closer_takes_no_more"])
def test_what_waits_to_be_closed_is_bounded(make_lab, without_guard):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    path = export(lab, host.mount)
    descriptors = lambda: len(os.listdir(f"/proc/{host.pid}/fd"))
    with lingering_socket() as bomb, contextlib.ExitStack() as stack:
        with connect(path) as connection:
            pause(host)
            socket.send_fds(connection, [message(GET_FEATURES)], [bomb.fileno()])
            bomb.close()
            host.resume()
            wait_until(lambda: threads_closing(host), "a close that blocks")
        connection, filler = stack.enter_context(connect(path)), stack.enter_context(open(os.eventfd(0)))
        before = descriptors()
        pause(host)
        for _ in range(40):
            socket.send_fds(connection, [message(GET_FEATURES)], [filler.fileno()] * 8)
        host.resume()
        wait_until(lambda: descriptors() >= before + (320 if without_guard else 60), "them to pile up")
        for _ in range(100):  # each takes the daemon a turn of its loop, as a message does
            host.state()
        assert (descriptors() < before + 100) == (not without_guard)


@pytest.mark.parametrize("without_guard", ["", "full_closer_takes_no_more"])
def test_so_are_the_closes_that_block_in_the_fd_proxy(make_lab, without_guard):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    path, most = export(lab, host.mount), 64

    def is_stuck(count):
        """Each question takes the daemon a turn of its loop."""
        turns = itertools.count() if without_guard or count == 1 else range(100)
        return any(host.state() and len(threads_closing(host)) == count for _ in turns)

    with contextlib.ExitStack() as stack:
        for count in range(1, most + 2):
            pause(host)
            with stack.enter_context(lingering_socket()) as bomb:
                on_a_connection_that_is_turned_away(None, path, bomb)
            host.resume()
            if not is_stuck(count):
                break
        assert (len(threads_closing(host)) <= most) == (not without_guard)


@pytest.mark.parametrize("without_guard", ["", "memory_is_freed_after_exit"])
def test_no_restart_waits_for_the_last_daemons_memory_to_be_unmapped(make_lab, without_guard):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    with connect(export(lab, host.mount)) as connection, open(os.memfd_create("guest-ram")) as memory:
        os.ftruncate(memory.fileno(), 1 << 30)
        table = struct.pack("IIQQQQ", 1, 0, 0, 1 << 30, 0, 0)
        socket.send_fds(connection, [message(SET_MEMORY_TABLE, table)], [memory.fileno()])
        connection.sendall(message(GET_FEATURES))
        connection.recv(20)
        assert "guest-ram" not in Path(f"/proc/{host.pid}/maps").read_text()
        holders = host.children("atsfs-memory")
        try:
            for holder in holders:
                # It waits for every thread. The end of a pipe could come before the last.
                assert f"Pid:\t{host.pid}\n" in Path(f"/proc/{holder}/fdinfo/0").read_text()
                os.kill(holder, SIGSTOP)  # as if the unmapping took for ever
            host.kill_daemon().start()
            connection.sendall(message(GET_FEATURES))
            assert len(connection.recv(20)) == 20
            is_still_mapped = any("atsfs-hatch" in Path(f"/proc/{pid}/maps").read_text() for pid in holders)
            assert is_still_mapped == (not without_guard)
            # So the host's lock still proves that nothing of the last daemon can reach the array.
            assert all(os.listdir(f"/proc/{pid}/fd") == ["0"] for pid in holders)
        finally:
            for holder in holders:
                os.kill(holder, SIGCONT)
    wait_until(lambda: not any(map(is_running, holders)), "the memory to be freed")


@pytest.mark.parametrize("without_guard", ["", "strangers_things_go_on_a_thread"])
def test_a_dead_guests_memory_is_not_freed_on_the_daemons_own_thread(make_lab, tmp_path, without_guard):
    """Whoever drops the last reference frees it. So that thread may drop none, by a close or an munmap."""
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    size, memory = 1 << 30, os.memfd_create("guest-ram", os.MFD_ALLOW_SEALING)
    os.posix_fallocate(memory, 0, size)
    fcntl.fcntl(memory, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
    with connect(export(lab, host.mount)) as connection:
        table = struct.pack("IIQQQQ", 1, 0, 0, size, 0, 0)
        socket.send_fds(connection, [message(SET_MEMORY_TABLE, table)], [memory])
        os.close(memory)
        connection.sendall(message(GET_FEATURES))
        connection.recv(20)
        mapper, = host.children("atsfs-rings") or [host.pid]
        flags = re.search(r"guest-ram.*?VmFlags:(.*?)\n", Path(f"/proc/{mapper}/smaps").read_text(), re.S)
        assert "lo" not in flags[1].split(), "the guest's memory must stay free to be swapped"
        assert without_guard or "guest-ram" not in Path(f"/proc/{host.pid}/maps").read_text()
        with traced(host, f"-qqyo{tmp_path}/trace", "--trace=%desc,munmap"):
            connection.close()
            wait_until(lambda: host.call("exports")[0]["state"] == "idle", "the guest to be missed")
            # The daemon has a copy until its keeper has closed one.
            wait_until(lambda: not has_open(host.pid, "guest-ram") and host.state(), "its last close")
            wait_until(lambda: "closer" not in threads(host.pid), "the freeing")
            assert "guest-ram" not in Path(f"/proc/{host.pid}/maps").read_text() and host.state()
    calls = (tmp_path / "trace").read_text().splitlines()
    frees = rf"^(close|dup[23]|mmap|fallocate|ftruncate)\(.*guest-ram|^close_range|^munmap\(\w+, {size}\)"
    drops = [call for call in calls if re.search(frees, call)]
    assert calls and bool(drops) == bool(without_guard), drops


@pytest.mark.parametrize("without_guard", ["", "log_never_blocks"])
def test_a_full_pipe_on_stderr_costs_only_lines(make_lab, without_guard):
    lab = make_lab(hosts=0)
    mount = lab.directory / "mnt"
    mount.mkdir()
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    host = Host("h0", lab.url, lab.directory)
    host.process = subprocess.Popen(
        [program("atsfs", HOOKS), "mount", lab.url, mount, "--host", "h0", "--metrics", "off",
         "--run-directory", host.run_directory], stderr=writer, start_new_session=True,
        env=os.environ | {"ATSFS_REMOVE_GUARD": without_guard})
    host.pid = host.process.pid
    lab.hosts.append(host)
    host.wait_until_mounted()
    os.set_blocking(reader, False)
    wait_until(lambda: b"is mounted" in drain(reader), "its first lines")
    os.write(writer, bytes(4096))

    def drop_its_connection():
        logins = sum(event["event"] == "login" for event in lab.san.audit())
        lab.san.fault("drop", host="h0")
        return lambda: sum(event["event"] == "login" for event in lab.san.audit()) > logins

    has_logged_in = drop_its_connection()
    blocked = wait_until(lambda: threads(host.pid, "pipe_write"), "a line to be logged")
    assert blocked == (["atsfs"] if without_guard else ["log"])
    own = Path(f"/proc/{host.pid}/task/{host.pid}/wchan")  # a thread without a name is "atsfs" too
    assert ("pipe_write" in own.read_text()) == bool(without_guard)
    if not without_guard:
        wait_until(has_logged_in, "a new login")
        (mount / "file").write_text("written meanwhile")
        assert threads(host.pid, "pipe_write") == blocked
        host.process.terminate()
        assert host.process.wait(60) == 0  # with the pipe still full
    os.close(reader), os.close(writer)


def drain(pipe):
    with contextlib.suppress(BlockingIOError):
        return os.read(pipe, 1 << 16)
    return b""


@pytest.mark.parametrize("without_guard", ["", "guest_pins_the_mount"])
def test_umount_is_refused_under_an_exports_guest(make_lab, without_guard):
    lab = make_lab(hosts=0)
    host = add_host(lab, without_guard)
    umount = lambda: subprocess.run(["umount", host.mount], capture_output=True, text=True).stderr
    with connect(export(lab, host.mount)):
        assert ("busy" in umount()) == (not without_guard)
    if not without_guard:
        wait_until(lambda: umount() == "", "the mount to be free")
    assert host.wait_for_exit() == 0


@contextlib.contextmanager
def default_run_directories(lab, without_guard=""):
    """Yields mount(url, directory), for daemons of one machine with no --run-directory."""
    name = f"local-{os.getpid()}"

    def mount(url, directory):
        host = Host(name, url, lab.directory / directory, ["--initiator-name", f"iqn.test:{name}"], HOOKS)
        host.run_directory, host.environment = None, {"ATSFS_REMOVE_GUARD": without_guard}
        lab.hosts.append(host)
        return host.start(wait=False)

    try:
        yield mount
    finally:
        for host in lab.hosts:
            host.remove()
        for directory in Path("/run/atsfs").glob(f"{name}-*"):
            shutil.rmtree(directory)


@pytest.mark.parametrize("without_guard", ["", "run_directory_follows_the_lun"])
def test_a_second_mount_under_another_spelling_is_refused_and_does_no_harm(make_lab, without_guard):
    lab = make_lab(hosts=0)
    with default_run_directories(lab, without_guard) as mount:
        first = mount(lab.url, "first")
        first.wait_until_mounted()
        second = mount(lab.url.replace("127.0.0.1", "localhost"), "second")
        # Without the guard it gets a run directory of its own, and only its name's lock stops it.
        refusal = "is using this LUN as" if without_guard else "another daemon on this machine"
        assert second.wait_for_exit() == 1 and refusal in second.log_text()
        (first.mount / "file").write_text("unharmed")
        assert "is down" not in first.log_text() and first.state()["rejoins"] == 0


def test_an_export_and_its_guest_outlive_a_change_of_paths(make_lab):
    lab = make_lab(hosts=0, san_options={"portals": 2})
    one, two = lab.san.urls
    with default_run_directories(lab) as mount:
        host = mount(one, "h")
        host.wait_until_mounted()
        path = export(lab, host.mount)
        for url in f"{two},{one}", f"{one},{two}":
            with connect(path):
                host.kill()
                host = mount(url, "h")
                host.wait_until_mounted()
                assert [entry["state"] for entry in host.call("exports")] == ["connected"]
    lab.check()


def test_the_daemon_stays_in_memory(make_lab, tmp_path):
    """In a machine of its own, where root has every capability."""
    lab, host = make_lab(hosts=0), KernelHost(tmp_path)
    with host.guest:
        host.guest.wait_until_ready()
        assert host.start(lab.url.replace("127.0.0.1", "10.0.2.2")), host.log()
        host.run("dd if=/dev/zero of=/mnt/file bs=1M count=4 conv=fsync")
        assert host.run("cat /proc/$daemon/oom_score_adj") == "-1000"
        unlocked = host.run("grep '^VmFlags:.* wr ' /proc/$daemon/smaps | grep -vc ' lo ' || true")
        assert unlocked == "0"


def test_a_guest_that_withholds_its_start_time_holds_up_nobody_else(make_lab, tmp_path):
    """Before Linux 6.9, which strace imitates, we need its /proc/PID/stat. That waits while it is
    stuck in exec, which a pipe in the file's place imitates."""
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    hostile, neighbours = export(lab, host.mount), export(lab, host.mount, "neighbour")
    old_kernel = ["strace", "-o", os.devnull, "-e", "trace=fstatfs", "-e", "inject=fstatfs:error=ENOSYS"]
    caller = """import socket, sys
guest = socket.socket(socket.AF_UNIX)
input()
guest.connect(sys.argv[1])
print(guest.recv(1), flush=True)
input()"""
    os.mkfifo(tmp_path / "stat")
    with contextlib.ExitStack() as cleanup:
        def start(*words):
            pipe = subprocess.PIPE
            process = cleanup.enter_context(subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe))
            cleanup.callback(process.terminate)
            return process

        assert b"attached" in start(*old_kernel, "-p", str(host.pid)).stderr.readline()
        guest = start("/usr/bin/python3", "-c", caller, hostile)
        subprocess.run(["mount", "--bind", tmp_path / "stat", f"/proc/{guest.pid}/stat"], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", f"/proc/{guest.pid}/stat"])
        cleanup.callback(os.close, os.open(tmp_path / "stat", os.O_RDWR))
        os.write(guest.stdin.fileno(), b"\n")
        assert select.select([guest.stdout], [], [], 20)[0] and guest.stdout.readline() == b"b''\n"
        start_time = Path("/proc/self/stat").read_bytes().rsplit(b")")[-1].split()[19]
        with connect(neighbours):
            records = (host.run_directory / "exports").iterdir()
            assert any(start_time in record.read_bytes() for record in records if record.is_file())
        (host.mount / "file").write_text("written meanwhile")
    connect(hostile).close()
