"""`status`, `top`, `du`, `quota` and `snapshot list` say what guests and tenants really get."""

import os
import re
import subprocess

import pytest
from backups import atsfs, listed, receive, send, take, write_at
from bare_qemu import blockdev
from lab_host import RESTART
from mounted import KiB, MiB, run
from operations.test_limit import front_ends, make_image, seconds_for
from operations.test_tenants import quota, sparse
from processes import program, wait_until
from test_fleet_view import LONG, QUICK_BEATS, metrics_of, top, wait_for_warning, wait_until_gone
from test_monitoring import without_volume

METRICS = ["--metrics", "127.0.0.1:0"]


@pytest.mark.parametrize("name, logged", [(b"web.raw", "web.raw"), (b"a\n\xff.raw", "a?\ufffd.raw")],
                         ids=["plain", "odd"])
def test_the_log_names_the_image_of_a_snapshot(cast, name, logged):
    lab = cast.lab(hosts=1)
    host = lab.hosts[0]
    image = host.mount / os.fsdecode(name)
    image.write_bytes(b"data")
    number = lab.json("info", image)["number"]
    for verb in ("create", "delete"):
        subprocess.run([program("atsfs"), "snapshot", verb, f"{image}@tue"], check=True, stdout=subprocess.DEVNULL)
    for verb in ("took", "deleted"):
        assert f"{verb} snapshot 'tue' of {host.mount}/{logged} (file {number})" in host.log_text()


@pytest.mark.parametrize("cause", ["quota", "medium error"])
def test_status_warns_until_a_guest_that_an_error_has_paused_goes_on(cast, cause):
    lab = cast.lab(mount_options=METRICS, **QUICK_BEATS)
    host, peer = lab.hosts
    image = sparse(host.mount / "acme/web.raw")
    write_at(image, 0, 2 * MiB)
    lab.wait_for_release("acme/web.raw")
    guest = cast.qemu(blockdev(image))
    assert guest.writes("A", 0)
    guest.qmp("stop")  # or its firmware could read the disk later, which shows that it runs
    if cause == "quota":
        quota(lab, image.parent, "1M")
        offset = next(block * MiB for block in range(2, 200) if not guest.writes("B", block * MiB))
    else:
        leaf = lab.json("inspect", lab.url, "leaf", "/acme/web.raw", 0)["records"][0]
        offset, block = 0, leaf["fields"]["entries"]["0"]
        lab.san.fault("medium-error", op="write", sectors=f"{block * 2048}+8")
        assert not guest.writes("B", offset)
    assert re.search(r"/acme/web.raw for \d+ s on h0", wait_for_warning(lab, "guests_wait", peer.mount))
    assert "\natsfs_waiting_images 1\n" in without_volume(metrics_of(host))
    quota(lab, image.parent, "off")
    lab.san.clear()
    assert guest.writes("B", offset)
    wait_until_gone(lab, "guests_wait")


def test_status_remembers_a_paused_guest_through_restarts_until_it_goes_on(cast):
    def waits():
        return any(row["waited_seconds"] for row in top(lab)["images"])

    lab = cast.lab(hosts=1, **QUICK_BEATS)
    host, = lab.hosts
    image = sparse(host.mount / "acme/web.raw")
    lab.wait_for_release("acme/web.raw")
    guest = cast.qemu(blockdev(image))
    assert guest.writes("A", 0)
    guest.qmp("stop")
    quota(lab, image.parent, "1M")
    offset = next(block * MiB for block in range(2, 200) if not guest.writes("B", block * MiB))
    for _ in range(2):
        host.kill_daemon(RESTART).start()
        wait_until(waits, "the paused guest to count", LONG)
    assert "/acme/web.raw for " in wait_for_warning(lab, "guests_wait", host.mount)
    quota(lab, image.parent, "off")
    assert guest.writes("B", offset)
    host.kill_daemon(RESTART).start()
    assert not waits()


