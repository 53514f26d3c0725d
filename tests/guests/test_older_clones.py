"""The URL comes to lead to an earlier state of the same volume: a clone, or a snapshot that was
rolled back. No guest may go on there, and none of its writes may be sent there."""

import json
import shutil
import subprocess
import time

import pytest
from lab_host import remove_witness
from machines import VHOST
from processes import wait_until

WRITE = "echo {} | dd of=/dev/vda bs=4k conv=sync oflag=direct"
FLUSH = "sync /dev/vda"
HEARTBEAT = 1.0
USES = ["unused", "taken over", "reused"]


class Story:
    """A guest on h0 writes "early", the LUN is cloned, and the guest writes on."""

    def __init__(self, make_fleet):
        self.fleet = make_fleet(
            hosts=1, san_options={"no_login_attention": True}, format_options=["--max-hosts", "2"]
        )
        self.lab, self.host = self.fleet.lab, self.fleet.lab.hosts[0]
        self.clone = self.lab.directory / "clone"
        self.fleet.create_image(VHOST)
        self.machine = self.fleet.wake(self.host, VHOST)
        self.machine.run(f"{WRITE.format('early')} && {FLUSH}")
        wait_until(lambda: self.host.counters()["journal_used_bytes"] == 0, "the checkpoint")

    def take_clone(self):
        self.host.pause()
        self.lab.san.stop()
        subprocess.run(["cp", "-a", "--sparse=always", self.lab.san.directory, self.clone], check=True)
        self.lab.san.start()
        self.host.resume()

    def write_on(self):
        self.machine.run(f"{WRITE.format('synced')} && {FLUSH}")
        time.sleep(2 * HEARTBEAT)
        self.machine.run(WRITE.format("unflushed"))

    def put_clone_in_place(self, use="unused"):
        self.lab.san.stop()
        shutil.rmtree(self.lab.san.directory)
        self.clone.rename(self.lab.san.directory)
        self.lab.san.start()
        if use == "unused":
            return
        stranger = self.lab.add_host()
        self.lab.atsfs("evict", stranger.mount, self.host.name)
        if use == "reused":
            assert self.lab.add_host().state()["slot"] == 0  # for want of any other
            stranger.stop()
            time.sleep(6 * HEARTBEAT)  # until that slot's version has overtaken the real one's

    def assert_guest_is_refused_and_clone_untouched(self, content=b"early\n"):
        assert self.machine.attempt(FLUSH)[0] != 0
        assert self.machine.export()["state"] == "dead"
        with open(self.host.mount / "disk", "rb") as image:
            assert image.read(len(content)) == content


@pytest.fixture
def story(make_fleet):
    return Story(make_fleet)


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_a_restart_onto_an_older_clone(story, ending, use):
    story.take_clone()
    story.write_on()
    getattr(story.host, ending)()
    story.put_clone_in_place(use)
    story.host.start()
    story.assert_guest_is_refused_and_clone_untouched()


def test_a_run_directory_that_is_as_old_does_not_hide_the_clone(story):
    """With neither witness left to date it."""
    copies = {path: path.read_bytes() for path in story.host.run_directory.rglob("*") if path.is_file()}
    story.take_clone()
    story.write_on()
    story.host.kill()
    remove_witness(story.host.run_directory)
    for path, content in copies.items():
        path.write_bytes(content)
    story.put_clone_in_place()
    story.host.start()
    story.assert_guest_is_refused_and_clone_untouched()


def test_an_idle_export_does_not_attach_itself_to_an_older_clone(story):
    story.take_clone()
    story.write_on()
    story.machine.kill()
    story.host.stop()
    story.put_clone_in_place()
    story.host.start()
    export = story.machine.export()
    assert export["state"] == "dead" and "older copy" in export["problem"]


def test_a_clone_with_another_serial_is_refused_however_recent(story):
    """Its slot is just as the daemon left it."""
    story.machine.run(WRITE.format("unflushed"))
    story.host.kill()
    story.lab.san.fault("power-cut", lose="everything")
    story.lab.san.stop()
    identity = story.lab.san.directory / "lun.json"
    identity.write_text(json.dumps(json.loads(identity.read_text()) | {"serial": 1}))
    story.lab.san.start()
    story.host.start()
    story.assert_guest_is_refused_and_clone_untouched(b"unflushed\n")


@pytest.mark.parametrize("use", USES)
def test_a_running_daemon_lets_nothing_go_on_on_an_older_clone(story, use):
    story.take_clone()
    story.write_on()
    story.host.pause()
    story.put_clone_in_place(use)
    story.host.resume()
    time.sleep(3 * HEARTBEAT)
    assert "older copy of this one" in story.host.log_tail()
    assert story.host.wait_for_exit() != 0
    story.host.start()
    story.assert_guest_is_refused_and_clone_untouched()
