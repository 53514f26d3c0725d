"""`atsfs ticket`, and the options by which `handoff` and `export` vouch for a guest."""

import contextlib
import re

import pytest

from bare_qemu import BareQemu, blockdev
from mounted import MiB
from processes import wait_until

UNKNOWN_TICKET = "0123456789abcdef"


class Stage(contextlib.ExitStack):
    """A guest runs on h0, where its image is `here`. On h1 that is `there`."""

    def __init__(self, lab):
        super().__init__()
        self.lab, self.saved = lab, lab.directory / "saved"
        self.here, self.there = (host.mount / "disk" for host in lab.hosts)
        with open(self.here, "wb") as image:
            image.truncate(16 * MiB)
        lab.wait_for_release("disk")
        self.guest = self.enter_context(BareQemu(blockdev(self.here)))
        assert self.guest.writes("A", MiB)

    def complaint(self, *arguments):
        done = self.lab.atsfs(*arguments, check=False)
        assert done.returncode != 0 and not done.stdout
        return done.stderr

    def save(self):
        """Returns the guest's ticket."""
        self.guest.qmp("migrate", uri=f"exec:cat >{self.saved}.part; mv {self.saved}.part {self.saved}")
        wait_until(self.saved.exists, "the guest to be saved")
        ticket = self.lab.atsfs("ticket", self.here).stdout.strip()
        self.guest.quit()
        return ticket

    def load(self, path):
        """The saved guest, which is paused and has yet to take its disk."""
        guest = self.enter_context(BareQemu([*blockdev(path), "-incoming", "defer", "-S"]))
        guest.qmp("migrate-set-capabilities", capabilities=[{"capability": "late-block-activate", "state": True}])
        guest.qmp("migrate-incoming", uri=f"exec:cat {self.saved}")
        wait_until(lambda: guest.status() != "inmigrate", "the guest to be loaded")
        return guest


def runs(guest):
    return not guest.qmp("cont") and guest.writes("B", MiB)


@pytest.fixture
def stage(make_lab):
    with Stage(make_lab(hosts=2)) as made:
        yield made


@pytest.mark.parametrize("command", ["handoff", "export"])
def test_a_ticket_restores_one_guest_once(stage, command):
    ticket = stage.save()
    assert re.fullmatch("[0-9a-f]{16}", ticket)
    path = stage.there if command == "handoff" else stage.lab.hosts[1].directory / "disk.file"
    arguments = [command, stage.there, "--here" if command == "handoff" else f"--file={path}", "--ticket", ticket]
    stage.lab.atsfs(*arguments)
    first, second = stage.load(path), stage.load(path)
    assert not runs(second) and runs(first)
    assert f"process {first.process.pid} has not given" in stage.complaint("ticket", stage.there)
    assert stage.lab.json("ticket", stage.there, "--process", first.process.pid)["process"] == first.process.pid
    first.quit()
    assert "has changed since" in stage.complaint(*arguments)


def test_a_guest_with_no_ticket_waits_for_the_operators_word(stage):
    stage.save()
    guest = stage.load(stage.there)
    assert not runs(guest)
    assert "has not held" in stage.complaint("ticket", stage.there)
    stage.lab.atsfs("handoff", stage.there, "--here", "--unchecked", "--process", guest.process.pid)
    assert runs(guest)


@pytest.mark.parametrize("ending", ["--cancel", "--here --cancel", "a failed export"])
def test_a_word_that_is_taken_back_admits_nobody(stage, ending):
    stage.save()
    if ending == "a failed export":
        stage.complaint("export", stage.there, "--file", stage.lab.directory / "no/such/place", "--unchecked")
    else:
        stage.lab.atsfs("handoff", stage.there, "--here", "--unchecked")
        stage.lab.atsfs("handoff", stage.there, *ending.split())
    assert not runs(stage.load(stage.there))


def test_from_gives_the_holders_ticket_and_outlasts_a_restart(stage):
    stage.lab.atsfs("handoff", stage.there, "--here", "--from", "h0")
    stage.lab.hosts[1].kill()
    stage.lab.hosts[1].start()
    stage.save()
    assert runs(stage.load(stage.there))


def test_bad_input_is_explained_and_changes_nothing(stage):
    for options, problem in [
        (["--unchecked"], "--here"),
        (["--here", "--unchecked", "--from", "h0"], "excludes"),
        (["--here", "--unchecked", "--cancel"], "excludes"),
        (["--here", "--process", "1"], "--process needs"),
        (["--here", "--from", "h0", "--process", "1"], "process 1 is not a guest"),
        (["--here", "--ticket", "12"], "is not a ticket"),
        (["--here", "--ticket", ""], "ticket"),
        (["--here", "--ticket", UNKNOWN_TICKET], "has changed since"),
        (["--here", "--from", ""], "--from"),
        (["--here", "--from", "h1"], "h1 does not hold"),
        (["--here", "--from", "h7"], "h7 does not hold"),
    ]:
        assert problem in stage.complaint("handoff", stage.there, *options)
    assert "no such guest" in stage.complaint("ticket", stage.there)
    assert "no such guest" in stage.complaint("ticket", stage.here, "--process", "1")
    assert not stage.lab.json("can-migrate", stage.there)["vouched_for"]
    assert [row["successor"] for row in stage.lab.json("ls")["files"] if row["path"] == "/disk"] == [None]
    assert stage.guest.writes("B", MiB)
