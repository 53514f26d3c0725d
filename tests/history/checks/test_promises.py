"""Each check passes a true story, and goes red when one fact of it is falsified."""

import pytest

from history.checks import commands, contents, leases, names, progress, space, verdict
from history.checks.audit import Auditor
from history.checks.stories import BLOCK, FILE, PATH, Stories, Story
from history.clients.file_export import THROUGH_A_FILE
from history.clients import stamps
from history.clients.stamps import ZEROS
from history.settings import MIB

STORIES = Stories()


@STORIES.of("P1", contents.check_contents)
def saved_write_is_lost_in_a_crash(story, falsified):
    saved = story.holder("h0").save()
    story.fault("kill", "h0")
    story.holder("h1").read(ZEROS if falsified else saved)


@STORIES.of("P1", contents.check_contents)
def power_cut_may_lose_only_what_was_not_saved(story, falsified):
    image = story.holder("h0")
    older = image.save()
    image.write()
    if falsified:
        image.do("fsync")
    story.fault("power_cycle", "*")
    image.read(older)


@STORIES.of("P8", contents.check_contents)
def size_stays_at_the_first_block_of_a_write(story, falsified):
    image = story.holder("h0")
    image.do("write", offset=MIB - BLOCK, length=2 * BLOCK, seconds=10)
    story.wait(0 if falsified else -5)
    image.do("size", result=MIB)


@STORIES.of("P1", contents.check_contents)
def large_read_stops_short_on_a_handle_that_works(story, falsified):
    image = story.open("h0")
    image.do("write", offset=MIB, length=BLOCK)
    image.do("fsync")
    story.fault("evict", "h0")
    image.do("read", length=2 * MIB, result=[[MIB, ZEROS]])
    image.do("fsync", error="" if falsified else "EIO")


@STORIES.of("P1", contents.check_contents)
def large_read_stops_short_while_the_array_fails_commands(story, falsified):
    image = story.open("h0")
    image.do("write", offset=MIB, length=BLOCK)
    image.do("fsync")
    story.fault("fail_commands", "h0", 2)
    story.wait(2.1 if falsified else 1.9)
    image.do("read", length=2 * MIB, result=[[MIB, ZEROS]])
    image.do("fsync")


@STORIES.of("P1", contents.check_contents)
def large_read_stops_short_before_its_host_fails(story, falsified):
    image = story.open("h0")
    image.do("write", offset=MIB, length=BLOCK)
    image.do("fsync")
    image.do("read", length=2 * MIB, result=[[MIB, ZEROS]], seconds=10)
    story.wait(5 if falsified else -5)
    story.fault("kill", "h0")
    story.wait(10)
    image.do("fsync", error="ENOTCONN")


@STORIES.of("P1", contents.check_contents)
def reader_lags_too_long(story, falsified):
    reader = story.open("h1")
    story.holder("h0").save()
    story.wait(2.1 if falsified else 1.9)
    reader.read(ZEROS)


@STORIES.of("P1", contents.check_contents)
def reader_does_not_wait_for_a_stalled_writer(story, falsified):
    reader = story.open("h1")
    story.holder("h0").save()
    story.fault("stall_fabric", "h0", 10)
    story.wait(2.1 if falsified else 1.9)
    reader.read(ZEROS)


@STORIES.of("P3", contents.check_contents)
def stalled_write_lands_on_the_successors(story, falsified):
    stalled = story.holder("h0").do("write", length=BLOCK, error="EIO")
    successor = story.holder("h1")
    newer = successor.save()
    stalled.end = story.time + 90
    successor.read(stalled.id if falsified else newer)


@STORIES.of("P3", contents.check_contents)
def stalled_write_lands_after_the_successor_looked(story, falsified):
    image = story.holder("h0")
    saved, stalled = image.save(), image.write(error="EIO")
    successor = story.holder("h1")
    successor.read(saved if falsified else stalled)
    successor.read(stalled)


@STORIES.of("P3", leases.check_one_writer)
def fenced_host_gets_no_error(story, falsified):
    zombie = story.holder("h0")
    story.fault("pause", "h0", 10)
    story.add("array", "fence", target="h0", result="h1")
    story.holder("h1")
    zombie.write(error="" if falsified else "EIO")


