"""Open bugs by which one tenant or user harms others. Those that would harm the machine are shown small."""

import time

import pytest
from cast import comes_true, memory_kib, outcome
from tenants import heartbeat_stops, locked_page, own_image, own_socket, slow_punch

from known_issues import expect, known_issue
from lab_host import RESTART
from mounted import NOBODY, KiB, MiB


@pytest.mark.alone
@known_issue("guests share the thread that touches their memory")
def test_a_slow_punch_in_a_ring_holds_up_no_other_guest(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "1"])
    neighbour = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab, 'other')}')")
    with slow_punch(cast, own_socket(lab)):
        time.sleep(1)
        expect(neighbour.ask("disk.read(seconds=5)"), "another guest's read waits")


@known_issue("a page that a guest has not touched is charged to whoever does so first")
def test_reads_into_sparse_memory_are_not_charged_to_the_daemon(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    qemu.do("more = os.memfd_create('more'); os.ftruncate(more, GiB); disk.share(more); disk.is_heard()")
    before = memory_kib(lab.hosts[0], "RssShmem")
    qemu.ask("all(disk.succeeds(READ, GiB + piece * 16 * MiB, 16 * MiB) for piece in range(8))")
    expect((memory_kib(lab.hosts[0], "RssShmem") - before) * KiB < 64 * MiB, "the daemon has made those pages")


@known_issue("an answer that waits for a page keeps its buffer")
def test_many_reads_into_a_locked_page_hold_up_no_other_user(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "0"])
    host, = lab.hosts
    paths = [str(own_image(host, name)) for name in "abc"]
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, bytes(MiB))")
    with locked_page(cast, lab) as program:
        program.do(f"kept = hold_read_buffers(pages, {paths})")
        time.sleep(1)
        expect(outcome(neighbour, "os.pread(f, MiB, 0)", seconds=5) is None, "another user's read waits")


@pytest.mark.alone
@known_issue("the core maps a guest's memory, which takes a lock that a punch holds")
def test_memory_that_is_shared_during_a_slow_punch_does_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    with slow_punch(cast, own_socket(lab), "share_during_a_slow_punch"):
        expect(not heartbeat_stops(lab), "the heartbeat has stopped")


@known_issue("a thread that waits for a page keeps its process from ending")
def test_a_daemon_can_end_in_spite_of_a_read_into_a_locked_page(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    image = own_image(host, "image")
    with locked_page(cast, lab) as program:
        program.do(f"read_into(pages, '{image}')")
        time.sleep(1)
        host.signal(RESTART)
        expect(comes_true(lambda: not host.is_running(), 5), "the old daemon stays, and keeps the next out")


@pytest.mark.alone
@known_issue("requests whose answers wait for a page keep their room in the backlog")
def test_many_reads_behind_a_locked_page_hold_up_no_other_users_write(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    image = own_image(host, "image")
    neighbour = cast.holder(host.mount / "neighbour").do("os.write(f, bytes(MiB))")
    with locked_page(cast, lab) as program:
        program.do(f"f = os.open('{image}', os.O_RDONLY | os.O_DIRECT); requests = Requests(20000, 65536)")
        program.do("for _ in range(16): requests._submit(READ, f, address_of(pages), 4096, 0)")
        outcome(program, "for _ in range(19000): requests.submit(READ, f, 0)")
        time.sleep(2)
        expect(outcome(neighbour, "os.pwrite(f, bytes(4096), 0)", seconds=5) is None, "another user's write waits")
