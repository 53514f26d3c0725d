"""What one host can tell of the others: `top --all`, `status`, `info`, `du` and the metrics of images."""

import contextlib
import os
import re
import subprocess
import sys

import pytest
from front_end import WRITE, FrontEnd
from test_monitoring import fetch, metrics_address, tool, without_volume

from mounted import GiB, KiB, MiB, opened, run
from processes import ROOT, program, wait_until

sys.path.append(str(ROOT / "tests/check"))
from test_restored_superblock import stranger_on  # noqa: E402

LONG = 120  # seconds for which anything is awaited
QUICK_BEATS = {"grace": "4s", "stale_window": "600s"}
PAGES = range(1664, 1924)


def warnings_of(lab, target=None):
    return {warning["code"]: warning["message"] for warning in lab.json("status", target)["warnings"]}


def wait_for_warning(lab, code, target=None):
    return wait_until(lambda: warnings_of(lab, target).get(code), code, LONG)


def wait_until_gone(lab, code):
    wait_until(lambda: code not in warnings_of(lab), f"the end of {code}", LONG)


def metrics_of(host):
    return fetch(metrics_address(host), "/metrics")


def top(lab, target=None):
    return lab.json("top", target, "--all", "--count", 1)


def wait_for_traffic(lab, descriptor, target=None):
    def write_and_look():
        os.pwrite(descriptor, b"x" * 8 * KiB, 0)
        return (report := top(lab, target))["images"] and report

    return wait_until(write_and_look, "a page with traffic", LONG)


def test_top_shows_another_hosts_busy_image_and_an_idle_host_publishes_nothing(make_lab):
    lab = make_lab(latency="2ms", **QUICK_BEATS)
    idle, busy = lab.hosts
    (busy.mount / "acme").mkdir()
    with opened(busy.mount / "acme/web.raw") as image, opened(busy.mount / "quiet.raw"):
        report = wait_for_traffic(lab, image, idle.mount)
        (row,) = report["images"]
        assert (row["image"], row["host"]) == ("/acme/web.raw", busy.name)
        assert row["write"]["per_second"] > 0 and row["write"]["mean_latency_seconds"] >= 0.002
        assert [host["host"] for host in report["hosts"]] == [busy.name, idle.name]

        def shows_in_the_table():
            os.pwrite(image, b"x" * 8 * KiB, 0)
            return f"/acme/web.raw on {busy.name}" in lab.atsfs("top", lab.url, "--all", "--count", 1).stdout

        wait_until(shows_in_the_table, "the table", LONG)
        wait_until(lambda: not top(lab)["images"], "a page with no traffic", LONG)
    assert lab.json("inspect", lab.url, "page", idle.name)["records"][0]["state"] == "blank"


def test_a_ruined_page_harms_nothing_and_is_written_again(make_lab):
    lab = make_lab(hosts=1, size="4G", **QUICK_BEATS)
    with stranger_on(lab.url) as stranger:
        stranger.write(PAGES[0] - 8, b"\x5a" * 8 * KiB, fua=True)
    assert lab.json("inspect", lab.url, "page", "h0")["records"][0]["state"] == "damaged"
    assert top(lab)["images"] == [] and "damage" not in warnings_of(lab)
    with opened(lab.hosts[0].mount / "image") as image:
        wait_for_traffic(lab, image)
    lab.stop_hosts()
    lab.check()


def test_status_warns_of_another_hosts_path(make_lab):
    lab = make_lab(size="4G", san_options={"portals": 2}, **QUICK_BEATS)
    cut = lab.san.fault("cut-off", host="h1", portal=2)
    assert wait_for_warning(lab, "path_down", lab.hosts[0].mount).endswith("1 on h1")
    lab.san.clear(cut)
    wait_until_gone(lab, "path_down")


def test_status_warns_of_another_hosts_stopped_guest(cast):
    lab = cast.lab(size="4G", **QUICK_BEATS)
    peer, host = lab.hosts
    image, socket = host.mount / "disk", host.directory / "socket"
    run("truncate", "-s", "1G", image)
    lab.atsfs("export", image, "--socket", socket)
    guest = FrontEnd(str(socket))
    assert guest.writes(b"x")
    lab.atsfs("evict", peer.mount, host.name)
    assert wait_for_warning(lab, "guests_stopped", peer.mount).endswith("1 on h1")
    assert lab.atsfs("status", lab.url, check=False).returncode == 2


def test_a_guest_that_waits_for_space_shows_everywhere(make_lab):
    lab = make_lab(size="2G", mount_options=["--metrics", "127.0.0.1:0"], **QUICK_BEATS)
    peer, host = lab.hosts
    image, socket = host.mount / "vm.raw", host.directory / "socket"
    run("truncate", "-s", "1G", image)
    lab.atsfs("export", image, "--socket", socket)
    guest = FrontEnd(str(socket))
    assert guest.writes(b"x")
    with opened(host.mount / "hog") as hog, pytest.raises(OSError, match="No space"):
        for offset in range(0, 2 * GiB, MiB):
            os.posix_fallocate(hog, offset, MiB)
    # The refusal may have left a block or two.
    next(block for block in range(1, 200) if not guest.succeeds(WRITE, length=4096, offset=block * MiB, seconds=20))

    assert re.search(r"/vm.raw for \d+ s on h1", wait_for_warning(lab, "guests_wait", peer.mount))
    assert top(lab)["images"][0]["waited_seconds"] >= 5
    assert "vm.raw  (a request has waited" in lab.atsfs("top", host.mount, "--count", 1).stdout
    assert "has waited" in lab.atsfs("exports", host.mount).stdout
    assert "\natsfs_waiting_images 1\n" in without_volume(metrics_of(host))
    (host.mount / "hog").unlink()
    wait_until_gone(lab, "guests_wait")


