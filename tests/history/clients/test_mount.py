"""The record must say what the kernel answered."""

import errno
import os

import pytest

from history.checks.contents import check_contents
from history.checks.history import History
from history.clients.guest_io import LARGE
from history.clients.mount import Mount
from history.clock import Clock
from history.record import Recorder, load
from history.settings import KIB, MIB, Settings


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_a_short_write_is_not_recorded_as_refused(make_lab, tmp_path, flags):
    """After a peer's shrink, the first MiB starts below every size and the rest does not."""
    lab = make_lab(hosts=2)
    ours, theirs = (
        Mount(Recorder(tmp_path, f"h{number}", Clock()), host.mount)
        for number, host in enumerate(lab.hosts)
    )
    with ours, theirs:
        with ours.create(".") as made:
            made.truncate(8 * MIB)
        with ours.open(made.path, os.O_RDWR | flags) as image:
            with theirs.open(made.path, os.O_RDWR) as peer:
                peer.truncate(24 * KIB)
            image.write(0, LARGE)
            with pytest.raises(OSError) as refusal:
                image.write(0, LARGE)
            assert refusal.value.errno == errno.EBUSY
            image.read(0, LARGE)

    def violations(entries):
        return [each.promise for each in check_contents(History(Settings(hosts=2), entries))]

    entries = load(tmp_path)
    assert violations(entries) == []
    whole, short, rest = (entry for entry in entries if entry.kind == "write")
    assert (short.offset, short.length, short.error) == (0, MIB, "")
    assert (rest.offset, rest.limit, rest.error) == (MIB, LARGE, "EBUSY")
    read = next(entry for entry in entries if entry.kind == "read")
    assert read.result == [[MIB, short.id], [LARGE - MIB, whole.id]]
    for untrue in ([[LARGE, short.id]], [[LARGE, whole.id]], [[MIB, short.id], [LARGE - MIB, rest.id]]):
        read.result = untrue
        assert violations(entries)
