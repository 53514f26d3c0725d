"""Open bugs in the operator's commands."""

import os
import subprocess

from known_issues import expect, known_issue
from mounted import NOBODY
from processes import program


@known_issue("only root can see or set a limit")
def test_an_owners_copy_keeps_the_limit_of_what_it_replaces(make_lab):
    lab = make_lab(hosts=1, size="1G")
    home = lab.hosts[0].mount / "home"
    home.mkdir()
    (home / "image").write_text("data")
    for path in home, home / "image":
        os.chown(path, NOBODY, NOBODY)
    lab.atsfs("limit", home / "image", "--iops", "1000")
    with open(program("atsfs"), "rb") as atsfs:  # its directory may be closed to others
        subprocess.run([f"/proc/self/fd/{atsfs.fileno()}", "cp", "--force", "image", "image"],
                       pass_fds=[atsfs.fileno()], cwd=home, user=NOBODY, group=NOBODY)
    expect("trusted.atsfs.limit" in os.listxattr(home / "image"), "the limit is gone")
