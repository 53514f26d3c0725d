"""The changelog's steps, one host at a time, under guests that check every block and migrate between the releases."""

from pathlib import Path

import pytest
from lab_host import RESTART
from machines import FILE, MOUNT, VHOST
from mounted import run
from older_programs import LAST_RELEASE, built_from
from processes import program
from test_snapshotted_guests import newest_blocks

pytestmark = pytest.mark.timeout(2400)  # the first case builds that release


def reload(host, atsfs):
    """As docs/operations.md has it for a daemon in the foreground."""
    host.program = atsfs
    run_on(host, "restart", "--check", host.mount)
    host.kill_daemon(RESTART).start()


def run_on(host, *arguments):
    return run(host.program, *arguments)


class Vm:
    """A clone under load. Each of its snapshots must have what was synced, and never change."""

    def __init__(self, fleet, disk):
        self.fleet, self.snapshots = fleet, {}
        first = fleet.lab.hosts[0]
        template = fleet.create_image(disk, "template")
        run_on(first, "snapshot", "create", f"{template}@ready")
        run_on(first, "clone", f"{template}@ready", first.mount / "disk")
        self.machine = fleet.boot(first, disk).start_load()

    def snapshot_from(self, host):
        name, synced = f"disk@{len(self.snapshots)}", self.machine.wait_for_progress().synced()
        run_on(host, "snapshot", "create", host.mount / name)
        self.snapshots[name] = newest_blocks(host.mount / name)
        assert all(map(int.__ge__, self.snapshots[name], synced))

    def verify_snapshots_from(self, host):
        assert {name: newest_blocks(host.mount / name) for name in self.snapshots} == self.snapshots

    def migrate_to(self, host):
        self.fleet.lab.bin_directory = Path(host.program).parent
        source, self.machine = self.machine, self.fleet.target(host, self.machine.disk)
        source.migrate_to(self.machine)
        self.machine.wait_for_progress()
        source.kill()


@pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)
def test_a_busy_guest_outlasts_the_upgrade_of_each_host_and_of_the_volume(make_fleet, disk):
    fleet = make_fleet(hosts=3, bin_directory=built_from(LAST_RELEASE))
    lab, (first, second, third) = fleet.lab, fleet.lab.hosts
    vm = Vm(fleet, disk)

    for host, still_old in (first, second), (second, third), (third, None):
        assert vm.machine.host is host
        vm.snapshot_from(first)
        assert f"{host.name} (atsfs" in run(program("atsfs"), "upgrade", lab.url, check=False).stderr
        reload(host, program("atsfs"))
        vm.snapshot_from(third)
        if still_old:
            for target in still_old, host, still_old:
                vm.migrate_to(target)
            vm.verify_snapshots_from(still_old)

    assert "packs" in run_on(first, "upgrade", first.mount).stdout
    vm.snapshot_from(second)
    vm.migrate_to(first)
    vm.snapshot_from(second)
    run_on(second, "snapshot", "delete", second.mount / "disk@1")
    del vm.snapshots["disk@1"]
    vm.machine.wait_for_progress().finish_load()
    vm.verify_snapshots_from(third)
    assert [host.state()["rejoins"] for host in lab.hosts] == [0, 0, 0]
    vm.machine.kill()
    lab.check()


@pytest.mark.parametrize("disk", [MOUNT, FILE, VHOST], ids=str)
def test_a_host_goes_back_to_the_last_release_before_the_volume_is_upgraded(make_fleet, disk):
    fleet = make_fleet(bin_directory=built_from(LAST_RELEASE))
    host, peer = fleet.lab.hosts
    vm, old = Vm(fleet, disk), host.program
    reload(host, program("atsfs"))
    vm.snapshot_from(host)
    refused = run(old, "restart", "--check", host.mount, check=False)
    assert refused.returncode == 3 and "move this host's guests away" in refused.stderr
    vm.migrate_to(peer)
    host.stop()
    host.program = old
    vm.migrate_to(host.start())
    vm.snapshot_from(peer)
    vm.machine.wait_for_progress().finish_load()
    vm.verify_snapshots_from(peer)
    vm.machine.kill()
    fleet.lab.check()
