"""Whole Debian 13 hosts under QEMU's emulation, with systemd, open-iscsi, multipathd, libvirt and AppArmor.

They and their arrays live in a network namespace of their own, so the addresses can be fixed. A host
reaches 10.0.N.x by its cable N, which is 1 or 2. A third cable joins the two hosts, and a fourth
brings the test's ssh. Nothing leads to a mirror, so whatever is to be installed must be in PACKAGES.
"""

import collections
import hashlib
import json
import socket
import subprocess
from pathlib import Path

from debian_root import make_root
from fetch_cache import cached
from guest import KERNEL_ARGUMENTS
from needs import EMULATOR, need
from processes import on_emulator_cores, wait_until
from san import San

PATIENCE_SECONDS = 400
PACKAGES = """systemd-sysv udev dbus kmod procps iproute2 e2fsprogs curl linux-image-cloud-amd64
    openssh-server netcat-openbsd apparmor needrestart open-iscsi multipath-tools libvirt-daemon-system
    libvirt-clients qemu-system-x86 qemu-utils
    fuse3 python3 libisal2 libprometheus-cpp-core1.0 libtomlplusplus3t64""".split()
NO_INITRAMFS = ["--essential-hook=chroot $1 dpkg-divert --local --no-rename /usr/sbin/update-initramfs",
                "--essential-hook=ln -s /bin/true $1/usr/sbin/update-initramfs"]
# The emulator can reuse a library's translation only at the same address, hence norandmaps.
BOOT = f"{KERNEL_ARGUMENTS} root=/dev/nvme0n1 rootwait rw norandmaps init_on_alloc=0 " + " ".join(
    f"systemd.mask={unit}.service" for unit in """getty-static getty@tty1 serial-getty@ttyS0 e2scrub_reap
    ldconfig modprobe@configfs modprobe@drm modprobe@efi_pstore systemd-journal-catalog-update
    systemd-networkd-persistent-storage user@0""".split())
DIES_WITH_US = ["setpriv", "--pdeathsig", "KILL"]
NETWORK = """[Match]
MACAddress={mac}
[Link]
RequiredForOnline=no
[Network]
Address={address}/24
LinkLocalAddressing=no
IPv6AcceptRA=no
"""
SSH_OPTIONS = """StrictHostKeyChecking no
UserKnownHostsFile /dev/null
LogLevel ERROR
KexAlgorithms curve25519-sha256
"""


def mac(host, cable):
    return f"52:54:00:00:0{host}:0{cable}"


def _network_files(host):
    for cable in (1, 2, 3, 4):
        text = NETWORK.format(mac=mac(host, cable), address=f"172.16.{cable}.1{host}")
        if cable <= 2:
            text += f"[Route]\nDestination=10.0.{cable}.0/24\nGateway=172.16.{cable}.2\n"
        if cable == 4:
            text = text.replace("RequiredForOnline=no", "RequiredForOnline=yes")
        yield f"etc/systemd/network/{host}{cable}.network", text


def pristine_root():
    """A host's files as Debian installs them. They are fetched on first use."""
    recipe = hashlib.sha256(repr((PACKAGES, NO_INITRAMFS)).encode()).hexdigest()[:8]

    def fill(directory):
        directory.chmod(0o700)  # it holds set-id programs, which nobody updates
        make_root(directory / "root", "trixie", PACKAGES, *NO_INITRAMFS)

    return cached(f"trixie-{recipe}", fill) / "root"


def make_image(directory):
    """Writes a host's files, its disk and root's key into `directory`."""
    need(EMULATOR)
    root = directory / "root"
    subprocess.run(["cp", "--archive", pristine_root(), root], check=True)
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / "key"], check=True)
    files = {"root/.ssh/id_ed25519": (directory / "key").read_text(),
             "root/.ssh/authorized_keys": (directory / "key.pub").read_text(),
             "root/.ssh/config": SSH_OPTIONS,
             "etc/hosts": "127.0.0.1 localhost\n172.16.3.11 host1\n172.16.3.12 host2\n",
             "etc/resolv.conf": "",
             # The kernel logs each of the thousands of refusals that `atsfs qualify` provokes.
             "etc/systemd/journald.conf": "[Journal]\nReadKMsg=no\n",
             "etc/machine-id": "",  # each host makes its own, and so with its initiator name
             "etc/iscsi/initiatorname.iscsi": "GenerateName=yes\n",
             **dict(_network_files(1)), **dict(_network_files(2))}
    for name, text in files.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).unlink(missing_ok=True)
        (root / name).write_text(text)
    (root / "root/.ssh/id_ed25519").chmod(0o600)
    (root / "etc/hostname").unlink()
    (root / "var/lib/dbus/machine-id").unlink(missing_ok=True)
    # Hundreds of profiles for desktop programs would each be compiled at the first boot.
    for profile in (root / "etc/apparmor.d").iterdir():
        if profile.is_file() and "libvirt" not in profile.name:
            profile.unlink()
    for timer in (root / "etc/systemd/system/timers.target.wants").iterdir():
        timer.unlink()  # apt's would take its lock at a random moment
    subprocess.run(["systemctl", "--quiet", "--root", root, "enable", "systemd-networkd"], check=True)
    subprocess.run(["mke2fs", "-q", "-t", "ext4", "-d", root, directory / "disk", "3G"], check=True)
    return directory


