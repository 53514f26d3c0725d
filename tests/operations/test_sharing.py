"""Hosts share a busy array. How well is for `./dev bench`; these show who is held, and that it costs only time."""

import contextlib
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from history.clients import relay
from mounted import KiB, MiB, opened
from processes import wait_until
from test_limit import Mounted, front_ends

pytestmark = pytest.mark.timeout(180)

PIECE, PIECES = 256 * KiB, 32


def content(number):
    return bytes([number + 1]) * PIECE


@contextlib.contextmanager
def repeating(works):
    """Yields a function that waits until each work has been done once more."""
    stop, counts = threading.Event(), [0] * len(works)

    def repeat(index):
        while not stop.is_set():
            works[index]()
            counts[index] += 1

    def wait_for_progress():
        before = list(counts)
        wait_until(lambda: any(run.done() for run in runs) or all(map(int.__gt__, counts, before)), "answers")

    with ThreadPoolExecutor(len(works)) as pool:
        runs = [pool.submit(repeat, index) for index in range(len(works))]
        try:
            yield wait_for_progress
        finally:
            stop.set()
        for run in runs:
            run.result()


def flooding(disk):
    def read(number):
        assert disk.perform(relay.READ, number * PIECE, PIECE) == content(number)

    return repeating([lambda number=number: read(number) for number in range(PIECES)])


@contextlib.contextmanager
def quiet_guest(lab, host):
    (host.mount / "quiet").write_bytes(content(0))
    with Mounted(lab, host.mount / "quiet") as disk:

        def read():
            assert disk.perform(relay.READ, 0, 4 * KiB) == content(0)[: 4 * KiB]
            time.sleep(0.05)

        with repeating([read]) as wait_for_progress:
            yield wait_for_progress


def held(host):
    return host.counters()["held_images"]


@pytest.fixture
def lab(make_lab):
    lab = make_lab(hosts=2, san_options={"link_rate": "60M"})
    (lab.hosts[0].mount / "flood").write_bytes(b"".join(map(content, range(PIECES))))
    return lab


@front_ends
def test_a_flood_is_held_while_another_host_has_a_guest(lab, front_end):
    here, there = lab.hosts
    with contextlib.ExitStack() as neighbour, front_end(lab, here.mount / "flood") as disk:
        neighbour.enter_context(quiet_guest(lab, there))
        with flooding(disk) as wait_for_progress:
            wait_until(lambda: held(here), "the flood to be held")
            wait_for_progress()
            assert not held(there)
            wait_until(lambda: "1 image to a fair" in lab.atsfs("status", here.mount, check=False).stdout, "status")
            wait_until(lambda: "held to its share" in lab.atsfs("top", here.mount, "--count", "1").stdout, "top")
            neighbour.close()
            wait_until(lambda: not held(here), "the flood to be let go")
            wait_for_progress()


def test_the_guests_of_a_stalled_host_hold_nobody(lab):
    here, there = lab.hosts
    with Mounted(lab, here.mount / "flood") as disk, quiet_guest(lab, there) as wait_for_the_quiet:
        with flooding(disk) as wait_for_progress:
            wait_until(lambda: held(here), "the flood to be held")
            there.pause()
            try:
                wait_until(lambda: not held(here), "the flood to be let go")
            finally:
                there.resume()
            wait_for_progress()
        wait_for_the_quiet()


def test_a_backup_beside_a_held_flood_is_whole(lab):
    here, there = lab.hosts
    data = os.urandom(3 * MiB + 12345)
    (there.mount / "saved").write_bytes(data)
    lab.atsfs("snapshot", "create", there.mount / "saved@now")
    with Mounted(lab, here.mount / "flood") as disk, quiet_guest(lab, there), flooding(disk):
        wait_until(lambda: held(here), "the flood to be held")
        assert (there.mount / "saved@now").read_bytes() == data


def test_a_held_images_large_writes_are_whole(lab):
    here, there = lab.hosts
    with Mounted(lab, here.mount / "flood") as disk, quiet_guest(lab, there):

        def rewrite(number):
            data, offset = os.urandom(MiB - 4 * KiB), number * MiB + 8 * KiB
            assert os.pwrite(descriptor, data, offset) == len(data)
            assert os.pread(descriptor, len(data), offset) == data

        with opened(here.mount / "flood") as descriptor:
            with repeating([lambda number=number: rewrite(number) for number in range(8, 16)]) as wait_for_progress:
                wait_until(lambda: held(here), "the flood to be held")
                for _ in range(3):
                    wait_for_progress()
        assert disk.perform(relay.READ, 0, PIECE) == content(0)


def test_a_copy_is_a_chore_and_goes_in_pieces(lab):
    """As a guest it would be held, since it fills the array."""
    here, there = lab.hosts

    def read():
        return lab.san.counters()[here.name]["read"]

    def copy():
        lab.atsfs("cp", "--force", here.mount / "flood", here.mount / "copy")
        assert not held(here)

    with quiet_guest(lab, there):
        before = read()["commands"]
        copy()
        assert read()["commands"] - before >= PIECES
        for _ in range(5):
            copy()
    assert (there.mount / "copy").read_bytes() == (there.mount / "flood").read_bytes()


