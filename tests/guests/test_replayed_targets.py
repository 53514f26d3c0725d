"""A restart of the daemon does not change what is decided about a migration's target."""

import os
import sys
import threading
import time

import pytest
from bare_qemu import blockdev
from cast import fence, name_successor, peek
from imitation import executable
from lab_host import RESTART
from mounted import MiB
from test_stale_guests import images, writing


def test_a_restart_does_not_admit_a_target_that_waits_to_be_refused(cast):
    lab = cast.lab()
    here, there = images(lab)
    writing(cast.qemu(blockdev(here)))
    fence(lab, lab.hosts[0])
    writing(cast.qemu(blockdev(there)), "B").quit()
    assert lab.atsfs("resume", lab.hosts[0].mount, check=False).returncode == 1

    # The open waits 5 s for the stale guest to end. It must fail wherever the restart falls.
    restart = threading.Timer(2.5, lambda: lab.hosts[1].kill_daemon(RESTART).start())
    restart.start()
    target = cast.target(blockdev(there))
    restart.join()
    assert target.status() == "ended"
