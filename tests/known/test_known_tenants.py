"""Open bugs by which one tenant or user harms others. Those that would harm the machine are shown small."""

import time

import pytest
from cast import memory_kib, outcome
from tenants import locked_page, own_image, own_socket, slow_punch

from known_issues import expect, known_issue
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
