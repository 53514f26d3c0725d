"""Sectors that cannot be read, and that hold nothing that the request needs."""

from cast import outcome

SUPERBLOCKS = (0, 2048)


def test_a_sync_that_has_saved_its_data_does_not_fail(cast):
    """It sends no command of its own, so a read has to show that the host is not fenced. So does a read of a hole."""
    lab = cast.lab(hosts=1, cache="protected")
    guest = cast.holder(lab.hosts[0].mount / "image").do("os.ftruncate(f, GiB); os.write(f, b'A' * 4096)")
    for sector in SUPERBLOCKS:
        lab.san.fault("medium-error", op="read", sectors=f"{sector}+1")
    assert outcome(guest, "for _ in range(5): os.fsync(f)", seconds=60) is None
    assert outcome(guest, "for _ in range(5): os.pread(f, 4096, 9 * MiB)", seconds=60) is None
