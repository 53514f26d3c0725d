"""Each kind of request has a budget of commands, and of round trips in series. Lower one when you can."""

import contextlib
import mmap
import os
from pathlib import Path

import pytest
from cast import create
from command_counts import REPEATS, Count, Meter, count
from front_end import FLUSH, READ, WRITE, FrontEnd

from mounted import GiB, KiB, MiB, doomed, opened, run

PAGE = 4 * KiB
# These hold on every front end and every thread, with either kind of cache.
BUDGETS = {
    "read": Count(commands=1, round_trips=1),
    "read of a hole": Count(1, 1),  # shows that the host is not fenced
    "overwrite": Count(1, 1),
    "first write": Count(3, 1),  # the data, and two copies of its record
    "first write over a snapshot": Count(3, 1),  # the data, and two copies of its promise
    "part of a page": Count(2, 2),  # a read, and a compare-and-write
    "next sector of a log": Count(1, 1),
    "qcow2 table": Count(2, 2),  # likewise, if one sector differs
    "fsync": Count(1, 1),
    "first write and fsync": Count(3, 1),  # but the core flushes a volatile cache
    # These four are on the mount, three names deep.
    "stat": Count(14, 4),
    "stat in a listing": Count(19, 4),
    "open": Count(15, 4),
    "create": Count(18, 8),
    "libvirt's first read": Count(1, 1),
    "stat of a file export": Count(3, 1),
    "open of a file export": Count(10, 5),
}

with_either_cache = pytest.mark.parametrize("cache", ["volatile", "protected"])


class File:
    def __init__(self, descriptor):
        self._descriptor, self._page = descriptor, mmap.mmap(-1, PAGE)
        self._page.write(b"x" * PAGE)

    def read(self, offset):
        assert os.preadv(self._descriptor, [self._page], offset) == PAGE

    def write(self, offset, length=PAGE):
        assert os.pwrite(self._descriptor, memoryview(self._page)[:length], offset) == length

    def sync(self):
        os.fsync(self._descriptor)


class Socket:
    def __init__(self, path):
        self._front_end = FrontEnd(str(path))
        assert self._front_end.writes(b"x")

    def read(self, offset):
        assert self._front_end.succeeds(READ, length=PAGE, offset=offset)

    def write(self, offset, length=PAGE):
        assert self._front_end.succeeds(WRITE, length=length, offset=offset)

    def sync(self):
        assert self._front_end.succeeds(FLUSH)


def new_disk(cast, meter, front_end):
    path = image = meter.host.mount / "image"
    image.touch()
    os.truncate(image, GiB)
    if front_end != "mount":
        path = meter.host.directory / "export"
        meter.lab.atsfs("export", image, f"--{front_end}", path)
    if front_end == "socket":
        return Socket(path)
    return File(cast.enter_context(doomed(path, os.O_RDWR | os.O_DIRECT)))


def open_and_close(meter, kind, path, flags):
    """Only the open is counted."""
    with contextlib.ExitStack() as open_files, meter.request(kind):
        open_files.enter_context(opened(path, flags))


def beyond_budget(meter):
    """The count and the commands of each kind of request that costs too much."""
    return {kind: (count(commands), [(command["op"], command.get("ranges")) for command in commands])
            for kind, commands in meter.commands().items() if not count(commands).is_within(BUDGETS[kind])}


@pytest.mark.parametrize("threads", [["--workers=0"], ["--workers=1", "--eager-workers"]], ids=["core", "worker"])
@with_either_cache
@pytest.mark.parametrize("front_end", ["mount", "file", "socket"])
def test_requests_for_data_keep_their_budgets(cast, front_end, cache, threads):
    meter = Meter(cast, cache, threads)
    disk = new_disk(cast, meter, front_end)
    for block in range(0, REPEATS * MiB, MiB):
        with meter.request("first write"):
            disk.write(block)
    for block in range(0, REPEATS * MiB, MiB):
        with meter.request("overwrite"):
            disk.write(block)
        with meter.request("fsync"):
            disk.sync()
        with meter.request("part of a page"):
            disk.write(block + PAGE + 512, 512)
        with meter.request("read"):
            disk.read(block)
        with meter.request("read of a hole"):
            disk.read(block + 100 * MiB)
    for sector in range(REPEATS):
        with meter.request("next sector of a log"):
            disk.write(64 * KiB + sector * 512, 512)
    meter.lab.atsfs("snapshot", "create", meter.host.mount / "image@s")
    for block in range(0, REPEATS * MiB, MiB):
        with meter.request("first write over a snapshot"):
            disk.write(block)
    assert beyond_budget(meter) == {}


