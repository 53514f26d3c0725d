"""What happens to a file while a read of it is at the array."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from mounted import MiB, opened


@pytest.mark.parametrize("how", ["unlink", "rename"])
def test_a_read_outlives_a_delete_on_its_own_host(make_lab, how):
    lab = make_lab(hosts=1)
    here = lab.hosts[0].mount
    (here / "file").write_bytes(b"x" * MiB)
    (here / "new").touch()
    lab.hosts[0].stop()  # so that no lease lingers
    lab.hosts[0].start()
    block = lab.json("inspect", here, "root", "/file")["records"][0]["fields"]["entries"]["0"]
    with opened(here / "file", os.O_RDONLY) as file, ThreadPoolExecutor(1) as threads:
        stall = lab.san.fault("stall", op="read", sectors=f"{block * 2048}+2048")
        try:
            read = threads.submit(os.pread, file, 4096, 0)
            lab.san.wait_until_held()
            os.unlink(here / "file") if how == "unlink" else os.rename(here / "new", here / "file")
        finally:
            lab.san.clear(stall)
        assert read.result() == b"x" * 4096
