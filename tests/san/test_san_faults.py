"""Faults over real TCP, through the command line. san/model tests each of them in more detail."""

import json
import subprocess
import time

import pytest

from raw_initiator import (FLUSH, GOOD, PREEMPT_AND_ABORT, RESERVATION_CONFLICT, SECTOR,
                           TASK_ABORTED, TEST_UNIT_READY, Initiator, LoginRefused, ranged)
from processes import program
from san import SanError

ZEROS, ONES = bytes(SECTOR), b"\1" * SECTOR


def wait_for_event(san, **wanted):
    deadline = time.monotonic() + 60
    while not any(wanted.items() <= event.items() for event in san.audit()):
        assert time.monotonic() < deadline, wanted
        time.sleep(0.05)


def test_48_sessions_lose_no_increment(make_san):
    san = make_san()
    result = json.loads(subprocess.check_output(
        [program("iscsi-load"), san.url, "--workload=counter", "--sessions=48",
         "--increments=200"]))
    assert result["miscompares"] > 0, "the sessions never raced"
    assert Initiator(san.url, "judge").read(0) == (48 * 200).to_bytes(8, "little") * 64
    attempts = [host["compare_and_write"] for host in san.counters().values()]
    assert sum(each["commands"] - each["failed"] for each in attempts) == 48 * 200


def test_a_write_held_for_90_seconds_lands_unless_its_sender_was_preempted(make_san):
    san = make_san()
    peer = Initiator(san.url, "peer").join(100)
    cases = [(where, preempted) for where in ("fabric", "inside") for preempted in (False, True)]
    for sector, (where, preempted) in enumerate(cases):
        sender = Initiator(san.url, f"h{sector}").join(sector + 1)
        san.fault("stall", host=f"h{sector}", seconds=90, where=where)
        sender.send_write(sector, ONES)
        sender.close()
        wait_for_event(san, event="disconnect", host=f"h{sector}")
        if preempted:
            assert peer.reserve_out(PREEMPT_AND_ABORT, 100, sector + 1) == GOOD
    time.sleep(90)
    while san.held():
        time.sleep(0.1)

    assert [peer.read(sector) for sector in range(4)] == [ONES, ZEROS, ONES, ZEROS]
    writes = {event["host"]: event for event in san.audit() if event.get("op") == "write"}
    assert [writes[f"h{i}"]["event"] for i in range(4)] == [
        "executed", "refused", "executed", "aborted"]
    assert all(writes[host]["time"] - writes[host]["sent_time"] > 85 for host in ("h0", "h2"))


def test_the_audit_log_tells_the_story_of_a_slow_takeover(make_san):
    san = make_san()
    victim, peer = Initiator(san.url, "victim").join(0xA), Initiator(san.url, "peer").join(0xB)
    san.fault("stall", host="victim", where="inside", op="write")
    san.fault("slow-abort", host="victim", delay="300ms")
    held = victim.send_write(7, ONES)
    san.wait_until_held()
    assert peer.reserve_out(PREEMPT_AND_ABORT, 0xB, 0xA) == GOOD
    assert peer.read(7) == ONES
    assert victim.wait(held).status == TASK_ABORTED
    assert victim.write(7, ZEROS).sense == (6, 0x2A, 5)
    assert victim.write(7, ZEROS).status == RESERVATION_CONFLICT

    preempt, write, drained, _, refused = list(san.audit())[-5:]
    assert (preempt["action"], preempt["victims"]) == ("preempt_and_abort", ["victim"])
    assert (write["ranges"], write["changed"], write["key"]) == ([[7, 1]], True, f"{0xA:016x}")
    assert (drained["event"], drained["command"]) == ("drained", preempt["command"])
    assert (refused["status"], refused["changed"]) == ("conflict", False)


