"""A migration that fails because its source's host is fenced leaves a guest that can be resumed."""

import contextlib
import dataclasses
import re
import time
from pathlib import Path

import pytest
from machines import Disk
from test_host_failures import urge

from processes import wait_until

QCOW2 = Disk("blockdev", "qcow2", "auto-read-only=on", stops=True)  # as libvirt has it
WRITE = "echo {} | dd of=/dev/vda bs=4k seek={} conv=sync,fsync oflag=direct"
HEADER_READ = r"17 \S+ \S+ \S+ 0x0 "  # pread64 at offset 0


def waits_for_the_daemon(machine, call=""):
    for thread in Path(f"/proc/{machine.process.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # it has ended
            if "request_wait" in (thread / "wchan").read_text() and re.match(call, (thread / "syscall").read_text()):
                return True
    return False


def fenced_in_its_switchover(fleet, disk):
    """QEMU takes the image back at once, and drops it for good if it cannot read the header."""
    lab, (host, peer) = fleet.lab, fleet.lab.hosts
    fleet.create_image(disk)
    source = fleet.wake(host, disk)
    source.run(WRITE.format("before", 0))
    source.set_capabilities("pause-before-switchover")
    source.begin_migration(fleet.target(peer, disk))
    source.wait_for_migration("pre-switchover")

    host.pause()
    lab.atsfs("evict", peer.mount, host.name)
    lab.san.fault("stall", host=host.name)  # so that it learns of the fence within QEMU's next call
    host.resume()
    # Its answer may wait for the resume, since QEMU holds its big lock from here to the header's read.
    urge(source, "migrate-continue", {"state": "pre-switchover"})
    wait_until(lambda: waits_for_the_daemon(source), "QEMU's next call", 120)
    time.sleep(1)  # the length of the stall
    lab.san.clear()
    host.wait_for_rejoin()
    wait_until(lambda: waits_for_the_daemon(source, HEADER_READ), "QEMU to ask for the header", 120)
    time.sleep(1)  # in which the daemon must not give up
    return source


@pytest.mark.parametrize("disk", [QCOW2, dataclasses.replace(QCOW2, exported=True)], ids=["mount", "file"])
def test_a_qcow2_guest_that_is_fenced_in_its_switchover_keeps_its_disk(make_fleet, disk):
    fleet = make_fleet()
    source = fenced_in_its_switchover(fleet, disk)
    source.host.kill_daemon().start()
    fleet.lab.atsfs("resume", source.host.mount)
    source.wait_for_migration("failed")
    source.qmp("cont")
    source.run(WRITE.format("after", 1))
    assert "before" in source.run("dd if=/dev/vda bs=4k count=1 iflag=direct | head -1")


def test_one_whose_image_was_taken_waits_only_until_it_is_refused(make_fleet):
    fleet = make_fleet()
    source = fenced_in_its_switchover(fleet, QCOW2)
    fleet.machines[-1].kill()
    fleet.wake(fleet.lab.hosts[1], QCOW2).run(WRITE.format("other", 0))
    assert "refused" in fleet.lab.atsfs("resume", source.host.mount, check=False).stdout
    source.wait_for("Could not read qcow2 header")


@pytest.mark.parametrize("what", ["guest", "daemon"])
def test_the_wait_holds_up_no_ending(make_fleet, what):
    source = fenced_in_its_switchover(make_fleet(), QCOW2)
    if what == "daemon":
        source.host.stop()
    source.process.kill()
    source.process.wait(timeout=60)
