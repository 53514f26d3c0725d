"""The stored volumes and streams of each release open whole, after a conversion if they need one."""

import json
import os
import subprocess

import pytest
from backups import receive
from mounted import MiB, free_bytes
from processes import ROOT, program, wait_until
from separate_machine import Machine
from stored_volumes import (DISCARDED, FIRST, FOLDER, FULL, OVERWRITE, SECOND, VOLUMES, filling, stored, stream,
                            unsettled)

STEP = "unmount it on every host, and run 'atsfs upgrade URL'"
SUPERBLOCK, ITS_COPY, SLOTS = "0+1", "2048+1", "128+8"  # docs/format.md
WITH_HOOKS = ROOT / "build-hooks/bin"


def features_of(lab):
    return lab.json("inspect", lab.url, "superblock")["records"][0]["fields"]["features"]["bits"]


def refusal_of_a_mount(lab):
    with pytest.raises(RuntimeError, match="did not mount"):
        lab.add_host("refused")
    lab.hosts[-1].remove()
    return lab.hosts.pop().log_tail(1)


def require_whole(lab, name):
    volume, host = VOLUMES[name], lab.add_host("new")
    image = host.mount / "vms/disk"
    assert image.read_bytes() == SECOND
    assert (image.stat().st_uid, image.stat().st_gid, os.getxattr(image, "user.owner")) == (1111, 2222, b"tenant")
    if volume.has_snapshots:
        assert [image.with_name(f"disk@{each}").read_bytes() for each in ("first", "second")] == [FIRST, SECOND]
        with pytest.raises(PermissionError):
            image.write_bytes(b"spoilt")
    for dead in ("h0", "h1") * volume.has_crashed:
        lab.atsfs("evict", host.mount, dead, check=False)  # unless its slot was needed
        assert (host.mount / dead).read_bytes() == unsettled(dead)
    return image


@pytest.mark.parametrize("name", VOLUMES)
def test_a_stored_volume_opens_whole(make_lab, name):
    lab = make_lab(hosts=0, **stored(name))
    lab.check()
    if VOLUMES[name].needs_conversion:
        assert STEP in refusal_of_a_mount(lab)
        assert "has been converted" in lab.atsfs("upgrade", lab.url).stdout
        assert {host["state"] for host in lab.json("hosts")["hosts"]} <= {"left", "recovered"}
    image = require_whole(lab, name)
    lab.atsfs("upgrade", image.parents[1])
    assert "already has every feature" in lab.atsfs("upgrade", lab.url).stdout
    lab.atsfs("snapshot", "create", f"{image}@third")
    lab.atsfs("clone", f"{image}@third", image.with_name("clone"))
    assert image.with_name("clone").read_bytes() == SECOND
    lab.stop_hosts()
    lab.check()


def test_a_full_volume_that_crashed_opens_whole_and_gives_space_back(make_lab):
    lab = make_lab(hosts=0, **stored(FULL))
    blocks = json.loads((FOLDER / f"{FULL}.json").read_text())
    assert sum(blocks.values()) > 100
    lab.atsfs("upgrade", lab.url)
    lab.check()
    mount = lab.add_host("new").mount
    for name, count in blocks.items():
        synced = bytearray()
        for offset, data in (filling(name, block) for block in range(count)):
            synced += bytes(offset - len(synced)) + data
        synced[DISCARDED * MiB:(DISCARDED + 1) * MiB] = bytes(MiB)
        found, cut_off = (mount / name).read_bytes(), len(OVERWRITE)
        assert found[cut_off:] == synced[cut_off:]
        assert all(found[at:at + 512] in (synced[at:at + 512], OVERWRITE[:512]) for at in range(0, cut_off, 512))
    (mount / "h1").unlink()
    wait_until(lambda: free_bytes(mount) >= blocks["h1"] * MiB, "its space to come back", 300)
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("release", ["3b9bbe59", "ed8c2640", "0.4"])
def test_stored_streams_are_received_whole(here, release):
    for snapshot, content in ("first", FIRST), ("second", SECOND):
        receive(here / "copy", stream(release, snapshot))
        assert (here / "copy").read_bytes() == content


