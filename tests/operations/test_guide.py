"""An operator follows docs/guide.md on two whole Debian 13 hosts, and loses no VM.

Every command comes from that file, and the test fails unless it has run them all. It is one story,
since each chapter needs what the last has left, and a host takes a minute to boot.
"""

import contextlib
import re
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from debian_site import Site, make_image
from lab import scratch_parent
from mounted import run
from processes import ROOT

IMAGES = {"web": "/srv/vms/web.raw", "db": "/srv/db/db.raw"}
# The only departures from the text: there is no KVM under emulation, and little memory.
STAND_INS = {"<domain type='kvm'>": "<domain type='qemu'>", "unit='GiB'>4<": "unit='MiB'>32<"}
NEED_A_GUEST_AGENT = ("Back up", "Restore")  # tests/guests/test_nightly_backup.py runs these
BOOT_ID = "cat /proc/sys/kernel/random/boot_id"


def together(work, items):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(work, items))


class Guide:
    def __init__(self, hosts):
        self.hosts, self.blocks = hosts, {}
        text = (ROOT / "docs/guide.md").read_text()
        assert len(text.split()) <= 5000
        for heading, language, block in re.findall(r"^#+ (.*?)$|^```(\w*)\n(.*?)^```", text, re.M | re.S):
            if heading:
                section = self.blocks.setdefault(heading, [])
            else:
                assert language == "sh"
                section.append(block)
        self.not_run = {block for heading, section in self.blocks.items() for block in section
                        if heading not in NEED_A_GUEST_AGENT}
        self.began = time.monotonic()

    def look(self, heading, on, exits):
        """For a section that only looks. A busy emulator can give a host a passing warning, so this
        waits for the verdict."""
        (block,) = self.blocks[heading]
        output = on.wait_until(f"bash -e <<'BLOCK' 2>&1 | tee -a looks\n{block}BLOCK\n[ $PIPESTATUS = {exits} ]")
        assert "NOT consistent" not in on.run("cat looks")  # not even in an attempt that was repeated
        self.note(heading, block, on, output)
        return output

    def note(self, heading, block, host, output):
        print(f"---- {time.monotonic() - self.began:.0f} s: {heading}, on {host.name}\n{output}")
        self.not_run.discard(block)

    def follow(self, heading, number=None, on=None, exits=(0,), before="", **patience):
        """Runs a section's blocks, or one of them, where each says. Returns the last output."""
        section = self.blocks[heading]
        for block in section if number is None else [section[number]]:
            where = re.match(r"# on (each host|any host|host\d)\n", block)[1]
            hosts = {"each host": self.hosts, "any host": [on]}.get(where) or [self.hosts[int(where[-1]) - 1]]
            script = block
            for text, stand_in in STAND_INS.items():
                script = script.replace(text, stand_in)
            results = together(lambda host: host.attempt(f"{before}\n{script}", **patience), hosts)
            for host, done in zip(hosts, results):
                self.note(heading, block, host, done.stdout)
                assert done.returncode in exits, f"{block}\n{done.stdout}"
        return done.stdout


