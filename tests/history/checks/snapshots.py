"""P11, for the guests of clients/snapshots.py. Each makes one change at a time, so an instant is
a number of its changes. To go on with a clone of a snapshot has the effect of a rollback."""

import bisect
import collections
import os

from history.checks.history import Violation
from history.clients.stamps import ZEROS

CHANGES = ("write", "rollback_snapshot", "clone_snapshot")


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


def check_snapshots(history):
    calls = history.snapshot_calls
    opens = {entry.id: entry for entry in calls if entry.kind in ("open", "create", "export")}
    guests = collections.defaultdict(list)
    for entry in calls:
        path = opens[entry.handle].path if entry.handle else entry.path
        guests[path.partition(os.sep)[0]].append(entry)
        if entry.kind == "open" and "@" in path and entry.error == "ENOENT":
            yield Violation("P11", "a snapshot that was taken is missing", (entry,))
        since = entry.start - history.settings.reclaim_deadline
        troubles = *history.faults, *history.fences, *history.by_kind["overload"]
        is_excused = any(each.start < entry.end and since < each.end for each in troubles)
        if entry.kind.endswith("_snapshot") and entry.error and not is_excused:
            yield Violation("P8", "a command for snapshots failed with no fault", (entry,))
    for entries in guests.values():
        yield from judge(history, Guest(entries, opens))
