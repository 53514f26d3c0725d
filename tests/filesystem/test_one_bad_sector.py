"""What one bad sector must not cost. tests/simulation/scenarios/mending_costs.cc has more."""

import errno
import os

import pytest
from cast import outcome
from filesystem.test_mending import spoil
from operations.test_tenants import quota

from mounted import MiB
from processes import wait_until

FIRST_JOURNAL, FORMER_HOSTS = 2056, 1928  # sectors
SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


def used(host):
    found = os.statvfs(host.mount)
    return (found.f_blocks - found.f_bfree) * found.f_frsize


def test_df_and_status_are_right_although_no_host_remembers_the_destroyed_slots(cast):
    lab = cast.lab(hosts=1, size="4G", stale_window="8s")
    (host,) = lab.hosts
    (host.mount / "image").write_bytes(b"d" * 24 * MiB)
    before = used(host)
    assert before >= 24 * MiB
    host.stop()
    spoil(lab, "slot", host.name)
    status = lab.atsfs("status", lab.url, "--json", check=False).stdout
    assert f'"used_bytes":{before},' in "".join(status.split())
    host.start()
    assert used(host) == before


def test_a_handoff_that_cannot_be_recorded_fails_and_names_nobody(cast):
    lab = cast.lab(hosts=3)
    source, target, third = lab.hosts
    cast.holder(source.mount / "image").do(SAVE).do("os.close(f)")
    lab.wait_for_release("image")
    first = lab.json("inspect", lab.url, "xattrs", "/image")["records"][0]["sector"]
    lab.san.fault("medium-error", host=source.name, op="compare_and_write", sectors=f"{first}+4")
    refused = lab.atsfs("handoff", source.mount / "image", "--to", target.name, "--name-only", check=False)
    assert refused.returncode == 1 and "is taken back" in refused.stderr, refused.stderr
    assert outcome(cast.program(third.mount), f"f = os.open('image', os.O_RDWR); {SAVE}", 120) is None


def test_one_unwritable_sector_of_a_journal_fails_no_write(cast):
    lab = cast.lab(hosts=1)
    (host,) = lab.hosts
    guest = cast.holder(host.mount / "image").do("os.ftruncate(f, GiB)").do(SAVE)
    lab.san.fault("medium-error", op="write", sectors=f"{FIRST_JOURNAL + 20 * 8}+1")
    assert outcome(guest, "for block in range(1, 40): os.pwrite(f, b'B' * 4096, block * MiB)", seconds=120) is None
    assert outcome(guest, "os.pwrite(f, b'C' * 4096, 0)", seconds=120) is None
    wait_until(lambda: "its other copy must do" in host.log_text(), "the warning")
    host.kill_daemon().start()
    guest.do("assert [os.pread(f, 1, block * MiB) for block in range(40)] == [b'C'] + [b'B'] * 39")


def test_an_unreadable_quota_of_the_root_holds(make_lab):
    lab = make_lab(hosts=1, size="4G")
    (host,) = lab.hosts
    for name in (*map(str, range(16)), "disk"):  # so that the last one's attributes lie elsewhere
        (host.mount / name).touch()
    quota(lab, host.mount, "16M")
    host.stop()
    spoil(lab, "xattrs", "/")
    host.start()
    with pytest.raises(OSError) as refusal:
        (host.mount / "disk").write_bytes(b"q" * 64 * MiB)
    assert refusal.value.errno == errno.ENOSPC


def test_check_reports_a_bad_page_of_former_hosts_or_of_events_and_a_repair_mends_it(cast):
    lab = cast.lab(hosts=1, size="4G")
    (host,) = lab.hosts
    lab.san.fault("bad-sector", sectors=str(FORMER_HOSTS))
    spoil(lab, "events", host.name)
    said = lab.atsfs("check", lab.url, "--json").stdout
    assert f"former hosts at sector {FORMER_HOSTS}" in said and "damaged_event" in said
    lab.atsfs("check", host.mount, "--repair", "--yes")
    assert lab.check()["warnings"] == []


