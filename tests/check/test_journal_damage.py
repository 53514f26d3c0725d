"""The array stores a host's journal wrongly."""

import contextlib
import os

MiB = 1 << 20
JOURNALS = "2056+32768"  # both copies, on a LUN of 1 GiB


def test_the_loss_of_a_journals_last_page_is_not_silent(make_lab):
    lab = make_lab(size="1G", cache="protected")
    host, peer = lab.hosts
    image = os.open(host.mount / "image", os.O_RDWR | os.O_CREAT)
    try:
        os.ftruncate(image, 16 * MiB)
        os.pwrite(image, b"A" * 4096, 0)
        os.fsync(image)
        lab.san.fault("flip-bit", host=host.name, op="write", sectors=JOURNALS)
        os.pwrite(image, b"B" * 4096, MiB)
        os.fsync(image)
        host.kill()
    finally:
        with contextlib.suppress(OSError):
            os.close(image)
    lab.atsfs("evict", peer.mount, host.name)
    assert (peer.mount / "image").read_bytes()[MiB] == ord("B")
