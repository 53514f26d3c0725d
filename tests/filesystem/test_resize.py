"""`atsfs resize` grows an image from any host."""

import pytest
from mounted import GiB, MiB, run


@pytest.mark.parametrize("side", ["here", "there"])
def test_it_grows_a_file_under_its_writer(pair, cast, here, there, side):
    image = (here if side == "here" else there) / "disk"
    writer = cast.holder(here / "disk", "os.O_RDWR | os.O_CREAT | os.O_APPEND").do("os.write(f, b'a' * 512)")
    pair.atsfs("resize", image, "1M")
    writer.do("os.write(f, b'b' * 512); os.fsync(f)")
    assert (there / "disk").read_bytes() == b"a" * 512 + bytes(MiB - 512) + b"b" * 512
    pair.atsfs("resize", image, "+1G")
    assert writer.ask("os.pread(f, 2, GiB)") == bytes(2)
    assert [(side / "disk").stat().st_size for side in (here, there)] == [GiB + MiB + 512] * 2


def test_it_refuses_what_would_do_harm(pair, here, there):
    run("qemu-img", "create", "-f", "qcow2", here / "qcow2", "1G")
    (here / "raw").write_bytes(bytes(2 * MiB))
    for name, size, reason in [("raw", "1M", "shrinking"), ("raw", "+100", "512"), ("raw", "+", "not a size"),
                               ("raw", "+64T", "at most"), ("qcow2", "2G", "qemu-img resize"),
                               (".", "1G", "not a file")]:
        result = pair.atsfs("resize", there / name, size, check=False)
        assert result.returncode == 1 and reason in result.stderr, result
    pair.atsfs("resize", there / "raw", "2M")
    assert (here / "raw").stat().st_size == 2 * MiB


def test_an_append_finds_the_new_end_after_a_restart(cast):
    host = cast.lab(hosts=1, size="2G").hosts[0]
    disk = host.mount / "disk"
    writer = cast.holder(disk, "os.O_RDWR | os.O_CREAT | os.O_APPEND").do("os.write(f, b'a')")
    inode, expected = disk.stat().st_ino, b"a"
    for size in (MiB, 2 * MiB, 3 * MiB):
        writer.do("os.close(f); f = os.open('disk', os.O_RDWR | os.O_APPEND); os.write(f, b'b')")
        host.call("resize", inode=inode, size=size)
        host.kill_daemon().start()  # before the mount has looked at the size again
        writer.do("os.write(f, b'c'); os.fsync(f)")
        expected = (expected + b"b").ljust(size, b"\0") + b"c"
        assert disk.read_bytes() == expected
