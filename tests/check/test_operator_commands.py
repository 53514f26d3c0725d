"""status, hosts, ls, events, inspect and check, as an operator runs them on real processes."""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from mounted import NOBODY, MiB, run
from processes import program, wait_until

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

LOOKING = ["status", "hosts", "ls", "events", "check"]


def write_image(host, name, mebibytes=3):
    """Returns the descriptor, still open, so that the host holds the image."""
    descriptor = os.open(host.mount / name, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 1 << 30)
    os.pwrite(descriptor, b"x" * mebibytes * MiB, 0)
    os.fsync(descriptor)
    return descriptor


def warnings_of(lab, *arguments):
    return {warning["code"] for warning in lab.json("status", *arguments)["warnings"]}


def destroy(lab, *what):
    """Overwrites the record that `atsfs inspect` finds, as a stray program would."""
    sector = lab.json("inspect", lab.url, *what)["records"][0]["sector"]
    stranger = Initiator(lab.url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    stranger.write(sector, b"\x5a" * 512, fua=True)
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()


def test_a_healthy_volume(make_lab):
    lab = make_lab(hosts=2)
    here, there = lab.hosts
    (here.mount / "vms").mkdir()
    image = write_image(there, "vms/web.raw")

    files = {file["path"]: file for file in lab.json("ls", here.mount)["files"]}
    assert files["/vms"]["type"] == "directory"
    web = files["/vms/web.raw"]
    assert (web["size_bytes"], web["allocated_bytes"], web["holder"]) == (1 << 30, 3 * MiB, "h1")
    assert lab.json("ls", lab.url, "--holder", "h0")["files"] == []
    assert lab.atsfs("ls", here.mount).stdout.split()[-6:] == "1 GiB 3 MiB h1 /vms/web.raw".split()

    wait_until(lambda: lab.json("status")["space"]["used_bytes"] == 3 * MiB, "the next heartbeat")
    status = json.loads(lab.atsfs("status", here.mount, "--json").stdout)
    assert (status["health"], status["space"]["provisioned_bytes"]) == ("ok", 1 << 30)
    assert status["daemon"]["host"] == "h0"
    assert [(host["name"], host["state"]) for host in lab.json("hosts")["hosts"]] == [
        ("h0", "live"), ("h1", "live"),
    ]
    assert lab.json("events")["events"] == []
    assert lab.check()["blocks"]["in_files"] == 3

    # Looking, also from a host that has it mounted, disturbed nobody and left no key.
    for command in LOOKING:
        assert lab.atsfs(command, here.mount).stdout
        assert "Examples:" in lab.atsfs(command, "--help").stdout
    os.pwrite(image, b"y", 9 * MiB)
    os.close(image)
    assert [host.state()["rejoins"] for host in lab.hosts] == [0, 0]


def test_status_counts_a_closed_file_before_the_next_heartbeat(make_lab):
    lab = make_lab(hosts=1)
    for number in range(1, 4):
        os.close(write_image(lab.hosts[0], f"{number}.raw"))
        assert lab.json("status")["space"]["used_bytes"] == number * 3 * MiB


def test_output_that_nobody_takes(make_lab):
    lab = make_lab(hosts=1)
    for number in range(100):  # more than one buffer of output
        (lab.hosts[0].mount / str(number)).touch()

    def list_into(output):
        return subprocess.run([program("atsfs"), "ls", lab.url, "--json"], stdout=output,
                              stderr=subprocess.PIPE, text=True, timeout=120)

    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as unread, open("/dev/full", "w") as full:
        as_with_head, on_a_full_disk = list_into(unread), list_into(full)
    assert (as_with_head.returncode, as_with_head.stderr) == (0, "")
    assert on_a_full_disk.returncode == 1 and "No space left" in on_a_full_disk.stderr


def test_looking_outlasts_a_stall_that_began_before_the_login(make_lab):
    lab = make_lab(hosts=1)
    lab.san.fault("stall", seconds=3)
    lab.check()


def test_inspect_finds_every_kind_of_record(make_lab):
    lab = make_lab(hosts=1, stale_window="3s")
    host = lab.hosts[0]
    image = write_image(host, "a.raw")
    os.pwrite(image, b"x", 300 * MiB)
    os.close(image)
    os.setxattr(host.mount / "a.raw", "user.guest", b"web")

    def intact(*what):
        records = lab.json("inspect", lab.url, *what)["records"]
        assert lab.atsfs("inspect", lab.url, *what).stdout
        return [record for record in records if record["state"] == "intact"]

    assert len(intact("superblock")) == 2
    assert intact("slot", "h0")[0]["fields"]["state"] == "live"
    assert intact("lease", "/a.raw")[0]["fields"]["in_use"]
    assert intact("inode", "a.raw")[0]["fields"]["name"] == "a.raw"
    assert intact("xattrs", "a.raw")[0]["fields"]["xattrs"] == [{"name": "user.guest", "value": "web"}]
    assert len(intact("bucket", "/")[0]["fields"]["entries"]) == 1
    root, copy = intact("root", "a.raw")
    assert intact("sector", copy["sector"])[0]["fields"] == root["fields"]
    block = intact("leaf", "a.raw", 300)[0]["fields"]["entries"]["44"]
    assert intact("block", block)[0]["envelope"]["magic"] == "REGN"
    assert lab.json("inspect", lab.url, "sector", block * 2048)["records"][0]["state"] == "not a record"
    assert "'atsfs ls' lists them" in lab.atsfs("inspect", lab.url, "lease", "b", check=False).stderr
    assert "name one of these" in lab.atsfs("inspect", lab.url, "nonsense", check=False).stderr


def test_inspect_finds_a_journal_page_in_its_second_copy(make_lab):
    lab = make_lab(hosts=1)
    host = lab.hosts[0]
    image = write_image(host, "a.raw")
    lab.san.fault("stall", host=host.name, op="compare_and_write")  # so its tail stays put
    os.ftruncate(image, 2 << 30)
    host.kill()
    with contextlib.suppress(OSError):
        os.close(image)

    before = lab.json("inspect", lab.url, "journal", host.name)["records"]
    destroy(lab, "journal", host.name)
    after = lab.json("inspect", lab.url, "journal", host.name)["records"]
    assert after[0]["sector"] != before[0]["sector"] and after[0]["state"] == "intact"
    assert [page["fields"] for page in after] == [page["fields"] for page in before]


def test_status_follows_a_death_and_a_takeover(make_lab):
    lab = make_lab(hosts=1, stale_window="3s")
    first = lab.hosts[0]
    first.kill()
    wait_until(lambda: "host_silent" in warnings_of(lab), "the heartbeat to look old")
    assert lab.atsfs("status", lab.url, check=False).returncode == 2
    assert "daemon_down" in warnings_of(lab, first.mount)

    lab.add_host()
    wait_until(lambda: warnings_of(lab) == {"host_down"}, "the takeover")
    result = lab.atsfs("status", lab.url, check=False)
    assert result.returncode == 1 and "next: " in result.stdout
    [event] = lab.json("events")["events"]
    assert (event["victim"], event["recoverer"], event["reason"]) == ("h0", "h1", "stale")
    assert "its heartbeat stopped" in lab.atsfs("events", lab.url).stdout

    first.start()
    assert lab.atsfs("status", lab.url).stdout.startswith("health:  ok")


def test_status_warns_of_a_takeover_that_is_overdue(make_lab):
    lab = make_lab(hosts=2, stale_window="3s", cache="volatile")
    victim, survivor = lab.hosts

    def is_overdue():
        return any(f"does not answer a command that {survivor.name} sent" in warning["message"]
                   for warning in lab.json("status")["warnings"])

    assert not is_overdue()
    stall = lab.san.fault("stall", host=survivor.name, op="flush")
    try:
        victim.kill()
        wait_until(is_overdue, "the warning", 60)
    finally:
        lab.san.clear(stall)
    wait_until(lambda: warnings_of(lab) == {"host_down"}, "the takeover", 60)


def test_status_does_not_wait_for_a_stalled_array(make_lab):
    lab = make_lab(hosts=0)
    stall = lab.san.fault("stall")
    result = lab.atsfs("status", lab.url, "--timeout", "1s", "--json", check=False)
    lab.san.clear(stall)
    assert result.returncode == 2
    assert json.loads(result.stdout)["warnings"][0]["code"] == "unreachable"


def test_status_waits_for_an_array_that_answers_slowly(make_lab):
    lab = make_lab(hosts=0)
    lab.san.fault("slow", op="read", delay="500ms")
    began = time.monotonic()
    result = lab.atsfs("status", lab.url, "--timeout", "6s", "--json", check=False)
    assert json.loads(result.stdout)["warnings"] == []
    assert time.monotonic() - began > 6


def test_status_on_a_host_that_is_cut_off_sends_nobody_to_mount_it(make_lab):
    lab = make_lab(hosts=1)
    fault = lab.san.fault("cut-off")
    result = lab.atsfs("status", lab.hosts[0].mount, "--json", check=False)
    lab.san.clear(fault)
    assert result.returncode == 2
    assert "check this host's paths" in json.loads(result.stdout)["warnings"][0]["next_step"]


def test_a_mount_gives_up_on_a_missing_device_with_advice(tmp_path):
    result = run(program("atsfs"), "mount", "/dev/mapper/no-such-map", tmp_path, "--wait-for-lun", "1s",
                 check=False)
    assert result.returncode == 1 and result.stderr.count("`multipath -ll`") == 2


@pytest.mark.parametrize("fencing", ["reservations", "timed"])
def test_repair_shows_its_plan_and_then_repairs(make_lab, fencing):
    timed = {"format_options": ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"],
             "san_options": {"reservations": "none"}}
    lab = make_lab(hosts=1, stale_window="5s", **(timed if fencing == "timed" else {}))
    host = lab.hosts[0]
    os.close(write_image(host, "a.raw"))
    assert warnings_of(lab) == ({"timed_fencing"} if fencing == "timed" else set())
    destroy(lab, "inode", "a.raw")
    refused = lab.atsfs("check", lab.url, "--repair", "--yes", check=False)
    assert refused.returncode == 1 and "h0 is using the volume" in refused.stderr

    host.stop()
    destroy(lab, "superblock")
    assert "damage" in warnings_of(lab)
    shown = lab.atsfs("check", lab.url, "--repair", check=False)
    assert shown.returncode == 1 and "/lost+found/" in shown.stdout
    assert [problem["kind"] for problem in lab.json("check")["problems"]] == ["damaged_record"] * 2

    assert lab.atsfs("check", lab.url, "--repair", "--yes").stdout.endswith("is consistent.\n")
    host.start()
    [found] = (host.mount / "lost+found").iterdir()
    with open(found, "rb") as file:
        assert file.read(3 * MiB + 1) == b"x" * 3 * MiB + b"\0"


@pytest.mark.parametrize("owner, mode, shelter", [
    (0, 0o700, "lost+found"), (NOBODY, 0o700, "lost+found+"), (0, 0o777, "lost+found+")])
def test_a_repair_sets_nothing_aside_where_a_user_could_reach_it(make_lab, owner, mode, shelter):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    os.close(write_image(host, "a.raw"))
    (host.mount / "lost+found").mkdir()
    os.chown(host.mount / "lost+found", owner, owner)
    os.chmod(host.mount / "lost+found", mode)
    host.stop()
    destroy(lab, "inode", "a.raw")
    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    assert [found.parent.name for found in host.mount.glob("*/*-unnamed")] == [shelter]


@pytest.mark.compute
def test_check_of_a_full_fragmented_200_tib_volume(make_lab):
    lab = make_lab(hosts=0, size="200T", san_options={"audit": "off"})
    subprocess.run([program("atsfs-age"), lab.url, "--fill", "100", "--images", "6000"], check=True)
    check = subprocess.Popen([program("atsfs"), "check", lab.url, "--json"], stdout=subprocess.PIPE)
    report = json.load(check.stdout)
    _, status, usage = os.wait4(check.pid, 0)
    assert status == 0 and (report["files"], report["blocks"]["free"]) == (6000, 0)
    assert report["blocks"]["in_files"] > 209_000_000
    assert usage.ru_maxrss * 1024 < 400 * MiB


def test_a_repair_names_the_live_host_that_has_removed_its_key(make_lab):
    """Its check is held up until then."""
    lab = make_lab(hosts=1, size="16G", grace="8s")
    regions = lab.json("inspect", lab.url, "region", 0)["records"][0]["sector"]
    stall = lab.san.fault("stall", host="observer", op="read", sectors=f"{regions}+1")
    refused = lab.atsfs("check", lab.url, "--repair", "--yes", check=False)
    lab.san.clear(stall)
    assert refused.returncode == 1 and "h0 is using the volume" in refused.stderr
