"""Malformed PDUs and CDBs get an error or a closed connection, and disturb nobody else."""

import contextlib
import random
import socket
import time

import pytest

from raw_initiator import GOOD, SECTOR, Initiator, ranged
from fuzzing import fuzz
from processes import ROOT

RUNS = {"array_fuzz": 30_000, "connection_fuzz": 70_000, "initiator_fuzz": 80_000}


@pytest.mark.compute
@pytest.mark.parametrize("fuzzer", RUNS)
def test_fuzzer(fuzzer, tmp_path):
    fuzz(fuzzer, RUNS[fuzzer], tmp_path, "-max_len=1024", "-len_control=0", "-timeout=60")


def mangled(chance, pdus):
    stream = bytearray()
    for pdu in map(bytearray, pdus):
        for _ in range(chance.randrange(4)):
            pdu[chance.randrange(min(len(pdu), 96))] = chance.choice((0, 255, chance.randrange(256)))
        stream += pdu
    return stream[:chance.randrange(2 * len(stream))]


@pytest.mark.parametrize("build", ["build-asan", "build-tsan"])
def test_mangled_traffic_disturbs_no_other_session(make_san, monkeypatch, build):
    monkeypatch.setenv("ATSFS_BIN", str(ROOT / build / "bin"))
    san, chance = make_san(latency="0us-200us", audit="all"), random.Random(1)
    bystander = Initiator(san.url, "bystander").join(1)
    for attempt in range(500):
        logs_in = attempt % 4 != 0
        attacker = Initiator(san.url, "attacker", isid=attempt % 3, log_in=logs_in)
        pdus = [] if logs_in else [attacker.login_pdu]
        for _ in range(4):
            cdb = ranged(chance.choice((0x88, 0x8A, 0x89, 0x93, 0x42, 0x5E, 0x12, 0x9E)), 0, 1)
            pdus.append(attacker.command_pdu(cdb, bytes(SECTOR * chance.randrange(3)))[1])
        data = chance.randbytes(SECTOR)
        assert bystander.write(0, data).status == GOOD
        with contextlib.suppress(ConnectionError):
            attacker.socket.sendall(mangled(chance, pdus))
        with contextlib.suppress(OSError):
            attacker.socket.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionError):
            attacker.stream.read()  # times out unless the target hangs up
        attacker.close()
        assert bystander.read(0) == data
    assert sum(event.get("host") == "attacker" for event in san.audit()) > 1000


def test_a_client_that_reads_no_replies_holds_up_only_itself(make_san):
    san = make_san()
    deaf, other = Initiator(san.url, "deaf"), Initiator(san.url, "other")
    tags = [deaf.send(ranged(0x88, 0, 2048), read_bytes=1 << 20) for _ in range(200)]
    time.sleep(1)
    assert other.write(0, bytes(SECTOR)).status == GOOD
    assert san.counters()["deaf"]["read"]["commands"] < 100, "its replies are piling up in memory"
    for tag in tags:
        deaf.wait(tag)