@pytest.mark.parametrize("sectors, skip", [(SUPERBLOCK, 0), (ITS_COPY, 0), (SUPERBLOCK, 1), (SLOTS, 0), (SLOTS, 4),
                                           (SUPERBLOCK, 2), (ITS_COPY, 1), (SUPERBLOCK, 3)])
def test_a_conversion_that_is_cut_off_admits_no_mount_and_is_run_again(make_lab, sectors, skip):
    lab = make_lab(hosts=0, **stored("c9a541fd-crashed"))
    lab.san.fault("stall", op="compare_and_write", sectors=sectors, skip=skip)
    with subprocess.Popen([program("atsfs"), "upgrade", lab.url]) as command:
        try:
            wait_until(lab.san.held, "that step", 120)
        finally:
            command.kill()
    lab.san.restart()  # which loses its cache, and that command
    assert STEP in refusal_of_a_mount(lab)
    lab.atsfs("upgrade", lab.url)
    require_whole(lab, "c9a541fd-crashed")
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("guard", ["", "conversion_shuts_out_older_releases_first"], ids=["guarded", "unguarded"])
def test_older_releases_are_shut_out_before_a_conversion_takes_a_slot(make_lab, guard):
    lab = make_lab(hosts=0, **stored("3b9bbe59"))
    known_to_the_last_release = features_of(make_lab(hosts=0, **stored("ed8c2640")))
    lab.san.fault("stall", op="compare_and_write", sectors=SLOTS)
    with subprocess.Popen([program("atsfs", WITH_HOOKS), "upgrade", lab.url],
                          env=os.environ | {"ATSFS_REMOVE_GUARD": guard}) as command:
        try:
            wait_until(lab.san.held, "its slot", 120)
        finally:
            command.kill()
    lab.san.restart()
    assert bool(features_of(lab) & ~known_to_the_last_release) == (not guard)


def test_only_its_guard_keeps_a_mount_off_an_older_volume(make_lab, monkeypatch):
    lab = make_lab(hosts=0, bin_directory=WITH_HOOKS, **stored("3b9bbe59"))
    assert STEP in refusal_of_a_mount(lab)
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", "mount_refuses_an_older_format")
    lab.add_host()


@pytest.mark.parametrize("guard", ["", "conversion_needs_every_host_unmounted"], ids=["guarded", "unguarded"])
def test_a_volume_is_not_converted_under_an_older_host(make_lab, monkeypatch, guard):
    lab = make_lab(hosts=0, bin_directory=WITH_HOOKS, **stored("3b9bbe59"))
    with monkeypatch.context() as patch:
        patch.setenv("ATSFS_REMOVE_GUARD", "mount_refuses_an_older_format")
        patch.setenv("ATSFS_PLAYS_OLDER", "1")
        host = lab.add_host("old")
    before = features_of(lab)
    assert STEP in lab.atsfs("upgrade", host.mount, check=False).stderr
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", guard)
    done = lab.atsfs("upgrade", lab.url, check=False)
    is_refused = "old has the volume mounted" in done.stderr and features_of(lab) == before
    assert is_refused == (not guard), done.stderr


def test_a_conversion_leaves_a_copy_of_every_inode(make_lab):
    lab = make_lab(hosts=0, **stored("3b9bbe59"))
    lab.atsfs("upgrade", lab.url)
    sector = lab.json("inspect", lab.url, "inode", "/vms/disk")["records"][0]["sector"]
    lab.san.fault("bad-sector", sectors=f"{sector // 8 * 8}+8")
    require_whole(lab, "3b9bbe59")


def test_the_first_mount_makes_the_copies_that_a_conversion_was_cut_off_in(make_lab):
    def records(*place):
        return lab.json("inspect", lab.url, *place)["records"]

    def has_copies():
        """The root's comes last, in an attribute with no name."""
        return any(not xattr["name"] for each in records("xattrs", "/") for xattr in each["fields"]["xattrs"])

    lab = make_lab(hosts=0, **stored("3b9bbe59"))
    lab.san.fault("stall", op="read", sectors=f"{records('xattrs', '/vms/disk')[0]['sector']}+4")
    with subprocess.Popen([program("atsfs"), "upgrade", lab.url]) as command:
        try:
            wait_until(lab.san.held, "its copy of that inode", 120)
        finally:
            command.kill()
    lab.san.restart()
    assert "already has every feature" in lab.atsfs("upgrade", lab.url).stdout and not has_copies()
    host = lab.add_host("first")
    wait_until(has_copies, "the last copy", 120)
    host.stop()
    lab.san.fault("bad-sector", sectors=f"{records('inode', '/vms/disk')[0]['sector'] // 8 * 8}+8")
    require_whole(lab, "3b9bbe59")


