"""`format` spares another program's data that leaves both ends of the LUN blank."""

import pytest
from test_restored_superblock import atsfs

from mounted import MiB, run
from san import San


@pytest.mark.parametrize("zeros, offset, length", [
    (0, 4 * MiB, MiB), (0, 700 * MiB + 3584, 512), (9 * MiB, 4 * MiB + 512, 512), (90 * MiB, 81 * MiB, 5 * MiB),
])
def test_format_refuses_a_lun_with_data_anywhere(tmp_path, zeros, offset, length):
    """Where zeros have been written, a thin array says no more than a thick one."""
    with San(tmp_path, size="1G") as san:
        run("qemu-io", "-f", "raw", "-c", f"write -P 0 0 {zeros}", san.url)
        run("qemu-io", "-f", "raw", "-c", f"write -P 7 {offset} {length}", san.url)
        refused = atsfs("format", san.url)
        assert refused.returncode != 0 and "holds data" in refused.stderr
        run("qemu-io", "-f", "raw", "-c", f"read -P 7 {offset} {length}", san.url)
        assert atsfs("format", san.url, "--force").returncode == 0
