"""Real guests on clones, on each front end: through a restart, a migration and a host's death."""

import os

import pytest
from machines import FILE, MOUNT, VHOST
from mounted import MiB, opened, pattern, run
from test_snapshotted_guests import newest_blocks

every_front_end = pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)


@every_front_end
def test_two_guests_change_the_filesystem_of_one_template(make_fleet, disk, tmp_path):
    fleet = make_fleet()
    lab = fleet.lab
    (tmp_path / "files").mkdir()
    (tmp_path / "files/system").write_bytes(pattern("system", 3 * MiB))
    digest = run("md5sum", tmp_path / "files/system").stdout.split()[0]
    template = fleet.create_image(disk, "template")
    run("mkfs.ext4", "-q", "-d", tmp_path / "files", template)
    lab.atsfs("snapshot", "create", f"{template}@ready")
    for host in lab.hosts:
        lab.atsfs("clone", host.mount / "template@ready", host.mount / host.name)
    guests = [fleet.wake(host, disk, host.name) for host in lab.hosts]
    for guest in guests:
        guest.run(f"mkdir -p /m && mount -t ext4 /dev/vda /m && cp /m/system /m/{guest.host.name} && umount /m")
    for guest in guests:
        assert guest.run("mount -t ext4 /dev/vda /m && md5sum /m/[sh]* && umount /m").count(digest) == 2
        guest.kill()
        lab.wait_for_release(guest.host.name, 120)
        run("e2fsck", "-fn", guest.host.mount / guest.host.name)
    lab.check()


@every_front_end
def test_a_guest_on_a_clone_is_restarted_migrated_and_taken_over(make_fleet, disk):
    fleet = make_fleet()
    lab, (first, second) = fleet.lab, fleet.lab.hosts
    untouched = range(MiB // 8, 512 * MiB, 8 * MiB)  # between the load's lanes
    with opened(fleet.create_image(disk, "template")) as template:
        for offset in untouched:
            os.pwrite(template, pattern(offset, 4096), offset)
        lab.atsfs("snapshot", "create", first.mount / "template@ready")
        lab.atsfs("clone", second.mount / "template@ready", second.mount / "disk")
    source = fleet.wake(first, disk).start_load()
    first.kill_daemon().start()
    source.wait_for_progress()
    target = fleet.target(second, disk)
    source.migrate_to(target)
    source.kill()
    synced = target.wait_for_progress().synced()
    second.kill()
    target.kill()
    lab.atsfs("evict", first.mount, second.name)
    fleet.wake(first, disk).verify(synced)
    with opened(first.mount / "disk", os.O_RDONLY) as clone:
        assert all(os.pread(clone, 4096, offset) == pattern(offset, 4096) for offset in untouched)
    assert newest_blocks(first.mount / "template") == [0] * 4
    lab.check()
