"""A child of the daemon that waits in the kernel, with a file export's /dev/fuse open."""

import time

from lab_host import device_number
from mounted import run


def export_with_a_stuck_notice(cast):
    """Returns the host, and a program that has the export open as `f`."""
    lab = cast.lab(mount_options=["--restart-wait", "2s"])
    host, peer = lab.hosts
    file, controls = host.directory / "file", lab.directory / "fusectl"
    (host.mount / "image").write_bytes(b"A" * 100)
    lab.atsfs("export", host.mount / "image", "--file", file)
    prefetcher, reader = (cast.holder(file, "os.O_RDONLY") for _ in range(2))
    controls.mkdir()
    run("mount", "-t", "fusectl", "fusectl", controls)
    try:  # so that the page stays locked, and the notice waits for it
        (controls / device_number(file).removeprefix("0:") / "max_background").write_text("0")
    finally:
        run("umount", "--lazy", controls)
    prefetcher.begin("os.posix_fadvise(f, 0, 0, os.POSIX_FADV_WILLNEED)")
    time.sleep(0.5)
    cast.holder(peer.mount / "image").do("os.pwrite(f, b'B', 100); os.close(f)")
    time.sleep(2)
    return host, reader
