"""The second table of src/daemon/name_history.h: sessions that no record shows.

As in test_taking_a_name.py, a host named kvm1 leaves writes on their way, and a spare asks for its name."""

import os
import subprocess

import pytest
from separate_machine import Machine
from test_shared_initiator_names import reuse_the_slot
from test_taking_a_name import (
    FORMER_HOSTS,
    NO_PORTAL,
    PLACES,
    Story,
    follows_an_unmount_with_a_path_down,
    follows_one_by_an_older_version,
    wait_for_its_notes,
)

from older_programs import built_from
from processes import program

OLDER, FORMATTED = "an older version may have left sessions", "a host of an earlier volume"


def format_again(story):
    subprocess.run([program("atsfs"), "format", story.urls[1], "--force", "--skip-qualify"], check=True)


def follows_an_unmount_that_left_no_name(story):
    return follows_one_by_an_older_version(story)


def finds_that_an_older_version_has_reused_that_slot(story):
    spare = follows_one_by_an_older_version(story)
    assert story.machine("peer", "peer", older=story.older).mounts()
    return spare


def fence_and_reuse(story):
    """Returns the place of the first copy of its record."""
    story.fence(story.owner(older=story.older))
    key = story.inspect("slot", "kvm1")["key"]
    assert story.machine("peer", "peer", older=story.older).mounts()
    reuse_the_slot(story, older=story.older)
    return key % PLACES


def finds_an_older_versions_only_copy_destroyed(story):
    spare = story.spare()  # a newcomer would be refused for another reason
    assert story.admits(spare)
    wait_for_its_notes(story, spare)
    spare.stop()
    story.san.fault("bad-sector", sectors=str(FORMER_HOSTS + fence_and_reuse(story)))
    return spare


def follows_a_format(story):
    story.fence(story.owner())
    format_again(story)
    return story.spare()


def follows_two(story):
    spare = follows_a_format(story)
    format_again(story)
    return spare


TABLE = [
    (follows_an_unmount_that_left_no_name, {"older": "c9a541fd"}, OLDER),
    (finds_that_an_older_version_has_reused_that_slot, {"older": "3b9bbe59"}, OLDER),
    (finds_an_older_versions_only_copy_destroyed, {"older": "3b9bbe59", "slots": 2}, OLDER),
    (follows_a_format, {}, FORMATTED),
    (follows_two, {}, FORMATTED),
]


@pytest.mark.parametrize("array", ["nexus", "name", "port", "initiator"])
@pytest.mark.parametrize(("tell", "volume", "refusal"), TABLE, ids=[row[0].__name__ for row in TABLE])
def test_no_unrecorded_write_lands_when_a_spare(cast, tmp_path_factory, array, tell, volume, refusal):
    older = built_from(volume["older"]) if "older" in volume else None
    story = Story(cast, tmp_path_factory.mktemp("site"), array, **volume | {"older": older})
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
    story = Story(cast, tmp_path_factory.mktemp("site"), "name", older=built_from("c9a541fd"))
    spare = follows_one_by_an_older_version(story)
    assert [spare.mounts(), spare.mounts()] == [False, False]
    assert story.late_writes() == []


def test_a_format_after_every_host_has_unmounted_asks_for_no_word(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator")
    reuse_the_slot(story)
    format_again(story)
    assert story.spare().mounts()


def test_commands_keep_out_no_host_before_the_upgrade(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", older=built_from("3b9bbe59"))
    machines = [story.machine(name, name) for name in ("kvm1", "kvm2")]
    assert all(story.admits(machine) for machine in machines)
    wait_for_its_notes(story, machines[1])
    for machine in machines:
        machine.lose_power()
        story.evict(machine.name)
    assert machines[1].mounts()


def late_writes_once_an_older_spare_has_more_sessions(story, end):
    """Its key stands under NAME alone, and the writes wait under NAME:path2."""
    follows_an_unmount_with_a_path_down(story, story.owner(story.urls[::-1], older=story.older))
    spare = story.owner(story.urls[1:], "kvm2", older=story.older)
    spare.options += ["--sessions", "1"]
    assert spare.mounts()
    end(spare)
    spare.program.write_text(spare.program.read_text().replace(program("atsfs", story.older), program("atsfs")))
    spare.options[-1] = "2"
    spare.mounts()
    assert story.san.held()
    return story.late_writes()


def test_an_older_versions_key_that_outlasts_a_power_cut_shows_nothing(cast, tmp_path_factory):
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", older=built_from("3b9bbe59"))
    assert late_writes_once_an_older_spare_has_more_sessions(story, Machine.lose_power) == []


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
