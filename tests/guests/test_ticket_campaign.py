"""Guests that migrate among failing hosts and stale QEMUs: the short form of ticket_campaign.py."""

import contextlib

import pytest
from ticket_campaign import LAB, WAYS, journey_on, travel


@pytest.mark.campaign
@pytest.mark.parametrize("way", WAYS)
def test_only_the_rightful_guest_writes_and_it_always_goes_on(make_fleet, way):
    with contextlib.ExitStack() as stack:
        journey = journey_on(stack, make_fleet(**LAB), way, seed=way)
        travel(journey, migrations=4)
    assert journey.tally["stale guests told to go on"] > 0
