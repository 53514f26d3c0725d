"""`atsfs burn-in` passes a sound array, and catches one that breaks a promise."""

import json
import os
import random
import re
import signal
import subprocess
import time

import pytest

from kernel_host import MAP, KernelHost
from lab import Host
from lio import Lio
from processes import program, wait_until
from san import San

BEGUN = "Pull cables"


class BurnIn:
    """One process for each host, which have the names kvm1, kvm2 and so on."""

    def __init__(self, cast, directory, url, hosts=2, length="1s", started=None, options=("--json",),
                 one_by_one=False):
        self.logs = [directory / f"kvm{number + 1}.log" for number in range(started or hosts)]
        self.processes = []
        for log in self.logs:
            own = [word.format(host=log.stem) for word in options]
            with log.open("w") as errors, log.with_suffix(".out").open("w") as output:
                process = subprocess.Popen([program("atsfs"), "burn-in", url, "--hosts", str(hosts), "--host", log.stem,
                                            "--for", length, *own], stdout=output, stderr=errors)
            cast.callback(lambda log=log: print("----", log.stem, log.read_text(), log.with_suffix(".out").read_text()))
            cast.callback(process.wait)
            cast.callback(process.kill)
            self.processes.append(process)
            if one_by_one and len(self.processes) == 1:
                wait_until(lambda log=log: "waiting for" in log.read_text(), "its post", 120)

    def wait_for(self, text, hosts=None):
        logs = [self.logs[host] for host in hosts or range(len(self.logs))]
        wait_until(lambda: all(re.search(text, log.read_text()) for log in logs), repr(text), 300)

    def end_after_this_round(self):
        self.processes[0].send_signal(signal.SIGINT)

    def output(self, host=0):
        code = self.processes[host].wait(600)
        return code, self.logs[host].with_suffix(".out").read_text()

    def report(self, verdict, host=0):
        code, text = self.output(host)
        report = json.loads(text)
        assert (report["verdict"], code) == (verdict, {"passed": 0, "failed": 1, "not shown": 3}[verdict])
        return report

    def passes(self):
        reports = [self.report("passed", host) for host in range(len(self.logs))]
        assert all(report["promises"] == reports[0]["promises"] for report in reports)
        assert all(check["times"] > 0 for promise in reports[0]["promises"] for check in promise["checks"].values())
        return reports[0]

    def failed_checks(self):
        """No host says that it has passed. One whose results cannot be pooled has only its own."""
        reports = [json.loads(self.output(host)[1]) for host in range(len(self.logs))]
        assert {1} <= {process.returncode for process in self.processes} <= {1, 3}
        assert all(len(verdicts(report)) == 5 and "passed" not in verdicts(report).values() for report in reports)
        return {failure["check"] for report in reports for failure in report["failures"]}


def verdicts(report):
    return {promise["name"]: promise["verdict"] for promise in report["promises"]}


def format_volume(url, *options, window="4s"):
    subprocess.run([program("atsfs"), "format", url, "--skip-qualify", "--new-lun", "--grace", window,
                    "--stale-window", window, *options], check=True, timeout=300, stdout=subprocess.DEVNULL)


@pytest.fixture
def make_san(cast, tmp_path):
    def make(*formatting, window="4s", size="1G", **options):
        san = cast.enter_context(San(tmp_path / "san", size=size, audit="off", **{"cache": "protected", **options}))
        format_volume(san.url, *formatting, window=window)
        return san
    return make


def test_a_sound_array_passes_and_the_report_names_nothing(cast, tmp_path, make_san):
    san = make_san(portals=2)
    run = BurnIn(cast, tmp_path, ",".join(san.urls), hosts=3,
                 options=["--json", "--report", f"{tmp_path}/{{host}}.json"])
    report = run.passes()
    assert report["promises"][2]["checks"]["fenced_write"]["times"] >= 3 * 16
    assert report["rounds"] >= 3 and report["longest_reclaim_seconds"] > 0
    assert json.loads((tmp_path / "kvm1.json").read_text()) == report
    assert not re.search(r"kvm|iqn|127\.0|/tmp", json.dumps(report))
    subprocess.run([program("atsfs"), "check", san.url], check=True, stdout=subprocess.DEVNULL)


def test_it_passes_through_a_pulled_cable_and_a_stall_and_times_them(cast, tmp_path, make_san):
    san = make_san(portals=2, window="8s")
    run = BurnIn(cast, tmp_path, ",".join(san.urls), length="1h")
    run.wait_for("round ([2-9]|\\d\\d)")
    cable = san.fault("cut-off", portal=2)
    run.wait_for("path 2 is down", hosts=[0])
    san.fault("stall", seconds=2)
    run.wait_for("requests waited", hosts=[0])
    san.clear(cable)
    run.wait_for("path 2 is back", hosts=[0])
    run.end_after_this_round()
    longest = {}
    for outage in run.passes()["outages"]:
        longest[outage["path"]] = max(outage["seconds"], longest.get(outage["path"], 0))
    assert longest[None] >= 1.5 and longest[2] >= 1.5


