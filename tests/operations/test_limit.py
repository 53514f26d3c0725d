"""`atsfs limit`, on every front end. A rate is only ever checked from above. That something is not
capped shows in its ending at all, under a cap that would keep it for longer than the test may run."""

import contextlib
import errno
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from filesystem.floods import Caller
from history.clients import relay
from mounted import KEEP_SIZE, NOBODY, PUNCH_HOLE, KiB, MiB, fallocate, opened
from processes import program, wait_until

pytestmark = pytest.mark.timeout(120)

ATTRIBUTE = "trusted.atsfs.limit"
NO_LIMIT = {"iops": None, "bytes_per_second": None}
BURST_SECONDS, LINES = 0.1, 2  # each of an export's queues may be one request ahead
CRAWL = ("--bandwidth", "4K")  # a MiB is paid for in four minutes


class Mounted(contextlib.ExitStack):
    def __init__(self, lab, image):
        super().__init__()
        self.files = [self.enter_context(opened(image, os.O_RDWR)) for _ in range(2)]

    def perform(self, kind, offset=0, length=0, data=b""):
        file = self.files[offset // (4 * KiB) % 2]
        if kind == relay.READ:
            return os.pread(file, length, offset)
        if kind == relay.WRITE:
            return os.pwrite(file, data, offset)
        if kind == relay.DISCARD:
            return fallocate(file, PUNCH_HOLE | KEEP_SIZE, offset, length)
        return os.fsync(file)


class Exported(contextlib.ExitStack):
    def __init__(self, lab, image):
        super().__init__()
        socket = lab.directory / f"{image.name}.socket"
        lab.atsfs("export", image, "--socket", socket)
        guest = relay.Relay(str(socket), 120, incoming=False, sealed=True)
        self.callback(guest.end)
        self.perform = guest.perform


class ExportedAsFile(Mounted):
    def __init__(self, lab, image):
        file = lab.directory / f"{image.name}.file"
        lab.atsfs("export", image, "--file", file)
        super().__init__(lab, file)


front_ends = pytest.mark.parametrize("front_end", [Mounted, Exported, ExportedAsFile])
threads = pytest.mark.parametrize("options", [[], ["--workers", "3", "--eager-workers"]])


def make_image(host, name="disk"):
    (host.mount / name).write_bytes(b"x" * 2 * MiB)
    return host.mount / name


def seconds_for(disk, count, size, kinds=(relay.READ, relay.WRITE)):
    def perform(number):
        kind = kinds[number % len(kinds)]
        disk.perform(kind, number // 2 % 2 * size, size, b"y" * size * (kind == relay.WRITE))

    started = time.monotonic()
    with ThreadPoolExecutor(16) as callers:
        list(callers.map(perform, range(count)))
    return time.monotonic() - started


def least_seconds(count, each_second):
    return (count - LINES) / each_second - BURST_SECONDS


def knows(host, caps):
    return any(image["caps"] == caps for image in host.call("activity")["images"])


@threads
@front_ends
def test_each_cap_holds_over_all_queues_and_handles(make_lab, front_end, options):
    lab = make_lab(hosts=1, size="4G", cache="protected", mount_options=options)
    image = make_image(lab.hosts[0])
    with front_end(lab, image) as disk:
        seconds_for(disk, 3000, 4 * KiB)  # so that workers have it when the cap comes
        lab.atsfs("limit", image, "--iops", 400)
        assert seconds_for(disk, 400, 4 * KiB) > least_seconds(400, 400)
        assert seconds_for(disk, 200, 512, [relay.DISCARD]) > least_seconds(200, 400)
        lab.atsfs("limit", image, "--iops", "off", "--bandwidth", "4M")
        assert seconds_for(disk, 64, 64 * KiB) > least_seconds(64, 64)
        lab.atsfs("limit", image, "--iops", 1)
        seconds_for(disk, 500, 0, [relay.FLUSH])


@threads
# Whoever has a crawling file export open cannot start a program, whose close would wait for the cap.
@pytest.mark.parametrize("front_end", [Mounted, Exported])
def test_another_host_sets_and_lifts_it_under_a_guest(make_lab, front_end, options):
    lab = make_lab(size="4G", cache="protected", mount_options=options)
    host, peer = lab.hosts
    with front_end(lab, make_image(host)) as disk, ThreadPoolExecutor(1) as guest:
        disk.perform(relay.READ, 0, 512)
        lab.atsfs("limit", peer.mount / "disk", *CRAWL)
        wait_until(lambda: disk.perform(relay.READ, 0, 512) and knows(host, "iops=0 bandwidth=4096"),
                   "the cap to arrive")
        work = guest.submit(seconds_for, disk, 8, 128 * KiB)
        try:
            time.sleep(1)
            with Mounted(lab, make_image(host, "neighbour")) as neighbour:
                seconds_for(neighbour, 100, MiB)
            assert not work.done()
        finally:
            lab.atsfs("limit", peer.mount / "disk", "--bandwidth", 0)
        work.result(60)


@front_ends
def test_it_outlasts_a_restart_and_a_takeover(make_lab, front_end):
    lab = make_lab(size="4G", cache="protected")
    host, peer = lab.hosts
    image = make_image(host)
    lab.atsfs("limit", image, "--iops", 200)

    def use():  # in a child, since whoever has a file of a dead daemon's mount cannot start the next
        disk = front_end(lab, image)
        yield seconds_for(disk, 2, 4 * KiB)
        yield seconds_for(disk, 100, 4 * KiB)

    with Caller(use()) as guest:
        host.kill_daemon().start()
        wait_until(lambda: knows(host, "iops=200 bandwidth=0"), "the next daemon to read the cap")
        assert guest.step() > least_seconds(100, 200)
        host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    with front_end(lab, peer.mount / "disk") as moved:
        assert seconds_for(moved, 100, 4 * KiB) > least_seconds(100, 200)


def test_appends_copies_and_new_openings_do_not_escape_it(pair, here):
    image, other = here / "disk", here / "other"
    image.touch()
    pair.atsfs("limit", image, "--bandwidth", "8M")
    pieces = [bytes([number]) * MiB for number in range(8)]
    started = time.monotonic()
    for piece in pieces:
        with open(image, "ab") as log:
            log.write(piece)
    with opened(image) as source, opened(other) as target:
        assert os.copy_file_range(source, target, 8 * MiB) == 8 * MiB
    assert time.monotonic() - started > least_seconds(16, 8)
    assert other.read_bytes() == b"".join(pieces)


def test_waiting_requests_hold_up_neither_a_handoff_nor_an_unmount(make_lab):
    lab = make_lab(size="4G", cache="protected")
    host, peer = lab.hosts
    image = make_image(host)
    lab.atsfs("limit", image, *CRAWL)

    def use():
        file = os.open(image, os.O_RDWR)
        yield os.pwrite(file, bytes(512 * KiB), 0)  # an unaligned MiB would be two requests
        yield len(os.pread(file, 512 * KiB, 0))

    with Caller(use()) as guest:
        guest.begin()
        assert not guest.has_answered(0.5)
        lab.atsfs("handoff", image, "--to", peer.name)
        with opened(peer.mount / "disk", os.O_RDWR) as moved:
            os.pwrite(moved, b"the lease has moved", MiB)
        assert not guest.has_answered()
        host.stop()
        assert guest.answer() == 512 * KiB


def test_it_is_shown_and_stays_with_the_image(pair, here, there):
    image, both = here / "disk", {"iops": 500, "bytes_per_second": 100 * MiB}
    image.write_bytes(b"data")
    assert pair.atsfs("limit", image).stdout == f"{image} has no limit.\n"
    pair.atsfs("limit", image, "--iops", 500)
    pair.atsfs("limit", there / "disk", "--bandwidth", "100M")
    for wrong in ("--iops", "-1"), ("--iops", "5k"), ("--bandwidth", "100"):
        assert pair.atsfs("limit", image, *wrong, check=False).returncode == 2
    image = image.rename(here / "renamed")
    pair.atsfs("cp", image, here / "copy")
    assert pair.json("limit", here / "copy") == NO_LIMIT
    pair.atsfs("cp", "--force", here / "copy", image)
    assert pair.json("limit", image) == both

    note = f"{here.name}/renamed  (limited to 500 requests/s, 100 MiB/s)"
    assert note in pair.atsfs("ls", pair.url).stdout
    assert [file["limit"] for file in pair.json("ls")["files"] if here.name in file["path"]] == [
        NO_LIMIT, NO_LIMIT, both]
    with opened(image) as file, ThreadPoolExecutor(1) as operator:
        top = operator.submit(pair.atsfs, "top", here, "--count", 1, "--interval", "500ms")
        while not top.done():
            os.pread(file, 4, 0)
    assert note in top.result().stdout
    pair.atsfs("limit", image, "--iops", 0, "--bandwidth", "off")
    assert os.listxattr(image) == []


def test_the_images_owner_cannot_change_it(pair, here):
    image = here / "disk"
    image.touch()
    os.chown(image, NOBODY, NOBODY)
    pair.atsfs("limit", image, "--iops", 500)
    with opened(image) as file, open(program("atsfs"), "rb") as atsfs:
        def as_owner(*command):
            return subprocess.run(command, user=NOBODY, pass_fds=[file, atsfs.fileno()], cwd=here,
                                  capture_output=True, text=True).stderr

        for call in f"removexattr({file}, {ATTRIBUTE!r})", f"setxattr({file}, {ATTRIBUTE!r}, b'')":
            assert f"Errno {errno.EPERM}]" in as_owner("/usr/bin/python3", "-c", f"import os; os.{call}")
        assert "only root" in as_owner(f"/proc/self/fd/{atsfs.fileno()}", "limit", "disk", "--iops=0")
    assert pair.json("limit", image)["iops"] == 500
