"""The checks of resuming: each goes red when one fact is doctored."""

import pytest

from history.checks import contents, resumes
from history.doctor import FILE, Stories, Story
from history.stamps import ZEROS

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
def resumed_behind_a_writer(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h1").write(error="" if doctored else "EBUSY")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_behind_an_unused_lease_on_its_backing_image(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **OTHER).do("lock" if doctored else "share")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_under_an_overlay(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **({} if doctored else OTHER)).do("share")
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resume_and_rival_both_win_their_race(story, doctored):
    guest = Guest(story)
    guest.fail()
    guest.resume(seconds=1)
    story.wait(-0.5)
    story.open("h1", **OTHER).do("lock")
    story.wait(1)
    guest.disk.write(error="" if doctored else "EIO")


@STORIES.of("resume", resumes.check_resumed)
def a_stopped_daemon_excuses_a_later_rival(story, doctored):
    guest = Guest(story, "export")
    story.fault("restart", "h0")
    if doctored:
        guest.disk.write()
    story.open("h1").do("lock")
    guest.fail()
    guest.resume()


@STORIES.of("resume", resumes.check_resumed)
def resumed_without_its_lock(story, doctored):
    guest = Guest(story, before_boot=["exclude"] if doctored else ["exclude", "admit"])
    guest.fail()
    guest.resume()


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_lock_that_it_had_given_up(story, doctored):
    guest = Guest(story, before_boot=["exclude", "admit"] if doctored else ["exclude"])
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_reader_of_its_backing_image(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h1", **(OTHER if doctored else {})).do("share")
    guest.resume("refused", "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refusal_blames_the_wrong_host(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h2" if doctored else "h1").write()
    guest.resume("refused", "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refusal_names_nobody(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.open("h1").write()
    guest.resume("refused", "no" if doctored else "/disk: h1 has held the file since")


@STORIES.of("resume", resumes.check_refused)
def refused_though_all_was_flushed(story, doctored):
    guest = Guest(story)
    guest.disk.save() if doctored else guest.disk.write()
    story.fault("power_cycle", "*")
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_cache_was_lost_before_its_write(story, doctored):
    guest = Guest(story)
    steps = [guest.disk.write, lambda: story.fault("power_cycle", "*")]
    for step in steps[:: -1 if doctored else 1]:
        step()
        story.wait(1)
    guest.fail()
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_cache_is_protected(story, doctored):
    story.settings.cache = "protected"
    guest = Guest(story)
    guest.disk.write()
    story.fault("drop" if doctored else "expose_cache", "*")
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
def refused_though_its_write_had_failed_before_the_cache_was_lost(story, doctored):
    guest = Guest(story)
    lose_an_unanswered_write(story, guest, seconds=0.5 if doctored else 2)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_an_unanswered_write_though_it_writes_through(story, doctored):
    guest = Guest(story, "export")
    if doctored:
        story.add("h0", "no_write_cache", result=guest.disk.entry.id)
    lose_an_unanswered_write(story, guest)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_for_an_unanswered_write_from_before_its_last_resume(story, doctored):
    guest = Guest(story)
    lose_an_unanswered_write(story, guest)
    guest.resume("resumed" if doctored else "suspended")
    guest.fail()
    guest.resume("refused")


def refuse_for_lack_of_proof(story, steps=("discard",), peers_fault="kill", joins_early=False):
    guest = Guest(story)
    for step in steps:
        guest.disk.do(step)
    story.fault(peers_fault, "h2")
    events = [guest.fail, lambda: story.add("array", "login", target="h2")]
    for event in events[:: -1 if joins_early else 1]:
        event()
        story.wait(3)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_refused)
def refused_though_its_discard_was_flushed(story, doctored):
    refuse_for_lack_of_proof(story, steps=["discard", "fsync" if doctored else "discard"])


@STORIES.of("resume", resumes.check_refused)
def refused_though_it_had_freed_nothing(story, doctored):
    refuse_for_lack_of_proof(story, steps=["write" if doctored else "discard"])


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_peer_had_only_reconnected(story, doctored):
    refuse_for_lack_of_proof(story, peers_fault="drop" if doctored else "kill")


@STORIES.of("resume", resumes.check_refused)
def refused_though_the_peer_joined_before_the_takeover(story, doctored):
    refuse_for_lack_of_proof(story, joins_early=doctored)


@STORIES.of("resume", resumes.check_refused)
def refused_for_a_kill_that_overwrote_nothing(story, doctored):
    guest = Guest(story, "export")
    guest.disk.write()
    story.wait(1)
    story.fault("kill", "h0", 8)
    guest.disk.write(offset=8192 * doctored, seconds=9, error="EIO")
    guest.resume("refused")


@STORIES.of("P3", resumes.check_suspended)
def another_disk_works_before_the_resume(story, doctored):
    guest = Guest(story)
    guest.fail()
    guest.resume("unlisted" if doctored else "resumed")
    guest.base.read(ZEROS)


@STORIES.of("P3", resumes.check_suspended)
def held_request_is_carried_out_before_the_resume(story, doctored):
    guest = Guest(story, "hold")
    guest.fence()
    guest.resume("suspended")
    guest.disk.write(seconds=2)
    story.wait(1 if doctored else -1)
    guest.resume()


@STORIES.of("P3", resumes.check_suspended)
def write_of_a_suspended_guest_lands(story, doctored):
    guest = Guest(story)
    in_flight = guest.fail()
    later = guest.disk.write(error="EIO")
    guest.resume()
    guest.disk.read(later if doctored else in_flight)


@STORIES.of("P3", resumes.check_suspended)
def refusal_is_taken_back(story, doctored):
    guest = Guest(story)
    guest.fence()
    guest.resume("refused" if doctored else "suspended")
    guest.resume()
    guest.disk.write()


@STORIES.of("resume", resumes.check_going_on)
def resumed_guest_fails_again(story, doctored):
    guest = Guest(story)
    guest.fail()
    guest.resume()
    guest.disk.write(error="EIO") if doctored else guest.fail()


@STORIES.of("resume", resumes.check_going_on)
def resumed_guest_dies_of_a_restart(story, doctored):
    guest = Guest(story, "export")
    guest.fail()
    guest.resume()
    story.fault("kill", "h0", 1 if doctored else 6)
    guest.disk.write(error="EIO", seconds=7)


@STORIES.of("resume", resumes.check_held)
def held_request_fails_unasked(story, doctored):
    guest = Guest(story, "hold")
    guest.fence()
    guest.disk.write(error="EIO", seconds=2)
    story.wait(1 if doctored else -1)
    guest.resume("refused")


@STORIES.of("resume", resumes.check_held)
def held_request_outlasts_the_refusal(story, doctored):
    guest = Guest(story, "hold")
    guest.fence()
    write = guest.disk.do("write", error="EIO", seconds=20 if doctored else 2)
    story.time = write.start + 1
    guest.resume("refused")


@STORIES.of("resume", resumes.check_decided)
def guest_stays_suspended_in_the_calm(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.fault("pause", "h1", 1 if doctored else 20)
    for _ in range(20):
        guest.resume("suspended", seconds=1)
    guest.resume()


@STORIES.of("resume", resumes.check_decided)
def guest_waits_for_another_host_for_ever(story, doctored):
    guest = Guest(story)
    guest.fail()
    story.fault("pause", "h1", 100)
    for _ in range(80 if doctored else 60):
        guest.resume("unlisted", seconds=1)


@STORIES.of("P8", contents.check_contents)
def resumed_though_an_unflushed_write_was_lost(story, doctored):
    guest = Guest(story)
    write = guest.disk.write()
    story.fault("power_cycle", "*")
    guest.fence()
    guest.resume()
    guest.disk.read(ZEROS if doctored else write)


@STORIES.of("P3", contents.check_contents)
def failed_write_is_sent_again_after_the_resume(story, doctored):
    guest = Guest(story)
    failed = guest.fail()
    guest.resume()
    guest.disk.read(ZEROS if doctored else failed)
    guest.disk.read(failed)


@pytest.mark.parametrize("doctored", [False, True])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, doctored):
    story = Story(hosts=3)
    tell(story, doctored)
    assert story.broken(check) == ({promise} if doctored else set())