@pytest.mark.campaign
def test_it_passes_through_a_failover_and_a_power_cut(cast, tmp_path, make_san):
    san = make_san(portals=2, window="8s", cache="volatile", alua="announced")
    standby = san.fault("standby", portal=2)
    run = BurnIn(cast, tmp_path, ",".join(san.urls), length="1h")
    run.wait_for("round [2-9]")
    san.fault("standby", portal=1)
    san.clear(standby)
    run.wait_for("path 1 is standby")
    san.fault("power-cut", seconds=2)
    run.wait_for("requests waited", hosts=[0])
    run.end_after_this_round()
    assert any(outage["path"] == 1 and not outage["has_ended"] for outage in run.passes()["outages"])


@pytest.mark.campaign
@pytest.mark.parametrize("seed", range(int(os.environ.get("ATSFS_BURN_IN_SEEDS", "2"))))
def test_no_mishap_of_a_sound_array_makes_it_fail(cast, tmp_path, make_san, seed):
    """Some outlast the stale window, so hosts are fenced at any step."""
    dice = random.Random(seed)
    san = make_san(portals=2, cache="volatile", no_fua=seed % 2 == 1)
    run = BurnIn(cast, tmp_path, ",".join(san.urls), hosts=3, length="1h")
    run.wait_for(BEGUN)
    for _ in range(40):
        host, seconds = dice.choice([None, "burn-in-kvm1", "burn-in-kvm2", "burn-in-kvm3"]), dice.choice([0.3, 1, 2, 7])
        kind, options = dice.choice([
            ("stall", {"where": dice.choice(["fabric", "inside", "reply"]), "seconds": seconds}),
            ("cut-off", {"portal": dice.choice([None, 1, 2]), "seconds": seconds}), ("busy", {"seconds": seconds}),
            ("lose-reply", {"count": 3}), ("tear", {"count": 3, "garbage": True}), ("drop", {}),
            ("medium-error", {"count": 20, "op": "read"}), ("power-cut", {"seconds": 0.5})])
        print(kind, host, options)
        san.fault(kind, None if kind == "power-cut" else host, **options)
        time.sleep(dice.uniform(0, 3))
    run.processes[0].send_signal(signal.SIGINT)
    reports = [json.loads(run.output(host)[1]) for host in range(3)]
    assert [(report["failures"], "standstill" in str(report["remarks"])) for report in reports] == [([], False)] * 3


def test_it_catches_an_array_that_drops_a_synced_write(cast, tmp_path, make_san):
    san = make_san()
    run = BurnIn(cast, tmp_path, san.url, length="1h")
    run.wait_for(BEGUN)
    san.fault("forget-write", count=40)
    assert run.failed_checks() & {"read_back", "handoff"}


def test_it_catches_one_that_ignores_fua_once_its_power_is_cut(cast, tmp_path, make_san):
    san = make_san(cache="volatile")
    run = BurnIn(cast, tmp_path, san.url, length="1h")
    run.wait_for(BEGUN)
    san.fault("ignore-fua")
    before = san.counters()["burn-in-kvm1"]["write"]["commands"]
    wait_until(lambda: san.counters()["burn-in-kvm1"]["write"]["commands"] > before + 100, "writes", 120)
    san.fault("power-cut", lose="everything")
    assert run.failed_checks() & {"read_back", "handoff", "after_a_takeover"}


@pytest.mark.parametrize("portal", [1, 2])
def test_it_catches_a_port_that_lets_a_fenced_write_in(cast, tmp_path, make_san, portal):
    san = make_san(portals=2)
    san.fault("ignore-keys", portal=portal)
    assert "fenced_write" in BurnIn(cast, tmp_path, ",".join(san.urls)).failed_checks()


def test_it_catches_a_compare_that_is_ignored(cast, tmp_path, make_san):
    san = make_san()
    run = BurnIn(cast, tmp_path, san.url, length="1h")
    run.wait_for(BEGUN)
    san.fault("ignore-compare")
    assert run.failed_checks() & {"compare_and_write", "second_writer"}


def test_it_catches_compare_and_writes_that_are_not_atomic(cast, tmp_path, make_san):
    san = make_san(refusal_ends_atomicity=True, latency="100us-400us")
    san.fault("notice", op="compare_and_write", count=1)
    # Hosts that joined together could win one slot, and so never come to the race.
    assert "compare_and_write" in BurnIn(cast, tmp_path, san.url, one_by_one=True).failed_checks()


def test_what_was_not_exercised_does_not_pass(cast, tmp_path, make_san):
    report = BurnIn(cast, tmp_path, make_san(size="1T").url).report("not shown")
    assert verdicts(report) == {"P1": "passed", "P2": "passed", "P3": "passed", "P4": "passed", "P5": "not shown"}
    assert any("too large" in remark for remark in report["remarks"])


