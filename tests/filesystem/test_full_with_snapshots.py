"""An image whose last page a snapshot shares can still be overwritten and discarded with no space left."""

import signal

import pytest
from cast import fill
from mounted import MiB

SIZE = 4 * MiB + 1000


@pytest.mark.parametrize("event", ["restart", "shrink"])
def test_only_growth_waits_for_the_zeros_beyond_the_end(cast, event):
    lab = cast.lab(hosts=1, size="1G")
    host = lab.hosts[0]
    image = host.mount / "disk"
    image.write_bytes(b"A" * SIZE)
    lab.atsfs("snapshot", "create", f"{image}@s")
    guest = cast.holder(image).do("os.pwrite(f, b'B' * MiB, 0)")
    filler = cast.program(host.mount)

    def take_all_space():
        fill(filler)
        filler.do("g = os.open('rest', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
        while isinstance(answer := filler.ask("os.write(g, b'x' * MiB)"), int):
            pass
        assert answer == "ENOSPC"

    take_all_space()
    size = SIZE if event == "restart" else SIZE - 500
    if event == "restart":
        host.kill_daemon(signal.SIGUSR2).start()
    else:
        guest.do(f"os.ftruncate(f, {size})")
    take_all_space()
    guest.do("os.pwrite(f, b'C' * 4096, 0)")
    filler.do("os.ftruncate(g, 0)")
    guest.do("os.ftruncate(f, 5 * MiB)").do("os.fsync(f)")
    assert image.read_bytes() == (b"C" * 4096).ljust(MiB, b"B").ljust(size, b"A").ljust(5 * MiB, b"\0")
