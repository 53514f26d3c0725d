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
def one_takeover_brings_on_another(story, doctored):
    story.fault("kill", "h2")
    story.add("array", "fence", target="h2", result="h1" if doctored else "h0")
    story.fault("pause", "h0", 20)
    story.wait(7)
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
