"""`atsfs resize` or `unprotect` loses its answer, and repeats itself."""

import os

import pytest
from mounted import MiB
from test_commands_once import answer_lost, settle


@pytest.mark.parametrize("size, code", [(MiB, 1), (2 * MiB, 0), (3 * MiB, 1)])
def test_a_repeated_resize_leaves_the_size_that_was_set_since(pair, here, there, size, code):
    (here / "disk").write_bytes(bytes(MiB))
    settle(pair)
    with answer_lost(pair.hosts[0], "resize", here / "disk", "2M") as command:
        os.truncate(there / "disk", size)
        settle(pair)
    assert (len((there / "disk").read_bytes()), command.returncode) == (size, code)


def test_a_repeated_unprotect_spares_a_later_protection(pair, here, there):
    (here / "gold").write_bytes(b"gold")
    settle(pair)
    pair.atsfs("protect", here / "gold")
    with answer_lost(pair.hosts[0], "unprotect", here / "gold") as command:
        pair.atsfs("protect", there / "gold")
    with pytest.raises(PermissionError):
        (there / "gold").unlink()
    assert command.returncode == 1
    pair.atsfs("unprotect", there / "gold")