@STORIES.of("P4", leases.check_one_writer)
def image_is_taken_from_a_live_holder(story, falsified):
    holder = story.holder("h0")
    story.open("h1").write(error="" if falsified else "EBUSY")
    holder.do("close")


@STORIES.of("P4", contents.check_contents)
def refused_write_has_an_effect(story, falsified):
    holder = story.holder("h0")
    refused = story.open("h1").write(error="EBUSY")
    holder.read(refused if falsified else ZEROS)


@STORIES.of("P4", contents.check_contents)
def handoff_loses_a_flushed_write(story, falsified):
    source = story.holder("h0")
    flushed = source.save()
    source.do("handoff", target="h1")
    story.holder("h1").read(ZEROS if falsified else flushed)


@STORIES.of("P4", leases.check_locks)
def backing_image_changes_under_its_reader(story, falsified):
    reader = story.open("h0")
    reader.do("share")
    story.open("h1").write(error="" if falsified else "EBUSY")
    reader.read(ZEROS)


@STORIES.of("P4", leases.check_handoffs)
def third_host_slips_into_a_handoff(story, falsified):
    story.holder("h0").do("handoff", target="h1")
    story.open("h2").write(error="" if falsified else "EBUSY")


@STORIES.of("P5", leases.check_refusals)
def dead_host_keeps_its_image(story, falsified):
    image = story.holder("h0")
    story.fault("abandon", "h0")
    image.do("close", error="ENOTCONN")
    story.wait(66 if falsified else 64)
    story.open("h1").write(error="EBUSY")


@STORIES.of("P5", leases.check_refusals)
def stalled_host_keeps_its_image(story, falsified):
    image = story.holder("h0")
    story.fault("stall_fabric", "h0", 90)
    story.wait(66 if falsified else 64)
    story.open("h1").write(error="EBUSY")
    image.do("close")


@STORIES.of("P5", leases.check_refusals)
def closed_image_is_still_busy(story, falsified):
    image = story.holder("h0")
    if falsified:
        image.do("close")
    story.open("h1").write(error="EBUSY")
    if not falsified:
        image.do("close")


@STORIES.of("P5", leases.check_refusals)
def old_descriptor_is_refused_though_the_file_only_grew(story, falsified):
    old, peers = story.open("h1"), story.holder("h0")
    peers.do("truncate", offset=(200 if falsified else 50) * BLOCK)
    peers.do("close")
    old.write(error="EBUSY")


@STORIES.of("P5", leases.check_refusals)
def write_under_a_lock_is_refused_for_a_shrink(story, falsified):
    old, peers = story.open("h1"), story.holder("h0")
    peers.do("truncate")
    peers.do("close")
    old.do("lock" if falsified else "size")
    old.write(error="EBUSY")


@STORIES.of("P5", leases.check_refusals)
def descriptor_is_refused_for_a_shrink_just_before_it(story, falsified):
    peers = story.holder("h0")
    early = story.open("h1")
    peers.do("truncate")
    late = story.open("h1")
    peers.do("close")
    (late if falsified else early).write(error="EBUSY")


def shrink_during_a_fault(story):
    peers = story.holder("h0")
    story.add("array", "fault", path="fail_commands", target="h0")
    story.wait(story.settings.window - 0.01)
    peers.do("truncate", seconds=0.01)
    return peers


@STORIES.of("P5", leases.check_refusals)
def descriptor_is_refused_for_a_shrink_long_before_it(story, falsified):
    peers = shrink_during_a_fault(story)
    story.wait(2.1 if falsified else 1.9)
    new = story.open("h1")
    peers.do("close")
    story.wait(story.settings.reclaim_deadline)
    new.write(error="EBUSY")


@STORIES.of("P5", leases.check_refusals)
def descriptor_is_refused_for_a_shrink_that_was_published(story, falsified):
    peers = shrink_during_a_fault(story)
    early = story.open("h1")
    peers.do("close")
    late = story.open("h1")
    story.wait(story.settings.reclaim_deadline)
    (late if falsified else early).write(error="EBUSY")


