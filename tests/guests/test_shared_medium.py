"""A guest that runs, and has chosen to share a file with writers, reads on after a write."""

import pytest
from test_tickets import settled
from test_what_guests_keep import write_to

from mounted import MiB


@pytest.mark.parametrize("has_migrated", [False, True])
def test_a_running_guest_reads_on_from_a_file_that_it_shares_with_writers(cast, has_migrated):
    lab = cast.lab(stale_window="60s")
    home, peer = lab.hosts
    (home.mount / "medium").write_bytes(b"b" * MiB)
    lab.wait_for_release("medium")

    def disk(host):
        return ["-drive", f"if=none,id=top,file={host.mount}/medium,format=raw,cache=none,readonly=on,force-share=on",
                "-device", "virtio-blk-pci,id=disk,drive=top,share-rw=on"]

    guest = cast.qemu(disk(home))
    if has_migrated:
        source, guest = guest, cast.target(disk(peer))
        assert source.migrates_to(guest) and settled(guest).status() == "running"
        source.quit()
    assert guest.reads("b", 4096)
    write_to(home.mount / "medium")
    lab.wait_for_release("medium")
    assert guest.reads("b", 4096)
