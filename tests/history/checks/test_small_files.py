"""Each check of small_files.py passes a true story, and goes red when one fact is falsified."""

import pytest

from history.checks import small_files as checks
from history.checks.history import History
from history.checks.stories import FILE, Stories, Story
from history.clients import small_files as work
from history.clients.export import SWITCHOVER

STORIES = Stories()


@STORIES.of("P1", checks.check_logs)
def synced_append_is_damaged_by_the_next(guests, calls, falsified):
    first, second = (work.line_of(calls.add(host, "append").id) for host in ("h0", "h1"))
    data = (first[:-9] + bytes(9) if falsified else first) + second
    calls.add("inspector", "read_log", result=work.lines_in(data))


@STORIES.of("P1", checks.check_logs)
def refused_append_takes_effect(guests, calls, falsified):
    append = calls.add("h0", "append", error="EBUSY" if falsified else "EIO")
    calls.add("inspector", "read_log", result=[append.id])


@STORIES.of("P4", checks.check_logs)
def appends_change_places(guests, calls, falsified):
    lines = [calls.add(host, "append").id for host in ("h0", "h1")]
    calls.add("inspector", "read_log", result=lines[:: -1 if falsified else 1])


@STORIES.of("P1", checks.check_attributes)
def attribute_goes_back(guests, calls, falsified):
    calls.add("h0", "set", result=1)
    calls.add("h1", "set", result=2, error="" if falsified else "EIO")
    calls.add("h0", "get", result=1)


@STORIES.of("P10", checks.check_races)
def name_has_two_winners(guests, calls, falsified):
    calls.add("h0", "race", path="name")
    calls.add("h1", "race", path="name", error="" if falsified else "EEXIST")
    calls.add("inspector", "final_names", result={"races": ["name"]})


@STORIES.of("P1", checks.check_races)
def won_name_is_lost(guests, calls, falsified):
    calls.add("h0", "race", path="name", error="" if falsified else "EIO")
    calls.add("inspector", "final_names", result={"races": []})


@STORIES.of("lock", checks.check_sections)
def two_hosts_hold_one_lock(guests, calls, falsified):
    calls.add("h0", "section", 1)
    calls.wait(-0.5 if falsified else 0)
    calls.add("h1", "section", 1)


@STORIES.of("restart", checks.check_open_files)
def open_file_dies_with_its_daemon(guests, calls, falsified):
    guests.settings.keepers = 1
    image = guests.holder("h0")
    guests.fault("kill", "h0", 1 if falsified else 6)
    image.write(error="EIO", seconds=7)


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_that_nobody_disturbed(guests, calls, falsified):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    calls.add("h0", "move", 2, path="dir0", error="EIO")
    calls.wait(-1)
    for peer in range(1, 9):
        calls.add(f"h{peer}", "move", path="dir1" if falsified else "dir0")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_whose_receipt_is_still_there(guests, calls, falsified):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    calls.add("h0", "move", 2, path="dir0", error="EIO")
    calls.wait(-1)
    for peer in [*range(1, 8), 1 if falsified else 8]:
        calls.add(f"h{peer}", "move", path="dir0")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_of_an_attribute(guests, calls, falsified):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    calls.add("h0", "set", 2, target="xattr", error="EIO" if falsified else "")
    calls.wait(-1)
    calls.add("h1", "set", target="xattr")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_of_owner(guests, calls, falsified):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    calls.add("h0", "set", 2, target="owner", error="EIO" if falsified else "")
    calls.wait(-1)
    calls.add("h1", "set", target="xattr")


@STORIES.of("ls", checks.check_listed_holders)
def resumed_guest_is_not_listed(guests, calls, falsified):
    image = guests.holder("h0")
    boot = guests.add("h0", "boot", result=[image.entry.id])
    guests.wait(1)
    guests.add("h0", "resume_guest", target=f"{boot.id:x}", result={"state": "resumed"})
    calls.wait(2 if falsified else 0.5)
    calls.add("monitor", "ls", result={image.entry.path: None})
    guests.wait(2)
    image.write()


@STORIES.of("P10", checks.check_moved_directories)
def directories_vanish_into_a_loop(guests, calls, falsified):
    calls.add("inspector", "final_names", result={"movable": work.MOVABLE[2 if falsified else 0 :]})


