"""Space comes back from a guest whose discards are each smaller than a block."""

import pytest

from mounted import KiB, MiB, allocated, run


@pytest.mark.parametrize("kind", ["raw", "qcow2"])
def test_qemu_gets_blocks_freed_by_small_discards(here, there, kind):
    run("qemu-img", "create", "-f", kind, here / "disk", "1G")
    tool = ["qemu-io", "-f", kind, "-t", "none", "-d", "unmap"]
    run(*tool, here / "disk", "-c", "write -P 1 0 32M")
    assert allocated(here / "disk") >= 32 * MiB

    discards = [f"-cdiscard {offset} 256k" for offset in range(0, 32 * MiB, 256 * KiB)]
    discards.insert(4 * 8 + 2, "-cwrite -P 2 8M 4k")  # into a block that is half discarded
    run(*tool, here / "disk", *discards)

    assert allocated(here / "disk") <= 4 * MiB
    run(*tool, there / "disk", "-c", "read -P 0 0 8M", "-c", "read -P 2 8M 4k", "-c", "read -P 0 8196k 24M")
