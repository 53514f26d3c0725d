"""A guest with no locks shows a `cont` only by a seek, which no earlier truncate may explain away."""

import pytest
from bare_qemu import blockdev
from cast import create
from lab_host import RESTART
from mounted import MiB
from test_stale_guests import writing
from test_tickets import save


def limited_image(lab):
    (lab.hosts[0].mount / "tenant").mkdir()
    image = create(lab.hosts[0].mount / "tenant/disk", "qcow2")
    lab.atsfs("quota", image.parent, "3M")
    return image


def outdates_its_save(lab, guest, image, goes_on):
    """With --process, since any write ends the other kind of ticket, whether or not the cont was seen."""
    save(guest, lab.directory / "saved")
    ticket = lab.atsfs("ticket", image, "--process", guest.process.pid).stdout.strip()
    assert not guest.qmp("cont")
    goes_on()
    guest.quit()
    lab.wait_for_release("tenant/disk")
    return "has changed" in lab.atsfs("handoff", image, "--here", "--ticket", ticket, check=False).stderr


@pytest.mark.parametrize("aio, is_restarted", [("native", False), ("io_uring", False), ("native", True)])
def test_a_save_is_outdated_although_a_write_once_found_no_space(cast, aio, is_restarted):
    lab = cast.lab(hosts=1)
    image = limited_image(lab)
    guest = writing(cast.qemu(blockdev(image, "qcow2", "off", f",file.aio={aio}")), "a", 0)
    assert "No space" in guest.request("write -P 1 1M 8M")
    if is_restarted:
        lab.hosts[0].kill_daemon(RESTART).start()
    lab.atsfs("quota", image.parent, "off")
    assert outdates_its_save(lab, guest, image, lambda: writing(guest, "b", 0))


@pytest.mark.parametrize("preallocation", ["falloc", "full"])
def test_or_qemu_itself_has_undone_a_preallocation(cast, preallocation):
    lab = cast.lab(hosts=1)
    image = limited_image(lab)
    guest = writing(cast.qemu(blockdev(image, "raw", "off")), "a", 0)
    assert "No space" in guest.request(f"truncate -m {preallocation} {64 * MiB}")
    assert outdates_its_save(lab, guest, image, lambda: writing(guest, "b", 0))
