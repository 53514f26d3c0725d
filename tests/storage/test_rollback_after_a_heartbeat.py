"""The LUN goes back to a time at which this host's slot was just as it is now."""

import shutil
import time

import pytest
from cast import outcome

from mounted import run

SAVE = "os.pwrite(f, b'{}' * 4096, 0); os.fsync(f)"


@pytest.mark.parametrize("options", [[], ["--workers", "1", "--eager-workers"]], ids=["core", "worker"])
def test_a_rollback_to_just_after_the_last_heartbeat_is_noticed(cast, options):
    lab = cast.lab(hosts=1, cache="protected", grace="100s", mount_options=options)
    host, lun, snapshot = lab.hosts[0], lab.san.directory / "lun", lab.directory / "snapshot"
    guest = cast.holder(host.mount / "image").do(SAVE.format("A"))
    time.sleep(3)
    slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["sector"]
    lab.san.fault("stall", op="compare_and_write", sectors=f"{slot}+1")
    lab.san.wait_until_held()
    run("cp", "-a", "--sparse=always", lun, snapshot)
    guest.do(SAVE.format("B"))
    lab.san.kill()
    shutil.rmtree(lun)
    snapshot.rename(lun)
    lab.san.start()
    assert outcome(guest, "answer = os.pread(f, 1, 0)", seconds=60) in ("EIO", "ENOTCONN", "ECONNABORTED")
    assert host.wait_for_exit() == 1 and "an older copy of this one" in host.log_text()
