"""Open bugs by which one tenant or user harms others. Those that would harm the machine are shown small."""

import contextlib
import os
import time
import types
from pathlib import Path
from xml.etree import ElementTree

import pytest
from cast import NAMED_QEMU, abort_mount, create, fence, memory_kib, outcome

from known_issues import expect, known_issue
from lab_host import RESTART
from mounted import NOBODY, KiB, MiB, TiB
from processes import ROOT

HEARTBEATS_MISSED = 4


def own_socket(lab, name="socket"):
    host = lab.hosts[0]
    image = create(host.mount / Path(name).name)
    lab.atsfs("export", image, "--socket", host.directory / name, "--owner", "nobody")
    return host.directory / name


def own_image(host, name):
    os.chown(create(host.mount / name), NOBODY, NOBODY)
    return host.mount / name


def load_hook():
    hook = types.ModuleType("hook")
    exec((ROOT / "packaging/libvirt/atsfs").read_text(), hook.__dict__)
    return hook


def heartbeat_stops(lab, seconds=12):
    slot, since, end = None, None, time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        if slot != (slot := lab.json("inspect", lab.url, "slot", "h0")["records"]):
            since = time.monotonic()
        elif now - since > HEARTBEATS_MISSED:
            return True
        time.sleep(0.5)
    return False


@known_issue("the core writes to a guest's eventfds")
def test_slow_interrupts_do_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    cast.program("/", user=NOBODY, imports="attacks").do(f"slow_interrupts('{own_socket(lab)}')")
    expect(not heartbeat_stops(lab), "the heartbeat has stopped")


@pytest.mark.alone
@known_issue("the core touches a guest's rings")
def test_a_slow_punch_in_a_ring_does_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    puncher = cast.program("/", imports="attacks").ask(f"punch_slowly('{own_socket(lab)}')")
    try:
        expect(not heartbeat_stops(lab), "the heartbeat has stopped")
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(puncher, os.SCHED_OTHER, os.sched_param(0))


@known_issue("memory that a guest has taken back is replaced by the daemon's own")
def test_reads_into_shrunk_memory_do_not_grow_the_daemon(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    qemu.do("more = os.memfd_create('more'); os.ftruncate(more, GiB); disk.share(more); disk.is_heard()")
    before = memory_kib(lab.hosts[0], "RssAnon")
    qemu.do("os.ftruncate(more, 0)")
    qemu.ask("all(disk.succeeds(READ, GiB + piece * 16 * MiB, 16 * MiB, seconds=5) for piece in range(8))")
    expect((memory_kib(lab.hosts[0], "RssAnon") - before) * KiB < 64 * MiB, "the daemon keeps what was read")


@known_issue("nothing bounds what all sockets map together")
def test_one_qemu_cannot_map_more_through_two_sockets_than_through_one(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end")
    qemu.do("disks = []; more = os.memfd_create('sparse'); os.ftruncate(more, 5 * TiB)")
    for name in ("first", "second"):
        qemu.do(f"disks.append(FrontEnd('{own_socket(lab, name)}')); disks[-1].share(more); disks[-1].is_heard()")
    expect(memory_kib(lab.hosts[0], "VmSize") * KiB < 9 * TiB, "the daemon has mapped it twice")


@pytest.mark.alone
@known_issue("the core sends answers that can wait for a caller's page")
def test_a_read_into_a_locked_page_does_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    own, image = lab.directory / "own", create(lab.hosts[0].mount / "image")
    own.mkdir()
    try:
        cast.program("/", imports="attacks").do(f"read_into_a_locked_page('{own}', '{image}')")
        expect(not heartbeat_stops(lab), "the heartbeat has stopped")
    finally:
        abort_mount(own)


@known_issue("each process that takes QEMU's lock is remembered, and each scrape walks them all")
def test_a_users_locks_add_no_work_to_each_scrape(cast):
    host, = cast.lab(hosts=1).hosts
    for name in range(10):
        (host.mount / str(name)).touch(0o644)
    user = cast.program(host.mount, user=NOBODY, imports="attacks")
    user.do("files = [os.open(str(name), os.O_RDONLY) for name in range(10)]; wait, done = os.pipe()")
    user.do("def lock():\n for f in files: set_lock(f, fcntl.F_RDLCK, 100)\n os.write(done, b'x'); time.sleep(600)")
    user.do("for _ in range(10): in_child(lock); os.read(wait, 1)")
    expect(not host.state()["stopped_guests"], "with no fence, its processes are listed as stopped guests")


@known_issue("a starting daemon follows a link at an export's socket")
def test_a_link_in_place_of_a_socket_does_not_hang_a_restart(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (host.directory / "tenant").mkdir()
    os.chown(host.directory / "tenant", NOBODY, NOBODY)
    socket = own_socket(lab, "tenant/socket")
    neighbour = cast.holder(host.mount / "neighbour")
    cast.program("/", user=NOBODY).do(f"os.unlink('{socket}'); os.symlink('{host.mount}/x', '{socket}')")
    host.kill_daemon(RESTART).start(wait=False)
    expect(outcome(neighbour, "os.write(f, b'x')") is None, "another guest's write hangs")


@known_issue("the hook applies an answer about any process to the domain")
def test_the_hook_does_not_destroy_a_domain_for_a_strangers_loss(cast, monkeypatch):
    lab = cast.lab()
    host, peer = lab.hosts
    monkeypatch.setenv("PATH", f"{Path(host.program).parent}:{os.environ['PATH']}")
    hook, calls = load_hook(), lab.directory / "virsh"
    hook.VIRSH = ["sh", "-c", f'echo "$@" >> {calls}', "sh"]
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
          <devices><disk><source file='{image}'/></disk></devices>
        </domain></domstatus>""")
    for _ in range(2):
        list(hook.resume_suspended({"web": status}, refused))
    expect("destroy" not in calls.read_text(), "it destroyed the domain")


@pytest.mark.alone
@known_issue("an fsync is counted against its user, and not its disk")
def test_one_qemus_flood_does_not_fail_anothers_fsync(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    lab.atsfs("limit", own_image(host, "flooded"), "--iops", "500")
    guest = cast.holder(own_image(host, "other"), user=NOBODY).do("set_lock(f, fcntl.F_RDLCK, QEMU_WRITES)")
    cast.program(host.mount, user=NOBODY, imports="attacks").do("flood_with_reads('flooded')")
    save = "for _ in range(150): os.pwrite(f, bytes(4096), 0); os.fsync(f); time.sleep(0.1)"
    expect(outcome(guest, save, seconds=30) != "EAGAIN", "the other guest got EAGAIN")


@known_issue("the hook makes its lock with the default mode")
def test_a_user_cannot_open_the_hooks_lock(tmp_path):
    hook = load_hook()
    hook.open = lambda path, *more, **options: open(tmp_path / Path(path).name, *more, **options)
    hook.resumable_domains = dict
    hook.watch()
    lock, = tmp_path.iterdir()
    expect(not lock.stat().st_mode & 0o004, "anybody can hold it, which stops the hook's resumes")


@known_issue("a refused resume logs a path as it is")
def test_a_files_name_cannot_forge_a_line_of_the_log(cast):
    lab = cast.lab()
    write = "os.write(os.open('a\\nforged', os.O_RDWR | os.O_CREAT), b'x')"
    cast.program(lab.hosts[0].mount, name=NAMED_QEMU).do(write)
    fence(lab, lab.hosts[0])
    cast.program(lab.hosts[1].mount).do(write)
    lab.atsfs("resume", lab.hosts[0].mount, check=False)
    expect("\nforged" not in lab.hosts[0].log_text(), "a line begins with the name's second half")