def test_a_read_of_a_clones_origin_costs_what_any_read_does(cast):
    meter = Meter(cast, "protected", ["--workers=1", "--eager-workers"])
    template, clone = meter.host.mount / "template", meter.host.mount / "clone"
    template.write_bytes(b"x" * REPEATS * PAGE)
    meter.lab.atsfs("snapshot", "create", f"{template}@ready")
    meter.lab.atsfs("clone", f"{template}@ready", clone)
    disk = File(cast.enter_context(doomed(clone, os.O_RDWR | os.O_DIRECT)))
    disk.write(REPEATS * PAGE)
    for page in range(REPEATS):
        with meter.request("read"):
            disk.read(page * PAGE)
    assert beyond_budget(meter) == {}


def test_only_the_tables_of_a_qcow2_image_cost_more(cast):
    meter = Meter(cast, "volatile", ["--workers=1", "--eager-workers"])
    image, cluster = create(meter.host.mount / "image", "qcow2"), 64 * KiB
    run("qemu-io", "-f", "qcow2", "-cwrite 0 64k", image)
    data = image.stat().st_size - cluster
    descriptor = cast.enter_context(doomed(image, os.O_RDWR))
    table = bytearray(os.pread(descriptor, cluster, data - cluster))
    for turn in range(REPEATS):
        with meter.request("overwrite"):
            os.pwrite(descriptor, bytes([turn]) * cluster, data)
        table[-1] += 1
        with meter.request("qcow2 table"):
            os.pwrite(descriptor, table, data - cluster)
    assert beyond_budget(meter) == {}


@with_either_cache
def test_requests_for_names_keep_their_budgets(cast, cache):
    meter = Meter(cast, cache)
    image, exported = meter.host.mount / "images/100/disk", meter.host.directory / "export"
    image.parent.mkdir(parents=True)
    image.write_bytes(bytes(PAGE))
    for _ in range(REPEATS):
        with meter.request("stat"):
            image.stat()
        open_and_close(meter, "open", image, os.O_RDWR)
    for number in range(REPEATS):
        open_and_close(meter, "create", image.with_name(str(number)), os.O_RDWR | os.O_CREAT)
    with os.scandir(image.parent) as listing:
        for entry in listing:
            with meter.request("stat in a listing"):
                entry.stat()
    meter.lab.atsfs("export", image, "--file", exported)
    for _ in range(REPEATS):
        with meter.request("stat of a file export"):
            exported.stat()
        open_and_close(meter, "open of a file export", exported, os.O_RDWR)
    assert beyond_budget(meter) == {}


def test_a_header_is_there_when_libvirt_reads_it(cast):
    meter = Meter(cast, "protected")
    image, name = meter.host.mount / "image", Path("/proc/self/comm")
    image.write_bytes(b"x" * MiB)
    meter.lab.wait_for_release("image")
    cast.callback(name.write_text, name.read_text().strip())
    name.write_text("libvirtd")
    for _ in range(REPEATS):
        with opened(image, os.O_RDONLY | os.O_NONBLOCK) as probe:
            assert [os.fstat(probe).st_size for _ in range(3)] == [MiB] * 3
            with meter.request("libvirt's first read"):
                assert os.read(probe, PAGE) == b"x" * PAGE
        image.stat()  # by when the release has ended its view
    assert beyond_budget(meter) == {}


def test_the_meter_tells_commands_in_series_from_commands_side_by_side(cast):
    meter = Meter(cast, "protected")
    disk = new_disk(cast, meter, "mount")
    for block in range(0, REPEATS * MiB, MiB):
        with meter.request("first write"):
            disk.write(block)
            disk.read(block)
    assert beyond_budget(meter)["first write"][0] == Count(commands=4, round_trips=2)


@pytest.mark.parametrize("threads", [["--workers=0"], ["--workers=1", "--eager-workers"]], ids=["core", "worker"])
def test_a_write_vouches_for_its_fsync(cast, threads):
    meter = Meter(cast, "protected", threads)
    disk = new_disk(cast, meter, "file")
    for block in range(0, REPEATS * MiB, MiB):
        with meter.request("first write and fsync"):
            disk.write(block)
            disk.sync()
    assert beyond_budget(meter) == {}
