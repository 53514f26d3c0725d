"""The checks of the two deadlines: each goes red when one fact is doctored."""

import pytest

from history.checks import deadlines
from history.doctor import Stories, Story

STORIES = Stories()


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_read_takes_a_host_over(story, doctored):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    image = story.open("h1")
    image.do("read") if doctored else image.write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def nobody_waits_for_the_window(story, doctored):
    story.fault("pause", "h0", 40)
    story.wait(7 if doctored else 31)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_write_to_another_image_takes_a_host_over(story, doctored):
    story.holder("h2" if doctored else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.open("h1").write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_writer_does_not_wait_for_the_grace(story, doctored):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(3 if doctored else 4)
    story.open("h1").write()
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def one_takeover_brings_on_another(story, doctored):
    story.fault("kill", "h2")
    story.add("array", "fence", target="h2", result="h1" if doctored else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P8", deadlines.check_early_takeovers)
def a_resume_of_another_image_takes_a_host_over(story, doctored):
    disk = story.holder("h1")
    boot = story.add("h1", "boot", result=[disk.entry.id])
    story.holder("h2" if doctored else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
    story.add("h1", "resume_guest", target=f"{boot.id:x}", result={"state": "refused"})
    story.add("array", "fence", target="h0", result="h1")


APPEND = {"kind": "append", "path": "errands/ledger0"}
MOVE = {"kind": "move", "path": "errands/boxes/box0"}
LABEL = {"kind": "set", "path": "errands/ledger0", "target": "xattr"}
DRAFT = {"kind": "reach", "path": "errands/own/1"}
# What the victim was doing, the recoverer's errand that is a need, and a change that makes it none.
ERRANDS = {
    "another host's": (APPEND, APPEND, {"host": "h2"}),
    "another file": (APPEND, APPEND, {"path": "errands/ledger1"}),
    "an attribute of a held file": (APPEND, APPEND, LABEL),
    "reading an attribute": (LABEL, LABEL, {"kind": "get"}),
    "a name that is not locked": (APPEND, APPEND, MOVE),
    "a listing": (MOVE, MOVE, {"kind": "walk"}),
    "an open": (MOVE, DRAFT, {"path": "errands/ledger0"}),
    "one that ended before the grace": (APPEND, APPEND, {"seconds": 1}),
}


@pytest.mark.parametrize("doctored", [False, True])
@pytest.mark.parametrize("victims, need, change", ERRANDS.values(), ids=ERRANDS)
def test_an_errand_excuses_a_takeover_only_if_it_is_a_need(victims, need, change, doctored):
    story = Story(hosts=3, long_window=30)
    story.errand("h0", **victims)
    story.fault("pause", "h0", 20)
    story.errand(**{"host": "h1", "seconds": 7} | need | (change if doctored else {}))
    story.time = 6
    story.add("array", "fence", target="h0", result="h1")
    assert story.broken(deadlines.check_early_takeovers) == ({"P8"} if doctored else set())


@STORIES.of("P8", deadlines.check_early_takeovers)
def an_errand_takes_over_a_host_that_had_long_let_go(story, doctored):
    story.errand("h0", **APPEND)
    story.wait(5 if doctored else 0)
    story.fault("pause", "h0", 20)
    story.errand("h1", seconds=7, **APPEND)
    story.add("array", "fence", target="h0", result="h1")


@STORIES.of("P5", deadlines.check_needs)
def a_writer_is_refused_after_the_grace(story, doctored):
    story.holder("h0")
    story.fault("pause", "h0", 20)
    story.wait(9 if doctored else 4)
    story.open("h1").write(error="EBUSY")


@pytest.mark.parametrize("doctored", [False, True])
@pytest.mark.parametrize("tell, check, promise", STORIES)
def test_story(tell, check, promise, doctored):
    story = Story(hosts=3, long_window=30)
    tell(story, doctored)
    assert story.broken(check) == ({promise} if doctored else set())
