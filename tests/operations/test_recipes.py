"""The short pages' commands do what they say. Those that need libvirt are in test_recipes_under_libvirt.py."""

import pytest

from backup_site import backup
from mounted import MiB, pattern, run
from recipes import HOSTS_FILE, follow, make_crashed_linux_disk, recipe

SECRET = pattern("secret", 2 * MiB)


@pytest.fixture
def volume(pair, request):
    directory = pair.hosts[0].mount / request.node.name.replace("[", "-").strip("]")
    directory.mkdir()
    return directory


def sparse_disk(path):
    with open(path, "wb") as disk:
        disk.write(SECRET)
        disk.truncate(1024 * MiB)
    return path


@pytest.mark.parametrize("source", ["atsfs clone", "atsfs backup restore"], ids=["snapshot", "backup"])
def test_one_file_comes_back(pair, volume, tmp_path, source):
    image, destination = volume / "web.raw", tmp_path / "backup"
    make_crashed_linux_disk(image, tmp_path)
    pair.atsfs("snapshot", "create", f"{image}@monday")
    destination.mkdir()
    backup("run", volume, "--to", destination)
    image.write_bytes(b"today's disk")
    follow(recipe("restore-a-file", source, "debugfs", "rm /srv"),
           {"/srv/vms": volume, "/backup": destination, "/tmp": tmp_path})
    assert (tmp_path / "hosts").read_text() == HOSTS_FILE
    assert list(volume.iterdir()) == [image] and image.read_bytes() == b"today's disk"


@pytest.mark.parametrize("kind", ["monolithicFlat", "streamOptimized"])
def test_a_vmdk_stays_thin(volume, tmp_path, kind):
    disk, vmdk = sparse_disk(tmp_path / "disk"), tmp_path / "web.vmdk"
    run("qemu-img", "convert", "-O", "vmdk", "-o", f"subformat={kind}", disk, vmdk)
    follow(recipe("from-vmware", "qemu-img convert"), {"/srv/vms": volume, "web.vmdk": vmdk})
    run("qemu-img", "compare", disk, volume / "web.raw")
    assert (volume / "web.raw").stat().st_blocks * 512 == len(SECRET)


def test_an_encrypted_disk_is_thin_and_hides_its_data(volume, tmp_path):
    sparse_disk(volume / "web.raw")
    follow(recipe("encryption", "qemu-img convert"), {"/srv/vms": volume, "/root": tmp_path})
    stored = (volume / "web.qcow2").read_bytes()
    assert len(stored) < 8 * MiB and SECRET[:512] not in stored
    run("qemu-img", "compare", "--object", f"secret,id=key,file={tmp_path}/web.key", "--image-opts",
        f"driver=qcow2,encrypt.key-secret=key,file.filename={volume}/web.qcow2",
        f"driver=raw,file.filename={volume}/web.raw")
