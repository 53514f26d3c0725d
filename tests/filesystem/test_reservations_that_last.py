"""Space that is reserved beyond the end of a file stays reserved until a truncate."""

import os

import pytest
from backups import take
from lab_host import RESTART
from mounted import MiB, allocated
from processes import wait_until


@pytest.mark.parametrize("snapshot", ["none", "before", "after"])
@pytest.mark.parametrize("fault", ["death", "restart"])
def test_a_reservation_outlives(cast, fault, snapshot):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do("os.write(f, b'A' * 4096)")
    if snapshot == "before":
        take(host.mount / "file", "s")
    writer.do("fallocate(f, KEEP_SIZE, 0, 16 * MiB); os.fsync(f)")
    if snapshot == "after":
        take(host.mount / "file", "s")
    if fault == "death":
        host.kill()
        lab.atsfs("evict", peer.mount, host.name)
    else:
        host.kill_daemon(RESTART)
        host.start()
        writer.do("os.close(f)")
        lab.wait_for_release("file")
    cast.holder(peer.mount / "file").do("os.pwrite(f, b'B' * 4096, 0); os.fsync(f)")
    assert allocated(peer.mount / "file") >= 16 * MiB
    os.truncate(peer.mount / "file", 8 * MiB)
    assert (peer.mount / "file").read_bytes() == (b"B" * 4096).ljust(8 * MiB, b"\0")
    if snapshot != "after":
        os.truncate(peer.mount / "file", 4096)
        wait_until(lambda: allocated(peer.mount / "file") <= 2 * MiB, "the space to go", 120)
