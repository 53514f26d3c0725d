"""Open bugs of a host on a multipath map. Each test boots an emulated host of its own."""

import time

from cast import comes_true
from kernel_host import DAEMON, MAP, NAME, KernelHost

from known_issues import expect, known_issue

SAVE = "echo data > {0}/file && sync {0}/file"


def array(cast, portals=2, cache="protected", san_options=None, **options):
    return cast.lab(hosts=0, cache=cache, san_options={"portals": portals, **(san_options or {})}, **options)


def boot(cast, lab, **options):
    host = KernelHost(lab.directory, **options)
    cast.enter_context(host.guest).wait_until_ready()
    return host


def mapped(cast, lab, **options):
    host = boot(cast, lab, **options)
    for url in lab.san.urls:
        host.log_in(url)
    host.make_map()
    return host


def begin(host, command):
    host.run(f"rm -f /tmp/done; ({command} && touch /tmp/done) > /dev/null 2>&1 &")


def ends(host, seconds=15):
    return comes_true(lambda: host.attempt("sleep 0.5; ls /tmp/done")[0] == 0, seconds)


@known_issue("a daemon cannot end while the kernel has its probe of a silent path")
def test_a_restart_beside_a_silent_path_is_quick(cast):
    lab = array(cast)
    host = mapped(cast, lab)
    host.run(f"atsfs mount {MAP} /mnt --host {NAME} --metrics off --background")
    lab.san.fault("stall", host=NAME, portal=2)
    time.sleep(10)
    begin(host, f"kill -USR2 {DAEMON} && " + SAVE.format("/mnt"))
    expect(ends(host, 20), "the host has no daemon")


def writes_after_sixteen_paths_have_gone(cast):
    lab = array(cast, portals=16, format_options=["--skip-qualify"])
    host = mapped(cast, lab)
    assert host.start()
    host.wait_for_paths([True] * 16)
    outage = lab.san.fault("cut-off", host=NAME)
    time.sleep(1)
    host.run("for disk in /sys/block/sd?; do echo 1 > $disk/device/delete & done; sleep 1; "
             "iscsiadm -m node --logoutall=all; true")
    host.wait_until("! ls /sys/block/sd?")
    host.disks = []
    host.update_map()
    time.sleep(3)
    lab.san.clear(outage)
    host.log_in(lab.san.urls[0])
    host.update_map()
    begin(host, SAVE.format("/mnt"))
    return ends(host)


@known_issue("removed paths keep their places until a new one works")
def test_sixteen_paths_can_all_go_and_come_back(cast):
    """One time in eight, a path goes while another still seems to work, and so gives up its place."""
    for _ in range(4):
        with cast:  # which ends this try's emulated host
            expect(writes_after_sixteen_paths_have_gone(cast), "a write hangs")
