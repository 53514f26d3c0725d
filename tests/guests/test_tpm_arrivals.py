"""swtpm saves whatever state its QEMU brings, so it is judged by that QEMU."""

import pytest
from cast import fence, vouch
from mounted import MiB
from processes import wait_until
from test_tpm_state import Site, either_way


def save(guest, path):
    guest.qemu.qmp("migrate", uri=f"exec:cat >{path}.part; mv {path}.part {path}")
    wait_until(path.exists, "the save")
    guest.quit()


def restore(site, host, path):
    guest = site.target(host)
    guest.qemu.qmp("migrate-incoming", uri=f"exec:cat {path}")
    wait_until(lambda: guest.qemu.status() != "inmigrate", "the restore")
    return guest


@either_way
@pytest.mark.parametrize("a_word_is_left", [False, True])
def test_a_stale_restore_leaves_the_state_of_the_tpm(cast, tmp_path, exported, a_word_is_left):
    site = Site(cast, exported)
    here, there = site.lab.hosts
    save(site.guest, tmp_path / "saved")
    later = site.boot(here)
    if a_word_is_left:
        site.target(there, here).kill()
    assert later.counts() and later.counts() and later.qemu.writes("B", MiB)
    later.quit()
    site.lab.wait_for_release("tpm")
    stale = restore(site, there, tmp_path / "saved")
    assert not stale.qemu.writes("X", MiB)
    stale.kill()
    assert site.boot(there).counter() == 3


def test_a_restore_with_both_tickets_counts_on(cast, tmp_path):
    site = Site(cast, exported=False)
    here, there = site.lab.hosts
    save(site.guest, tmp_path / "saved")
    for name in ("disk", "tpm"):
        site.lab.wait_for_release(name)
        ticket = site.lab.atsfs("ticket", here.mount / name, "--last").stdout.strip()
        vouch(site.lab, there.mount / name, "--ticket", ticket)
    guest = restore(site, there, tmp_path / "saved")
    assert guest.counts() and guest.counter() == 2


def test_the_word_for_a_tpm_lasts_as_long_as_its_migration(cast):
    """The saved words are made nearly ten minutes old. One that names no ticket shows when they would have lapsed."""
    site = Site(cast, exported=False)
    here, there = site.lab.hosts
    target = site.target(there, here)
    (there.mount / "other").touch()
    vouch(site.lab, there.mount / "other", "--unchecked")
    other = str((there.mount / "other").stat().st_ino)
    there.kill_daemon()
    words = {word.name: word for word in there.directory.glob("run/**/vouchers/*")}
    assert len(words) == 3
    for word in words.values():
        fields = word.read_text().split(" ")
        word.write_text(" ".join([*fields[:4], "2", *fields[5:]]))
    there.start()
    wait_until(lambda: not words[other].exists(), "the ten minutes to end")
    assert site.guest.qemu.migrates_to(target.qemu)
    site.guest.quit()
    assert target.counts() and target.counter() == 2


def test_a_tpm_on_the_mount_waits_out_a_takeover(cast):
    site = Site(cast, exported=False)
    here = site.lab.hosts[0]
    fence(site.lab, here)

    def has_no_page():
        with open(f"/proc/{site.guest.swtpm.pid}/smaps") as maps:
            return maps.read().split(f"{here.mount}/tpm")[1].split("Rss:")[1].split()[0] == "0"

    wait_until(has_no_page, "its pages to expire")
    site.guest.begin_count()
    assert not site.guest.has_answered()
    site.lab.atsfs("resume", here.mount)
    assert site.guest.finish() is not None and site.guest.counter() == 2
