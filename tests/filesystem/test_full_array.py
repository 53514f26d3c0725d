"""A thin array that has no space left behind the LUN."""

import os
import time

import pytest
from cast import NAMED_QEMU, outcome, place_of_write

from mounted import MiB, run

LONGEST_PAUSE_OF_THE_JOURNAL = 1


def refuse_the_journal(lab, host, **options):
    table = lab.json("inspect", lab.url, "lease", "/")["records"][0]["sector"]
    return lab.san.fault("no-space", host=host.name, op="write", sectors=f"0+{table}", **options)


@pytest.mark.parametrize("call", ["os.ftruncate(f, MiB)", "os.ftruncate(f, 9 * MiB)",
                                  "os.open('image', os.O_WRONLY | os.O_TRUNC)"])
def test_a_truncate_that_gets_enospc_changes_nothing(cast, call):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "image").do("os.write(f, b'A' * 3 * MiB); os.fsync(f)")
    full = lab.san.fault("no-space", op="write")
    assert outcome(writer, call, seconds=60) == "ENOSPC"
    lab.san.clear(full)
    writer.do("os.write(f, b'B')")
    for each in host, peer:
        assert (each.mount / "image").read_bytes() == b"A" * 3 * MiB + b"B"


def test_a_truncate_succeeds_once_its_size_is_recorded(cast):
    """The array takes the record, and refuses to zero the rest of the last block."""
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "image").do("os.write(f, b'A' * 28672); os.fsync(f)")
    full = lab.san.fault("no-space", sectors=f"{place_of_write(lab, 28672)}+8")
    assert outcome(writer, "os.ftruncate(f, 100)", seconds=60) is None
    assert (peer.mount / "image").read_bytes() == b"A" * 100
    lab.san.clear(full)
    writer.do("os.ftruncate(f, 8192)")
    assert (peer.mount / "image").read_bytes() == (b"A" * 100).ljust(8192, b"\0")


def test_a_refused_append_does_not_land_before_the_record_that_takes_it_back(cast):
    """The array has room again for the first record only, and then the host dies."""
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "log", "os.O_RDWR | os.O_CREAT | os.O_APPEND").do("os.write(f, b'A')")
    full = refuse_the_journal(lab, host)
    assert outcome(writer, "os.write(f, b'B')", seconds=60) == "ENOSPC"
    refused = {event["ranges"][0][0] for event in lab.san.audit()
               if event.get("op") == "write" and event["status"] == "no_space"}
    for page in refused:
        if page - 8 not in refused:
            lab.san.fault("no-space", host=host.name, op="write", sectors=f"{page + 8}+8")
    lab.san.clear(full)
    time.sleep(3 * LONGEST_PAUSE_OF_THE_JOURNAL)
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    assert (peer.mount / "log").read_bytes() == b"A"


def test_qemu_img_reads_an_image_while_the_array_is_full(cast):
    lab = cast.lab(hosts=1)
    image, copy = lab.hosts[0].mount / "image", lab.directory / "copy"
    image.write_bytes(b"A" * MiB)
    lab.wait_for_release("image")
    full = lab.san.fault("no-space")
    done = run("qemu-img", "convert", "-U", "-f", "raw", image, copy, check=False, timeout=300)
    lab.san.clear(full)
    assert done.returncode == 0, done.stderr
    assert copy.read_bytes() == b"A" * MiB


def test_an_image_is_released_although_anothers_record_is_refused(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    moving, growing = (cast.holder(host.mount / name).do("os.write(f, b'A' * 4096)") for name in ("moving", "growing"))
    refuse_the_journal(lab, host)
    moving.do("os.pwrite(f, b'B' * 4096, 0)")
    assert outcome(growing, "os.pwrite(f, b'A' * 4096, MiB)", seconds=60) == "ENOSPC"
    assert outcome(moving, "os.pwrite(f, b'C' * 4096, 0); os.close(f)", seconds=60) is None
    cast.holder(peer.mount / "moving").do("os.pwrite(f, b'D', 0)")
    assert (peer.mount / "moving").read_bytes() == b"D".ljust(4096, b"C")


@pytest.mark.parametrize("name, flags, call, answer", [
    (None, "os.O_APPEND", "os.write(f, b'B')", "EIO"),
    (None, "0", "os.ftruncate(f, 0)", "EIO"),
    (NAMED_QEMU, "0", "os.write(f, b'B')", "ENOSPC")])
def test_a_new_size_that_may_outlast_a_crash_gets_eio_except_for_a_guest(cast, name, flags, call, answer):
    """The array takes one copy of the record, and nothing that could undo it."""
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "log", f"os.O_RDWR | os.O_CREAT | {flags}", name=name).do("os.write(f, b'A')")
    refuse_the_journal(lab, host, skip=1)
    assert outcome(writer, call, seconds=60) == answer
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    assert (peer.mount / "log").read_bytes() != b"A", "the record was never in doubt"


def zeros_after_a_failed_append(cast, open_flags, call_flags):
    """The array refuses the lease to the first piece of an asynchronous write, and not to the second."""
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    for attempt in range(20):  # a stat must come between the second piece and the kernel's truncate
        log = host.mount / f"log{attempt}"
        log.write_bytes(b"A" * MiB)
        lab.wait_for_release(log.name)
        writer = cast.holder(log, f"os.O_RDWR | os.O_DIRECT | {open_flags}", imports="floods")
        writer.do(f"requests = Requests(1, 2 * MiB, flags={call_flags})")
        lease = lab.json("inspect", lab.url, "lease", f"/{log.name}")["records"][0]["sector"]
        lab.san.fault("no-space", host=host.name, sectors=f"{lease}+1", count=1)
        writer.begin("requests.submit(WRITE, f, 0); requests.outcomes()")
        while not writer.has_answered(0.0005):
            log.stat()
        assert writer.answer() is None
        lab.san.clear()
        if 0 in log.read_bytes():
            return True
    return False


def test_an_asynchronous_append_that_fails_leaves_no_zeros(cast):
    assert not zeros_after_a_failed_append(cast, os.O_APPEND, 0)


def test_an_asynchronous_append_by_a_flag_of_the_call_leaves_no_zeros(cast):
    assert not zeros_after_a_failed_append(cast, 0, os.RWF_APPEND)


@pytest.mark.parametrize("write", [
    "libc.pwrite(f, b'B' * MiB, MiB, {} * MiB)", "requests.submit(WRITE, f, {} * MiB); requests.outcomes()"],
    ids=["synchronous", "asynchronous"])
def test_a_new_call_may_write_where_a_failed_one_would_have_ended(cast, write):
    lab = cast.lab(hosts=1)
    log = lab.hosts[0].mount / "log"
    log.write_bytes(b"A" * MiB)
    lab.wait_for_release(log.name)
    writer = cast.holder(log, "os.O_RDWR | os.O_DIRECT", imports="floods").do("requests = Requests(1, MiB)")
    lease = lab.json("inspect", lab.url, "lease", "/log")["records"][0]["sector"]
    lab.san.fault("no-space", sectors=f"{lease}+1", count=1)
    writer.do(write.format(1))
    assert log.stat().st_size == MiB
    writer.do(write.format(2))
    assert log.stat().st_size == 3 * MiB
