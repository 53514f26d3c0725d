"""What one sector costs that the array cannot read, cannot write or has no space for."""

import errno
import subprocess

from backups import take
from cast import comes_true
from filesystem.test_mending import spoil
from known_issues import expect, known_issue
from mounted import MiB, succeeds
from processes import program, wait_until
from test_known_hosts import SAVE


def sectors(lab, *place):
    return [record["sector"] for record in lab.json("inspect", lab.url, *place)["records"]]


@known_issue("only a copy can give a destroyed inode its name back")
def test_a_file_with_no_copy_outlasts_its_inodes_page(cast):
    lab = cast.lab(hosts=1, size="4G", stale_window="8s", mount_options=["--no-mending"])  # which leaves no copies
    host, = lab.hosts
    for number in range(4):  # so that its page is not the root directory's
        (host.mount / f"image{number}").write_bytes(b"data")
    image = max(host.mount.iterdir(), key=lambda path: path.stat().st_ino)
    host.stop()
    spoil(lab, "inode", f"/{image.name}")
    host.options.remove("--no-mending")
    host.start()
    expect(succeeds(image.read_bytes, [errno.EIO]), "it cannot be read")


@known_issue("with one copy, an older table could come back")
def test_a_snapshot_is_cloned_although_one_copy_of_its_table_cannot_be_written(cast):
    lab = cast.lab(hosts=1, size="4G")
    image = lab.hosts[0].mount / "image"
    image.write_bytes(b"data")
    snapshot = take(image, "s")
    lab.wait_for_release("image", 120)
    lab.san.fault("medium-error", op="write", sectors=f"{sectors(lab, 'snapshots', '/image')[0]}+1")
    done = lab.atsfs("clone", snapshot, image.with_name("clone"), check=False)
    expect(done.returncode == 0, done.stderr)


@known_issue("the command sees only how far the holder has come")
def test_flatten_ends_if_a_sector_of_the_origin_cannot_be_read(cast):
    lab = cast.lab(hosts=1, size="4G")
    host, = lab.hosts
    (host.mount / "template").write_bytes(b"T" * MiB)
    lab.atsfs("clone", take(host.mount / "template", "s"), host.mount / "clone")
    lab.wait_for_release("template", 120)
    block = lab.json("inspect", lab.url, "root", "/template")["records"][0]["fields"]["entries"]["0"]
    lab.san.fault("medium-error", op="read", sectors=f"{block * 2048 + 2047}+1")
    flatten = subprocess.Popen([program("atsfs"), "flatten", host.mount / "clone"])
    cast.callback(flatten.wait)
    cast.callback(flatten.kill)
    wait_until(lambda: "cannot flatten MiB 0" in host.log_text(), "the holder's attempt", 120)
    expect(comes_true(lambda: flatten.poll() is not None, 10), "it waits")


@known_issue("a release writes the file's map first")
def test_a_file_is_released_although_a_full_array_refuses_its_map(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    (host.mount / "image").write_bytes(b"A" * 4096)
    lab.wait_for_release("image", 120)
    writer = cast.holder(host.mount / "image").do(SAVE)
    for sector in sectors(lab, "root", "/image"):
        lab.san.fault("no-space", op="write", sectors=f"{sector}+8")
    writer.ask("os.pwrite(f, b'B' * 4096, MiB)")
    writer.begin("os.close(f)")
    heir = cast.program(peer.mount)
    expect(comes_true(lambda: heir.ask("os.pwrite(os.open('image', os.O_RDWR), b'C', 0)") == 1, 10), "it stays busy")
