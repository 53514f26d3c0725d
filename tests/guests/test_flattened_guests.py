"""A real guest checks its disk while that loses its template, is flattened, and migrates."""

import hashlib
import os
import subprocess

import pytest
from machines import MOUNT, VHOST
from mounted import MiB, opened, pattern
from processes import program, wait_until

UNTOUCHED = range(MiB // 8, 256 * MiB, 8 * MiB)  # between the load's lanes
PAGES = " ".join(str(offset // 4096) for offset in UNTOUCHED)
READ_THEM = f"for p in {PAGES}; do dd if=/dev/vda bs=4k skip=$p count=1 iflag=direct; done 2>/dev/null | md5sum"
DIGEST = hashlib.md5(b"".join(pattern(offset, 4096) for offset in UNTOUCHED)).hexdigest()


@pytest.mark.parametrize("disk", [MOUNT, VHOST], ids=str)
def test_a_guest_runs_on_through_the_end_of_its_template(make_fleet, disk, request):
    fleet = make_fleet()
    lab, (first, second) = fleet.lab, fleet.lab.hosts
    template = fleet.create_image(disk, "template")
    with opened(template) as descriptor:
        for offset in UNTOUCHED:
            os.pwrite(descriptor, pattern(offset, 4096), offset)
    lab.atsfs("snapshot", "create", f"{template}@ready")
    lab.atsfs("clone", f"{template}@ready", first.mount / "disk")
    root = lab.json("inspect", lab.url, "root", "/template")["records"][0]
    last_block = root["fields"]["entries"]["248"]
    source = fleet.wake(first, disk).start_load()
    lab.atsfs("snapshot", "delete", "--all", second.mount / "template")
    (second.mount / "template").unlink()
    assert DIGEST in source.wait_for_progress().run(READ_THEM)

    # Only the flattening reads this sector, and so it cannot end on the first host.
    obstacle = lab.san.fault("medium-error", op="read", sectors=f"{last_block * 2048 + 2047}+1")
    flatten = subprocess.Popen([program("atsfs"), "flatten", second.mount / "disk"])
    request.addfinalizer(flatten.kill)
    wait_until(lambda: "cannot flatten MiB 248" in first.log_text(), "the first host's part", 120)
    assert DIGEST in source.run(READ_THEM)
    second.kill_daemon().start()
    target = fleet.target(second, disk)
    source.migrate_to(target)
    source.kill()
    assert flatten.poll() is None
    lab.san.clear(obstacle)
    assert flatten.wait(120) == 0

    wait_until(lambda: lab.json("check", first.mount)["orphans"] == 0, "the template's end", 120)
    assert lab.json("ls", first.mount)["kept_origins"] == []
    assert DIGEST in target.run(READ_THEM)
    synced = target.wait_for_progress().synced()
    target.kill()
    lab.wait_for_release("disk", 120)
    fleet.wake(first, disk).verify(synced)
    lab.check()
