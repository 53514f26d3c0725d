"""`atsfs backup` as the guide has it, under two real libvirtds, with the real guest agent."""

import contextlib
import json
import os
import re
import signal
import subprocess

import pytest
from backups import names
from guest import build_initramfs
from libvirt_site import AS_SHARED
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


class Fleet:
    """The VM "web" runs on the first host. Its second disk has no filesystem."""

    def __init__(self, stack, lab, has_a_local_disk):
        self.lab, self.site = lab, Site(stack, lab, "file")
        self.hosts, self.volume, self.backups = self.site.hosts, self.site.volume, lab.directory / "backup"
        self.image = lab.hosts[0].mount / "web.raw"
        run("mke2fs", "-q", "-t", "ext4", "-b", "4096", self.image, "64M")
        run("truncate", "-s", "8M", lab.hosts[0].mount / "data.raw")
        agent = unpacked("qemu-guest-agent") / "usr/sbin/qemu-ga"
        build_initramfs(lab.directory / "initramfs", [*MODULES, "virtio_console"], [agent], script=GUEST)
        xml = self.site.xml(self.hosts[0])
        text = re.sub("<source pool.*?>", f"<source file='{self.volume}/web.raw'/>", xml.read_text())
        text = text.replace("'volume'", "'file'").replace("'qcow2'", "'raw'").replace(">guest<", ">web<")
        second = re.search("<disk.*</disk>", text, re.S)[0].replace("web.raw", "data.raw").replace("vda", "vdb")
        run("truncate", "-s", "8M", local := lab.directory / "local.raw")
        third = second.replace(f"{self.volume}/data.raw", str(local)).replace("vdb", "vdc")
        xml.write_text(text.replace("</devices>", second + third * has_a_local_disk + CHANNEL))
        self.hosts[0].virsh("define", xml)
        self.hosts[0].virsh("start", "web")
        self.wait_for_agent(self.hosts[0])

    def wait_for_agent(self, host):
        wait_until(lambda: self.agent_says(host), "the agent to answer", 300)

    def agent_says(self, host):
        done = host.attempt("qemu-agent-command", "web", '{"execute": "guest-fsfreeze-status"}')
        return done.returncode == 0 and json.loads(done.stdout)["return"]

    def command(self, host, script):
        script = script.replace("/srv/vms", str(self.volume)).replace(" /backup", f" {self.backups}")
        path = f"{os.path.dirname(host.host.program)}:{os.environ['PATH']}"
        return host.inside("env", f"PATH={path}", "LIBVIRT_DEFAULT_URI=qemu:///system", "bash", "-euc", script)

    def follow(self, host, script):
        return run(*self.command(host, script), timeout=600).stdout

    def said(self, verb, host=0):
        console = (self.hosts[host].own / "var/log/libvirt/console").read_text(errors="replace")
        return [int(number) for number in re.findall(rf"{verb} (\d+)\.", console)]

    def wait_for_a_write(self, host=0):
        seen = len(self.said("wrote", host))
        wait_until(lambda: len(self.said("wrote", host)) > seen, "the guest to write", 300)
        return self.said("wrote", host)[-1]

    def newest(self):
        """The rows of web's last backup."""
        rows = json.loads(self.follow(self.hosts[0], "atsfs backup list web --from /backup --json"))["backups"]
        return [row for row in rows if row["name"] == max(rows, key=lambda row: (row["time"], rows.index(row)))["name"]]

    def count_in_a_clean_backup(self):
        copy = self.lab.directory / "copy.raw"
        self.follow(self.hosts[0], f"atsfs backup restore /srv/vms/web.raw --from /backup --as {copy} --force")
        run("cmp", f"{self.image}@{names(self.image)[0]}", copy)
        assert "needs_recovery" not in run("dumpe2fs", "-h", copy).stdout
        run("e2fsck", "-fn", copy)
        return count_in(copy)


@pytest.fixture
def fleet(make_lab, request):
    with contextlib.ExitStack() as stack:
        yield Fleet(stack, make_lab(hosts=2, size="16G", mount_options=AS_SHARED), hasattr(request, "param"))


