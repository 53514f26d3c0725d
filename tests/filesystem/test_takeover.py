"""Hosts die, stall and come back."""

import contextlib
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from known_issues import expect, known_issue
from mounted import GiB, MiB, doomed, fails_with, fallocate, opened, pattern, succeeds
from processes import wait_until

STALE_SECONDS = 3
SHORT_WINDOW, LONG_WINDOW = f"{STALE_SECONDS}s", "10m"


def write_and_sync(file, seed, blocks=20):
    for block in range(blocks):
        os.pwrite(file, pattern((seed, block), 8192), block * 3 * MiB)
    os.fsync(file)


def verify(path, seed, blocks=20):
    with opened(path, os.O_RDONLY) as file:
        for block in range(blocks):
            assert os.pread(file, 8192, block * 3 * MiB) == pattern((seed, block), 8192)


def test_a_killed_hosts_data_images_and_space_are_taken_over(make_lab, record_property):
    lab = make_lab(hosts=2, size="4G", stale_window=SHORT_WINDOW)
    victim, survivor = lab.hosts
    capacity = os.statvfs(survivor.mount).f_blocks * os.statvfs(survivor.mount).f_frsize
    with doomed(victim.mount / "image") as image, doomed(victim.mount / "unlinked") as unlinked:
        write_and_sync(image, "saved")
        fallocate(unlinked, 0, 0, GiB)
        os.unlink(victim.mount / "unlinked")
        victim.kill()
    killed = time.monotonic()

    with opened(survivor.mount / "image") as image:
        wait_until(lambda: succeeds(lambda: os.pwrite(image, b"x", MiB)), "the image", 90)
    record_property("seconds_to_image", time.monotonic() - killed)
    verify(survivor.mount / "image", "saved")
    with opened(survivor.mount / "filler") as filler:
        fallocate(filler, 0, 0, int(0.99 * (capacity - 24 * MiB)))
    record_property("seconds_to_space", time.monotonic() - killed)
    assert time.monotonic() - killed < STALE_SECONDS + 60
    assert "h0" in lab.atsfs("events", survivor.mount).stdout
    lab.check()


def test_a_stalled_hosts_late_writes_are_refused_and_it_rejoins(make_lab):
    lab = make_lab(stale_window=SHORT_WINDOW)
    victim, survivor = lab.hosts
    with doomed(victim.mount / "image") as old, ThreadPoolExecutor(1) as threads:
        write_and_sync(old, "old")
        stall = lab.san.fault("stall", host=victim.name, where="fabric")
        late = threads.submit(os.pwrite, old, b"late" * 2048, 0)
        try:
            with opened(survivor.mount / "image") as new:
                wait_until(lambda: succeeds(lambda: write_and_sync(new, "new")), "the image", 90)
        finally:
            lab.san.clear(stall)
        with fails_with(errno.EIO):
            late.result()

        victim.wait_for_rejoin()
        for request in (lambda: os.pwrite(old, b"x", 0), lambda: os.pread(old, 1, MiB),
                        lambda: os.fsync(old)):
            with fails_with(errno.EIO):
                request()
        verify(victim.mount / "image", "new")
        with opened(victim.mount / "image") as reopened:
            write_and_sync(reopened, "rejoined")
    verify(survivor.mount / "image", "rejoined")
    lab.check()


def test_a_paused_host_answers_nothing_from_memory_after_a_takeover(make_lab):
    lab = make_lab(stale_window=SHORT_WINDOW)
    victim, survivor = lab.hosts
    with doomed(victim.mount / "image") as old:
        write_and_sync(old, "old")
        victim.pause()
        try:
            with opened(survivor.mount / "image") as new:
                wait_until(lambda: succeeds(lambda: os.pwrite(new, b"new", MiB)), "the image", 90)
        finally:
            victim.resume()
        with fails_with(errno.EIO):
            os.pread(old, 3, MiB)  # a hole, as far as it knew


def test_a_stall_of_all_hosts_costs_only_time(make_lab):
    lab = make_lab(hosts=3, stale_window=SHORT_WINDOW)
    with contextlib.ExitStack() as files, ThreadPoolExecutor(3) as threads:
        images = [files.enter_context(opened(host.mount / host.name)) for host in lab.hosts]
        lab.san.fault("stall", seconds=2.5 * STALE_SECONDS)
        list(threads.map(write_and_sync, images, range(3)))
    assert [host.counters()["fences"] for host in lab.hosts] == [0, 0, 0]
    for seed, host in enumerate(lab.hosts):
        verify(lab.hosts[0].mount / host.name, seed)


