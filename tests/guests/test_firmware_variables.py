"""QEMU tells a guest of no error in its flash: it logs one, and goes on from its own copy."""

import contextlib
import select
import socket
import subprocess
from pathlib import Path

import pytest
from bare_qemu import blockdev
from cast import comes_true, create, fence, peek
from processes import wait_until

FLASH_BYTES = 2**17
VARIABLES = 2**32 - 2 * FLASH_BYTES
PROGRAM, READ_ARRAY, READY = 0x10, 0xFF, 0x80
PWRITE = 18


class Firmware:
    """The test makes the accesses that OVMF's QemuFlashWrite() does."""

    def __init__(self, cast, place, disk, variables, kind="raw"):
        (place / "code").write_bytes(b"\xf4" * FLASH_BYTES)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.qemu = cast.qemu(
                blockdev(disk), "-qtest", f"tcp:127.0.0.1:{listener.getsockname()[1]}", "-qtest-log", "none",
                "-drive", f"if=pflash,format=raw,readonly=on,file={place}/code",
                "-drive", f"if=pflash,format={kind},file={variables}")
            self._bus = cast.enter_context(listener.accept()[0])
        self._bus.settimeout(60)
        self._replies = cast.enter_context(self._bus.makefile())

    def begin(self, offset, letter):
        at = VARIABLES + offset
        self._bus.sendall(f"writeb {at} {PROGRAM}\nwriteb {at} {ord(letter)}\nreadb {at}\n"
                          f"writeb {at} {READ_ARRAY}\n".encode())

    def has_an_answer(self):
        return select.select([self._bus], [], [], 0)[0] and self._bus.recv(4096, socket.MSG_PEEK).count(b"\n") == 4

    def is_confirmed(self):
        return int([self._replies.readline() for _ in range(4)][2].split()[1], 16) == READY


def variables_in(path):
    return b"".join(peek(path, offset) for offset in (0, 4096, 8192))


def wait_for_the_write(guest):
    """Until it is in the kernel, or has been answered."""
    def has_come():
        calls = (task.read_text().split()[0] for task in Path(f"/proc/{guest.qemu.process.pid}/task").glob("*/syscall"))
        with contextlib.suppress(OSError):  # a thread has ended
            return guest.has_an_answer() or str(PWRITE) in calls
    wait_until(has_come, "QEMU to write the flash")


@pytest.mark.parametrize("is_linked", [False, True], ids=["named", "linked"])
def test_a_resumed_guest_has_the_variables_that_it_set_while_its_host_was_fenced(cast, tmp_path, is_linked):
    lab = cast.lab()
    host, peer = lab.hosts
    (host.mount / "variables").write_bytes(b"\xff" * FLASH_BYTES)
    (tmp_path / "link").symlink_to(host.mount / "variables")
    guest = Firmware(cast, tmp_path, create(host.mount / "disk"),
                     tmp_path / "link" if is_linked else host.mount / "variables")
    guest.begin(0, "A")
    assert guest.is_confirmed()
    fence(lab, host)
    assert not guest.qemu.writes("D", 0), "a disk's write still fails at once"
    guest.begin(4096, "B")
    wait_for_the_write(guest)
    lab.atsfs("resume", host.mount)
    assert guest.is_confirmed()
    guest.begin(8192, "C")
    assert guest.is_confirmed() and guest.qemu.writes("D", 0)
    guest.qemu.quit()
    assert variables_in(peer.mount / "variables") == b"ABC"


def test_a_variable_waits_for_room_on_the_array(cast, tmp_path):
    lab = cast.lab()
    host, peer = lab.hosts
    (host.mount / "variables").write_bytes(b"\xff" * FLASH_BYTES)
    guest = Firmware(cast, tmp_path, create(host.mount / "disk"), host.mount / "variables")
    guest.begin(0, "A")
    assert guest.is_confirmed()
    lab.atsfs("snapshot", "create", f"{host.mount}/variables@before")  # so an overwrite needs room
    full = lab.san.fault("no-space", host=host.name, op="write")
    guest.begin(4096, "B")
    wait_until(lambda: guest.has_an_answer() or "firmware's variables" in host.log_text(), "the write to fail", 120)
    lab.san.clear(full)
    assert guest.is_confirmed()
    guest.begin(8192, "C")
    assert guest.is_confirmed()
    guest.qemu.quit()
    assert variables_in(peer.mount / "variables") == b"ABC"


def test_a_new_overlay_is_no_flash(cast, tmp_path):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    (tmp_path / "variables").write_bytes(b"\xff" * FLASH_BYTES)
    guest = Firmware(cast, tmp_path, create(host.mount / "disk"), tmp_path / "variables")
    top = host.mount / "top"
    node, = (each["inserted"]["node-name"] for each in guest.qemu.qmp("query-block") if "virtio" in each["qdev"])
    assert guest.qemu.qmp("blockdev-snapshot-sync",
                          **{"node-name": node, "snapshot-file": str(top), "snapshot-node-name": "overlay"}) == {}
    assert guest.qemu.writes("A", 0)
    lab.atsfs("snapshot", "create", f"{top}@before")  # so an overwrite needs room
    full = lab.san.fault("no-space", host=host.name, op="write")
    assert "No space" in guest.qemu.request("write 4k 4k")
    lab.san.clear(full)


@pytest.mark.parametrize("way", ["link", "export"])
def test_a_variable_in_a_linked_qcow2_file_outlasts_a_fence(cast, tmp_path, way):
    lab = cast.lab()
    host, peer = lab.hosts
    (tmp_path / "raw").write_bytes(b"\xff" * FLASH_BYTES)
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", tmp_path / "raw", host.mount / "variables"], check=True)
    if way == "link":
        (host.directory / "alias").symlink_to(host.mount / "variables")
    else:
        lab.atsfs("export", host.mount / "variables", "--file", host.directory / "alias")
    guest = Firmware(cast, tmp_path, create(host.mount / "disk"), host.directory / "alias", "qcow2")
    guest.begin(0, "A")
    assert guest.is_confirmed()
    fence(lab, host)
    guest.begin(4096, "B")
    wait_for_the_write(guest)
    assert not comes_true(guest.has_an_answer, 3), "the guest was told that its variable is set"
    lab.atsfs("resume", host.mount)
    assert guest.is_confirmed()
    guest.qemu.quit()
    subprocess.run(["qemu-io", "-r", "-U", "-c", f"read -P {ord('B')} 4096 1", peer.mount / "variables"], check=True)
