"""The programs that an operator runs on a datastore. What they write is checked on another host."""

import os
import shutil
import socket
import subprocess
import urllib.request

import pytest
from guest import Guest, build_initramfs, kernel

from mounted import MiB, pattern, run

ISO = pattern(1, 5 * MiB + 2048)

# Each runs in a directory that has `iso`, and must leave the same bytes in `out`.
COMMANDS = {
    "cp": "cp -a iso copy && cp --sparse=always copy $LOCAL/copy && cp $LOCAL/copy out",
    "cat": "cat iso | cat >copy && cat copy >out",
    "mv": "cp iso $LOCAL/copy && mv $LOCAL/copy copy && mv copy out",
    "dd": "dd if=iso of=copy bs=64k iflag=direct oflag=direct && dd if=copy of=out bs=9999 conv=fsync",
    "tar": "tar cSzf all.tgz iso && mkdir new && tar xf all.tgz -C new && mv new/iso out",
    "rsync": "head -c 3M iso >copy && rsync -a --no-whole-file --inplace iso copy && rsync -aS copy out",
    "gzip": "gzip -k iso && gzip -t iso.gz && zcat iso.gz >out",
    "grep": "echo needle | cat iso - >hay && grep -qa needle hay && ! grep -qa needle iso && head -c -7 hay >out",
    "checksums": "sha256sum iso >sums && sha256sum -c sums && cp iso out && cmp iso out",
    "busybox": "busybox cp iso copy && busybox cat copy >out",
    "python": "/usr/bin/python3 -c 'import shutil; shutil.copy(\"iso\", \"out\")'",
    "qemu-img": "qemu-img convert -c -O qcow2 iso base && qemu-img create -f qcow2 -b base -F qcow2 top"
                " && qemu-img snapshot -c one top && qemu-img check top && qemu-img compare top iso"
                " && qemu-img convert top out",
    "git": "git init one && cp iso one && git -C one add iso"
           " && git -C one -c user.name=a -c user.email=a@b commit -m first && git -C one gc"
           " && git clone one two && git -C two fsck --full && mv two/iso out",
    "sqlite": "sqlite3 db \"CREATE TABLE t (b); INSERT INTO t VALUES (readfile('iso')); VACUUM\""
              " && sqlite3 db \"PRAGMA integrity_check; SELECT writefile('out', b) FROM t\"",
}


@pytest.mark.parametrize("program", COMMANDS)
def test_it_works(here, there, tmp_path, program):
    (there / "iso").write_bytes(ISO)
    run("sh", "-c", COMMANDS[program], cwd=here, env=os.environ | {"LOCAL": str(tmp_path)})
    assert (there / "out").read_bytes() == ISO


def test_qemu_boots_a_kernel_and_an_initrd_from_the_mount(here, there, tmp_path):
    shutil.copy(kernel(), there / "kernel")
    shutil.copy(build_initramfs(tmp_path / "initrd"), there / "initrd")
    with Guest(here / "initrd", ["-kernel", here / "kernel"]) as guest:
        assert guest.wait_until_ready().run("echo booted") == "booted"


def test_a_web_server_sends_an_iso(here, there):
    """This one, like nginx, does not fall back on read when sendfile fails."""
    (there / "disk.iso").write_bytes(ISO)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        words = ["uwsgi-core", "--plugin", "notfound", "--http-socket", f"fd://{listener.fileno()}",
                 "--check-static", here]
        with subprocess.Popen(words, pass_fds=[listener.fileno()]) as server:
            try:
                url = f"http://127.0.0.1:{listener.getsockname()[1]}/disk.iso"
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                assert direct.open(url, timeout=60).read() == ISO
                (there / "disk.iso").write_bytes(ISO[::-1])
                assert direct.open(url, timeout=60).read() == ISO[::-1]
            finally:
                server.kill()


def test_a_range_is_copied_to_another_volume(here, there, make_lab):
    (there / "iso").write_bytes(ISO)
    out = make_lab(hosts=1, size="4G").hosts[0].mount / "out"
    with open(here / "iso", "rb") as source, open(out, "wb") as target:
        while os.copy_file_range(source.fileno(), target.fileno(), MiB):
            pass
    assert out.read_bytes() == ISO
