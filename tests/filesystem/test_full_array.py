"""A thin array that has no space left behind the LUN."""

import time

import pytest
from cast import outcome, place_of_write

from mounted import MiB

LONGEST_PAUSE_OF_THE_JOURNAL = 1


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
    table = lab.json("inspect", lab.url, "lease", "/log")["records"][0]["sector"] - 2
    full = lab.san.fault("no-space", host=host.name, op="write", sectors=f"0+{table}")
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
