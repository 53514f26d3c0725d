"""What the notes of files and of former hosts do not record."""

import os
import subprocess

from cast import outcome
from filesystem.test_mending import spoil
from test_shared_initiator_names import Site
from test_taking_a_name import Story, follows_an_unmount_with_a_path_down

from known_issues import expect, known_issue
from older_programs import built_from
from processes import program, wait_until


def lose_its_page_while_unmounted(lab, sector):
    host, = lab.hosts
    host.stop()
    lab.san.fault("bad-sector", sectors=str(sector))
    host.start()


def records(lab, kind, path):
    return lab.json("inspect", lab.url, kind, path)["records"]


def copied_image(lab):
    """Its path, and the sector of its inode."""
    host = lab.hosts[0]
    (host.mount / "image").write_bytes(b"data")
    lab.wait_for_release("image")
    wait_until(lambda: any(each["fields"]["xattrs"] for each in records(lab, "xattrs", "/image")), "its copy", 120)
    return host.mount / "image", records(lab, "inode", "/image")[0]["sector"]


@known_issue("that release reuses the slot, and keeps no copy of it")
def test_no_write_lands_that_an_older_host_left_at_its_unmount(cast, tmp_path_factory):
    older = built_from("3b9bbe59")
    story = Story(cast, tmp_path_factory.mktemp("site"), "initiator", older=older)
    spare = follows_an_unmount_with_a_path_down(story, story.owner(older=older))
    peer = story.machine("peer", "peer", older=older)
    assert peer.mounts()
    heir = story.guest(peer).do("os.pwrite(f, b'B' * 65536, 0); os.fsync(f)")
    spare.mounts()
    story.late_writes()
    expect(heir.ask("os.pread(f, 65536, 0)[::4096]") == b"B" * 16, "saved pages are overwritten")


@known_issue("a change of times alone is not copied")
def test_a_time_that_was_set_outlasts_its_inodes_page(cast):
    lab = cast.lab(hosts=1, stale_window="8s")
    image, sector = copied_image(lab)
    os.utime(image, (1000, 1000))
    lose_its_page_while_unmounted(lab, sector)
    expect(image.stat().st_mtime == 1000, "an older time is back")


@known_issue("a file with no name is not copied")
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
    lose_its_page_while_unmounted(lab, page)
    expect(outcome(cast.program(root), f"open('{neighbour}', 'rb').read()", 120) == b"data", "its neighbour fails")


@known_issue("nothing on the LUN tells an erased date from one that was never written")
def test_an_unprotect_outlasts_its_host_and_its_lease(cast):
    lab = cast.lab(stale_window="8s")
    host, peer = lab.hosts
    image, _ = copied_image(lab)
    lab.atsfs("protect", image)
    lab.atsfs("unprotect", peer.mount / "image")
    peer.stop()
    spoil(lab, "lease", "/image")
    expect(outcome(cast.program(host.mount), "os.truncate('image', 1)", 120) is None, "it is protected again")


@known_issue("lives in the rescue slots leave no events")
def test_one_word_is_enough_for_a_mount_that_waits_for_the_upgrade(cast, tmp_path_factory):
    site = Site(cast, tmp_path_factory.mktemp("site"), "name", fencing=["--max-hosts", "2"],
                older=built_from("c9a541fd"))
    site.fence_with_writes_on_their_way()
    other = site.machine("kvm3", "kvm3")
    assert not other.mounts_once_vouched_for()
    subprocess.run([program("atsfs"), "upgrade", site.urls[0]], check=True)
    expect(other.mounts(), "the operator must vouch again")
