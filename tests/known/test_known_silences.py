"""Takeovers and stops that wait for what nobody needs, or come sooner than they must."""

import signal
import subprocess

from backups import take
from cast import comes_true, place_of_write
from known_issues import expect, known_issue
from mounted import MiB
from processes import program, wait_until
from test_known_bad_sectors import sectors
from test_known_hosts import SAVE


@known_issue("a replay must read the page, since its write may have been answered")
def test_an_unreadable_page_of_a_first_write_holds_up_no_takeover(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image", "os.O_RDWR | os.O_CREAT | os.O_DIRECT")
    guest.do("data = memoryview(mmap.mmap(-1, MiB)); data[:] = b'A' * MiB; os.write(f, data)")
    take(host.mount / "image", "s")
    guest.do("os.pwrite(f, data[:28672], 0); os.fsync(f)")
    page = f"{place_of_write(lab, 28672) + 128}+8"
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint", 120)
    lab.san.fault("stall", host=host.name, op="write", sectors=page)
    # So that no checkpoint passes the early record.
    lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=f"{sectors(lab, 'slot', host.name)[0]}+1")
    guest.begin("os.pwrite(f, data[:4096], 65536)")
    comes_true(lambda: "promise" in lab.atsfs("inspect", lab.url, "journal", host.name, check=False).stdout, 60)
    lab.san.fault("medium-error", op="read", sectors=page)
    host.kill()
    evict = subprocess.Popen([program("atsfs"), "evict", peer.mount, host.name])
    cast.callback(evict.wait)
    cast.callback(evict.kill)
    expect(comes_true(lambda: peer.counters()["takeovers"], 12), "the host is not taken over")


@known_issue("a tidier holds the image's lease, and its writes may be on their way")
def test_a_host_that_goes_silent_as_it_frees_old_data_is_not_taken_over_for_that(cast):
    lab = cast.lab(grace="3s", stale_window="10m")
    tidier, peer = lab.hosts
    image = tidier.mount / "image"
    image.write_bytes(b"A" * 4 * MiB)
    snapshot = take(image, "s")
    image.write_bytes(b"B" * 4 * MiB)
    lab.wait_for_release("image", 120)
    lab.san.fault("stall", host=tidier.name, op="unmap,write_same")
    lab.atsfs("snapshot", "delete", snapshot)
    lab.san.wait_until_held()
    tidier.pause()
    guest = cast.program(peer.mount)
    guest.begin(f"f = os.open('image', os.O_RDWR); {SAVE}")
    guest.has_answered(60)
    expect(not peer.counters()["takeovers"], "it is taken over")


@known_issue("a stop waits for every command that is under way")
def test_a_stop_does_not_wait_for_a_stalled_write_of_the_status(cast):
    lab = cast.lab(hosts=1, size="4G", grace="2s", stale_window="120s")
    host, = lab.hosts
    page = f"{sectors(lab, 'page', host.name)[0]}+1"
    lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=page)
    wait_until(lambda: (host.mount / "image").write_bytes(b"data") and lab.san.held(), "a write of its status", 120)
    host.signal(signal.SIGTERM)
    expect(comes_true(lambda: not host.is_running(), 8), "it waits")