def test_one_stuck_write_at_the_recoverer_holds_up_no_takeover_and_costs_no_guest(make_lab):
    lab = make_lab(hosts=3, grace=LONG_WINDOW, stale_window=LONG_WINDOW)
    victim, *survivors = lab.hosts
    with contextlib.ExitStack() as stack:
        guests = [stack.enter_context(opened(host.mount / host.name)) for host in survivors]
        for guest in guests:
            write_and_sync(guest, "guest")
        with doomed(victim.mount / "image") as image:
            write_and_sync(image, "saved", blocks=1)
            root = lab.json("inspect", lab.url, "root", "image")["records"][0]["sector"]
            for host in victim, survivors[0]:  # so the victim leaves the root page to a replay
                stuck = lab.san.fault("stall", host=host.name, op="write", sectors=f"{root}+1")
                stack.callback(lab.san.clear, stuck)
            write_and_sync(image, "saved")
            victim.kill()
        lab.atsfs("evict", survivors[0].mount, victim.name, timeout=60)
        (event,) = lab.json("events")["events"]
        assert event["recoverer"] == survivors[1].name

        with opened(survivors[1].mount / "image") as heir:
            write_and_sync(heir, "heir", blocks=40)
        for guest in guests:
            write_and_sync(guest, "guest")
    verify(survivors[0].mount / "image", "heir", blocks=40)
    lab.check()


def test_evicting_a_host_that_was_already_taken_over_succeeds(make_lab):
    lab = make_lab(hosts=2, grace=LONG_WINDOW, stale_window=LONG_WINDOW)
    dead, survivor = lab.hosts
    dead.kill()
    lab.atsfs("evict", survivor.mount, dead.name)
    lab.atsfs("evict", survivor.mount, dead.name)
    assert len(lab.json("events")["events"]) == 1


def test_an_evicted_host_that_is_cut_off_reads_no_hole_that_a_peer_has_filled(make_lab):
    lab = make_lab(hosts=2, grace=LONG_WINDOW, stale_window=LONG_WINDOW, cache="protected")
    victim, survivor = lab.hosts
    with doomed(victim.mount / "image") as old, ThreadPoolExecutor(2) as threads:
        os.ftruncate(old, 60 * MiB)
        cut = lab.san.fault("cut-off", host=victim.name)
        try:
            lab.atsfs("evict", survivor.mount, victim.name)
            with opened(survivor.mount / "image") as new:
                write_and_sync(new, "new")
            requests = [threads.submit(os.pread, old, 4096, 0), threads.submit(os.fsync, old)]
            wait(requests, timeout=0.5)
        finally:
            lab.san.clear(cut)
        for request in requests:
            with fails_with(errno.EIO):
                request.result()


def test_evict_does_not_wait_for_the_window(make_lab):
    lab = make_lab(hosts=3, grace=LONG_WINDOW, stale_window=LONG_WINDOW)
    dead, running, survivor = lab.hosts
    with doomed(dead.mount / "a") as first, doomed(running.mount / "b") as second:
        write_and_sync(first, "a")
        write_and_sync(second, "b")
        dead.kill()
        lab.atsfs("evict", lab.url, dead.name)
        lab.atsfs("evict", survivor.mount, running.name)
        with fails_with(errno.EIO):
            os.pwrite(second, b"x", 0)
    for name in "ab":
        verify(survivor.mount / name, name)
        os.unlink(survivor.mount / name)
    assert "nobody" in lab.atsfs("evict", survivor.mount, "nobody", check=False).stderr
    running.wait_for_rejoin()
    lab.check()


def test_a_fenced_host_rejoins_in_a_short_tidy_turn_between_outages(make_lab):
    lab = make_lab(grace=LONG_WINDOW, stale_window=LONG_WINDOW)
    fenced, peer = lab.hosts
    outage = lab.san.fault("medium-error", host=fenced.name, op="read")
    lab.atsfs("evict", peer.mount, fenced.name)
    # By then its pauses are at their longest, and one has just begun.
    wait_until(lambda: fenced.log_tail().count("cannot rejoin yet") >= 7, "failed rejoins", 90)
    lab.san.clear(outage)
    time.sleep(4)
    outage = lab.san.fault("medium-error", host=fenced.name, op="read")
    fenced.wait_for_rejoin()
    lab.san.clear(outage)
    lab.check()