def test_a_damaged_volume_is_repaired_before_its_conversion(make_lab):
    lab = make_lab(hosts=0, **stored("c9a541fd-crashed"))
    lab.san.fault("bad-sector", sectors=SUPERBLOCK)
    assert "check --repair" in lab.atsfs("upgrade", lab.url, check=False).stderr
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert STEP in refusal_of_a_mount(lab)
    lab.atsfs("upgrade", lab.url)
    require_whole(lab, "c9a541fd-crashed")


def test_a_host_is_forgotten_with_no_mount(make_lab):
    lab = make_lab(hosts=0, **stored("3b9bbe59"))
    assert STEP in lab.atsfs("host", "forget", lab.url, "h1", check=False).stderr
    lab = make_lab(hosts=0, **stored("ed8c2640"))
    lab.atsfs("host", "forget", lab.url, "h1")
    assert [host["name"] for host in lab.json("hosts")["hosts"]] == ["h0"]


def test_a_conversion_restores_a_lost_reservation_only_when_told_to(make_lab):
    lab = make_lab(hosts=0, **stored("3b9bbe59"))
    lab.san.stop()
    (lab.san.directory / "reservations.json").unlink()
    lab.san.start()
    assert "give --restore-reservation to this command" in lab.atsfs("upgrade", lab.url, check=False).stderr
    lab.atsfs("upgrade", lab.url, "--restore-reservation")
    require_whole(lab, "3b9bbe59")


@pytest.mark.parametrize("guard", ["", "conversion_minds_old_sessions"], ids=["guarded", "unguarded"])
def test_a_conversion_needs_a_word_where_one_key_admits_a_name_at_every_portal(make_lab, monkeypatch, guard):
    lab = make_lab(hosts=0, bin_directory=WITH_HOOKS, san_options={"reservations": "initiator"}, **stored("3b9bbe59"))
    before = features_of(lab)
    monkeypatch.setenv("ATSFS_REMOVE_GUARD", guard)
    done = lab.atsfs("upgrade", lab.url, check=False)
    assert ("run this again with --no-old-writes" in done.stderr and features_of(lab) == before) == (not guard)
    if not guard:
        lab.atsfs("upgrade", lab.url, "--no-old-writes")
        require_whole(lab, "3b9bbe59")


@pytest.mark.parametrize("array", ["nexus", "initiator"])
@pytest.mark.parametrize("fault", ["dead_path", "busy"])
def test_a_conversion_judges_the_arrays_keys_rightly_through_a_fault(make_lab, array, fault):
    keys = {"reservations": array} if array == "initiator" else {}
    lab = make_lab(hosts=0, san_options={"portals": 2, **keys}, **stored("3b9bbe59"))
    if fault == "dead_path":
        lab.san.fault("cut-off", portal=1)
    else:  # for more refusals than one command gets
        lab.san.fault("busy", op="reserve_out", count=150)
    done = lab.atsfs("upgrade", lab.url, check=False)
    assert ("has been converted" if array == "nexus" else "run this again with --no-old-writes") in (
        done.stdout + done.stderr)


@pytest.mark.parametrize("word, guard",
                         [([], ""), (["--no-old-writes"], ""), ([], "unrecorded_names_refuse_a_newcomer")],
                         ids=["no_word", "word", "unguarded"])
def test_a_given_name_needs_one_word_on_a_volume_that_recorded_no_names(cast, word, guard):
    lab = cast.lab(hosts=0, **stored("c9a541fd"))
    lab.atsfs("upgrade", lab.url, *word)
    machine = Machine("kvm1", lab.url, lab.directory / "kvm1", "kvm1", without_guard=guard)
    cast.callback(machine.remove)
    assert machine.mounts() if word or guard else machine.mounts_once_vouched_for()
    machine.stop()
    assert machine.mounts()