@pytest.mark.campaign
def test_nor_does_fencing_by_time(cast, tmp_path, make_san):
    san = make_san("--fencing", "timed", "--max-io-delay", "1s")
    report = BurnIn(cast, tmp_path, san.url).report("not shown")
    assert verdicts(report) == {"P1": "passed", "P2": "passed", "P3": "not shown", "P4": "passed", "P5": "passed"}


@pytest.mark.campaign
def test_a_run_that_loses_a_host_shows_nothing_and_the_next_begins_anew(cast, tmp_path, make_san):
    san = make_san()
    run = BurnIn(cast, tmp_path, san.url, options=["--json", "--patience", "10s"])
    run.wait_for(BEGUN)
    run.processes[1].kill()
    report = run.report("not shown")
    assert set(verdicts(report).values()) == {"not shown"} and "only 1 of the 2 hosts" in str(report["remarks"])
    code, text = BurnIn(cast, tmp_path, san.url, options=[]).output()
    assert code == 0 and "P3  A fenced host writes nothing: passed" in text and text.endswith("Verdict: passed.\n")


def test_a_run_that_ends_before_each_host_was_evicted_shows_nothing(cast, tmp_path, make_san):
    san = make_san(portals=2, alua="announced")
    san.fault("non-optimised", portal=2)
    run = BurnIn(cast, tmp_path, ",".join(san.urls), length="1h")
    run.wait_for(BEGUN)
    run.end_after_this_round()
    report = run.report("not shown")
    assert set(verdicts(report).values()) == {"not shown"} and "before each host" in str(report["remarks"])
    assert report["unused_paths"] == 2 and "never in use" in str(report["remarks"])


def test_it_ends_before_it_fills_a_volume_that_another_host_has_mounted(cast, tmp_path, make_san):
    san = make_san()
    run = BurnIn(cast, tmp_path, san.url, length="1h")
    run.wait_for(BEGUN)
    host = Host("other", san.url, tmp_path / "other", [])
    cast.callback(host.remove)
    host.start()
    assert "another host has mounted" in str([run.report("not shown", each)["remarks"] for each in (0, 1)])


def test_a_host_that_is_alone_waits_and_says_so(cast, tmp_path, make_san):
    run = BurnIn(cast, tmp_path, make_san().url, started=1)
    run.wait_for("waiting for 2 hosts")
    run.end_after_this_round()
    assert set(verdicts(run.report("not shown")).values()) == {"not shown"}


def test_it_does_not_wait_for_ever(cast, tmp_path, make_san):
    run = BurnIn(cast, tmp_path, make_san().url, started=1, options=["--json", "--patience", "1s"])
    assert "standstill while meeting" in str(run.report("not shown")["remarks"])


def test_a_volume_with_another_host_or_file_is_only_read(cast, tmp_path, make_san):
    def refusal():
        run = BurnIn(cast, tmp_path, san.url, started=1)
        assert run.output() == (1, "")
        counts = san.counters()
        assert "burn-in-kvm1" not in counts
        assert not any(counts["observer"][op]["commands"] for op in ("write", "compare_and_write", "write_same"))
        return run.logs[0].read_text()

    san = make_san()
    san.restart()
    host = Host("other", san.url, tmp_path / "other", [])
    cast.callback(host.remove)
    host.start()
    assert "has this volume mounted" in refusal()
    (host.mount / "burn-in").mkdir()
    (host.mount / "burn-in/run-notes.raw").write_text("data")
    host.stop()
    assert 'has the file "/burn-in/run-notes.raw"' in refusal()


@pytest.mark.parametrize("array", ["lio", pytest.param("limited", marks=pytest.mark.campaign)])
def test_it_passes_on_other_arrays_with_given_names(cast, tmp_path, make_san, array):
    if array == "lio":
        url = cast.enter_context(Lio(tmp_path / "lio", size=512 << 20)).url
        format_volume(url, window="15s")
    else:
        url = make_san(preset="limited", reservations="name").url
    BurnIn(cast, tmp_path, url, options=["--json", "--initiator-name", "iqn.2027-01.com.example:{host}"]).passes()


@pytest.mark.parametrize("lies, verdict", [(False, "passed"), (True, "failed")], ids=["sound", "lying"])
def test_a_host_on_kernel_paths_takes_part(cast, tmp_path, make_san, lies, verdict):
    san = make_san(portals=2, window="15s", size="512M")
    if lies:
        san.fault("ignore-keys", host="linux")
    host = KernelHost(tmp_path)
    cast.enter_context(host.guest).wait_until_ready()
    for url in san.urls:
        host.log_in(url)
    host.make_map()
    run = BurnIn(cast, tmp_path, san.url, started=1)
    _, said = host.attempt(f"atsfs burn-in {MAP} --hosts 2 --host linux --for 1s 2>&1", timeout=600)
    assert f"Verdict: {verdict}." in said, said
    assert {failure["check"] for failure in run.report(verdict)["failures"]} == ({"fenced_write"} if lies else set())
