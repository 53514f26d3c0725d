"""A host goes on, and answers rightly, through a bad day of the array or of one path to it."""

import contextlib
import time
from urllib.parse import urlsplit

import pytest
import relay
from cast import comes_true, outcome

from lab_host import Host
from san import San

SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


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
    assert guest.has_answered(25), "the write hangs beside a port that works"


def test_a_host_gets_back_into_an_array_whose_logins_are_slow_after_a_power_cut(cast):
    lab = cast.lab(hosts=1, cache="protected", sessions=1)
    guest = cast.holder(lab.hosts[0].mount / "image").do(SAVE.format("A"))
    lab.san.options += ["--login-time", "6s"]  # as when 48 hosts' sessions queue
    lab.san.restart()
    assert outcome(guest, SAVE.format("B"), seconds=25) is None, "the write hangs"


@pytest.mark.alone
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
    assert all(outcome(guest, SAVE.format("A"), seconds=5) is None for guest in guests), "a host cannot write"


def test_a_workers_command_leaves_a_port_that_refuses_it(cast):
    lab = cast.lab(hosts=1, cache="protected", san_options={"portals": 2},
                   mount_options=["--workers", "1", "--eager-workers"])
    writes = "for _ in range(100): os.pwrite(f, data, 0); os.fsync(f); time.sleep(0.01)"
    guest = cast.holder(lab.hosts[0].mount / "image", "os.O_RDWR | os.O_CREAT | os.O_DIRECT")
    guest.do("data = mmap.mmap(-1, 64 * KiB)").do(writes)
    for portal in (1, 2):
        busy = lab.san.fault("busy", portal=portal)
        assert outcome(guest, writes, seconds=20) is None, "a write hangs beside a port that works"
        lab.san.clear(busy)


def test_a_command_leaves_the_preferred_port_if_that_refuses_it(cast):
    lab = cast.lab(hosts=0, cache="protected", san_options={"portals": 2, "alua": "announced"})
    lab.san.fault("non-optimised", portal=2)
    guest = cast.holder(lab.add_host().mount / "image").do(SAVE.format("A"))
    lab.san.fault("busy", portal=1)
    assert outcome(guest, SAVE.format("B"), seconds=30) is None, "a write hangs beside a port that works"


def test_a_port_that_shows_no_lun_does_not_keep_a_host_from_joining(cast):
    lab = cast.lab(hosts=0)
    other = cast.enter_context(San(lab.directory / "other", size="16G", admit="iqn.nobody:x", strangers="no-lun"))
    lab.san.fault("slow", op="reserve_out", delay="700ms")
    host = Host("h0", f"{lab.url},{other.url}", lab.directory / "h0")
    lab.hosts.append(host)
    host.start(wait=False)
    comes_true(lambda: not host.is_running() or host.is_mounted(), 60)
    assert host.is_mounted(), "the mount has failed"


def test_a_bit_that_is_flipped_on_the_way_is_not_returned(cast, monkeypatch):
    flips = []

    class Flipping(relay.Connection):
        def _answer(self):
            with contextlib.suppress(OSError):
                while data := self.server.recv(1 << 16):
                    self.client.sendall(data.replace(b"flip me", b"glip me") if not flips else data)
                    flips.extend([True] * data.count(b"flip me"))

    monkeypatch.setattr(relay, "Connection", Flipping)
    lab = cast.lab(hosts=0, san_options={"arguments": ["--allow-digests"]})
    port = urlsplit(lab.url).port
    way = cast.enter_context(contextlib.closing(relay.Relay(port)))
    lab.hosts.append(Host("h0", lab.url.replace(f":{port}/", f":{way.port}/"), lab.directory / "h0"))
    guest = cast.holder(lab.hosts[0].start().mount / "image")
    guest.do("os.write(f, b'flip me'.ljust(4096)); os.fsync(f)")
    assert outcome(guest, "answer = os.pread(f, 7, 0)") == b"flip me" and flips
