"""Open bugs that take a bad day of the array, or of a path to it."""

import contextlib
import shutil
import subprocess
import time
from urllib.parse import urlsplit

import pytest
import relay
from cast import comes_true, outcome, place_of_write

from known_issues import expect, known_issue
from lab_host import Host
from mounted import run
from processes import program
from san import San

BROKEN_PROMISE = 3  # the simulator's exit code
FIRST_JOURNAL = 2056  # the sector at which slot 0's first copy begins
PIECE = 56 * 512  # no record of the volume has this length
SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


def join_by(lab, url):
    lab.hosts.append(Host("h0", url, lab.directory / "h0"))
    return lab.hosts[-1].start()


@pytest.mark.compute
@known_issue("nothing stops a plain write that comes late")
def test_timed_fencing_keeps_out_a_write_that_is_later_than_it_allows():
    done = run(program("atsfs-sim"), "scenario", "timed_fencing_fails_beyond_its_delay", check=False)
    assert done.returncode in (0, BROKEN_PROMISE), done.stderr
    expect(done.returncode == 0, done.stderr)


@known_issue("a journal whose last pages are damaged in both copies seems to end earlier")
def test_the_loss_of_a_journals_last_page_is_not_silent(cast):
    lab = cast.lab(cache="protected")
    host, peer = lab.hosts
    writer = cast.holder(host.mount / "image").do("os.ftruncate(f, GiB)")
    writer.do(f"os.pwrite(f, b'A' * {PIECE}, 0); os.fsync(f)")
    time.sleep(3)
    lab.san.fault("flip-bit", host=host.name, op="write", sectors=f"0+{place_of_write(lab, PIECE)}")
    writer.do("os.pwrite(f, b'B' * 4096, MiB); os.fsync(f)")
    host.kill()
    with contextlib.suppress(subprocess.TimeoutExpired):  # damage to more than the journal can stop a takeover
        lab.atsfs("evict", peer.mount, host.name, check=False, timeout=30)
    read = outcome(cast.program(peer.mount), "answer = os.pread(os.open('image', os.O_RDONLY), 1, MiB)")
    expect(read != b"\0", "an fsynced write reads as zeros")


@known_issue("only heartbeats date the LUN")
def test_a_rollback_to_just_after_the_last_heartbeat_is_noticed(cast):
    lab = cast.lab(hosts=1, cache="protected", grace="100s")
    host, lun, snapshot = lab.hosts[0], lab.san.directory / "lun", lab.directory / "snapshot"
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    time.sleep(3)
    slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"]
    lab.san.fault("stall", op="compare_and_write", sectors=f"{slot}+1")
    run("cp", "-a", "--sparse=always", lun, snapshot)
    if outcome(guest, SAVE.format("B")) is None:
        lab.san.kill()
        shutil.rmtree(lun)
        snapshot.rename(lun)
        lab.san.start()
        expect(outcome(guest, "answer = os.pread(f, 1, 0)", seconds=20) != b"A", "it read what it had overwritten")


@known_issue("iSCSI digests are used only if the target insists")
def test_a_bit_that_is_flipped_on_the_way_is_not_returned(cast, monkeypatch):
    class Flipping(relay.Connection):
        def _answer(self):
            with contextlib.suppress(OSError):
                while data := self.server.recv(1 << 16):
                    self.client.sendall(data.replace(b"flip me", b"glip me"))

    monkeypatch.setattr(relay, "Connection", Flipping)
    lab = cast.lab(hosts=0)
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    guest = cast.holder(join_by(lab, lab.url.replace(f":{port}/", f":{way.port}/")).mount / "image")
    guest.do("os.write(f, b'flip me'.ljust(4096)); os.fsync(f)")
    expect(outcome(guest, "answer = os.pread(f, 7, 0)") != b"glip me", "it read the flipped bit")


@known_issue("a write that was lost on a port is sent again only after that port has proved it dead")
def test_a_write_that_was_lost_on_a_port_that_is_now_on_standby_is_sent_again(cast):
    lab = cast.lab(hosts=0, san_options={"portals": 2, "alua": "announced"})
    standby = lab.san.fault("standby", portal=2)
    guest = cast.holder(lab.add_host().mount / "image").do(SAVE.format("A"))
    time.sleep(3)  # for the checkpoint, so that the write which is held is the guest's
    stall = lab.san.fault("stall", op="write", where="inside")
    guest.begin(SAVE.format("B"))
    lab.san.wait_until_held()
    outage = lab.san.fault("cut-off")
    lab.san.clear(stall)
    lab.san.clear(standby)
    lab.san.fault("standby", portal=1)
    lab.san.clear(outage)
    expect(guest.has_answered(25), "the write hangs beside a port that works")


@known_issue("a login is given up after 5 s, and queues again")
def test_a_host_gets_back_into_an_array_whose_logins_are_slow_after_a_power_cut(cast):
    lab = cast.lab(hosts=1, cache="protected", sessions=1)
    guest = cast.holder(lab.hosts[0].mount / "image").do(SAVE.format("A"))
    lab.san.options += ["--login-time", "6s"]  # as when 48 hosts' sessions queue
    lab.san.restart()
    expect(outcome(guest, SAVE.format("B"), seconds=25) is None, "the write hangs")


