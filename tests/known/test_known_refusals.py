"""Commands and calls that are refused, or fail, although they could be carried out."""

import errno
import os
import subprocess

from backups import take
from bare_qemu import blockdev
from cast import create, peek
from known_issues import expect, known_issue
from mounted import MiB, succeeds
from processes import program, wait_until
from test_known_hosts import SAVE
from test_stale_guests import writing


@known_issue("a request to the holder is kept among the image's extended attributes")
def test_a_peer_snapshots_a_held_image_whose_attributes_are_full(cast):
    lab = cast.lab(size="4G")
    here, there = (host.mount / "image" for host in lab.hosts)
    cast.holder(here).do(SAVE)
    for size in range(512, -1, -1):
        succeeds(lambda size=size: os.setxattr(here, f"user.{size}", bytes(size)),
                 [errno.ENOSPC, errno.E2BIG, errno.ERANGE])
    done = lab.atsfs("snapshot", "create", f"{there}@s", check=False)
    expect(done.returncode == 0, done.stderr)


@known_issue("a snapshot records that it has been cloned, and not whether a clone is left")
def test_a_clone_is_flattened_once_its_snapshots_clones_are_gone(cast):
    lab = cast.lab(hosts=1, size="4G")
    template, middle, last = (lab.hosts[0].mount / name for name in ("template", "middle", "last"))
    template.write_bytes(b"data")
    lab.atsfs("clone", take(template, "s"), middle)
    lab.atsfs("clone", take(middle, "s"), last)
    last.unlink()
    wait_until(lambda: lab.json("check", last.parent)["orphans"] == 0, "the clone's end", 120)
    done = lab.atsfs("flatten", middle, check=False)
    expect(done.returncode == 0, done.stderr)


@known_issue("the image grows before its table of snapshots is written")
def test_a_fenced_rollback_to_a_larger_snapshot_happens_whole_or_not_at_all(cast):
    lab = cast.lab(stale_window="120s")
    home, peer = lab.hosts
    here, there = (host.mount / "image" for host in lab.hosts)
    here.write_bytes(b"S" * 8 * MiB)
    snapshot = take(here, "s")
    here.write_bytes(b"N" * MiB)
    lab.wait_for_release("image", 120)
    for copy in lab.json("inspect", lab.url, "snapshots", "/image")["records"]:
        lab.san.fault("stall", host=home.name, op="write", sectors=f"{copy['sector']}+8")
    command = subprocess.Popen([program("atsfs"), "snapshot", "rollback", snapshot])
    cast.callback(command.wait)
    cast.callback(command.kill)
    lab.san.wait_until_held()
    home.pause()
    lab.atsfs("evict", peer.mount, home.name)
    cast.holder(there).do("os.pwrite(f, b'G' * 4096, 4096); os.fsync(f)")
    seen = peek(there), there.stat().st_size
    expect(seen in ((b"N", MiB), (b"S", 8 * MiB)), f"its first byte and its size are {seen}")


@known_issue("nothing tells a medium from a backing file, if QEMU takes no locks")
def test_a_cloud_init_image_is_rewritten_beside_a_guest_with_no_locks(cast):
    mount = cast.lab(hosts=1).hosts[0].mount
    seed = create(mount / "seed", size=MiB)
    writing(cast.qemu(blockdev(create(mount / "disk"), locking="off"),
                      "-blockdev", f"node-name=seed,driver=file,filename={seed},locking=off,read-only=on"))
    expect(succeeds(lambda: seed.write_bytes(b"S" * 4096), [errno.EBUSY]), "it is busy")
