"""Each check of errands/ passes a true story, and goes red when one fact of it is doctored."""

import pytest

from history.checks.history import History
from history.doctor import FILE, Stories, Story
from history.errands import checks, work
from history.export import SWITCHOVER

STORIES = Stories()


@STORIES.of("P1", checks.check_ledgers)
def synced_append_is_damaged_by_the_next(guests, errands, doctored):
    first, second = (work.line_of(errands.add(host, "append").id) for host in ("h0", "h1"))
    data = (first[:-9] + bytes(9) if doctored else first) + second
    errands.add("inspector", "ledger", result=work.lines_in(data))


@STORIES.of("P1", checks.check_ledgers)
def refused_append_takes_effect(guests, errands, doctored):
    append = errands.add("h0", "append", error="EBUSY" if doctored else "EIO")
    errands.add("inspector", "ledger", result=[append.id])


@STORIES.of("P4", checks.check_ledgers)
def appends_change_places(guests, errands, doctored):
    lines = [errands.add(host, "append").id for host in ("h0", "h1")]
    errands.add("inspector", "ledger", result=lines[:: -1 if doctored else 1])


@STORIES.of("P1", checks.check_attributes)
def attribute_goes_back(guests, errands, doctored):
    errands.add("h0", "set", result=1)
    errands.add("h1", "set", result=2, error="" if doctored else "EIO")
    errands.add("h0", "get", result=1)


@STORIES.of("P10", checks.check_races)
def name_has_two_winners(guests, errands, doctored):
    errands.add("h0", "race", path="name")
    errands.add("h1", "race", path="name", error="" if doctored else "EEXIST")
    errands.add("inspector", "stock", result={"races": ["name"]})


@STORIES.of("P1", checks.check_races)
def won_name_is_lost(guests, errands, doctored):
    errands.add("h0", "race", path="name", error="" if doctored else "EIO")
    errands.add("inspector", "stock", result={"races": []})


@STORIES.of("lock", checks.check_sections)
def two_hosts_hold_one_lock(guests, errands, doctored):
    errands.add("h0", "section", 1)
    errands.wait(-0.5 if doctored else 0)
    errands.add("h1", "section", 1)


@STORIES.of("restart", checks.check_open_files)
def open_file_dies_with_its_daemon(guests, errands, doctored):
    guests.settings.keepers = 1
    image = guests.holder("h0")
    guests.fault("kill", "h0", 1 if doctored else 6)
    image.write(error="EIO", seconds=7)


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_that_nobody_disturbed(guests, errands, doctored):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    errands.add("h0", "move", 2, path="box0", error="EIO")
    errands.wait(-1)
    for peer in range(1, 9):
        errands.add(f"h{peer}", "move", path="box1" if doctored else "box0")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_whose_receipt_is_still_there(guests, errands, doctored):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    errands.add("h0", "move", 2, path="box0", error="EIO")
    errands.wait(-1)
    for peer in [*range(1, 8), 1 if doctored else 8]:
        errands.add(f"h{peer}", "move", path="box0")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_of_an_attribute(guests, errands, doctored):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    errands.add("h0", "set", 2, target="xattr", error="EIO" if doctored else "")
    errands.wait(-1)
    errands.add("h1", "set", target="xattr")


@STORIES.of("P8", checks.check_errors)
def restart_fails_a_change_of_owner(guests, errands, doctored):
    guests.settings.keepers = 1
    guests.fault("kill", "h0", 1)
    errands.add("h0", "set", 2, target="owner", error="EIO" if doctored else "")
    errands.wait(-1)
    errands.add("h1", "set", target="xattr")


@STORIES.of("ls", checks.check_rolls)
def resumed_guest_is_not_listed(guests, errands, doctored):
    image = guests.holder("h0")
    boot = guests.add("h0", "boot", result=[image.entry.id])
    guests.wait(1)
    guests.add("h0", "resume_guest", target=f"{boot.id:x}", result={"state": "resumed"})
    errands.wait(2 if doctored else 0.5)
    errands.add("surveyor", "roll", result={image.entry.path: None})
    guests.wait(2)
    image.write()


@STORIES.of("P10", checks.check_boxes)
def directories_vanish_into_a_loop(guests, errands, doctored):
    errands.add("inspector", "stock", result={"boxes": work.BOXES[2 if doctored else 0 :]})


