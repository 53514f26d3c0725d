"""A lost page of leases and inodes grants no right and takes none away, even if no running host has seen it."""

import errno
import os

import pytest
from cast import outcome
from test_mending import spoil

from processes import wait_until

WRITE = "with opened('image', os.O_RDWR) as f: os.pwrite(f, b'X', 0)"


def test_names_rights_and_protection_outlast_a_page_that_is_lost_with_no_host_mounted(cast):
    lab = cast.lab(hosts=1, stale_window="8s")
    host, = lab.hosts
    image, long = host.mount / "image", host.mount / ("n" * 255)
    for path in image, long:
        path.write_bytes(b"data")
    os.chown(image, 1234, 1235)
    image.chmod(0o640)
    lab.wait_for_release("image")
    lab.atsfs("protect", image)
    roots_mode = host.mount.stat().st_mode
    host.stop()
    spoil(lab, "inode", "/")
    host.start()
    assert image.read_bytes() == long.read_bytes() == b"data"
    assert (image.stat().st_uid, image.stat().st_gid, image.stat().st_mode & 0o777) == (1234, 1235, 0o640)
    assert host.mount.stat().st_mode == roots_mode
    with pytest.raises(PermissionError):
        image.write_bytes(b"other")

    lab.atsfs("unprotect", image)
    host.stop()
    spoil(lab, "inode", "/")
    host.start()
    image.write_bytes(b"other")


def test_a_handoff_outlasts_its_source_and_its_lease(cast):
    lab = cast.lab(hosts=3, stale_window="8s")
    source, target, third = lab.hosts
    writer = cast.holder(source.mount / "image").do("os.pwrite(f, b'A' * 4096, 0); os.fsync(f)")
    lab.atsfs("handoff", source.mount / "image", "--to", target.name)
    writer.do("os.close(f)")
    source.stop()
    spoil(lab, "lease", "/image")
    with pytest.raises(OSError) as refusal:
        (third.mount / "image").write_bytes(b"X")
    assert refusal.value.errno == errno.EBUSY
    assert outcome(cast.program(target.mount), WRITE, 60) is None


def test_an_image_that_was_unprotected_and_written_is_not_protected_again(cast):
    lab = cast.lab(stale_window="8s")
    host, peer = lab.hosts
    (host.mount / "image").write_bytes(b"template")
    lab.wait_for_release("image")
    lab.atsfs("protect", host.mount / "image")
    lab.atsfs("unprotect", peer.mount / "image")
    (peer.mount / "image").write_bytes(b"disk")
    peer.stop()
    spoil(lab, "lease", "/image")
    (host.mount / "image").write_bytes(b"other")


def test_a_joiner_takes_no_name_beside_slots_that_cannot_be_mended(cast):
    lab = cast.lab(hosts=1, stale_window="8s")
    host, = lab.hosts
    page = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"] & ~7
    host.stop()
    fault = lab.san.fault("medium-error", sectors=f"{page}+8")
    host.start(wait=False)
    wait_until(lambda: host.is_mounted() or not host.is_running(), "its verdict", 300)
    assert "could not be mended, and one may be of another host" in host.log_text()
    lab.san.clear(fault)
    host.start()
