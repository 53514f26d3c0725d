"""A multipath map has as many members as a host has places."""

import time

from kernel_host import NAME
from test_known_kernel_devices import SAVE, array, begin, ends, mapped


def writes_after_sixteen_paths_have_gone(cast):
    lab = array(cast, portals=16, format_options=["--skip-qualify"])
    host = mapped(cast, lab)
    assert host.start()
    host.wait_for_paths([True] * 16, "--timeout 1h")  # or it takes a starved emulator for a silent LUN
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


def test_sixteen_paths_can_all_go_and_come_back(cast):
    """One time in eight, a path goes while another still seems to work, and so gives up its place."""
    for _ in range(4):
        with cast:  # which ends this try's emulated host
            assert writes_after_sixteen_paths_have_gone(cast), "a write hangs"
