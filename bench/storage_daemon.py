"""One qemu-storage-daemon, with one session, serving a slice of the LUN as a thick or qcow2 image."""

import json
import os
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlparse

FUSE_CONNECTIONS = Path("/sys/fs/fuse/connections")
FUSE_REQUESTS_IN_FLIGHT = 256  # the kernel's default of 12 would cap the depth

# Subclusters spare a 4 KiB first write from zeroing a cluster, lazy reference counts spare it an
# ordered write, and the cache holds every table.
QCOW2_FORMAT = {"cluster-size": 128 * 1024, "extended-l2": True, "lazy-refcounts": True}
QCOW2_OPEN = {"l2-cache-size": 1 << 30, "cache-clean-interval": 0}


def expose_fuse_settings():
    if not os.path.ismount(FUSE_CONNECTIONS):  # if this loses a race, it is mounted all the same
        subprocess.run(["mount", "-t", "fusectl", "none", FUSE_CONNECTIONS], capture_output=True)


class StorageDaemon:
    def __init__(self, io_thread, cache):
        self.mounts = []
        # An array with no cache to lose is sent no flush. atsfs sends it none either.
        self.manner = {
            "cache": {"direct": True, "no-flush": cache == "protected"},
            "discard": "unmap",
        }
        self.thread = {"iothread": "io", "fixed-iothread": True} if io_thread else {}
        ours, theirs = socket.socketpair()
        with ours, theirs:
            self.process = subprocess.Popen(
                [
                    "qemu-storage-daemon",
                    "--chardev",
                    f"socket,id=control,fd={theirs.fileno()}",
                    "--monitor",
                    "chardev=control",
                    *(["--object", "iothread,id=io"] if io_thread else []),
                ],
                pass_fds=[theirs.fileno()],
            )
            self.monitor = ours.makefile("rw")

    def stop(self):
        self.process.kill()
        self.process.wait()
        if self.mounts:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", *self.mounts], check=True)

    def log_in(self, url, name):
        url = urlparse(url)
        _, target, lun = url.path.split("/")
        self._call("qmp_capabilities", {})
        self.lun = {
            "driver": "iscsi",
            "transport": "tcp",
            "portal": url.netloc,
            "target": target,
            "lun": int(lun),
            "header-digest": "none",
            "initiator-name": f"iqn.2027-01.dev.atsfs:{name}",
            **self.manner,
        }
        self._call("blockdev-add", {**self.lun, "node-name": "lun"})

    def add_thick(self, offset, size, node="image"):
        self._call(
            "blockdev-add",
            {
                "driver": "raw",
                "node-name": node,
                "file": "lun",
                "offset": offset,
                "size": size,
                **self.manner,
            },
        )

    def add_qcow2(self, offset, size, tuning=QCOW2_FORMAT, **backing):
        self.add_thick(offset, size, node="slice")
        qcow2 = {"driver": "qcow2", "file": "slice"}
        options = {**qcow2, "size": size, **tuning}
        self._call("blockdev-create", {"job-id": "create", "options": options})
        while (job := self._call("query-jobs", {})[0])["status"] != "concluded":
            time.sleep(0.005)
        if "error" in job:
            raise RuntimeError(f"qemu-storage-daemon cannot create qcow2: {job['error']}")
        self._call("job-dismiss", {"id": "create"})
        self._call("blockdev-add", {**qcow2, "node-name": "image", **QCOW2_OPEN, **backing})

    def add_overlay(self, offset: int, size: int) -> None:
        """Tuned qcow2 over a raw template, which all share: the first slice of the LUN."""
        # QEMU lets no backing file share a node with its overlay.
        session = self.lun | {"initiator-name": self.lun["initiator-name"] + ":template"}
        template = {"driver": "raw", "file": session, "offset": 0, "size": size, "read-only": True}
        self.add_qcow2(size + offset, size, backing=template)

    def export(self, front_end, path, queues):
        export = {"id": f"export{path.name}", "node-name": "image", "writable": True, **self.thread}
        if front_end == "vhost":
            # It reports no write cache, until the guest switches that on.
            export |= {"addr": {"type": "unix", "path": str(path)}, "num-queues": queues}
            self._call("block-export-add", {**export, "type": "vhost-user-blk"})
            return
        path.touch()
        self._call("block-export-add", {**export, "type": "fuse", "mountpoint": str(path)})
        self.mounts.append(path)
        expose_fuse_settings()
        connection = FUSE_CONNECTIONS / str(os.minor(path.stat().st_dev))
        for limit in ("max_background", "congestion_threshold"):
            (connection / limit).write_text(str(FUSE_REQUESTS_IN_FLIGHT))

    def _call(self, command, arguments):
        request = {"execute": command, "arguments": arguments}
        print(json.dumps(request), file=self.monitor, flush=True)
        for message in map(json.loads, self.monitor):
            if "error" in message:
                raise RuntimeError(f"qemu-storage-daemon: {command}: {message['error']['desc']}")
            if "return" in message:
                return message["return"]
        raise RuntimeError("qemu-storage-daemon has crashed")