def test_damage_that_one_host_has_met_shows_on_all(make_lab):
    lab = make_lab(size="4G", mount_options=["--metrics", "127.0.0.1:0"], **QUICK_BEATS)
    host, peer = lab.hosts
    with opened(host.mount / "image") as image:
        os.pwrite(image, b"data", 300 * MiB)
    host.stop()
    with stranger_on(lab.url) as stranger:
        for record in lab.json("inspect", lab.url, "leaf", "/image", 300)["records"]:
            stranger.write(record["sector"], bytes(4096), fua=True)
    assert "damage" not in warnings_of(lab)
    assert lab.json("info", peer.mount / "image")["damaged"]

    with opened(host.start().mount / "image", os.O_RDONLY) as image, pytest.raises(OSError):
        os.pread(image, 4, 300 * MiB)
    wait_for_warning(lab, "damage", peer.mount)
    assert lab.json("ls")["files"][0]["damaged"]


def test_metrics_name_a_bounded_number_of_images(make_lab):
    lab = make_lab(hosts=1, size="4G", mount_options=["--metrics", "127.0.0.1:0"])
    (host,) = lab.hosts
    names = [b'odd "\xff\n', *(b"%d" % number for number in range(210))]

    def with_all_names():
        text = metrics_of(host)
        return len(re.findall(r'^atsfs_image_requests_total\{.*"sync"', text, re.M)) == 200 and text

    with contextlib.ExitStack() as files:
        images = [files.enter_context(opened(os.path.join(bytes(host.mount), name))) for name in names]
        for image in *images, images[0]:
            os.fsync(image)
        text = wait_until(with_all_names, "the names", LONG)
    run(tool("promtool"), "check", "metrics", input=text)
    assert re.search(r'^atsfs_image_requests_total\{image="/odd \\"\ufffd\\n".*"sync"\} 2$', without_volume(text), re.M)


def test_info_du_and_ls_tell_of_images_and_their_snapshots(make_lab):
    lab = make_lab(size="16G")
    host, peer = lab.hosts
    customer = host.mount / "acme"
    (customer / "web").mkdir(parents=True)
    (host.mount / "acme2").write_bytes(b"x")
    run("qemu-img", "create", "-f", "qcow2", customer / "db.qcow2", "40G")
    lab.atsfs("quota", customer, "2G")
    lab.atsfs("limit", customer, "--iops", 500)
    with opened(customer / "web/disk.raw") as image:
        os.ftruncate(image, GiB)
        os.pwrite(image, b"old", 0)
        lab.atsfs("snapshot", "create", f"{customer}/web/disk.raw@monday")
        os.pwrite(image, b"new", 0)
        os.fsync(image)
        os.setxattr(image, "trusted.atsfs.domain", b"web")
        info = lab.json("info", peer.mount / "acme/web/disk.raw")
        assert [info[key] for key in ("path", "disk_bytes", "allocated_bytes", "holder", "domain", "protected")] == [
            "/acme/web/disk.raw", GiB, 2 * MiB, host.name, "web", False]
        assert ([row["name"] for row in info["snapshots"]], info["limit"]["iops"]) == (["monday"], 500)
        assert "monday" in lab.atsfs("info", customer / "web/disk.raw").stdout
        assert "disk.raw  (1 snapshot)" in lab.atsfs("ls", customer).stdout

    def usage(*arguments):
        return {row.pop("path"): list(row.values()) for row in lab.json("du", *arguments)["directories"]}

    lab.wait_for_release("acme/web/disk.raw")
    maps = lab.json("quota", customer)["used_bytes"] - 3 * MiB
    assert usage(peer.mount) == {"/": [41 * GiB + 1, 4 * MiB, None, 3, 1, 0, maps],
                                 "/acme": [41 * GiB, 3 * MiB, 2 * GiB, 2, 1, 0, maps]}
    assert list(usage(customer)) == ["/acme", "/acme/web"] and list(usage(customer, "-d", 0)) == ["/acme"]
    assert "no image" in lab.atsfs("info", customer, check=False).stderr

    lab.atsfs("host", "drain", host.mount, peer.name)
    assert [each["drained"] for each in lab.json("hosts")["hosts"]] == [False, True]


def test_status_goes_by_the_count_of_many_files(make_lab):
    def age(lab):
        subprocess.run([program("atsfs-age"), lab.url, "--fill", "50", "--images", "4000"], check=True)

    def bytes_read():
        return 512 * sum(each["read"]["sectors"] for name, each in lab.san.counters().items() if name != "h0")

    lab = make_lab(hosts=0, size="2T", format_options=["--max-files", "8192"], before_mount=age,
                   mount_options=["--zero-ahead=0"], san_options={"audit": "off"}, **QUICK_BEATS)
    exact = lab.json("status")
    assert (exact["files"], exact["counted_at"]) == (4000, None)
    lab.add_host()
    wait_until(lambda: lab.json("inspect", lab.url, "sector", 1656)["records"][0]["state"] == "intact",
               "the count", 3 * LONG)
    before = bytes_read()
    counted = lab.json("status")
    assert 0 < bytes_read() - before < 16 * MiB
    assert counted["counted_at"] and counted["files"] == 4000
    assert counted["space"]["provisioned_bytes"] == exact["space"]["provisioned_bytes"]
