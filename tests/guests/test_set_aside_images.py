"""Exports outlive a repair, and go by the file and not by its name."""

import subprocess
import sys
from pathlib import Path

from machines import VHOST, Machine

from mounted import MiB
from processes import wait_until

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402


def export_and_set_aside(lab, kind, path):
    """Returns where the image then is."""
    host = lab.hosts[0]
    with open(host.mount / "disk", "wb") as image:
        image.write(b"head")
        image.seek(300 * MiB)
        image.write(bytes(MiB))
    lab.atsfs("export", host.mount / "disk", kind, path)
    host.stop()
    leaves = lab.json("inspect", lab.url, "leaf", "/disk", 300)["records"]
    stranger = Initiator(lab.url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    for leaf in leaves:
        stranger.write(leaf["sector"], bytes(4096), fua=True)
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()
    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    aside, = (path for path in (host.mount / "lost+found").iterdir() if "unclaimed-blocks" not in path.name)
    return aside


def head_of(path):
    return subprocess.run(["head", "-c", "4", path], capture_output=True, timeout=60).stdout


def test_a_file_export_serves_it_only_once_the_operator_has_chosen_to(make_lab, tmp_path):
    lab = make_lab(hosts=1, size="4G")
    aside = export_and_set_aside(lab, "--file", tmp_path / "old")
    assert head_of(tmp_path / "old") == b""
    assert "has set the image aside" in lab.hosts[0].log_tail()
    lab.atsfs("export", aside, "--file", tmp_path / "new")
    assert head_of(tmp_path / "new") == b"head"
    aside.rename(lab.hosts[0].mount / "looked-at")
    assert head_of(tmp_path / "old") == b"head"


def test_a_new_guest_on_its_socket_is_refused(make_fleet):
    fleet = make_fleet(hosts=1)
    socket = fleet.sockets / "old"
    export_and_set_aside(fleet.lab, "--socket", socket)
    with Machine(fleet.initramfs, fleet.lab.hosts[0], VHOST, "disk", socket, ()) as machine:
        wait_until(lambda: machine.export()["state"] in ("serving", "refused"), "its driver", seconds=120)
        assert "has set the image aside" in machine.export()["problem"]
