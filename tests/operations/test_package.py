"""The Debian package installs and mounts in a root that has nothing else of ours."""

import gzip
import os
import shutil
from pathlib import Path

import pytest

from lab_host import ROOT
from mounted import run

# It runs in namespaces of its own, so that its mounts and processes end with it.
ENTER = """
mount -t proc proc "$0/proc"; mount -t tmpfs tmpfs "$0/run"; mount --rbind /dev "$0/dev"
exec chroot "$0" bash -euxc "$1"
"""


@pytest.fixture(scope="module")
def clean_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    package = Path(run(ROOT / "packaging/build-package", directory).stdout.strip())
    root = directory / "root"
    run("unshare", "--mount", "mmdebstrap", "--mode=root", "--variant=apt", "--include=systemd",
        "--aptopt=/dev/stdin", f"--customize-hook=copy-in {package} /tmp",
        f"--customize-hook=chroot $1 apt-get install -y /tmp/{package.name}",
        "bookworm", root, *debian_sources(), input="")
    yield root
    shutil.rmtree(root)


def debian_sources():
    """Wherever this machine gets Debian from."""
    listed = run("apt-get", "indextargets", "--format", "deb $(REPO_URI) $(RELEASE) main",
                 "Origin: Debian", "Component: main", "Identifier: Packages").stdout
    return sorted(set(listed.splitlines()))


def inside(root, script):
    return run("unshare", "--mount", "--pid", "--fork", "--kill-child", "sh", "-ec", ENTER, root,
               script, timeout=300).stdout


def test_it_mounts_from_fstab_and_an_unmount_gives_everything_back(clean_root, make_lab):
    lab = make_lab(hosts=1, stale_window="10m")
    (clean_root / "etc/fstab").write_text(
        f"{lab.url} /mnt atsfs _netdev,nofail,host=packaged,metrics=off 0 0\n"
    )
    hosts = inside(clean_root, """
        mount /mnt
        echo hello >/mnt/greeting
        atsfs hosts /mnt
        umount /mnt
        flock /run/atsfs/packaged-*/lock true
    """)
    assert "packaged" in hosts
    with open(lab.hosts[0].mount / "greeting", "r+") as greeting:
        assert greeting.read() == "hello\n"
        greeting.write("again")
    assert lab.hosts[0].counters()["takeovers"] == 0
    lab.check()


def test_the_unit_is_valid_and_its_command_mounts(clean_root, make_lab):
    lab = make_lab(hosts=1)
    (clean_root / "etc/atsfs/vms.toml").write_text(
        f'url = "{lab.url}"\nmountpoint = "/srv"\nhost = "unit"\nmetrics = "off"\n'
    )
    inside(clean_root, """
        test -z "$(systemd-analyze verify --man=no atsfs@vms.service 2>&1 | tee /dev/stderr)"
        $(sed -n 's/%i/vms/; s/^ExecStart=//p' /lib/systemd/system/atsfs@.service) --background
        touch /srv/from-the-unit
    """)
    assert os.listdir(lab.hosts[0].mount) == ["from-the-unit"]


def test_manuals_and_completion(clean_root):
    pages = list((clean_root / "usr/share/man/man8").glob("*atsfs*"))
    assert {"atsfs.8.gz", "atsfs-check.8.gz", "mount.atsfs.8.gz"} <= {page.name for page in pages}
    for page in pages:
        typeset = run("groff", "-man", "-ww", "-Tutf8", input=gzip.decompress(page.read_bytes()).decode())
        assert typeset.stderr == "", page

    completions = inside(clean_root, """
        . /usr/share/bash-completion/completions/atsfs
        offer() { COMP_WORDS=(atsfs "$@") COMP_CWORD=$#; _atsfs atsfs; echo "${COMPREPLY[@]}"; }
        offer han
        offer format --stale
    """)
    assert completions.split() == ["handoff", "--stale-window"]
