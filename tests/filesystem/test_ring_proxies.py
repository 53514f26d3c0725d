"""Whatever a QEMU does to its memory holds up only the process that maps it."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from cast import memory_kib
from tenants import heartbeat_stops, own_socket, slow_punch

from lab_host import RESTART
from mounted import NOBODY, KiB, MiB
from processes import program, wait_until


def ring_proxy_of(host):
    (proxy,) = host.children("atsfs-rings")
    return proxy


def count_threads(host, name):
    count = 0
    for thread in Path(f"/proc/{host.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            count += (thread / "comm").read_text().strip() == name
    return count


def has_ended(process):
    try:
        return "\nState:\tZ" in Path(f"/proc/{process}/status").read_text()
    except OSError:
        return True


@pytest.mark.alone
def test_a_slow_punch_in_a_ring_holds_up_no_other_guest(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "1"])
    neighbour = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab, 'other')}')")
    with slow_punch(cast, own_socket(lab)):
        time.sleep(1)
        assert neighbour.ask("disk.read(seconds=5)"), "another guest's read waits"


def test_reads_into_sparse_memory_are_not_mapped_by_the_daemon(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", user=NOBODY, imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    qemu.do("more = os.memfd_create('more'); os.ftruncate(more, GiB); disk.share(more); disk.is_heard()")
    before = memory_kib(lab.hosts[0], "RssShmem")
    qemu.ask("all(disk.succeeds(READ, GiB + piece * 16 * MiB, 16 * MiB) for piece in range(8))")
    assert (memory_kib(lab.hosts[0], "RssShmem") - before) * KiB < 64 * MiB, "the daemon has made those pages"


@pytest.mark.alone
def test_memory_that_is_shared_during_a_slow_punch_does_not_stop_the_heartbeat(cast):
    lab = cast.lab(hosts=1)
    with slow_punch(cast, own_socket(lab), "share_during_a_slow_punch"):
        assert not heartbeat_stops(lab), "the heartbeat has stopped"


@pytest.mark.parametrize("ending", [RESTART, signal.SIGKILL])
def test_a_stuck_proxy_ends_with_its_daemon_and_the_next_serves_its_request(cast, ending):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    assert qemu.ask("disk.writes(b'a')")
    proxy = ring_proxy_of(host)
    os.kill(proxy, signal.SIGSTOP)
    assert not qemu.ask("disk.writes(b'b', seconds=1)")
    host.kill_daemon(ending).start()
    wait_until(lambda: has_ended(proxy), "the proxy to end")
    assert qemu.ask("disk.connect()")
    wait_until(lambda: qemu.ask("disk._answered() == disk._sent"), "the write's answer")
    assert qemu.ask("disk.read() == b'b'")


@pytest.mark.parametrize("ending", [signal.SIGSTOP, signal.SIGKILL])
def test_a_write_whose_next_piece_never_comes_lets_its_connection_end(cast, ending):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    socket = own_socket(lab)
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{socket}')")
    qemu.do("disk.memory[BUFFER:BUFFER + 16 * MiB] = b'a' * 16 * MiB")
    assert qemu.ask("disk.succeeds(WRITE, length=16 * MiB)")
    proxy = ring_proxy_of(host)
    stall = lab.san.fault("stall", op="write")
    qemu.do("disk.memory[BUFFER:BUFFER + 16 * MiB] = b'b' * 16 * MiB; disk.succeeds(WRITE, length=16 * MiB, seconds=0)")
    wait_until(lambda: any(each["sectors"] * 512 > 64 * KiB for each in lab.san.held()), "a piece")
    os.kill(proxy, ending)
    lab.san.clear(stall)
    qemu.do("disk._socket.close()")
    wait_until(lambda: has_ended(proxy), "the proxy to end")
    qemu.do(f"disk = FrontEnd('{socket}')")
    assert qemu.ask("disk.succeeds(READ, length=16 * MiB)")
    assert qemu.ask("disk.memory[BUFFER:BUFFER + 16 * MiB] == b'b' * 4 * MiB + b'a' * 12 * MiB")


def test_an_interrupt_that_blocks_holds_up_only_its_own_connection(cast):
    lab = cast.lab(hosts=1, mount_options=["--workers", "1"])
    socket = own_socket(lab)
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{socket}')")
    proxy = ring_proxy_of(lab.hosts[0])
    neighbour = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab, 'other')}')")
    qemu.do("call = os.eventfd(0); os.eventfd_write(call, 2**64 - 2); disk.send(SET_VRING_CALL, bytes(8), [call])")
    assert qemu.ask("disk.is_heard() and disk.succeeds(READ, length=4096)")
    wait_until(lambda: "eventfd_write" in Path(f"/proc/{proxy}/stack").read_text(), "the interrupt to block")
    assert neighbour.ask("disk.writes(b'a')")
    qemu.do("disk._socket.close()")
    wait_until(lambda: has_ended(proxy), "the proxy to end")
    assert qemu.ask(f"FrontEnd('{socket}').writes(b'b')")


def test_the_memory_of_large_requests_is_given_back(cast):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    assert qemu.ask("disk.writes(b'a')")
    before = memory_kib(host, "RssShmem")
    assert qemu.ask("disk.succeeds(READ, length=4 * MiB)")
    wait_until(lambda: (memory_kib(host, "RssShmem") - before) * KiB < MiB, "the pages to be freed")


def test_a_front_end_with_no_inflight_area_can_reconnect_after_its_proxy_is_killed(cast):
    lab = cast.lab(hosts=1)
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    assert qemu.ask("disk.writes(b'a')")
    os.kill(ring_proxy_of(lab.hosts[0]), signal.SIGKILL)
    assert qemu.ask("disk._socket.recv(1) == b''")
    assert qemu.ask("disk.connect() and disk.writes(b'b') and disk.read() == b'b'")


def test_a_qemu_that_keeps_reconnecting_leaves_no_process_or_thread(cast):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    qemu = cast.program("/", imports="front_end").do(f"disk = FrontEnd('{own_socket(lab)}')")
    assert qemu.ask("all(disk.connect() for _ in range(50)) and disk.writes(b'a')")
    wait_until(lambda: len(host.children("atsfs-rings")) == 1, "the old proxies to end")
    wait_until(lambda: count_threads(host, "ring-parent") == 1, "them to be reaped")


def test_a_guest_can_connect_after_an_upgrade_has_replaced_the_program(cast, tmp_path):
    lab = cast.lab(hosts=0)
    shutil.copy(program("atsfs"), tmp_path)
    lab.bin_directory = tmp_path
    host = lab.add_host()
    lab.bin_directory = None
    socket = own_socket(lab)
    (tmp_path / "atsfs").unlink()
    shutil.copy("/bin/false", tmp_path / "atsfs")
    assert os.readlink(f"/proc/{host.pid}/exe").endswith("(deleted)")
    assert cast.program("/", imports="front_end").ask(f"FrontEnd('{socket}').writes(b'a')")
