"""Open ways past a limit on I/O."""

import os
import subprocess

from known_issues import expect, known_issue
from mounted import NOBODY


@known_issue("nothing tells a copy from other new data")
def test_a_copy_that_takes_the_free_name_of_an_image_gets_its_limit(make_lab):
    lab = make_lab(hosts=1, size="1G")
    home = lab.hosts[0].mount / "home"
    home.mkdir()
    (home / "image").write_text("data")
    for path in home, home / "image":
        os.chown(path, NOBODY, NOBODY)
    lab.atsfs("limit", home / "image", "--iops", "1000")
    subprocess.run("mv image old && cp old image", shell=True, check=True, cwd=home, user=NOBODY, group=NOBODY)
    expect("trusted.atsfs.limit" in os.listxattr(home / "image"), "the copy has no limit")
