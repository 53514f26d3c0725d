"""The format of the last release does not say whether an earlier volume has left sessions."""

import subprocess

import pytest
from test_commands_late_writes import ARRAYS
from test_taking_a_name import Story

from older_programs import LAST_RELEASE, built_from
from processes import program


@pytest.mark.parametrize("array", ARRAYS)
def test_no_write_lands_after_an_older_versions_format(cast, tmp_path_factory, array):
    story = Story(cast, tmp_path_factory.mktemp("site"), array, older=built_from(LAST_RELEASE))
    story.fence(story.owner(older=story.older))
    subprocess.run([program("atsfs", story.older), "format", story.urls[1], "--force", "--skip-qualify"], check=True)
    spare = story.spare()
    assert spare.mounts() == (array != "initiator")
    assert story.late_writes() == []
    if array == "initiator":
        assert spare.mounts_once_vouched_for()
        spare.stop()
        assert spare.mounts()
