"""A daemon that starts after a takeover inherits open files, of which it reads nothing until a resume."""

import pytest
from cast import vouch

ARRIVE = "set_lock(f, fcntl.F_RDLCK, 100)"
LOCK, UNLOCK = (f"set_lock(f, fcntl.{kind}, 101)" for kind in ("F_RDLCK", "F_UNLCK"))


@pytest.mark.parametrize("source_goes_on", [False, True], ids=["good_ticket", "outdated_ticket"])
def test_a_target_with_a_ticket_locks_a_file_that_waits_for_a_resume(cast, source_goes_on):
    lab = cast.lab()
    host, peer = lab.hosts
    here, there = host.mount / "disk", peer.mount / "disk"
    source = cast.holder(there).do(ARRIVE).do(LOCK).do("os.pwrite(f, b'A', 0); os.fsync(f)")
    target = cast.holder(here, arguments=["-incoming"])
    vouch(lab, here, "--ticket", lab.atsfs("ticket", there).stdout.strip())
    host.kill_daemon()
    lab.atsfs("evict", peer.mount, host.name)
    host.start()

    assert target.ask(ARRIVE) == "EIO"
    assert host.is_mounted()

    source.do(UNLOCK)
    if source_goes_on:
        source.do(LOCK).do("os.pwrite(f, b'B', 0); os.fsync(f)").do(UNLOCK)
    [guest] = lab.json("resume", here)["guests"]
    answers = [target.ask(step) for step in (ARRIVE, LOCK, "os.pread(f, 1, 0)", "os.pwrite(f, b'C', 0)")]
    if source_goes_on:
        assert (guest["state"], answers) == ("refused", ["EIO"] * 4)
    else:
        assert (guest["state"], answers) == ("resumed", [None, None, b"A", 1])
