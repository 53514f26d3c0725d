"""A privileged libvirtd for one host of a lab, as if on a machine of its own.

libvirt's system paths are fixed, so it runs in namespaces where they lead into the lab.
"""

import contextlib
import itertools
import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from needs import need
from processes import ROOT, is_running, wait_until

QEMU_USER = 64055
EXPORTED_FILES = Path("/run/libvirt/exports")  # leads to a place of each host's own
BOOT_OFFSETS = itertools.count(100, 100)  # libvirt tells its own labels by the time of the boot
SYSTEM_PATHS = ["/etc/libvirt", "/run/libvirt", "/var/lib/libvirt", "/var/log/libvirt",
                "/var/cache/libvirt", "/etc/passwd", "/etc/group"]
# What libvirt has learned by probing QEMU. It checks these itself, and probes again if they are stale.
CAPABILITIES, KEPT_CAPABILITIES = "var/cache/libvirt/qemu/capabilities", ROOT / "build/libvirt-capabilities"

# A copy of another lab's mount in here would keep that one from ending. umount(8) would read the
# mount table again for each, which beside many labs takes most of a minute. A recovery would also
# search that lab's volume, so no later mount may come in either.
START = """set -e
python3 -IS -c 'import ctypes, os, sys
MNT_DETACH, MS_BIND, MS_PRIVATE = 2, 1 << 12, 1 << 18
libc, (own, exports, *others) = ctypes.CDLL(None), map(os.fsencode, sys.argv[1:])
binds = [pair.split(b"=") for pair in others]
for place, mount in binds: assert libc.mount(mount, place, None, MS_BIND, None) == 0
for line in 2 * open("/proc/self/mountinfo", "rb").readlines()[::-1]:
    path = line.split()[4].decode("unicode_escape").encode("latin-1")
    if b" - fuse" in line:
        if path != own and path not in dict(binds): libc.umount2(path, MNT_DETACH)
    elif b" master:" in line and path != exports: libc.mount(None, path, None, MS_PRIVATE, None)
' "$MOUNT" "$OWN/exports" $OTHERS
for path in $SYSTEM_PATHS; do mount --bind "$OWN$path" "$path"; done
mount --bind "$MOUNT" "$VOLUME"
mount --make-shared "$OWN/exports"
mount -t sysfs sysfs /sys
hostname "$NAME"
# As process 1, the shell must stay to reap QEMU.
while libvirtd --pid-file /run/libvirt/pid; do :; done
"""

QEMU_CONF = """user = "libvirt-qemu"
group = "libvirt-qemu"
security_driver = "none"
stdio_handler = "file"
cgroup_controllers = []
namespaces = [{namespaces}]
"""


def child(process, name):
    def is_it(stat):
        with contextlib.suppress(OSError):
            return re.match(rf"\d+ \({name}\) [^Z] {process} ", stat.read_text())
    return next(int(stat.parent.name) for stat in Path("/proc").glob("[0-9]*/stat") if is_it(stat))


class LibvirtHost:
    """It sees the host's mount at `volume`, a path that all hosts share. Its hook is that of `tree`.
    `others` are its mounts of further volumes, by such paths."""

    def __init__(self, host, volume, isolates_qemu=False, tree=ROOT, others=None):
        need("libvirt")
        self.host, self.own = host, host.directory / "libvirt"
        self.uri = f"qemu+unix:///system?socket={self.own}/run/libvirt/libvirt-sock"
        self._write_files(isolates_qemu, tree)
        # The daemon's mounts in here reach libvirtd, as do those in a real host's /run.
        self.exports = self.own / "exports"
        self.exports.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "--make-shared", "exports", self.exports], check=True)
        Path(f"{self.own}{EXPORTED_FILES}").symlink_to(self.exports)
        environment = {"MOUNT": host.mount, "OWN": self.own, "VOLUME": volume, "NAME": host.name,
                       "OTHERS": " ".join(f"{place}={mount}" for place, mount in (others or {}).items()),
                       "SYSTEM_PATHS": " ".join(SYSTEM_PATHS),
                       "PATH": f"{Path(host.program).parent}:/usr/sbin:/usr/bin:/sbin:/bin"}
        with open(self.own / "log", "w") as log:
            # With a PID namespace, its guests end with it.
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount", "--uts", "--pid",
                 "--net", "--mount-proc", "--kill-child", "--propagation", "slave",
                 "--time", "--boottime", str(next(BOOT_OFFSETS)), "sh", "-c", START],
                env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _write_files(self, isolates_qemu, tree):
        for path in SYSTEM_PATHS:
            if not os.path.isfile(path):
                os.makedirs(path, exist_ok=True)
                Path(f"{self.own}{path}").mkdir(parents=True)
        for name, text in {
            "passwd": f"root:x:0:0::/root:/bin/sh\nlibvirt-qemu:x:{QEMU_USER}:{QEMU_USER}::/:\n",
            "group": f"root:x:0:\nlibvirt-qemu:x:{QEMU_USER}:\n",
            "libvirt/qemu.conf": QEMU_CONF.format(namespaces='"mount"' * isolates_qemu),
            "libvirt/libvirtd.conf": f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\n'
                                     'auth_unix_ro = "none"\n',
        }.items():
            (self.own / "etc" / name).write_text(text)
        (self.own / "var/log/libvirt/qemu").mkdir()
        (self.own / CAPABILITIES).mkdir(parents=True)
        for kept in KEPT_CAPABILITIES.glob("*.xml"):
            shutil.copy(kept, self.own / CAPABILITIES)
        hooks = self.own / "etc/libvirt/hooks/qemu.d"
        hooks.mkdir(parents=True)
        (hooks / "atsfs").symlink_to(tree / "packaging/libvirt/atsfs")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        subprocess.run(["umount", "--lazy", self.exports], check=True)
        self._keep_capabilities()
        for log in (self.own / "log", *self.own.glob("var/log/libvirt/qemu/*.log")):
            print(f"---- {log}\n{log.read_text()[-1500:]}")

    def _keep_capabilities(self):
        KEPT_CAPABILITIES.mkdir(exist_ok=True)
        for learned in (self.own / CAPABILITIES).glob("*.xml"):
            if (text := learned.read_text()).rstrip().endswith("</qemuCaps>"):
                (draft := KEPT_CAPABILITIES / uuid.uuid4().hex).write_text(text)
                draft.rename(KEPT_CAPABILITIES / learned.name)

    def wait_until_ready(self):
        def ready():
            assert self.process.poll() is None, "libvirtd has ended"
            return self.attempt("list").returncode == 0
        wait_until(ready, "libvirtd to start")

    def inside(self, *command):
        return ["nsenter", "--all", "--target", str(child(self.process.pid, "sh")), *command]

    def run_inside(self, *command):
        subprocess.run(self.inside(*command), check=True, timeout=300)

    def restart_libvirtd(self):
        """Its guests stay."""
        old = child(child(self.process.pid, "sh"), "libvirtd")
        os.kill(old, signal.SIGTERM)
        wait_until(lambda: not is_running(old), "libvirtd to end")
        self.wait_until_ready()

    def attempt(self, *arguments):
        return subprocess.run(["virsh", "--connect", self.uri, *map(str, arguments)], text=True,
                              capture_output=True, stdin=subprocess.DEVNULL, timeout=300)

    def virsh(self, *arguments):
        done = self.attempt(*arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()
