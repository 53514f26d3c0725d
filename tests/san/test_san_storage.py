"""The LUN in its directory: thin, lasting, growing, and full."""

import os
import struct
import subprocess

import pytest

from raw_initiator import (GOOD, PREEMPT_AND_ABORT, RESERVATION_CONFLICT, SECTOR, TEST_UNIT_READY,
                           Initiator)
from san import San, SanError

MIB = 1 << 20
LAST_MIB = ((200 << 40) - MIB) // SECTOR


def disk_bytes(san):
    return sum(path.stat().st_blocks * 512 for path in san.directory.rglob("*"))


def unmap(host, ranges):
    descriptors = b"".join(struct.pack(">QI4x", *each) for each in ranges)
    data = struct.pack(">HH4x", len(descriptors) + 6, len(descriptors)) + descriptors
    return host.run(struct.pack(">B6xHx", 0x42, len(data)), data).status


def test_it_takes_what_was_written_and_gives_it_back(make_san):
    san = make_san(size="1P")
    host, empty = Initiator(san.url, "h"), disk_bytes(san)
    ranges = [(index * (1 << 50) // 33 // SECTOR // 8 * 8, MIB // SECTOR) for index in range(32)]
    for sector, _ in ranges:
        assert host.write(sector, os.urandom(MIB)).status == GOOD
    assert empty < MIB and 32 * MIB <= disk_bytes(san) < 34 * MIB
    assert unmap(host, ranges) == GOOD
    assert disk_bytes(san) < MIB
    assert all(host.read(*each) == bytes(MIB) for each in ranges)


@pytest.mark.parametrize("keys", [{}, {"ImmediateData": "No", "MaxBurstLength": 1536},
                                  {"MaxRecvDataSegmentLength": 1 << 20}])
def test_large_transfers_however_they_are_cut_up(make_san, keys):
    host, data = Initiator(make_san().url, "h", **keys), os.urandom(3 * MIB + SECTOR)
    across_two_files = 15 * MIB // SECTOR + 1
    assert host.write(across_two_files, data).status == GOOD
    assert host.read(across_two_files, len(data) // SECTOR) == data


def test_data_size_and_reservations_survive_a_kill(make_san):
    san, data = make_san(), os.urandom(MIB)
    host = Initiator(san.url, "h").join(7)
    assert host.write(LAST_MIB + 1, data).sense == (5, 0x21, 0)
    san.grow("300T")
    assert host.run(TEST_UNIT_READY).sense == (6, 0x2A, 9)
    assert host.write(LAST_MIB + 1, data, fua=True).status == GOOD
    identity = subprocess.check_output(["iscsi-inq", "-e1", "-c128", san.url])
    san.size = None
    san.restart()
    assert Initiator(san.url, "h").read(LAST_MIB + 1, MIB // SECTOR) == data
    assert Initiator(san.url, "stranger").write(0, data).status == RESERVATION_CONFLICT
    assert subprocess.check_output(["iscsi-inq", "-e1", "-c128", san.url]) == identity
    assert [event["event"] for event in san.audit()].count("start") == 2


def test_it_refuses_a_second_server_and_a_smaller_size(make_san):
    san = make_san()
    with pytest.raises(SanError, match="another atsfs-san"):
        San(san.directory).start()
    san.stop()
    with pytest.raises(SanError, match="cannot shrink"):
        San(san.directory, size="1T").start()


def test_a_full_disk_is_an_error_that_unmap_cures(make_san, tmp_path):
    directory = tmp_path / "san"
    small_disk = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                  f'mount -t tmpfs -o size=8M none {directory} && exec "$@"', "sh"]
    host = Initiator(make_san(directory, wrapper=small_disk).url, "h")
    answers = [host.write(index * MIB // SECTOR, b"\1" * MIB) for index in range(10)]
    assert answers[0].status == GOOD and answers[-1].sense == (7, 0x27, 7)
    assert host.read(0) == b"\1" * SECTOR
    assert unmap(host, [(0, 4 * MIB // SECTOR)]) == GOOD
    assert host.write(LAST_MIB, b"\2" * MIB).status == GOOD


def test_a_kill_loses_no_line_of_what_was_answered(make_san):
    san = make_san(audit_at_once=True)
    for key in range(0x10, 0x15):
        Initiator(san.url, "victim").join(key)
        peer = Initiator(san.url, "peer").join(0xB)
        assert peer.reserve_out(PREEMPT_AND_ABORT, 0xB, key) == GOOD
        assert peer.write(key, bytes(SECTOR)).status == GOOD
        san.kill()
        *_, fence, write = san.audit()
        assert (fence["event"], fence.get("action_key")) == ("drained", f"{key:016x}")
        assert write["ranges"] == [[key, 1]]
        san.start()


def test_a_line_that_a_kill_cut_short_is_removed(make_san):
    san = make_san()
    san.status()
    san.kill()
    with open(san.directory / "audit.log", "a") as log:
        log.write('{"seq":2,"ranges":[' + "[8,8]," * 4000)
    assert list(san.start().audit())[-1]["event"] == "start"


def test_a_full_audit_log_says_so(make_san):
    san = make_san(audit_limit="4K")
    host = Initiator(san.url, "h")
    san.status()
    assert host.write(0, bytes(SECTOR)).status == GOOD
    with pytest.raises(SanError, match="lost lines"):
        list(san.audit())