class Story:
    def __init__(self, site, packages):
        self.site, self.packages = site, packages
        self.hosts = self.first, self.second = site.hosts
        self.arrays = [
            site.add_array("iqn.2027-01.com.example:vms", ["10.0.1.1", "10.0.2.1"], size="1T"),
            site.add_array("iqn.2027-01.com.example:db", ["10.0.1.2", "10.0.2.2"], size="1T")]
        self.guide = Guide(self.hosts)
        self.follow = self.guide.follow
        self.boots = dict.fromkeys(IMAGES, 1)
        self.counts = dict.fromkeys(IMAGES, 0)

    def expect_running(self, host, *names):
        """The VMs go on writing there, and have booted only when they had to. See counting_guest.s."""
        def expect(name):
            record = f"set -- $(od -An -tu4 -j512 -N8 {IMAGES[name]})"
            boots, count = map(int, host.wait_until(
                f'{record} && [ $1 -ge {self.boots[name]} ] && first=$2 && sleep 1 && {record} && '
                f'[ $2 -gt $first ] && virsh domstate {name} | grep -q running && echo $1 $first').split())
            assert boots == self.boots[name] and count > self.counts[name], name
            self.counts[name] = count
        together(expect, names or IMAGES)

    def expect_paths(self, host, usable):
        for port in (9588, 9589):
            host.wait_until(f"curl -s 127.0.0.1:{port}/metrics | grep -x 'atsfs_usable_paths{{volume=.*}} {usable}'")

    def expect_health(self, host):
        self.expect_paths(host, 2)
        host.wait_until("atsfs status /srv/vms && atsfs status /srv/db")

    def wait_for_boot(self, host, earlier=""):
        host.wait_until(f"[ $({BOOT_ID}) != '{earlier}' ] && systemctl is-system-running --wait")

    def bring_package(self, package):
        together(lambda host: (host.run("rm -f atsfs_*.deb"), host.copy_in(package)), self.hosts)

    def set_up(self):
        for host in self.hosts:
            host.switch_on()
        together(self.wait_for_boot, self.hosts)
        self.bring_package(self.packages[0])
        self.follow("Install")
        self.follow("A second volume", 0)
        self.follow("A second volume", 1)
        together(lambda host: host.wait_until("[ $(multipath -ll db | grep -c 'active ready') = 2 ]"),
                 self.hosts)
        # Each tests its array first, which has taken a busy emulator six minutes.
        verdict, _ = together(lambda block: self.follow(*block, seconds=900), [("Format", 0), ("A second volume", 2)])
        assert "This LUN is fit for atsfs" in verdict
        self.follow("Mount")
        self.follow("A second volume", 3)
        self.follow("Tell libvirt")

    def start_and_migrate(self):
        self.first.copy_in(assemble_guest(self.site.directory))
        self.first.run("truncate -s 1G guest.raw; cp guest.raw web.raw; cp guest.raw db.raw")
        together(self.follow, ["Start a VM", "A disk on a socket"])
        self.expect_running(self.first)
        # AppArmor confines libvirtd and both QEMUs, or the hook would prove nothing.
        labels = self.first.run("ps -o label= -C libvirtd,qemu-system-x86_64")
        assert labels.count("(enforce)") == len(labels.splitlines()) >= 2, labels
        self.follow("Migrate")
        self.expect_running(self.second)
        self.expect_paths(self.second, 2)
        self.second.wait_until("atsfs status /srv/vms")
        # Two VMs leave an emulated host little time for a check.
        assert "host2" in self.guide.look("Look", self.first, exits=0)

    def reboot_with_a_late_path(self):
        """Afterwards the late path alone must do."""
        host = self.first
        earlier = host.run(BOOT_ID).strip()
        host.set_cable(2, False)
        self.follow("Reboot a host", exits=(0, 255))
        with ThreadPoolExecutor() as meanwhile:
            others = meanwhile.submit(self.pull_cables_and_log_in, self.second)
            self.wait_for_boot(host, earlier)
            self.expect_paths(host, 1)
            others.result()
        host.set_cable(2, True)
        self.expect_paths(host, 2)
        self.survive_without(host, 1, lambda: host.run("cp /etc/hosts /srv/vms; sync /srv/vms/hosts"))

    def survive_without(self, host, cable, check):
        host.set_cable(cable, False)
        self.expect_paths(host, 1)
        check()
        host.set_cable(cable, True)
        self.expect_paths(host, 2)

    def pull_cables_and_log_in(self, host):
        def check():
            warnings = self.guide.look("Troubleshooting", host, exits=1)
            assert re.search("path .* is down", warnings)
            self.expect_running(host)
        self.survive_without(host, 2, check)
        self.follow("A path is down", on=host)
        self.expect_paths(host, 2)
        self.survive_without(host, 1, check)

    def grow(self):
        self.arrays[1].grow("2T")
        assert "2.0T" in self.follow("Grow a volume")

    def upgrade(self):
        def is_new(host):
            host.wait_until("[ $(pidof atsfs-keeper | wc -w) = 2 ] && ! grep -s 'atsfs.*(deleted)' "
                            "$(printf '/proc/%s/maps ' $(pidof atsfs atsfs-keeper)) | grep /usr/")
        self.bring_package(self.packages[1])
        before = self.second.run("md5sum /usr/bin/atsfs")
        output = self.follow("Upgrade", 0, before="export NEEDRESTART_MODE=a")
        assert re.search("systemctl restart.* atsfs@vms", output), "needrestart did nothing"
        assert self.second.run("md5sum /usr/bin/atsfs") != before
        together(is_new, self.hosts)
        self.expect_running(self.second)
        self.follow("Upgrade", 1, on=self.first)

    def cut_off_a_host(self):
        """One of its VMs is started elsewhere at once, and the other is wanted by nobody."""
        for cable in (1, 2):
            self.second.set_cable(cable, False)
        with ThreadPoolExecutor() as meanwhile:
            advice = meanwhile.submit(self.follow, "Troubleshooting", on=self.second, exits=(2,))
            self.follow("A dead host")
            self.boots["db"] += 1
            self.expect_running(self.first, "db")
            assert "check this host's paths" in advice.result()
        for cable in (1, 2):
            self.second.set_cable(cable, True)
        self.expect_running(self.second, "web")
        self.second.wait_until("atsfs status /srv/db | grep 'cannot use this volume' && "
                               "curl -s 127.0.0.1:9589/metrics | grep -x 'atsfs_fenced{volume=.*} 0'")
        assert "ended" in self.follow("A fenced host", 0, exits=(1,))
        self.second.wait_until("virsh domstate db | grep 'shut off'")
        self.follow("A fenced host", 1)

    def cut_the_power(self):
        """The arrays come back only when libvirt has given up on the VMs."""
        together(lambda host: host.run("sync -f /etc"), self.hosts)  # as the next half minute would
        self.expect_running(self.first, "db")
        self.expect_running(self.second, "web")
        for host in self.hosts:
            host.switch_off()
        for array in self.arrays:
            array.fault("power-cut", lose="everything")
            array.kill()
        for host in self.hosts:
            host.switch_on()
        together(lambda host: host.wait_until("systemctl is-active libvirtd && virsh list"), self.hosts)
        advice = self.follow("A volume does not mount", on=self.first, exits=(3,))
        assert "waiting for the LUN" in advice and "multipath -ll" in advice
        for array in self.arrays:
            array.start()
        self.boots = {name: boots + 1 for name, boots in self.boots.items()}
        self.expect_running(self.first, "db")
        self.expect_running(self.second, "web")
        self.follow("A power cut")
        together(self.expect_health, self.hosts)
        with ThreadPoolExecutor() as meanwhile:  # each volume is checked on the host of its VM
            checked = meanwhile.submit(self.first.run, "atsfs events /srv/vms; atsfs check /srv/db")
            self.follow("An array outage", on=self.second)
            checked.result()


