"""Linux's own iSCSI target, LIO, in an emulated guest: an array that we did not write.

    with Lio(directory) as lio:
        subprocess.run(["atsfs", "qualify", lio.url])

The user backstore keeps its data in the guest's memory. The iblock backstore keeps it in a file,
and is not fit for atsfs: docs/storage.md says why.
"""

from pathlib import Path

from guest import Guest, build_initramfs
from processes import free_port, on_emulator_cores

TARGET = "iqn.2027-01.org.linux-iscsi:atsfs"
MODULES = ["virtio_pci", "virtio_blk", "virtio_net", "crc32c_generic", "crct10dif_generic",
           "crc64_rocksoft_generic", "target_core_iblock", "target_core_user", "iscsi_target_mod"]

TCMU_FILES = {
    name: Path(name) for name in [
        "/usr/lib/x86_64-linux-gnu/tcmu-runner/handler_qcow.so",  # it serves raw files too
        "/lib/x86_64-linux-gnu/libgcc_s.so.1",
    ]
} | {
    "/etc/tcmu/tcmu.conf": "log_level = 3\n",
    # tcmu-runner looks its module up although it is loaded, and the guest has no index.
    "/etc/modprobe.d/tcmu.conf": "alias target_core_user target_core_user\n",
}

START = """
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
mkdir -p /var/target/pr /var/log /run/tcmu /var/run
mount -t configfs configfs /sys/kernel/config
"""
BACKSTORES = {
    "iblock": """
disk=/sys/kernel/config/target/core/iblock_0/disk
mkdir -p $disk
echo udev_path=/dev/vda > $disk/control
echo 1 > $disk/enable
echo 1 > $disk/attrib/emulate_tpu
echo 1 > $disk/attrib/emulate_tpws
""",
    "user": """
mount -t tmpfs -o size={size} tmpfs /mnt
truncate -s {size} /mnt/disk.raw
tcmu-runner > /var/log/tcmu-runner.out 2>&1 &
until dmesg | grep -q 'tcmu daemon'; do sleep 0.1; done
disk=/sys/kernel/config/target/core/user_0/disk
mkdir -p $disk
echo -n dev_size={size},dev_config=qcow//mnt/disk.raw,hw_block_size={sector_bytes} > $disk/control
until echo 1 > $disk/enable; do sleep 0.1; done  # refused while tcmu-runner is starting
""",
}
EXPORT = """
cat /proc/sys/kernel/random/uuid > $disk/wwn/vpd_unit_serial
group=/sys/kernel/config/target/iscsi/{target}/tpgt_1
mkdir -p $group/lun/lun_0
ln -s $disk $group/lun/lun_0/disk
echo 0 > $group/attrib/authentication
echo 128 > $group/attrib/default_cmdsn_depth
"""
ADMIT_ANYONE = """
echo 1 > $group/attrib/generate_node_acls
echo 1 > $group/attrib/cache_dynamic_acls
echo 0 > $group/attrib/demo_mode_write_protect
"""
ADMIT = """
mkdir -p $group/acls/{name}/lun_0
ln -s $group/lun/lun_0 $group/acls/{name}/lun_0/lun
"""
LISTEN = """
mkdir $group/np/0.0.0.0:3260
echo 1 > $group/enable
"""


def url_through(port):
    return f"iscsi://127.0.0.1:{port}/{TARGET}/0"


class Lio:
    """Without `initiators`, it admits any name."""

    def __init__(self, directory, backstore="user", size=2 << 30, initiators=(),
                 sector_bytes=512):
        directory = Path(directory)
        directory.mkdir(parents=True, exist_ok=True)
        self._disk = directory / "disk.raw"
        with open(self._disk, "wb") as disk:
            disk.truncate(size)
        admission = "".join(ADMIT.format(name=name) for name in initiators) or ADMIT_ANYONE
        script = START + BACKSTORES[backstore] + EXPORT + admission + LISTEN
        initramfs = build_initramfs(
            directory / "initramfs", modules=MODULES, programs=["/usr/bin/tcmu-runner"],
            files=TCMU_FILES,
            script=script.format(target=TARGET, size=size, sector_bytes=sector_bytes))
        self.guest = Guest(initramfs, [
            "-drive", f"file={self._disk},format=raw,if=none,id=disk,discard=unmap,cache=unsafe",
            "-device", f"virtio-blk-pci,drive=disk,logical_block_size={sector_bytes},"
                       f"physical_block_size={sector_bytes}",
            "-netdev", "user,id=net,restrict=on", "-device", "virtio-net-pci,netdev=net,romfile=",
        ], memory_mib=512 + (size >> 20), wrapper=on_emulator_cores())
        try:
            self.guest.wait_until_ready()
            self.port = self._forward_a_port()
        except BaseException:
            self.stop()
            raise
        self.url = url_through(self.port)

    def admit(self, initiators: list[str]) -> None:
        self.guest.run(f"group=/sys/kernel/config/target/iscsi/{TARGET}/tpgt_1")
        for name in initiators:
            self.guest.run("; ".join(ADMIT.format(name=name).strip().splitlines()))

    def limit_writes(self, bytes_per_second):
        """Makes writes linger inside the iblock backstore."""
        limits = dict.fromkeys(["bps", "bps_rd", "iops", "iops_rd", "iops_wr"], 0)
        self.guest.qmp("block_set_io_throttle",
                       {"device": "disk", "bps_wr": bytes_per_second, **limits})

    def _forward_a_port(self):
        for _ in range(10):  # another process may take the port first
            port = free_port()
            command = f"hostfwd_add net tcp:127.0.0.1:{port}-:3260"
            if not self.guest.qmp("human-monitor-command", {"command-line": command}):
                return port
        raise RuntimeError("QEMU cannot forward a port")

    def stop(self):
        self.guest.kill()
        self._disk.unlink()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()
