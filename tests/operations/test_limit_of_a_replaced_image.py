"""An owner cannot put a copy with no limit in the place of an image that has one."""

import os
import subprocess

from mounted import NOBODY
from processes import program


def test_an_owners_copy_keeps_the_limit_of_what_it_replaces(make_lab):
    lab = make_lab(hosts=1, size="1G")
    home = lab.hosts[0].mount / "home"
    home.mkdir()
    for name in ("image", "free"):
        (home / name).write_text(name)
    for path in home, *home.iterdir():
        os.chown(path, NOBODY, NOBODY)
    lab.atsfs("limit", home / "image", "--iops", "1000")
    with open(program("atsfs"), "rb") as atsfs:  # its directory may be closed to others
        def owner(*command):
            return subprocess.run(command, pass_fds=[atsfs.fileno()], cwd=home, user=NOBODY, group=NOBODY).returncode

        copy = f"/proc/self/fd/{atsfs.fileno()}", "cp", "--force"
        assert owner(*copy, "image", "image") == owner("mv", "free", "image") == 1
        assert owner(*copy, "image", "free") == owner("mv", "image", "free") == 0
    assert os.listdir(home) == ["free"] and "trusted.atsfs.limit" in os.listxattr(home / "free")