def test_the_log_names_a_copy_of_a_table_of_snapshots_that_was_mended_in_passing(cast):
    lab = cast.lab(hosts=1, size="4G")
    (host,) = lab.hosts
    (host.mount / "image").write_bytes(b"data")
    lab.atsfs("snapshot", "create", host.mount / "image@first")
    host.stop()
    spoil(lab, "snapshots", "/image")
    host.start()
    lab.atsfs("clone", host.mount / "image@first", host.mount / "clone")
    assert (host.mount / "clone").read_bytes() == b"data"
    wait_until(lambda: "mended one copy of the" in host.log_text(), "the warning")


def test_df_and_status_give_no_figure_while_a_slot_and_a_region_are_both_bad(cast):
    lab = cast.lab(hosts=0, size="4G", stale_window="8s", format_options=["--max-hosts", "16"])
    first = lab.add_host()
    (first.mount / "image").write_bytes(b"d" * 24 * MiB)
    before = used(first)
    first.stop()
    spoil(lab, "region", "0")
    spoil(lab, "slot", first.name)
    assert '"used_bytes":null' in "".join(lab.atsfs("status", lab.url, "--json", check=False).stdout.split())
    first.start()

    def has_a_figure():
        found = os.statvfs(first.mount)
        assert found.f_blocks == 0 or (found.f_blocks - found.f_bfree) * found.f_frsize == before
        return found.f_blocks != 0

    wait_until(has_a_figure, "both are mended", 240)


def test_statfs_does_not_fail_while_the_used_space_is_unknown(cast):
    """libvirt asks it for the type of the filesystem."""
    lab = cast.lab(hosts=0, size="4G", format_options=["--max-hosts", "32"])
    host = lab.add_host(options=["--no-mending"])
    region = lab.json("inspect", lab.url, "region", "0")["records"][0]["sector"]
    unused_slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"] + 8
    for sector in (region, unused_slot):
        lab.san.fault("bad-sector", sectors=str(sector))
    wait_until(lambda: os.statvfs(host.mount).f_blocks == 0, "the host has met the damage")
    host.kill()


def test_a_command_with_no_slot_writes_no_zeros_with_timed_fencing(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="4s", format_options=["--fencing", "timed", "--max-io-delay", "1s"])
    spoil(lab, "root", "/")  # the note of the settings
    refused = lab.atsfs("upgrade", lab.url, "--stale-window", "6s", check=False)
    assert refused.returncode == 1 and "note of the volume's settings" in refused.stderr, refused.stderr
    assert lab.json("status", lab.url)["volume"]["stale_window_seconds"] == 4
    host = lab.add_host()
    lab.atsfs("upgrade", host.mount, "--stale-window", "6s")
    host.stop()
    lab.atsfs("upgrade", lab.url, "--stale-window", "8s")


def test_df_is_right_or_unknown_on_a_host_that_mounts_between_the_mending_of_slots_and_regions(cast):
    lab = cast.lab(hosts=0, size="4G", stale_window="8s", format_options=["--max-hosts", "16"])
    host = lab.add_host()
    (host.mount / "image").write_bytes(b"d" * (24 << 20))
    before = os.statvfs(host.mount)
    host.stop()
    region = lab.json("inspect", lab.url, "region", "0")["records"][0]["sector"]
    lab.san.fault("medium-error", sectors=f"{region}+8")
    cast.callback(lab.san.clear)
    spoil(lab, "slot", host.name)
    host.start()
    wait_until(lambda: "mended the host slots" in host.log_text(), "the slots are mended", 240)
    joiner = lab.add_host()
    found = os.statvfs(joiner.mount)
    for each in (host, joiner):
        each.kill()
    assert found.f_blocks == 0 or found.f_bfree == before.f_bfree
