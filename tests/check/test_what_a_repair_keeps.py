"""A repair leaves both copies of every page, true identities, and every quota that it can."""

import errno
import os
import subprocess

import pytest
from test_after_a_repair import repair
from test_repair_evidence import overwrite, stranger_on

from mounted import MiB, opened
from processes import program


def sectors_of(lab, *what):
    return [record["sector"] for record in lab.json("inspect", lab.url, *what)["records"]]


def write(path, data, offset):
    with opened(path) as file:
        os.pwrite(file, data, offset)
        os.fsync(file)


@pytest.mark.parametrize("older", [0, 1])
def test_an_older_copy_of_a_root_page_is_found_and_rewritten(make_lab, older):
    """A repair that is killed between its writes of the two copies leaves this."""
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    image = host.mount / "image"
    image.write_bytes(b"A" * MiB)
    host.stop()
    copies = sectors_of(lab, "root", "/image")
    with stranger_on(lab.url) as stranger:
        before = b"".join(stranger.read(copies[older] + sector) for sector in range(8))
    host.start()
    write(image, b"B" * 8 * MiB, MiB)
    host.stop()
    overwrite(lab, copies[older], before)

    assert [warning["kind"] for warning in lab.check()["warnings"]] == ["degraded_mirror"]
    repair(lab)
    assert lab.check()["warnings"] == []
    overwrite(lab, copies[1 - older], b"\x5a" * 4096)
    host.start()
    assert image.read_bytes() == b"A" * MiB + b"B" * 8 * MiB


def test_a_snapshot_that_has_lost_data_is_no_base_for_a_backup(make_lab, tmp_path):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    image, sound, backup = host.mount / "image", host.mount / "sound", tmp_path / "backup"

    def back_up(name, *base):
        line = f'set -o pipefail; "$0" send "${{@:2}}" {image}@{name} | "$0" receive "$1"'
        return subprocess.run(["bash", "-c", line, program("atsfs"), backup, *base]).returncode == 0

    def identities(path):
        return {row["name"]: row["identity"] for row in lab.json("snapshot", "list", path)}

    for path in image, sound:
        path.write_bytes(b"M" * 8 * MiB)
        lab.atsfs("snapshot", "create", f"{path}@monday")
    write(image, b"T" * 4 * MiB, 0)
    lab.atsfs("snapshot", "create", f"{image}@tuesday")
    assert back_up("tuesday")
    before, of_the_sound_one, saved = identities(image), identities(sound), backup.read_bytes()
    host.stop()
    for copy in sectors_of(lab, "plane", "/image", 1, 0):
        overwrite(lab, copy, bytes(4096))

    assert "give /image@tuesday a new identity" in repair(lab).stdout
    (set_aside,) = host.start().mount.glob("lost+found/*-image")
    set_aside.rename(image)
    assert identities(image).keys() == before.keys() and not identities(image).items() & before.items()
    assert identities(sound) == of_the_sound_one
    lab.atsfs("snapshot", "create", f"{image}@wednesday")
    assert not back_up("wednesday", "-i", "tuesday")
    assert backup.read_bytes() == saved


@pytest.fixture
def with_a_quota(make_lab):
    lab = make_lab(hosts=1, size="1G")
    (lab.hosts[0].mount / "acme").mkdir()
    lab.atsfs("quota", lab.hosts[0].mount / "acme", "32M")
    lab.stop_hosts()
    return lab


def destroy_attributes(lab, path):
    for sector in sectors_of(lab, "xattrs", path):
        overwrite(lab, sector, bytes(512))


def test_quotas_outlast_the_attributes_of_the_root_directory(with_a_quota):
    lab = with_a_quota
    destroy_attributes(lab, "/")
    repair(lab)
    with opened(lab.hosts[0].start().mount / "acme/image") as image, pytest.raises(OSError) as refusal:
        os.posix_fallocate(image, 0, 500 * MiB)
    assert refusal.value.errno == errno.ENOSPC


def test_a_repair_names_the_directory_whose_quota_is_lost(with_a_quota):
    destroy_attributes(with_a_quota, "/acme")
    plan = repair(with_a_quota).stdout
    assert "drop the quota of /acme" in plan and "drop the limits of /acme" in plan


def test_protection_outlasts_the_repair_of_a_lease(make_lab):
    lab = make_lab(hosts=1, size="1G")
    host = lab.hosts[0]
    template = host.mount / "template"
    template.write_text("golden")
    lab.wait_for_release(template.name)
    lab.atsfs("protect", template)
    host.stop()
    overwrite(lab, sectors_of(lab, "lease", "/template")[0], bytes(512))
    assert "protect /template" in repair(lab).stdout
    host.start()
    with pytest.raises(PermissionError):
        template.write_text("spoilt")
    lab.atsfs("unprotect", template)
    template.write_text("renewed")