@STORIES.of("P6", contents.check_contents)
def read_returns_another_files_bytes(story, falsified):
    image = story.holder("h0")
    write = image.save()
    data = stamps.stamped(FILE + falsified, write, 0, BLOCK)
    image.do("read", length=BLOCK, result=stamps.describe(data, FILE, 0))


@STORIES.of("P6", contents.check_contents)
def read_returns_bytes_from_elsewhere_in_the_file(story, falsified):
    image = story.holder("h0")
    data = stamps.stamped(FILE, image.save(), MIB * falsified, BLOCK)
    image.do("read", length=BLOCK, result=stamps.describe(data, FILE, 0))


@STORIES.of("P6", contents.check_contents)
def sector_is_damaged(story, falsified):
    image = story.holder("h0")
    data = bytearray(stamps.stamped(FILE, image.save(), 0, BLOCK))
    data[-1] ^= falsified
    image.do("read", length=BLOCK, result=stamps.describe(bytes(data), FILE, 0))


@STORIES.of("P6", contents.check_contents)
def discarded_bytes_come_back(story, falsified):
    image = story.holder("h0")
    write = image.save()
    image.do("discard", length=MIB)
    image.read(write if falsified else ZEROS)


@STORIES.of("P7", space.check_space)
def enospc_on_a_volume_with_room(story, falsified):
    story.add("inspector", "capacity", result=1000 * MIB)
    image = story.holder("h0")
    image.do("reserve", length=(900 if falsified else 995) * MIB)
    image.write(offset=2000 * MIB, error="ENOSPC")


@STORIES.of("P7", space.check_space)
def array_has_room_again(story, falsified):
    story.add("inspector", "capacity", result=1000 * MIB)
    image = story.holder("h0")
    story.fault("run_out_of_space", "h0", 2)
    story.wait(2.1 if falsified else 1.9)
    image.write(error="ENOSPC")


@STORIES.of("P8", progress.check_errors)
def array_fails_another_hosts_commands(story, falsified):
    image = story.holder("h0")
    story.fault("fail_commands", "h1" if falsified else "h0", 1)
    image.write(error="EIO")


@STORIES.of("P8", progress.check_errors)
def ticket_is_lost_only_with_its_own_guests_daemon(story, falsified):
    older = story.holder("h0")
    story.fault("kill", "h0")
    story.wait(10)
    story.holder("h0").save()
    newer = story.holder("h0", kind="export")
    story.add("h0", "ticket", path=older.entry.path, result=(newer if falsified else older).entry.id, error="EIO")


@STORIES.of("P8", progress.check_errors)
def full_array_leaves_a_size_in_doubt(story, falsified):
    image = story.holder("h0")
    story.fault("run_out_of_space", "h0", 2)
    image.write(error="EIO", offset=0 if falsified else 1 << 40)


@STORIES.of("P8", progress.check_errors)
def full_array_gives_a_guest_no_eio(story, falsified):
    image = story.holder("h0")
    if falsified:
        image.do("start_qemu")
    story.fault("run_out_of_space", "h0", 2)
    image.write(error="EIO", offset=1 << 40)


@STORIES.of("P8", progress.check_errors)
def full_array_may_give_eio_once_a_guests_process_has_ended(story, falsified):
    image = story.holder("h0")
    image.do("start_qemu", target="ends_at_once")
    if falsified:
        image.do("lock")
    story.fault("run_out_of_space", "h0", 2)
    image.write(error="EIO", offset=1 << 40)


@STORIES.of("P8", progress.check_errors)
def full_array_leaves_no_doubt_of_a_size_that_another_has_synced(story, falsified):
    earlier = story.holder("h0")
    earlier.do("fsync")
    earlier.do("close")
    story.fault("run_out_of_space", "h0", 2)
    story.open("h0").write(error="EIO", offset=0 if falsified else 1 << 40)


@STORIES.of("P8", progress.check_errors)
def full_array_fails_a_host_that_had_to_resend(story, falsified):
    image = story.holder("h0")
    story.fault("run_out_of_space", "h0", 2)
    story.add("array", "disconnect", target="h0", result=1)
    image.write(error="EIO" if falsified else "ENOSPC")


