"""The plug-in's package installs beside ours on an overlay of this machine that has no checkout, and works there."""

import json
import shutil

import pytest
from debian_root import UNSHARE
from mounted import run
from processes import ROOT
from proxmox_site import HERE

STAND_IN = """Package: stand-ins
Version: 1
Architecture: all
Maintainer: The atsfs developers <atsfs@localhost>
Provides: libpve-storage-perl (= 9.1.26), qemu-server
Description: what the plug-in imports from Proxmox VE
"""
ENTER = """
cd "$0"; checkout=$1; shift
mkdir layers; mount -t tmpfs tmpfs layers; mkdir layers/upper layers/work layers/root
mount -t overlay -o lowerdir=/,upperdir=layers/upper,workdir=layers/work overlay layers/root
cd layers/root
mount -t tmpfs tmpfs ".$checkout"; mount -t proc proc proc; mount -t tmpfs tmpfs run; mount --rbind /dev dev
cp -r "$0/packages" run; mkdir run/vms
exec chroot . bash -euxc "$@"
"""
USE = """
dpkg --no-triggers --install /run/packages/*.deb >&2
mount -t atsfs -o host=packaged,metrics=off "$1" /run/vms
perl -T /run/packages/task.pl "$2"
umount /run/vms
flock /run/atsfs/packaged-*/lock true
systemctl --quiet is-enabled atsfs-proxmox
test -z "$(systemd-analyze verify --man=no atsfs-proxmox.service atsfs@vms.service 2>&1 | tee /dev/stderr)"
dpkg --no-triggers --remove atsfs-proxmox >&2
test -z "$(find /etc /usr -name 'atsfs-proxmox*' -o -name 'Atsfs*')"
"""


@pytest.fixture
def place(tmp_path):
    packages, stand_in = tmp_path / "packages", tmp_path / "stand-in"
    run(ROOT / "packaging/build-package", packages)
    shutil.copytree(HERE / "stand_ins", stand_in / "usr/share/perl5")
    (stand_in / "DEBIAN").mkdir(0o755)
    (stand_in / "DEBIAN/control").write_text(STAND_IN)
    run("dpkg-deb", "--build", stand_in, packages)
    shutil.copy(HERE / "task.pl", packages)
    return tmp_path


def test_the_installed_plug_in_snapshots_and_lists_a_disk(place, make_lab):
    lab = make_lab(hosts=1)
    disk = "100/vm-100-disk-0.raw"
    image = lab.hosts[0].mount / "images" / disk
    image.parent.mkdir(parents=True)
    image.write_text("hello")
    storage = {"path": "/run/vms"}
    calls = [["activate_storage", "vms", storage], ["volume_snapshot", storage, "vms", disk, "one"],
             ["list_images", "vms", storage]]
    task = json.dumps({"path": "/usr/bin", "calls": calls})
    said = run(*UNSHARE, "sh", "-ec", ENTER, place, ROOT, USE, "-", lab.url, task, timeout=300).stdout
    *_, images = json.loads(said)
    assert [image["volid"] for image in images] == [f"vms:{disk}"]
    assert image.with_name(f"{image.name}@one").read_text() == "hello"
