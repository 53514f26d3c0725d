"""`atsfs why` from another host, the warning of a slow array, the metrics behind them, and the log of deletions."""

import contextlib
import os
import re

import pytest
from history.clients import relay
from mounted import KiB, MiB
from processes import wait_until
from test_fleet_view import LONG, QUICK_BEATS, metrics_of, wait_for_warning, wait_until_gone
from test_limit import Mounted, front_ends
from test_sharing import PIECES, content, flooding, quiet_guest, repeating

pytestmark = pytest.mark.timeout(300)


@pytest.fixture
def lab(make_lab, request):
    options = getattr(request, "param", {"portals": 2})
    lab = make_lab(hosts=2, san_options=options, mount_options=["--metrics", "127.0.0.1:0"], **QUICK_BEATS)
    (lab.hosts[0].mount / "web").write_bytes(b"".join(map(content, range(PIECES))))
    return lab


def reading(disk):
    def read():
        assert disk.perform(relay.READ, 0, 4 * KiB) == content(0)[: 4 * KiB]

    return repeating([read])


def wait_for_finding(lab, host, name, fits):
    def look():
        finding = lab.json("why", host.mount / name)
        return finding["cause"] and fits(finding) and finding

    return wait_until(look, "such a finding", LONG)


@front_ends
def test_a_limit_is_named_from_any_host(lab, front_end):
    here = lab.hosts[0]
    lab.atsfs("limit", here.mount / "web", "--iops", "10")
    with front_end(lab, here.mount / "web") as disk, reading(disk):
        for host in lab.hosts:
            finding = wait_for_finding(lab, host, "web", lambda found: found["latency_seconds"]["limit"] > 0.05)
            assert (finding["image"], finding["host"], finding["cause"]) == ("/web", here.name, "limit")
            parts = finding["latency_seconds"]
            assert parts["share"] == 0 and parts.pop("total") == pytest.approx(sum(parts.values()))
        assert re.search(r"latency: .* = limit .* \+ share 0 \+ atsfs", lab.atsfs("why", host.mount / "web").stdout)


def test_a_slow_array_is_named_and_status_warns_of_it(lab):
    here, there = lab.hosts
    with Mounted(lab, here.mount / "web") as disk, reading(disk):
        lab.san.fault("slow", delay="40ms")
        wait_for_finding(
            lab, there, "web", lambda found: found["cause"] == "array" and found["latency_seconds"]["array"] >= 0.04
        )
        assert re.search(r"\d+ ms on h", wait_for_warning(lab, "array_slow", there.mount))
        lab.san.clear()
    wait_until_gone(lab, "array_slow")


def test_slow_writes_are_the_arrays_fault_and_no_paths(lab):
    here, there = lab.hosts
    (here.mount / "cold").write_bytes(content(0))
    with Mounted(lab, here.mount / "web") as fast, Mounted(lab, here.mount / "cold") as cold, reading(fast):
        with repeating([lambda: cold.perform(relay.WRITE, 0, data=bytes(4 * KiB))]):
            lab.san.fault("slow", delay="40ms", op="write")
            finding = wait_for_finding(lab, there, "cold", lambda found: found["latency_seconds"]["array"] >= 0.04)
            assert finding["cause"] == "array"


def test_a_hung_read_and_failing_ones_are_named(lab):
    here, there = lab.hosts
    with Mounted(lab, here.mount / "web") as disk:
        disk.perform(relay.WRITE, 0, data=content(0)[: 20 * KiB])
        lab.san.status()  # which writes the audit log
        writes = [event["ranges"][0] for event in lab.san.audit() if event.get("op") == "write"]
        sectors = [f"{first}+{count}" for first, count in writes if count == 40][-1]

        def read():
            with contextlib.suppress(OSError):
                disk.perform(relay.READ, 0, 4 * KiB)

        with repeating([read]):
            for kind, cause in {"medium-error": "errors", "stall": "stall"}.items():
                fault = lab.san.fault(kind, sectors=sectors)
                try:
                    wait_for_finding(lab, there, "web", lambda found, cause=cause: found["cause"] == cause)
                finally:
                    lab.san.clear(fault)


