"""A disk from a volume that a recovery cannot search is noted beside the VM's XML before it is written."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cast import create, fill
from lab_host import RESTART
from libvirt_site import AS_SHARED, SOCKET
from test_kept_definitions import kept_file, second_disk, wait_until_kept
from test_leftover_definitions import lose
from test_lost_domains import PATIENCE, Site, running
from test_unseen_changes import wait_until_followed

from processes import wait_until


@pytest.fixture
def site(make_lab):
    """Only its first host has the volume at `other`."""
    lab, other = (make_lab(hosts=hosts, size="16G", mount_options=AS_SHARED, grace="6s", stale_window="900s")
                  for hosts in (2, 1))
    create(other.hosts[0].mount / "more").chmod(0o666)
    other.wait_for_release("more")
    (place := lab.directory / "other").mkdir()
    with contextlib.ExitStack() as stack:
        site = Site(stack, lab, False, None, [{place: other.hosts[0].mount}, None])
        site.other = other
        site.more = site.file_with(second_disk(place / "more"))
        for domain in ("vm", "web"):
            site.define_and_start(site.hosts[0], domain)
        wait_until_followed(site.hosts[0], "disk", "vm")
        yield site


def stop_follower(host):
    def is_its_follower(process):
        with contextlib.suppress(OSError):
            return ((process / "cmdline").read_bytes().endswith(b"\0-\0follow\0")
                    and (process / "root/etc/libvirt").samefile(host.own / "etc/libvirt"))

    followers = list(filter(is_its_follower, Path("/proc").glob("[0-9]*")))
    assert followers
    for follower in followers:
        os.kill(int(follower.name), signal.SIGSTOP)


def test_a_domain_is_not_booted_without_a_disk_from_a_volume_that_the_survivor_lacks(site):
    dead, heir = site.hosts
    stop_follower(dead)
    dead.virsh("attach-device", "vm", site.more)
    lose(site, dead, heir)
    refused = site.vm(heir, "recover", "h0")
    assert running(heir) == ["web"] and "given a file on another volume" in refused.stdout, refused.stdout


def test_a_domain_is_recovered_once_such_a_disk_has_gone_again(site):
    dead, heir = site.hosts
    stop = site.file_with(site.more.read_text().replace("'raw'", "'qcow2'"))
    assert "not in qcow2 format" in dead.attempt("attach-device", "vm", stop).stderr
    wait_until(lambda: not kept_file(dead, heir, "given").exists(), "the note to go", PATIENCE)
    lose(site, dead, heir)
    assert site.vm(heir, "recover", "h0").returncode == 0 and "vm" in running(heir)


def test_the_note_goes_once_the_xml_has_the_disk(site):
    dead, heir = site.hosts
    dead.virsh("attach-device", "vm", site.more)
    wait_until_kept(dead, "/more")
    wait_until(lambda: not kept_file(dead, heir, "given").exists(), "the note to go", PATIENCE)


def test_no_such_disk_is_plugged_in_while_the_note_cannot_be_made(site):
    dead, heir = site.hosts
    stop_follower(dead)
    kept_file(dead, heir, "given").mkdir()
    assert "Input/output error" in dead.attempt("attach-device", "vm", site.more).stderr
    assert "/more" not in dead.virsh("domblklist", "vm")


def test_a_socket_is_noted_too(site):
    dead, heir = site.hosts
    host, = site.other.hosts
    site.other.atsfs("export", host.mount / "more", "--socket", site.scratch / "socket")
    (site.scratch / "socket").chmod(0o666)
    stop_follower(dead)
    disk = SOCKET.format(socket=site.scratch / "socket").replace("vda", "vdb")
    dead.virsh("attach-device", "vm", site.file_with(disk))
    assert kept_file(dead, heir, "given").exists()


def test_such_a_disk_is_plugged_in_while_the_domains_volume_is_full(cast, site):
    dead, heir = site.hosts
    stop_follower(dead)
    for number in range(4):
        directory = dead.host.mount / f"fillers{number}"
        directory.mkdir()
        fill(cast.program(directory))
    assert os.statvfs(dead.host.mount).f_bavail == 0
    dead.virsh("attach-device", "vm", site.more)
    assert kept_file(dead, heir, "given").exists()


def test_such_a_disk_waits_for_a_daemon_that_restarts(site):
    dead, heir = site.hosts
    stop_follower(dead)
    dead.host.kill_daemon(RESTART)
    with ThreadPoolExecutor() as pool:
        plugged = pool.submit(dead.virsh, "attach-device", "vm", site.more)
        dead.host.start()
        plugged.result()
    assert kept_file(dead, heir, "given").exists()