@STORIES.of("P3", checks.check_failed_handles)
def failed_handle_works_again(guests, calls, falsified):
    calls.add("h0", "use_open_file", handle=1, error="EIO")
    calls.add("h0", "use_open_file", handle=1, error="" if falsified else "EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_after_a_short_stall(guests, calls, falsified):
    guests.fault("stall_fabric", "h0", 2.6 if falsified else 5)
    calls.add("h0", "use_open_file", seconds=6, handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_although_one_path_works(guests, calls, falsified):
    guests.settings.stale_window = 15
    guests.fault("stall_fabric", "h0", 30)
    if falsified:
        guests.add("array", "one_path", target="h0")
    calls.add("h0", "use_open_file", seconds=31, handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def attribute_is_refused_for_a_lease(guests, calls, falsified):
    calls.add("h0", "set" if falsified else "append", error="EBUSY")


@STORIES.of("P8", checks.check_errors)
def path_is_stale_without_a_move(guests, calls, falsified):
    calls.add("h1", "move")
    calls.wait(0 if falsified else -0.0015)
    calls.add("h0", "walk", error="ESTALE")


@STORIES.of("P7", checks.check_guests_errors)
def not_ready_without_the_wait(guests, calls, falsified):
    guests.holder("h0").write(seconds=1 if falsified else 65, error="EAGAIN")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_lost_cache(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("power_cycle", "*")
    guests.fault("kill", "h0")
    disk.do("read", error="EIO" if falsified else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_kill_after_a_lost_connection(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.add("array", "disconnect", target="h0", result=1)
    guests.add("array", "login", target="h0", result=2)
    guests.fault("kill", "h0")
    guests.add("array", "disconnect", target="h0", result=2)
    disk.write(error="EIO" if falsified else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_daemon_that_was_joining(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    guests.add("array", "login", target="h0", result=2)
    guests.fault("stall_fabric", "h0", 1)
    guests.wait(1)
    guests.add("array", "disconnect", target="h0", result=2)
    disk.write(error="EIO" if falsified else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_after_it_outlived_a_long_restart(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0", 4.5)
    guests.wait(5)
    if falsified:
        disk.write()
    guests.fault("kill", "h0")
    disk.write(error="EIO")


@STORIES.of("restart", checks.check_exports)
def read_only_export_dies_of_another_reader(guests, calls, falsified):
    disk = guests.open("h0", "export")
    disk.do("share")
    guests.fault("kill", "h0")
    guests.open("h1").do("share" if falsified else "lock")
    disk.do("read", error="EIO")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_less_than_a_window(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0", 3.9 if falsified else 4.1)
    disk.write(error="EIO", seconds=5)


@STORIES.of("restart", checks.check_exports)
def switchover_fails_although_the_keeper_was_spared(guests, calls, falsified):
    guests.settings.keepers = int(falsified)
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    disk.do("fsync", target=SWITCHOVER, error="EIO")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_restart(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    if not falsified:
        guests.add("array", "fence", target="h0")
    disk.write(error="EIO")


@STORIES.of("restart", checks.check_exports)
def guest_finds_no_export_after_a_long_restart(guests, calls, falsified):
    disk = guests.holder("h0", "export")
    guests.fault("kill" if falsified else "abandon", "h0", 12)
    guests.add("array", "fence", target="h0")
    disk.write(seconds=20, error="ENOTCONN")


@STORIES.of("restart", checks.check_exports)
def export_dies_after_it_was_migrated_to(guests, calls, falsified):
    guests.holder("h1", "export")
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    if not falsified:
        guests.holder("h1")
    disk.write(error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_although_it_has_worked_since_its_stall(guests, calls, falsified):
    calls.add("h0", "use_open_file", handle=1)
    guests.fault("stall_fabric", "h0", 5)
    calls.wait(20)
    if falsified:
        calls.add("h0", "use_open_file", handle=1)
    calls.add("h0", "use_open_file", handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_is_down_long_after_its_restart(guests, calls, falsified):
    guests.fault("restart", "h0")
    guests.fault("stall_all", "*", 50 if falsified else 60)
    calls.wait(61)
    calls.add("h0", "attach", error="ENOTCONN")


@STORIES.of("P7", checks.check_space)
def append_finds_no_room_on_an_empty_volume(guests, calls, falsified):
    guests.add("inspector", "capacity", result=1 << 30)
    if not falsified:
        guests.holder("h1").do("reserve", length=1 << 30)
    calls.wait(1)
    calls.add("h0", "append", error="ENOSPC")


@STORIES.of("P2", checks.check_volume_in_use)
def check_finds_damage_in_use(guests, calls, falsified):
    calls.add("monitor", "check_in_use", result={"exit_code": 1, "output": "overlap" * falsified})


@STORIES.of("P2", checks.check_volume_in_use)
def check_crashes(guests, calls, falsified):
    calls.add("monitor", "check_in_use", result={"exit_code": -6 if falsified else 1, "output": ""})


@STORIES.of("P10", checks.check_removed_directories)
def directory_is_removed_with_a_name_in_it(guests, calls, falsified):
    calls.add("h0", "create_inside", path="parent/name", error="" if falsified else "ENOENT")
    calls.add("h1", "rmdir", path="parent")
    calls.add("inspector", "final_names", result={"children": []})


@STORIES.of("P10", checks.check_removed_directories)
def refused_name_exists(guests, calls, falsified):
    calls.add("h0", "create_inside", path="parent/name", error="ENOENT" if falsified else "EIO")
    calls.add("inspector", "final_names", result={"children": ["parent/name"]})


@STORIES.of("P1", checks.check_attributes)
def mode_goes_back_before_it_is_set_again(guests, calls, falsified):
    for mode in (0o600, 0o644) if falsified else (0o600, 0o644, 0o600):
        calls.add("h0", "set", result=mode)
    calls.add("h1", "get", result=0o600)
    calls.add("h0", "set", result=0o600)


@STORIES.of("P1", checks.check_attributes)
def read_changes_the_access_time(guests, calls, falsified):
    calls.add("h0", "set", result=5)
    calls.add("h1", "get", result=1_800_000_000 if falsified else 5)


@STORIES.of("ls", checks.check_listed_holders)
def holder_is_not_listed(guests, calls, falsified):
    image = guests.holder("h0")
    calls.wait(1)
    calls.add("monitor", "ls", result={f"{FILE:x}.1": None if falsified else "h0"})
    guests.wait(2)
    image.write()


@pytest.mark.parametrize("falsified", [False, True], ids=["true", "falsified"])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, falsified):
    guests, calls = Story(), Story()
    tell(guests, calls, falsified)
    history = History(guests.settings, guests.entries)
    violations = check(history, checks.grouped(calls.entries, lambda entry: entry.kind))
    assert {violation.promise for violation in violations} == ({promise} if falsified else set())
