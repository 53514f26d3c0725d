"""A fenced guest gets no new file, whose ticket would take it past the change of its old disk."""

from bare_qemu import blockdev
from cast import create, fence
from test_stale_guests import writing


def test_a_fenced_guest_gets_an_overlay_only_once_it_is_resumed(cast):
    lab = cast.lab()
    home, peer = lab.hosts
    guest = writing(cast.qemu(blockdev(create(home.mount / "disk"))))
    create(peer.mount / "overlay", "qcow2")
    lab.wait_for_release("overlay")
    fence(lab, home)

    def add_overlay():
        return guest.qmp("blockdev-add", driver="qcow2", backing=None, **{"node-name": "new"},
                         file={"driver": "file", "filename": str(home.mount / "overlay")})

    assert "error" in add_overlay()
    lab.atsfs("resume", home.mount)
    assert not add_overlay() and not guest.qmp("blockdev-snapshot", node="top", overlay="new")
    writing(guest, "B")
