"""Today's daemons on a volume that has not been upgraded refuse what it cannot make safe."""

import os
import subprocess

import pytest
from backups import atsfs, names, receive, send, take, try_receive
from mounted import MiB
from stored_volumes import stored
from processes import program, wait_until
from receivers import content, two_nights
from test_commands_once import answer_lost, settle


@pytest.fixture
def old(make_lab):
    lab = make_lab(hosts=0, **stored("ed8c2640"))
    host = lab.add_host()
    (host.mount / "disk").write_bytes(bytes(MiB))
    settle(lab)
    return lab, host, host.mount / "disk"


def test_a_repeated_resize_spares_a_later_shrink(old):
    lab, host, image = old
    for size, is_upgraded_meanwhile in (MiB, False), (2 * MiB, False), (MiB, True):
        with answer_lost(host, "resize", image, "2M") as command:
            os.truncate(image, size)
            if is_upgraded_meanwhile:
                lab.atsfs("upgrade", host.mount)
            settle(lab)
        assert (len(content(image)), command.returncode) == (size, size == MiB)


def test_a_repeated_create_spares_a_later_deletion(old):
    _, host, image = old
    with answer_lost(host, "snapshot", "create", f"{image}@s") as command:
        atsfs("snapshot", "delete", f"{image}@s")
    assert (names(image), command.returncode) == ([], 1)
    with answer_lost(host, "snapshot", "create", f"{image}@s") as command:
        pass
    assert (names(image), command.returncode) == (["s"], 0)


def test_a_create_that_had_done_nothing_goes_on_through_a_crash(old):
    lab, host, image = old
    take(image, "first")
    settle(lab)
    lease = lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]
    lab.san.fault("stall", host=host.name, op="compare_and_write", sectors=f"{lease}+1")
    with subprocess.Popen([program("atsfs"), "snapshot", "create", f"{image}@second"]) as command:
        wait_until(lab.san.held, "its lease")
        host.kill_daemon()
        lab.san.clear()
        host.start()
    assert (names(image), command.returncode) == (["first", "second"], 0)


def test_a_stream_of_another_size_waits_for_the_upgrade(old):
    lab, host, _ = old
    refused = []
    for size in (MiB, 2 * MiB, 3 * MiB):
        image, copy = host.mount / f"image{size}", host.mount / f"copy{size}"
        before, after = two_nights(image, copy, 2 * MiB, size)
        code, said = try_receive(copy, stream := send(f"{image}@new", "old"))
        if size == len(before):
            assert (code, content(copy)) == (0, after), said
        else:
            assert (code, content(copy), names(copy)) == (1, before, ["old"]) and "atsfs upgrade" in said
            refused.append((copy, stream, after))
    lab.atsfs("upgrade", host.mount)
    for copy, stream, after in refused:
        receive(copy, stream)
        assert content(copy) == after
