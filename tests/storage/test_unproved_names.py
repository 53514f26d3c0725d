"""A restart from an older version asks whether the array keeps one key for a name, and meets a fault."""

import contextlib
from urllib.parse import urlsplit

import pytest
from relay import Relay
from test_taking_a_name import Story, follows_an_unmount_with_a_path_down

from older_programs import built_from
from processes import program, wait_until

UNPROVED = "uses no further NAME:pathN"


def upgrade(story, host):
    host.kill()
    host.program.write_text(host.program.read_text().replace(program("atsfs", story.older), program("atsfs")))


@pytest.mark.parametrize("array", ["nexus", "initiator"])
def test_the_answer_is_right_although_the_first_path_is_down(cast, tmp_path_factory, array):
    story = Story(cast, tmp_path_factory.mktemp("site"), array, older=built_from("3b9bbe59"))
    follows_an_unmount_with_a_path_down(story, story.owner(story.urls[::-1], older=story.older))
    way = cast.enter_context(contextlib.closing(Relay(urlsplit(story.urls[1]).port)))
    spare = story.owner([story.urls[1].replace(f":{way.array_port}/", f":{way.port}/")], "kvm2", older=story.older)
    spare.options += ["--sessions", "1"]
    assert spare.mounts()
    upgrade(story, spare)
    way.close()
    spare.url += "," + story.urls[1]
    before = spare.log_text().count("is mounted on")
    spare.start(wait=False)
    wait_until(lambda: UNPROVED in spare.log_text() or spare.log_text().count("is mounted on") > before,
               "its answer", 180)
    assert (UNPROVED in spare.log_text()) == (array == "initiator")
    assert story.late_writes() == []


def test_a_busy_array_is_asked_again(cast, tmp_path_factory):
    def refusals():
        return story.san.counters()["kvm1"]["reserve_out"]["failed"]

    story = Story(cast, tmp_path_factory.mktemp("site"), "nexus", older=built_from("3b9bbe59"))
    host = story.owner(story.urls[1:], older=story.older)
    assert host.mounts()
    upgrade(story, host)
    before = refusals()
    story.san.fault("busy", host="kvm1", op="reserve_out")
    host.start(wait=False)
    wait_until(lambda: refusals() > before + 100, "more refusals than one command gets", 120)
    story.san.clear()
    wait_until(lambda: host.log_text().count("is mounted on") == 2, "the mount", 180)
    assert UNPROVED not in host.log_text()
