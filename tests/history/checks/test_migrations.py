"""The checks of multi-host users and of growth: each goes red when one fact is falsified."""

import pytest

from history.checks import commands, contents, deadlines, leases, migrations, progress, space
from history.checks.stories import FILE, Stories, Story
from history.clients import byte_image
from history.clients.export import SWITCHOVER
from history.clients.stamps import ZEROS
from history.faults import compound
from history.faults.schedule import draw
from history.settings import GIB, Settings

STORIES = Stories()


def write_bytes(image, values, offset, length):
    return values.take(image.do("write", offset=offset, length=length).id) * length


def read_bytes(image, values, data):
    image.do("read", length=len(data), result=byte_image.describe(data, values))


@STORIES.of("P1", contents.check_contents)
def write_undoes_one_byte_of_its_neighbour(story, falsified):
    image, values = story.holder("h0"), byte_image.ByteValues()
    first, second = write_bytes(image, values, 0, 7), write_bytes(image, values, 7, 9)
    image.do("fsync")
    read_bytes(story.holder("h1"), values, (first[:-1] + b"\0" if falsified else first) + second)


@STORIES.of("P6", contents.check_contents)
def byte_comes_back_from_beyond_a_truncate(story, falsified):
    image, values = story.holder("h0"), byte_image.ByteValues()
    data = write_bytes(image, values, 0, 9)
    image.do("truncate", offset=8)
    image.do("truncate", offset=20)
    read_bytes(image, values, data[: 9 if falsified else 8].ljust(20, b"\0"))


@STORIES.of("P6", contents.check_contents)
def byte_that_no_write_made(story, falsified):
    read_bytes(story.holder("h0"), byte_image.ByteValues(), b"\0\7\0" if falsified else bytes(3))


@STORIES.of("P1", contents.check_contents)
def target_misses_an_unflushed_write(story, falsified):
    source, target = story.holder("h0", "export"), story.open("h1", "export")
    last = source.write()
    source.do("fsync", target=SWITCHOVER)
    target.do("write", offset=GIB, length=512)
    target.read(ZEROS if falsified else last)


@STORIES.of("P4", contents.check_contents)
def target_with_no_lock_reads_from_an_old_map(story, falsified):
    source, target = story.holder("h0"), story.open("h1", writable=True)
    last = source.save()
    target.read(ZEROS if falsified else last)


@STORIES.of("P4", migrations.check_arrivals)
def named_successor_is_refused(story, falsified):
    story.holder("h0").do("handoff", target="h1")
    story.add("h1", "arrive", file=FILE, target="h0", error="EBUSY" * falsified)


@STORIES.of("P4", migrations.check_arrivals)
def source_is_refused_after_a_cancellation(story, falsified):
    source = story.holder("h0")
    source.do("handoff", target="h1")
    source.do("cancel_handoff")
    source.write(error="EBUSY" * falsified)


def vouch(source, **fields):
    source.story.add("h1", "vouch", file=FILE, target="h0", result=source.entry.id, **fields)
    return source


@STORIES.of("P4", migrations.check_rightful_guests)
def target_with_a_ticket_is_refused_its_lock(story, falsified):
    vouch(story.holder("h0")).do("close")
    story.fault("kill", "h2" if falsified else "h0")
    target = story.open("h1")
    story.add("h1", "rightful", file=FILE, target="h0", result=0)
    target.do("lock", error="EBUSY")


@STORIES.of("P4", migrations.check_rightful_guests)
def target_on_a_socket_is_refused(story, falsified):
    target = story.open("h1", "export")
    story.add("h1", "rightful", file=FILE, target="h0", result=0)
    target.write(error="EBUSY" * falsified)


@STORIES.of("P8", progress.check_errors)
def healthy_holders_ticket_is_not_taken(story, falsified):
    story.fault("pause", "h0")
    story.wait(6 if falsified else 0)
    vouch(story.holder("h0"), error="h0 holds the image, but is silent")


@STORIES.of("P4", leases.check_handoffs)
def third_host_slips_past_a_ticket(story, falsified):
    vouch(story.holder("h0")).do("close")
    if not falsified:
        story.add("h1", "withdraw", file=FILE)
    story.holder("h2")


@STORIES.of("P4", leases.check_handoffs)
def name_ends_with_a_target_that_cannot_have_had_the_image(story, falsified):
    source, target = vouch(story.holder("h0")), story.open("h1")
    target.do("start_qemu")
    for image in (target, source) if falsified else (source, target):
        image.do("close")
    story.holder("h2")


