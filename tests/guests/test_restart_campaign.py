"""Guests that migrate while their daemons restart: the short form of restart_campaign.py."""

import pytest
from restart_campaign import DISKS, Campaign


@pytest.mark.campaign
@pytest.mark.parametrize("disk", DISKS, ids=str)
def test_a_migrating_guest_outlives_its_daemons(make_fleet, disk):
    Campaign(make_fleet(latency="200us"), disk, seed=1).run(kills=20)
