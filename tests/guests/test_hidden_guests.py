"""A QEMU outside its daemon's PID namespace may have any memory, so it needs the operator's word."""

import subprocess

import pytest
from bare_qemu import blockdev, vhost
from cast import create, vouch
from test_stale_guests import writing
from test_tickets import save, settled
from test_what_guests_keep import either_locking, write_to

from mounted import MiB
from processes import wait_until


@pytest.fixture
def blind_lab(cast):
    """The daemon of its first host can see no QEMU."""
    lab = cast.lab()
    host, peer = lab.hosts
    create(peer.mount / "disk")
    lab.wait_for_release("disk")
    host.stop()
    daemon = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", host.program, "mount", host.url,
                               host.mount, "--host", host.name, "--run-directory", host.run_directory,
                               "--metrics", "off"])
    try:
        wait_until((host.mount / "disk").exists, "the mount", 120)
        yield lab
    finally:
        daemon.kill()
        daemon.wait()


@either_locking
def test_a_stale_guest_that_is_hidden_cannot_write(cast, blind_lab, locking):
    here, there = (host.mount / "disk" for host in blind_lab.hosts)
    vouch(blind_lab, here)
    source = writing(cast.qemu(blockdev(here, locking=locking)))
    saved = save(source, blind_lab.directory / "saved")
    source.quit()
    blind_lab.wait_for_release("disk")
    write_to(there)
    blind_lab.wait_for_release("disk")
    stale = cast.target(blockdev(here, locking=locking))
    stale.qmp("migrate-incoming", uri=f"exec:cat {saved}")
    assert stale.status() == "ended" or not settled(stale).writes("B", MiB)


@pytest.mark.parametrize("word, verdict", [([], "refused"), (["--unchecked"], "serving")])
def test_on_a_socket_too_it_needs_a_word(cast, blind_lab, word, verdict):
    host = blind_lab.hosts[0]
    blind_lab.atsfs("export", host.mount / "disk", "--socket", host.directory / "socket", *word)

    def state_comes_to(*states):
        return wait_until(lambda: next((state for state in states if state in str(
            blind_lab.json("exports", host.mount)).split("'")), None), "its state", 120)

    for expected in verdict, "refused":
        guest = cast.qemu(vhost(host.directory / "socket"))
        assert state_comes_to("refused", "serving") == expected
        guest.kill()
        state_comes_to("idle")
