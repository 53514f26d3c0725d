"""With timed fencing, only its slot tells a host that it was taken over."""

import pytest
from cast import comes_true, peek
from test_repair_evidence import overwrite

TIMED = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]


@pytest.mark.parametrize("page", [b"", bytes(4096), b"Z" * 4096], ids=["intact", "zeros", "garbage"])
def test_a_lost_page_of_slots_revives_no_host_that_was_taken_over(cast, page):
    lab = cast.lab(hosts=2, grace="2s", stale_window="6s", cache="protected", format_options=TIMED)
    peer, victim = lab.hosts
    slot = lab.json("inspect", lab.url, "slot", "h1")["records"][0]["sector"]
    old = cast.holder(victim.mount / "image").do("os.pwrite(f, b'O' * 4096, 0); os.fsync(f)")

    cut = lab.san.fault("cut-off", host="h1")
    new = cast.holder(peer.mount / "image")
    assert comes_true(lambda: new.ask("os.pwrite(f, b'N' * 4096, 0)") == 4096, 60)
    new.do("os.fsync(f)")
    overwrite(lab, slot - slot % 8, page)
    lab.san.clear(cut)

    answer = old.ask("os.pwrite(f, b'O' * 4096, 0)")
    assert (answer, peek(peer.mount / "image")) == ("EIO", b"N")
