"""swtpm maps a raw file shared, and a migration's target writes it in the switchover."""

import pytest
from cast import create, fence, vouch
from mounted import MiB
from tpm_guest import TpmGuest, set_up

either_way = pytest.mark.parametrize("exported", [False, True], ids=["mount", "export"])


class Site:
    def __init__(self, cast, exported):
        self.cast, self.lab = cast, cast.lab()
        first = self.lab.hosts[0]
        create(first.mount / "disk")
        set_up(create(first.mount / "tpm", size=4 * MiB))  # an older swtpm_setup replaces a blank file
        self.states = {host: host.directory / "tpm" if exported else host.mount / "tpm" for host in self.lab.hosts}
        for host in self.lab.hosts if exported else ():
            self.lab.atsfs("export", host.mount / "tpm", "--file", self.states[host], "--hold")
        self.guest = self.boot(first)
        self.guest.make_counter()
        assert self.guest.counts()

    def boot(self, host):
        return TpmGuest.boot(self.cast, host.mount / "disk", self.states[host])

    def target(self, host, source=None):
        for name in ("disk", "tpm") if source else ():
            vouch(self.lab, host.mount / name, "--from", source.name)
        return TpmGuest(self.cast, host.mount / "disk", self.states[host], "-incoming", "defer")


@either_way
def test_no_count_is_lost_in_migrations_or_at_a_hosts_death(cast, exported):
    site = Site(cast, exported)
    guest, (here, there) = site.guest, site.lab.hosts
    for _ in range(3):
        target = site.target(there, here)
        assert guest.counts()
        assert guest.qemu.migrates_to(target.qemu)
        assert target.counts() and target.qemu.writes("A", MiB)  # while the source is still there
        guest.quit()
        guest, here, there = target, there, here
    here.kill()
    guest.kill()
    site.lab.atsfs("evict", there.mount, here.name)
    assert site.boot(there).counter() == 7


@either_way
def test_a_source_that_has_been_left_saves_nothing_over_its_target(cast, exported):
    site = Site(cast, exported)
    here, there = site.lab.hosts
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    assert target.counts() and target.counts()
    saved = (there.mount / "tpm").read_bytes()
    assert not site.guest.counts()
    site.guest.quit()
    assert (there.mount / "tpm").read_bytes() == saved
    target.kill()
    assert site.boot(here).counter() == 3


def test_a_source_counts_on_after_a_migration_that_was_given_up(cast):
    site = Site(cast, exported=True)
    here, there = site.lab.hosts
    site.target(there, here).quit()
    assert site.guest.counts()
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    assert target.counts() and target.counter() == 3


@either_way
def test_so_it_does_after_a_target_has_loaded_its_state(cast, exported):
    site = Site(cast, exported)
    here, there = site.lab.hosts
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    target.kill()
    site.guest.qemu.qmp("cont")
    assert site.guest.counts()
    site.guest.kill()
    assert site.boot(here).counter() == 2


@either_way
def test_but_not_after_that_target_has_counted(cast, exported):
    site = Site(cast, exported)
    here, there = site.lab.hosts
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    assert target.counts() and target.counts()
    target.kill()
    assert not site.guest.counts()
    site.guest.kill()
    assert site.boot(here).counter() == 3


def test_nor_after_that_target_has_counted_and_its_host_has_died(cast):
    site = Site(cast, exported=False)
    here, there = site.lab.hosts
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    assert target.counts() and target.counts()
    there.kill()
    target.kill()
    site.lab.atsfs("evict", here.mount, there.name)
    assert not site.guest.counts()
    site.guest.kill()
    assert site.boot(here).counter() == 3


@either_way
def test_it_counts_through_a_restart_of_the_daemon(cast, exported):
    site = Site(cast, exported)
    site.lab.hosts[0].kill_daemon()
    site.lab.hosts[0].start()
    assert site.guest.counts()
    site.guest.kill()
    assert site.boot(site.lab.hosts[1]).counter() == 2


def test_on_an_export_it_waits_out_a_takeover(cast):
    site = Site(cast, exported=True)
    here, there = site.lab.hosts
    fence(site.lab, here)
    site.guest.begin_count()
    assert not site.guest.has_answered()
    site.lab.atsfs("resume", here.mount)
    assert site.guest.finish() is not None
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    site.guest.kill()
    target.kill()
    assert site.boot(here).counter() == 2


@either_way
def test_a_second_tpm_cannot_map_the_same_pages(cast, exported):
    site = Site(cast, exported)
    here = site.lab.hosts[0]
    target = site.target(here, here)
    assert not site.guest.qemu.migrates_to(target.qemu)
    assert "another swtpm has this state open" in here.log_text()
    target.kill()
    site.guest.qemu.qmp("cont")
    assert site.guest.counts()
    site.guest.kill()
    assert site.boot(here).counter() == 2


def test_a_source_saves_nothing_over_a_target_on_its_own_host(cast):
    site = Site(cast, exported=True)
    here = site.lab.hosts[0]
    site.states[here] = here.directory / "second"
    site.lab.atsfs("export", here.mount / "tpm", "--file", site.states[here], "--hold")
    target = site.target(here, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    assert target.counts() and target.counts()
    assert not site.guest.counts()
    site.guest.kill()
    target.kill()
    assert site.boot(here).counter() == 3
