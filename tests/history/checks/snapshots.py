"""P11, for the guests of clients/snapshots.py. Each makes one change at a time, so an instant is
a number of its changes. To go on with a clone of a snapshot has the effect of a rollback."""

import bisect
import collections
import os

from history.checks.history import AUDIT_LAG, Violation
from history.checks.progress import outages, saves, setbacks
from history.clients.stamps import ZEROS

CHANGES = ("write", "rollback_snapshot", "clone_snapshot")
STILL_HELD = ("cannot be rolled back while it is in use", "a program has locked it",
              "on this host is using this file", "two hosts cannot take one instant")


def contents_of(read):
    return {content for _, content in read.result}


class Guest:
    def __init__(self, entries, opens):
        self.changes = [entry for entry in entries if entry.kind in CHANGES]
        self.commands = [entry for entry in entries if entry.kind == "create_snapshot" and entry.ok]
        self.reads = collections.defaultdict(list)  # by snapshot; those of the disks have no name
        for read in (entry for entry in entries if entry.kind == "read" and entry.ok):
            self.reads[opens[read.handle].path.partition("@")[2]].append(read)

    def effect(self, change, read):
        """What that change puts in the place of that read, if anything."""
        if change.file != read.file:
            return None
        if change.kind == "write":
            return {change.id} if change.offset == read.offset else None
        same = (each for each in self.reads[change.target]
                if (each.file, each.offset) == (read.file, read.offset))
        return set().union(*map(contents_of, same))

    def explains(self, count, read):
        """Whether the read fits the first so many changes. One that failed may have been made."""
        possible = set()
        for index in reversed(range(count)):
            if (effect := self.effect(self.changes[index], read)) is not None:
                possible |= effect
                if self.changes[index].ok:
                    break
        else:
            possible.add(ZEROS)
        return bool(read.result) and contents_of(read) <= possible

    def instants(self, request):
        first = bisect.bisect_left(self.changes, request.start, key=lambda change: change.end)
        last = bisect.bisect_left(self.changes, request.end, key=lambda change: change.start)
        return range(first, last + 1)


def judge(history, guest):
    for command in guest.commands:
        reads, first_reads = guest.reads[command.target], {}
        for read in reads:
            if (first := first_reads.setdefault((read.file, read.offset), read)).result != read.result:
                yield Violation("P11", "a snapshot has changed", (command, first, read))
        instants = guest.instants(command)
        if not any(all(guest.explains(count, read) for read in reads) for count in instants):
            yield Violation("P11", "a snapshot is of no instant of its command", (command, *first_reads.values()))
        history.tally["snapshots taken during writes"] += bool(reads) and len(instants) > 1
    for read in guest.reads[""]:
        if not any(guest.explains(count, read) for count in guest.instants(read)):
            yield Violation("P11", "a disk is not as its writes and rollbacks left it", (read,))
    for verb in ("rollback", "clone"):
        history.tally[verb + "s"] += sum(each.kind == verb + "_snapshot" and each.ok for each in guest.changes)


def has_a_cause(history, command):
    """A command goes on through its peers' stalls, deaths and takeovers. But any of them may be
    the holder that does its work, or may not have been able to let go of a disk yet."""
    since = command.start - history.settings.reclaim_deadline
    is_down = outages(history, command.host, saves(history)[command.host]).touching(command.start, command.end)
    if is_down and any(since < each.end and each.start < command.end + AUDIT_LAG
                       for each in setbacks(history, command.host)):
        return True
    if any(words in command.error for words in STILL_HELD):
        return any(history.trouble(host).touching(command.start, command.end) for host in history.settings.names)
    cause = "run_out_of_space" if command.error == "ENOSPC" else "fail_commands"
    return any(fault.path == cause and fault.start < command.end and command.start < fault.end
               for fault in history.faults)


def check_snapshots(history):
    calls = history.snapshot_calls
    opens = {entry.id: entry for entry in calls if entry.kind in ("open", "create", "export")}
    guests = collections.defaultdict(list)
    for entry in calls:
        path = opens[entry.handle].path if entry.handle else entry.path
        guests[path.partition(os.sep)[0]].append(entry)
        if entry.kind == "open" and "@" in path and entry.error == "ENOENT":
            yield Violation("P11", "a snapshot that was taken is missing", (entry,))
        if entry.kind.endswith("_snapshot") and entry.error and not has_a_cause(history, entry):
            yield Violation("P8", "a command for snapshots failed, and no fault explains that error", (entry,))
    for entries in guests.values():
        yield from judge(history, Guest(entries, opens))
