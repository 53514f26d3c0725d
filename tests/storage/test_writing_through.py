"""Nothing that was answered is only in the array's cache, so nothing waits for a guess at its loss."""

import time

from cast import comes_true, cut_power, peek, place_of_write
from kernel_host import Load
from test_known_kernel_devices import array, begin, ends, mapped

from mounted import KiB, MiB
from processes import program

SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


def test_syncfs_saves_a_write(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A"))
    time.sleep(4)  # for the checkpoint, which flushes
    writer.do("os.pwrite(f, b'B' * 4096, 0); assert libc.syncfs(f) == 0")
    cut_power(lab, host)
    assert peek(peer.mount / "file") == b"B", "the write is gone"


def test_a_flapping_path_does_not_stop_a_good_one(cast):
    lab = cast.lab(hosts=1, sessions=2, grace="100s", san_options={"portals": 2})
    guest = cast.holder(lab.hosts[0].mount / "image").do(SAVE.format("A"))
    lab.san.fault("slow", op="flush", delay="1500ms")
    guest.begin(SAVE.format("B") + "; " + SAVE.format("C"))

    def has_answered():
        lab.san.fault("drop", portal=2)
        return guest.has_answered(0.6)

    assert comes_true(has_answered, 20), "the guest's fsync hangs"


def test_a_busy_array_does_not_starve_a_host(cast):
    lab = array(cast, cache="volatile", latency="10ms", grace="100s", san_options={"task_set": 24},
                format_options=["--skip-qualify"])
    host = mapped(cast, lab)
    assert host.start(options="--pool-blocks 8")
    (lab.add_host().mount / "file").write_bytes(b"x" * MiB)
    neighbour = cast.holder(lab.hosts[0].mount / "file", "os.O_RDONLY")
    neighbour.do("def read():\n while True: os.pread(f, 4096, 0)")
    neighbour.do("for _ in range(48): threading.Thread(target=read).start()")
    begin(host, "dd if=/dev/zero of=/mnt/image bs=4k count=100 oflag=direct conv=fsync")
    assert ends(host, 20), "a hundred writes take over 20 s"


def test_a_workers_read_of_a_bad_sector_fails(cast):
    lab = array(cast, cache="volatile")
    host = mapped(cast, lab, programs=[program("atsfs-load")])
    assert host.start(options="--workers 2 --eager-workers")
    host.run("truncate -s 1G /mnt/image && atsfs export /mnt/image --socket /tmp/socket")
    load = Load(host, "vhost", [{"address": "/tmp/socket", "id": 1, "working_blocks": 1,
                                 "pages_per_working_block": 1, "working_page_bytes": 56 * KiB}])
    lab.san.fault("medium-error", op="read", sectors=f"{place_of_write(lab, 56 * KiB)}+1", skip=20)
    load.begin({"a": {"images": [0], "depth": 1, "reads": 1, "flushed": 1, "limit": 21}}, 600)
    assert comes_true(lambda: int(host.run(f"sleep 0.5; wc -l < {load.name}.out")) >= load.steps, 15), "the read is repeated for ever"
