"""What commands for snapshots and sizes still get wrong."""

import fcntl
import os

from known_issues import expect, known_issue
from mounted import QEMU_FORBIDS_WRITERS, MiB
from test_commands_once import answer_lost, settle


@known_issue("a takeover ends a host's locks, and so its holds of snapshots")
def test_a_snapshot_is_kept_for_a_guest_whose_host_is_fenced(cast):
    lab = cast.lab()
    first, second = lab.hosts
    (first.mount / "base").write_bytes(b"b" * MiB)
    lab.atsfs("snapshot", "create", first.mount / "base@gold")
    cast.holder(first.mount / "base@gold", "os.O_RDONLY").do(f"set_lock(f, {fcntl.F_RDLCK}, {QEMU_FORBIDS_WRITERS}, 1)")
    assert "is in use" in lab.atsfs("snapshot", "delete", second.mount / "base@gold", check=False).stderr
    lab.san.fault("cut-off", first.name)
    lab.atsfs("evict", second.mount, first.name)
    deletion = lab.atsfs("snapshot", "delete", second.mount / "base@gold", check=False)
    lab.san.clear()
    expect(deletion.returncode != 0, "it was deleted")


@known_issue("nothing records that a resize has been made")
def test_a_repeated_resize_does_not_undo_a_later_shrink(cast):
    lab = cast.lab()
    here, there = (host.mount / "disk" for host in lab.hosts)
    here.write_bytes(bytes(MiB))
    settle(lab)
    with answer_lost(lab.hosts[0], "resize", here, "2M"):
        os.truncate(there, MiB)
        settle(lab)
    expect(there.stat().st_size == MiB, "it has grown again")
