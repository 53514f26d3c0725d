"""Open bugs of a volume that an older release has formatted."""

from cast import outcome
from known_issues import expect, known_issue
from mounted import MiB, allocated
from older_programs import RELEASE_WITH_SNAPSHOTS, built_from
from processes import program
from test_known_arrays import FIRST_JOURNAL
from test_known_hosts import SAVE
from test_shared_initiator_names import Site


def older_lab(cast, hosts):
    """Its hosts run the present version."""
    lab = cast.lab(hosts=0, bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    lab.bin_directory = None
    for _ in range(hosts):
        lab.add_host()
    return lab


@known_issue("older versions would take a lone page for the journal's end")
def test_one_unwritable_sector_of_a_journal_fails_no_write_before_the_upgrade(cast):
    lab = older_lab(cast, hosts=1)
    guest = cast.holder(lab.hosts[0].mount / "image").do("os.ftruncate(f, GiB)").do(SAVE)
    lab.san.fault("medium-error", op="write", sectors=f"{FIRST_JOURNAL + 20 * 8}+1")
    answer = outcome(guest, "for block in range(1, 40): os.pwrite(f, b'B' * 4096, block * MiB)", seconds=20)
    expect(answer is None, f"a write: {answer}")


@known_issue("only an upgraded volume tells a reservation from a write that was cut off")
def test_space_beyond_the_end_of_a_file_outlives_its_host_before_the_upgrade(cast):
    lab = older_lab(cast, hosts=2)
    host, peer = lab.hosts
    cast.holder(host.mount / "file").do(SAVE).do("fallocate(f, KEEP_SIZE, 0, 16 * MiB); os.fsync(f)")
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    cast.holder(peer.mount / "file").do(SAVE)
    expect(allocated(peer.mount / "file") >= 16 * MiB, "the space was given away")


@known_issue("an older version records too little to show whose the name has been")
def test_a_machine_that_stopped_under_an_older_version_mounts_under_its_own_name(cast, tmp_path_factory):
    older = built_from(RELEASE_WITH_SNAPSHOTS)
    site = Site(cast, tmp_path_factory.mktemp("site"), "initiator", older=older)
    machine = site.machine("kvm1", "kvm1", older=older)
    assert machine.mounts()
    machine.stop()
    script = machine.program.read_text()
    machine.program.write_text(script.replace(str(program("atsfs", older)), str(program("atsfs"))))
    has_mounted = machine.mounts()
    assert has_mounted or "mount once with --no-old-writes" in machine.log_text()
    expect(has_mounted, "it needs the operator's word")
