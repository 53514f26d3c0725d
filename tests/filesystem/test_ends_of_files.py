"""A file ends where its data does, for every reader, and what lies beyond stays reserved."""

import time
from functools import partial

import pytest
from cast import fill, outcome, peek, place_of_write

from lab_host import RESTART
from mounted import MiB, allocated
from processes import ROOT

PIECE = 56 * 512  # no record of the volume has this length
LAG_SECONDS = 2
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


@pytest.mark.parametrize("readers_host", [0, 1], ids=["here", "on a peer"])
def test_a_reader_sees_no_zeros_where_an_append_is_landing(cast, readers_host):
    lab = cast.lab()
    writer = cast.holder(lab.hosts[0].mount / "log").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    reader = cast.holder(lab.hosts[readers_host].mount / "log")
    stall = lab.san.fault("stall", op="write", sectors=f"{place_of_write(lab, PIECE) + PIECE // 512}+1")
    writer.begin("os.write(f, b'B' * 4096)")
    lab.san.wait_until_held()
    time.sleep(LAG_SECONDS)
    seen = outcome(reader, f"answer = os.pread(f, 1, {PIECE})", seconds=3)
    lab.san.clear(stall)
    assert seen != b"\0", "it read a zero that nobody wrote"


def test_a_peer_reads_no_zeros_after_a_truncate(cast):
    host, peer = cast.lab().hosts
    writer, reader = cast.holder(host.mount / "file"), cast.program(peer.mount)
    for _ in range(3):
        writer.do("os.pwrite(f, b'A' * 8000, 0); os.fsync(f)")
        time.sleep(1)
        reader.do("f = os.open('file', os.O_RDONLY); os.pread(f, MiB, 0)")
        writer.do("os.ftruncate(f, 100); os.fsync(f)")
        assert 0 not in reader.ask("os.pread(f, MiB, 0)"), "it read contents that the file never had"


def lease_of(lab, path):
    return f"{lab.json('inspect', lab.url, 'lease', path)['records'][0]['sector']}+1"


@pytest.mark.parametrize("ending", ["death", "error"])
def test_a_peer_reads_no_zeros_after_a_truncate_that_was_cut_off(cast, ending):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    data = f"{place_of_write(lab, PIECE)}+1"
    writer.do("os.close(f); f = os.open('file', os.O_RDWR); os.pwrite(f, b'A', 0); os.fsync(f)")
    its_raise = dict(host=host.name, op="compare_and_write", sectors=lease_of(lab, "/file"))
    reader = cast.holder(peer.mount / "file", "os.O_RDONLY")
    time.sleep(LAG_SECONDS)  # so that the read loads a view of its own
    stall = lab.san.fault("stall", host=peer.name, op="read", sectors=data)
    reader.begin("answer = os.pread(f, MiB, 0)")
    lab.san.wait_until_held()
    if ending == "death":
        fault = lab.san.fault("stall", count=1, **its_raise)
        writer.begin("os.ftruncate(f, 100)")
        lab.san.wait_until_held(2)
        host.kill()
        writer.answer()
        host.start()
        lab.san.clear(fault)
    else:
        fault = lab.san.fault("medium-error", **its_raise)
        assert writer.ask("os.ftruncate(f, 100)") == "EIO"
        lab.san.clear(fault)
        writer.do("os.close(f)")
    cast.holder(host.mount / "file").do("os.pwrite(f, b'A', 0); os.fsync(f)")
    lab.san.clear(stall)
    assert reader.answer() in (b"A" * 100, b"A" * PIECE), "it read contents that the file never had"


@pytest.mark.parametrize("other", ["os.open('file', os.O_PATH)", "os.chmod('file', 0o600)"])
def test_a_stat_that_is_overtaken_has_the_size_that_a_peer_has_fsynced(cast, other):
    lab = cast.lab()
    host, peer = lab.hosts
    writer, neighbour = cast.holder(host.mount / "file"), cast.program(peer.mount)
    lease = lease_of(lab, "/file")
    asker = cast.holder(peer.mount / "file", "os.O_PATH")
    writer.do("os.write(f, b'A' * 512); os.fsync(f)")
    stall = lab.san.fault("stall", host=peer.name, op="read", sectors=lease, count=1)
    asker.begin("answer = os.fstat(f).st_size")
    lab.san.wait_until_held()
    neighbour.do(other)
    lab.san.clear(stall)
    assert asker.answer() == 512


def test_a_peers_read_that_a_truncate_overtakes_has_no_zeros(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "file").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    reader = cast.holder(peer.mount / "file", "os.O_RDONLY")
    stall = lab.san.fault("stall", host=peer.name, op="read", sectors=f"{place_of_write(lab, PIECE)}+1")
    reader.begin("answer = os.pread(f, MiB, 0)")
    lab.san.wait_until_held()
    writer.do("os.ftruncate(f, 100); os.fsync(f)")
    lab.san.clear(stall)
    assert 0 not in reader.answer(), "it read contents that the file never had"


def test_an_append_that_fails_leaves_nothing(cast):
    host, = cast.lab(hosts=1, size="4G").hosts
    writer = cast.holder(host.mount / "log", "os.O_RDWR | os.O_CREAT | os.O_APPEND")
    writer.do("os.write(f, b'.' * (MiB - 5))")
    fill(cast.program(host.mount))
    answer = writer.ask("os.write(f, b'0123456789')")
    assert answer != "ENOSPC" or not peek(host.mount / "log", MiB - 5), "five of its bytes are in the file"