def test_clones_that_boot_together_read_their_template_once(lab):
    here, there = lab.hosts
    lab.atsfs("snapshot", "create", here.mount / "flood@ready")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(6) as pool:
        disks = []
        for number in range(6):
            lab.atsfs("clone", there.mount / "flood@ready", there.mount / f"vm{number}")
            disks.append(stack.enter_context(Mounted(lab, there.mount / f"vm{number}")))
            disks[-1].perform(relay.WRITE, PIECES * PIECE - 4 * KiB, data=content(number)[: 4 * KiB])

        def boot(disk):
            for number in range(PIECES - 1):
                assert disk.perform(relay.READ, number * PIECE, PIECE) == content(number)

        list(pool.map(boot, disks))
        assert there.counters()["origin_bytes_spared"] == 5 * (PIECES - 1) * PIECE
    wait_until(lambda: there.counters()["origin_cache_bytes"] == 0, "the cache to be given up")


def test_a_fence_gives_up_the_cache_of_origins_although_its_clones_stay_open(make_lab):
    lab = make_lab(hosts=2)
    here, there = lab.hosts
    (here.mount / "template").write_bytes(b"t" * 96 * MiB)
    lab.atsfs("snapshot", "create", here.mount / "template@ready")

    def resident():
        return int(Path(f"/proc/{there.pid}/statm").read_text().split()[1]) * 4 * KiB

    with contextlib.ExitStack() as stack:
        for name in ("one", "two"):
            lab.atsfs("clone", there.mount / "template@ready", there.mount / name)
            disk = stack.enter_context(Mounted(lab, there.mount / name))
            disk.perform(relay.WRITE, 95 * MiB, data=b"x" * 4 * KiB)
        for block in range(95):
            assert disk.perform(relay.READ, block * MiB, MiB) == b"t" * MiB
        warm = resident()
        lab.atsfs("evict", here.mount, there.name)
        wait_until(lambda: resident() < warm - 48 * MiB, "the memory to go back", 60)
        with pytest.raises(OSError):
            disk.perform(relay.READ, 0, MiB)


def test_a_weight_is_seen_by_every_host_and_a_bad_one_changes_nothing(lab):
    here, there = (host.mount / "acme" for host in lab.hosts)
    here.mkdir()

    def weight(*arguments):
        return json.loads(lab.atsfs("weight", *arguments, "--json").stdout)["weight"]

    assert weight(here) is None
    assert weight(here, "3") == weight(there) == 3
    for bad in ("0", "1001", "1.5", "3x", "", "99999999999999999999999"):
        refusal = lab.atsfs("weight", here, bad, check=False)
        assert refusal.returncode != 0 and "from 1 to 1000" in refusal.stderr, bad
    assert lab.atsfs("weight", lab.hosts[0].mount / "flood", "2", check=False).returncode != 0
    assert weight(there) == 3
    assert weight(there, "off") is None and weight(here) is None


@pytest.mark.parametrize("change", ["limit", "move", "move and die"])
def test_a_busy_image_hears_of_a_change_on_another_host(lab, change):
    """It has been in use for so long that its host has stopped reading its limit."""
    here, there = lab.hosts
    (here.mount / "limited").mkdir()
    lab.atsfs("limit", here.mount / "limited", "--iops", "7")

    def caps():
        return [image["caps"] for image in there.call("activity")["images"]]

    with quiet_guest(lab, there) as wait_for_progress:
        for _ in range(120):
            wait_for_progress()
        if change == "limit":
            lab.atsfs("limit", here.mount / "quiet", "--iops", "7")
        else:
            (here.mount / "quiet").rename(here.mount / "limited" / "quiet")
        if change == "move and die":
            here.kill()
        wait_until(lambda: "iops=7 bandwidth=0" in caps(), "the new limit", 60)


def test_a_total_limit_holds_the_images_of_all_hosts_together(lab):
    """The rate is only checked from above. Hosts that did not divide it would have twice as much."""
    limit, seconds = 200, 4
    tenant = lab.hosts[0].mount / "acme"
    tenant.mkdir()
    assert lab.json("limit", tenant, "--total", "--iops", str(limit))["iops"] == limit
    assert lab.json("limit", tenant)["iops"] is None
    assert lab.atsfs("limit", lab.hosts[0].mount / "flood", "--total", "--iops", "5", check=False).returncode != 0
    answers = []

    def read(disk):
        assert disk.perform(relay.READ, 0, 4 * KiB) == content(0)[: 4 * KiB]
        answers.append(disk)

    def keeps_to_the_limit():
        began, before = time.monotonic(), len(answers)
        time.sleep(seconds)
        return len(answers) - before <= 1.15 * limit * (time.monotonic() - began)

    with contextlib.ExitStack() as stack:
        disks = []
        for number, host in enumerate(2 * lab.hosts):
            (image := host.mount / "acme" / str(number)).write_bytes(content(0))
            disks.append(stack.enter_context(Mounted(lab, image)))
        with repeating([lambda disk=disk: read(disk) for disk in disks]) as wait_for_progress:
            wait_until(keeps_to_the_limit, "the hosts to divide the limit", 60)
            wait_for_progress()
            lab.atsfs("limit", tenant, "--total", "--iops", "1")
            lab.atsfs("limit", tenant, "--total", "--iops", "off")
            wanted = len(answers) + 2000
            wait_until(lambda: len(answers) > wanted, "the limit to be lifted", 120)
