"""What a TPM with its state in a raw file cannot go on from."""

import signal
import subprocess

from backups import take
from cast import create, fence
from known_issues import expect, known_issue
from mounted import MiB
from test_tpm_state import Site
from tpm_guest import set_up


def migrated(site):
    here, there = site.lab.hosts
    target = site.target(there, here)
    assert site.guest.qemu.migrates_to(target.qemu)
    return target


@known_issue("the target's swtpm holds the state from the moment that it has loaded it")
def test_a_sources_tpm_counts_on_while_a_failed_targets_swtpm_still_runs(cast):
    site = Site(cast, exported=False)
    target = migrated(site)
    target.swtpm.send_signal(signal.SIGSTOP)  # or it would end with its QEMU
    target.qemu.kill()
    site.guest.qemu.qmp("cont")
    expect(site.guest.counts(), "its command failed")


@known_issue("the source has let go of the state, and takes it back only when it saves")
def test_a_tpm_can_migrate_again_after_a_migration_that_failed_at_its_end(cast):
    site = Site(cast, exported=False)
    here, there = site.lab.hosts
    migrated(site).kill()
    site.guest.qemu.qmp("cont")
    site.lab.wait_for_release("tpm", 120)
    done = site.lab.atsfs("handoff", there.mount / "tpm", "--here", "--from", here.name, check=False)
    expect(done.returncode == 0, done.stderr)


@known_issue("the source's ticket stays good until the target has changed the state")
def test_a_fenced_targets_tpm_is_resumed_although_its_source_has_tried_to_save(cast):
    site = Site(cast, exported=True)
    there = site.lab.hosts[1]
    migrated(site)
    fence(site.lab, there)
    site.guest.counts()
    done = site.lab.atsfs("resume", there.mount, check=False)
    expect(done.returncode == 0, done.stdout + done.stderr)


@known_issue("swtpm_setup 0.7 deletes a blank file, and one with snapshots cannot be deleted")
def test_a_blank_state_with_a_snapshot_can_be_set_up(cast):
    state = create(cast.lab(hosts=1).hosts[0].mount / "tpm", size=4 * MiB)
    take(state, "s")
    try:
        set_up(state)
    except subprocess.CalledProcessError as error:
        expect(False, error)