@STORIES.of("P8", progress.check_errors)
def failed_command_costs_later_requests(story, falsified):
    image = story.holder("h0")
    story.fault("fail_commands", "h0", 1)
    if not falsified:
        story.add("array", "failed_flush", target="h0")
    story.wait(2)
    image.write(error="EIO")


@STORIES.of("P8", progress.check_evictions)
def odd_answers_cost_a_takeover(story, falsified):
    story.fault("feign_success" if falsified else "cut", "h0", 10)
    story.wait(6)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P7", space.check_space)
def full_array_refuses_a_read(story, falsified):
    story.add("inspector", "capacity", result=1000 * MIB)
    image = story.holder("h0")
    story.fault("run_out_of_space", "h0", 2)
    image.do("read", target="pread" if falsified else "copy", error="ENOSPC")


@STORIES.of("P7", space.check_space)
def full_volume_refuses_a_handoff(story, falsified):
    story.add("inspector", "capacity", result=2 * MIB)
    story.holder("h0").do("handoff" if falsified else "write", error="ENOSPC")


@STORIES.of("P7", space.check_space)
def full_array_refuses_a_handoff_only_where_it_ran(story, falsified):
    story.add("inspector", "capacity", result=1000 * MIB)
    image = story.holder("h0")
    story.fault("run_out_of_space", "h1", 2)
    image.do("handoff", target="h1", result="h0" if falsified else "h1", error="ENOSPC")


@STORIES.of("P7", space.check_space)
def full_volume_refuses_a_close(story, falsified):
    story.add("inspector", "capacity", result=2 * MIB)
    image = story.holder("h0")
    if not falsified:
        story.fault("run_out_of_space", "h0", 2)
    image.do("close", error="ENOSPC")


@STORIES.of("P10", contents.check_contents)
def close_does_not_publish(story, falsified):
    image = story.holder("h0")
    image.write()
    image.do("close", error="" if falsified else "ENOSPC")
    story.open("h1").read(ZEROS)


@STORIES.of("P10", contents.check_contents)
def only_a_close_without_space_may_publish_nothing(story, falsified):
    image = story.holder("h0")
    image.write()
    image.do("close", error="EAGAIN" if falsified else "ENOSPC")
    story.open("h1").read(ZEROS)


@STORIES.of("P1", contents.check_contents)
def guest_without_a_cache_loses_a_write(story, falsified):
    image = story.holder("h0", "export")
    if falsified:
        story.add("h0", "no_write_cache", result=image.entry.id)
    image.write()
    story.fault("power_cycle", "*")
    story.fault("kill", "h0")
    story.holder("h1").read(ZEROS)


@STORIES.of("test", verdict.check_exports_were_used)
def no_exported_guest_ever_ran(story, falsified):
    story.settings.exports = 1
    story.holder("h0")
    story.open("h1", "export") if falsified else story.holder("h1", "export")


@STORIES.of("test", verdict.check_exports_were_used)
def no_file_export_was_ever_written(story, falsified):
    story.settings.file_exports = 1
    story.holder("h0")
    story.entries[0].result = "mount" if falsified else THROUGH_A_FILE


@STORIES.of("limit", commands.check_caps)
def cap_stays_behind_on_its_host(story, falsified):
    story.settings.cap = 100
    story.add("h0", "cap", file=FILE)
    story.wait(3)
    image = story.holder("h1", "export")
    for _ in range(60):
        image.write()
        story.wait(0.005 if falsified else 0.008)


@STORIES.of("test", verdict.check_workers)
def workers_stay_idle(story, falsified):
    story.settings.eager = 2
    story.add("machine", "on_workers", target="h0", result=7)
    story.add("machine", "on_workers", target="h0" if falsified else "h1", result=7)


@STORIES.of("P3", verdict.check_resets)
def no_reset_follows_a_preemption_that_aborts_nothing(story, falsified):
    story.settings.array_profile = "all"
    story.fault("pause", "h0" if falsified else "h1", 5)
    story.wait(3)
    story.add("array", "undrained_write", target="h1", result=2.5)


@STORIES.of("P7", space.check_final_fill)
def space_has_leaked(story, falsified):
    story.add("inspector", "capacity", result=1000 * MIB)
    story.add("inspector", "filled", result=(989 if falsified else 991) * MIB)


