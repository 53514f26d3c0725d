"""The check of snapshots goes red on a record with one false fact."""

import pytest

from history.checks.history import History
from history.checks.snapshots import check_snapshots
from history.checks.stories import BLOCK, Story
from history.clients.stamps import ZEROS

DISKS = A, B = 0xA, 0xB


class Guest(Story):
    """It writes `before`, then A and B during snapshot "s", and then `after`."""

    def __init__(self):
        super().__init__()
        self.disks = {file: self.open("h0", file=file, path=f"guest/{file:x}.1") for file in DISKS}
        self.before = self.disks[A].write()
        command = self.add("h1", "create_snapshot", path="guest", target="s")
        self.time = command.start
        self.first, self.second = self.disks[A].write(), self.disks[B].write()
        command.end = self.time + 0.0005
        self.after = self.disks[B].write()

    def finds(self, in_a, in_b):
        for file, content in zip(DISKS, (in_a, in_b)):
            self.open("h1", file=file, path=f"guest/{file:x}.1@s").read(content)
        return self

    def rolls_back(self, error="", verb="rollback"):
        self.add("h1", verb + "_snapshot", file=B, path="guest/b.1", target="s", error=error)

    def promises_broken(self):
        entries = sorted(self.entries, key=lambda entry: entry.start)
        faults = [entry for entry in entries if entry.kind == "fault"]
        history = History(self.settings, faults, snapshot_calls=[each for each in entries if each not in faults])
        return {violation.promise for violation in check_snapshots(history)}


@pytest.mark.parametrize("in_a, in_b, is_right", [
    ("before", None, True), ("first", None, True), ("first", "second", True),
    (None, None, False), ("before", "second", False), ("first", "after", False),
])
def test_only_an_instant_of_the_command_passes(in_a, in_b, is_right):
    guest = Guest()
    guest.finds(*(getattr(guest, name) if name else ZEROS for name in (in_a, in_b)))
    assert guest.promises_broken() == (set() if is_right else {"P11"})


def test_a_snapshot_may_not_change():
    guest = Guest()
    assert guest.finds(guest.before, ZEROS).finds(guest.first, ZEROS).promises_broken() == {"P11"}


def test_a_snapshot_may_not_vanish():
    guest = Guest()
    guest.open("h1", file=A, path="guest/a.1@s", error="ENOENT")
    assert guest.promises_broken() == {"P11"}


@pytest.mark.parametrize("content, is_right", [("second", True), ("after", False)])
@pytest.mark.parametrize("verb", ["rollback", "clone"])
def test_a_rollback_brings_back_the_snapshot(content, is_right, verb):
    guest = Guest()
    guest.finds(guest.first, guest.second).rolls_back(verb=verb)
    guest.disks[B].do("read", length=BLOCK, result=[[BLOCK, getattr(guest, content)]])
    assert guest.promises_broken() == (set() if is_right else {"P11"})


def test_a_failure_needs_a_fault():
    guest = Guest()
    guest.rolls_back(error="it is in use")
    assert guest.promises_broken() == {"P8"}


@pytest.mark.parametrize("error, fault, host, is_a_cause", [
    ("Input/output error", "kill", "h1", True), ("Input/output error", "kill", "h0", False),
    ("Input/output error", "stall_fabric", "h1", False), ("Input/output error", "fail_commands", "h0", True),
    ("ENOSPC", "run_out_of_space", "h0", True), ("ENOSPC", "fail_commands", "h0", False),
    ("a program has locked it", "pause", "h0", True),
])
def test_the_fault_must_fit_the_error(error, fault, host, is_a_cause):
    guest = Guest()
    guest.fault(fault, host, seconds=1)
    guest.rolls_back(error=error)
    assert guest.promises_broken() == (set() if is_a_cause else {"P8"})
