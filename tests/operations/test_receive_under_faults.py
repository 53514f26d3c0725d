"""`atsfs receive` onto an image of a volume is all or nothing, whatever happens meanwhile."""

import contextlib
import errno
import itertools
import os
import random
import signal
import subprocess

import pytest
from backups import atsfs, names, receive, send, take, try_receive
from mounted import KiB, MiB, pattern, run
from processes import ROOT, wait_until
from receivers import Receiver, content, two_nights

SIZE = 48 * MiB
HALFWAY = 32  # writes, of which each MiB takes at least one
either_stream = pytest.mark.parametrize("base", ["old", None], ids=["changes", "full"])


class Site:
    """The first host receives. Unless a test says so, nobody takes it over."""

    def __init__(self, make_lab, **options):
        self.lab = make_lab(**{"size": "16G", "grace": "600s", "stale_window": "600s", **options})
        self.host, self.peer = self.lab.hosts
        self.image, self.copy, self.seen = self.peer.mount / "image", self.host.mount / "copy", self.peer.mount / "copy"
        self.old, self.new = two_nights(self.image, self.copy, SIZE // 4 + 17, SIZE)

    def halfway(self, base="old", **narrowing):
        self.stream = send(f"{self.image}@new", base)
        receiver = Receiver(self.copy, self.stream)
        assert receiver.go_on_for(self.lab, self.host, HALFWAY, **narrowing)
        return receiver

    def has(self, expected, *snapshots):
        assert content(self.copy) == content(self.seen) == expected
        assert names(self.seen) == list(snapshots)
        assert all(content(f"{self.seen}@{name}") == getattr(self, name) for name in snapshots)

    def check(self):
        self.lab.stop_hosts()
        self.lab.check()


@either_stream
def test_nobody_sees_a_receive_that_is_half_done(make_lab, base):
    site = Site(make_lab)
    with site.halfway(base, count=1) as receiver:
        assert content(site.seen) == site.old
        assert content(site.copy) == site.old
        site.lab.san.clear()
        assert receiver.outcome() == (0, "")
    site.has(site.new, "old", "new")
    site.check()


def test_a_resize_is_refused_or_comes_after(make_lab):
    site = Site(make_lab)
    with site.halfway() as receiver:
        site.lab.san.fault("slow", host=site.host.name, op="write", delay="200ms")
        with subprocess.Popen([site.peer.program, "resize", site.seen, str(SIZE + MiB)]) as resize:
            site.lab.san.clear(1)
        site.lab.san.clear()
        assert receiver.outcome() == (0, "")
    assert content(f"{site.seen}@new") == site.new
    assert content(site.seen) == site.new + bytes(MiB if resize.returncode == 0 else 0)


@either_stream
def test_no_writer_can_come_while_the_stream_arrives(here, base):
    _, new = two_nights(here / "image", here / "copy", MiB, MiB)
    with Receiver(here / "copy", send(f"{here}/image@new", base)) as receiver:
        with pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
            os.open(here / "copy", os.O_WRONLY)
        assert receiver.go_on().outcome() == (0, "")
    assert content(here / "copy") == new


def test_without_its_guard_the_receivers_host_sees_half(make_lab, monkeypatch):
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "draft_is_hidden_on_its_own_host")
    site = Site(make_lab, bin_directory=ROOT / "build-hooks/bin")
    with site.halfway(count=1):
        wait_until(lambda: content(site.copy) != site.old, "a part of the stream to show")
        site.lab.san.clear()


@either_stream
def test_a_receiver_that_is_killed_has_changed_nothing(make_lab, base):
    site = Site(make_lab)
    with site.halfway(base) as receiver:
        site.lab.san.fault("slow", host=site.host.name, op="write", delay="200ms")
        receiver.process.kill()
        receiver.outcome()
        site.lab.san.clear(1)
    site.lab.wait_for_release("copy")
    site.lab.san.clear()
    site.has(site.old, "old")
    receive(site.seen, site.stream)
    site.has(site.new, "old", "new")
    site.check()


@either_stream
@pytest.mark.parametrize("is_sent_again", [False, True], ids=["alone", "again"])
def test_a_receiver_that_was_taken_over_spares_what_was_written_since(make_lab, base, is_sent_again):
    site = Site(make_lab)
    with site.halfway(base) as receiver:
        site.host.pause()
        site.lab.atsfs("evict", site.peer.mount, site.host.name)
        site.lab.san.clear()
        assert content(site.seen) == site.old
        if is_sent_again:
            receive(site.seen, site.stream)
        subprocess.run(["dd", f"of={site.seen}", "conv=notrunc,fsync"], input=b"since", check=True)
        site.host.resume()
        code, said = receiver.outcome()
    assert code == 1 and "nothing was received" in said, said
    site.host.wait_for_rejoin()
    site.has(b"since" + (site.new if is_sent_again else site.old)[5:], "old", *["new"] * is_sent_again)
    site.check()


