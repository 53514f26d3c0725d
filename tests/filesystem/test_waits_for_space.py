"""A guest's write that waits for space holds up none of its other requests, and gets no error."""

import os
import struct
import subprocess
from pathlib import Path

import pytest
from backups import send, take
from cast import outcome
from front_end import AVAILABLE, BUFFER, FILLED, NEXT, READ, TABLE, WRITE, FrontEnd
from processes import program, wait_until

from mounted import GiB, MiB, pattern

PWRITE = "18 "
LOCK_AS_QEMU = "fcntl.fcntl(f, fcntl.F_OFD_SETLK, struct.pack('hhqqi', fcntl.F_RDLCK, 0, 101, 1, 0))"
WRITE_ON_A_THREAD = """
written = []
writer = threading.Thread(target=lambda: written.append(os.pwrite(f, b'B' * 4096, 9 * MiB)))
writer.start()
"""


def is_hungry(lab, host):
    return lab.json("inspect", lab.url, "slot", host.name)["records"][0]["fields"]["bulletin"]["hungry"]


def starve(cast, lab):
    """The peer has the last free space, and is paused. Nobody takes it over within a test."""
    host, peer = lab.hosts
    (peer.mount / "file").write_bytes(b"x")
    peer.pause()
    filler = cast.holder(host.mount / "filler").do("os.ftruncate(f, GiB)")
    filler.begin("for block in range(1024): os.pwrite(f, b'F' * 4096, block * MiB)")
    wait_until(lambda: is_hungry(lab, host), "the host to run out of space", 120)
    filler.process.kill()  # so that it takes only one block more


def small_lab(cast, **options):
    lab = cast.lab(size="1G", cache="protected", grace="600s", stale_window="600s",
                   mount_options=["--zero-ahead=0"], **options)
    image = lab.hosts[0].mount / "image"
    image.write_bytes(b"A" * 4096)
    os.truncate(image, GiB)
    return lab, image


@pytest.mark.parametrize("through", ["mount", "export"])
def test_a_guests_fsync_passes_its_write(cast, through):
    lab, path = small_lab(cast)
    host, peer = lab.hosts
    if through == "export":
        lab.atsfs("export", path, "--file", path := host.directory / "export")
    guest = cast.holder(path, "os.O_RDWR").do("import struct").do(LOCK_AS_QEMU)
    starve(cast, lab)
    guest.do(f"exec({WRITE_ON_A_THREAD!r})")
    waiter = f"/proc/{guest.process.pid}/task/{guest.ask('writer.native_id')}/syscall"
    wait_until(lambda: Path(waiter).read_text().startswith(PWRITE), "the write to wait")
    for _ in range(3):
        assert outcome(guest, "os.fsync(f); os.pwrite(f, b'C' * 4096, 0)", seconds=60) is None
    assert guest.ask("written") == []
    peer.resume()
    assert outcome(guest, "writer.join(); answer = written, os.pread(f, 1, 9 * MiB)", seconds=120) == ([4096], b"B")


def test_an_asynchronous_write_of_a_guest_is_not_interrupted(cast):
    lab, image = small_lab(cast)
    guest = cast.holder(image, "os.O_RDWR | os.O_DIRECT", imports="floods").do(LOCK_AS_QEMU)
    starve(cast, lab)
    guest.do("requests = Requests(1, 4096); requests.submit(WRITE, f, 9 * MiB)")
    guest.begin("answer = requests.outcomes_in_order()")
    assert not guest.has_answered(2)
    lab.hosts[1].resume()
    assert guest.answer() == [4096]


class Ring(FrontEnd):
    """With many requests at once."""

    def submit(self, kind, offset, length):
        table = MiB + self._sent * 256
        header, status = table + 128, table + 160
        struct.pack_into("IIQ", self.memory, header, kind, 0, offset // 512)
        self.memory[status] = 255
        chain = [(header, 16, NEXT), (BUFFER, length, NEXT | FILLED * (kind == READ)), (status, 1, FILLED)]
        for index, link in enumerate(chain):
            struct.pack_into("QIHH", self.memory, table + 16 * index, *link, index + 1)
        struct.pack_into("QIHH", self.memory, 16 * self._sent, table, 16 * len(chain), TABLE, 0)
        struct.pack_into("H", self.memory, AVAILABLE + 4 + 2 * self._sent, self._sent)
        self._sent += 1
        struct.pack_into("H", self.memory, AVAILABLE + 2, self._sent)
        os.eventfd_write(self.kicks[0], 1)
        return lambda: self.memory[status]


def test_a_socket_serves_reads_behind_more_waiting_writes_than_it_has_memory_for(cast):
    lab, image = small_lab(cast)
    host, peer = lab.hosts
    lab.atsfs("export", image, "--socket", path := host.directory / "socket")
    ring = Ring(str(path))
    starve(cast, lab)
    writes = [ring.submit(WRITE, block * MiB, MiB) for block in range(1, 25)]
    read = ring.submit(READ, 0, 4096)
    wait_until(lambda: read() == 0, "the read")
    assert {status() for status in writes} == {255}
    peer.resume()
    (host.mount / "filler").unlink()
    wait_until(lambda: all(status() == 0 for status in writes), "the writes", 120)


@pytest.mark.parametrize("starved", ["writes", "table"])
def test_a_receive_outlasts_a_wait_for_space(cast, starved):
    lab, image = small_lab(cast, region_size="256M")  # so that the peer has room for the whole copy
    host, peer = lab.hosts
    image.write_bytes(pattern("image", 16 * MiB + MiB // 2))
    stream, copy = send(take(image, "a")), host.mount / "copy"
    copy.touch()
    if starved == "writes":
        take(copy, "empty")
    with subprocess.Popen([program("atsfs"), "receive", "--force", copy], stdin=subprocess.PIPE) as receiver:
        try:
            receiver.stdin.write(stream[:-1])
            files = Path(f"/proc/{receiver.pid}/fd")
            wait_until(lambda: any(file.stat().st_size > 16 * MiB for file in files.iterdir()),
                       "its copy of the stream to have its last block", 120)
            starve(cast, lab)
            receiver.stdin.write(stream[-1:])
            receiver.stdin.close()
            if starved == "writes":
                table = "inspect", lab.url, "snapshots", "/copy"
                wait_until(lambda: lab.json(*table)["records"][0]["fields"]["branches"], "its draft to begin", 120)
            with pytest.raises(subprocess.TimeoutExpired):
                receiver.wait(3)
        finally:
            peer.resume()
    assert receiver.returncode == 0 and copy.read_bytes() == image.read_bytes()
