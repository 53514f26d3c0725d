"""The guide's nightly backup and its restore, under a real libvirtd, with the real guest agent."""

import contextlib
import os
import re
import time

from backups import names
from guest import build_initramfs
from machines import MODULES
from mounted import run
from processes import ROOT, wait_until
from test_libvirt import Site
from unpacked_packages import unpacked

CHANNEL = "<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel></devices>"
# It never syncs, so only a freeze leaves a filesystem that needs no replay.
GUEST = """mount -t ext4 /dev/vda /mnt
ln -s /proc/self/mounts /etc/mtab
echo "found $(cat /mnt/count)."
(n=0; while n=$((n + 1)) && echo $n >/mnt/new && mv /mnt/new /mnt/count; do echo "wrote $n."; sleep 0.2; done) &
until ls /dev/vport* 2>/dev/null; do sleep 0.1; done
qemu-ga --path /dev/vport* --statedir /run --pidfile /run/agent &"""


def blocks_under(heading):
    section = re.search(rf"^### {heading}\n(.*?)^##", (ROOT / "docs/guide.md").read_text(), re.M | re.S)[1]
    return re.findall(r"^```sh\n(.*?)^```", section, re.M | re.S)


def count_in(image):
    return int(run("debugfs", "-R", "cat /count", image).stdout)


def test_an_operator_backs_up_and_restores_as_the_guide_says(make_lab):
    lab = make_lab(hosts=1, size="16G")
    image, backup = lab.hosts[0].mount / "web.raw", lab.directory / "backup/web.raw"
    with contextlib.ExitStack() as stack:
        site = Site(stack, lab, "file")
        (host,) = site.hosts
        stand_ins = {"/srv/vms": lab.hosts[0].mount, "/backup/": f"{backup.parent}/", "/backup\n": f"{backup.parent}\n",
                     "/etc/cron.daily": lab.directory}
        environment = os.environ | {"LIBVIRT_DEFAULT_URI": host.uri,
                                    "PATH": f"{os.path.dirname(lab.hosts[0].program)}:{os.environ['PATH']}"}

        def follow(block):
            script = re.sub("|".join(stand_ins), lambda name: str(stand_ins[name[0]]), block)
            run("bash", "-euxc", script, env=environment, timeout=600)

        def said(verb):
            console = (host.own / "var/log/libvirt/console").read_text(errors="replace")
            return [int(number) for number in re.findall(rf"{verb} (\d+)\.", console)]

        def wait_for_a_write():
            seen = len(said("wrote"))
            wait_until(lambda: len(said("wrote")) > seen, "the guest to write", 300)
            return said("wrote")[-1]

        run("mke2fs", "-q", "-t", "ext4", "-b", "4096", image, "64M")
        agent = unpacked("qemu-guest-agent") / "usr/sbin/qemu-ga"
        build_initramfs(lab.directory / "initramfs", [*MODULES, "virtio_console"], [agent], script=GUEST)
        xml = site.xml(host)
        xml.write_text(re.sub("<source pool.*?>", f"<source file='{image}'/>", xml.read_text())
                       .replace("'volume'", "'file'").replace("'qcow2'", "'raw'").replace(">guest<", ">web<")
                       .replace("</devices>", CHANNEL))
        host.virsh("define", xml)
        host.virsh("start", "web")
        wait_until(lambda: host.attempt("qemu-agent-command", "web", '{"execute": "guest-ping"}').returncode == 0,
                   "the agent to answer", 300)

        (first_night,) = blocks_under("Back up")
        for block in (first_night, "/etc/cron.daily/backup-web"):
            written = wait_for_a_write()
            time.sleep(1)  # for another name
            follow(block)
            (name,) = names(image)
            run("cmp", f"{image}@{name}", backup)
            assert "needs_recovery" not in run("dumpe2fs", "-h", backup).stdout
            run("e2fsck", "-fn", backup)
            assert count_in(backup) >= written

        wait_for_a_write()
        roll_back, copy_back = blocks_under("Restore")
        follow(roll_back)
        assert wait_until(lambda: said("found"), "the guest to boot again", 300) == [count_in(backup)]
        count = count_in(backup)
        follow(copy_back)
        run("cmp", backup, f"{image}@nightly-0")
        assert count_in(backup) == count
        wait_for_a_write()
        assert said("found")[-1] == count
