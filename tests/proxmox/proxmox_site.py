"""Calls the plug-in in the order that was recorded on Proxmox VE 9.3, and starts QEMU on what it returns."""

import json
import subprocess
from pathlib import Path

from bare_qemu import blockdev
from guest import PATIENCE_SECONDS
from mounted import GiB
from needs import need
from processes import ROOT, program

HERE = Path(__file__).parent
PACKAGE = ROOT / "packaging/proxmox"
START_HINTS = {"guest-is-windows": 0, "plugin-may-deactivate-volume": 1}
TAKE_THE_CONFIG_FIRST = ("volume_", "clone_image", "rename_volume", "qemu_blockdev_options")


class Refused(Exception):
    pass


class Node:
    def __init__(self, site, host):
        self.site, self.host = site, host
        self.name = host.name.split(".")[0]
        self.storage = {"type": "atsfs", "path": str(host.mount)}

    def task(self, *calls, source=None):
        """Each call is a method with its arguments, less the storage's name and configuration."""
        def complete(method, *arguments):
            first = [self.storage, "vms"] if method.startswith(TAKE_THE_CONFIG_FIRST) else ["vms", self.storage]
            return [method, *first, *arguments]

        task = {"node": self.name, "storage": self.storage, "exports": str(self.host.directory / "disks"),
                "path": f"{Path(program('atsfs')).parent}:/usr/bin", "calls": [complete(*call) for call in calls],
                "vms": {vm.id: vm.describe() for vm in self.site.vms}}
        done = subprocess.run(
            ["/usr/bin/perl", "-T", "-I", PACKAGE / "perl", "-I", HERE / "stand_ins", HERE / "task.pl",
             json.dumps(task)],
            env={"PVE_MIGRATED_FROM": source.name} if source else {}, capture_output=True, text=True,
            timeout=PATIENCE_SECONDS)
        self.task_log = done.stderr
        if done.returncode:
            raise Refused(done.stderr)
        return json.loads(done.stdout)

    def call(self, *call):
        return self.task(call)[0]

    def allocate(self, vmid, name=None, size=GiB, format="raw"):
        return self.call("alloc_image", vmid, format, name, size // 1024)

    def image(self, volume):
        return self.host.mount / "images" / volume

    def exports(self):
        return self.site.lab.json("exports", self.host.mount)["exports"]

    def start_service(self):
        config = self.host.directory / "storage.cfg"
        config.write_text(f"dir: local\n\tpath {self.host.directory}\n\natsfs: vms\n\tpath {self.host.mount}\n")
        service = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", PACKAGE / "resume-guests", config],
                                   env={"PATH": f"{Path(program('atsfs')).parent}:/usr/bin"})
        self.site.cast.callback(service.wait, PATIENCE_SECONDS)
        self.site.cast.callback(service.kill)


class Site:
    def __init__(self, cast, hosts=2):
        need("Proxmox")
        self.cast, self.lab, self.vms = cast, cast.lab(hosts=hosts), []
        self.nodes = [Node(self, host) for host in self.lab.hosts]
        self.nodes[0].call("activate_storage")


class Vm:
    def __init__(self, node, vmid=100, disk=None):
        self.node, self.id, self.qemu = node, vmid, None
        self.format, self.options = "raw", ""
        self.disk = disk or node.allocate(vmid)
        self.config = {"scsi0": f"vms:{self.disk},size=1G"}
        node.site.vms.append(self)

    def describe(self):
        runs = self.qemu and self.qemu.process.poll() is None
        return {"node": self.node.name, "config": self.config, "monitor": self.monitor(self.node),
                "process": self.qemu.process.pid if runs else None}

    def monitor(self, node):
        return f"{node.host.directory}/{self.id}.qmp"

    def volumes(self):
        return [value[4:].split(",")[0] for value in self.config.values() if value.startswith("vms:")]

    def prepare(self, node, *more_calls, source=None):
        """The disk's file, and what the further calls return."""
        activations = [("activate_volume", volume, None, {}, START_HINTS) for volume in self.volumes()]
        results = node.task(*activations, ("qemu_blockdev_options", self.disk), *more_calls, source=source)
        options, *more = results[len(activations):]
        return options["filename"], *more

    def launch(self, node, *arguments, source=None):
        disk = blockdev(self.prepare(node, source=source)[0], self.format, "off", self.options)
        return node.site.cast.qemu(disk, "-qmp", f"unix:{self.monitor(node)},server=on,wait=off", *arguments)

    def start(self, node, *arguments):
        self.node, self.qemu = node, None
        self.qemu = self.launch(node, *arguments)
        return self.qemu

    def deactivate(self, node):
        node.task(*(("deactivate_volume", volume) for volume in self.volumes()))

    def stop(self):
        self.qemu.quit()
        self.deactivate(self.node)

    def migrate(self, node):
        target = self.launch(node, "-incoming", "defer", "-S", source=self.node)
        assert self.qemu.migrates_to(target) and not target.qmp("cont")
        self.stop()
        self.node, self.qemu = node, target
        return target

    def snapshot(self, name):
        state = self.node.allocate(self.id, f"vm-{self.id}-state-{name}.raw")
        self.config |= {"lock": "snapshot", "snapshots": {name: {"vmstate": f"vms:{state}"}}}
        self.node.task(("activate_volume", state), ("volume_snapshot", self.disk, name), ("deactivate_volume", state))
        del self.config["lock"], self.config["snapshots"]

    def hibernate(self):
        state = self.node.allocate(self.id, f"vm-{self.id}-state-suspend-2027-01-08.raw")
        self.config |= {"lock": "suspending", "vmstate": f"vms:{state}"}
        self.node.call("activate_volume", state)
        self.stop()
        self.config["lock"] = "suspended"

    def hibernate_to_other_storage(self):
        self.config |= {"lock": "suspended", "vmstate": f"local:{self.id}/vm-{self.id}-state-suspend.raw"}
        self.stop()

    def roll_back(self, name):
        self.node.call("volume_rollback_is_possible", self.disk, name)
        self.stop()
        self.node.call("volume_snapshot_rollback", self.disk, name)