def test_a_slow_path_and_its_errors_are_named(lab):
    here, there = lab.hosts
    portal = lab.san.listen[1]
    with Mounted(lab, here.mount / "web") as disk, reading(disk):
        lab.san.fault("slow", delay="30ms", portal=2)
        wait_for_finding(lab, there, "web", lambda found: found["path"] and portal in found["path"]["name"])
        lab.san.clear()
        lab.san.fault("busy", here.name, op="read", count=3)

        def busy_answers():
            return sum(map(int, re.findall(r'^atsfs_path_errors_total\{.*"busy".* (\d+)$', metrics_of(here), re.M)))

        wait_until(busy_answers, "BUSY in the metrics", LONG)
    assert re.search(rf'^atsfs_path_command_duration_seconds_count\{{.*{portal}.* [1-9]', metrics_of(here), re.M)


@pytest.mark.parametrize("lab", [{"link_rate": "60M"}], indirect=True, ids=["slow_link"])
def test_a_flood_is_told_of_its_share_and_its_victim_of_the_flood(lab):
    here, there = lab.hosts
    with Mounted(lab, here.mount / "web") as disk, quiet_guest(lab, there), flooding(disk):
        wait_for_finding(lab, there, "web", lambda found: found["cause"] == "share")
        victim = wait_for_finding(lab, here, "quiet", lambda found: found["neighbours"])
        assert (victim["neighbours"][0]["image"], victim["latency_seconds"]["share"]) == ("/web", 0)


def test_an_unused_image_and_bad_input_are_answered_plainly(lab):
    here, there = lab.hosts
    assert "open on no host" in lab.atsfs("why", there.mount / "web").stdout
    with open(here.mount / "web", "rb"):
        finding = lab.json("why", there.mount / "web")
    assert (finding["host"], finding["cause"], finding["requests_per_second"]) == (here.name, None, 0)
    for bad in (here.mount, here.mount / "none", __file__, lab.san.url):
        refusal = lab.atsfs("why", bad, check=False)
        assert refusal.returncode != 0 and refusal.stderr and not refusal.stdout


def test_a_quota_is_in_the_metrics(lab):
    host = lab.hosts[0]
    (host.mount / "acme").mkdir()
    (host.mount / "acme/old").write_bytes(os.urandom(5 * MiB))
    lab.atsfs("quota", host.mount / "acme", "64M")
    with open(host.mount / "acme/disk", "wb", buffering=0) as disk:
        disk.write(b"This starts a count, which may or may not see its one block.")
        text = wait_until(lambda: "atsfs_quota_bytes{" in (text := metrics_of(host)) and text, "the quota", LONG)
    values = dict(re.findall(r'^atsfs_quota_(\w+)\{directory="/acme".*volume="[^"]+"\} (\S+)$', text, re.M))
    assert float(values["bytes"]) == 64 * MiB and float(values["used_bytes"]) in (5 * MiB, 6 * MiB)


def test_the_log_says_who_has_deleted_or_replaced_an_image(lab):
    host = lab.hosts[1]
    (host.mount / "acme").mkdir()
    odd, small = host.mount / "acme/odd\nname", host.mount / "small"
    odd.write_bytes(bytes(MiB))
    small.write_bytes(b"no image")
    odd.unlink()
    small.rename(host.mount / "web")
    (host.mount / "web").unlink()
    who = f"by user {os.getuid()}, process {os.getpid()}, on {host.name}"
    wait_until(lambda: f"replaced {who}" in host.log_text(), "the log")
    logged = re.findall(rf'(".*") \(inode \d+, .*\) was (\w+) {who}', host.log_text())
    assert logged == [(r'"/acme/odd\nname"', "deleted"), ('"/web"', "replaced")]
