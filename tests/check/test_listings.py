"""What `atsfs ls` and `atsfs status` count."""

import struct

import pytest

from mounted import GiB, MiB, run

TiB = 1024 * GiB


def test_ls_lists_only_what_it_is_given(make_lab):
    lab = make_lab(hosts=1)
    mount = lab.hosts[0].mount
    for directory in ("a", "a/deep", "ab"):
        (mount / directory).mkdir()
        (mount / directory / "vm").touch()
    (lab.directory / "link").symlink_to(mount / "ab")

    def listed(target):
        return [file["path"] for file in lab.json("ls", target)["files"]]

    assert listed(mount / "a") == listed(f"{mount}/ab/../a/") == ["/a", "/a/deep", "/a/deep/vm", "/a/vm"]
    assert listed(lab.directory / "link") == ["/ab", "/ab/vm"]
    assert listed(mount / "a/vm") == ["/a/vm"]
    assert listed(mount) == listed(lab.url) == listed(mount / "a") + listed(mount / "ab")
    assert lab.atsfs("ls", mount / "missing", check=False).returncode != 0


def test_a_listing_of_sizes_agrees_with_the_full_one(make_lab):
    lab = make_lab(hosts=1)
    image = lab.hosts[0].mount / "a/vm"
    image.parent.mkdir()
    with image.open("wb", buffering=0) as held:
        held.write(b"data")
        lab.atsfs("snapshot", "create", f"{image}@one")
        lab.atsfs("clone", f"{image}@one", image.with_name("clone"))
        held.truncate(GiB)
        sizes, full = lab.json("ls", lab.url, "--sizes")["files"], lab.json("ls")["files"]
    assert [(file["path"], file["size_bytes"]) for file in sizes] == [("/a/clone", 4), ("/a/vm", GiB)]
    assert all(brief.items() <= whole.items() for brief, whole in zip(sizes, full[1:]))
    assert lab.atsfs("ls", image, "--sizes").stdout.split()[3:] == ["1", "GiB", "1", "MiB", "/a/vm"]


def test_ls_refuses_a_holder_that_the_volume_does_not_know(make_lab):
    lab = make_lab(hosts=2)
    refused = lab.atsfs("ls", lab.url, "--holder", "h11", check=False)
    assert refused.returncode != 0 and "no host 'h11'" in refused.stderr and not refused.stdout
    lab.hosts[1].stop()
    lab.atsfs("ls", lab.url, "--holder", "h1")


def provisioned(lab):
    return lab.json("status")["space"]["provisioned_bytes"]


def test_a_qcow2_image_is_provisioned_with_its_disks_size(make_lab):
    lab = make_lab(hosts=1)
    for name, kind, options in [("a.qcow2", "qcow2", []), ("b", "qcow2", ["-o", "extended_l2=on"]), ("c", "raw", [])]:
        run("qemu-img", "create", "-q", "-f", kind, *options, lab.hosts[0].mount / name, "1T")
    assert provisioned(lab) == 3 * TiB


@pytest.mark.parametrize("name, size, entries, table", [
    ("vm.raw", TiB, 2048, 65536), ("vm", MiB, 1, 65536), ("vm", 1 << 60, (1 << 32) - 1, 65536),
    ("vm", 100 * TiB, 204800, 65536), ("vm", TiB, 1, 65536), ("vm", TiB, 2048, (1 << 64) - 65536),
])
def test_a_false_header_in_a_raw_image_does_not_count(make_lab, name, size, entries, table):
    lab = make_lab(hosts=1)
    with open(lab.hosts[0].mount / name, "wb") as image:
        image.write(struct.pack(">4sIQIIQIIQ", b"QFI\xfb", 3, 0, 0, 16, size, 0, entries, table))
        image.truncate(GiB)
    assert provisioned(lab) == GiB
