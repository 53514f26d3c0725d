"""QEMU rewrites a whole table to add one entry. No tear of that may cost it what it had flushed."""

import pytest
from cast import create
from qemu_io import QemuIo

from mounted import KiB, MiB, run

CLUSTER = 64 * KiB
FLUSHED = range(0, 100 * CLUSTER, CLUSTER)
L1_TABLE_FIELD, REFCOUNT_TABLE_FIELD = 40, 48


def sectors_of_first_table(lab, image, field):
    data = image.read_bytes()

    def offset_at(place):
        return int.from_bytes(data[place:place + 8], "big") & (1 << 56) - 512

    offset = offset_at(offset_at(field))
    entries = lab.json("inspect", lab.url, "root", f"/{image.name}")["records"][0]["fields"]["entries"]
    return f"{(entries[str(offset // MiB)] * MiB + offset % MiB) // 512}+8"


@pytest.mark.parametrize("through, restarts, field", [
    ("mount", False, L1_TABLE_FIELD), ("mount", True, REFCOUNT_TABLE_FIELD),
    ("export", False, REFCOUNT_TABLE_FIELD), ("export", True, L1_TABLE_FIELD)])
def test_a_torn_table_costs_a_qcow2_guest_nothing_that_it_has_flushed(cast, through, restarts, field):
    """The first change of the table is torn, if it can be. The host dies before it can mend that."""
    lab = cast.lab(cache="protected", mount_options=["--workers=1", "--eager-workers"])
    peer, host = lab.hosts
    image = create(peer.mount / "image", "qcow2")
    run("qemu-io", "-f", "qcow2", *(f"-cwrite -P 65 {place} 4k" for place in FLUSHED), image)
    table = {"host": host.name, "sectors": sectors_of_first_table(lab, image, field)}
    path = host.mount / image.name
    if through == "export":
        lab.atsfs("export", path, "--file", path := host.directory / "export")
    guest = QemuIo(path, "qcow2", "on", "--cache=none")
    cast.callback(guest.process.wait)
    cast.callback(guest.process.kill)
    assert "wrote" in guest.ask("write -P 65 0 4k")
    if restarts:
        host.kill_daemon().start()
    assert "wrote" in guest.ask("write -P 65 0 4k")
    lab.san.fault("tear", garbage=True, count=1, op="write", **table)
    lab.san.fault("stall", where="reply", op="compare_and_write", **table)
    lab.san.fault("stall", skip=1, op="write", **table)
    guest.begin(f"write {200 * CLUSTER} 4k")
    assert "wrote" in guest.answer()
    guest.begin("flush")
    lab.san.wait_until_held()
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    run("qemu-io", "-f", "qcow2", *(f"-cread -P 65 {place} 4k" for place in FLUSHED), image)
    only_leaks = 3
    assert run("qemu-img", "check", image, check=False).returncode in (0, only_leaks)
