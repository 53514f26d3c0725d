"""The daemons of the last release are replaced under running guests, if their volume has the present format."""

import signal
import subprocess

import pytest
from bare_qemu import blockdev
from cast import create
from lab_host import Host
from mounted import MiB
from older_programs import LAST_RELEASE, built_from
from processes import program
from stored_volumes import stored
from test_digests import NO_DIGESTS, REFUSAL
from test_snapshot_holds_in_doubt import delete, overlay_on_a_snapshot

pytestmark = pytest.mark.timeout(2400)  # the first case builds that release


def first_letter(path):
    with open(path, "rb") as file:
        return file.read(1).decode()


@pytest.mark.parametrize("front_end", ["mount", "export"])
def test_a_guest_and_its_snapshots_outlast_the_upgrade_of_each_host(cast, front_end):
    lab = cast.lab(bin_directory=built_from(LAST_RELEASE))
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


def test_a_guest_keeps_the_snapshot_beneath_its_overlay(cast):
    lab = cast.lab(hosts=1, bin_directory=built_from(LAST_RELEASE))
    host, = lab.hosts
    guest = cast.qemu(overlay_on_a_snapshot(lab, "base"))
    assert guest.reads("b", 0)
    lab.bin_directory, host.program = None, program("atsfs")
    lab.atsfs("restart", "--check", host.mount)
    host.kill_daemon().start()
    assert "is in use" in delete(lab, "base").stderr and guest.reads("b", 0)


def test_a_daemon_on_a_half_upgraded_volume_is_neither_replaced_nor_converted_away(cast):
    lab = cast.lab(hosts=1, bin_directory=built_from(LAST_RELEASE), **stored("3b9bbe59"))
    host, = lab.hosts
    lab.bin_directory = None
    refused = lab.atsfs("restart", "--check", host.mount, check=False)
    assert refused.returncode == 3 and "atsfs upgrade URL" in refused.stderr
    assert "h0 has the volume mounted" in lab.atsfs("upgrade", lab.url, check=False).stderr
    host.stop()
    lab.atsfs("upgrade", lab.url)
    with pytest.raises(RuntimeError, match="install a newer atsfs"):
        host.start()


@pytest.mark.parametrize("was_refused", [False, True], ids=["at_once", "after_a_way_back"])
def test_an_older_daemon_on_a_target_with_no_digests_is_replaced_under_an_open_file(cast, was_refused):
    lab = cast.lab(hosts=0, size="16G", san_options=NO_DIGESTS, bin_directory=built_from(LAST_RELEASE))
    host = Host("h0", lab.url, lab.directory / "h0", ["--restart-wait", "120s"])
    lab.hosts.append(host)
    if was_refused:
        with pytest.raises(RuntimeError, match=REFUSAL):
            host.start()
    host.program = program("atsfs", lab.bin_directory)
    host.start()
    guest = cast.holder(host.mount / "image").do("os.pwrite(f, b'saved', 0); os.fsync(f)")
    host.program = program("atsfs")
    for restarts in (1, 2):
        host.kill_daemon(signal.SIGKILL).start()
        assert guest.ask("os.pread(f, 5, 0)") == b"saved"
        assert host.log_text().count("a later mount will fail") == restarts
    host.kill()  # and its keeper, which guests on sockets outlast
    assert (host.start().mount / "image").read_bytes() == b"saved"
