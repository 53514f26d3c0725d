"""What a guest depends on, and is still not kept."""

from concurrent.futures import ThreadPoolExecutor

from bare_qemu import blockdev
from cast import comes_true, create, fence, vouch
from test_fenced_unlocks import source_and_target
from test_quick_migrations import LATE_ACTIVATION
from test_stale_guests import images, writing
from test_tickets import save, settled
from test_what_guests_keep import is_refused, overlay, overlay_on, restored, write_to

from known_issues import expect, known_issue
from mounted import MiB


@known_issue("a guest that has arrived paused has no lease")
def test_nobody_writes_the_disk_of_a_paused_arrival(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    top = overlay_on(create(home.mount / "base"), home.mount / "top")
    restored(cast, lab, top, overlay(top, "on"), is_paused=True)
    expect(is_refused(write_to, peer.mount / "top"), "a peer has written it")


@known_issue("a fenced source publishes its connection only if it rejoins within 10 s")
def test_a_guest_arrives_from_a_host_that_is_slow_to_rejoin(cast):
    lab, source, target = source_and_target(cast, blockdev)
    assert not source.qmp("stop") and not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    lab.san.fault("stall", host="h0", op="reserve_out")
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    assert source.migrates_to(target)
    lab.san.clear()
    expect(not target.qmp("cont"), "the rightful target was refused")


@known_issue("only a connection can replace the ticket that --from has left")
def test_a_guest_arrives_although_it_was_saved_and_went_on_after_it_was_named(cast):
    lab = cast.lab()
    here, there = images(lab)
    source = writing(cast.qemu(blockdev(here)))
    vouch(lab, there, "--from", "h0")
    save(source, lab.directory / "first")
    assert not source.qmp("cont")
    stream = save(writing(source, "B"), lab.directory / "second")
    target = cast.target(blockdev(there), "-S")
    assert not target.qmp("migrate-incoming", uri=f"exec:cat {stream}")
    expect(not settled(target).qmp("cont") and target.reads("B", MiB), "the rightful target was refused")


@known_issue("without O_DIRECT, QEMU fails every flush after one that has failed")
def test_a_guest_with_qemus_default_cache_goes_on_after_its_resume(cast):
    lab = cast.lab()
    here, there = images(lab)
    # Paused, for its firmware would turn the write cache off, and leave nothing to flush.
    guest = cast.qemu([word.replace("cache.direct=on", "cache.direct=off") for word in blockdev(here)], "-S")
    assert "wrote" in guest.request("write 0 4k")
    fence(lab, lab.hosts[0])
    with ThreadPoolExecutor(1) as pool:
        comes_true(pool.submit(guest.request, "flush").done, 30)
        lab.atsfs("resume", here.parent)
    assert not guest.qmp("stop") and not guest.qmp("cont")
    expect(writing(guest, "B").migrates_to(cast.target(blockdev(there))), "its flush still fails")
