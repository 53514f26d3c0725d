"""A bare QEMU calls its migration completed although its host was fenced as it gave its image up."""

import pytest
from bare_qemu import blockdev, drive
from cast import fence, peek
from mounted import MiB
from processes import wait_until
from test_quick_migrations import LATE_ACTIVATION
from test_stale_guests import assert_is_refused, images, writing
from test_tickets import settled


def lease_sector(lab):
    return lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]


def source_and_target(cast, way):
    """The target's host has seen the source's alive, as it has in any copy that lasts a heartbeat."""
    lab = cast.lab(stale_window="60s")
    here, there = images(lab)
    source = writing(cast.qemu(way(here)))
    word = ["handoff", there, "--here", "--from", "h0"]
    wait_until(lambda: lab.atsfs(*word, check=False).returncode == 0, "h1 to hear h0", 120)
    lab.atsfs("handoff", there, "--cancel")
    target = cast.target(way(there))
    lab.san.fault("stall", host="h1", op="read", sectors=lease_sector(lab), skip=1)
    lab.san.wait_until_held()  # so one look at the lease is over
    lab.san.clear()
    return lab, source, target


@pytest.mark.parametrize("way", [blockdev, drive])
def test_a_target_runs_although_its_source_was_fenced_in_the_release(cast, way):
    lab, source, target = source_and_target(cast, way)
    lab.san.fault("stall", host="h0", op="compare_and_write", sectors=lease_sector(lab))
    uri = f"unix:{lab.directory}/migration"
    assert not target.qmp("migrate-incoming", uri=uri) and not source.qmp("migrate", uri=uri)
    lab.san.wait_until_held()
    lab.atsfs("evict", lab.hosts[1].mount, "h0")
    lab.san.clear()
    settled(source).kill()
    assert settled(target).status() == "running" and target.reads("A", MiB) and target.writes("B", MiB)


@pytest.mark.parametrize("writer", ["nobody", "a peer", "the source"])
def test_so_does_that_of_a_fenced_source_unless_somebody_has_written(cast, writer):
    lab, source, target = source_and_target(cast, blockdev)
    there = lab.hosts[1].mount / "disk"
    assert not source.qmp("stop")
    fence(lab, lab.hosts[0])
    if writer == "a peer":
        writing(cast.qemu(blockdev(there)), "B").quit()
    assert not target.qmp("migrate-set-capabilities", capabilities=LATE_ACTIVATION)
    assert source.migrates_to(target)
    if writer == "the source":
        lab.atsfs("resume", lab.hosts[0].mount)
        assert not source.qmp("cont")
        writing(source, "B")
    source.kill()
    if writer == "nobody":
        assert not target.qmp("cont") and target.reads("A", MiB) and target.writes("C", MiB)
    else:
        assert_is_refused(target, there)
        assert peek(there, MiB) == b"B"
