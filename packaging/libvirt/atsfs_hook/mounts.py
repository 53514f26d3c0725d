"""The volumes that root has mounted here, from the kernel's table. That asks no daemon anything."""

import os
from pathlib import Path


def mounted_volumes() -> dict[str, bytes]:
    """The device number of each, by mountpoint. src/machine/mount_table.cc tells them in the same way."""
    found = {}
    for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
        (_, _, device, root, path, *_), (kind, source, options) = (
            part.split(b" ") for part in line.split(b" - ", 1))
        is_a_lun = b"://" in source or source.startswith(b"/dev/")
        if kind in (b"fuse.atsfs", b"fuse.glusterfs") and is_a_lun and not source.startswith(b"export:"):
            if root == b"/" and b"user_id=0" in options.split(b","):
                found[os.fsdecode(path.decode("unicode_escape").encode("latin-1"))] = device
    return found


def control_socket_of(mountpoint: str) -> str:
    if not (device := mounted_volumes().get(mountpoint)):
        raise OSError(f"root has mounted no volume on {mountpoint}")
    return f"/run/atsfs/control/{device.decode()}"


def volumes_besides(mountpoints: set[str]) -> list[str]:
    """One mountpoint for each."""
    devices = mounted_volumes()
    known = {devices.get(mountpoint) for mountpoint in mountpoints}
    return sorted({device: mountpoint for mountpoint, device in devices.items() if device not in known}.values())
