"""A repair meets an unreadable physical sector, which takes no write of less than all of it."""

import pytest

PLACES = {"lease": ("lease", "/damaged"), "region": ("region", "0"), "bucket": ("bucket", "/"),
          "slot": ("slot", "h0"), "xattrs": ("xattrs", "/damaged"), "superblock": ("superblock",),
          "root": ("root", "/damaged")}


@pytest.mark.parametrize("place", PLACES)
def test_a_repair_rewrites_an_unreadable_page(make_lab, place):
    lab = make_lab(hosts=1, size="2G", stale_window="4s")
    host, = lab.hosts
    for name in ("sound", "a", "b", "c", "d", "damaged"):
        (host.mount / name).write_text(name)
    host.stop()
    sector = lab.json("inspect", lab.url, *PLACES[place])["records"][0]["sector"]
    lab.san.fault("bad-sector", sectors=str(sector))
    lab.atsfs("check", lab.url, "--repair", "--yes")
    assert lab.check()["warnings"] == []
    host.start()
    assert (host.mount / "sound").read_text() == "sound"
    assert "damaged" in {path.read_text() for path in host.mount.rglob("*") if path.is_file()}
