"""Hosts and commands on a LUN with room for few keys. src/device/key_budget_test.cc has the rules."""

import json
import os
import subprocess
import time

import pytest

from processes import program, wait_until

READING_COMMANDS = ["status", "hosts", "ls", "events", "check"]


def keys(lab):
    return lab.san.status()["registrations"]


def sent(lab, operation):
    return sum(operations.get(operation, {}).get("commands", 0) for operations in lab.san.counters().values())


def write_and_sync(path, data):
    with open(path, "wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


@pytest.mark.parametrize("portals", [2, 4])
def test_early_hosts_give_keys_back_to_later_ones(make_lab, portals):
    lab = make_lab(hosts=0, mount_options=["--max-keys", "16"],
                   san_options={"preset": "limited", "portals": portals, "max_registrations": 16})
    resets = sent(lab, "management")
    for _ in range(3):
        assert lab.add_host().counters()["sessions"] == 4
    for _ in range(3):
        lab.add_host()
    wait_until(lambda: all(host.counters()["sessions"] == 2 for host in lab.hosts), "an equal share")
    for host in lab.hosts:
        write_and_sync(host.mount / host.name, b"served")
    assert lab.hosts[0].counters()["spare_paths"] == portals - 2
    assert lab.json("status", lab.hosts[0].mount)["warnings"] == []
    lab.check()
    assert sent(lab, "management") == resets


def test_spare_paths_stand_in_when_those_with_keys_are_cut(make_lab):
    lab = make_lab(hosts=1, mount_options=["--max-keys", "2"], san_options={"preset": "limited", "portals": 4})
    (host,) = lab.hosts

    def portals_with_keys():
        return {key["portal"] for key in keys(lab) if key["host"] == host.name}

    before = portals_with_keys()
    assert len(before) == 2
    for portal in before:
        lab.san.fault("cut-off", portal=portal)
    write_and_sync(host.mount / "file", b"through a spare path")
    wait_until(lambda: portals_with_keys() == {1, 2, 3, 4} - before, "the keys to move")
    assert (host.mount / "file").read_bytes() == b"through a spare path"
    assert host.counters()["fences"] == 0


def test_a_mount_waits_for_room(make_lab):
    lab = make_lab(hosts=1, san_options={"max_registrations": 7})
    leaver = lab.add_host(options=["--sessions", "3"])
    joiner = lab.add_host(wait=False)
    wait_until(lambda: "no room" in joiner.log_text(), "the refusal")
    leaver.stop()
    joiner.wait_until_mounted()


def test_commands_need_no_key_on_a_machine_that_has_the_volume_mounted(make_lab):
    lab = make_lab(hosts=1, sessions=7, san_options={"max_registrations": 7})
    (host,) = lab.hosts
    write_and_sync(host.mount / "disk.raw", b"data")
    assert len(keys(lab)) == 7
    changes = sent(lab, "reserve_out")
    for command in READING_COMMANDS:
        lab.atsfs(command, host.mount)
    assert sent(lab, "reserve_out") == changes
    for command in READING_COMMANDS:
        lab.atsfs(command, lab.url)
    assert "disk.raw" in lab.atsfs("ls", host.mount).stdout


def test_a_command_goes_on_by_itself_when_its_daemon_dies(make_lab):
    lab = make_lab(hosts=1)
    (host,) = lab.hosts
    lab.san.fault("stall", host=host.name, op="reserve_in")
    lab.san.fault("slow", host=host.name, op="read", delay="300ms")
    command = [program("atsfs"), "check", host.mount, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as check:
        time.sleep(1)
        host.kill_daemon()
        assert json.loads(check.communicate(timeout=60)[0])["consistent"]


def test_a_restart_tries_only_its_own_keys(make_lab):
    lab = make_lab(hosts=8, san_options={"preset": "limited", "portals": 2})
    resets = sent(lab, "management")
    for host in lab.hosts:
        changes = sent(lab, "reserve_out")
        host.kill_daemon().start()
        assert sent(lab, "reserve_out") - changes <= 10
    assert sent(lab, "management") == resets
