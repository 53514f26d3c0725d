"""A quota counts every map of an image."""

import json
import os

from backups import take, write_at
from mounted import GiB, MiB


def test_the_maps_of_scattered_overwrites_are_counted(make_lab):
    lab = make_lab(hosts=1, size="4G")
    image = lab.hosts[0].mount / "acme/disk"
    image.parent.mkdir()
    lab.atsfs("quota", image.parent, "1G")
    write_at(image, 0, 4096)
    os.truncate(image, 1024 * GiB)
    take(image, "s")
    for place in range(8):
        write_at(image, place * 100 * GiB, 4096)
    lab.wait_for_release("acme/disk")
    used = 9 * MiB + lab.json("info", image)["map_bytes"]
    assert used >= 25 * MiB
    assert lab.json("quota", image.parent)["used_bytes"] == used
    (row,) = lab.json("du", image.parent)["directories"]
    assert (row["used_bytes"], row["map_bytes"]) == (9 * MiB, used - 9 * MiB)


def test_du_counts_no_map_twice_beside_a_lost_table_of_snapshots(make_lab):
    lab = make_lab(hosts=1, size="4G")
    image = lab.hosts[0].mount / "disk"
    write_at(image, 0, MiB)
    take(image, "s")
    write_at(image, 0, 4096)
    lab.hosts[0].stop()
    (sound,) = lab.json("du", lab.url)["directories"]
    for copy in lab.json("inspect", lab.url, "snapshots", "/disk")["records"]:
        lab.san.fault("bad-sector", sectors=f"{copy['sector']}+8")
    (damaged,) = json.loads(lab.atsfs("du", lab.url, "--json", check=False).stdout)["directories"]
    assert (damaged["damaged_files"], damaged["map_bytes"]) == (1, sound["map_bytes"])


def test_du_marks_an_image_whose_maps_it_cannot_count(make_lab):
    lab = make_lab(hosts=1, size="4G")
    image = lab.hosts[0].mount / "disk"
    write_at(image, 0, MiB)
    take(image, "s")
    write_at(image, 0, 4096)
    lab.hosts[0].stop()
    for copy in lab.json("inspect", lab.url, "plane", "/disk", "1")["records"]:
        lab.san.fault("bad-sector", sectors=f"{copy['sector']}+8")
    (damaged,) = json.loads(lab.atsfs("du", lab.url, "--json", check=False).stdout)["directories"]
    assert damaged["damaged_files"] == 1
