"""Small volumes that each release has written, and what they hold. tests/stored/make.py has made them."""

import lzma
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent / "stored"
SIZE = "1G"
MIB = 1 << 20

# /vms/disk has SECOND. Where there are snapshots, it is protected and has both as `first` and `second`.
FIRST = b"A" * MIB + b"a" * 777
SECOND = b"B" * 4096 + FIRST[4096:] + b"b" * MIB


def unsettled(host):
    """What h0 and h1 had synced to files of their own names when they crashed."""
    return host.encode() * (MIB + 333)


@dataclass
class StoredVolume:
    release: str
    has_crashed: bool = False
    mounted_by: str = ""  # a later release, whose `atsfs upgrade` was never run

    @property
    def has_snapshots(self):
        return self.release != "c9a541fd"

    @property
    def needs_conversion(self):
        return self.release in ("c9a541fd", "3b9bbe59")

    @property
    def has_a_tenant(self):
        """See tests/stored_tenant.py."""
        return self.release == "0.4"


VOLUMES = {f"{release}{ending}": StoredVolume(release, bool(ending))
           for release in ("c9a541fd", "3b9bbe59", "ed8c2640", "0.4") for ending in ("", "-crashed")}
VOLUMES["half-upgraded-crashed"] = StoredVolume("3b9bbe59", True, "ed8c2640")


# On this one, h0 and h1 have filled files of their own names with filling(). Each has then discarded one block, and
# was cut off in an overwrite of its first page with OVERWRITE.
FULL, FULL_SIZE, DISCARDED, OVERWRITE = "c9a541fd-full-crashed", "128M", 5, b"w" * 4096


def filling(host, block):
    """The offset and the bytes of the write that grew that host's file into that block."""
    return block * MIB + block * 37, f"{host} {block:5}".encode() * (1536 + block)


def stored(name):
    """Arguments of Lab."""
    return {"size": FULL_SIZE if name == FULL else SIZE, "archive": FOLDER / f"{name}.tar.xz"}


def stream(release, snapshot):
    return lzma.decompress((FOLDER / f"{release}-{snapshot}.stream.xz").read_bytes())
