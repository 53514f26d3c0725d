"""Other commands on an idle image only delay its rollback."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import atsfs, take
from mounted import MiB, pattern


@pytest.mark.parametrize("rival", ["rollback", "create"])
@pytest.mark.parametrize("on_a_peer", [False, True])
def test_a_rollback_is_not_refused_for_another_command(here, there, rival, on_a_peer):
    (here / "disk").write_bytes(pattern("disk", MiB))
    snapshot, other = take(here / "disk", "s"), (there if on_a_peer else here) / "disk"
    with ThreadPoolExecutor() as threads:
        for round in range(20):
            commands = ("rollback", snapshot), (rival, f"{other}@{'s' if rival == 'rollback' else round}")
            list(threads.map(lambda words: atsfs("snapshot", *words), commands))
    assert (there / "disk").read_bytes() == pattern("disk", MiB)
