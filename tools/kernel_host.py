"""A host in a Linux guest, which reaches the SAN through open-iscsi and dm-multipath.

The map is made by hand. multipathd does not run: a test that needs its checker sends TEST UNIT
READY itself.
"""

import itertools
import json
from pathlib import Path
from urllib.parse import urlsplit

from guest import Guest, build_initramfs
from guest_image import BACKPORTS
from needs import EMULATOR, need
from processes import on_emulator_cores, program, wait_until

NAME = "linux"
INITIATOR = f"iqn.2027-01.dev.atsfs:{NAME}"
DAEMON = "$(grep -lsx atsfs /proc/[0-9]*/comm | cut -d/ -f3)"  # pidof would name its keeper too
MAP = "/dev/mapper/vms"
SUITES = {"threads": None, "rings": BACKPORTS}  # by the way in which their kernels take commands
CHECKSUMS = {"threads": ["crc32c_generic", "crct10dif_generic", "crc64_rocksoft_generic"], "rings": []}
MODULES = ["virtio_pci", "virtio_net", "sd_mod", "iscsi_tcp", "dm_multipath", "dm_service_time", "fuse"]
PROGRAMS = ["/usr/sbin/iscsid", "/usr/bin/iscsiadm", "/usr/sbin/dmsetup", "sg_persist", "sg_turs",
            "fusermount3"]
FILES = {
    "/etc/passwd": "root:x:0:0::/:/bin/sh\n",
    "/etc/iscsi/initiatorname.iscsi": f"InitiatorName={INITIATOR}\n",
    "/etc/iscsi/iscsid.conf": "",
    "/lib/x86_64-linux-gnu/libgcc_s.so.1": Path("/lib/x86_64-linux-gnu/libgcc_s.so.1"),
}
START = """
ip link set lo up; ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0
mkdir -p /run/lock /var/lib /other; touch /tmp/log /tmp/tools
iscsid --foreground > /tmp/iscsid.log 2>&1 &
"""
KERNEL_PATHS = "export ATSFS_TEST_KERNEL_PATHS=1\n"


def node_of(url):
    parts = urlsplit(url)
    return f"iscsiadm -m node -T {parts.path.split('/')[1]} -p 10.0.2.2:{parts.port}"


