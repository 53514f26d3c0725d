"""On a guest's own host, no other program changes its disk."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from bare_qemu import blockdev, vhost
from cast import comes_true, create, peek, vouch
from lab_host import RESTART
from mounted import GiB, MiB, run
from processes import wait_until
from test_stale_guests import images, writing

CHANGES = [
    "os.pwrite(f, b'x' * 4096, MiB)",
    "os.write(os.open('disk', os.O_WRONLY | os.O_APPEND), b'x')",
    "os.open('disk', os.O_WRONLY | os.O_TRUNC)",
    "os.truncate('disk', MiB)",
    "os.ftruncate(f, MiB)",
    "os.copy_file_range(os.open('other', os.O_RDONLY), f, 4096, 0, MiB)",
    "os.sendfile(f, os.open('other', os.O_RDONLY), 0, 4096)",
    *(f"libc.fallocate(f, {mode}, ctypes.c_long(MiB), ctypes.c_long(4096)) and 'EBUSY'" for mode in (3, 16)),
]


def running_on(cast, lab, image, way):
    """A socket's guest holds its disk once its firmware has looked at that."""
    if way == "socket":
        lab.atsfs("export", image, "--socket", lab.directory / "socket")
        guest = cast.qemu(vhost(lab.directory / "socket"))
        wait_until(lambda: lab.hosts[0].call("exports")[0]["state"] == "serving", "its claim", 120)
        return guest
    if way == "file":
        lab.atsfs("export", image, "--file", image := lab.directory / "file")
    return writing(cast.qemu(blockdev(image, locking="off" if way == "unlocked" else "on")))


@pytest.mark.parametrize("way", ["locked", "unlocked", "file", "socket"])
def test_no_call_of_another_program_changes_a_running_guests_disk(cast, way):
    lab = cast.lab(hosts=1)
    image, = images(lab)
    image.with_name("other").write_bytes(b"o" * 4096)
    earlier = [cast.holder(image).do("import ctypes; os.pwrite(f, b'A' * 4096, MiB)") for _ in CHANGES]
    guest = running_on(cast, lab, image, way)
    for program, change in zip(earlier, CHANGES):
        program.begin(f"answer = {change}")
    assert [program.answer() for program in earlier] == ["EBUSY"] * len(CHANGES)
    assert (image.stat().st_size, peek(image), peek(image, MiB, 4096)) == (GiB, b"\0", b"A" * 4096)
    assert way == "socket" or guest.writes("B", MiB)
    guest.kill()
    assert comes_true(lambda: earlier[0].ask(CHANGES[0]) == 4096, 60)


@pytest.mark.parametrize("way", ["unlocked", "socket"])
def test_nor_does_it_after_a_restart_of_the_daemon(cast, way):
    lab = cast.lab(hosts=1)
    image, = images(lab)
    running_on(cast, lab, image, way)
    program = cast.holder(image)
    lab.hosts[0].kill_daemon(RESTART)
    program.begin(f"answer = {CHANGES[0]}")
    lab.hosts[0].start()
    assert program.answer() == "EBUSY"


def test_nor_does_a_tool_that_takes_locks_beside_a_guest_that_takes_none(cast):
    lab = cast.lab(hosts=1)
    image, = images(lab)
    guest = running_on(cast, lab, image, "unlocked")
    other = create(lab.directory / "other", size=2 * MiB)
    assert run("qemu-img", "convert", "-n", "-S", "0", other, image, check=False, timeout=120).returncode != 0
    assert guest.reads("A", MiB)


def test_a_growth_does_not_cut_off_a_longer_write_of_the_guest(cast):
    lab = cast.lab(hosts=1)
    image, = images(lab, "qcow2")
    lab.atsfs("export", image, "--file", file := lab.directory / "file")
    guest = writing(cast.qemu(blockdev(file, "qcow2")), "A", 0)
    program, size = cast.holder(image), image.stat().st_size
    program.do(f"os.ftruncate(f, {size + 512})")
    stall = lab.san.fault("stall", op="write")
    with ThreadPoolExecutor(1) as pool:
        said = pool.submit(guest.request, "write -P 66 1M 512k")
        lab.san.wait_until_held()
        program.begin(f"answer = os.ftruncate(f, {size + 4096})")
        assert not program.has_answered(3)
        lab.san.clear(stall)
    assert "failed" not in said.result() and program.answer() in ("EBUSY", None)
    assert "failed" not in guest.request("read -P 66 1M 512k")


def test_a_refused_program_keeps_no_guest_from_migrating(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    assert cast.holder(here).ask(CHANGES[0]) == "EBUSY"
    vouch(lab, there, "--from", "h0")
    assert source.migrates_to(target := cast.target(blockdev(there)))
    assert comes_true(lambda: target.status() == "running", 60) and target.writes("B", MiB)


def test_a_disk_that_qemus_own_server_has_locked_is_kept_too(cast):
    lab = cast.lab(hosts=1)
    image, = images(lab)
    earlier = cast.holder(image).do(CHANGES[0])
    server = subprocess.Popen(["qemu-nbd", "-t", "-f", "raw", "-k", lab.directory / "nbd", image])
    cast.callback(server.wait, 120)
    cast.callback(server.send_signal, signal.SIGKILL)
    wait_until((lab.directory / "nbd").exists, "its socket", 120)
    run("qemu-io", "-f", "raw", "-c", "write -P 65 1M 4k", f"nbd+unix:///?socket={lab.directory}/nbd", timeout=120)
    other = create(lab.directory / "other", size=2 * MiB)
    assert run("qemu-img", "convert", "-n", "-S", "0", other, image, check=False, timeout=120).returncode != 0
    assert earlier.ask(CHANGES[0]) == "EBUSY" and peek(image, MiB) == b"A"
