"""The metrics, the alert rules and the dashboard, against a real daemon and a real Prometheus."""

import json
import os
import re
import subprocess
import time
import urllib.parse
import urllib.request

import pytest

from mounted import MiB, opened, run
from processes import ROOT, wait_until
from unpacked_packages import unpacked

MONITORING = ROOT / "packaging/monitoring"
WRITES = 100


def fetch(address, path):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}{path}", timeout=30) as response:
        return response.read().decode()


def without_volume(metrics, volume='[^"]+'):
    return re.sub(rf',?volume="{volume}"', "", metrics).replace("{}", "")


def tool(name):
    return unpacked("prometheus") / "usr/bin" / name


def metrics_address(host):
    return re.search(r"metrics are at http://(\S+)/metrics", host.log_text())[1]


@pytest.fixture
def lab(make_lab):
    lab = make_lab(mount_options=["--metrics", "127.0.0.1:0"])
    with opened(lab.hosts[0].mount / "image") as image:
        for block in range(WRITES):
            os.pwrite(image, b"x" * 4096, block * MiB)
        os.fsync(image)
    return lab


@pytest.fixture
def prometheus(lab, tmp_path):
    """Its address. It scrapes the lab, and evaluates the alert rules."""
    targets = [metrics_address(host) for host in lab.hosts]
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(MONITORING / "alerts.yml")],
        "scrape_configs": [{"job_name": "atsfs", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    command = [tool("prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=data",
               "--web.listen-address=127.0.0.1:0"]
    log = tmp_path / "log"
    with log.open("w") as output, subprocess.Popen(command, cwd=tmp_path, stderr=output) as server:
        try:
            wait_until(lambda: "ready to receive" in log.read_text(), "Prometheus to start")
            listening = r'"Listening on" address=(\S+)'
            yield wait_until(lambda: re.search(listening, log.read_text()), "its address")[1]
        finally:
            server.kill()


def query(prometheus, expression):
    answer = fetch(prometheus, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
    return json.loads(answer)["data"]["result"]


def test_the_metrics_are_well_formed_and_true(lab):
    job = {"directory": "/srv/vms", "destination": "/backup", "good_since": time.time(), "failures": 1}
    lab.hosts[0].call("backup-report", jobs=[job | {"failed": [['/srv/vms/"a"\n', time.time()]]}])
    text = fetch(metrics_address(lab.hosts[0]), "/metrics")
    run(tool("promtool"), "check", "metrics", input=text)
    volume = lab.json("status")["volume"]
    text = without_volume(text, volume["label"] or volume["id"])
    values = {name: float(value) for name, value in re.findall(r"^(atsfs\S+) (\S+)$", text, re.M)}
    assert values["atsfs_first_writes_total"] == WRITES
    assert values['atsfs_request_bytes_total{operation="write"}'] == WRITES * 4096
    assert values['atsfs_request_duration_seconds_count{operation="sync"}'] == 1
    assert values['atsfs_request_duration_seconds_bucket{operation="write",le="+Inf"}'] == WRITES

    run(tool("promtool"), "check", "rules", MONITORING / "alerts.yml")
    in_rules = set(re.findall(r"atsfs_\w+", (MONITORING / "alerts.yml").read_text()))
    assert in_rules <= {name.partition("{")[0] for name in values}


def test_every_panel_has_data_and_a_fence_raises_alerts(lab, prometheus):
    def alerts():
        return {alert["metric"]["alertname"] for alert in query(prometheus, "ALERTS")}

    wait_until(lambda: len(query(prometheus, "rate(atsfs_fences_total[1m])")) == 2, "two scrapes")
    tenant = lab.hosts[0].mount / "acme"
    tenant.mkdir()
    lab.atsfs("quota", tenant, "1G")
    with opened(tenant / "image") as image:
        os.pwrite(image, b"x" * 4096, 0)
        for name in ("atsfs_quota_bytes", "atsfs_image_requests_total"):
            wait_until(lambda: query(prometheus, f"rate({name}[1m])"), f"two scrapes of {name}")
        for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                expression = re.sub(r"\$(instance|volume)", ".+", target["expr"]).replace("$__rate_interval", "1m")
                assert query(prometheus, expression), expression
    assert not alerts()

    lab.atsfs("evict", lab.hosts[0].mount, "h1")
    wait_until(lambda: alerts() >= {"AtsfsHostWasFenced", "AtsfsTookOverAHost"}, "the alerts")


def test_top_shows_the_busy_image(make_lab):
    lab = make_lab(hosts=1, latency="2ms")
    mount = lab.hosts[0].mount
    (mount / "images").mkdir()
    command = [lab.hosts[0].program, "top", mount, "--count", "1"]
    with opened(mount / "images/busy.raw") as busy, opened(mount / "idle.raw"):
        tops = [subprocess.Popen(command + extra, stdout=subprocess.PIPE, text=True)
                for extra in ([], ["--json"])]
        while any(top.poll() is None for top in tops):
            os.pwrite(busy, b"x" * 8192, 0)
    table, report = (top.communicate()[0] for top in tops)
    assert "images/busy.raw" in table and "idle.raw" not in table
    (image,) = json.loads(report)["images"]
    writes = image["write"]
    assert image["image"] == "images/busy.raw" and image["read"]["per_second"] == 0
    assert writes["bytes_per_second"] == pytest.approx(8192 * writes["per_second"])
    assert 0 < writes["per_second"] <= 505 and writes["mean_latency_seconds"] >= 0.002