class KernelHost:
    def __init__(self, directory, bin_directory=None, programs=(), modules=(), way="threads", cpus=1,
                 memory_mib=768, adapters=(), uses_kernel_paths=True):
        """For each URL in `adapters` it gets a disk on an adapter of its own. As with Fibre Channel,
        the kernel then has no network stack to run, and the data moves by DMA.
        With `uses_kernel_paths`, atsfs treats open-iscsi's disks as it would Fibre Channel's."""
        need(EMULATOR)
        devices = ["-nic", "user,model=virtio-net-pci"]
        for index, url in enumerate(adapters):
            devices += ["-drive", f"file={url},if=none,format=raw,id=path{index},"
                        f"file.initiator-name={INITIATOR}",
                        "-device", f"virtio-scsi-pci,id=adapter{index}",
                        "-device", f"scsi-block,bus=adapter{index}.0,drive=path{index}"]
        modules = [*modules, "virtio_scsi"] if adapters else modules
        initramfs = build_initramfs(
            Path(directory) / "initramfs", modules=[*CHECKSUMS[way], *MODULES, *modules],
            files=FILES, script=START + KERNEL_PATHS * uses_kernel_paths, suite=SUITES[way],
            programs=[*PROGRAMS, *programs, program("atsfs", bin_directory)])
        self.guest = Guest(initramfs, devices, memory_mib=memory_mib,
                           cpus=cpus, suite=SUITES[way], wrapper=on_emulator_cores())
        self.run, self.attempt = self.guest.run, self.guest.attempt
        self.disks = ["sd" + "abcd"[index] for index in range(len(adapters))]

    def log_in(self, url, in_map=True, settings=None):
        """Adds a disk, and returns its name: sda, then sdb."""
        before = self.kernels_disks()
        self.run(f"{node_of(url)} -o new; true")
        for name, value in (settings or {}).items():
            self.run(f"{node_of(url)} -o update -n {name} -v {value}")
        self.run(f"until {node_of(url)} --login; do sleep 0.2; done")
        wait_until(lambda: self.kernels_disks() - before, "the disk", 120)
        (disk,) = self.kernels_disks() - before
        self.run(f"until [ -e /dev/{disk} ]; do sleep 0.1; done")
        if in_map:
            self.disks.append(disk)
        return disk

    def log_out(self, url):
        self.run(f"{node_of(url)} --logout")
        self.disks = [disk for disk in self.disks if disk in self.kernels_disks()]

    def kernels_disks(self):
        return {name for name in self.run("ls -1 /sys/block").split() if name.startswith("sd")}

    def table(self):
        """With queue_if_no_path, the setting that would hurt most if atsfs sent I/O through it."""
        paths = " ".join(f"/dev/{disk}" for disk in self.disks)
        groups = f"1 1 service-time 0 {len(self.disks)} 0 {paths}" if self.disks else "0 0"
        size = f"$(cat /sys/block/{self.disks[0] if self.disks else 'dm-0'}/size)"
        return f'--noudevsync --table "0 {size} multipath 1 queue_if_no_path 0 {groups}"'

    def make_map(self):
        self.run(f"dmsetup create vms --uuid mpath-3600test {self.table()} && dmsetup mknodes")

    def update_map(self):
        """As multipathd does when a path comes or goes."""
        self.run(f"dmsetup reload vms {self.table()} && dmsetup resume --noudevsync --noflush vms")

    def start(self, device=MAP, mountpoint="/mnt", options="", without_guard="", or_until="false"):
        """Whether it mounted, or lived until that was true. The guest's shell has its process id in $daemon."""
        self.run(f"ATSFS_REMOVE_GUARD={without_guard} atsfs mount {device} {mountpoint} "
                 f"--host {NAME} --metrics off {options} >> /tmp/log 2>&1 & daemon=$!")
        status, _ = self.attempt(
            f'until grep -q "{mountpoint} fuse" /proc/mounts || {or_until} || ! kill -0 $daemon; '
            f'do sleep 0.1; done; kill -0 $daemon')
        return status == 0

    def stop(self):
        self.run("kill $daemon; wait $daemon")

    def kill(self):
        self.run("kill -KILL $daemon; wait $daemon; kill -KILL $(pidof atsfs-keeper); umount -l /mnt")

    def log(self):
        return self.run("cat /tmp/log")

    def wait_for_log(self, text, times=1):
        self.wait_until(f'[ $(grep -c "{text}" /tmp/log) -ge {times} ]')

    def wait_until(self, condition):
        """Polls from outside, so that the shell is free to show the log if this fails."""
        wait_until(lambda: self.attempt(f"sleep 0.2; {condition}")[0] == 0, condition, 120)

    def json(self, command, target, **patience):
        return json.loads(self.attempt(f"atsfs {command} {target} --json 2>> /tmp/tools", **patience)[1])

    def wait_for_paths(self, usable, options=""):
        def paths():
            status = self.json(f"status {options}", "/mnt")
            assert status.get("daemon"), status
            return [path["usable"] for path in status["daemon"]["paths"]]
        wait_until(lambda: paths() == usable, f"paths {usable}", 120)

    def commands_in_kernel(self):
        """The daemon's threads that wait for SG_IO, and what its rings have not had back."""
        threads = int(self.run("cat /proc/$daemon/task/*/stat | awk '$3 == \"D\"' | wc -l"))
        return threads + sum(sent - ended for sent, ended in self.rings())

    def rings(self):
        """How many commands the kernel has taken from each of the daemon's, and given back."""
        text = self.attempt("grep -hsE '^(SqHead|CqTail):' /proc/$daemon/fdinfo/*")[1]
        counts = [int(word) for word in text.split()[1::2]]
        return list(zip(counts[::2], counts[1::2]))


class Load:
    """An atsfs-load in a KernelHost, which checks every answer. bench/load/main.cc has its plans."""

    _numbers = itertools.count()

    def __init__(self, host, front_end, images):
        self.host, self.steps = host, 0
        self.name = name = f"/tmp/load{next(self._numbers)}"
        # Its input is open for writing too, so that it does not end with each step.
        host.run(f"mkfifo {name}.in; touch {name}.out; "
                 f"atsfs-load 0<> {name}.in > {name}.out 2>&1 & echo $! > {name}.pid")
        self._expect_success({"front_end": front_end, "images": images})

    def begin(self, streams, seconds, seed=1):
        self.host.run(f"read now rest < /proc/uptime; echo '{{\"start_ns\": '${{now/./}}0000000', "
                      f"{json.dumps({'seconds': seconds, 'seed': seed, 'streams': streams})[1:]}' "
                      f"> {self.name}.in")
        self.steps += 1

    def answer(self):
        """To the last step."""
        name = self.name
        self.host.run(f"until [ $(wc -l < {name}.out) -ge {self.steps} ]; do sleep 0.3; "
                      f"kill -0 $(cat {name}.pid) || break; done", timeout=300)
        return json.loads(self.host.run(f"sed -n {self.steps}p {name}.out"))

    def verify(self):
        self._expect_success({"verify": True})

    def end(self):
        self.host.attempt(f"kill $(cat {self.name}.pid); wait $(cat {self.name}.pid)")

    def _send(self, step):
        self.steps += 1
        self.host.run(f"echo '{json.dumps(step)}' > {self.name}.in")

    def _expect_success(self, step):
        self._send(step)
        if error := self.answer()["error"]:
            raise RuntimeError(f"atsfs-load: {error}")