def assemble_guest(directory):
    source, built = Path(__file__).with_name("counting_guest.s"), directory / "guest.raw"
    run("as", "--32", "-o", directory / "guest.o", source)
    run("ld", "-m", "elf_i386", "-Ttext=0x7c00", "--entry=0x7c00", "--oformat=binary", "-o", built,
        directory / "guest.o")
    return built


def build_packages(directory):
    """Of two builds that differ throughout, and can read each other's saved state."""
    return [Path(run("env", f"ATSFS_BIN={ROOT / build}/bin", ROOT / "packaging/build-package", directory,
                     serial).stdout.strip())
            for serial, build in enumerate(("build-hooks", "build"), start=1)]


def report(host):
    print(f"---- console of {host.name}\n{(host.directory / 'console').read_text(errors='replace')[-3000:]}")
    with contextlib.suppress(Exception):
        print(host.attempt("systemctl --failed; dmesg | tail -30; journalctl -n 150; journalctl -n 80 -u 'atsfs@*'",
                           seconds=60).stdout)


@pytest.fixture
def story():
    with contextlib.ExitStack() as stack:
        directory = Path(tempfile.mkdtemp(prefix="atsfs-site-", dir=scratch_parent()))
        stack.callback(shutil.rmtree, directory)
        image, packages = together(lambda make: make(directory), [make_image, build_packages])
        yield Story(Site(stack, image, directory), packages)


@pytest.mark.timeout(3000)
def test_an_operator_follows_the_guide(story):
    try:
        story.set_up()
        story.start_and_migrate()
        story.grow()  # first, since multipathd would turn away a returning path for its size
        story.reboot_with_a_late_path()
        story.upgrade()
        story.cut_off_a_host()
        story.cut_the_power()
    except BaseException:
        together(report, story.hosts)
        raise
    assert story.guide.not_run == set()
