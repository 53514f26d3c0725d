"""`format` takes nothing for blank that it has not read, unless the operator says that the LUN is new."""

import pytest
import tgt
from test_restored_superblock import atsfs

from mounted import MiB, run
from san import San


@pytest.mark.parametrize("offset", [82 * MiB + 600 * 512, 90 * MiB - 512, 1023 * MiB - 512])
def test_format_finds_data_between_its_samples(tmp_path, offset):
    with San(tmp_path, size="1G") as san:
        run("qemu-io", "-f", "raw", "-c", f"write -P 0 0 {90 * MiB}", "-c", f"write -P 0 {1019 * MiB} {4 * MiB}",
            "-c", f"write -P 7 {offset} 512", san.url)
        refused = atsfs("format", san.url)
        assert refused.returncode != 0
        assert "holds data" in refused.stderr
        run("qemu-io", "-f", "raw", "-c", f"read -P 7 {offset} 512", "-c", f"write -P 0 {offset} 512", san.url)
        assert atsfs("format", san.url).returncode == 0


def test_format_takes_no_unreadable_sector_for_blank(tmp_path):
    with San(tmp_path, size="1G") as san:
        run("qemu-io", "-f", "raw", "-c", f"write -P 7 {700 * MiB} 8192", san.url)
        san.fault("medium-error", op="read", sectors=f"{700 * MiB // 512}+1")
        refused = atsfs("format", san.url)
        assert refused.returncode != 0
        assert "cannot be read near sector" in refused.stderr
        assert atsfs("format", san.url, "--force").returncode == 0


def test_a_thick_lun_that_is_too_large_to_read_needs_the_operators_word(tmp_path):
    with tgt.serve(tmp_path, 1 << 40) as (url, _):
        refused = atsfs("format", url, "--skip-qualify")
        assert refused.returncode != 0
        assert "give --new-lun" in refused.stderr
        assert (tmp_path / "disk").stat().st_blocks == 0
        assert "cannot fence a host" in atsfs("format", url, "--skip-qualify", "--new-lun").stderr
