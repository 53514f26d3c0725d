"""A request to the holder of a file is carried out once, whichever of its writes goes wrong."""

import errno
import os
import subprocess

import pytest
from cast import comes_true

from mounted import MiB, succeeds
from processes import program, wait_until


@pytest.fixture
def held(cast):
    """A lab, a program that writes `image` on its first host, and the sectors of that file's attributes."""
    lab = cast.lab(hosts=3, size="4G", grace="60s", stale_window="120s")
    user = cast.holder(lab.hosts[0].mount / "image").do("os.pwrite(f, b'A' * MiB, 0); os.fsync(f)")
    number = next(file["number"] for file in lab.json("ls")["files"] if file["path"] == "/image")
    wait_until(lambda: "image" in lab.atsfs("inspect", lab.url, "xattrs", number).stdout, "the copy of its inode")
    xattrs = lab.json("inspect", lab.url, "xattrs", number)["records"]
    return lab, user, f"{xattrs[0]['sector']}+{len(xattrs)}"


def test_a_holder_that_could_not_answer_spares_a_later_shrink(cast, held):
    lab, user, xattrs = held
    holder, asker, _ = lab.hosts
    # Its first change there marks the request as taken, and its second is the answer.
    lab.san.fault("medium-error", host=holder.name, op="compare_and_write", sectors=xattrs, skip=1)
    resize = subprocess.Popen([program("atsfs"), "resize", asker.mount / "image", "2M"])
    cast.callback(resize.kill)
    wait_until(lambda: user.ask("os.fstat(f).st_size") == 2 * MiB, "the growth")
    user.ask("os.ftruncate(f, MiB)")  # which may get EINTR
    user.ask("os.ftruncate(f, MiB) or os.fsync(f)")
    comes_true(lambda: user.ask("os.fstat(f).st_size") == 2 * MiB, 3)
    lab.san.clear()
    resize.wait(120)
    assert (resize.returncode, len((asker.mount / "image").read_bytes())) == (0, MiB)


def test_an_asker_that_missed_the_success_of_its_own_write_does_not_ask_again(cast, held):
    lab, user, xattrs = held
    _, asker, third = lab.hosts
    lab.san.fault("stall", where="reply", host=asker.name, op="compare_and_write", sectors=xattrs, count=1)
    resize = subprocess.Popen([program("atsfs"), "resize", asker.mount / "image", "2M"])
    cast.callback(resize.kill)
    wait_until(lab.san.held, "the request")
    lab.atsfs("snapshot", "create", third.mount / "image@s")  # which clears the answer away
    # A full record drops its receipts, which would have told the asker.
    assert any(succeeds(lambda size=size: os.setxattr(third.mount / "image", "trusted.atsfs.request", bytes(size)),
                        [errno.ENOSPC, errno.E2BIG, errno.ERANGE]) for size in range(512, 0, -8))
    wait_until(lambda: user.ask("os.fstat(f).st_size") == 2 * MiB, "the growth")
    user.ask("os.ftruncate(f, MiB)")  # which may get EINTR
    user.ask("os.ftruncate(f, MiB) or os.fsync(f)")
    lab.san.fault("drop", host=asker.name)
    assert (resize.wait(120), len((third.mount / "image").read_bytes())) == (1, MiB)
