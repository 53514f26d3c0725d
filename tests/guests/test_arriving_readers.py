"""The rule of src/fuse/arriving_readers.h, for guests without libvirt."""

import os

import pytest
from bare_qemu import blockdev
from cast import create, fence, vouch
from lab_host import RESTART
from test_bases_in_tickets import chain, change, complaint, overlay
from test_loaded_state import LOADSTATE
from test_tickets import save, settled
from test_what_guests_keep import either_locking, is_refused, write_to

from mounted import MiB
from processes import wait_until

NO_TICKET = "has no ticket that shows how this file stood"


def naming(base, locking):
    return f",backing.driver=raw,backing.file.driver=file,backing.file.filename={base},backing.file.locking={locking}"


def on_a_base(lab, locking, top=None):
    """Only the command line names the base. The overlay is on other storage, unless it is given."""
    base = create(lab.hosts[0].mount / "base")
    lab.wait_for_release("base")
    top = overlay(top or lab.directory / "top", "absent")
    backing = naming(base, locking)
    return base, [word.replace("direct=on", "direct=off") for word in blockdev(top, "qcow2", locking, backing)]


def arrives(cast, disk, saved, *arguments):
    guest = cast.target(disk, "-S", *arguments)
    if guest.status() != "ended":
        guest.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    return guest if guest.status() == "ended" else settled(guest)


def runs(guest):
    return guest.status() != "ended" and not guest.qmp("cont") and guest.status() == "running"


def saved_reader(cast, lab, disk, base):
    """Returns the save, and the ticket of the base."""
    guest = cast.qemu(disk)
    assert guest.writes("A", MiB)
    saved = save(guest, lab.directory / f"saved-{guest.process.pid}")
    ticket = lab.atsfs("ticket", base).stdout.strip()
    guest.quit()
    return saved, ticket


@either_locking
def test_a_guest_that_only_reads_a_volume_needs_the_ticket_of_its_base(cast, locking):
    lab = cast.lab(hosts=1)
    base, disk = on_a_base(lab, locking)
    saved, ticket = saved_reader(cast, lab, disk, base)
    guest = arrives(cast, disk, saved)
    assert not runs(guest) and NO_TICKET in lab.hosts[0].log_text()
    assert lab.atsfs("ticket", base, check=False).returncode, "a refused guest gets no ticket to go on with"
    vouch(lab, base, "--ticket", ticket, "--process", guest.process.pid)
    assert runs(guest)
    guest.quit()
    vouch(lab, base, "--ticket", ticket)
    lab.hosts[0].kill_daemon(RESTART).start()
    guest = arrives(cast, disk, saved)
    assert runs(guest)
    save(guest, lab.directory / "again")
    lab.hosts[0].kill_daemon(RESTART).start()
    assert lab.atsfs("ticket", base).stdout.strip() == ticket and runs(guest)
    guest.quit()
    change(lab, base)
    assert "reads /base, which has changed" in complaint(lab, base, ticket)
    assert "not a file that the guest" in complaint(lab, create(base.with_name("other")), ticket)
    vouch(lab, base)
    guest = arrives(cast, disk, saved)
    assert runs(guest) and guest.reads("\0", 8 * MiB) and is_refused(write_to, base)


@either_locking
def test_a_write_between_the_word_and_the_start_is_noticed(cast, locking):
    lab = cast.lab(hosts=1)
    base, disk = on_a_base(lab, locking)
    saved, ticket = saved_reader(cast, lab, disk, base)
    vouch(lab, base, "--ticket", ticket)
    change(lab, base)
    assert not runs(arrives(cast, disk, saved))
    assert "reads /base, which has changed" in lab.hosts[0].log_text()


@either_locking
def test_a_neighbour_on_the_same_base_vouches_for_nobody(cast, locking):
    lab = cast.lab(hosts=1)
    base, disk = on_a_base(lab, locking)
    saved, _ = saved_reader(cast, lab, disk, base)
    change(lab, base)
    neighbours = overlay(lab.directory / "neighbours", base)
    assert cast.qemu([word.replace("direct=on", "direct=off") for word in blockdev(neighbours, "qcow2")]).reads("\0", 0)
    assert not runs(arrives(cast, disk, saved))


