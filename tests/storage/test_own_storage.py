"""The recipe of docs/own-storage.md, on an emulated machine whose power is cut."""

import contextlib
import json
import os
import re
import subprocess

from storage_support import succeed

from guest import Guest, build_initramfs
from lab import Host
from lio import MODULES, START, TCMU_FILES
from processes import ROOT, free_port, on_emulator_cores

FIRST, SECOND = (["--initiator-name", f"iqn.2027-01.com.example:kvm{number}"] for number in (1, 2))
BOOT = """
mkdir -p /srv/lun
mount -t ext4 /dev/vda /srv/lun
tcmu-runner > /var/log/tcmu-runner.out 2>&1 &
until dmesg | grep -q 'tcmu daemon'; do sleep 0.1; done
sh /recipe
"""


def test_the_recipes_lun_outlasts_a_power_cut(tmp_path):
    (recipe,) = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/own-storage.md").read_text(), re.DOTALL)
    disk, port, data = tmp_path / "disk", free_port(), os.urandom(1 << 20)
    subprocess.run(["mke2fs", "-q", "-t", "ext4", disk, "2G"], check=True)
    initramfs = build_initramfs(tmp_path / "initramfs", [*MODULES, "ext4"], ["/usr/bin/tcmu-runner", "chattr"],
                                TCMU_FILES | {"/recipe": recipe}, START + BOOT)
    url = f"iscsi://127.0.0.1:{port}/iqn.2027-01.com.example:vms/0"

    with contextlib.ExitStack() as cleanup:
        def boot():
            return cleanup.enter_context(Guest(initramfs, [
                "-drive", f"file={disk},format=raw,if=virtio,cache=unsafe",
                "-netdev", f"user,id=net,restrict=on,hostfwd=tcp:127.0.0.1:{port}-:3260",
                "-device", "virtio-net-pci,netdev=net,romfile="],
                memory_mib=1024, wrapper=on_emulator_cores())).wait_until_ready()

        def mount(name, options):
            host = Host(name, url, tmp_path / name, options)
            cleanup.callback(lambda: print(f"---- {name}\n{host.log_tail()}"))
            cleanup.callback(host.remove)
            return host.start()

        target = boot()
        succeed("format", url, *FIRST, "--new-lun", "--skip-qualify")  # test_linux_lio.py qualifies that backstore
        target.run("sync")
        first = mount("kvm1", FIRST)  # its keys come after the last sync
        with open(first.mount / "image", "wb", buffering=0) as image:
            image.write(data)
            os.fsync(image.fileno())
        target.kill()
        boot()

        (first.mount / "later").write_bytes(data)
        second = mount("kvm2", SECOND)
        assert (second.mount / "image").read_bytes() == (second.mount / "later").read_bytes() == data
        assert first.state()["rejoins"] == 0
        first.stop(), second.stop()
        assert json.loads(succeed("check", url, *FIRST, "--json"))["consistent"]
