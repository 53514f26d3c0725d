"""What a journal with a page in every place shows about its end."""

import pytest
from test_restored_superblock import stranger_on

from processes import wait_until

FIRST_JOURNAL = 2056  # the sector at which slot 0's first copy begins
WHOLE_RING = 2**64 - 1


def save_in_a_filled_journal(cast):
    lab = cast.lab(hosts=0, stale_window="3s", mount_options=["--zero-ahead", "16M"])
    host, peer = lab.add_host(), lab.add_host()
    cast.holder(host.mount / "image").do("os.write(f, b'saved'); os.fsync(f)")

    def is_at_rest():
        bulletin = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["fields"]["bulletin"]
        return bulletin["filled_end"] == WHOLE_RING and host.counters()["journal_used_bytes"] == 0

    wait_until(is_at_rest, "the filling and the checkpoint")
    return lab, host, peer


def test_one_copy_of_a_new_journal_is_enough_for_a_takeover(cast):
    lab, host, peer = save_in_a_filled_journal(cast)
    lab.san.fault("medium-error", op="read", sectors=f"{FIRST_JOURNAL}+2040")
    host.kill()
    wait_until(lambda: peer.counters()["takeovers"], "the takeover", 20)
    assert (peer.mount / "image").read_bytes() == b"saved"


@pytest.mark.parametrize("copies", [1, 2])
def test_an_end_that_is_ruined_in_both_copies_is_reported(cast, copies):
    lab, host, peer = save_in_a_filled_journal(cast)
    shape = lab.json("inspect", lab.url, "superblock")["records"][0]["fields"]["shape"]
    ring = shape["journal_capacity"] * 8
    second_copy = FIRST_JOURNAL + shape["journal_sectors"] // 8 * 8 - shape["host_slots"] * ring
    with stranger_on(lab.url) as stranger:
        for first in [FIRST_JOURNAL, second_copy][:copies]:
            for page in range(first, first + ring, 8):
                stranger.write(page, b"\x5a" * 4096, fua=True)
    host.kill()
    lab.atsfs("evict", peer.mount, host.name)
    warnings = {warning["code"] for warning in lab.json("status")["warnings"]}
    assert lab.json("events")["events"][-1]["journal_end_ruined"] == ("journal_end_ruined" in warnings) == (copies == 2)
