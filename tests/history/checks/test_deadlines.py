"""The checks of the two deadlines: each goes red when one fact is falsified."""

import pytest

from history.checks import deadlines
from history.checks.stories import Stories, Story

STORIES = Stories()


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_read_takes_a_host_over(story, falsified):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    image = story.open("h1")
    image.do("read") if falsified else image.write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def nobody_waits_for_the_window(story, falsified):
    story.fault("pause", "h0", 40)
    story.wait(7 if falsified else 31)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_write_to_another_image_takes_a_host_over(story, falsified):
    story.holder("h2" if falsified else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.open("h1").write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_writer_does_not_wait_for_the_grace(story, falsified):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(3 if falsified else 4)
    story.open("h1").write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def one_takeover_brings_on_another(story, falsified):
    story.fault("kill", "h2")
    story.add("array", "fence", target="h2", result="h1" if falsified else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_resume_of_another_image_takes_a_host_over(story, falsified):
    disk = story.holder("h1")
    boot = story.add("h1", "boot", result=[disk.entry.id])
    story.holder("h2" if falsified else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.add("h1", "resume_guest", target=f"{boot.id:x}", result={"state": "refused"})
    story.add("array", "fence", target="h0", result="h1")


APPEND = {"kind": "append", "path": "small_files/log0"}
MOVE = {"kind": "move", "path": "small_files/movable/dir0"}
ATTRIBUTE = {"kind": "set", "path": "small_files/log0", "target": "xattr"}
DRAFT = {"kind": "open_path", "path": "small_files/own/1"}
# What the victim was doing, the recoverer's call that is a need, and a change that makes it none.
CALLS = {
    "another host's": (APPEND, APPEND, {"host": "h2"}),
    "another file": (APPEND, APPEND, {"path": "small_files/log1"}),
    "an attribute of a held file": (APPEND, APPEND, ATTRIBUTE),
    "reading an attribute": (ATTRIBUTE, ATTRIBUTE, {"kind": "get"}),
    "a name that is not locked": (APPEND, APPEND, MOVE),
    "a listing": (MOVE, MOVE, {"kind": "walk"}),
    "an open": (MOVE, DRAFT, {"path": "small_files/log0"}),
    "one that ended before the grace": (APPEND, APPEND, {"seconds": 1}),
}


@pytest.mark.parametrize("falsified", [False, True])
@pytest.mark.parametrize("victims, need, change", CALLS.values(), ids=CALLS)
def test_a_call_excuses_a_takeover_only_if_it_is_a_need(victims, need, change, falsified):
    story = Story(hosts=3, long_window=30)
    story.small_file_call("h0", **victims)
    story.fault("pause", "h0", 20)
    story.small_file_call(**{"host": "h1", "seconds": 7} | need | (change if falsified else {}))
    story.time = 6
    story.add("array", "fence", target="h0", result="h1")
    assert story.broken(deadlines.check_early_takeovers) == ({"P8"} if falsified else set())


@STORIES.of("P8", deadlines.check_early_takeovers)
def an_append_takes_over_a_host_that_had_long_let_go(story, falsified):
    story.small_file_call("h0", **APPEND)
    story.wait(5 if falsified else 0)
    story.fault("pause", "h0", 20)
    story.small_file_call("h1", seconds=7, **APPEND)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P5", deadlines.check_needs)
def a_writer_is_refused_after_the_grace(story, falsified):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(9 if falsified else 4)
    story.open("h1").write(error="EBUSY")


@pytest.mark.parametrize("falsified", [False, True])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, falsified):
    story = Story(hosts=3, long_window=30)
    tell(story, falsified)
    assert story.broken(check) == ({promise} if falsified else set())