@STORIES.of("P8", progress.check_errors)
def stall_without_takeover_gives_an_error(story, falsified):
    image = story.holder("h0")
    story.fault("stall_fabric", "h0", 10)
    if not falsified:
        story.add("array", "fence", target="h0", result="h1")
    image.write(error="EIO")


@STORIES.of("P8", progress.check_errors)
def error_after_the_host_had_recovered(story, falsified):
    story.fault("kill", "h0")
    story.wait(1)
    if falsified:
        story.holder("h0").save()
    story.open("h0").write(error="EIO")


@STORIES.of("P8", progress.check_evictions)
def host_is_evicted_when_all_stalled(story, falsified):
    story.fault("stall_fabric", "*" if falsified else "h0", 90)
    story.wait(91)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P9", progress.check_isolation)
def neighbours_stall_delays_a_healthy_host(story, falsified):
    image = story.holder("h0")
    story.fault("stall_fabric", "h1" if falsified else "h0", 10)
    image.write(seconds=5)


@STORIES.of("P9", progress.check_isolation)
def only_overload_excuses_a_delay(story, falsified):
    write = story.holder("h0").do("write", length=BLOCK, seconds=5)
    story.time = write.start
    story.add("machine", "overload", seconds=1 if falsified else 4, result=["h0"])


@STORIES.of("P10", contents.check_contents)
def close_does_not_publish_the_data(story, falsified):
    image = story.holder("h0")
    write = image.write()
    image.do("close")
    story.open("h1").read(ZEROS if falsified else write)


@STORIES.of("P10", contents.check_contents)
def close_does_not_publish_the_size(story, falsified):
    image = story.holder("h0")
    image.do("truncate", offset=5 * MIB)
    image.do("close")
    story.open("h1").do("size", result=101 * BLOCK if falsified else 5 * MIB)


@STORIES.of("P10", names.check_names)
def new_name_is_not_found(story, falsified):
    story.open("h0", "create").do("close")
    story.open("h1", error="ENOENT" if falsified else "")


@STORIES.of("P10", names.check_names)
def old_name_is_still_listed(story, falsified):
    story.open("h0", "create").do("close")
    story.add("h0", "rename", file=FILE, path=PATH, target=f"pool0/{FILE:x}.2")
    story.add("h1", "list", path="pool0", result=[f"{FILE:x}.2"] + [f"{FILE:x}.1"] * falsified)


@STORIES.of("P10", names.check_names)
def interrupted_rename_loses_the_file(story, falsified):
    story.open("h0", "create").do("close")
    story.add("h0", "rename", file=FILE, path=PATH, target=f"pool1/{FILE:x}.2", error="EIO")
    story.add("inspector", "final_listing", result=[] if falsified else [FILE])


@STORIES.of("P10", names.check_publications)
def replaced_file_is_still_found(story, falsified):
    versions = {}
    for file in (1, 2):
        versions[file] = story.open("h0", "create", file=file).write()
        story.add("h0", "publish", file=file, target="published/0")
    found = 1 if falsified else 2
    story.add("h1", "fetch", path="published/0", file=found, result=[[BLOCK, versions[found]]])


@STORIES.of("P2", verdict.check_volume)
def volume_is_inconsistent(story, falsified):
    story.add("inspector", "volume_check", result={"exit_code": int(falsified), "output": ""})


@STORIES.of("progress", progress.check_progress)
def system_refuses_everything(story, falsified):
    while story.time < story.settings.end:
        for host in story.settings.names:
            image = story.open(host)
            image.write(error="EAGAIN" if falsified else "")
            image.do("fsync")
        story.wait(10)


def save_until(story, end):
    """Every host, every second. Then one more save of h0's takes two minutes."""
    images = [story.holder(host) for host in story.settings.names]
    while story.time < end:
        for image in images:
            image.save()
        story.wait(1)
    images[0].write(seconds=120)
    for image in images:
        image.do("fsync")


@STORIES.of("progress", progress.check_progress)
def wait_after_the_load_needs_a_socket(story, falsified):
    story.settings.fill, story.settings.migrating_guests = 0.995, int(not falsified)
    save_until(story, story.settings.end)


