"""Debian roots, made with mmdebstrap from wherever this machine gets Debian."""

import subprocess

# Namespaces make sure that mounts and processes end with the test. A new one starts with copies of
# other tests' mounts, which would keep their daemons from seeing an unmount.
UNSHARE = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec",
           'umount --all --lazy --no-canonicalize --types fuse.atsfs,fuse.glusterfs || true; "$@"',
           "-"]


def mirror():
    listed = subprocess.check_output(
        ["apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian", "Component: main",
         "Identifier: Packages"], text=True)
    return listed.split()[0]


def make_root(directory, release, packages, *options):
    """`options` are mmdebstrap's."""
    done = subprocess.run(
        [*UNSHARE, "mmdebstrap", "--mode=root", "--variant=apt", "--dpkgopt=force-unsafe-io",
         "--dpkgopt=path-exclude=/usr/share/locale/*", '--aptopt=Acquire::Retries "5"',
         f"--include={','.join(packages)}", *options, release, directory,
         f"deb {mirror()} {release} main"],
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"cannot make a root of Debian {release}:\n{done.stdout[-4000:]}")
