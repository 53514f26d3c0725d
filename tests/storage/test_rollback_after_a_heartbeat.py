"""The LUN goes back to a time at which this host's slot was just as it is now."""

import os
import shutil
import time

import pytest
from cast import outcome

from known_issues import expect, known_issue
from mounted import data_ranges, opened, run

SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


@pytest.mark.parametrize("options", [[], ["--workers", "1", "--eager-workers"]], ids=["core", "worker"])
@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_a_rollback_to_just_after_the_last_heartbeat_is_noticed(cast, options, restarts):
    lab = cast.lab(hosts=1, cache="protected", grace="100s", mount_options=options)
    host, lun, snapshot = lab.hosts[0], lab.san.directory / "lun", lab.directory / "snapshot"
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    time.sleep(3)
    slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"]
    lab.san.fault("stall", op="compare_and_write", sectors=f"{slot}+1")
    lab.san.wait_until_held()
    run("cp", "-a", "--sparse=always", lun, snapshot)
    guest.do(SAVE.format("B"))
    if restarts:
        host.kill_daemon()
    lab.san.kill()
    shutil.rmtree(lun)
    snapshot.rename(lun)
    lab.san.start()
    if restarts:
        host.start()
    assert outcome(guest, "answer = os.pread(f, 1, 0)", seconds=60) in ("EIO", "ENOTCONN", "ECONNABORTED")
    if restarts:
        assert "this LUN is older than when" in host.log_text()
    else:
        assert host.wait_for_exit() == 1 and "an older copy of this one" in host.log_text()


@known_issue("any bytes are a valid answer to a read")
def test_a_rollback_that_ends_no_session_is_noticed(cast):
    lab = cast.lab(hosts=1, size="1G", cache="protected")
    guest = cast.holder(lab.hosts[0].mount / "image").do(SAVE.format("A")).do(SAVE.format("B"))
    for stripes in (lab.san.directory / "lun").iterdir():
        with opened(stripes) as file:
            pages = [page for start, end in data_ranges(file) for page in range(start, end, 4096)]
            for page in [page for page in pages if os.pread(file, 4096, page) == b"B" * 4096]:
                os.pwrite(file, b"A" * 4096, page)
    expect(outcome(guest, "answer = os.pread(f, 1, 0)", seconds=60) != b"A", "it read what it had overwritten")
