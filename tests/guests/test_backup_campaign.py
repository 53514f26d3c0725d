"""A guest is backed up while it migrates and its host dies: the short form of backup_campaign.py."""

import pytest
from backup_campaign import DISKS, Campaign


@pytest.mark.campaign
def test_every_restore_equals_its_snapshot_and_is_sound(make_fleet):
    Campaign(make_fleet(hosts=3, latency="200us"), DISKS["socket"], seed=1).run(backups=3)
