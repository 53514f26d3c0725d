import contextlib
import os

import pytest
from machines import WRONG_DATA, Fleet


@pytest.fixture
def make_fleet(make_lab, tmp_path_factory):
    """Takes the arguments of Lab. No guest of any test may ever have read wrong data."""
    shared = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        shared = shared.parent
    fleets = []

    def make(hosts=2, size="16G", **options):
        fleets.append(stack.enter_context(Fleet(make_lab(hosts=hosts, size=size, **options), shared)))
        return fleets[-1]

    with contextlib.ExitStack() as stack:
        yield make
        for fleet in fleets:
            print(fleet.consoles())
    assert not any(machine.said(WRONG_DATA) for fleet in fleets for machine in fleet.machines)
