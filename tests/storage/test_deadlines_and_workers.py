"""Only the core keeps the deadlines of timed fencing, so no worker may carry a write that has one."""

import os

from front_end import READ, WRITE, FrontEnd

from mounted import GiB, MiB


def test_large_writes_with_timed_fencing_stay_on_the_core(cast):
    lab = cast.lab(hosts=1, grace="4s", stale_window="120s", cache="protected", mount_options=["--workers=2"],
                   format_options=["--fencing", "timed", "--max-io-delay", "2s", "--new-lun"])
    (host,) = lab.hosts
    image, socket = host.mount / "image", host.directory / "export"
    image.touch()
    os.truncate(image, GiB)
    lab.atsfs("export", image, "--socket", socket)
    disk, daemon = FrontEnd(str(socket)), host.pid
    for offset in range(0, 8 * MiB, MiB):
        for kind in (WRITE, WRITE, READ):
            assert disk.succeeds(kind, length=MiB, offset=offset, seconds=20)
    assert host.is_running() and host.pid == daemon
