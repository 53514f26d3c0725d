"""A restart alone does not cost a guest its export: docs/guests.md lists what does."""

from history.checks.history import AUDIT_LAG, CHANGES, ENDS_THE_DAEMON, Violation
from history.checks.spans import Spans
from history.export import SWITCHOVER
from history.schedule import EVERYONE

HEARTBEAT = 1.0
RESENDING = 1.0  # of working I/O, for a daemon to send its unflushed writes again
NOTED_WITHIN = 0.2  # the audit log's usual lag
SHORTEST_TIMEOUT = 2.0


def sessions(history, kind, host, start, end):
    return [each for each in history.by_kind[kind] if each.target == host and start < each.end < end]


def died_while_resending(history, host, since, restart):
    """It had just lost a connection or seen a reset. A paused array logs neither in time."""
    faults = history.faults_of(host, EVERYONE)
    held_up = Spans([*((fault.start, fault.end) for fault in faults), *history.overload(host)])
    signs = [each.end for each in sessions(history, "disconnect", host, since, restart.start)]
    signs += [
        reset.end
        for reset in history.by_kind["reset"]
        if since < reset.end < restart.start + NOTED_WITHIN
    ]
    signs += [
        fault.start
        for fault in faults
        if fault.path == "pause_array" and since < fault.end
        if fault.start + SHORTEST_TIMEOUT < min(fault.end, restart.start)
    ]
    return any(
        restart.start - sign - held_up.amount_within(sign, restart.start) < RESENDING
        for sign in signs
    )


def successor_lost_a_session(history, host, restart, end):
    """A later daemon logged in, and died or lost its connection before the guest was answered."""
    begun = {login.result for login in sessions(history, "login", host, restart.start, end)}
    ended = sessions(history, "disconnect", host, restart.start, end + NOTED_WITHIN)
    return any(disconnect.result in begun for disconnect in ended)


def had_unflushed_writes(history, handle, restart):
    return history.settings.cache == "volatile" and any(
        entry.kind in CHANGES
        and entry.start < restart.end
        and handle.durable_at(entry) > restart.start
        for entry in handle.requests
    )


def may_cost_the_export(history, handle, restart, failure):
    window, host = history.settings.window, handle.opened.host
    cache_in_doubt = history.cache_losses.touching(
        restart.start - window, failure.end
    ) or died_while_resending(history, host, handle.taken.end, restart)
    return (
        restart.end - restart.start > window - HEARTBEAT  # a takeover may find no key to preempt
        or (cache_in_doubt and had_unflushed_writes(history, handle, restart))
        or successor_lost_a_session(history, host, restart, failure.end)
    )


def was_written_elsewhere(history, export, start, end):
    return any(
        entry.host != export.host
        and entry.kind in CHANGES | {"unlink", "lock", "share"}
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
        if not handle.taken:
            continue
        failure = next((entry for entry in requests if entry.error), None)
        start, end = handle.taken.end, (failure or requests[-1]).end
        faults = [f for f in history.faults_of(host) if f.start < end and start < f.end]
        restarts = [fault for fault in faults if fault.path in ENDS_THE_DAEMON]
        if not failure:
            history.tally["restarts that a guest outlived"] += len(restarts)
        elif failure.target == SWITCHOVER and any(failure.start < f.end + window for f in restarts):
            history.tally["switchovers that met a restart"] += 1
        elif failure.error == "ENOTCONN" and not any(fault.path == "abandon" for fault in faults):
            yield Violation("restart", "a guest found no export to go back to", (failure, *faults))
        elif (
            any(fault.path in ("evict", "abandon") for fault in faults)
            or any(f.target == host and start < f.end < end + AUDIT_LAG for f in history.fences)
            or was_written_elsewhere(history, export, start, end)
        ):
            history.tally["exports ended by a takeover"] += 1
        elif any(may_cost_the_export(history, handle, f, failure) for f in restarts):
            history.tally["exports ended by a restart, for a listed reason"] += 1
        else:
            yield Violation("restart", "an export died for no listed reason", (failure, *faults))
