"""A restart alone does not cost a guest its export: docs/guests.md lists what does."""

from history.checks.history import AUDIT_LAG, CHANGES, ENDS_THE_DAEMON, FAILS_COMMANDS, Violation
from history.checks.spans import Spans
from history.export import SWITCHOVER
from history.schedule import EVERYONE

HEARTBEAT = 1.0
NOTED_WITHIN = 0.2  # the audit log's usual lag
NO_STALL = ENDS_THE_DAEMON | {"stall_writes"}  # to the queries that a session begins with
GREETING = 0.25  # of working I/O, for a new session's first commands on a loaded machine


def sessions(history, kind, host, start, end):
    return [each for each in history.by_kind[kind] if each.target == host and start < each.end < end]


def doubts(history, host, start, end):
    """When the array lost its cache, when it told a new session so, and when a session ended before
    it could have been told."""
    window, faults = history.settings.window, history.faults_of(host, EVERYONE)
    stalls = [(fault.start, fault.end) for fault in faults if fault.path not in NO_STALL]
    held_up = Spans([*stalls, *history.overload(host)])
    yield from (until for _, until in history.cache_losses.touching(start, end))
    for login in sessions(history, "login", host, start - window, end):
        if history.cache_losses.touching(login.end - window, login.end):
            yield login.end
        ends = sessions(history, "disconnect", host, login.start, end + NOTED_WITHIN)
        ended = next((each.end for each in ends if each.result == login.result), None)
        if ended and ended - login.end - held_up.amount_within(login.end, ended) < GREETING:
            yield ended


def cache_was_in_doubt(history, handle, failure):
    """A flush that began after a doubt, and succeeded, shows that the resending was over."""
    flushes = (entry.start for entry in handle.requests if entry.kind == "fsync" and entry.ok)
    settled = max(flushes, default=handle.leased.start)
    return any(time > settled for time in doubts(history, handle.opened.host, settled, failure.end))


def had_unflushed_writes(history, handle, since, restart):
    return history.settings.cache == "volatile" and any(
        entry.kind in CHANGES
        and since < entry.end
        and entry.start < restart.end
        and handle.durable_at(entry) > restart.start
        for entry in handle.requests
    )


def may_cost_the_export(history, handle, restarts, failure):
    """Only the restarts count that the guest has not been answered since."""
    answered = max(entry.start for entry in handle.requests if entry.ok and entry.kind != "close")
    since = max((fault.start for fault in restarts if fault.end < answered), default=0)
    fatal = [fault for fault in restarts if fault.end >= answered]
    if not fatal:
        return False
    host = handle.opened.host
    silence = Spans([*((f.start, f.end) for f in history.faults_of(host)), *history.overload(host)])
    if silence.amount_within(fatal[0].start, failure.end) > history.settings.window - HEARTBEAT:
        return True  # a takeover may find no key to preempt
    return had_unflushed_writes(history, handle, since, fatal[0]) and cache_was_in_doubt(
        history, handle, failure
    )


def was_written_elsewhere(history, export, start, end):
    rivals = CHANGES | {"unlink", "lock"} | ({"share"} if history.handles[export.id].taken else set())
    return any(
        entry.host != export.host
        and entry.kind in rivals
        and entry.error != "EBUSY"
        and entry.start < end
        and start < entry.end
        for entry in history.by_file[export.file]
    )


def check_exports(history, _):
    window = history.settings.window
    for export in (entry for entry in history.by_kind["export"] if entry.ok):
        handle, host = history.handles[export.id], export.host
        requests = [entry for entry in handle.requests if entry.kind != "close"]
        if not handle.leased:
            continue
        failure = next((entry for entry in requests if entry.error), None)
        start, end = handle.leased.end, (failure or requests[-1]).end
        faults = [f for f in history.faults_of(host) if f.start < end and start < f.end]
        restarts = [fault for fault in faults if fault.path in ENDS_THE_DAEMON]
        if not failure:
            history.tally["restarts that a guest outlived"] += len(restarts)
        elif failure.target == SWITCHOVER and any(failure.start < f.end + window for f in restarts):
            history.tally["switchovers that met a restart"] += 1
        elif failure.error == "ENOTCONN" and not any(fault.path == "abandon" for fault in faults):
            yield Violation("restart", "a guest found no export to go back to", (failure, *faults))
        elif (
            any(fault.path in {"evict", "abandon"} | FAILS_COMMANDS for fault in faults)
            or any(f.target == host and start < f.end < end + AUDIT_LAG for f in history.fences)
            or was_written_elsewhere(history, export, start, end)
        ):
            history.tally["exports ended by a takeover"] += 1
        elif may_cost_the_export(history, handle, restarts, failure):
            history.tally["exports ended by a restart, for a listed reason"] += 1
        else:
            yield Violation("restart", "an export died for no listed reason", (failure, *faults))
