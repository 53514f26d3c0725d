"""The Debian package installs and mounts in a root of Debian 12 that has nothing else of ours.

test_guide.py installs it on Debian 13.
"""

import gzip
import os
import re
import shutil
from pathlib import Path

import pytest

from debian_root import UNSHARE, make_root
from mounted import run
from processes import ROOT, program

ENTER = """
mount -t proc proc "$0/proc"; mount -t tmpfs tmpfs "$0/run"; mount --rbind /dev "$0/dev"
exec chroot "$0" bash -euxc "$1"
"""


@pytest.fixture
def clean_root(tmp_path):
    package = Path(run(ROOT / "packaging/build-package", tmp_path).stdout.strip())
    root = tmp_path / "root"
    make_root(root, "bookworm", ["systemd"], f"--customize-hook=copy-in {package} /tmp",
              f"--customize-hook=chroot $1 apt-get install -y /tmp/{package.name}")
    shutil.copy(package, root / "root")
    yield root
    shutil.rmtree(root)


def inside(root, script):
    return run(*UNSHARE, "sh", "-ec", ENTER, root, script, timeout=300).stdout


def check_fstab(clean_root, make_lab):
    lab = make_lab(hosts=1, grace="10m", stale_window="10m")
    (clean_root / "etc/fstab").write_text(
        f"{lab.url} /mnt atsfs _netdev,nofail,host=packaged,metrics=off 0 0\n"
    )
    hosts = inside(clean_root, """
        mount /mnt
        echo hello >/mnt/greeting
        atsfs hosts /mnt
        # An upgrade of the package leaves the daemon alone, and the new program inherits open files.
        exec 7>>/mnt/log
        before=$(grep -lsx atsfs /proc/[0-9]*/comm | cut -d/ -f3)
        dpkg -i /root/atsfs_*.deb 7>&-
        [[ $(readlink /proc/$before/exe) = *deleted* ]]
        kill -USR2 $before
        while [ -e /proc/$before/fd/0 ]; do :; done
        echo upgraded >&7
        exec 7>&-
        umount /mnt
        flock /run/atsfs/packaged-*/lock true
    """)
    assert "packaged" in hosts
    assert (lab.hosts[0].mount / "log").read_text() == "upgraded\n"
    with open(lab.hosts[0].mount / "greeting", "r+") as greeting:
        assert greeting.read() == "hello\n"
        greeting.write("again")
    assert lab.hosts[0].counters()["takeovers"] == 0
    lab.check()


def check_unit(clean_root, make_lab):
    lab = make_lab(hosts=1)
    (clean_root / "etc/atsfs/vms.toml").write_text(
        f'url = "{lab.url}"\nmountpoint = "/srv"\nhost = "unit"\nmetrics = "off"\n'
    )
    inside(clean_root, """
        test -z "$(systemd-analyze verify --man=no atsfs{,-autostart,-wait,-backup}@vms.service atsfs-backup@vms.timer 2>&1 | tee /dev/stderr)"
        $(sed -n 's/%i/vms/; s/^ExecStart=//p' /lib/systemd/system/atsfs@.service) --background
        touch /srv/from-the-unit
    """)
    assert os.listdir(lab.hosts[0].mount) == ["from-the-unit"]


def check_manuals_and_completion(clean_root):
    pages = list((clean_root / "usr/share/man/man8").glob("*atsfs*"))
    assert {"atsfs.8.gz", "atsfs-check.8.gz", "mount.atsfs.8.gz"} <= {page.name for page in pages}
    for page in pages:
        source = gzip.decompress(page.read_bytes()).decode()
        assert run("groff", "-man", "-ww", "-Tutf8", input=source).stderr == "", page

    completions = inside(clean_root, """
        . /usr/share/bash-completion/completions/atsfs
        offer() { COMP_WORDS=(atsfs "$@") COMP_CWORD=$#; _atsfs atsfs; echo "${COMPREPLY[@]}"; }
        offer han
        offer format --stale
    """)
    assert completions.split() == ["handoff", "--stale-window"]


def check_documents(clean_root):
    documents = clean_root / "usr/share/doc/atsfs"
    links = {link for page in documents.glob("*.md") for link in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text())}
    assert "known-issues.md" in links and (documents / "README.md").exists()
    assert not [link for link in links if not (documents / link).exists()]


def test_the_package(clean_root, make_lab):
    """One test, because the root takes half a minute to make."""
    check_fstab(clean_root, make_lab)
    check_unit(clean_root, make_lab)
    check_manuals_and_completion(clean_root)
    check_documents(clean_root)


def test_the_program_is_hardened():
    headers = run("readelf", "--wide", "--dynamic", "--program-headers", "--dyn-syms", program("atsfs")).stdout
    for sign in ("BIND_NOW", "GNU_RELRO", " PIE", "__stack_chk_fail"):
        assert sign in headers
    assert re.search(r"__(?!stack)\w+_chk@", headers), "no call is fortified"
