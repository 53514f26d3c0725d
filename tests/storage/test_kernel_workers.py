"""Workers on a dm-multipath device in a Linux guest, on a kernel that takes rings and one that does not."""

import contextlib

import pytest

from guest import GuestError
from kernel_host import NAME, SUITES, KernelHost, Load
from processes import program, wait_until
from test_kernel_devices import (HOOKS, SECTORS, after_registration, end_of_audit, events_since,
                                 is_image_write, keys_so_far, landed, wait_for_first_writes)

WORKERS = 3  # more than there are paths
OPTIONS = f"--workers {WORKERS} --eager-workers"
IMAGES, PAGES = range(4), 2
LONG = 600  # seconds: a load ends by its limit
on_both_kernels = pytest.mark.parametrize("way", SUITES)


@pytest.fixture
def mounted(make_lab, tmp_path):
    """A lab with no hosts yet, the guest, and a load on its exports."""
    with contextlib.ExitStack() as cleanup:

        def report(host):
            with contextlib.suppress(GuestError):
                print(host.attempt("tail -n 60 /tmp/log /tmp/tools; dmesg | tail", timeout=10)[1])

        def make(way, without_guard="", stale_window="60s", plans=({},) * len(IMAGES)):
            lab = make_lab(hosts=0, size="16G", grace=stale_window, stale_window=stale_window,
                           cache="protected", san_options={"portals": 2})
            host = KernelHost(tmp_path, HOOKS if without_guard else None, [program("atsfs-load")], way=way)
            cleanup.enter_context(host.guest).wait_until_ready()
            cleanup.callback(report, host)
            for url in lab.san.urls:
                host.log_in(url)
            host.make_map()
            assert host.start(options=OPTIONS)
            images = []
            for image, plan in enumerate(plans):
                host.run(f"truncate -s 1G /mnt/{image} && atsfs export /mnt/{image} --socket /tmp/{image}")
                images.append({"address": f"/tmp/{image}", "id": image + 1, "working_blocks": 1,
                               "pages_per_working_block": PAGES, "working_page_bytes": SECTORS * 512} | plan)
            return lab, host, Load(host, "vhost", images)

        yield make


def requests_on_workers(host):
    daemon = wait_until(lambda: host.json("status", "/mnt").get("daemon"), "the daemon to answer", 120)
    return daemon["counters"]["requests_on_workers"]


def errors_of(load):
    outcomes = load.answer().values()
    assert not any(outcome["wrong"] for outcome in outcomes), outcomes
    return [outcome["error"] for outcome in outcomes if outcome["error"]]


def queue_writes(lab, host, load, queue_depth):
    """The guests write for long enough to be on workers. Then each of their writes waits in the
    fabric, or behind `queue_depth` of them in the kernel."""
    passing = 200
    for first in wait_for_first_writes(lab, PAGES * len(IMAGES))[::PAGES]:
        lab.san.fault("stall", host=NAME, op="write", existing=True, skip=passing,
                      sectors=f"{first}+{PAGES * SECTORS}")
    for disk in host.disks:
        host.run(f"echo {queue_depth} > /sys/block/{disk}/device/queue_depth")
    load.begin({str(image): {"images": [image], "depth": PAGES, "overwrites": 1, "limit": passing + 50}
                for image in IMAGES}, LONG)
    writes = PAGES * len(IMAGES)
    wait_until(lambda: len(lab.san.held()) >= min(writes, 2 * queue_depth), "the array to hold writes", 120)
    wait_until(lambda: host.commands_in_kernel() >= writes, "the kernel to have the writes")


