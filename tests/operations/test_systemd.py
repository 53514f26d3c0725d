"""The packaged unit under a real systemd, in a guest: only a stop ends the mount's open files."""

import os

from guest import Guest, build_initramfs
from processes import ROOT, on_emulator_cores, program, wait_until
from kernel_host import DAEMON

# It runs as the first process of a namespace, so that the guest's own shell is left to the test.
# It gets no console, or it would discard a command that the test has half typed.
START = """
ip link set lo up; ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0
mount -t tmpfs tmpfs /run; mount -t cgroup2 cgroup2 /sys/fs/cgroup; ln -s /usr/local/bin /usr/bin
container=test unshare --pid --fork --mount-proc sh -c 'mount --bind /dev/null /dev/console
    exec systemd --system --unit=atsfs@vms.service --log-target=null --show-status=no \\
    --default-standard-output=null' < /dev/null > /dev/null 2>&1 &
"""
WRITE = "echo data >&7 && echo data >&8"
# Ordered as Debian's are. Their stop lasts until the test ends it.
SLOW_TO_STOP = """[Unit]
DefaultDependencies=no
Wants={target}.target
Before={target}.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=/bin/sh -c "until [ -e /tmp/stopped ]; do /bin/busybox sleep 0.2; done"
TimeoutStopSec=infinity
"""
STORAGE = {"iscsid": "remote-fs-pre", "open-iscsi": "remote-fs-pre", "multipathd": "local-fs-pre"}


def test_open_files_outlive_a_crash_a_restart_and_an_upgrade_but_not_a_stop(make_lab, tmp_path):
    lab = make_lab(hosts=0, size="16G", stale_window="60s", latency="200us")
    url = lab.url.replace("127.0.0.1", "10.0.2.2")
    files = {f"/etc/systemd/system/{name}.target": "[Unit]\nDefaultDependencies=no\n"
             for name in ("sysinit", "basic", "shutdown", *STORAGE.values())}
    files |= {f"/etc/systemd/system/{name}.service": SLOW_TO_STOP.format(target=target)
              for name, target in STORAGE.items()}
    files |= {"/etc/systemd/system/atsfs@.service": ROOT / "packaging/atsfs@.service",
              "/etc/atsfs/vms.toml": f'url = "{url}"\nmountpoint = "/mnt"\nhost = "unit"\n',
              "/etc/machine-id": "1" * 32 + "\n"}
    initramfs = build_initramfs(
        tmp_path / "initramfs", ["virtio_pci", "virtio_net", "fuse"], files=files, script=START,
        programs=[program("atsfs"), "/lib/systemd/systemd", "systemctl"])
    # Its files may take half of its memory, and the upgrade holds the program twice.
    memory_mib = 512 + 4 * (os.path.getsize(program("atsfs")) >> 20)
    with Guest(initramfs, ["-nic", "user,model=virtio-net-pci"], memory_mib=memory_mib,
               wrapper=on_emulator_cores()) as guest:
        guest.wait_until_ready()
        wait_until(lambda: guest.attempt("sleep 0.3; pidof atsfs-keeper")[0] == 0, "the mount", 120)
        guest.run("inside() { nsenter -t $(pidof systemd) -m -p \"$@\"; }")
        guest.run("exec 7>>/proc/$(pidof systemd)/root/mnt/log")
        guest.run("inside sh -c 'touch /mnt/image && atsfs export /mnt/image --file /run/image'")
        guest.run("exec 8>>/proc/$(pidof systemd)/root/run/image")
        upgrade = "cp /usr/bin/atsfs /tmp/atsfs && mv /tmp/atsfs /usr/bin/atsfs"
        restart = "inside systemctl restart atsfs@vms"
        reload = "inside systemctl reload atsfs@vms"
        for event in (f"kill -KILL {DAEMON}", restart, f"{upgrade} && {restart}", reload):
            guest.run(f"before={DAEMON} && {WRITE} && {event} && {WRITE} && [ {DAEMON} != $before ]")
        # Otherwise needrestart would go on asking for a restart.
        wait_until(lambda: "deleted" not in guest.run("ls -l /proc/[0-9]*/exe 2>&1; true"), "a new keeper")
        # needrestart names all services that use an old library in one command.
        guest.run(f"inside systemctl start {' '.join(STORAGE)}")
        guest.run(f"before={DAEMON} && {restart} --no-block {' '.join(STORAGE)}")
        guest.run("while [ -e /proc/$before ]; do sleep 0.1; done")
        guest.run(f"{WRITE} && inside systemctl list-jobs | grep multipathd && touch /tmp/stopped")
        assert guest.run("inside cat /mnt/log").split().count("data") == 9
        assert guest.run("inside cat /mnt/image").split().count("data") == 9
        guest.run("inside systemctl stop atsfs@vms")
        assert guest.attempt("pidof atsfs atsfs-keeper")[0] != 0 and guest.attempt(WRITE)[0] != 0
        assert guest.attempt("echo data >&8")[0] != 0 and guest.attempt("inside ls /run/image")[0] != 0
    assert lab.json("hosts")["hosts"][0]["state"] == "left"
