"""A socket serves only raw images, whatever their guests write into them."""

import pytest
from bare_qemu import vhost
from cast import create, peek
from machines import VHOST
from processes import wait_until
from test_socket_tickets import verdict_on
from test_stopped_socket_guests import fleet

__all__ = ["fleet"]


@pytest.mark.parametrize("format", ["qcow2", "vmdk", "vhdx", "vdi"])
def test_a_container_is_not_exported_on_a_socket(cast, format):
    lab = cast.lab(hosts=1)
    export = "export", create(lab.hosts[0].mount / "disk.raw", format), "--socket", lab.directory / "socket"
    (lab.directory / "taken").write_text("a file")
    assert lab.atsfs(*export[:-1], lab.directory / "taken", "--raw", check=False).returncode == 1
    refused = lab.atsfs(*export, check=False)
    assert refused.returncode == 1 and f"is {format}, and a socket serves only raw" in refused.stderr.lower()
    assert lab.hosts[0].call("exports") == []
    lab.atsfs(*export, "--raw")
    lab.atsfs("unexport", export[1])
    lab.atsfs(*export)


def test_nor_is_one_served_that_was_made_after_its_export(cast):
    lab = cast.lab(hosts=1)
    image = create(lab.hosts[0].mount / "disk")
    lab.atsfs("export", image, "--socket", lab.directory / "socket")
    create(image, "qcow2")
    cast.qemu(vhost(lab.directory / "socket"))
    wait_until(lambda: lab.hosts[0].call("exports")[0]["state"] in ("refused", "serving"), "its verdict", 120)
    assert "is qcow2" in lab.hosts[0].call("exports")[0]["problem"]


def test_a_guest_that_writes_a_header_still_migrates_and_boots(fleet):
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    source = fleet.wake(here, VHOST)
    source.run("dd if=/dev/zero of=/dev/vda bs=4096 count=64 oflag=direct")
    source.run(r"printf 'QFI\373' | dd of=/dev/vda bs=512 conv=sync,fsync")
    assert peek(image, 0, 4) == b"QFI\xfb"
    again = fleet.lab.atsfs("export", there.mount / "disk", "--socket", fleet.sockets / "early", check=False)
    assert again.returncode == 0
    source.migrate_to(guest := fleet.target(there, VHOST))
    guest.run("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    assert verdict_on(guest) == "serving"
    source.kill(), guest.kill()
    fleet.lab.wait_for_release("disk")
    assert verdict_on(fleet.boot(here, VHOST)) == "serving"