@pytest.mark.parametrize("ending", ["release", "new login", "abort task"])
def test_a_chosen_command_is_held_until_something_ends_it(make_san, ending):
    san = make_san(latency="1ms")
    host = Initiator(san.url, "h")
    san.fault("stall", host="h", op="write", sectors="4+2", count=1)
    tag = host.send_write(5, ONES)
    (held,) = san.wait_until_held()
    assert host.write(4, ONES).status == GOOD
    if ending == "release":
        san.release(held)
        assert host.wait(tag).status == GOOD
    elif ending == "abort task":
        assert host.manage(1, tag) == 0
    else:
        old, host = host, Initiator(san.url, "h")
        assert host.attentions == [(0x29, 7)]
        with pytest.raises(ConnectionError):
            old.wait(tag)
    assert san.held() == []
    san.clear()
    assert host.read(5) == (ONES if ending == "release" else ZEROS)


def test_a_dead_senders_command_serves_out_its_latency(make_san):
    san = make_san(latency="300ms")
    host = Initiator(san.url, "h")
    host.send_write(0, ONES)
    host.close()
    wait_for_event(san, event="executed", op="write")


def test_a_cut_off_of_one_path_leaves_the_other(make_san):
    san = make_san(portals=2)
    first, second = (Initiator(url, "h") for url in san.urls)
    cut = san.fault("cut-off", host="h", portal=2)
    with pytest.raises(ConnectionError):
        second.run(TEST_UNIT_READY)
    with pytest.raises(LoginRefused):
        Initiator(san.urls[1], "h")
    assert first.write(0, ONES).status == GOOD
    san.clear(cut)
    assert Initiator(san.urls[1], "h").read(0) == ONES


def test_a_lost_reply_and_a_dropped_connection(make_san):
    san = make_san()
    san.fault("lose-reply", op="compare_and_write", count=1)
    with pytest.raises(ConnectionError):
        Initiator(san.url, "h").run(ranged(0x89, 0, 1), ZEROS + ONES)
    host = Initiator(san.url, "h")
    assert host.read(0) == ONES
    san.fault("drop", host="h")
    with pytest.raises(ConnectionError):
        host.read(0)


@pytest.mark.parametrize("kind, status, sense, contents", [
    ("tear", 2, (0xB, 0, 0), 2), ("medium-error", 2, (3, 0x0C, 0), 1), ("busy", 8, (0, 0, 0), 1),
    ("no-space", 2, (7, 0x27, 7), 1), ("flip-bit", 0, (0, 0, 0), 2)])
def test_faults_of_one_write(make_san, kind, status, sense, contents):
    san = make_san()
    host = Initiator(san.url, "h")
    san.fault(kind, host="h", count=1)
    answer = host.write(0, ONES * 64)
    assert (answer.status, answer.sense) == (status, sense)
    assert len({bytes(host.read(sector)) for sector in range(64)}) == contents


@pytest.mark.parametrize("cache", ["volatile", "protected"])
def test_a_power_cut_loses_only_what_was_not_flushed(make_san, cache):
    san = make_san(cache=cache)
    host = Initiator(san.url, "h").join(1)
    host.write(0, ONES)
    host.run(FLUSH)
    host.write(1, ONES, fua=True)
    host.write(2, ONES)
    san.fault("power-cut", lose="everything")
    host = Initiator(san.url, "h")
    assert host.attentions == [(0x29, 0)]
    assert host.read(0, 3) == ONES * 2 + (ZEROS if cache == "volatile" else ONES)


@pytest.mark.parametrize("options, message", [
    ({"kind": "melt"}, "no fault 'melt'"), ({"kind": "stall", "op": "wirte"}, "none of read, write"),
    ({"kind": "slow-abort"}, "needs --delay"), ({"kind": "stall", "for": "soon"}, "soon")])
def test_a_mistyped_fault_is_an_error(make_san, options, message):
    san = make_san()
    with pytest.raises(SanError, match=message):
        san.fault(**options)
    assert san.status()["faults"] == []
