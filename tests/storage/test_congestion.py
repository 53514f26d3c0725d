"""Real daemons keep their heartbeats. src/device/congestion_test.cc has more hosts and cases."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from mounted import MiB, opened
from processes import wait_until


def logins(lab):
    return sum(event["event"] == "login" and event["host"] == "h0" for event in lab.san.audit())


def test_a_stuck_connection_is_replaced_and_a_stalled_one_is_not(make_lab):
    lab = make_lab(hosts=1, grace="6s")
    host = lab.hosts[0]
    with opened(host.mount / "image") as image, ThreadPoolExecutor(1) as threads:
        os.pwrite(image, b"x", 0)
        before = logins(lab)
        lab.san.fault("stall", host="h0", seconds=6)
        os.pwrite(image, b"y" * 4096, 0)
        assert logins(lab) == before

        lab.san.fault("stall", host="h0", where="connection", existing=True)
        try:
            written = threads.submit(os.pwrite, image, b"z" * 4096, 0)
            wait_until(written.done, "a write past the stuck connection", 60)
        finally:
            lab.san.clear()
        assert written.result() == 4096 and logins(lab) > before
    assert host.counters()["fences"] == 0


def test_a_deep_queue_on_a_slow_link_holds_up_no_heartbeat(make_lab):
    """8 MiB are all that an image may have in flight, and would take 8 s."""

    def slow_down(lab):
        lab.san.options += ["--link-rate", "1M", "--task-set", "8"]
        lab.san.restart()

    lab = make_lab(hosts=1, size="16G", cache="protected", before_mount=slow_down)
    host, ages = lab.hosts[0], []
    with opened(host.mount / "image") as image, ThreadPoolExecutor(8) as threads:
        os.pwrite(image, b"x", 0)
        os.truncate(image, MiB)
        reads = [threads.submit(os.pread, image, MiB, 0) for _ in range(8)]
        while not all(read.done() for read in reads):
            ages.append(host.counters()["heartbeat_age_seconds"])
            time.sleep(0.1)
    assert len(ages) > 20 and max(ages) < 5
