"""An export outlives its daemon with every write, flushed or not, if nobody else wrote."""

import contextlib
import json
import os
import signal
import stat
import threading
import time

import pytest
from cast import comes_true
from known_issues import expect, known_issue
from machines import IO_ERROR, MOUNT, VHOST
from processes import wait_until

WRITE = "echo unflushed | dd of=/dev/vda bs=4k conv=sync oflag=direct"
WRITE_BESIDE = f"({WRITE} seek=1) >/dev/null 2>&1 & true"
FLUSH = "sync /dev/vda"
SILENT = {"no_login_attention": True}  # as Linux LIO is


def exported_guest(fleet):
    fleet.create_image(VHOST)
    return fleet.wake(fleet.lab.hosts[0], VHOST)


def guest_with_an_unflushed_write(fleet):
    machine = exported_guest(fleet)
    # The checkpoint after a first write would flush it, so the one at risk is an overwrite.
    machine.run(WRITE.replace("unflushed", "earlier"))
    wait_until(lambda: machine.host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    machine.run(WRITE)
    return machine


def kill_when_held(san, host, stall):
    san.wait_until_held()
    host.kill()
    san.fault("drop", host=host.name)
    san.clear(stall)


@contextlib.contextmanager
def without_reconnecting(machine):
    """Enter while no daemon listens. QEMU 7.2 hangs if it loses another daemon in the handshake (D40)."""
    machine.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        machine.process.send_signal(signal.SIGCONT)


def assert_goes_on(machine):
    machine.run(f"{FLUSH} && dd if=/dev/vda count=1 iflag=direct | grep -q unflushed")


def assert_dead(machine, reason):
    export = machine.export()
    assert export["state"] == "dead" and reason in export["problem"]


@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_guest_loses_no_request_when_the_daemon_restarts(make_fleet, record_property, ending):
    fleet = make_fleet(hosts=1, latency="1ms")
    machine = exported_guest(fleet).start_load()
    for _ in range(4):
        getattr(machine.host, ending)()
        machine.host.start()
        machine.wait_for_progress()
    machine.finish_load()
    record_property("longest_pause_ms", machine.longest_wait_ms())
    print(f"the guest's longest pause: {machine.longest_wait_ms()} ms")
    fleet.lab.check()


def test_an_orderly_restart_survives_a_peer_taking_the_slot_that_it_left(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    machine = exported_guest(fleet).start_load()
    peer.stop()
    # Whichever of the two slots is lower, the peer takes this host's in one of the rounds.
    host.stop()
    for is_last in (False, True):
        peer.start()
        host.start()
        machine.wait_for_progress()
        peer.stop()
        host.stop()
        with without_reconnecting(machine):
            host.start()
            if not is_last:
                host.stop()
    machine.wait_for_progress().finish_load()


def test_an_earlier_fence_casts_no_doubt_on_a_later_guests_writes(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    machine = exported_guest(fleet)
    machine.run(WRITE)
    fleet.lab.atsfs("evict", peer.mount, host.name)
    host.wait_for_rejoin()
    machine.kill()
    wait_until(lambda: machine.export()["guest_process"] is None, "the guest has gone")
    machine = fleet.wake(host, VHOST)
    machine.run(WRITE)
    host.restart()
    machine.run(FLUSH)


def test_requests_that_were_in_flight_are_carried_out_by_the_next_daemon(make_fleet):
    fleet = make_fleet(hosts=1)
    machine = exported_guest(fleet).start_load()
    # Later requests overtake this one, so the ring alone cannot tell that it is unanswered.
    stall = fleet.lab.san.fault("stall", host="h0", op="read", count=1)
    fleet.lab.san.wait_until_held()
    machine.wait_for("synced")
    machine.host.restart()
    fleet.lab.san.clear(stall)
    machine.wait_for_progress().finish_load()


def test_paused_guest_has_its_lease_back_after_a_restart(make_fleet):
    fleet = make_fleet()
    machine = exported_guest(fleet).start_load()
    machine.qmp("stop")
    machine.host.restart()
    with pytest.raises(OSError):
        os.truncate(fleet.lab.hosts[1].mount / "disk", 0)
    machine.qmp("cont")
    machine.wait_for_progress().finish_load()


def test_a_peer_that_keeps_asking_never_gets_the_image_of_a_restarting_host(make_fleet):
    # On so slow an array, a lease that was free for a few round trips would be taken.
    fleet = make_fleet(latency="20ms", stale_window="15s")
    machine = exported_guest(fleet)
    machine.run(WRITE)
    image = fleet.lab.hosts[1].mount / "disk"
    size, taken, done = image.stat().st_size, [], threading.Event()

    def keep_asking():
        while not done.is_set():
            with contextlib.suppress(OSError):
                taken.append(os.truncate(image, size))

    asking = threading.Thread(target=keep_asking)
    asking.start()
    try:
        machine.host.kill()
        with without_reconnecting(machine):
            machine.host.start().restart().restart()
    finally:
        done.set()
        asking.join()
    assert not taken
    assert_goes_on(machine)


def test_lease_is_free_if_the_guest_ended_while_the_daemon_was_down(make_fleet):
    fleet = make_fleet()
    machine = exported_guest(fleet).start_load()
    machine.host.kill()
    machine.kill()
    machine.host.start()
    assert machine.export()["state"] == "idle"
    fleet.wake(fleet.lab.hosts[1], VHOST).verify(machine.synced())


def test_export_stays_dead_after_a_takeover_until_it_is_exported_anew(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    machine = exported_guest(fleet).start_load()
    host.kill()
    fleet.lab.atsfs("evict", peer.mount, host.name)
    host.start()
    assert_dead(machine, "took this host over")
    machine.wait_for(IO_ERROR)
    host.restart()

    anew = ["export", host.mount / "disk", "--socket", machine.socket]
    assert "Stop it first" in fleet.lab.atsfs(*anew, check=False).stderr
    machine.kill()
    assert_dead(machine, "took this host over")
    fleet.lab.atsfs(*anew)
    assert machine.export()["state"] == "idle"


def test_export_stays_dead_if_another_host_wrote_during_an_upgrade(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    machine = exported_guest(fleet).start_load()
    host.stop()
    with open(peer.mount / "disk", "r+b") as image:
        image.write(b"intruder")
    host.start()
    assert_dead(machine, "has been written")
    machine.wait_for(IO_ERROR)


@pytest.mark.parametrize("array_tells", [True, False])
def test_a_write_outlasts_a_loss_of_the_cache_while_the_daemon_is_down(make_fleet, array_tells):
    fleet = make_fleet(hosts=1, san_options={"no_login_attention": not array_tells})
    machine = guest_with_an_unflushed_write(fleet)
    machine.host.kill()
    fleet.lab.san.fault("power-cut", lose="everything")
    machine.host.start()
    assert_goes_on(machine)


def test_a_loaded_guest_outlives_kills_in_which_the_cache_is_lost(make_fleet):
    fleet = make_fleet(hosts=1, latency="1ms", san_options=SILENT)
    machine = exported_guest(fleet).start_load()
    for _ in range(4):
        machine.host.kill()
        fleet.lab.san.fault("power-cut", lose="everything")
        machine.host.start()
        machine.wait_for_progress()
    machine.finish_load()
    fleet.lab.check()


@pytest.mark.parametrize("harm", ["removed", "cut short", "altered"])
def test_no_guest_goes_on_if_the_restart_record_is_lost(make_fleet, harm):
    fleet = make_fleet(hosts=1, san_options=SILENT)
    machine = guest_with_an_unflushed_write(fleet)
    machine.host.kill()
    fleet.lab.san.fault("power-cut", lose="everything")
    record = machine.host.run_directory / "unflushed"
    assert stat.S_IMODE(record.stat().st_mode) == 0o600
    place = 4096  # its checksum
    if harm == "removed":
        record.unlink()
    elif harm == "cut short":
        os.truncate(record, place)
    else:
        with record.open("r+b") as file:
            file.seek(place)
            file.write(b"U" * 8)
    machine.host.start()
    assert machine.attempt(FLUSH)[0] != 0
    assert_dead(machine, "lost a file")


def test_a_kill_while_writing_after_a_lost_cache(make_fleet):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    machine.host.pause()
    san.fault("power-cut", lose="everything")
    stall = san.fault("stall", host="h0", op="write")
    machine.host.resume()
    machine.run(WRITE_BESIDE)
    kill_when_held(san, machine.host, stall)
    machine.host.start()
    assert_goes_on(machine)


def test_guest_on_the_mount_gets_errors_after_a_restart_and_starts_again(make_fleet):
    fleet = make_fleet(hosts=1)
    fleet.create_image(MOUNT)
    with fleet.wake(fleet.lab.hosts[0], MOUNT).start_load() as machine:
        machine.host.restart()
        machine.wait_for(IO_ERROR)
    fleet.wake(machine.host, MOUNT).verify(machine.synced())


def test_commands_that_manage_exports(make_fleet):
    fleet = make_fleet(hosts=1)
    atsfs, mount = fleet.lab.atsfs, fleet.lab.hosts[0].mount
    machine = exported_guest(fleet)
    machine.run(WRITE)
    assert stat.S_IMODE(machine.socket.stat().st_mode) == 0o600
    rows = json.loads(atsfs("exports", mount, "--json").stdout)["exports"]
    assert [row["guest_process"] for row in rows if row["state"] == "serving"] == [
        machine.process.pid]
    assert "serving" in atsfs("exports", mount).stdout

    other = fleet.create_image(VHOST, "other")
    for refused, complaint in [
        (["export", other, "--socket", machine.socket], "already serves"),
        (["export", other, "--socket", mount / "socket"], "cannot be on the volume"),
        (["unexport", mount / "disk"], "Stop it first"),
        (["unexport", other], "no such export"),
    ]:
        assert complaint in atsfs(*refused, check=False).stderr

    atsfs("export", other, "--socket", fleet.sockets / "other", "--owner", "nobody")
    assert (fleet.sockets / "other").owner() == "nobody"
    machine.kill()
    atsfs("unexport", mount / "disk")
    machine.host.restart()
    assert not machine.socket.exists() and (fleet.sockets / "other").exists()
    wait_until(lambda: "disk" not in atsfs("exports", mount).stdout, "the export to be gone")


@pytest.mark.parametrize("path", ["", "disk"], ids=["by the mountpoint", "by the image"])
def test_a_fenced_host_can_unexport(make_fleet, path):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    socket = fleet.sockets / "idle"
    fleet.lab.atsfs("export", fleet.create_image(VHOST), "--socket", socket)
    fleet.lab.san.fault("stall", host=host.name, op="reserve_out")  # so it cannot rejoin
    fleet.lab.atsfs("evict", peer.mount, host.name)
    wait_until(lambda: host.state()["state"] == "rejoining", "the fence")
    fleet.lab.atsfs("unexport", host.mount / path, "--socket", socket)
    assert not socket.exists()


@pytest.mark.parametrize("op", ["other", "read"], ids=["logging in", "registered"])
def test_a_start_that_got_nowhere_casts_no_doubt_on_the_cache(make_fleet, op):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, exported_guest(fleet)
    machine.run(WRITE)
    machine.host.kill()
    stall = san.fault("stall", host="h0", op=op)
    machine.host.start(wait=False)
    san.wait_until_held()
    machine.host.kill()
    san.fault("drop", host="h0")
    san.clear(stall)
    machine.host.start()
    machine.run(FLUSH)


@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_write_outlasts_a_loss_of_the_cache_while_the_daemon_is_joining(make_fleet, restarts_again):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, exported_guest(fleet)
    machine.run(WRITE)
    machine.host.kill()
    stall = san.fault("stall", host="h0", op="read" if restarts_again else "compare_and_write")
    machine.host.start(wait=False)
    first = san.wait_until_held()[0]["command"]
    san.fault("power-cut", lose="everything")
    if restarts_again:
        wait_until(lambda: any(held["command"] != first for held in san.held()), "the next login")
        machine.host.kill()
        san.fault("drop", host="h0")
    san.clear(stall)
    if restarts_again:
        machine.host.start()
    machine.host.wait_until_mounted()
    assert_goes_on(machine)


@pytest.mark.parametrize("array_tells", [True, False])
def test_a_kill_while_resending_after_a_lost_connection(make_fleet, array_tells):
    fleet = make_fleet(hosts=1, san_options={"no_login_attention": not array_tells})
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    stall = san.fault("stall", host="h0", op="write")
    machine.run(WRITE_BESIDE)
    first = san.wait_until_held()[0]["command"]
    san.fault("drop", host="h0")
    wait_until(lambda: any(held["command"] != first for held in san.held()), "the write to be sent again")
    kill_when_held(san, machine.host, stall)
    machine.host.start()
    assert_goes_on(machine)


@pytest.mark.parametrize("power_cut", [False, True])
@pytest.mark.parametrize("op, skip, times", [
    ("compare_and_write", 1, 1),  # it has a slot
    ("write", 0, 1),  # it is writing the map
    ("flush", 0, 1),  # it is about to replay
    ("flush", 1, 1),  # it is replaying
    ("compare_and_write", 5, 1),  # it has recovered the last daemon, and is claiming the image
    ("compare_and_write", 5, 2),  # and the next takes the slot that showed who had done so
])
def test_a_kill_while_joining_costs_nothing_by_itself(make_fleet, op, skip, times, power_cut):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    machine.host.kill()
    if power_cut:
        san.fault("power-cut", lose="everything")
    with without_reconnecting(machine):
        for _ in range(times):
            stall = san.fault("stall", host="h0", op=op, skip=skip)
            machine.host.start(wait=False)
            kill_when_held(san, machine.host, stall)
    machine.host.start()
    assert_goes_on(machine)


def test_a_kill_during_the_claim_of_its_image_takes_no_guest_with_it(make_fleet):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    lease = fleet.lab.json("inspect", fleet.lab.url, "lease", "/disk")["records"][0]["sector"]
    machine.host.stop()
    stall = san.fault("stall", host="h0", op="compare_and_write", sectors=f"{lease}+1")
    machine.host.start(wait=False)
    san.wait_until_held()
    time.sleep(3)  # QEMU calls once a second
    kill_when_held(san, machine.host, stall)
    machine.host.start()
    assert_goes_on(machine)


@known_issue("QEMU 7.2 never starts its disk again if a handshake fails")
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_nor_does_one_in_the_handshake(make_fleet, ending):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    notes = fleet.lab.json("inspect", fleet.lab.url, "xattrs", "/disk")["records"]
    machine.host.kill()
    with without_reconnecting(machine):
        machine.host.start()
        stall = san.fault("stall", host="h0", op="read", sectors=f"{notes[0]['sector']}+{len(notes)}")
    if ending == "kill":
        kill_when_held(san, machine.host, stall)
    else:
        san.wait_until_held()
        machine.host.signal(signal.SIGTERM)
        wait_until(lambda: not machine.socket.exists(), "the export to begin its stop")
        san.clear(stall)
        assert machine.host.wait_for_exit() == 0
    machine.host.start()
    machine.send(f"{FLUSH}; echo the flush has ended")
    expect(comes_true(lambda: machine.said("the flush has ended"), 15), "the guest hangs")


def test_a_kill_while_joining_does_not_hide_a_takeover(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    san, machine = fleet.lab.san, exported_guest(fleet)
    machine.run(f"{WRITE} && {FLUSH}")
    host.kill()
    fleet.lab.atsfs("evict", peer.mount, host.name)
    stall = san.fault("stall", host=host.name, op="compare_and_write", count=1, where="reply")
    host.start(wait=False)
    kill_when_held(san, host, stall)  # in the slot that showed the takeover
    host.start()
    assert_dead(machine, "took this host over")


def test_a_restart_flushes_the_guests_writes_for_good(make_fleet):
    fleet = make_fleet(hosts=1)
    machine = guest_with_an_unflushed_write(fleet)
    machine.host.kill()
    with without_reconnecting(machine):
        machine.host.start().kill()
    fleet.lab.san.fault("power-cut", lose="everything")
    machine.host.start()
    assert_goes_on(machine)


def test_a_write_outlasts_a_loss_of_the_cache_though_the_array_would_not_take_it_again(make_fleet):
    fleet = make_fleet(hosts=1)
    san, machine = fleet.lab.san, guest_with_an_unflushed_write(fleet)
    machine.host.pause()
    san.fault("power-cut", lose="everything")
    refusal = san.fault("medium-error", host="h0", op="write")
    machine.host.resume()
    assert_goes_on(machine)
    machine.host.kill()
    san.clear(refusal)
    machine.host.start()
    assert_goes_on(machine)


def test_a_waiting_guest_on_a_fenced_host_is_dead_and_not_refused(make_fleet):
    fleet = make_fleet()
    host, peer = fleet.lab.hosts
    exported_guest(fleet).run(WRITE)
    waiting = fleet.wake(peer, VHOST, export_options=["--wait", "5s"])
    # It learns that its key is gone, and cannot register another.
    fleet.lab.san.fault("stall", host=peer.name, op="reserve_out", skip=1)
    fleet.lab.atsfs("evict", host.mount, peer.name)
    assert waiting.attempt(WRITE)[0] != 0
    assert waiting.export()["state"] == "dead"
