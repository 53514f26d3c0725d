"""Guests that migrate while their daemons restart: the short form of restart_campaign.py."""

import pytest
from machines import VHOST
from restart_campaign import DISKS, Campaign

from lab_host import RESTART


@pytest.mark.parametrize("disk", DISKS, ids=str)
def test_a_migrating_guest_outlives_its_daemons(make_fleet, disk):
    Campaign(make_fleet(latency="200us"), disk, seed=1).run(kills=4 if disk == VHOST else 20)


def test_an_export_can_switch_over_in_the_middle_of_a_planned_restart(make_fleet):
    fleet = make_fleet(latency="1ms")
    fleet.create_image(VHOST)
    source = fleet.wake(fleet.lab.hosts[0], VHOST).start_load()
    target = fleet.target(fleet.lab.hosts[1], VHOST)
    source.host.kill_daemon(RESTART)
    source.migrate_to(target)
    source.kill()
    source.host.start()
    target.wait_for_progress().finish_load()