@on_both_kernels
def test_every_answer_is_right_while_a_path_is_pulled_and_a_cache_is_lost(mounted, way):
    small = {"working_blocks": 4, "pages_per_working_block": 4, "fresh_blocks": 900}
    large = {"working_blocks": 2, "pages_per_working_block": 1, "working_page_bytes": 1 << 20}
    lab, host, load = mounted(way, plans=[small, small, large])
    mix = {"depth": 8, "reads": 5, "overwrites": 5, "first_writes": 1, "flushed": 0.1, "limit": 400}
    streams = {"a": mix | {"images": [0]}, "b": mix | {"images": [1]},
               "large": {"images": [2], "depth": 2, "reads": 1, "overwrites": 1, "limit": 12}}

    def run_load(seed, meanwhile=lambda: None):
        before = requests_on_workers(host)
        load.begin(streams, LONG, seed)
        meanwhile()
        assert errors_of(load) == []
        load.verify()
        assert requests_on_workers(host) > before

    run_load(1)
    events = events_since(lab, 0)
    assert {event["portal"] for event in landed(events)} == {1, 2}
    assert sum(event["event"] == "login" for event in events) == 2
    assert len({event["key"] for event in landed(events)}) == 2
    # An old kernel refuses a ring's first command on each path, and is not asked again.
    busy_rings = [sent for sent, _ in host.rings() if sent > 20]
    assert len(busy_rings) >= 2 if way == "rings" else not busy_rings

    def pull_the_path():
        portal = wait_until(lab.san.held, "a write inside the array", 120)[0]["portal"]
        lab.san.fault("cut-off", host=NAME, portal=portal)
        usable[portal - 1] = False

    usable = [True, True]
    lab.san.fault("stall", host=NAME, where="inside", op="write", skip=60, count=1)
    run_load(2, pull_the_path)
    host.wait_for_paths(usable)
    run_load(3)
    lab.san.clear()
    host.wait_for_paths([True, True])

    def cut_the_power():
        wait_until(lab.san.held, "a write inside the array", 120)
        lab.san.fault("power-cut", lose="everything")
        lab.san.clear()

    lab.san.fault("reconfigure", cache="volatile")
    host.wait_for_log("switched its write cache on")
    lab.san.fault("stall", host=NAME, where="inside", op="write", skip=60)
    run_load(4, cut_the_power)

    assert "fenced" not in host.log()
    load.end()
    host.stop()
    lab.check()


@on_both_kernels
def test_no_workers_write_lands_after_a_takeover(mounted, way):
    lab, host, load = mounted(way, stale_window="15s")
    queue_writes(lab, host, load, queue_depth=2)
    start = end_of_audit(lab)
    lab.san.fault("cut-off", host=NAME)

    peer = lab.add_host()
    wait_until(lambda: lab.json("events")["events"], "the takeover")
    theirs = b"peer" * 20_000
    for image in IMAGES:
        with open(peer.mount / str(image), "r+b") as file:
            file.write(theirs)
    lab.san.clear()
    host.wait_for_log("joined in slot", times=2)
    host.wait_for_paths([True, True])

    events = events_since(lab, start)
    assert landed(events) == []
    new_sessions = {event["session"] for event in events if event["event"] == "login"}
    assert any(is_image_write(event) and event["session"] in new_sessions for event in events), \
        "the kernel sent no queued write when the paths returned, so this showed nothing"
    assert requests_on_workers(host) > 0
    assert len(errors_of(load)) == len(IMAGES)
    for image in IMAGES:
        with open(peer.mount / str(image), "rb") as file:
            assert file.read(len(theirs)) == theirs
    load.end()
    host.stop()
    lab.check()


# A killed process waits for its threads' commands, but not for its rings'.
@pytest.mark.parametrize("way, without_guard", [
    ("threads", ""), ("rings", ""), ("rings", "ring_command_holds_a_lock")])
def test_a_killed_daemons_writes_are_waited_out(mounted, way, without_guard):
    lab, host, load = mounted(way, without_guard)
    queue_writes(lab, host, load, queue_depth=32)
    assert requests_on_workers(host) > 0
    start, old_keys = end_of_audit(lab), keys_so_far(lab)
    host.run("killed=$daemon; kill -KILL $killed")
    if way == "rings":
        host.attempt("wait $killed")

    # Another run directory, or its lock would turn the new daemon away before the paths' locks do.
    # One that waits for its namesake has its key. By that takeover the kernel would have ended the writes.
    started = host.start(mountpoint="/other", options="--run-directory /tmp/run", without_guard=without_guard,
                         or_until='grep -q "waiting until a silent host" /tmp/log')
    assert started == bool(without_guard)
    lab.san.clear()
    host.attempt("wait $killed")
    wait_until(lambda: len(landed(events_since(lab, start))) == PAGES * len(IMAGES), "the old writes")
    late = landed(after_registration(events_since(lab, start), old_keys))
    assert bool(late) == bool(without_guard), late
    if not started:
        assert "the kernel still holds its commands" in host.log()
        assert host.start(options=OPTIONS)
        assert errors_of(load) == []
        load.verify()
        load.end()
        host.stop()
        lab.check()
