"""Open bugs of a volume of the last release, until `atsfs upgrade`."""

from cast import outcome
from known_issues import expect, known_issue
from mounted import MiB, allocated
from stored_volumes import stored
from test_known_arrays import FIRST_JOURNAL
from test_known_hosts import SAVE


@known_issue("older versions would take a lone page for the journal's end")
def test_one_unwritable_sector_of_a_journal_fails_no_write_before_the_upgrade(cast):
    lab = cast.lab(hosts=1, **stored("ed8c2640"))
    guest = cast.holder(lab.hosts[0].mount / "image").do("os.ftruncate(f, GiB)").do(SAVE)
    tail = lab.json("inspect", lab.url, "slot", "0")["records"][0]["fields"]["bulletin"]["journal_tail"]
    pages = lab.json("inspect", lab.url, "superblock")["records"][0]["fields"]["shape"]["journal_capacity"]
    lab.san.fault("medium-error", op="write", sectors=f"{FIRST_JOURNAL + (tail + 20) % pages * 8}+1")
    answer = outcome(guest, "for block in range(1, 40): os.pwrite(f, b'B' * 4096, block * MiB)", seconds=20)
    expect(answer is None, f"a write: {answer}")


@known_issue("only an upgraded volume tells a reservation from a write that was cut off")
def test_space_beyond_the_end_of_a_file_outlives_its_host_before_the_upgrade(cast):
    lab = cast.lab(**stored("ed8c2640"))
    host, peer = lab.hosts
    cast.holder(host.mount / "file").do(SAVE).do("fallocate(f, KEEP_SIZE, 0, 16 * MiB); os.fsync(f)")
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    cast.holder(peer.mount / "file").do(SAVE)
    expect(allocated(peer.mount / "file") >= 16 * MiB, "the space was given away")
