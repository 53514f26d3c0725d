"""A rollback to a larger snapshot is fenced at each of its writes, and a guest then starts on a peer."""

import subprocess

import pytest
from cast import peek

from mounted import MiB
from processes import program


@pytest.mark.parametrize("guest_stays", [True, False], ids=["stays", "ends"])
def test_a_fenced_rollback_owns_up_to_its_growth(cast, guest_stays):
    lab = cast.lab(stale_window="120s")
    home, peer = lab.hosts
    for skip in range(4):
        here, there = (host.mount / f"image{skip}" for host in lab.hosts)
        here.write_bytes(b"S" * 8 * MiB)
        lab.atsfs("snapshot", "create", f"{here}@s")
        here.write_bytes(b"N" * MiB)
        lab.wait_for_release(here.name)
        stall = lab.san.fault("stall", host=home.name, op="write", skip=skip)
        command = subprocess.Popen([program("atsfs"), "snapshot", "rollback", f"{here}@s"],
                                   stderr=subprocess.PIPE, text=True)
        lab.san.wait_until_held()
        home.pause()
        lab.atsfs("evict", peer.mount, home.name)
        guest = cast.holder(there).do("os.pwrite(f, b'G' * 4096, 4096); os.fsync(f)")
        seen = peek(there), there.stat().st_size
        if not guest_stays:
            guest.do("os.close(f)")
        lab.san.clear(stall)
        home.resume()
        said = command.communicate(timeout=120)[1]
        home.wait_for_rejoin(skip + 1)
        if seen != (b"N", MiB):
            assert peek(there, 4096) == b"G", "it rolled back what was written after its first effect"
            assert "cannot be rolled back" not in said, "it claims a plain refusal, but has changed the image"
