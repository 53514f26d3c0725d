"""One bad page leaves no trace: no second copy stays bad, no guest ends, and no old setting returns."""

import os

from bare_qemu import drive
from cast import create, outcome
from filesystem.test_mending import spoil

from processes import wait_until


def records(lab, *place):
    return lab.json("inspect", lab.url, *place)["records"]


def copied_image(lab):
    host = lab.hosts[0]
    (host.mount / "image").write_bytes(b"data")
    lab.wait_for_release("image")
    wait_until(lambda: any(each["fields"]["xattrs"] for each in records(lab, "xattrs", "/image")), "its copy", 120)
    return host.mount / "image"


def lose_a_page_while_unmounted(lab, sector):
    host, = lab.hosts
    host.stop()
    lab.san.fault("bad-sector", sectors=str(sector))
    host.start()


def test_a_bad_copy_of_a_protected_images_map_is_written_again(cast):
    lab = cast.lab(hosts=1, size="4G")
    image = copied_image(lab)
    lab.atsfs("protect", image)
    before = image.stat()
    spoil(lab, "root", "/image")
    assert "degraded_mirror" in lab.atsfs("check", lab.url, "--json", check=False).stdout
    lab.atsfs("check", image.parent, "--repair", "--yes")
    assert "degraded_mirror" not in lab.atsfs("check", lab.url, "--json").stdout
    assert image.read_bytes() == b"data" and image.stat().st_mtime_ns == before.st_mtime_ns


def test_a_guest_is_resumed_after_a_restart_beside_a_bad_slot(cast):
    lab = cast.lab(grace="6s", stale_window="120s")
    host, peer = lab.hosts

    def beats():
        return records(lab, "slot", peer.name)[0]["fields"]["beats"]

    joined_at = beats()
    wait_until(lambda: beats() >= joined_at + 2, "the peer's reading of the slots", 60)
    guest = cast.qemu(drive(create(host.mount / "image")))
    assert guest.writes("A", 0)
    host.pause()
    spoil(lab, "slot", host.name)
    host.kill_daemon().start(wait=False)
    wait_until(lambda: "the last mount's guests" in host.log_text(), "the verdict on its guests", 180)
    assert "guests cannot go on" not in host.log_text()
    wait_until(lambda: lab.atsfs("resume", host.mount, check=False).returncode == 0, "the resume", 120)
    assert guest.writes("B", 0)


def test_a_time_that_was_set_outlasts_its_inodes_page(cast):
    lab = cast.lab(hosts=1, stale_window="8s")
    image = copied_image(lab)
    os.utime(image, (500, 1000))
    lose_a_page_while_unmounted(lab, records(lab, "inode", "/image")[0]["sector"])
    assert (image.stat().st_atime, image.stat().st_mtime) == (500, 1000)


def test_a_deleted_templates_page_is_mended(cast):
    lab = cast.lab(hosts=1, stale_window="8s")
    root = lab.hosts[0].mount
    pages = {}
    for name in "abcde":
        (root / name).write_bytes(b"data")
        pages.setdefault(records(lab, "inode", f"/{name}")[0]["sector"] & ~7, []).append(name)
    page, (template, neighbour, *_) = max(pages.items(), key=lambda each: len(each[1]))
    lab.atsfs("snapshot", "create", f"{root / template}@ready")
    lab.atsfs("clone", f"{root / template}@ready", root / "clone")
    lab.atsfs("snapshot", "delete", "--all", root / template)
    (root / template).unlink()
    lose_a_page_while_unmounted(lab, page)
    for name in neighbour, "clone":
        assert outcome(cast.program(root), f"answer = open('{name}', 'rb').read()", 120) == b"data"
    assert not (root / template).exists()


def test_an_unprotect_outlasts_its_host_and_its_lease(cast):
    lab = cast.lab(stale_window="8s")
    host, peer = lab.hosts
    lab.atsfs("protect", copied_image(lab))
    lab.atsfs("unprotect", peer.mount / "image")
    peer.stop()
    spoil(lab, "lease", "/image")
    assert outcome(cast.program(host.mount), "os.truncate('image', 1)", 120) is None


def test_one_hosts_long_read_error_fences_no_paused_peer(cast):
    lab = cast.lab(hosts=3, grace="15s", stale_window="10m")
    well, misreading, paused = lab.hosts

    def await_beats(host, count):
        def beats():
            return records(lab, "slot", host.name)[0]["fields"]["beats"]

        end = beats() + count
        wait_until(lambda: beats() >= end, f"the heartbeats of {host.name}", 180)

    await_beats(well, 2)
    page = records(lab, "slot", paused.name)[0]["sector"] // 8 * 8
    paused.pause()
    cast.callback(paused.resume)
    fault = lab.san.fault("medium-error", host=misreading.name, op="read,compare_and_write", sectors=f"{page}+8")
    await_beats(well, 35)  # over two graces
    lab.san.clear(fault)
    await_beats(misreading, 2)
    assert records(lab, "slot", paused.name)[0]["fields"]["state"] == "live"
    paused.resume()
    await_beats(paused, 2)
    assert "took over" not in well.log_text() + misreading.log_text()


def test_a_repair_claims_no_map_that_another_host_must_mend(cast):
    lab = cast.lab(size="4G")
    writer, peer = lab.hosts
    cast.holder(copied_image(lab)).do("os.pwrite(f, b'A', 0); os.fsync(f)")
    wait_until(lambda: writer.counters()["journal_used_bytes"] == 0, "the checkpoint", 120)
    spoil(lab, "root", "/image")
    assert not lab.json("check", peer.mount, "--repair", "--yes")["repaired"]
    assert lab.json("check", writer.mount, "--repair", "--yes")["repaired"]


def test_files_get_new_copies_when_their_attributes_are_repaired(cast):
    lab = cast.lab(hosts=1, size="4G", stale_window="8s")
    image = copied_image(lab)
    lab.atsfs("protect", image)
    inode = records(lab, "inode", "/image")[0]["sector"]
    spoil(lab, "xattrs", "/image")
    lab.atsfs("check", image.parent, "--repair", "--yes")
    lose_a_page_while_unmounted(lab, inode)
    assert image.read_bytes() == b"data"
    assert outcome(cast.program(image.parent), "os.truncate('image', 1)", 120) == "EPERM"
