"""`atsfs receive` on a volume, and the commands for snapshots that meet it."""

import itertools
import signal
import subprocess

import pytest
from backups import atsfs, names, send, take
from mounted import MiB
from processes import wait_until
from receivers import Receiver, content, two_nights


@pytest.mark.parametrize("new_size, is_forgotten", [(MiB, False), (3 * MiB, False), (3 * MiB, True)],
                         ids=["shrinks", "grows", "forgotten"])
def test_a_repeated_receive_whose_snapshot_was_deleted_keeps_the_image_whole(make_lab, new_size, is_forgotten):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count(10):
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        _, new = two_nights(image, copy, 2 * MiB, new_size)
        with Receiver(copy, send(f"{image}@new", "old")) as receiver:
            assert receiver.go_on_for(lab, host, writes)
            receiver.process.send_signal(signal.SIGSTOP)
            host.kill_daemon()
            lab.san.clear()
            host.start()
            if is_made := "new" in names(copy):
                atsfs("snapshot", "delete", f"{copy}@new")
                for _ in range(64 * is_forgotten):
                    atsfs("snapshot", "delete", take(copy, "another"))
            receiver.process.send_signal(signal.SIGCONT)
            code, said = receiver.outcome()
        assert content(copy) == new, said
        assert (code == 1 and "may have taken effect" in said) if is_made and is_forgotten else code == 0, said
        if is_made:
            break
    assert names(copy) == ["old"]


def test_a_receive_that_fails_after_its_commit_says_so(make_lab):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count(10):
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        two_nights(image, copy, 2 * MiB, MiB)
        with Receiver(copy, send(f"{image}@new", "old")) as receiver:
            lab.san.fault("medium-error", host=host.name, op="write", skip=writes, count=12)
            code, said = receiver.go_on().outcome()
        lab.san.clear()
        if code == 0:
            break
        lab.wait_for_release(copy.name)
        assert names(copy) == ["old"] or "'new' was received" in said or "may have been received" in said, said


@pytest.mark.parametrize("is_beginning", [False, True])
def test_a_group_that_waits_for_a_receive_keeps_no_other_image(make_lab, is_beginning):
    lab = make_lab(size="16G", grace="600s", stale_window="600s")
    host, peer = lab.hosts
    (host.mount / "group").mkdir()
    image, copy, other = peer.mount / "image", host.mount / "group/copy", peer.mount / "group/other"
    other.write_bytes(b"old")
    _, new = two_nights(image, copy, MiB, 48 * MiB)

    def tenure():
        return lab.json("inspect", lab.url, "lease", "/group/other")["records"][0]["fields"]["tenure"]

    with Receiver(copy, send(f"{image}@new", "old")) as receiver:
        past_the_journals = lab.json("inspect", lab.url, "root", "/group/copy")["records"][-1]["sector"] + 8
        if is_beginning:
            table = lab.json("inspect", lab.url, "snapshots", "/group/copy")["records"][0]["sector"]
            assert receiver.go_on_for(lab, host, 0, count=1, sectors=f"{table}+8")
        else:
            assert receiver.go_on_for(lab, host, 32, count=1, sectors=f"{past_the_journals}+{2**30}")
        lab.wait_for_release("group/other")
        before = tenure()
        with subprocess.Popen([host.program, "snapshot", "create", "-r", f"{copy.parent}@all"]) as group:
            try:
                wait_until(lambda: tenure() != before, "the group to take its leases", 120)
                subprocess.run(["dd", f"of={other}", "conv=notrunc"], input=b"new", check=True)
                assert receiver.process.poll() is None and group.poll() is None
            finally:
                lab.san.clear()
        assert receiver.outcome() == (0, "")
    assert group.returncode == 0 and content(f"{copy}@all") == new and content(f"{other}@all") == b"new"
