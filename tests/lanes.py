"""The order in which a parallel run hands out tests (`--dist loadgroup`): long pieces first.

A lane is a row of tests that one worker runs in turn. Each file is a lane, so its tests share their
fixtures and never load the machine together. The many short tests that need neither come last, one
at a time, so that all workers end together. `@pytest.mark.xdist_group(NAME)` makes another lane.
"""

import pytest

# Whatever takes more than two minutes in one piece, the longest first.
FIRST = [
    "tests/operations/test_guide.py",
    "tests/history/test_history_runs.py",
    "tests/storage/",
    "tests/known/test_known_kernel_devices.py",
    "tests/known/test_known_arrays.py",
    "tests/storage/test_writing_through.py",
    "tests/guests/test_libvirt.py",
    "tests/guests/test_long_silences.py",
    "tests/guests/test_restart_campaign.py",
    "tests/known/",
    "tests/filesystem/",
]


def is_single(test):
    return test.get_closest_marker("compute") or (
        test.nodeid.startswith("tests/guests/") and test.path.name != "test_libvirt.py")


def place(test):
    listed = (rank for rank, start in enumerate(FIRST) if test.nodeid.startswith(start))
    return next(listed, len(FIRST) + bool(is_single(test)))


def arrange(tests):
    for test in tests:
        if not is_single(test) and not test.get_closest_marker("xdist_group"):
            test.add_marker(pytest.mark.xdist_group(test.path.stem))
    tests.sort(key=place)
