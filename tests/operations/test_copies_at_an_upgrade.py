"""An upgraded volume gets a true copy of every inode, whatever happens during the upgrade."""

import os
import subprocess
from contextlib import ExitStack

import pytest

from older_programs import built_from
from processes import program, wait_until


def records(lab, *place):
    return lab.json("inspect", lab.url, *place)["records"]


def older_volume(make_lab, hosts):
    lab = make_lab(hosts=0, size="4G", bin_directory=built_from("3b9bbe59"), format_options=["--max-files", "512"])
    lab.bin_directory = None
    for _ in range(hosts):
        lab.add_host()
    image = lab.hosts[0].mount / "image"
    image.write_bytes(b"data")
    os.chown(image, 1111, 1111)
    lab.wait_for_release("image")
    return lab, image


def change_its_rights(lab, image):
    os.chown(image, 2222, 2222)
    lab.atsfs("protect", image)


def require_those_rights_after_a_loss(lab, image):
    wait_until(lambda: any(each["fields"]["xattrs"] for each in records(lab, "xattrs", "/")), "the last copy", 120)
    sector = records(lab, "inode", "/image")[0]["sector"]
    lab.hosts[0].stop()
    lab.san.fault("bad-sector", sectors=f"{sector // 8 * 8}+8")
    lab.hosts[0].start()
    assert image.stat().st_uid == 2222
    with pytest.raises(PermissionError):
        image.write_bytes(b"spoilt")


def test_a_crash_after_the_upgrade_leaves_no_file_without_its_copy(make_lab):
    lab, image = older_volume(make_lab, hosts=1)
    host, = lab.hosts
    change_its_rights(lab, image)
    notes = records(lab, "xattrs", "/image")[0]["sector"]
    stall = lab.san.fault("stall", host.name, op="read", sectors=f"{notes}+4")
    lab.atsfs("upgrade", host.mount)
    lab.san.wait_until_held()
    host.kill_daemon()
    lab.san.clear(stall)
    host.start()
    require_those_rights_after_a_loss(lab, image)


def test_a_change_by_a_host_that_has_not_heard_of_the_upgrade_is_copied(make_lab):
    lab, image = older_volume(make_lab, hosts=2)
    host, late = lab.hosts

    def beats():
        return records(lab, "slot", host.name)[0]["fields"]["beats"]

    stall = lab.san.fault("stall", late.name, op="read", sectors="0+1")
    before = records(lab, "slot", host.name)[0]["fields"]["features_in_use"]
    with subprocess.Popen([program("atsfs"), "upgrade", host.mount]) as upgrade, ExitStack() as cleanup:
        cleanup.callback(upgrade.kill)
        cleanup.callback(lab.san.clear)
        wait_until(lambda: records(lab, "slot", host.name)[0]["fields"]["features_in_use"] != before, "the upgrade", 60)
        heard_at = beats()
        wait_until(lambda: beats() > heard_at + 2, "the time for its copies", 60)
        change_its_rights(lab, late.mount / "image")
        lab.san.clear(stall)
        assert upgrade.wait(180) == 0
    late.stop()
    require_those_rights_after_a_loss(lab, image)
