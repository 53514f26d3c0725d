"""Who may write after a migration. The guests' reads and writes are judged like anyone's."""

from history.checks.history import Violation
from history.clients.export import SWITCHOVER


def check_stale_guests(history):
    """Once either side of a migration has written after it, the other is refused."""
    history.tally["guests migrated"] = sum(
        fsync.ok and fsync.target == SWITCHOVER for fsync in history.by_kind["fsync"]
    )
    for resume in history.by_kind["resume"]:
        history.tally["stale guests resumed"] += 1
        if resume.result == "written":
            yield Violation("P4", "a guest with old memory wrote", (resume,))


def first_refusal(requests):
    """Among those up to the first write or close."""
    for entry in requests:
        if entry.error == "EBUSY":
            return entry
        if entry.kind in ("write", "close"):
            break
    return None


def check_rightful_guests(history):
    """With locks and on sockets, a target with its source's ticket gets the image, and so does
    the source of a cancelled migration."""
    for right in history.by_kind["rightful"]:
        history.tally["rightful guests run"] += 1
        refusal = first_refusal(
            entry
            for entry in history.by_file[right.file]
            if entry.handle and entry.host == right.host and entry.start > right.start
        )
        if refusal and not any(
            history.trouble(host).touching(right.result, refusal.end)
            for host in (right.host, right.target)
        ):
            yield Violation("P4", "a guest with a good ticket was refused", (right, refusal))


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
        if after := first_refusal(entry for entry in source.requests if entry.start > cancel.end):
            if not history.trouble(cancel.host).touching(source.opened.start, after.end):
                yield Violation("P4", "a source let go after a cancellation", (cancel, after))
