"""Ways in which a file once escaped its quota, or was held to one that it should not be."""

import errno
import os
import time

import pytest
from operations.test_tenants import fill, fill_file, quota, sparse

from lab_host import RESTART
from mounted import GiB, MiB, fallocate, opened
from processes import wait_until

pytestmark = pytest.mark.timeout(300)
PUNCH = 3


@pytest.fixture
def lab(make_lab):
    lab = make_lab(hosts=1, size="4G")
    (lab.hosts[0].mount / "acme").mkdir()
    return lab


def tenant(lab, size):
    quota(lab, lab.hosts[0].mount / "acme", size)
    return lab.hosts[0].mount / "acme"


def record(lab, *what):
    return lab.json("inspect", lab.url, *what)["records"][0]


def no_space():
    return pytest.raises(OSError, match=os.strerror(errno.ENOSPC))


def test_maps_count(lab):
    with opened(sparse(tenant(lab, "16M") / "thin", 64 << 40)) as file, no_space():
        for offset in range(0, 64 * 256 * GiB, 256 * GiB):
            os.pwrite(file, b"x", offset)
            fallocate(file, PUNCH, offset, MiB)


def test_an_unnamed_file_keeps_its_quota_through_a_restart(lab, cast):
    user = cast.program(tenant(lab, "16M")).do("f = os.open('.', os.O_TMPFILE | os.O_RDWR); os.write(f, b'x')")
    lab.hosts[0].kill_daemon(RESTART).start()
    assert user.ask("libc.fallocate(f, 0, ctypes.c_long(0), ctypes.c_long(100 * MiB))") == -1
    assert user.ask("libc.fallocate(f, 0, ctypes.c_long(0), ctypes.c_long(8 * MiB))") == 0


def test_a_file_whose_quotas_cannot_be_found_does_not_grow(lab, cast):
    user = cast.program(tenant(lab, "16M")).do("os.mkdir('d'); f = os.open('d/f', os.O_CREAT | os.O_RDWR)")
    user.do("os.write(f, b'x'); os.unlink('d/f'); os.rmdir('d')")
    lab.hosts[0].kill_daemon(RESTART).start()
    assert user.ask("libc.fallocate(f, 0, ctypes.c_long(0), ctypes.c_long(100 * MiB))") == -1
    user.do("os.pwrite(f, b'y', 0)")


def test_a_new_quota_reaches_an_idle_file_on_another_host(lab):
    with opened(sparse(lab.add_host().mount / "acme/disk")) as file:
        os.write(file, b"x")
        time.sleep(5)  # until its host takes it for idle; too little only makes this test milder
        tenant(lab, "16M")
        time.sleep(5)  # as promised
        with no_space():
            os.posix_fallocate(file, 0, GiB)


def test_a_copy_is_metered(lab, cast):
    mount = lab.hosts[0].mount
    (mount / "source").write_bytes(b"x" * MiB)
    user = cast.holder(mount / "copy").do("s = os.open('source', os.O_RDONLY)")
    user.begin("while not os.path.exists('stop'): os.copy_file_range(s, f, MiB, 0, 0); time.sleep(.05)")

    def is_shown():
        shown = lab.atsfs("top", mount, "--count", "1", "--interval", "1s").stdout
        return any("copy" in line and "MiB" in line for line in shown.splitlines())
    wait_until(is_shown, "top to show the copy")
    (mount / "stop").touch()


def test_a_refused_extension_takes_nothing(lab):
    acme = tenant(lab, "100M")
    with opened(sparse(acme / "disk")) as file:
        os.posix_fallocate(file, 0, 60 * MiB)
        with no_space():
            os.posix_fallocate(file, 60 * MiB, 60 * MiB)
        assert quota(lab, acme)["used_bytes"] == 60 * MiB
        os.posix_fallocate(file, 0, 100 * MiB)


def test_an_image_that_is_cut_at_the_quota_can_be_overwritten(lab):
    acme = tenant(lab, "20M")
    with opened(sparse(acme / "disk", 0)) as file:
        os.write(file, b"a" * 8 * MiB)
        lab.atsfs("snapshot", "create", f"{acme}/disk@monday")
        os.pwrite(file, b"b" * MiB, 0)
        fill_file(acme / "filler")
        os.ftruncate(file, 4 * MiB + 512)
        os.pwrite(file, b"c" * 4096, 0)
        os.ftruncate(file, 5 * MiB)
        assert os.pread(file, 1024, 4 * MiB) == b"a" * 512 + bytes(512)


def test_an_idle_file_that_is_moved_out_is_not_charged(lab):
    acme = tenant(lab, "16M")
    (acme / "iso").write_bytes(b"i" * 8 * MiB)
    with opened(acme / "iso", os.O_RDONLY):
        tenant(lab, "8M")  # which has this host read the file's quotas
        (acme / "iso").rename(acme.parent / "iso")
        assert quota(lab, acme)["used_bytes"] == 0


def test_unreadable_attributes_of_the_root_lift_no_quota(lab):
    host, = lab.hosts
    (host.mount / "other").mkdir()
    root = record(lab, "xattrs", "/")["sector"]
    name = next(name for name in ("acme", "other") if record(lab, "xattrs", f"/{name}")["sector"] // 8 != root // 8)
    quota(lab, host.mount / name, "16M")
    host.stop()
    lab.san.fault("bad-sector", sectors=str(root))
    host.start()
    assert fill_file(host.mount / name / "disk", most=64) <= 16 + 2 * 16


def test_an_unreadable_inode_fails_no_neighbours_write(lab):
    host, acme = lab.hosts[0], tenant(lab, "40M")
    for name in ("disk", *map(str, range(12))):
        (acme / name).touch()

    def page(path):
        return record(lab, "inode", path)["sector"] // 8
    sound = {page(path) for path in ("/", "/acme", "/acme/disk")}
    bad = next(each for each in (page(f"/acme/{number}") for number in range(12)) if each not in sound)
    host.stop()
    lab.san.fault("bad-sector", sectors=str(bad * 8))
    host.start()
    with opened(acme / "disk") as file:
        assert fill(lambda offset, data: os.pwrite(file, data, offset)) >= 40