def test_a_restarted_daemon_recovers_itself_without_waiting(make_lab):
    lab = make_lab(hosts=1, grace=LONG_WINDOW, stale_window=LONG_WINDOW)
    host = lab.hosts[0]
    for life in range(5):
        with doomed(host.mount / "image") as image:
            write_and_sync(image, life, blocks=20 + life)
            host.restart()
        verify(host.mount / "image", life, blocks=20 + life)
    lab.check()


def test_a_host_that_has_rebooted_is_not_ready_before_its_images_are_free(make_lab):
    """libvirt tries each guest only once."""
    lab = make_lab(hosts=1, grace="5s", stale_window="10s")
    old = lab.hosts[0]
    with doomed(old.mount / "image") as image:
        write_and_sync(image, "saved")
        old.kill()
    stall = lab.san.fault("stall", op="management", where="fabric")  # the takeover's reset
    new = lab.add_host(name=old.name, wait=False)
    lab.san.wait_until_held()
    wait_until(lambda: "joined in slot" in new.log_text(), "the new life to join")
    time.sleep(3)
    assert not new.is_mounted()
    lab.san.clear(stall)
    new.wait_until_mounted()
    with opened(new.mount / "image") as image:
        os.pwrite(image, b"x", MiB)
    verify(new.mount / "image", "saved")


def test_the_whole_cluster_dies_and_new_machines_take_its_place(make_lab):
    lab = make_lab(hosts=3, stale_window=SHORT_WINDOW)
    dead = list(lab.hosts)
    with contextlib.ExitStack() as files:
        for host in dead:
            write_and_sync(files.enter_context(doomed(host.mount / host.name)), host.name)
        for host in dead:
            host.kill()
    lab.san.fault("power-cut", lose="everything")
    newcomer = lab.add_host(name="h0")  # the old name, with nothing on its local disk
    for host in dead:
        with opened(newcomer.mount / host.name) as image:
            wait_until(lambda: succeeds(lambda: os.pwrite(image, b"x", MiB)), "the image", 90)
        verify(newcomer.mount / host.name, host.name)
    lab.check()


def test_a_lost_reservation_stops_every_host_until_the_operator_restores_it(make_lab):
    lab = make_lab(stale_window=SHORT_WINDOW)
    first, second = lab.hosts
    with doomed(first.mount / "image") as image:
        write_and_sync(image, "saved")
        os.close(os.dup(image))  # or starting the SAN would wait for the SAN: see tests/conftest.py
        lab.san.stop()
        (lab.san.directory / "reservations.json").unlink()
        lab.san.start()
        for host in lab.hosts:
            wait_until(lambda: "--restore-reservation" in host.log_tail(), "a refused rejoin")
        with fails_with(errno.EIO):
            os.pwrite(image, b"unprotected", 0)
    lab.stop_hosts()
    assert first.start(wait=False).wait_for_exit() == 1

    first.options.append("--restore-reservation")
    first.start()
    with opened(second.start().mount / "image") as image:
        wait_until(lambda: succeeds(lambda: os.pwrite(image, b"x", MiB)), "the image", 90)
    verify(second.mount / "image", "saved")
    lab.check()


@known_issue("a host whose slot cannot be read neither fences itself nor is taken over")
def test_a_host_whose_slot_cannot_be_read_answers_its_guests(make_lab):
    lab = make_lab(hosts=1, stale_window=SHORT_WINDOW)
    host = lab.hosts[0]
    lab.add_host()  # afterwards: a peer that has never read the slot removes its key as a stranger's
    with doomed(host.mount / "image") as image, ThreadPoolExecutor(1) as threads:
        write_and_sync(image, "saved", blocks=1)
        slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"]
        fault = lab.san.fault("medium-error", sectors=f"{slot}+1")
        time.sleep(STALE_SECONDS)
        answered, _ = wait([threads.submit(os.pread, image, 4096, 0)], timeout=4 * STALE_SECONDS)
        lab.san.clear(fault)
    expect(answered, "a read got neither an answer nor an error")
