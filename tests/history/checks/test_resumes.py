"""The checks of resuming: each goes red when one fact is falsified."""

import pytest

from history.checks import contents, resumes
from history.checks.stories import FILE, Stories, Story
from history.clients.stamps import ZEROS
from history.settings import MIB

STORIES = Stories()
OTHER = {"file": FILE + 1, "path": f"pool0/{FILE + 1:x}.1"}


class Guest:
    """On h0. Besides its disk it has a backing image, which is the file OTHER."""

    def __init__(self, story, way="mount", before_boot=()):
        self.story = story
        self.disk = story.holder("h0", "open" if way == "mount" else "export")
        self.base = story.open("h0", **OTHER)
        self.base.do("share")
        self.disk.do("fsync")
        for kind in before_boot:
            self.disk.do(kind)
        handles = [self.disk.entry.id, self.base.entry.id]
        self.id = story.add("h0", "boot", target=way, result=handles).id

    def fence(self):
        self.story.add("array", "fence", target="h0", result="h1")

    def fail(self):
        self.fence()
        return self.disk.write(error="EIO")

    def resume(self, state="resumed", problem="", **fields):
        result = {"state": state, "problem": problem}
        self.story.add("h0", "resume_guest", target=f"{self.id:x}", result=result, **fields)


@STORIES.of("resume", resumes.check_resumed)
def resumed_behind_a_writer(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h1").write(error="" if falsified else "EBUSY")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_behind_an_unused_lease_on_its_backing_image(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **OTHER).do("lock" if falsified else "share")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_under_an_overlay(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **({} if falsified else OTHER)).do("share")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resume_and_rival_both_win_their_race(story, falsified):
    guest = Guest(story)
    guest.fail()
    guest.resume(seconds=1)
    story.wait(-0.5)
    story.open("h1", **OTHER).do("lock")
    story.wait(1)
    guest.disk.write(error="" if falsified else "EIO")


@STORIES.of("resume", resumes.check_resumed)
def a_stopped_daemon_excuses_a_later_rival(story, falsified):
    guest = Guest(story, "export")
    story.fault("restart", "h0")
    if falsified:
        guest.disk.write()
    story.open("h1").do("lock")
    guest.fail()
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_without_its_lock(story, falsified):
    guest = Guest(story, before_boot=["exclude"] if falsified else ["exclude", "admit"])
    guest.fail()
    guest.resume()


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_lock_that_it_had_given_up(story, falsified):
    guest = Guest(story, before_boot=["exclude", "admit"] if falsified else ["exclude"])
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_reader_of_its_backing_image(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **(OTHER if falsified else {})).do("share")
    guest.resume("refused", "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refusal_blames_the_wrong_host(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h2" if falsified else "h1").write()
    guest.resume("refused", "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refusal_names_nobody(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.open("h1").write()
    guest.resume("refused", "no" if falsified else "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refused_though_all_was_flushed(story, falsified):
    guest = Guest(story)
    guest.disk.save() if falsified else guest.disk.write()
    story.fault("power_cycle", "*")
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_cache_was_lost_before_its_write(story, falsified):
    guest = Guest(story)
    steps = [guest.disk.write, lambda: story.fault("power_cycle", "*")]
    for step in steps[:: -1 if falsified else 1]:
        step()
        story.wait(1)
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_cache_is_protected(story, falsified):
    story.settings.cache = "protected"
    guest = Guest(story)
    guest.disk.write()
    story.fault("drop" if falsified else "expose_cache", "*")
    story.fault("power_cycle", "*")
    story.wait(1)
    guest.fail()
    guest.resume("refused")


def lose_an_unanswered_write(story, guest, seconds=2):
    guest.disk.write(error="EIO", seconds=seconds)
    story.wait(1 - seconds)
    story.fault("power_cycle", "*")
    story.wait(2)


@STORIES.of("resume", resumes.check_refused)
def refused_though_its_write_had_failed_before_the_cache_was_lost(story, falsified):
    guest = Guest(story)
    lose_an_unanswered_write(story, guest, seconds=0.5 if falsified else 2)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_an_unanswered_write_though_it_writes_through(story, falsified):
    guest = Guest(story, "export")
    if falsified:
        story.add("h0", "no_write_cache", result=guest.disk.entry.id)
    lose_an_unanswered_write(story, guest)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_an_unanswered_write_from_before_its_last_resume(story, falsified):
    guest = Guest(story)
    lose_an_unanswered_write(story, guest)
    guest.resume("resumed" if falsified else "suspended")
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_because_a_peer_joined_after_its_discard(story, falsified):
    guest = Guest(story)
    guest.disk.do("discard")
    story.fault("kill", "h2")
    guest.fail()
    story.wait(3)
    story.add("array", "login", target="h2")
    story.wait(3)
    guest.resume("refused" if falsified else "resumed")


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_kill_that_overwrote_nothing(story, falsified):
    guest = Guest(story, "export")
    guest.disk.write()
    story.wait(1)
    story.fault("kill", "h0", 8)
    guest.disk.write(offset=8192 * falsified, seconds=9, error="EIO")
    guest.resume("refused")


@STORIES.of("P3", resumes.check_suspended)
def another_disk_works_before_the_resume(story, falsified):
    guest = Guest(story)
    guest.fail()
    guest.resume("unlisted" if falsified else "resumed")
    guest.base.read(ZEROS)


@STORIES.of("P3", resumes.check_suspended)
def held_request_is_carried_out_before_the_resume(story, falsified):
    guest = Guest(story, "hold")
    guest.fence()
    guest.resume("suspended")
    guest.disk.write(seconds=2)
    story.wait(1 if falsified else -1)
    guest.resume()


@STORIES.of("P3", resumes.check_suspended)
def write_of_a_suspended_guest_lands(story, falsified):
    guest = Guest(story)
    in_flight = guest.fail()
    later = guest.disk.write(error="EIO")
    guest.resume()
    guest.disk.read(later if falsified else in_flight)


@STORIES.of("P3", resumes.check_suspended)
def refusal_is_taken_back(story, falsified):
    guest = Guest(story)
    guest.fence()
    guest.resume("refused" if falsified else "suspended")
    guest.resume()
    guest.disk.write()


@STORIES.of("resume", resumes.check_going_on)
def resumed_guest_fails_again(story, falsified):
    guest = Guest(story)
    guest.fail()
    guest.resume()
    guest.disk.write(error="EIO") if falsified else guest.fail()


@STORIES.of("resume", resumes.check_going_on)
def resumed_guest_dies_of_a_restart(story, falsified):
    guest = Guest(story, "export")
    guest.fail()
    guest.resume()
    story.fault("kill", "h0", 1 if falsified else 6)
    guest.disk.write(error="EIO", seconds=7)


@STORIES.of("resume", resumes.check_held)
def held_request_fails_unasked(story, falsified):
    guest = Guest(story, "hold")
    guest.fence()
    guest.disk.write(error="EIO", seconds=2)
    story.wait(1 if falsified else -1)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_held)
def held_request_outlasts_the_refusal(story, falsified):
    guest = Guest(story, "hold")
    guest.fence()
    write = guest.disk.do("write", error="EIO", seconds=20 if falsified else 2)
    story.time = write.start + 1
    guest.resume("refused")


@STORIES.of("resume", resumes.check_decided)
def guest_stays_suspended_in_the_calm(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.fault("pause", "h1", 1 if falsified else 20)
    for _ in range(20):
        guest.resume("suspended", seconds=1)
    guest.resume()


@STORIES.of("resume", resumes.check_decided)
def guest_waits_for_another_host_for_ever(story, falsified):
    guest = Guest(story)
    guest.fail()
    story.fault("pause", "h1", 100)
    for _ in range(80 if falsified else 60):
        guest.resume("unlisted", seconds=1)


@STORIES.of("P8", contents.check_contents)
def resumed_though_an_unflushed_write_was_lost(story, falsified):
    guest = Guest(story)
    write = guest.disk.write()
    story.fault("power_cycle", "*")
    guest.fence()
    guest.resume()
    guest.disk.read(ZEROS if falsified else write)


@STORIES.of("P3", contents.check_contents)
def failed_write_is_sent_again_after_the_resume(story, falsified):
    guest = Guest(story)
    failed = guest.fail()
    guest.resume()
    guest.disk.read(ZEROS if falsified else failed)
    guest.disk.read(failed)


@STORIES.of("P3", resumes.check_suspended)
def a_size_in_doubt_is_no_suspension(story, falsified):
    guest = Guest(story)
    story.fault("run_out_of_space", "h1" if falsified else "h0", 2)
    guest.disk.do("truncate", error="EIO")
    guest.disk.write()


@STORIES.of("P3", resumes.check_suspended)
def a_full_array_excuses_no_other_failure_of_a_guest(story, falsified):
    guest = Guest(story)
    story.fault("run_out_of_space", "h0", 2)
    guest.fail()
    guest.disk.write(error="" if falsified else "EIO")


@STORIES.of("P1", contents.check_contents)
def large_read_stops_short_at_a_fence_before_a_resume(story, falsified):
    guest = Guest(story)
    guest.disk.write(offset=2 * MIB)
    guest.disk.do("fsync")
    guest.fence()
    guest.disk.do("read", offset=MIB, length=2 * MIB, result=[[MIB, ZEROS]])
    guest.disk.do("fsync", error="" if falsified else "EIO")
    guest.resume()
    guest.disk.write()


@pytest.mark.parametrize("falsified", [False, True])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, falsified):
    story = Story(hosts=3)
    tell(story, falsified)
    assert story.broken(check) == ({promise} if falsified else set())