@pytest.mark.parametrize("fleet", ["with a disk on other storage"], indirect=True)
def test_an_operator_backs_up_and_restores_as_the_guide_says(fleet):
    first, second = fleet.hosts
    (first_night,) = blocks_under("Back up")
    for block in (first_night, "atsfs backup run /srv/vms --to /backup"):
        written = fleet.wait_for_a_write()
        fleet.follow(first, block)
        assert [row["consistency"] for row in fleet.newest()] == ["frozen", "frozen"]
        assert (count := fleet.count_in_a_clean_backup()) >= written

    fleet.wait_for_a_write()
    go_back, drill = blocks_under("Restore")
    fleet.follow(first, go_back)
    assert wait_until(lambda: fleet.said("found"), "the guest to boot again", 300) == [count]
    fleet.follow(second, drill)
    assert wait_until(lambda: fleet.said("found", 1), "its copy to boot", 300) == [count]
    second.virsh("destroy", "web-restored")
    assert [line.split()[-1] for line in second.virsh("domblklist", "web-restored").splitlines()[2:]] == [
        f"{fleet.volume}/drill/{name}.raw" for name in ("web", "data")]
    assert second.virsh("domuuid", "web-restored") != first.virsh("domuuid", "web")

    # A VM that is off, and defined only on the other host.
    first.virsh("destroy", "web")
    fleet.follow(first, "atsfs backup join /srv/vms")
    fleet.follow(second, "atsfs backup run /srv/vms --to /backup")
    assert [row["consistency"] for row in fleet.newest()] == ["idle", "idle"]
    count = count_in(fleet.image)
    first.virsh("undefine", "web")
    fleet.follow(second, """for disk in /srv/vms/{web,data}.raw; do atsfs snapshot delete --all $disk; rm $disk; done
        rm /srv/vms/web-*.xml
        atsfs backup restore web --from /backup; virsh define /srv/vms/web-*.xml; virsh start web""")
    wait_until(lambda: len(fleet.said("found", 1)) == 2, "it to boot from its lost disks", 300)
    assert fleet.said("found", 1)[1] >= count


def test_a_vm_is_frozen_by_whichever_host_has_it_and_never_left_frozen(fleet):
    first, second = fleet.hosts
    night = "atsfs backup run /srv/vms --to /backup --json"
    wait_until(lambda: fleet.lab.hosts[1].mount.joinpath(".domains/h0/web.xml").exists(), "its XML to be kept")
    assert json.loads(fleet.follow(second, night))["unfrozen"] == 2  # the first host has no timer yet
    assert [row["consistency"] for row in fleet.newest()] == ["crash", "crash"]

    migration = fleet.site.migration(first, second, "--live")
    first.virsh(*["web" if word == "guest" else word for word in migration])
    fleet.wait_for_agent(second)
    fleet.follow(second, "atsfs backup join /srv/vms")
    written = fleet.wait_for_a_write(1)
    with subprocess.Popen(fleet.command(first, night), stdout=subprocess.PIPE) as leader:
        wait_until(lambda: fleet.follow(second, "atsfs backup join /srv/vms"), "the timer to find the round", 120)
        assert json.loads(leader.communicate()[0])["frozen"] == 2
    assert fleet.count_in_a_clean_backup() >= written

    # This virsh holds the helper up just after a freeze.
    tools, frozen = fleet.lab.directory / "tools", fleet.lab.directory / "frozen"
    tools.mkdir()
    (tools / "virsh").write_text(f"""#!/bin/sh
/usr/bin/virsh "$@" || exit
[ $3 = domfsfreeze ] || exit 0
[ -z "$KILLS_THE_HELPER" ] || kill -KILL $PPID
touch {frozen}; while [ -e {frozen} ]; do sleep 0.1; done
""")
    (tools / "virsh").chmod(0o755)
    with subprocess.Popen(fleet.command(second, f"PATH={tools}:$PATH {night}"), start_new_session=True) as doomed:
        wait_until(frozen.exists, "the freeze", 120)
        os.killpg(doomed.pid, signal.SIGKILL)
    assert fleet.agent_says(second) == "frozen"
    frozen.unlink()
    fleet.wait_for_a_write(1)
    wait_until(lambda: not list(fleet.lab.hosts[1].mount.glob(".backups/frozen/*")), "the helper to end")

    with subprocess.Popen(fleet.command(second, f"KILLS_THE_HELPER=1 PATH={tools}:$PATH {night}"),
                          start_new_session=True) as doomed:
        wait_until(frozen.exists, "the freeze", 120)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(doomed.pid, signal.SIGKILL)
    frozen.unlink()
    while fleet.agent_says(second) != "thawed":
        fleet.follow(second, "atsfs backup join /srv/vms")
    fleet.wait_for_a_write(1)
