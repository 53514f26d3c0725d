"""What only the tours and the ordeals can show. Their reads and writes are judged like anyone's."""

from history.checks.history import AUDIT_LAG, Violation
from history.checks.leases import handles_of
from history.checks.progress import setbacks
from history.checks.spans import Spans
from history.export import SWITCHOVER
from history.schedule import EVERYONE

CAP_LAG, CAP_BURST = 2.5, 0.1  # seconds
CAP_RUN, CAP_AHEAD = 60, 3  # requests: how many are timed, and how many may be ahead of the cap
ALIVE_SECONDS = 2.0


def check_stale_guests(history):
    """Once either side of a migration has written after it, the other is refused."""
    history.tally["guests migrated"] = sum(
        fsync.ok and fsync.target == SWITCHOVER for fsync in history.by_kind["fsync"]
    )
    for resume in history.by_kind["resume"]:
        history.tally["stale guests resumed"] += 1
        if resume.result == "written":
            yield Violation("P4", "a guest with old memory wrote", (resume,))


def check_arrivals(history):
    """A guest with no locks gets the image that it was named for. After a cancellation, its
    source goes on."""
    for arrival in history.by_kind["arrive"]:
        history.tally["guests migrated without locks"] += arrival.ok
        handoff = max(
            (entry for entry in history.by_file[arrival.file]
             if entry.kind == "handoff" and entry.start < arrival.start),
            key=lambda entry: entry.start,
        )
        troubled = any(
            history.trouble(host).touching(handoff.start, arrival.end)
            for host in (arrival.host, arrival.target)
        )
        if arrival.error == "EBUSY" and not troubled:
            yield Violation("P4", "a named successor was refused", (handoff, arrival))
    for cancel in (entry for entry in history.by_kind["cancel_handoff"] if entry.ok):
        source = history.handles[cancel.handle]
        history.tally["migrations without locks cancelled"] += 1
        after = next((entry for entry in source.requests if entry.start > cancel.end), None)
        if after and after.error == "EBUSY":
            if not history.trouble(cancel.host).touching(source.opened.start, after.end):
                yield Violation("P4", "a source let go after a cancellation", (cancel, after))


def check_read_only_guests(history):
    for scribble in history.by_kind["scribble"]:
        history.tally["writes tried by a read-only guest"] += 1
        if scribble.result == "written":
            yield Violation("P4", "a read-only guest wrote", (scribble,))


def check_copies(history):
    """`atsfs cp` gives its copy a name only when it is whole, and has done so when it returns."""
    copies = {copy.path: copy for copy in history.by_kind["copy"]}
    for comparison in (entry for entry in history.by_kind["compare"] if entry.ok):
        copy = copies.get(comparison.path)
        history.tally["copies compared"] += comparison.result == "same"
        if comparison.result == "different" or (comparison.result == "missing" and copy and copy.ok):
            yield Violation("P1", f"a copy is {comparison.result}", (copy, comparison))


def check_takeovers(history):
    """A host that was working and then stopped is fenced within the stale window and a minute."""
    deadline = history.settings.last_deadline + 60
    for fault in history.faults:
        if fault.path not in ("kill", "pause") or fault.end - fault.start < deadline:
            continue
        limit = fault.start + deadline
        for outage in history.faults_of(EVERYONE):  # the time runs from the end of the last
            if outage.start < limit:
                limit = max(limit, outage.end + deadline)
        was_working = any(
            fsync.ok and fsync.host == fault.target and 0 < fault.start - fsync.end < ALIVE_SECONDS
            for fsync in history.by_kind["fsync"]
        )
        fenced = any(
            fence.target == fault.target and fault.start - AUDIT_LAG < fence.end < limit
            for fence in history.fences
        )
        history.tally["long silences ended by a takeover"] += fenced
        if was_working and limit < fault.end and not fenced:
            yield Violation("P5", "a silent host was not taken over in time", (fault,))


def check_caps(history):
    """Reads on the mount are left out, since the kernel may answer them."""
    for cap in (entry for entry in history.by_kind["cap"] if entry.ok):
        least = (CAP_RUN - CAP_AHEAD) / history.settings.cap - CAP_BURST
        for handle in handles_of(history, history.by_file[cap.file]):
            kinds = ("write", "read") if handle.opened.kind == "export" else ("write",)
            counted = [
                entry
                for entry in handle.requests
                if entry.kind in kinds and entry.ok and entry.start > cap.end + CAP_LAG
            ]
            events = setbacks(history, handle.opened.host)
            failed = Spans((each.start - AUDIT_LAG, each.end) for each in events)
            for index in range(len(counted) - CAP_RUN + 1):
                run = counted[index : index + CAP_RUN]
                start, end = run[0].start, max(entry.end for entry in run)
                if failed.touching(start - CAP_LAG, end):
                    continue
                history.tally["runs of requests at their cap"] += end - start < 1.5 * least
                if end - start < least:
                    text = f"{CAP_RUN} requests passed in {end - start:.3f} s"
                    yield Violation("limit", text, (cap, run[0], run[-1]))
                    break
