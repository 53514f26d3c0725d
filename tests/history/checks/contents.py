"""P1, P3, P4, P6 and P10 for bytes and sizes: each sector is a register, and a read may return any
value that no change it was bound to see has replaced."""

import collections
import dataclasses

from history.checks.history import READER_LAG, Handle, Violation
from history.checks.progress import outages, saves
from history.checks.spans import Spans
from history.clients.resumed_guests import RESUMED
from history.clients.stamps import ZEROS
from history.record import NEVER, Entry
from history.settings import MIB

FAILURES = {"EIO", "ENOTCONN", "ECONNABORTED"}


@dataclasses.dataclass(slots=True, eq=False)
class Change:
    entry: Entry
    handle: Handle
    first: int
    limit: float
    durable_at: float

    def overlaps(self, first, limit):
        return self.first < limit and first < self.limit

    def precedes(self, other):
        """Whether it took effect before the other, or never. Even a request without an answer
        comes before everything that the next holder of the lease does."""
        if self.entry.end < other.entry.start:
            return True
        ours, theirs = self.handle.taken, other.handle.taken
        return bool(ours and theirs) and ours.end < theirs.start <= other.entry.start


class FileContents:
    def __init__(self, history, entries):
        self.history, self.entries = history, entries
        self.writes, self.truncates = {}, []
        self.by_block = collections.defaultdict(list)
        self.reads_by_block = collections.defaultdict(list)
        for entry in entries:
            if entry.kind in ("write", "discard", "zero", "truncate") and entry.error != "EBUSY":
                self._add(entry)

    def _add(self, entry):
        handle = self.history.handles[entry.handle]
        limit = NEVER if entry.kind == "truncate" else entry.limit
        change = Change(entry, handle, entry.offset, limit, handle.durable_at(entry))
        if entry.kind == "truncate":
            self.truncates.append(change)
            return
        if entry.kind == "write":
            self.writes[entry.id] = change
            if handle.writes_through and entry.ok:
                self.history.tally["writes saved without a flush"] += 1
        for block in blocks(entry.offset, entry.limit):
            self.by_block[block].append(change)

    def binding_promise(self, change, read):
        """The promise by which the read must see the change or something later, if there is one."""
        if not change.entry.ok or change.entry.end >= read.start:
            return None
        reader = self.history.handles[read.handle]
        if change.durable_at < read.start:
            if reader is change.handle or self._is_public(change, read):
                return "P1"
            if read.kind == "read" and reader.opened.writable:
                return "P4"
            if reader.leased and change.durable_at < reader.leased.end < read.start:
                return "P4" if change.handle.handoff else "P1"
        elif self.history.cache_losses.touching(
            max(change.entry.start, reader.resumed_before(read)), read.end
        ):
            return None  # a resume vouches for what came before it
        if change.handle.closed_at < reader.opened.start:
            return "P10"
        return "P8" if reader is change.handle else None

    def _is_public(self, change, read):
        """Whether a reader without a lease must see it. A read waits for a writer that has failed.
        stat does not, so its 2 s count only while the writer's I/O works."""
        if read.start <= change.durable_at + READER_LAG:
            return False
        return read.kind == "read" or (
            self.history.untroubled_time(change.entry.host, change.durable_at, read.start)
            > READER_LAG
        )

    def check(self):
        for entry in self.entries:
            if entry.kind == "read" and entry.ok:
                yield from self._check_read(self._as_answered(entry))
            elif entry.kind == "size" and entry.ok:
                yield from self._check_size(entry)

    def _as_answered(self, read):
        """The kernel splits a read after a MiB, and returns the first part if the second fails.
        That is no end of file, provided that there was such a failure."""
        if read.length <= MIB or sum(length for length, _ in read.result) != MIB:
            return read
        if not self.history.met_failing_commands(read) and not self._ended_its_handle(read):
            return read
        self.history.tally["reads cut short by a failure"] += 1
        return dataclasses.replace(read, length=MIB)

    def _ended_its_handle(self, read):
        """The handle has failed from then on, or until its guest was resumed, and its host had been
        killed or taken over by then."""
        handle = self.history.handles[read.handle]
        resumes = (each for each in handle.resumes if each.result["state"] == RESUMED)
        until = min((each.start for each in resumes if each.start > read.end), default=NEVER)
        later = [each for each in handle.requests if read.end < each.start and each.end <= until]
        if (not later and until == NEVER) or any(each.error not in FAILURES for each in later):
            return False
        failed = outages(self.history, read.host, saves(self.history)[read.host])
        return bool(failed.touching(handle.opened.start, read.end))

    def _check_read(self, read):
        nearby = {
            change for block in blocks(read.offset, read.limit) for change in self.by_block[block]
        }
        nearby = [
            change
            for change in (*nearby, *self.truncates)
            if change.entry.start < read.end and change.overlaps(read.offset, read.limit)
        ]
        nearby.sort(key=lambda change: -change.entry.start)
        bound = [
            (change, promise)
            for change in nearby
            if (promise := self.binding_promise(change, read))
        ]
        for first, limit, content in runs(read):
            if isinstance(content, str):
                violation = Violation("P6", f"the read returned {content}")
            elif content == ZEROS:
                violation = self._judge_zeros(first, limit, nearby, bound)
            else:
                violation = self._judge_write(read, first, limit, content, bound)
            if violation:
                text = f"{violation.text}, at bytes {first}+{limit - first}"
                yield Violation(violation.promise, text, (read, *violation.evidence))
                break
        self.history.tally["reads"] += 1
        taken = self.history.handles[read.handle].taken
        if taken and taken.end < read.start:
            for block in blocks(read.offset, read.limit):
                self.reads_by_block[block].append(read)

    def _judge_zeros(self, first, limit, nearby, bound):
        erasers = [
            change
            for change in nearby
            if change.entry.kind != "write" and change.overlaps(first, limit)
        ]
        for write, promise in bound:
            if write.entry.kind == "write" and write.overlaps(first, limit):
                later = [eraser for eraser in erasers if not eraser.precedes(write)]
                if not erased(later, max(first, write.first), min(limit, write.limit)):
                    return Violation(
                        promise, "a write was lost: the read returned zeros", (write.entry,)
                    )
        return None

    def _judge_write(self, read, first, limit, content, bound):
        write = self.writes.get(content)
        if not write or write.entry.start > read.end or first < write.first or limit > write.limit:
            return Violation(
                "P4", f"the read returned write {content:x}, which was refused or never made"
            )
        if write.entry.host != read.host:
            self.history.tally["writes seen from another host"] += 1
        for change, promise in bound:
            if change.overlaps(first, limit) and write.precedes(change):
                if not write.entry.ok:
                    promise = "P3"
                elif change.entry.kind != "write":
                    promise = "P6"
                return Violation(
                    promise,
                    "the read returned bytes that had been replaced",
                    (write.entry, change.entry),
                )
        return None if write.entry.ok else self._judge_late_arrival(read, write, first, limit)

    def _judge_late_arrival(self, read, write, first, limit):
        """A write that failed may have landed, but not after the next holder has looked, nor its
        own guest once it was resumed."""
        for earlier in self.reads_by_block[first // MIB]:
            holder = self.history.handles[earlier.handle]
            is_next = write.handle.taken and write.handle.taken.end < holder.taken.start
            is_resumed = holder is write.handle and write.entry.end < holder.resumed_before(earlier)
            if not (is_next or is_resumed) or earlier.end >= read.start:
                continue
            for low, high, content in runs(earlier):
                low, high = max(low, first), min(high, limit)
                if low < high and self._is_older(content, write, low, high, earlier):
                    return Violation(
                        "P3",
                        "a write arrived after the next holder had read the place",
                        (write.entry, earlier),
                    )
        return None

    def _is_older(self, content, write, first, limit, read):
        if content != ZEROS:
            return content in self.writes and self.writes[content].precedes(write)
        erasers = [
            change
            for change in (
                *self.by_block[first // MIB],
                *self.by_block[limit // MIB],
                *self.truncates,
            )
            if change.entry.kind != "write" and change.entry.start < read.end
        ]
        return not erased(
            [eraser for eraser in erasers if not eraser.precedes(write)], first, limit
        )

    def _check_size(self, query):
        size = query.result
        started = [
            change
            for change in (*self.writes.values(), *self.truncates)
            if change.entry.start < query.end
        ]
        shrinkers = [
            change
            for change in self.truncates
            if change.first <= size and change.entry.start < query.end
        ]
        sources = [change for change in started if could_set_size(change, size)]
        for change in started:
            if change.entry.limit == size or not (
                change.entry.limit > size or change.entry.kind == "truncate"
            ):
                continue
            promise = self.binding_promise(change, query)
            undoers = shrinkers if change.entry.limit > size else sources
            if promise and all(undoer.precedes(change) for undoer in undoers):
                yield Violation(promise, f"the size {size} is out of date", (query, change.entry))
                return
        if size and not sources:
            yield Violation("P10", f"nothing gave the file the size {size}", (query,))
        self.history.tally["sizes"] += 1


def could_set_size(change, size):
    """A write grows the file piece by piece: the kernel splits a large one, and each block of any
    may have to wait for space. Once the write has ended, such a size is out of date."""
    entry = change.entry
    in_pieces = not entry.ok or entry.length > MIB or size % MIB == 0
    return entry.limit == size or (in_pieces and entry.offset < size < entry.limit)


def blocks(first, limit):
    return range(first // MIB, (limit - 1) // MIB + 1)


def runs(read):
    """(first, limit, content) over the whole request. What lies past the end counts as zeros."""
    at = read.offset
    for length, content in read.result:
        yield at, at + length, content
        at += length
    if at < read.limit:
        yield at, read.limit, ZEROS


def erased(erasers, first, limit):
    return any(eraser.first <= first and limit <= eraser.limit for eraser in erasers) or Spans(
        (eraser.first, eraser.limit) for eraser in erasers
    ).covers(first, limit)


def check_contents(history):
    for entries in history.by_file.values():
        yield from FileContents(history, entries).check()