def test_a_receive_goes_on_through_a_restart(make_lab):
    site = Site(make_lab)
    with site.halfway() as receiver:
        site.lab.san.fault("slow", host=site.host.name, op="write", delay="200ms")
        site.lab.san.clear(1)
        site.host.kill_daemon(signal.SIGUSR2)
        site.lab.san.clear()
        site.host.start()
        assert receiver.outcome() == (0, "")
    site.has(site.new, "old", "new")
    site.check()


@pytest.mark.parametrize("new_size", [MiB + 5, 3 * MiB + 5], ids=["shrinks", "grows"])
def test_a_receive_goes_on_through_a_crash_at_any_write(make_lab, new_size):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count():
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        old, new = two_nights(image, copy, 2 * MiB + 17, new_size)
        with Receiver(copy, send(f"{image}@new", "old")) as receiver:
            is_cut = receiver.go_on_for(lab, host, writes)
            host.kill_daemon()
            lab.san.clear()
            host.start()
            assert receiver.outcome() == (0, "")
        assert content(copy) == content(f"{copy}@new") == new and content(f"{copy}@old") == old
        if not is_cut:
            break
    lab.stop_hosts()
    lab.check()


@either_stream
def test_a_host_that_dies_at_any_write_leaves_all_or_nothing(make_lab, base):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count():
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        old, new = two_nights(image, copy, 2 * MiB + 17, 2 * MiB + 17)
        stream = send(f"{image}@new", base)
        with Receiver(copy, stream) as receiver:
            is_cut = receiver.go_on_for(lab, host, writes)
            host.kill()
        receiver.outcome()
        lab.san.clear()
        host.start()
        assert (content(copy), names(copy)) in ((old, ["old"]), (new, ["old", "new"]))
        if names(copy) == ["old"]:
            receive(copy, stream)
        assert content(copy) == content(f"{copy}@new") == new
        if not is_cut:
            break
    lab.stop_hosts()
    lab.check()


def test_a_receive_that_runs_out_of_space_has_changed_nothing(make_lab):
    lab = make_lab(hosts=1, size="4G")
    mount = lab.hosts[0].mount
    image, copy, old = mount / "image", mount / "copy", pattern("old", 8 * MiB + 17)

    def free():
        return os.statvfs(mount).f_bavail * os.statvfs(mount).f_frsize

    image.write_bytes(pattern("new", MiB) * 128)
    copy.write_bytes(old)
    stream = send(take(image, "new"))
    run("fallocate", "-l", str(free() - 230 * MiB), mount / "filler")
    code, said = try_receive(copy, stream)
    assert code == 1 and "volume is full" in said, said
    assert content(copy) == old and not names(copy)
    wait_until(lambda: free() > 200 * MiB, "the space to come back", 120)
    os.truncate(copy, 32 * MiB)
    assert content(copy) == old.ljust(32 * MiB, b"\0")
    lab.stop_hosts()
    lab.check()


def test_a_full_table_refuses_before_any_change(here):
    image, copy = here / "image", here / "copy"
    image.write_bytes(b"new")
    copy.touch()
    for number in itertools.count():
        if atsfs("snapshot", "create", f"{copy}@{number:063}", check=False).returncode:
            break
    copy.write_bytes(b"old")
    code, said = try_receive(copy, send(take(image, "n" * 63)))
    assert code == 1 and "too many snapshots" in said and content(copy) == b"old"


@pytest.mark.parametrize("is_a_clone", [False, True], ids=["image", "clone"])
def test_nothing_shows_through_a_full_stream(here, there, is_a_clone):
    dice, copy = random.Random(1), here / "copy"
    copy.write_bytes(dice.randbytes(6 * MiB))
    if is_a_clone:
        atsfs("clone", take(copy, "origin"), here / "clone")
        copy = here / "clone"
    for name in map(str, range(12)):
        image = here / name
        pieces = (dice.choice([bytes, dice.randbytes])(dice.randrange(1500 * KiB)) for _ in range(dice.randrange(7)))
        image.write_bytes(b"".join(pieces))
        receive(copy, send(take(image, name)))
        assert content(copy) == content(there / copy.name) == content(f"{copy}@{name}") == content(image)


def test_a_relative_resize_never_adds_to_the_size_from_before_a_receive(make_lab):
    site = Site(make_lab)
    with site.halfway(count=1) as receiver:
        with subprocess.Popen([site.peer.program, "resize", site.seen, f"+{2 * SIZE - 17}"]) as resize:
            with contextlib.suppress(subprocess.TimeoutExpired):
                resize.wait(60)  # It gives up sooner, unless it has got past the receive's lock.
            site.lab.san.clear()
        assert receiver.outcome() == (0, "")
    assert (resize.returncode, os.stat(site.seen).st_size) == (1, SIZE)
    site.has(site.new, "old", "new")
