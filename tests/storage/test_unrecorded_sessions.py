"""The second table of src/daemon/name_history.h: sessions that no record shows.

As in test_taking_a_name.py, a host named kvm1 leaves writes on their way, and a spare asks for its name."""

import os
import subprocess

import pytest
from test_shared_initiator_names import reuse_the_slot
from test_taking_a_name import FORMER_HOSTS, NO_PORTAL, PLACES, Story

from processes import program

FORMATTED = "a host of an earlier volume"


def format_again(story):
    subprocess.run([program("atsfs"), "format", story.urls[1], "--force", "--skip-qualify"], check=True)


def fence_and_reuse(story):
    """Returns the place of the first copy of its record."""
    story.fence(story.owner(older=story.older))
    key = story.inspect("slot", "kvm1")["key"]
    assert story.machine("peer", "peer", older=story.older).mounts()
    reuse_the_slot(story, older=story.older)
    return key % PLACES


def follows_a_format(story):
    story.fence(story.owner())
    format_again(story)
    return story.spare()


def follows_two(story):
    spare = follows_a_format(story)
    format_again(story)
    return spare


TABLE = [
    (follows_a_format, {}, FORMATTED),
    (follows_two, {}, FORMATTED),
]


@pytest.mark.parametrize("array", ["nexus", "name", "port", "initiator"])
@pytest.mark.parametrize(("tell", "volume", "refusal"), TABLE, ids=[row[0].__name__ for row in TABLE])
def test_no_unrecorded_write_lands_when_a_spare(cast, tmp_path_factory, array, tell, volume, refusal):
    story = Story(cast, tmp_path_factory.mktemp("site"), array, **volume)
    spare = tell(story)
    assert story.san.held()
    has_mounted = spare.mounts()
    assert story.late_writes() == []
    assert has_mounted == (array in ("nexus", "port"))
    if not has_mounted:
        assert refusal in spare.log_tail(1)
        spare.options.append("--no-old-writes")
        assert spare.mounts()
        spare.stop()
        spare.options.pop()
        assert spare.mounts()


def test_a_second_try_is_refused_although_the_first_left_its_observer_holding_the_reservation(cast, tmp_path_factory):
    """LIO then keeps out the other sessions of that name, as if it told them apart."""
    story = Story(cast, tmp_path_factory.mktemp("site"), "name")
    story.fence(story.owner())
    for superblock in ("0", "2048"):  # so that the format cannot tell which ISIDs that host had
        story.san.fault("bad-sector", sectors=superblock)
    format_again(story)
    spare = story.spare()
    assert [spare.mounts(), spare.mounts()] == [False, False]
    assert story.late_writes() == []


def test_a_format_after_every_host_has_unmounted_asks_for_no_word(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator")
    reuse_the_slot(story)
    format_again(story)
    assert story.spare().mounts()


def garble(story, place):
    """One of the array's files begins with the LUN's first MiB."""
    offset, found = (FORMER_HOSTS + place % PLACES) * 512, 0
    for path in (story.san.directory / "lun").iterdir():
        with path.open("r+b") as stripes:
            if b"kvm1" in os.pread(stripes.fileno(), 512, offset):
                found += os.pwrite(stripes.fileno(), b"garbage!" * 64, offset)
    assert found == 512


@pytest.mark.parametrize("is_mended", [False, True], ids=["garbled", "mended"])
def test_garbage_in_both_copies_of_a_former_host_is_no_blank(cast, tmp_path_factory, is_mended):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", slots=2)
    place = fence_and_reuse(story)
    for copy in (place, place // 8 * 8 + 8):
        garble(story, copy)
    if is_mended:
        mender = story.machine("kvm3", "kvm3")
        mender.options.append("--no-old-writes")
        assert mender.mounts()
        mender.stop()
    spare = story.spare()
    has_mounted = spare.mounts()
    assert story.late_writes() == []
    assert not has_mounted
    assert ("has lost the record" if is_mended else "are damaged") in spare.log_tail(1)


def test_garbage_in_one_copy_after_another_loses_nothing(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", slots=2)
    place = fence_and_reuse(story)
    for copy in (place, place // 8 * 8 + 8):
        garble(story, copy)
        reuse_the_slot(story)
    spare = story.spare()
    assert not spare.mounts()
    assert NO_PORTAL in spare.log_tail(1)
