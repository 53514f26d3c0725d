"""A LUN on tgt: a target that we did not write, and that is not fit for atsfs."""

import contextlib
import os
import subprocess

from processes import free_port, wait_until

NAME = "iqn.2027-01.org.example:tgt"


@contextlib.contextmanager
def serve(directory, size, settings=None, chap=None, address="127.0.0.1", inquiry=None):
    """Yields its URL and its pid. It needs root. `settings` are the target's, by tgt's names, and
    `chap` is a user and a secret. `inquiry` is a vendor and a product for the LUN to claim."""
    port, disk = free_port(), directory / "disk"
    disk.touch()
    os.truncate(disk, size)
    options = {"env": os.environ | {"TGT_IPC_SOCKET": str(directory / "control")},
               "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    daemon = subprocess.Popen(["tgtd", "-f", "--iscsi", f"portal={address}:{port}"], **options)

    def administer(words, *whole):
        command = ["tgtadm", "--lld", "iscsi", *words.split(), *whole]
        return subprocess.run(command, **options).returncode == 0

    try:
        wait_until(lambda: administer(f"-m target -o new -t 1 -T {NAME}"), "tgtd to start")
        assert administer(f"-m logicalunit -o new -t 1 -l 1 -b {disk}")
        assert administer("-m target -o bind -t 1 -I ALL")
        for name, value in (settings or {}).items():
            assert administer(f"-m target -o update -t 1 -n {name} -v {value}")
        if inquiry:
            assert administer("-m logicalunit -o update -t 1 -l 1 --params",
                              "vendor_id={},product_id={}".format(*inquiry))
        if chap:
            assert administer("-m account -o new -u {} -p {}".format(*chap))
            assert administer(f"-m account -o bind -t 1 -u {chap[0]}")
        yield f"iscsi://{address}:{port}/{NAME}/1", daemon.pid
    finally:
        daemon.kill()
        daemon.wait()