def test_a_write_into_holes_that_fails_leaves_nothing(cast):
    host, = cast.lab(hosts=1, size="4G").hosts
    writer = cast.holder(host.mount / "image").do(SAVE.format("A")).do("os.ftruncate(f, 2 * MiB)")
    fill(cast.program(host.mount))
    assert writer.ask("os.pwrite(f, b'0123456789', MiB - 5)") == "ENOSPC"
    assert peek(host.mount / "image", MiB - 5, 10) == bytes(10), "five of its bytes are in the file"


def refuse_the_next_sector(lab):
    sector = place_of_write(lab, PIECE) + PIECE // 512
    return lab.san.fault("no-space", op=["write", "compare_and_write"], sectors=f"{sector}+1")


@pytest.mark.parametrize("length", [10, 4096, MiB])
def test_an_append_that_a_thin_array_refuses_leaves_no_zeros(cast, length):
    lab = cast.lab(hosts=1)
    log = lab.hosts[0].mount / "log"
    writer = cast.holder(log, "os.O_RDWR | os.O_CREAT | os.O_APPEND").do(f"os.write(f, b'A' * {PIECE})")
    full = refuse_the_next_sector(lab)
    assert writer.ask(f"os.write(f, b'B' * {length})") == "ENOSPC"
    lab.san.clear(full)
    writer.do("os.close(f); f = os.open('log', os.O_RDWR | os.O_APPEND); os.write(f, b'C' * 10)")
    assert log.read_bytes() == b"A" * PIECE + b"C" * 10


@pytest.mark.parametrize("then", ["repeats it", "grows it", "a peer grows it", "a restart"])
def test_an_append_that_gets_enospc_does_not_land(cast, then):
    """The array takes the data, but not the journal's next page. Meanwhile the size is asked for."""
    lab = cast.lab()
    host, peer = lab.hosts
    log = host.mount / "log"
    writer = cast.holder(log, "os.O_RDWR | os.O_CREAT | os.O_APPEND").do("os.write(f, b'A')")
    table = lab.json("inspect", lab.url, "lease", "/log")["records"][0]["sector"] - 2
    full = lab.san.fault("no-space", host=host.name, op="write", sectors=f"0+{table}")
    try:
        writer.begin("os.write(f, b'B')")
        while not writer.has_answered(0.005):
            assert log.stat().st_size == 1
        assert writer.answer() == "ENOSPC"
        assert log.stat().st_size == 1
    finally:
        lab.san.clear(full)
    if then == "a peer grows it":
        writer.do("os.close(f)")
        log = peer.mount / "log"
        writer = cast.holder(log)
    if then == "a restart":
        writer.do("os.pwrite(os.open('log', os.O_WRONLY), b'A', 0)")  # which follows every record
        host.kill_daemon(RESTART).start()
    writer.do("os.ftruncate(f, 2)" if "grows" in then else "os.write(f, b'C')")
    assert log.read_bytes() == (b"A\0" if "grows" in then else b"AC")


@pytest.mark.parametrize("grower", ["the writer", "a peer"])
def test_growth_shows_no_part_of_a_refused_write_and_keeps_a_reservation(cast, grower):
    lab = cast.lab()
    file = lab.hosts[0].mount / "file"
    writer = cast.holder(file).do(f"os.write(f, b'A' * {PIECE}); fallocate(f, KEEP_SIZE, 0, 8 * MiB)")
    full = refuse_the_next_sector(lab)
    assert writer.ask("os.write(f, b'B' * MiB)") == "ENOSPC"  # its piece in the next block has landed
    lab.san.clear(full)
    assert file.stat().st_size == PIECE
    if grower == "a peer":
        writer.do("os.close(f)")
        file = lab.hosts[1].mount / "file"
        writer = cast.holder(file)
    writer.do("os.ftruncate(f, 2 * MiB)")
    assert file.read_bytes() == b"A" * PIECE + bytes(2 * MiB - PIECE)
    assert allocated(file) == 8 * MiB


def test_a_reservation_outlives_a_restart(cast):
    host, = cast.lab(hosts=1).hosts
    writer = cast.holder(host.mount / "file").do(SAVE.format("A"))
    writer.do("fallocate(f, KEEP_SIZE, 0, 64 * MiB); os.fsync(f)")
    host.kill_daemon(RESTART).start()
    writer.do("os.pwrite(f, b'B' * 4096, 4096); os.fsync(f)")
    assert allocated(host.mount / "file") >= 64 * MiB, "the reserved space is gone"


def test_a_reservation_outlives_a_restart_and_a_close(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    writer = cast.holder(host.mount / "file").do(f"os.write(f, b'A' * {PIECE})")
    writer.do("fallocate(f, KEEP_SIZE, 0, 8 * MiB); os.fsync(f)")
    host.kill_daemon(RESTART).start()
    writer.do("os.close(f); f = os.open('file', os.O_RDWR); os.ftruncate(f, 4 * MiB)")
    assert allocated(host.mount / "file") == 8 * MiB
    assert (host.mount / "file").read_bytes() == b"A" * PIECE + bytes(4 * MiB - PIECE)


@pytest.mark.parametrize("guard, test, says", [
    ("size_follows_the_data", partial(test_a_reader_sees_no_zeros_where_an_append_is_landing, readers_host=0),
     "a zero that nobody wrote"),
    ("truncate_outdates_views", test_a_peers_read_that_a_truncate_overtakes_has_no_zeros, "the file never had"),
    ("write_is_placed_first", test_a_write_into_holes_that_fails_leaves_nothing, "five of its bytes"),
], ids=["append", "truncate", "full"])
def test_without_its_guard_the_end_is_wrong(cast, monkeypatch, guard, test, says):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", guard)
    cast.lab = partial(cast.lab, bin_directory=ROOT / "build-hooks/bin")
    with pytest.raises(AssertionError, match=says):
        test(cast)