@STORIES.of("P5", leases.check_refusals)
def tickets_name_outlasts_its_cancellation(story, falsified):
    vouch(story.holder("h0")).do("close")
    story.add("h1", "withdraw", file=FILE, error="" if falsified else "ENOTCONN")
    story.add("h2", "unlink", file=FILE, error="EBUSY")


@STORIES.of("P5", leases.check_refusals)
def tickets_name_outlasts_its_minute(story, falsified):
    vouch(story.holder("h0")).do("close")
    story.wait(66 if falsified else 59)
    story.add("h2", "unlink", file=FILE, error="EBUSY")


@STORIES.of("P4", migrations.check_stale_guests)
def source_writes_behind_its_target(story, falsified):
    story.add("h0", "resume", result="written" if falsified else "refused")


@STORIES.of("P4", leases.check_handoffs)
def name_lapses_although_the_successor_is_back(story, falsified):
    story.fault("kill", "h1")
    story.wait(20)
    if falsified:
        story.add("h1", "attach")
    story.holder("h0").do("handoff", target="h1")
    story.holder("h2")


@STORIES.of("P5", leases.check_refusals)
def target_is_refused_a_free_image(story, falsified):
    target = story.open("h1", "export")
    story.add("array", "fence", target="h0" if falsified else "h1")
    target.write(error="EBUSY")


@STORIES.of("P4", leases.check_read_only_guests)
def read_only_guest_writes(story, falsified):
    story.add("h0", "forbidden_write", result="written" if falsified else "refused")


@STORIES.of("P4", leases.check_locks)
def image_changes_while_a_read_only_guests_daemon_is_down(story, falsified):
    disk = story.open("h0", "export")
    disk.do("share")
    story.fault("kill", "h0", 9)
    story.holder("h1")
    disk.do("read", error="" if falsified else "EIO")


@STORIES.of("P1", commands.check_copies)
def interrupted_copy_has_a_name(story, falsified):
    story.add("h0", "copy", path="copy", error="EIO")
    story.add("h1", "compare", path="copy", result="different" if falsified else "missing")


@STORIES.of("P1", commands.check_copies)
def finished_copy_is_missing(story, falsified):
    story.add("h0", "copy", path="copy")
    story.add("h1", "compare", path="copy", result="missing" if falsified else "same")


@STORIES.of("P5", deadlines.check_takeovers)
def takeover_comes_late(story, falsified):
    story.holder("h0").save()
    story.fault("pause", "h0", 90)
    story.wait(66 if falsified else 64)
    story.add("array", "fence", target="h0")


@STORIES.of("P9", progress.check_isolation)
def read_waits_for_space(story, falsified):
    story.settings.fill = 0.9
    story.holder("h0").do("read", seconds=4, target="pread" if falsified else "seek")


@STORIES.of("P9", progress.check_isolation)
def exported_discard_waits_for_space(story, falsified):
    story.settings.fill = 0.9
    story.holder("h0", "export" if falsified else "open").do("discard", seconds=4)


@STORIES.of("P7", space.check_final_fill)
def added_space_is_out_of_reach(story, falsified):
    story.add("inspector", "capacity", result=20 * GIB)
    story.add("h0", "grow", length=GIB)
    story.add("inspector", "filled", result=(20 if falsified else 21) * GIB)


@STORIES.of("P7", space.check_space)
def full_although_the_volume_has_grown(story, falsified):
    story.add("inspector", "capacity", result=GIB)
    image = story.holder("h0")
    image.do("reserve", length=GIB)
    story.add("h1", "grow", length=GIB, error="" if falsified else "EIO")
    image.write(error="ENOSPC")


@pytest.mark.parametrize("falsified", [False, True], ids=["true", "falsified"])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, falsified):
    story = Story()
    tell(story, falsified)
    assert story.broken(check) == ({promise} if falsified else set())


def test_no_compound_faults_leave_the_random_faults_as_they_are():
    settings = Settings(hosts=48, seconds=600, fault_gap=1.2)
    assert compound.all_faults(settings) == draw(settings)


def test_an_hour_meets_every_kind_of_compound_fault():
    settings = Settings(hosts=48, seconds=3600, fault_gap=1.2, compound_faults=100)
    faults = compound.all_faults(settings)
    long = {fault.kind for fault in faults if fault.seconds == compound.LONG_SECONDS}
    assert long >= {"kill", "stall_all"}
    assert {fault.kind for fault in faults} >= {"busy", "stall_old_sessions", "abandon"}
    assert any(
        sum(other.at == fault.at for other in faults) > 48
        for fault in faults
        if fault.kind == "power_cycle"
    ), "no blackout"
