"""Open bugs in what an image's own format makes of a bad day of the array."""

import subprocess

from cast import create

from known_issues import expect, known_issue
from mounted import KiB, MiB, run

CLUSTER = 64 * KiB
FLUSHED = range(0, 100 * CLUSTER, CLUSTER)
L1_TABLE_FIELD = 40


def qemu_io(image, commands):
    return ["qemu-io", "-f", "qcow2", "-t", "none", *(f"-c{command}" for command in commands), image]


def sector_of_first_table(lab, image):
    data = image.read_bytes()

    def offset_at(place):
        return int.from_bytes(data[place:place + 8], "big") & (1 << 56) - 512

    offset = offset_at(offset_at(L1_TABLE_FIELD))
    entries = lab.json("inspect", lab.url, "root", f"/{image.name}")["records"][0]["fields"]["entries"]
    return (entries[str(offset // MiB)] * MiB + offset % MiB) // 512


@known_issue("QEMU rewrites a whole table to add one entry, and a tear may ruin all of it")
def test_a_torn_table_costs_a_qcow2_guest_nothing_that_it_has_flushed(cast):
    lab = cast.lab(hosts=1, cache="protected")
    peer = lab.hosts[0]
    for trial in range(5):  # the garbage may fall in an unused part of the table
        host = lab.add_host()
        image = create(host.mount / f"vm{trial}", "qcow2")
        run(*qemu_io(image, [*(f"write -P 65 {place} 4k" for place in FLUSHED), "flush"]))
        table = {"host": host.name, "op": "write", "sectors": f"{sector_of_first_table(lab, image)}+8"}
        lab.san.fault("tear", garbage=True, count=1, **table)
        lab.san.fault("stall", skip=1, **table)
        guest = subprocess.Popen(qemu_io(image, [f"write {200 * CLUSTER} 4k", "flush"]))
        cast.callback(guest.wait)
        cast.callback(guest.kill)
        lab.san.wait_until_held()
        host.kill()
        lab.atsfs("evict", peer.mount, host.name)
        read = run(*qemu_io(peer.mount / image.name, [f"read -P 65 {place} 4k" for place in FLUSHED]), check=False)
        expect(read.returncode == 0, "flushed writes are lost")
