"""Open bugs in the operator's commands."""

import os
import subprocess

from check.test_restored_superblock import stranger_on
from known_issues import expect, known_issue
from lab_host import Host
from mounted import NOBODY
from processes import program, wait_until


@known_issue("only a daemon that has been mounted goes by the copy")
def test_a_host_mounts_by_the_copy_of_a_damaged_superblock(make_lab):
    lab = make_lab(hosts=1, size="1G")
    with stranger_on(lab.url) as stranger:
        stranger.write(0, bytes(512), fua=True)
    late = Host("late", lab.url, lab.directory / "late")
    try:
        late.start(wait=False)
        wait_until(lambda: late.is_mounted() or not late.is_running(), "the mount or its refusal")
        expect(late.is_running(), "it cannot mount")
    finally:
        late.remove()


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
