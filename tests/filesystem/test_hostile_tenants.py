"""No tenant or user harms others. What would harm the machine is shown small."""

import contextlib
import importlib
import os
from pathlib import Path
from xml.etree import ElementTree

import pytest
from cast import NAMED_QEMU, create, fence, memory_kib, outcome
from tenants import heartbeat_stops, locked_page, own_image, own_socket, slow_punch

from lab_host import RESTART
from mounted import NOBODY, KiB, MiB, TiB
from processes import ROOT, free_port, wait_until


def load_hook(monkeypatch, module):
    monkeypatch.syspath_prepend(ROOT / "packaging/libvirt")
    return importlib.import_module(f"atsfs_hook.{module}")


def threads_waiting_for_a_page(host):
    names = []
    proxies = (Path(f"/proc/{proxy}") for proxy in host.children("atsfs-answers"))
    for thread in (*Path(f"/proc/{host.pid}/task").iterdir(), *proxies):
        with contextlib.suppress(OSError):
            if (thread / "wchan").read_text().startswith(("folio_wait", "folio_lock", "__folio_lock")):
                names.append((thread / "comm").read_text().strip())
    return names


def test_slow_interrupts_do_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    cast.program("/", user=NOBODY, imports="attacks").do(f"slow_interrupts('{own_socket(lab)}')")
    assert not heartbeat_stops(lab), "the heartbeat has stopped"


@pytest.mark.alone
def test_a_slow_punch_in_a_ring_does_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    with slow_punch(cast, own_socket(lab)):
        assert not heartbeat_stops(lab), "the heartbeat has stopped"