@front_ends
def test_top_and_the_metrics_show_the_wait_for_a_limit(make_lab, front_end):
    lab = make_lab(hosts=1, mount_options=METRICS, **QUICK_BEATS)
    host = lab.hosts[0]
    image = make_image(host)
    lab.atsfs("limit", image, "--bandwidth", "1M")

    def seconds(name):
        lines = rf'^atsfs_image_{name}_total{{image="/disk".* (\S+)$'
        return sum(map(float, re.findall(lines, metrics_of(host), re.M)))

    with front_end(lab, image) as disk:
        def works_until(condition):
            return wait_until(lambda: seconds_for(disk, 4, 64 * KiB) and condition(), "the limit to show", LONG)

        works_until(lambda: seconds("at_limit_seconds") > 0)
        if front_end.__name__ == "Mounted":
            works_until(lambda: seconds("seconds") > seconds("at_limit_seconds"))
        (row,) = works_until(lambda: top(lab)["images"])
        assert row["limit"]["bytes_per_second"] == MiB
        lab.atsfs("limit", image, "--bandwidth", "4K")
        with subprocess.Popen(["qemu-io", "-r", "-U", "-f", "raw", "-c", "read 0 1M", image]):
            wait_until(lambda: "held at its limit" in lab.atsfs("top", host.mount, "--count", 1, "--interval", "100ms")
                       .stdout, "top to show it", LONG)
            lab.atsfs("limit", image, "--bandwidth", "0")


def restore(old, new):
    """As a clone of its own snapshot, with the old image deleted."""
    new.parent.mkdir(parents=True, exist_ok=True)
    atsfs("clone", take(old, "night"), new)
    atsfs("snapshot", "delete", "--all", old)
    old.unlink()


def test_a_tenant_pays_once_for_a_deleted_origin_unless_it_was_anothers(make_lab):
    lab = make_lab(hosts=1)
    mount = lab.hosts[0].mount

    def image(name):
        write_at(sparse(mount / name), 0, 40 * MiB)
        return mount / name

    def origins_billed_to(name):
        directory = mount / name
        (row,) = lab.json("du", directory, "--depth", 0)["directories"]
        (from_above,) = (each for each in lab.json("du", mount)["directories"] if each["path"] == f"/{name}")
        assert row["used_bytes"] // (40 * MiB) == from_above["used_bytes"] // (40 * MiB)
        return row["used_bytes"] // (40 * MiB), quota(lab, directory)["used_bytes"] // (40 * MiB)

    old = image("acme/old")
    atsfs("clone", take(old, "twice"), mount / "acme/other")
    restore(old, mount / "acme/first")
    restore(mount / "acme/first", mount / "acme/web/second")
    assert origins_billed_to("acme") == (1, 1)
    (mount / "acme/other").unlink()
    assert origins_billed_to("acme") == (1, 1)

    restore(image("templates/debian"), mount / "beta/web")
    assert origins_billed_to("beta") == (0, 0)
    restore(image("gamma/100/disk"), mount / "gamma/101/disk")
    (mount / "gamma/100").rmdir()
    assert origins_billed_to("gamma") == (1, 1)


def test_a_replica_says_when_each_snapshot_was_taken(here):
    image, replica = sparse(here / "web", 4 * MiB), here / "replica"
    receive(replica, send(take(image, "first")))
    write_at(image, 0, MiB)
    receive(replica, send(take(image, "same-size"), "first"))
    os.truncate(image, 8 * MiB)
    receive(replica, send(take(image, "larger"), "same-size"))
    assert [row["time"] for row in listed(replica)] == [row["time"] for row in listed(image)]


@pytest.mark.parametrize("is_on_a_volume", [True, False])
def test_a_full_stream_replaces_no_file_unless_it_is_forced(here, tmp_path, is_on_a_volume):
    image, other = here / "acme", (here if is_on_a_volume else tmp_path) / "beta"
    image.write_bytes(b"acme" * KiB)
    other.write_bytes(b"beta" * KiB)
    pipe = f"{program('atsfs')} send {take(image, 'night')} | {program('atsfs')} receive {other}"
    refusal = run("sh", "-c", pipe, check=False)
    assert refusal.returncode == 1 and "--force" in refusal.stderr and other.read_bytes() == b"beta" * KiB
    run("sh", "-c", pipe + " --force")
    assert other.read_bytes() == b"acme" * KiB
