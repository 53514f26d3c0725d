"""A VM comes from VMware as the guide says, and back from the array's copy of the LUN."""

import json
import os
import re
import signal

from history.clients import relay
from lab_host import Host
from mounted import MiB, opened, run
from operations.test_limit import Exported
from operations.test_tenants import sparse
from processes import ROOT, program
from san import San


def test_the_guide_imports_a_vmware_disk_and_cp_does_not_pretend_to(make_lab, tmp_path):
    lab = make_lab(hosts=1)
    mount, disk = lab.hosts[0].mount, tmp_path / "web.vmdk"
    run("qemu-img", "create", "-f", "vmdk", "-o", "subformat=monolithicFlat", disk, "256M")
    run("qemu-io", "-c", "write -P 7 100M 1M", disk)
    refusal = lab.atsfs("cp", disk, mount / "web.raw", check=False)
    assert "qemu-img convert -O raw" in refusal.stderr and not os.listdir(mount)

    section = (ROOT / "docs/guide.md").read_text().partition("## Import a VM from VMware")[2].partition("\n## ")[0]
    commands = re.findall(r"^ +(qemu-img .*)", section, re.M)
    assert len(commands) == 2
    for command in commands:
        run("sh", "-c", command.replace("/srv/vms", str(mount)), cwd=tmp_path)
    with opened(mount / "web.raw", os.O_RDONLY) as image:
        assert os.pread(image, MiB, 100 * MiB) == bytes([7]) * MiB and os.fstat(image).st_blocks * 512 <= 2 * MiB
    lab.atsfs("cp", tmp_path / "web-flat.vmdk", mount / "flat.raw")


def test_cp_makes_no_file_of_a_dash(tmp_path):
    (tmp_path / "image").write_text("data")
    refusal = run(program("atsfs"), "cp", "image", "-", cwd=tmp_path, check=False)
    assert refusal.returncode == 1 and "atsfs send" in refusal.stderr and os.listdir(tmp_path) == ["image"]


def test_a_copy_that_was_taken_under_a_writer_is_mounted_beside_the_original(make_lab):
    lab = make_lab(size="4G", cache="protected")
    host, writer = lab.hosts
    flushed, directory = os.urandom(MiB), lab.directory / "copy"
    with Exported(lab, sparse(writer.mount / "web.raw", 2 * MiB)) as guest:
        guest.perform(relay.WRITE, 0, MiB, flushed)
        guest.perform(relay.FLUSH)
        os.kill(lab.san.pid, signal.SIGSTOP)
        try:
            run("cp", "-a", "--sparse=always", lab.san.directory, directory)
        finally:
            os.kill(lab.san.pid, signal.SIGCONT)
        (directory / "reservations.json").unlink()
        identity = directory / "lun.json"
        identity.write_text(json.dumps(json.loads(identity.read_text()) | {"serial": 1}))
        guest.perform(relay.WRITE, 0, MiB, bytes(MiB))

        with San(directory, size=None) as copy:
            lab.atsfs("check", copy.url)
            refusal = lab.atsfs("evict", copy.url, writer.name, check=False)
            assert "If this LUN is a copy" in refusal.stderr
            beside = Host(host.name, copy.url, lab.directory / "beside", ["--restore-reservation"]).start()
            try:
                lab.atsfs("evict", beside.mount, writer.name)
                lab.atsfs("cp", beside.mount / "web.raw", host.mount / "restored.raw")
            finally:
                beside.stop()
        assert (host.mount / "restored.raw").read_bytes() == flushed + bytes(MiB)
        assert guest.perform(relay.READ, 0, MiB) == bytes(MiB)
    assert [each.counters()["fences"] for each in lab.hosts] == [0, 0]