def emulator_of(root):
    """Debian 13's own QEMU. Give it one processor: see journal/bugs/emulated-host-does-not-boot.md."""
    libraries = root / "usr/lib/x86_64-linux-gnu"
    return ["env", f"QEMU_MODULE_DIR={libraries}/qemu", libraries / "ld-linux-x86-64.so.2", "--library-path",
            libraries, root / "usr/bin/qemu-system-x86_64", "-L", root / "usr/share/seabios",
            "-L", root / "usr/share/qemu"]


class DebianHost:
    def __init__(self, site, number):
        self.site, self.number, self.name = site, number, f"host{number}"
        self.directory = site.directory / self.name
        self.directory.mkdir()
        self.process = None
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", site.image / "disk",
                        self.directory / "disk"], check=True)

    def switch_on(self):
        number, here, root = self.number, self.directory, self.site.image / "root"
        backends = {cable: f"user,net=172.16.{cable}.0/24" for cable in (1, 2, 4)}
        backends[3] = f"socket,udp=127.0.0.1:{4003 - number},localaddr=127.0.0.1:{4000 + number}"
        backends[4] += f",hostfwd=tcp:127.0.0.1:{2200 + number}-172.16.4.1{number}:22"
        cables = [word for cable, backend in sorted(backends.items()) for word in (
            "-netdev", f"{backend},id=cable{cable}",
            "-device", f"virtio-net-pci,netdev=cable{cable},mac={mac(number, cable)},romfile=")]
        with open(here / "console", "ab") as console:
            self.process = subprocess.Popen(
                [*on_emulator_cores(), *self.site.inside, *emulator_of(root), "-nodefaults", "-no-user-config",
                 "-display", "none", "-accel", "tcg", "-smp", "1", "-m", "3G",
                 "-cpu", "qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt,-svm", "-serial", "stdio",
                 "-uuid", f"a75f5000-0000-4000-8000-00000000000{number}",
                 "-qmp", f"unix:{here}/monitor,server=on,wait=off", "-device", "virtio-rng-pci",
                 "-drive", f"file={here}/disk,format=qcow2,if=none,id=root,cache=unsafe",
                 "-device", "nvme,drive=root,serial=root", "-kernel", next(root.glob("boot/vmlinuz-*")),
                 "-append", f"{BOOT} systemd.hostname={self.name}",
                 *cables], stdin=subprocess.DEVNULL, stdout=console, stderr=console,
                start_new_session=True)

    def switch_off(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def set_cable(self, cable, plugged):
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.connect(str(self.directory / "monitor"))
            stream = monitor.makefile("rw")
            for request in ({"execute": "qmp_capabilities"},
                            {"execute": "set_link", "arguments": {"name": f"cable{cable}", "up": plugged}}):
                print(json.dumps(request), file=stream, flush=True)
                reply = next(reply for reply in map(json.loads, stream) if {"return", "error"} & set(reply))
                assert "return" in reply, reply

    def attempt(self, script, stdin=subprocess.DEVNULL, seconds=PATIENCE_SECONDS):
        """Runs a script under `bash -e`, as root. Its errors are in `stdout` too."""
        # One connection serves all commands, because a login takes the emulator seconds.
        return subprocess.run(
            [*self.site.inside, "ssh", "-F", self.site.directory / "ssh", "-p", str(2200 + self.number),
             "root@127.0.0.1", f"exec 2>&1; set -e\n{script}"],
            stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, errors="replace",
            timeout=seconds)

    def run(self, script, **options):
        done = self.attempt(script, **options)
        assert done.returncode == 0, f"{self.name}: {script}\nexited with {done.returncode}:\n{done.stdout}"
        return done.stdout

    def wait_until(self, script):
        """Returns its output, once it succeeds."""
        outputs = collections.Counter()

        def succeeded():
            assert self.process.poll() is None, f"the QEMU of {self.name} has ended"
            done = self.attempt(f"( {script} ) || {{ sleep 1; false; }}")
            outputs[done.stdout] += 1
            return done.returncode == 0 and [done.stdout]
        try:
            return wait_until(succeeded, f"`{script}` on {self.name}", PATIENCE_SECONDS)[0]
        except TimeoutError as error:
            error.add_note("It printed:\n" + "\n".join(output for output, _ in outputs.most_common(3)))
            raise

    def copy_in(self, path):
        with open(path, "rb") as file:
            self.run(f"cat >{path.name}", stdin=file)


class Site:
    """Two hosts that are switched off. `stack` is the ExitStack that ends everything."""

    def __init__(self, stack, image, directory):
        self.stack, self.image, self.directory = stack, image, Path(directory)
        (self.directory / "ssh").write_text(
            f"{SSH_OPTIONS}IdentityFile {image}/key\nBatchMode yes\nConnectTimeout 10\nServerAliveInterval 5\n"
            f"ServerAliveCountMax 24\nControlMaster auto\nControlPath {directory}/ssh-%p\nControlPersist 60\n")
        holder = stack.enter_context(subprocess.Popen(
            ["unshare", "--net", "sh", "-ec",
             "ip link set lo up; ip address add 10.0.0.1/16 dev lo; echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout.readline(), "cannot make a network namespace"
        self.inside = [*DIES_WITH_US, "nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        self.hosts = [DebianHost(self, number) for number in (1, 2)]
        for host in self.hosts:
            stack.callback(host.switch_off)

    def add_array(self, target_name, addresses, **options):
        return self.stack.enter_context(San(
            self.directory / target_name.rpartition(":")[2], target_name=target_name, wrapper=self.inside,
            listen=[f"{address}:3260" for address in addresses], **options))
