"""libvirt stops a pool if a call fails on a file that it has opened to probe."""

import itertools
import threading

import pytest
from libvirt_host import LibvirtHost
from processes import wait_until


@pytest.mark.parametrize("name, flags, is_spared", [
    ("libvirtd", "os.O_NONBLOCK", True), ("virtstoraged", "os.O_NONBLOCK", True),
    ("libvirtd", "os.O_RDONLY", False), ("tar", "os.O_NONBLOCK", False)])
def test_only_a_probe_finds_the_end_of_a_file_that_a_peer_has_deleted(cast, name, flags, is_spared):
    here, there = (host.mount / "disk" for host in cast.lab().hosts)
    there.write_bytes(b"header")
    reader = cast.holder(here, flags, name=name)
    other = cast.holder(here, "os.O_RDONLY")
    there.unlink()
    wait_until(lambda: other.ask("os.fstat(f).st_nlink") == "ESTALE", "the file to be freed", 120)
    assert reader.ask("os.fstat(f).st_nlink") == (0 if is_spared else "ESTALE")
    assert reader.ask("len(os.pread(f, 512, 0))") == (0 if is_spared else "ESTALE")


def test_a_pool_is_refreshed_while_a_peer_deletes_its_images(cast, tmp_path):
    host, peer = cast.lab(latency="1ms").hosts
    for number in range(4):
        (peer.mount / str(number)).write_bytes(b"header")
    libvirt = cast.enter_context(LibvirtHost(host, tmp_path))
    libvirt.wait_until_ready()
    libvirt.virsh("pool-create-as", "vms", "dir", "--target", tmp_path)

    def replace_images():
        for number in range(150):
            (peer.mount / str(number + 4)).write_bytes(b"header")
            (peer.mount / str(number)).unlink()

    churn = threading.Thread(target=replace_images)
    churn.start()
    try:
        while churn.is_alive():
            libvirt.virsh("; ".join(itertools.repeat("pool-refresh vms", 10)))
    finally:
        churn.join()
    assert "153" in libvirt.virsh("pool-refresh vms; vol-list vms")