@pytest.mark.alone
@known_issue("retries at a dead port keep the array's queue of logins full")
def test_retries_at_a_dead_port_do_not_keep_a_dozen_hosts_from_writing(cast):
    lab = cast.lab(hosts=0, cache="protected", san_options={"portals": 2, "login_time": "500ms"},
                   format_options=["--skip-qualify"], mount_options=["--workers", "0"])
    guests = [cast.holder(lab.add_host().mount / str(number)).do("os.write(f, bytes(16 * KiB))") for number in range(12)]
    for guest in guests:
        guest.do("def write(page):\n while True: os.pwrite(f, bytes(4096), page * 4096); time.sleep(0.02)")
        guest.do("for page in range(4): threading.Thread(target=write, args=[page]).start()")
    lab.san.fault("stall", portal=2, op="write", seconds=0.5)
    time.sleep(0.3)
    lab.san.fault("cut-off", portal=2)
    time.sleep(25)
    expect(all(outcome(guest, SAVE.format("A"), seconds=5) is None for guest in guests), "a host cannot write")


@known_issue("each loss of a session has all unflushed writes sent again")
def test_a_flapping_path_does_not_stop_a_good_one(cast):
    lab = cast.lab(hosts=1, sessions=2, grace="100s", san_options={"portals": 2})
    guest = cast.holder(lab.hosts[0].mount / "image").do(SAVE.format("A"))
    lab.san.fault("slow", op="flush", delay="1500ms")
    guest.begin(SAVE.format("B") + "; " + SAVE.format("C"))

    def has_answered():
        lab.san.fault("drop", portal=2)
        return guest.has_answered(0.6)

    expect(comes_true(has_answered, 20), "the guest's fsync hangs")


@known_issue("a worker's large command is sent again only on its own session")
def test_a_workers_command_leaves_a_port_that_refuses_it(cast):
    lab = cast.lab(hosts=1, cache="protected", san_options={"portals": 2},
                   mount_options=["--workers", "1", "--eager-workers"])
    writes = "for _ in range(100): os.pwrite(f, data, 0); os.fsync(f); time.sleep(0.01)"
    guest = cast.holder(lab.hosts[0].mount / "image", "os.O_RDWR | os.O_CREAT | os.O_DIRECT")
    guest.do("data = mmap.mmap(-1, 64 * KiB)").do(writes)
    for portal in (1, 2):
        busy = lab.san.fault("busy", portal=portal)
        expect(outcome(guest, writes, seconds=20) is None, "a write hangs beside a port that works")
        lab.san.clear(busy)


@known_issue("a good path has only a second to register once another has been refused")
def test_a_port_that_shows_no_lun_does_not_keep_a_host_from_joining(cast):
    lab = cast.lab(hosts=0)
    other = cast.enter_context(San(lab.directory / "other", size="16G", admit="iqn.nobody:x", strangers="no-lun"))
    lab.san.fault("slow", op="reserve_out", delay="700ms")
    host = Host("h0", f"{lab.url},{other.url}", lab.directory / "h0")
    lab.hosts.append(host)
    host.start(wait=False)
    comes_true(lambda: not host.is_running() or host.is_mounted(), 60)
    expect(host.is_mounted(), "the mount has failed")


@known_issue("a page that cannot be written to one copy stops the whole journal")
def test_one_unwritable_sector_of_a_journal_does_not_fail_an_overwrite(cast):
    lab = cast.lab(hosts=1)
    guest = cast.holder(lab.hosts[0].mount / "image").do("os.ftruncate(f, GiB)").do(SAVE.format("A"))
    lab.san.fault("medium-error", op="write", sectors=f"{FIRST_JOURNAL + 20 * 8}+1")
    answer = outcome(guest, "for block in range(1, 40): os.pwrite(f, b'B' * 4096, block * MiB)", seconds=30)
    if answer != "no answer":
        expect(outcome(guest, "os.pwrite(f, b'C' * 4096, 0)") is None, "an overwrite fails")


@known_issue("a write's patience runs out while the array is still zeroing")
def test_a_first_write_outwaits_a_stall_of_zeroing(cast):
    lab = cast.lab(hosts=0, grace="8s")
    lab.san.fault("stall", op="write_same,unmap", where="inside")
    guest = cast.holder(lab.add_host().mount / "image")
    writes = "for block in range(1000): os.pwrite(f, b'A' * 4096, block * MiB)"
    expect(outcome(guest, writes, seconds=80) != "EAGAIN", "it got EAGAIN on an empty volume")


@known_issue("a path is judged by its probes alone")
def test_a_path_that_is_slow_only_for_data_is_avoided(cast):
    lab = cast.lab(hosts=1, cache="protected", sessions=2, san_options={"portals": 2})
    guest = cast.holder(lab.hosts[0].mount / "image").do(f"os.write(f, b'A' * {PIECE}); os.fsync(f)")
    for portal in (1, 2):
        slow = lab.san.fault("slow", op="read", sectors=f"{place_of_write(lab, PIECE)}+1", portal=portal, delay="1s")
        expect(outcome(guest, "for _ in range(40): os.pread(f, 4096, 0)") is None, "reads keep taking the slow path")
        lab.san.clear(slow)
