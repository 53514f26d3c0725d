"""A quota holds even where the host has not read it, or cannot."""

import os

import pytest
from operations.test_tenants import fill_file, quota

from mounted import MiB, opened
from processes import wait_until

pytestmark = pytest.mark.timeout(300)


def test_nothing_grows_beneath_a_directory_whose_quota_is_unreadable(make_lab):
    lab = make_lab(hosts=1, size="4G")
    (host,) = lab.hosts

    def sector_of(name):
        return lab.json("inspect", lab.url, "xattrs", f"/{name}")["records"][0]["sector"]

    for name in "ab":
        (host.mount / name).mkdir()
    home = host.mount / next(name for name in "ab" if sector_of(name) // 8 != sector_of("") // 8)
    for filler in range(16):  # so that the files' own attributes lie elsewhere
        (host.mount / str(filler)).touch()
    (home / "disk").write_bytes(b"old")
    quota(lab, home, "16M")
    host.stop()
    lab.san.fault("bad-sector", sectors=str(sector_of(home.name)))
    host.start()
    assert fill_file(home / "disk", most=64) == 1  # the block that it has
    assert f"the quota of /{home.name}/ cannot be read" in host.log_text()
    (host.mount / "neighbour").write_bytes(b"n" * 8 * MiB)


def test_an_idle_clone_is_flattened_only_as_far_as_its_quota_allows(make_lab):
    lab = make_lab(hosts=1, size="4G")
    mount = lab.hosts[0].mount
    home, clone, content = mount / "acme", mount / "acme/disk", os.urandom(MiB) * 96
    home.mkdir()
    with opened(mount / "template", os.O_RDWR | os.O_CREAT) as file:
        os.write(file, content)
    lab.atsfs("snapshot", "create", f"{mount}/template@base")
    quota(lab, home, "20M")
    lab.atsfs("clone", f"{mount}/template@base", clone)
    refusal = lab.atsfs("flatten", clone, check=False)
    assert quota(lab, home)["used_bytes"] <= (20 + 2 * 16) * MiB
    assert refusal.returncode != 0 and "the quota of 20 MiB" in refusal.stderr

    quota(lab, home, "200M")
    wait_until(lambda: quota(lab, home)["used_bytes"] >= len(content), "the flattening to go on", 120)
    lab.atsfs("flatten", clone)
    assert clone.read_bytes() == content
