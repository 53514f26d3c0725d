"""With timed fencing a lost path or a busy array counts as no delay. That must hold for a repair's own writes too."""

import errno
import os
import subprocess

import pytest
from test_repair_evidence import overwrite

from mounted import MiB, fails_with, opened
from processes import program, wait_until

TIMED = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]
FAR = 3000 * MiB


@pytest.mark.parametrize("fencing", [[], TIMED], ids=["reservations", "timed"])
def test_a_repair_that_was_held_up_writes_nothing_after_a_later_one(cast, fencing):
    lab = cast.lab(hosts=1, size="256M", grace="2s", stale_window="6s", cache="protected", format_options=fencing)
    host = lab.hosts[0]
    image, other = host.mount / "image", host.mount / "other"
    with opened(image) as file:
        os.pwrite(file, b"A" * 4096, FAR)
    host.stop()
    copy, _ = lab.json("inspect", lab.url, "leaf", "/image", FAR // MiB)["records"]
    overwrite(lab, copy["sector"], b"Z" * 4096)

    # The array turns the first repair's writes away, so none is on its way. It seems to hang.
    busy = lab.san.fault("busy", host="first", op="write")
    first = subprocess.Popen([program("atsfs"), "check", lab.url, "--repair", "--yes",
                              "--initiator-name", "iqn.2027-01.dev.atsfs:first:repair"])
    cast.callback(first.kill)
    wait_until(lambda: lab.san.counters().get("first", {}).get("write", {}).get("failed"), "a refused write")
    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    image.unlink()
    with opened(other) as file, fails_with(errno.ENOSPC):  # so that it gets the freed blocks
        while True:
            os.write(file, b"B" * MiB)
            os.fsync(file)

    lab.san.clear(busy)
    assert first.wait(60) != 0
    saved = other.read_bytes()
    wrong_bytes = len(saved) - saved.count(b"B")
    assert wrong_bytes == 0