def test_reads_into_shrunk_memory_do_not_grow_the_daemon(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    qemu.do("more = os.memfd_create('more'); os.ftruncate(more, GiB); disk.share(more); disk.is_heard()")
    before = memory_kib(lab.hosts[0], "RssAnon")
    qemu.do("os.ftruncate(more, 0)")
    qemu.ask("all(disk.succeeds(READ, GiB + piece * 16 * MiB, 16 * MiB, seconds=5) for piece in range(8))")
    assert (memory_kib(lab.hosts[0], "RssAnon") - before) * KiB < 64 * MiB, "the daemon keeps what was read"


def test_one_qemu_cannot_map_more_through_two_sockets_than_through_one(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end")
    qemu.do("disks = []; more = os.memfd_create('sparse'); os.ftruncate(more, 5 * TiB)")
    for name in ("first", "second"):
        qemu.do(f"disks.append(FrontEnd('{own_socket(lab, name)}')); disks[-1].share(more); disks[-1].is_heard()")
    assert memory_kib(lab.hosts[0], "VmSize") * KiB < 9 * TiB, "the daemon has mapped it twice"


@pytest.mark.alone
@pytest.mark.parametrize("user", [0, NOBODY])
def test_a_read_into_a_locked_page_does_not_stop_the_heartbeat(cast, user):
    lab = cast.lab(hosts=1)
    image = create(lab.hosts[0].mount / "image")
    with locked_page(cast, lab, user) as program:
        program.do(f"read_into(pages, '{image}')")
        wait_until(lambda: threads_waiting_for_a_page(lab.hosts[0]), "the answer to wait")
        assert not heartbeat_stops(lab), "the heartbeat has stopped"


@pytest.mark.parametrize("way", ["mount", "file", "failure", "ended export"])
def test_a_read_into_a_locked_page_holds_up_no_other_user(cast, way):
    lab = cast.lab(hosts=1 + (way == "failure"), mount_options=["--workers", "1", "--eager-workers"])
    host = lab.hosts[0]
    path = image = own_image(host, "image")
    if way in ("file", "ended export"):
        path = host.directory / "file"
        lab.atsfs("limit", image, "--iops", "1")
        lab.atsfs("export", image, "--file", path)
    with locked_page(cast, lab) as program:
        program.do(f"f = os.open('{path}', os.O_RDONLY | os.O_DIRECT); requests = Requests(1, 4096)")
        if way == "failure":
            fence(lab, host)
        if way == "ended export":  # the cap keeps the last read in the kernel
            program.do("spare = mmap.mmap(-1, 4096); many = Requests(128, 4096)")
            program.do("for _ in range(100): many._submit(READ, f, address_of(spare), 4096, 0)")
        program.do("requests._submit(READ, f, address_of(pages), 4096, 0)")
        if way == "ended export":
            lab.atsfs("unexport", image, "--force", check=False)
        else:
            assert wait_until(lambda: threads_waiting_for_a_page(host), "the answer to wait") == ["atsfs-answers"]
        neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, bytes(MiB))")
        assert neighbour.ask("sum(len(os.pread(f, MiB, 0)) for _ in range(20))") == 20 * MiB


def test_many_users_who_keep_reading_leave_a_thread_for_the_next(cast):
    host, = cast.lab(hosts=1).hosts
    users = cast.holder(create(host.mount / "image"), flags="os.O_RDONLY | os.O_DIRECT")
    users.do("def read_as(user):\n os.setresuid(user, user, 0); os.pread(f, 4096, 0); os.setresuid(0, 0, 0)")
    threads = lambda: len(os.listdir(f"/proc/{host.pid}/task"))
    before = threads()
    users.do("for user in range(200000, 200500): read_as(user)")
    assert threads() - before < 250, "idle threads are kept for their users"


def test_a_restart_is_refused_while_an_answer_waits_for_a_locked_page(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    image = own_image(host, "image")
    check = lambda: lab.atsfs("restart", "--check", host.mount, check=False)
    with locked_page(cast, lab, user=0) as program:
        program.do(f"read_into(pages, '{image}')")
        wait_until(lambda: "a read of user 0 waits" in check().stderr, "a refusal", 30)
    wait_until(lambda: check().returncode == 0, "the answer to be sent")


def test_a_message_for_one_ring_leaves_the_others_on_their_worker(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "1"])
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}', rings=64)")
    assert qemu.ask("disk.succeeds(READ, length=4096)")
    workers = []
    for thread in Path(f"/proc/{lab.hosts[0].pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # some threads are brief
            if (thread / "comm").read_text().startswith("worker"):
                workers.append(thread)
    sleeps = lambda: sum(int(line.split()[1]) for thread in workers
                         for line in (thread / "status").read_text().splitlines() if line.startswith("voluntary"))
    before = sleeps()
    qemu.do("for ring in range(64): disk.send(GET_VRING_BASE, struct.pack('II', ring, 0)); disk._socket.recv(20)")
    assert 0 < sleeps() - before < 64 * 16, "each message has fetched every ring"


def test_a_users_locks_add_no_work_to_each_scrape(cast):
    host, = cast.lab(hosts=1).hosts
    for name in range(10):
        (host.mount / str(name)).touch(0o644)
    user = cast.program(host.mount, user=NOBODY, imports="attacks")
    user.do("files = [os.open(str(name), os.O_RDONLY) for name in range(10)]; wait, done = os.pipe()")
    user.do("def lock():\n for f in files: set_lock(f, fcntl.F_RDLCK, 100)\n os.write(done, b'x'); time.sleep(600)")
    user.do("for _ in range(10): in_child(lock); os.read(wait, 1)")
    assert not host.state()["stopped_guests"], "with no fence, its processes are listed as stopped guests"


def test_what_is_remembered_of_a_users_guests_is_bounded(cast):
    host, = cast.lab(hosts=1).hosts
    for name in range(128):
        (host.mount / str(name)).touch(0o644)
    user = cast.program(host.mount, user=NOBODY, imports="attacks")
    user.do("files = [os.open(str(name), os.O_RDONLY) for name in range(128)]; wait, done = os.pipe()")
    user.do("""def lock():
        try:
            for f in files: set_lock(f, fcntl.F_RDLCK, 100)
        finally:
            os.write(done, b'x'); time.sleep(600)""")
    for _ in range(130):
        user.do("in_child(lock); os.read(wait, 1)")
    assert len(os.listdir(host.run_directory / "guests")) == 16384


def test_scrapes_that_come_together_share_their_snapshots(cast):
    port = free_port()
    host = cast.lab(hosts=0).add_host(options=["--metrics", f"127.0.0.1:{port}"])
    (host.mount / "file").touch(0o644)
    user = cast.program(host.mount, user=NOBODY, imports="attacks").do("wait, done = os.pipe()")
    user.do("def lock():\n set_lock(os.open('file', os.O_RDONLY), fcntl.F_RDLCK, 100); os.write(done, b'x'); time.sleep(600)")
    user.do("for _ in range(200): in_child(lock); os.read(wait, 1)")
    user.do(f"connect = lambda: socket.create_connection(('127.0.0.1', {port}))")

    def snapshots_for_scrapes(at_once):
        """Each snapshot has its own age of the heartbeat, to the nanosecond."""
        user.do("answers = set()")
        for _ in range(200 // at_once):
            user.do(f"clients = [connect() for _ in range({at_once})]")
            host.pause()
            user.do("for client in clients: client.send(b'GET /metrics HTTP/1.0\\r\\n\\r\\n')")
            host.resume()
            user.do("answers.update(client.makefile('rb').read() for client in clients)")
        assert user.ask("all(b'} 0' in answer.partition(b'stopped_guests{')[2].splitlines()[0] for answer in answers)")
        return user.ask("len(answers)")

    assert snapshots_for_scrapes(at_once=200) < snapshots_for_scrapes(at_once=1) / 4


def test_a_link_in_place_of_a_socket_does_not_hang_a_restart(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (host.directory / "tenant").mkdir()
    os.chown(host.directory / "tenant", NOBODY, NOBODY)
    socket = own_socket(lab, "tenant/socket")
    neighbour = cast.holder(host.mount / "neighbour")
    cast.program("/", user=NOBODY).do(f"os.unlink('{socket}'); os.symlink('{host.mount}/x', '{socket}')")
    host.kill_daemon(RESTART).start(wait=False)
    assert outcome(neighbour, "os.write(f, b'x')") is None, "another guest's write hangs"


def test_a_link_in_place_of_a_sockets_directory_leads_the_daemon_nowhere(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    home, roots = host.directory / "tenant", host.directory / "roots"
    for directory in (home, home / "sockets", roots):
        directory.mkdir()
    os.chown(home, NOBODY, NOBODY)
    path = own_socket(lab, "tenant/sockets/name")
    (roots / "name").touch()
    cast.program(home, user=NOBODY).do(f"os.rename('sockets', 'aside'); os.symlink('{roots}', 'sockets')")
    lab.atsfs("unexport", host.mount / "name")
    assert (roots / "name").exists() and not os.listdir(home / "aside")
    refused = lab.atsfs("export", host.mount / "name", "--socket", path.with_name("other"), check=False)
    assert "not root's" in refused.stderr and os.listdir(roots) == ["name"]

    os.lchown(home / "sockets", 0, 0)
    lab.atsfs("export", host.mount / "name", "--socket", path.with_name("other"))
    assert (roots / "other").is_socket()


def test_a_socket_can_be_made_on_a_mount_that_only_a_container_sees(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (hidden := host.directory / "hidden").mkdir()
    container = cast.program("/").do(f"assert libc.mount(b'none', b'{hidden}', b'tmpfs', 0, None) == 0")
    container.do(f"os.chdir('{hidden}'); assert libc.umount2(b'.', 2) == 0; os.mkdir('sockets')")
    path = Path(f"/proc/{container.process.pid}/cwd/sockets/socket")
    lab.atsfs("export", create(host.mount / "image"), "--socket", path)
    assert path.is_socket()


@pytest.mark.parametrize("is_accepted", [True, False])
def test_a_reused_process_id_ties_no_export_to_a_stranger(cast, is_accepted):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    qemu = cast.program("/", user=NOBODY, imports="attacks").do("connection = socket.socket(socket.AF_UNIX)")
    if not (is_accepted or qemu.ask("knows_peers_pidfd()")):
        pytest.skip("before Linux 6.5 a socket knows only its peer's id")
    path, guest = own_socket(lab), lambda: host.call("exports")[0]["guest_process"]
    if not is_accepted:
        host.pause()
    caller = qemu.ask(f"connect_from_a_child(connection, '{path}')")
    if is_accepted:
        wait_until(lambda: guest() == caller, "the export to have its guest")
        qemu.do("connection.send(struct.pack('III', GET_FEATURES, 1, 0)); connection.recv(20)")
    qemu.do(f"os.kill({caller}, signal.SIGKILL); os.waitpid({caller}, 0)")
    cast.program("/", imports="attacks").do(f"start_process_with_id({caller})")
    if is_accepted:
        host.kill_daemon(RESTART).start()
    else:
        host.resume()
    qemu.ask("connection.send(struct.pack('III', GET_FEATURES, 1, 0)) and connection.recv(20)")
    assert guest() != caller


def test_the_hook_does_not_destroy_a_domain_for_a_strangers_loss(cast, monkeypatch):
    lab = cast.lab()
    host, peer = lab.hosts
    monkeypatch.setenv("PATH", f"{Path(host.program).parent}:{os.environ['PATH']}")
    hook, calls = load_hook(monkeypatch, "resumer"), lab.directory / "virsh"
    monkeypatch.setattr(hook, "VIRSH", ["sh", "-c", f'echo "$@" >> {calls}', "sh"])
    calls.touch()
    image = create(host.mount / "image")
    guest = cast.holder(image, name=NAMED_QEMU).do("for byte in 100, 101, 201: set_lock(f, fcntl.F_RDLCK, byte)")
    guest.do("os.pwrite(f, bytes(4096), 0); os.fsync(f)")
    stranger = cast.holder(own_image(host, "own"), name="qemu-nbd", user=NOBODY)
    stranger.do("os.write(f, b'x'); os.open('image', os.O_RDONLY)")
    fence(lab, host)
    cast.holder(peer.mount / "own").do("os.write(f, b'y'); os.close(f)")

    refused, status = set(), ElementTree.fromstring(f"""
        <domstatus pid='{guest.process.pid}' state='running'><domain><name>web</name>
          <metadata><resume xmlns='urn:atsfs:libvirt:resume' mountpoint='{host.mount}' end-if-taken='yes'/></metadata>
          <devices><disk><source file='{image}'/><target dev='vda'/></disk></devices>
        </domain></domstatus>""")
    for _ in range(2):
        list(hook.resume_suspended({"web": status}, refused))
    assert "destroy" not in calls.read_text(), "it destroyed the domain"
    guest.do("os.pwrite(f, bytes(4096), 0); os.fsync(f)")


@pytest.mark.alone
def test_one_qemus_flood_does_not_fail_anothers_fsync(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    lab.atsfs("limit", own_image(host, "flooded"), "--iops", "500")
    guest = cast.holder(own_image(host, "other"), user=NOBODY).do("set_lock(f, fcntl.F_RDLCK, QEMU_WRITES)")
    cast.program(host.mount, user=NOBODY, imports="attacks").do("flood_with_reads('flooded')")
    save = "for _ in range(150): os.pwrite(f, bytes(4096), 0); os.fsync(f); os.stat('other'); time.sleep(0.1)"
    assert outcome(guest, save, seconds=30) != "EAGAIN", "the other guest got EAGAIN"


def test_a_user_cannot_open_the_hooks_lock(tmp_path, monkeypatch):
    hook, real_open = load_hook(monkeypatch, "task_locks"), os.open
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", lambda path, *more: real_open(tmp_path / Path(path).name, *more))
        assert hook.becomes_the_only("resume")
    lock, = tmp_path.iterdir()
    assert not lock.stat().st_mode & 0o004, "anybody can hold it, which stops the hook's resumes"


def test_a_files_name_cannot_forge_a_line_of_the_log(cast):
    lab = cast.lab()
    write = "os.write(os.open('a\\nforged', os.O_RDWR | os.O_CREAT), b'x')"
    cast.program(lab.hosts[0].mount, name=NAMED_QEMU).do(write)
    fence(lab, lab.hosts[0])
    cast.program(lab.hosts[1].mount).do(write)
    lab.atsfs("resume", lab.hosts[0].mount, check=False)
    assert "\nforged" not in lab.hosts[0].log_text(), "a line begins with the name's second half"
