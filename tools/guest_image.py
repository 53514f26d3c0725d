"""What a test guest boots: a kernel of Debian's, and an initramfs around busybox.

The kernel package is unpacked into the tests' cache, never installed. Any number of processes may
ask for it at once.
"""

import functools
import lzma
import re
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

from unpacked_packages import unpacked

READY = "guest is ready"
BACKPORTS = "trixie-backports"  # whose kernel is the first that takes SCSI commands by io_uring

INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin PS1= PS2=
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
stty -echo -onlcr
set -e
for module in {modules}; do insmod /modules/$module.ko; done
{script}
set +e
echo {ready}
sh /dev/console
"""


def _kernel_packages(*options):
    depends = subprocess.check_output(["apt-cache", *options, "depends", "linux-image-amd64"], text=True)
    release = re.search(r"Depends: linux-image-(\S+)", depends)[1]
    is_in_parts = "linux-modules-amd64" in depends
    parts = ["base", "binary", "modules"] if is_in_parts else ["image"]
    return [f"linux-{part}-{release}" for part in parts]


def _decompress_kernel(directory):
    # Decompressing itself would be more than half of the boot under emulation.
    image = next(path for path in directory.rglob("vmlinuz*") if path.is_file()).read_bytes()
    offset, length = struct.unpack_from("<II", image, 0x248)  # see Linux's x86 boot protocol
    start = (image[0x1F1] + 1) * 512 + offset
    packed = image[start:start + length - 4]
    if packed.startswith(b"\xfd7zXZ"):
        plain = lzma.LZMADecompressor().decompress(packed)
    else:
        plain = subprocess.check_output(["zstd", "--decompress"], input=packed)
    (directory / "vmlinux").write_bytes(plain)


@functools.cache
def kernel(suite=None):
    """The path of the uncompressed kernel, which is fetched on first use."""
    name = f"kernel-{suite}" if suite else "kernel"
    return unpacked(name, _kernel_packages, _decompress_kernel, suite) / "vmlinux"


def _in_load_order(modules, suite):
    """Maps the names of `modules`, each after those that it needs, to their bytes."""
    tree = next(kernel(suite).parent.rglob("modules.builtin")).parent
    files = {path.name.split(".")[0].replace("-", "_"): path for path in tree.rglob("*.ko*")}
    built_in = {Path(line).stem.replace("-", "_")
                for line in (tree / "modules.builtin").read_text().split()}
    ordered = {}

    def add(name):
        name = name.replace("-", "_")
        if name in ordered or name in built_in:
            return
        content = files[name].read_bytes()
        content = lzma.decompress(content) if files[name].suffix == ".xz" else content
        needed = re.search(rb"\0depends=([^\0]*)", content)[1].decode()
        for other in filter(None, needed.split(",")):
            add(other)
        ordered[name] = content

    for module in modules:
        add(module)
    return ordered


def _libraries(program):
    listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    return re.findall(r"(/\S+) \(0x", listing)


def build_initramfs(output, modules=(), programs=(), files=None, script="", suite=None):
    """Writes an initramfs to `output`, and returns that path.

    modules   are loaded in order, after those that they link against. The kernel cannot load one
              by itself, so name what it would ask for too (crc32c_generic, for ext4).
    programs  are paths or names on this machine. They go to /usr/local/bin, with their libraries.
    files     maps a path in the guest to its text, or to the Path of a file to copy.
    script    runs under `set -e` before the guest is ready.
    suite     is that of the kernel, if it is not this machine's release. Tell the Guest too.
    """
    ordered = _in_load_order(modules, suite)
    contents = {"/bin/busybox": Path("/bin/busybox")}
    contents |= {f"/modules/{name}.ko": content for name, content in ordered.items()}
    for program in programs:
        path = Path(shutil.which(program) or program)
        contents[f"/usr/local/bin/{path.name}"] = path
        contents |= {library: Path(library) for library in _libraries(path)}
    contents["/init"] = INIT.format(modules=" ".join(ordered), script=script, ready=READY)
    contents |= files or {}

    with tempfile.TemporaryDirectory() as root, open(output, "wb") as archive:
        for directory in ("proc", "sys", "dev", "tmp", "mnt", "run", "etc"):
            Path(root, directory).mkdir()
        for name, content in contents.items():
            target = Path(root + name)
            target.parent.mkdir(parents=True, exist_ok=True)
            content = content.encode() if isinstance(content, str) else content
            target.write_bytes(content.read_bytes() if isinstance(content, Path) else content)
            target.chmod(0o755)
        names = "\n".join(str(path.relative_to(root)) for path in sorted(Path(root).rglob("*")))
        subprocess.run(["cpio", "--quiet", "--create", "--format=newc"], cwd=root,
                       input=names.encode(), stdout=archive, check=True)
    return Path(output)
