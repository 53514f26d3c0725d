"""One host's qemu-storage-daemon, serving slices of the LUN as thick or qcow2 images."""

import json
import os
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlparse

FUSE_CONNECTIONS = Path("/sys/fs/fuse/connections")
FUSE_REQUESTS_IN_FLIGHT = 256  # the kernel's default of 12 would cap the depth

# Subclusters spare a 4 KiB first write from zeroing a cluster, lazy reference counts spare it a
# flush, and the cache holds every table. The array's cache is protected, so no flush is sent.
QCOW2_FORMAT = {"cluster-size": 128 * 1024, "extended-l2": True, "lazy-refcounts": True}
QCOW2_OPEN = {"l2-cache-size": 1 << 30, "l2-cache-entry-size": 4096, "cache-clean-interval": 0}
PROTECTED_CACHE = {"cache": {"direct": True, "no-flush": True}, "discard": "unmap"}


class StorageDaemon:
    def __init__(self, name, url):
        self.name, self.url = name, urlparse(url)
        self.mounts = []
        self.sessions = 0
        if not os.path.ismount(FUSE_CONNECTIONS):
            subprocess.run(["mount", "-t", "fusectl", "none", FUSE_CONNECTIONS], check=True)
        ours, theirs = socket.socketpair()
        with ours, theirs:
            self.process = subprocess.Popen(
                ["qemu-storage-daemon", "--chardev", f"socket,id=control,fd={theirs.fileno()}",
                 "--monitor", "chardev=control"],
                pass_fds=[theirs.fileno()],
            )
            self.monitor = ours.makefile("rw")
        self.call("qmp_capabilities", {})

    def stop(self):
        self.process.kill()
        self.process.wait()
        if self.mounts:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", *self.mounts], check=True)

    def call(self, command, arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        for message in map(json.loads, self.monitor):
            if "error" in message:
                raise RuntimeError(f"qemu-storage-daemon: {command}: {message['error']['desc']}")
            if "return" in message:
                return message["return"]
        raise RuntimeError("qemu-storage-daemon has crashed")

    def add_thick(self, node, offset, size, own_session):
        """qcow2 and a FUSE export want the right to resize, which users of a session cannot share."""
        if own_session or self.sessions == 0:
            self._log_in()
        self.call("blockdev-add", {
            "driver": "raw", "node-name": node, "file": f"lun{self.sessions}",
            "offset": offset, "size": size, **PROTECTED_CACHE,
        })

    def add_qcow2(self, node, offset, size):
        self.add_thick(f"{node}-slice", offset, size, own_session=True)
        options = {"driver": "qcow2", "file": f"{node}-slice"}
        self.call("blockdev-create", {"job-id": "create", "options": {**options, "size": size, **QCOW2_FORMAT}})
        while (job := self.call("query-jobs", {})[0])["status"] != "concluded":
            pass
        if "error" in job:
            raise RuntimeError(f"qemu-storage-daemon cannot create {node}: {job['error']}")
        self.call("job-dismiss", {"id": "create"})
        self.call("blockdev-add", {**options, "node-name": node, **QCOW2_OPEN, "discard": "unmap"})

    def export(self, node, front_end, path):
        export = {"id": node, "node-name": node, "writable": True}
        if front_end == "vhost":
            address = {"type": "unix", "path": str(path)}
            self.call("block-export-add", {**export, "type": "vhost-user-blk", "addr": address})
            return
        path.touch()
        self.call("block-export-add", {**export, "type": "fuse", "mountpoint": str(path)})
        self.mounts.append(str(path))
        for limit in ("max_background", "congestion_threshold"):
            connection = FUSE_CONNECTIONS / str(os.minor(path.stat().st_dev))
            (connection / limit).write_text(str(FUSE_REQUESTS_IN_FLIGHT))

    def _log_in(self):
        self.sessions += 1
        _, target, lun = self.url.path.split("/")
        self.call("blockdev-add", {
            "driver": "iscsi", "node-name": f"lun{self.sessions}", "transport": "tcp",
            "portal": self.url.netloc, "target": target, "lun": int(lun), "header-digest": "none",
            "initiator-name": f"iqn.2027-01.dev.atsfs:{self.name}:{self.sessions}", **PROTECTED_CACHE,
        })
