"""Bare QEMUs move between a host of the last release and hosts of this one."""

import pytest
from bare_qemu import BareQemu, blockdev
from cast import create, vouch
from older_programs import LAST_RELEASE, built_from

pytestmark = [pytest.mark.timeout(2400), pytest.mark.parametrize("locking", ["on", "off"])]  # one builds that release
OLD, NEW, OTHER = range(3)


class MixedHosts:
    def __init__(self, make_lab, locking):
        self.lab = make_lab(hosts=1, bin_directory=built_from(LAST_RELEASE))
        self.lab.bin_directory = None
        self.lab.add_host()
        self.lab.add_host()
        self.images = [host.mount / "disk" for host in self.lab.hosts]
        self.locking = locking
        create(self.images[OLD])
        self.lab.wait_for_release("disk")

    def qemu(self, host, *arguments):
        return BareQemu([*blockdev(self.images[host], locking=self.locking), *arguments])

    def target(self, source, host):
        vouch(self.lab, self.images[host], "--from", self.lab.hosts[source].name)
        target = self.qemu(host, "-incoming", "defer", "-S")
        target.qmp("migrate-set-capabilities", capabilities=[{"capability": "late-block-activate", "state": True}])
        return target


def goes_on_and_writes(guest, letter):
    return not guest.qmp("cont") and guest.writes(letter, 0)


@pytest.mark.parametrize("start, end", [(OLD, NEW), (NEW, OLD), (NEW, OTHER)])
def test_a_left_over_target_is_refused_and_the_next_one_runs(make_lab, locking, start, end):
    hosts = MixedHosts(make_lab, locking)
    with hosts.qemu(start) as source:
        assert source.writes("A", 0)
        with hosts.target(start, end) as left_over:
            assert source.migrates_to(left_over) and goes_on_and_writes(source, "B")
            source.quit()
            hosts.lab.wait_for_release("disk")
            assert not goes_on_and_writes(left_over, "X")
    hosts.lab.atsfs("handoff", hosts.images[start], "--cancel")
    with hosts.qemu(start) as source:
        assert source.reads("B", 0) and source.writes("C", 0)
        with hosts.target(start, end) as target:
            assert source.writes("D", 0) and source.migrates_to(target) and goes_on_and_writes(target, "E")
            assert not goes_on_and_writes(source, "X")
            assert target.reads("E", 0)
