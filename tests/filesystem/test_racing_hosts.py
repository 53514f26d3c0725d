"""Hosts that race on a name or an attribute get the answers that they would on one host."""

import random
import subprocess
import time

from cast import outcome

from mounted import MiB
from processes import program


def test_two_renames_of_one_directory_do_not_wait_for_each_other(cast):
    lab = cast.lab(latency="100us-1ms")
    first, second = (cast.program(host.mount) for host in lab.hosts)
    deadline, turn = time.monotonic() + 20, 0
    while time.monotonic() < deadline:
        turn += 1
        first.do(f"os.makedirs('{turn}/D'); os.mkdir('{turn}/E')")
        first.begin(f"time.sleep({random.Random(turn).random() * 0.008}); os.rename('{turn}/E', '{turn}/D')")
        second.begin(f"os.rename('{turn}/E', '{turn}/D/E')")
        assert first.has_answered(10) and second.has_answered(10), "the renames hang"
        first.answer()
        second.answer()


def test_a_file_that_is_only_read_can_be_replaced_by_two_hosts_at_once(cast):
    lab = cast.lab(latency="100us-1ms")
    (lab.hosts[0].mount / "file").write_text("old")
    racers = [cast.program(host.mount) for host in lab.hosts]
    for _ in range(5):
        for number, racer in enumerate(racers):
            racer.do(f"os.close(os.open('new{number}', os.O_CREAT)); f = os.open('file', os.O_RDONLY)")
        for number, racer in enumerate(racers):
            racer.begin(f"os.rename('new{number}', 'file')")
        assert "EBUSY" not in [racer.answer() for racer in racers], "a rename got EBUSY"
        for racer in racers:
            racer.ask("os.close(f)")


def test_a_directory_that_was_seen_empty_can_be_removed(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    deleter = cast.program(host.mount).do("os.mkdir('d'); os.close(os.open('d/file', os.O_CREAT))")
    remover = cast.program(peer.mount)
    inode = lab.json("inspect", lab.url, "inode", "/d/file")["records"][0]["sector"]
    lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=f"{inode}+1", where="reply")
    deleter.begin("os.unlink('d/file')")
    answer = outcome(remover, "while os.path.exists('d/file'): time.sleep(0.01)\nos.rmdir('d')")
    assert answer != "ENOTEMPTY", "rmdir got ENOTEMPTY"
    lab.san.clear()
    assert (remover.answer() if answer == "no answer" else answer) is None


def test_two_caps_that_are_set_at_once_both_hold(cast):
    lab = cast.lab(latency="1ms")
    here, there = (host.mount / "image" for host in lab.hosts)
    here.touch()
    for turn in range(1, 21):
        commands = [subprocess.Popen([program("atsfs"), "limit", *words]) for words in (
            [here, "--iops", str(1000 + turn)], [there, "--bandwidth", f"{100 + turn}M"])]
        if [command.wait(120) for command in commands] == [0, 0]:
            assert lab.json("limit", here) == {"iops": 1000 + turn, "bytes_per_second": (100 + turn) * MiB}, \
                "a cap that was confirmed is gone"