@STORIES.of("P3", checks.check_failed_handles)
def failed_handle_works_again(guests, errands, doctored):
    errands.add("h0", "poke", handle=1, error="EIO")
    errands.add("h0", "poke", handle=1, error="" if doctored else "EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_after_a_short_stall(guests, errands, doctored):
    guests.fault("stall_fabric", "h0", 2.6 if doctored else 5)
    errands.add("h0", "poke", seconds=6, handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_although_one_path_works(guests, errands, doctored):
    guests.settings.stale_window = 15
    guests.fault("stall_fabric", "h0", 30)
    if doctored:
        guests.add("array", "one_path", target="h0")
    errands.add("h0", "poke", seconds=31, handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def attribute_is_refused_for_a_lease(guests, errands, doctored):
    errands.add("h0", "set" if doctored else "append", error="EBUSY")


@STORIES.of("P8", checks.check_errors)
def path_is_stale_without_a_move(guests, errands, doctored):
    errands.add("h1", "move")
    errands.wait(0 if doctored else -0.0015)
    errands.add("h0", "walk", error="ESTALE")


@STORIES.of("P7", checks.check_guests_errors)
def not_ready_without_the_wait(guests, errands, doctored):
    guests.holder("h0").write(seconds=1 if doctored else 65, error="EAGAIN")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_lost_cache(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("power_cycle", "*")
    guests.fault("kill", "h0")
    disk.do("read", error="EIO" if doctored else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_kill_after_a_lost_connection(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.add("array", "disconnect", target="h0", result=1)
    guests.add("array", "login", target="h0", result=2)
    guests.fault("kill", "h0")
    guests.add("array", "disconnect", target="h0", result=2)
    disk.write(error="EIO" if doctored else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_daemon_that_was_joining(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    guests.add("array", "login", target="h0", result=2)
    guests.fault("stall_fabric", "h0", 1)
    guests.wait(1)
    guests.add("array", "disconnect", target="h0", result=2)
    disk.write(error="EIO" if doctored else "")


@STORIES.of("restart", checks.check_exports)
def export_dies_after_it_outlived_a_long_restart(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0", 4.5)
    guests.wait(5)
    if doctored:
        disk.write()
    guests.fault("kill", "h0")
    disk.write(error="EIO")


@STORIES.of("restart", checks.check_exports)
def read_only_export_dies_of_another_reader(guests, errands, doctored):
    disk = guests.open("h0", "export")
    disk.do("share")
    guests.fault("kill", "h0")
    guests.open("h1").do("share" if doctored else "lock")
    disk.do("read", error="EIO")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_less_than_a_window(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0", 3.9 if doctored else 4.1)
    disk.write(error="EIO", seconds=5)


@STORIES.of("restart", checks.check_exports)
def switchover_fails_although_the_keeper_was_spared(guests, errands, doctored):
    guests.settings.keepers = int(doctored)
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    disk.do("fsync", target=SWITCHOVER, error="EIO")


@STORIES.of("restart", checks.check_exports)
def export_dies_of_a_restart(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    if not doctored:
        guests.add("array", "fence", target="h0")
    disk.write(error="EIO")


@STORIES.of("restart", checks.check_exports)
def guest_finds_no_export_after_a_long_restart(guests, errands, doctored):
    disk = guests.holder("h0", "export")
    guests.fault("kill" if doctored else "abandon", "h0", 12)
    guests.add("array", "fence", target="h0")
    disk.write(seconds=20, error="ENOTCONN")


@STORIES.of("restart", checks.check_exports)
def export_dies_after_it_was_migrated_to(guests, errands, doctored):
    guests.holder("h1", "export")
    disk = guests.holder("h0", "export")
    guests.fault("kill", "h0")
    if not doctored:
        guests.holder("h1")
    disk.write(error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_fails_although_it_has_worked_since_its_stall(guests, errands, doctored):
    errands.add("h0", "poke", handle=1)
    guests.fault("stall_fabric", "h0", 5)
    errands.wait(20)
    if doctored:
        errands.add("h0", "poke", handle=1)
    errands.add("h0", "poke", handle=1, error="EIO")


@STORIES.of("P8", checks.check_errors)
def host_is_down_long_after_its_restart(guests, errands, doctored):
    guests.fault("restart", "h0")
    guests.fault("stall_all", "*", 50 if doctored else 60)
    errands.wait(61)
    errands.add("h0", "attach", error="ENOTCONN")


@STORIES.of("P7", checks.check_space)
def append_finds_no_room_on_an_empty_volume(guests, errands, doctored):
    guests.add("inspector", "capacity", result=1 << 30)
    if not doctored:
        guests.holder("h1").do("reserve", length=1 << 30)
    errands.wait(1)
    errands.add("h0", "append", error="ENOSPC")


@STORIES.of("P2", checks.check_surveys)
def check_finds_damage_in_use(guests, errands, doctored):
    errands.add("surveyor", "survey", result={"exit_code": 1, "output": "overlap" * doctored})


@STORIES.of("P2", checks.check_surveys)
def check_crashes(guests, errands, doctored):
    errands.add("surveyor", "survey", result={"exit_code": -6 if doctored else 1, "output": ""})


@STORIES.of("P10", checks.check_rooms)
def directory_is_removed_with_a_name_in_it(guests, errands, doctored):
    errands.add("h0", "lodge", path="room/name", error="" if doctored else "ENOENT")
    errands.add("h1", "demolish", path="room")
    errands.add("inspector", "stock", result={"lodgers": []})


@STORIES.of("P10", checks.check_rooms)
def refused_name_exists(guests, errands, doctored):
    errands.add("h0", "lodge", path="room/name", error="ENOENT" if doctored else "EIO")
    errands.add("inspector", "stock", result={"lodgers": ["room/name"]})


@STORIES.of("P1", checks.check_attributes)
def mode_goes_back_before_it_is_set_again(guests, errands, doctored):
    for mode in (0o600, 0o644) if doctored else (0o600, 0o644, 0o600):
        errands.add("h0", "set", result=mode)
    errands.add("h1", "get", result=0o600)
    errands.add("h0", "set", result=0o600)


@STORIES.of("P1", checks.check_attributes)
def read_changes_the_access_time(guests, errands, doctored):
    errands.add("h0", "set", result=5)
    errands.add("h1", "get", result=1_800_000_000 if doctored else 5)


@STORIES.of("ls", checks.check_rolls)
def holder_is_not_listed(guests, errands, doctored):
    image = guests.holder("h0")
    errands.wait(1)
    errands.add("surveyor", "roll", result={f"{FILE:x}.1": None if doctored else "h0"})
    guests.wait(2)
    image.write()


@pytest.mark.parametrize("doctored", [False, True], ids=["true", "doctored"])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, doctored):
    guests, errands = Story(), Story()
    tell(guests, errands, doctored)
    history = History(guests.settings, guests.entries)
    violations = check(history, checks.grouped(errands.entries, lambda entry: entry.kind))
    assert {violation.promise for violation in violations} == ({promise} if doctored else set())