@STORIES.of("progress", progress.check_progress)
def wait_after_the_load_needs_a_full_volume(story, falsified):
    story.settings.fill, story.settings.migrating_guests = 0 if falsified else 0.995, 1
    save_until(story, story.settings.end)


@STORIES.of("progress", progress.check_progress)
def socket_excuses_no_wait_during_the_load(story, falsified):
    story.settings.fill, story.settings.migrating_guests = 0.995, 1
    save_until(story, story.settings.end - 100 * falsified)


@STORIES.of("progress", progress.check_errors)
def request_hangs(story, falsified):
    story.holder("h0").write(error="no answer" if falsified else "")


@STORIES.of("progress", progress.check_exits)
def daemon_aborts(story, falsified):
    story.fault("cut", "h0", 10)
    story.add("machine", "exit", target="h0", result={"code": -6 if falsified else 1})


@STORIES.of("test", verdict.check_completeness)
def run_is_cut_short(story, falsified):
    for kind in ["capacity", "final_listing", "volume_check", "audit"] + ["filled"] * (not falsified):
        story.add("inspector", kind, result={})


@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_check_goes_red_only_on_the_falsified_record(tell, check, promise):
    for falsified in (False, True):
        story = Story()
        tell(story, falsified)
        assert story.broken(check) == ({promise} if falsified else set())


REGISTER = {"event": "executed", "op": "reserve_out", "action": "register", "status": "good"}
TAKEOVER = [
    {**REGISTER, "host": "h0", "action_key": "a"},
    {**REGISTER, "host": "h1", "action_key": "b"},
    {**REGISTER, "host": "h1", "action": "preempt_and_abort", "action_key": "a"},
    {
        **REGISTER,
        "host": "h1",
        "action": "preempt_and_abort",
        "action_key": "a",
        "event": "drained",
    },
    {**REGISTER, "host": "h0", "action_key": "c"},
]


@pytest.mark.parametrize(
    "sent_key, key, changed, late",
    [
        ("c", "c", True, False),  # the new incarnation's own write
        ("a", "0", False, False),  # the old one's, refused
        ("a", "a", True, True),
        ("a", "c", True, True),  # the old one's, carried out under the new registration
        ("0", "c", True, True),
    ],
)
def test_audit_finds_a_write_of_a_fenced_incarnation(sent_key, key, changed, late):
    auditor = Auditor()
    write = {
        "event": "executed" if changed else "refused",
        "op": "write",
        "host": "h0",
        "sent_key": sent_key,
        "key": key,
        "changed": changed,
    }
    events = [kind for line in [*TAKEOVER, write] for kind, _ in auditor.digest(line)]
    assert events == ["fence"] + ["late_write"] * late


def test_audit_takes_a_reset_for_the_end_of_a_preemption_that_does_not_drain():
    auditor = Auditor()
    undrained = TAKEOVER[:3]
    reset = [
        {"op": "management", "event": event, "host": "h1", "session": 7}
        for event in ("executed", "drained")
    ]
    key = undrained[-1]["action_key"]
    write = dict(event="executed", op="write", host="h0", sent_key=key, key=key, changed=True)
    lines = [*undrained, write, reset[0], write, reset[1], write]
    events = [kind for line in lines for kind, _ in auditor.digest({**line, "time": 0})]
    assert events == ["fence", "undrained_write", "reset", "late_write"]


def test_audit_takes_the_removal_of_a_leavers_key_for_no_fence_and_allows_it_no_write():
    key = "a7750fdab05997ff"
    order = dict(event="executed", op="reserve_out", action_key=key)
    lines = [
        dict(order, host="h0", action="register"),
        dict(order, host="h1", action="preempt"),
        dict(event="executed", op="write", host="h0", sent_key=key, key=key, changed=True),
    ]
    auditor = Auditor()
    assert [kind for line in lines for kind, _ in auditor.digest(line)] == ["late_write"]


@pytest.mark.parametrize("sense, failed", [("03/0c00", True), ("02/0401", False)])
def test_audit_tells_a_failed_flush_from_one_that_is_put_off(sense, failed):
    line = dict(event="refused", op="flush", host="h0", status="error", sense=sense)
    assert [kind for kind, _ in Auditor().digest(line)] == ["failed_flush"] * failed
