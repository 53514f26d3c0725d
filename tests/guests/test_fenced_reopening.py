"""QEMU drops a qcow2 disk if it cannot read it as it opens it again, so those reads wait for a resume."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from bare_qemu import blockdev
from cast import peek, place_of_write
from mounted import MiB, opened
from processes import wait_until
from test_stale_guests import images, writing
from test_tickets import save

FIELDS = {"header": None, "l1": 40, "refcounts": 48, "snapshots": 64, "bitmaps": None}
BITMAPS_EXTENSION = bytes.fromhex("23852875")
SPARE_OFFSET, SPARE_BYTES = MiB - 65536, 28672  # in a free cluster. No other write has this length.


def first_sector(lab, path):
    with opened(path) as file:
        os.pwrite(file, b"x" * SPARE_BYTES, SPARE_OFFSET)
    return place_of_write(lab, SPARE_BYTES) - SPARE_OFFSET // 512


@pytest.mark.parametrize("table", FIELDS)
def test_a_guest_that_is_fenced_as_it_reads_a_table_keeps_its_disk(cast, table):
    lab = cast.lab(grace="60s", stale_window="60s")
    (host, peer), (here, _) = lab.hosts, images(lab, "qcow2")
    start = first_sector(lab, here)
    guest = writing(cast.qemu(blockdev(here, "qcow2")))
    if table == "snapshots":
        assert not guest.qmp("blockdev-snapshot-internal-sync", device="top", name="earlier")
    if table == "bitmaps":
        assert not guest.qmp("block-dirty-bitmap-add", node="top", name="changes", persistent=True)
    save(guest, lab.directory / "saved")
    header = peek(here, 0, 4096)
    field = header.index(BITMAPS_EXTENSION) + 24 if table == "bitmaps" else FIELDS[table]
    offset = struct.unpack_from(">Q", header, field)[0] if field else 0
    assert offset < MiB

    slow_read = lab.san.fault("stall", host=host.name, op="read", sectors=f"{start + offset // 512}+1")
    with ThreadPoolExecutor() as threads:
        going_on = threads.submit(guest.qmp, "cont")
        lab.san.wait_until_held()
        slow_rejoin = lab.san.fault("stall", host=host.name, op="read", sectors="0+1")
        lab.atsfs("evict", peer.mount, host.name)
        lab.san.clear(slow_read)
        wait_until(lambda: host.counters()["fences"], "the host to notice", 120)
        wait([going_on], 12 if table == "header" else 0)  # longer than other calls wait for a rejoin
        lab.san.clear(slow_rejoin)
        host.wait_for_rejoin(seconds=120)
        lab.atsfs("resume", host.mount)
        assert not going_on.result()
    assert guest.reads("A", MiB) and guest.writes("B", MiB)
