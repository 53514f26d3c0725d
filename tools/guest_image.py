"""What a test guest boots: Debian's kernel, and an initramfs around busybox.

The kernel package is unpacked under build/unpacked/, never installed. Any number of processes may
ask for it at once.
"""

import functools
import lzma
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from unpacked_packages import unpacked

READY = "guest is ready"
XZ_MAGIC = b"\xfd7zXZ\x00"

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


def _kernel_package():
    depends = subprocess.check_output(["apt-cache", "depends", "linux-image-amd64"], text=True)
    return re.search(r"Depends: (\S+)", depends)[1]


def _decompress_kernel(directory):
    # Decompressing itself would be more than half of the boot under emulation.
    packed = next(directory.glob("boot/vmlinuz-*")).read_bytes()
    plain = lzma.LZMADecompressor().decompress(packed[packed.index(XZ_MAGIC):])
    (directory / "vmlinux").write_bytes(plain)


@functools.cache
def kernel():
    """The path of the uncompressed kernel, which is fetched on first use."""
    return unpacked("kernel", _kernel_package, _decompress_kernel) / "vmlinux"


def _in_load_order(modules):
    """Maps the names of `modules`, each after those that it needs, to their files."""
    tree = next(kernel().parent.glob("lib/modules/*"))
    files = {path.stem.replace("-", "_"): path for path in tree.rglob("*.ko")}
    built_in = {Path(line).stem.replace("-", "_")
                for line in (tree / "modules.builtin").read_text().split()}
    ordered = {}

    def add(name):
        name = name.replace("-", "_")
        if name in ordered or name in built_in:
            return
        needed = re.search(rb"\0depends=([^\0]*)", files[name].read_bytes())[1].decode()
        for other in filter(None, needed.split(",")):
            add(other)
        ordered[name] = files[name]

    for module in modules:
        add(module)
    return ordered


def _libraries(program):
    listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    return re.findall(r"(/\S+) \(0x", listing)


def build_initramfs(output, modules=(), programs=(), files=None, script=""):
    """Writes an initramfs to `output`, and returns that path.

    modules   are loaded in order, after those that they link against. The kernel cannot load one
              by itself, so name what it would ask for too (crc32c_generic, for ext4).
    programs  are paths or names on this machine. They go to /usr/local/bin, with their libraries.
    files     maps a path in the guest to its text, or to the Path of a file to copy.
    script    runs under `set -e` before the guest is ready.
    """
    ordered = _in_load_order(modules)
    contents = {"/bin/busybox": Path("/bin/busybox")}
    contents |= {f"/modules/{name}.ko": path for name, path in ordered.items()}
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
            target.write_bytes(content.read_bytes() if isinstance(content, Path) else content.encode())
            target.chmod(0o755)
        names = "\n".join(str(path.relative_to(root)) for path in sorted(Path(root).rglob("*")))
        subprocess.run(["cpio", "--quiet", "--create", "--format=newc"], cwd=root,
                       input=names.encode(), stdout=archive, check=True)
    return Path(output)
