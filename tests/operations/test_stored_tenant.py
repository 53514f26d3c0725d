"""What 0.4 has stored with its new features in use opens whole: packs, clones' streams, and backups."""

import pytest
from backup_site import Site
from backups import names, receive, try_receive, write_at
from mounted import run
from stored_tenant import (BACKUP_DAYS, BACKUP_DIRECTORY, BACKUP_VOLUME, CLONE, KEPT_DAYS, LARGE_SIZE, PAGE, QUOTA,
                           TOTAL_IOPS, WEIGHT, db_on, large_pages, pages_with_data)
from stored_volumes import FIRST, SECOND, VOLUMES, stored, stream


@pytest.mark.parametrize("name", [name for name, volume in VOLUMES.items() if volume.has_a_tenant])
def test_stored_packs_and_clones_open_whole(make_lab, name):
    lab = make_lab(hosts=0, **stored(name))
    assert lab.json("inspect", lab.url, "root", "/acme/db")["records"][0]["fields"]["packings"]
    folder = lab.add_host("new").mount / "acme"
    for dead in ("h0", "h1") * VOLUMES[name].has_crashed:
        lab.atsfs("evict", folder.parent, dead, check=False)  # unless its slot was needed
    assert lab.json("quota", folder)["quota_bytes"] == QUOTA and lab.json("weight", folder)["weight"] == WEIGHT
    assert lab.json("limit", folder, "--total")["iops"] == TOTAL_IOPS
    assert pages_with_data(folder / "large@first") == large_pages(2)
    assert pages_with_data(folder / "large") == large_pages() and (folder / "large").stat().st_size == LARGE_SIZE
    assert [(folder / f"received{each}").read_bytes() for each in ("@first", "@second", "")] == [FIRST, SECOND, SECOND]
    assert [day for day in names(folder / "db") if not day.startswith("backup-")] == KEPT_DAYS

    days = list(KEPT_DAYS)
    for deleted in "thu", "mon", None:
        assert all((folder / f"db@{day}").read_bytes() == db_on(day) for day in days)
        assert (folder / "db").read_bytes() == db_on("fri")
        assert (folder / "clone").read_bytes() == (folder / "clone@first").read_bytes() == CLONE
        if deleted:
            lab.atsfs("snapshot", "delete", folder / f"db@{deleted}")
            days.remove(deleted)
    lab.stop_hosts()
    lab.check()


@pytest.mark.parametrize("on_a_volume", [False, True], ids=["plain", "volume"])
def test_a_stored_stream_of_a_clone_is_received_whole(here, tmp_path, on_a_volume):
    folder = here if on_a_volume else tmp_path
    for day in "mon", "tue":
        receive(folder / "db", stream("0.4", day))
        assert (folder / "db").read_bytes() == db_on(day)
    code, said = try_receive(folder / "clone", stream("0.4", "clone"), "--origin", folder / "db")
    assert code == 0, said
    assert (folder / "clone").read_bytes() == CLONE


@pytest.mark.parametrize("on_a_volume", [False, True], ids=["plain", "volume"])
def test_stored_backups_restore_whole_and_take_further_changes(make_lab, tmp_path, on_a_volume):
    if on_a_volume:
        destination = make_lab(hosts=1, **stored(BACKUP_VOLUME)).hosts[0].mount / "backups"
    else:
        (destination := tmp_path / "backups").mkdir()
        run("tar", "-xf", BACKUP_DIRECTORY, "-C", destination)
    site = Site(make_lab(hosts=1, **stored("0.4")).hosts[0].mount / "acme", destination)

    def backups_of(name):
        rows = [row for row in site.list() if row["path"].endswith(f"/acme/{name}")]
        return [(row["disk"], "--at", row["name"]) for row in sorted(rows, key=lambda row: row["time"])]

    def restored(backup):
        (tmp_path / "restored").unlink(missing_ok=True)
        site.restore(*backup, "--as", tmp_path / "restored")
        return tmp_path / "restored"

    def contents(name):
        return [restored(backup).read_bytes() for backup in backups_of(name)]

    of_db = [db_on(day) for day in BACKUP_DAYS]
    assert [contents(name) for name in ("db", "clone", "received")] == [of_db, [CLONE] * 2, [SECOND] * 2]
    assert pages_with_data(restored(backups_of("large")[-1])) == large_pages()

    write_at(site.source / "db", 0, PAGE)
    assert site.run()["sent_bytes"] < len(of_db[0]) // 10
    assert contents("db") == [*of_db, (site.source / "db").read_bytes()]
    assert site.verify() == {"equal": 4, "only_readable": 0, "failed": []}
