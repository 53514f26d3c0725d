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
