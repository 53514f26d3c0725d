"""The daemons of the release with snapshots are replaced under running guests, and what it stored opens whole."""

import subprocess

import pytest
from bare_qemu import blockdev
from cast import create
from mounted import MiB
from older_programs import RELEASE_WITH_SNAPSHOTS, built_from
from processes import program

pytestmark = pytest.mark.timeout(2400)  # the first case builds that release


def first_letter(path):
    with open(path, "rb") as file:
        return file.read(1).decode()


@pytest.mark.parametrize("front_end", ["mount", "export"])
def test_a_guest_and_its_snapshots_outlast_the_upgrade_of_each_host(cast, front_end):
    lab = cast.lab(bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    holder, peer = lab.hosts
    path = create(holder.mount / "disk", size=8 * MiB)
    if front_end == "export":
        lab.atsfs("export", path, "--file", path := holder.directory / "disk")
    guest = cast.qemu(blockdev(path))
    taken = []

    def write_and_snapshot_from_each_host():
        for host in lab.hosts:
            letter = chr(ord("A") + len(taken))
            assert guest.writes(letter, 0)
            subprocess.run([host.program, "snapshot", "create", host.mount / f"disk@{letter}"], check=True)
            taken.append(letter)
        for host in lab.hosts:
            assert [first_letter(host.mount / f"disk@{letter}") for letter in taken] == taken

    write_and_snapshot_from_each_host()
    reader = cast.holder(holder.mount / "disk@A", "os.O_RDONLY")
    for host in (holder, peer) if front_end == "mount" else (peer, holder):
        host.program = program("atsfs")
        host.kill_daemon().start()
        assert guest.reads(taken[-1], 0) and reader.ask("os.pread(f, 1, 0)") == b"A"
        write_and_snapshot_from_each_host()
    lab.bin_directory = None
    lab.atsfs("upgrade", peer.mount)
    write_and_snapshot_from_each_host()
    lab.check()


def test_its_crashed_volume_and_its_streams_are_read_whole(cast, tmp_path):
    lab = cast.lab(hosts=1, bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    host, = lab.hosts
    image = host.mount / "disk"
    writer = cast.holder(image)
    for letter, base in ("A", []), ("B", ["-i", "A"]):
        writer.do(f"os.write(f, b'{letter}' * {MiB}); os.fsync(f)")
        lab.atsfs("snapshot", "create", f"{image}@{letter}")
        with open(tmp_path / letter, "wb") as stream:
            subprocess.run([host.program, "send", *base, f"{image}@{letter}"], stdout=stream, check=True)
    writer.do("os.pwrite(f, b'C' * 4096, 0); os.fsync(f)")
    host.kill()

    lab.bin_directory, host.program = None, program("atsfs")
    host.start()
    second = b"A" * MiB + b"B" * MiB
    assert image.read_bytes() == b"C" * 4096 + second[4096:]
    for letter, content in ("A", b"A" * MiB), ("B", second):
        assert image.with_name(f"disk@{letter}").read_bytes() == content
        if letter == "B":  # it changes the size
            lab.atsfs("upgrade", host.mount)
        with open(tmp_path / letter, "rb") as stream:
            subprocess.run([host.program, "receive", host.mount / "copy"], stdin=stream, check=True)
        assert (host.mount / "copy").read_bytes() == content
    lab.check()