def test_a_fenced_reader_does_not_migrate_onto_a_changed_base(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    base, disk = on_a_base(lab, "on")
    source = cast.qemu(disk)
    fence(lab, home)
    change(lab, peer.mount / "base")
    assert "has changed" in complaint(lab, peer.mount / "base", lab.atsfs("ticket", base).stdout.strip())
    target = cast.target([word.replace(str(home.mount), str(peer.mount)) for word in disk], "-S")
    source.migrates_to(target)
    assert not runs(target) and NO_TICKET in peer.log_text()


@either_locking
@pytest.mark.parametrize("mark", ["medium", "rewritable"])
def test_a_medium_needs_no_ticket(cast, locking, mark):
    lab = cast.lab(hosts=1)
    base, disk = on_a_base(lab, locking)
    os.setxattr(base, f"user.atsfs.{mark}", b"1")
    guest = cast.qemu(disk)
    saved = save(guest, lab.directory / "saved")
    guest.quit()
    assert runs(arrives(cast, disk, saved))


@either_locking
@pytest.mark.parametrize("arguments", [[], LOADSTATE], ids=["incoming", "loadstate"])
def test_the_last_ticket_does_not_cover_a_base_that_no_header_names(cast, locking, arguments):
    lab = cast.lab(hosts=1)
    top = create(lab.hosts[0].mount / "top", "qcow2")
    base = create(top.with_name("base"))
    for name in "top", "base":
        lab.wait_for_release(name)
    backing = naming(base, locking)
    disk = blockdev(top, "qcow2", locking, backing)
    saved, _ = saved_reader(cast, lab, disk, base)
    ticket = lab.atsfs("ticket", top, "--last").stdout.strip()
    change(lab, base)
    vouch(lab, top, "--ticket", ticket)
    guest = cast.qemu(disk, *arguments) if arguments else arrives(cast, disk, saved)
    assert not runs(guest) and NO_TICKET in lab.hosts[0].log_text()


@pytest.mark.parametrize("is_written", [False, True])
def test_the_last_ticket_covers_bases_as_they_stood_before_the_boot(cast, is_written):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    stood = lab.atsfs("ticket", top, "--before-start").stdout.strip()
    saved, _ = saved_reader(cast, lab, blockdev(top, "qcow2"), base)
    if is_written:
        change(lab, base)
    ticket = lab.atsfs("ticket", top, "--last", "--bases", stood).stdout.strip()
    assert ("/base, which has changed" in complaint(lab, top, ticket)) == is_written
    assert runs(arrives(cast, blockdev(top, "qcow2"), saved)) != is_written
    for wrong in "", "+", stood[stood.rindex("+"):]:
        assert lab.atsfs("ticket", base.with_name("top"), "--bases", wrong, check=False).returncode


@either_locking
def test_a_snapshot_beneath_an_overlay_elsewhere_needs_its_ticket(cast, locking):
    lab = cast.lab(hosts=1)
    base, disk = on_a_base(lab, locking)
    lab.atsfs("snapshot", "create", gold := base.with_name("base@gold"))
    disk = [word.replace(str(base), str(gold)) for word in disk]
    saved, ticket = saved_reader(cast, lab, disk, gold)
    guest = arrives(cast, disk, saved)
    assert not runs(guest) and "is refused a snapshot" in lab.hosts[0].log_text()
    guest.kill()
    vouch(lab, gold, "--ticket", ticket)
    guest = arrives(cast, disk, saved)
    assert runs(guest)
    guest.quit()
    guest = arrives(cast, disk, saved)
    assert not runs(guest), "a word is good for one guest"
    guest.kill()
    wait_until(lambda: not lab.atsfs("snapshot", "delete", gold, check=False).returncode, "its deletion", 120)
    lab.atsfs("snapshot", "create", gold)
    assert "may have been made again" in complaint(lab, gold, ticket)


def test_a_snapshot_that_is_opened_before_its_overlay_is_covered_by_that(cast):
    lab = cast.lab(hosts=1)
    gold = create(lab.hosts[0].mount / "base").with_name("base@gold")
    lab.atsfs("snapshot", "create", gold)
    top = overlay(gold.with_name("top"), gold)
    lab.wait_for_release("top")
    disk = ["-blockdev", f"node-name=base,driver=raw,read-only=on,file.driver=file,file.filename={gold}",
            *blockdev(top, "qcow2", "on", ",backing=base")]
    saved, ticket = saved_reader(cast, lab, disk, top)
    vouch(lab, top, "--ticket", ticket)
    source, target = arrives(cast, disk, saved), cast.target(disk, "-S")
    assert runs(source) and source.migrates_to(target) and runs(target)


def test_a_guest_that_starts_with_loadvm_needs_the_ticket_of_its_base(cast):
    lab = cast.lab(hosts=1)
    base, top = chain(lab)
    guest = cast.qemu(disk := blockdev(top, "qcow2"))
    assert guest.writes("A", MiB) and not guest.qmp("human-monitor-command", **{"command-line": "savevm one"})
    ticket = lab.atsfs("ticket", base).stdout.strip()
    guest.quit()
    assert cast.qemu(disk, "-loadvm", "one").status() == "ended" and NO_TICKET in lab.hosts[0].log_text()
    vouch(lab, base, "--ticket", ticket)
    guest = cast.qemu(disk, "-loadvm", "one")
    assert guest.reads("A", MiB)
    guest.quit()
    vouch(lab, base, "--ticket", ticket)
    change(lab, base)
    assert cast.qemu(disk, "-loadvm", "one").status() == "ended"
    vouch(lab, base)
    assert cast.qemu(disk, "-loadvm", "one").status() == "running"
