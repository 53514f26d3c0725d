"""A guest is resumed exactly if nobody took its disks and it has lost nothing, and it does nothing
until then. What it reads afterwards is judged by `contents`."""

import re

from history.checks.history import AUDIT_LAG, CHANGES, LOCKS, NO_SILENCE, Violation
from history.checks.progress import may_have_changed_the_size, setbacks
from history.checks.spans import Spans
from history.clients.resumed_guests import HELD, ON_A_SOCKET, REFUSED, RESUMED, SUSPENDED, UNANSWERED
from history.record import NEVER

TRANSFERS = CHANGES | {"read", "fsync"}
HEARTBEATS_TO_SPARE = 2.0  # seconds
NAMED_HOST = re.compile(r": (\S+) has held")


class Guest:
    """One process with all of its disks."""

    def __init__(self, history, boot):
        self.history, self.boot, self.host, self.way = history, boot, boot.host, boot.target
        self.handles = [history.handles[handle] for handle in boot.result]
        self.resumes = self.handles[0].resumes
        requests = [entry for handle in self.handles for entry in handle.requests]
        self.requests = sorted(
            (entry for entry in requests if entry.kind in TRANSFERS and entry.start > boot.end),
            key=lambda entry: entry.start,
        )
        self.writes = [entry for entry in self.requests if entry.kind == "write" and entry.ok]
        self.failures = [
            entry
            for entry in self.requests
            if entry.error == "EIO"
            and not history.met_failing_commands(entry)
            and (self.way in HELD or not may_have_changed_the_size(history, entry))
        ]
        self.rivals = [
            entry
            for handle in self.handles
            for entry in history.by_file[handle.opened.file]
            if (entry.kind in CHANGES | {"lock"} or entry.kind == "share" and handle.taken)
            and entry.host != self.host
            and not history.took_no_lease(entry)
            and entry.end > handle.leased.start
        ]
        kinds = [entry.kind for entry in requests if entry.ok]
        self.is_locked = kinds.count("exclude") > kinds.count("admit")
        self.refusal = next(iter(self.answered(REFUSED)), None)

    def answered(self, *states):
        return [entry for entry in self.resumes if entry.result["state"] in states]

    def wrote_between(self, start, end):
        return any(start < write.start and write.end < end for write in self.writes)

    def had_let_go(self, rival):
        """A daemon that is stopped gives up its exports' leases, and then only a write counts."""
        return rival.kind in LOCKS and self.way in ON_A_SOCKET and any(
            fault.path == "restart"
            and self.boot.start < fault.end
            and fault.start < rival.end
            and not self.wrote_between(fault.end, rival.start)
            for fault in self.history.faults_of(self.host)
        )

    def may_have_lost_a_write(self, by):
        for handle in self.handles:
            changes = [entry for entry in handle.requests if entry.kind in CHANGES]
            for change in (entry for entry in changes if entry.ok):
                if handle.durable_at(change) < by:
                    continue
                if self.history.cache_losses.touching(change.start, by):
                    return True
                for fault in self.history.faults_of(self.host):
                    if change.start < fault.end and fault.start < by:
                        if self.history.may_fail_the_host(fault):
                            return True
                        if fault.path == "kill" and is_overwritten(change, changes, fault):
                            return True
        return False

    def may_have_lost_a_failed_write(self, refusal):
        """The daemon cannot tell which of its lost writes the guest was told of, unless the guest
        is exported and writes through. An earlier resume has settled those before it."""
        return any(
            change.kind in CHANGES
            and change.error == "EIO"
            and handle.resumed_before(refusal) < change.end
            and self.history.cache_losses.touching(change.start, min(change.end, refusal.end))
            for handle in self.handles
            if not handle.writes_through
            for change in handle.requests
            if change.start < refusal.end
        )

    def has_new_cause(self, resume, failure):
        """A kill is none by itself, where a guest outlives its daemon."""
        settings = self.history.settings
        faults = [f for f in self.history.faults_of(self.host) if f.path not in NO_SILENCE]
        silence = Spans([*((f.start, f.end) for f in faults), *self.history.overload(self.host)])
        is_harmless = (self.way in ON_A_SOCKET or settings.keepers) and (
            silence.amount_within(resume.start, failure.end) < settings.window - HEARTBEATS_TO_SPARE
        )
        return any(
            resume.start < event.end
            and event.start - AUDIT_LAG * (event.kind == "fence") < failure.end
            and not (event.path == "kill" and is_harmless)
            for event in setbacks(self.history, self.host)
        )


def is_overwritten(change, changes, kill):
    return any(
        other is not change
        and other.start < kill.end
        and (kill.start < other.end or not other.ok)
        and change.start < other.end
        and (other.kind == "truncate" or other.offset < change.limit and change.offset < other.limit)
        for other in changes
    )


