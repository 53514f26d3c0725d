"""The keeper holds an export's connection, so QEMU never learns that the daemon has died."""

import contextlib
import os
import shlex
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from machines import VHOST

from lab_host import RESTART
from processes import wait_until

READ = "dd if=/dev/vda count=1 iflag=direct of=/block"


def loaded_guest(fleet):
    fleet.create_image(VHOST)
    return fleet.wake(fleet.lab.hosts[0], VHOST).start_load()


def guest_memory_held_by(process):
    with contextlib.suppress(FileNotFoundError):  # one was closed meanwhile
        return [link for link in Path(f"/proc/{process}/fd").iterdir()
                if "memory-backend" in os.readlink(link)]
    return guest_memory_held_by(process)


@contextlib.contextmanager
def dying_at_every(call, hosts, directory):
    """Each daemon gets through one such system call, dies before its second, and is replaced."""
    deaths, is_over, program = [], threading.Event(), hosts[0].program
    wrapper = directory / "dying"
    wrapper.write_text(f"#!/bin/sh\nexec strace -D -o /dev/null -e trace={call} "
                       f"-e inject={call}:signal=KILL:when=2 {shlex.quote(str(program))} \"$@\"\n")
    wrapper.chmod(0o755)

    def replace_the_dead():
        while not is_over.wait(0.005):
            for host in hosts:
                if not host.is_running():
                    deaths.append(host.name)
                    host.start(wait=False)

    for host in hosts:
        host.program = wrapper
        host.kill_daemon().start()
    with ThreadPoolExecutor(1) as pool:
        replacing = pool.submit(replace_the_dead)
        try:
            yield deaths
        finally:
            is_over.set()
    replacing.result()
    for host in hosts:
        host.program = program
        host.kill_daemon().start()


@pytest.mark.parametrize("call", ["sendmmsg", "recvmmsg"], ids=["before_the_answer", "after_the_answer"])
def test_daemons_die_at_every_message_of_a_migration(make_fleet, tmp_path, call):
    fleet = make_fleet(stale_window="15s")
    source = loaded_guest(fleet)
    with dying_at_every(call, fleet.lab.hosts, tmp_path) as deaths:
        target = fleet.target(fleet.lab.hosts[1], VHOST)
        source.migrate_to(target)
        target.wait_for_progress()
    assert deaths.count("h0") >= 4 and deaths.count("h1") >= 4
    target.wait_for_progress().finish_load()


@pytest.mark.parametrize("step", [0, 1, 2], ids=["flushed", "noted", "released"])
def test_the_daemon_dies_within_a_hand_over(make_fleet, step):
    fleet = make_fleet(stale_window="15s")
    fleet.create_image(VHOST)
    source = fleet.wake(fleet.lab.hosts[0], VHOST)
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    source.run(READ)
    source.qmp("stop")  # so that its ticket is newer than its target
    source.qmp("cont")
    source.run("echo before | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct")
    san = fleet.lab.san
    stall = san.fault("stall", host="h0", op="compare_and_write")
    source.begin_migration(target)
    wait_until(lambda: source.export()["state"] == "released", "the hand-over")
    for _ in range(step):
        time.sleep(0.1)  # or only a heartbeat might be held
        for held in san.wait_until_held():
            san.release(held["command"])
    source.host.kill_daemon()
    san.fault("drop", host="h0")
    san.clear(stall)
    source.host.start()
    target.wait_for_migration("completed")
    assert target.attempt(f"{READ} && grep -q before /block")[0] == 0


@pytest.mark.parametrize("ending", [signal.SIGKILL, RESTART], ids=["killed", "restarted"])
def test_a_switchover_waits_for_the_next_daemon(make_fleet, ending):
    fleet = make_fleet(latency="1ms", stale_window="15s")
    source = loaded_guest(fleet)
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    source.begin_migration(target, bytes_per_second=10**5)
    source.wait_for_migration("active")
    # Later requests overtake this one, so the ring alone cannot tell that it is unanswered.
    stall = fleet.lab.san.fault("stall", host="h0", op="read", count=1)
    fleet.lab.san.wait_until_held()
    source.host.kill_daemon(ending)
    fleet.lab.san.clear(stall)
    source.qmp("migrate-set-parameters", {"max-bandwidth": 10**10})
    time.sleep(1)
    source.host.start()
    source.wait_for_migration("completed")
    source.kill()
    target.wait_for_migration("completed")
    target.wait_for_progress().finish_load()


def test_a_restart_while_the_disk_is_not_running_leaves_no_mark(make_fleet):
    fleet = make_fleet()
    source = loaded_guest(fleet)
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    target.host.kill_daemon().start()
    source.migrate_to(target)
    target.wait_for_progress().qmp("stop")
    target.host.kill_daemon().start()
    target.qmp("cont")
    # Even for when QEMU has to reconnect.
    for restart in (target.host.kill_daemon, target.host.kill):
        target.wait_for_progress()
        restart()
        target.host.start()
    target.wait_for_progress().finish_load()


def test_a_new_keeper_gets_all_that_the_last_had_and_lets_an_ended_guest_go(make_fleet):
    fleet = make_fleet(hosts=1)
    machine = loaded_guest(fleet)
    host = machine.host
    first, = host.keepers()
    os.kill(first, signal.SIGKILL)
    second, = wait_until(lambda: set(host.keepers()) - {first}, "another keeper")
    assert guest_memory_held_by(second)
    machine.qmp("stop")
    host.kill_daemon().start()
    machine.qmp("cont")
    machine.wait_for_progress()
    host.restart()
    machine.wait_for_progress().finish_load()
    machine.kill()
    wait_until(lambda: not any(map(guest_memory_held_by, [host.pid, *host.keepers()])),
               "the guest's memory to be let go")


def test_a_guest_goes_on_although_its_socket_cannot_be_made_again(make_fleet):
    machine = loaded_guest(make_fleet(hosts=1))
    machine.socket.unlink()
    machine.socket.write_text("another user's")
    machine.host.kill_daemon().start()
    assert machine.export()["state"] == "serving"
    machine.wait_for_progress().finish_load()


def test_a_stalled_keeper_is_replaced(make_fleet):
    fleet = make_fleet(hosts=1)
    host = fleet.lab.hosts[0]
    first, = wait_until(host.keepers, "a keeper")
    os.kill(first, signal.SIGSTOP)
    machine = loaded_guest(fleet)
    wait_until(lambda: set(host.keepers()) - {first}, "another keeper")
    host.kill_daemon().start()
    machine.wait_for_progress().finish_load()