def guests(history):
    return [Guest(history, boot) for boot in history.by_kind["boot"]]


def check_resumed(history):
    """Only if no other host has had a writer's lease on any disk, or a reader's on one that the guest
    writes, and no lock of its own ended."""
    for guest in guests(history):
        resumed = guest.answered(RESUMED)
        history.tally[f"guests resumed ({guest.way})"] += len(resumed)
        if resumed and guest.is_locked:
            yield Violation("resume", "a guest was resumed whose lock had ended", (resumed[0],))
        for rival in (each for each in guest.rivals if each.ok and not guest.had_let_go(each)):
            # The writes also show a resume that ran beside the rival, or whose answer was lost.
            if late := [entry for entry in resumed + guest.writes if entry.start > rival.end]:
                yield Violation("resume", "a guest went on behind another host", (rival, late[0]))
                break


def check_refused(history):
    """A refusal has one of the documented causes, and names a host that did take a disk."""
    for guest in (each for each in guests(history) if each.refusal):
        refusal, problem = guest.refusal, guest.refusal.result["problem"]
        rivals = {rival.host for rival in guest.rivals if rival.start < refusal.end}
        named = NAMED_HOST.search(problem)
        if named and named[1] not in rivals:
            yield Violation("resume", f"{named[1]} is blamed, and took nothing", (refusal, problem))
        elif named:
            history.tally["guests refused for a rival"] += 1
        elif guest.is_locked:
            history.tally["guests refused for a lock"] += 1
        elif guest.may_have_lost_a_write(refusal.end):
            history.tally["guests refused for a write that may be lost"] += 1
        elif guest.may_have_lost_a_failed_write(refusal):
            history.tally["guests refused for a write that was never answered"] += 1
        else:
            text = "a refusal does not name the rival" if rivals else "a refusal has no cause"
            yield Violation("resume", text, (guest.boot, refusal, problem))


def check_suspended(history):
    """From its first failure until it is resumed, nothing that a guest sends succeeds or lands.
    After a refusal that holds for good, and for all of its disks."""
    for guest in guests(history):
        wakers = guest.answered(RESUMED, UNANSWERED)
        seen = {
            content
            for handle in guest.handles
            for read in history.by_file[handle.opened.file]
            if read.kind == "read" and read.ok
            for _, content in read.result
        }
        for stop in guest.failures + guest.answered(SUSPENDED, REFUSED):
            until = min((entry.start for entry in wakers if entry.end > stop.start), default=NEVER)
            if stop is guest.refusal:
                until = NEVER
            sent = [each for each in guest.requests if stop.end < each.start and each.end < until]
            if wrong := [entry for entry in sent if entry.ok or entry.id in seen]:
                yield Violation("P3", "a guest was served without a resume", (stop, wrong[0]))
                break


def check_going_on(history):
    """After a resume, a failure needs a new cause."""
    for guest in guests(history):
        for resume in guest.answered(RESUMED):
            failure = next((entry for entry in guest.failures if entry.start > resume.end), None)
            if failure and not guest.has_new_cause(resume, failure):
                yield Violation("resume", "a guest failed after its resume", (resume, failure))


def check_held(history):
    """With `--hold` a request fails if the guest is refused or the daemon is stopped, and only then."""
    for guest in (each for each in guests(history) if each.way in HELD):
        refusal = guest.refusal
        for failure in guest.failures[:1]:
            asked = guest.answered(REFUSED, UNANSWERED) if refusal else []
            if not any(
                entry.start < failure.end and not guest.wrote_between(entry.end, failure.start)
                for entry in asked + [f for f in history.faults_of(guest.host) if f.path == "restart"]
            ):
                yield Violation("resume", "a request failed that was to be held", (failure,))
        for entry in guest.requests if refusal else ():
            since = max(entry.start, refusal.end)
            if since < entry.end and (
                history.untroubled_time(guest.host, since, entry.end) > history.settings.window
            ):
                yield Violation("resume", "a refused guest's request is held", (refusal, entry))


def check_decided(history):
    """A guest that cannot write is resumed or refused: within P5's time in any case, and within a
    grace when no host is in trouble."""
    settings = history.settings
    trouble = Spans(span for host in settings.names for span in history.trouble(host))
    for guest in guests(history):
        first = None
        for resume in guest.resumes:
            if resume.result["state"] == REFUSED:
                break
            if resume.result["state"] == RESUMED:
                first = None
            elif not first or guest.wrote_between(first.start, resume.start):
                first = resume
            elif (
                resume.end - first.start - trouble.amount_within(first.start, resume.end)
                > settings.window
                or history.untroubled_time(guest.host, first.start, resume.end)
                > settings.reclaim_deadline
            ):
                yield Violation("resume", "a guest is left waiting", (first, resume, resume.result))
                break


CHECKS = [check_resumed, check_refused, check_suspended, check_going_on, check_held, check_decided]
