"""A restart alone does not cost a guest its export: docs/guests.md lists what does."""

from history.checks.history import AUDIT_LAG, CHANGES, ENDS_THE_DAEMON, NO_SILENCE, Violation
from history.checks.spans import Spans
from history.clients.export import SWITCHOVER

HEARTBEAT = 1.0


def may_cost_the_export(history, handle, restarts, failure):
    """Only if a peer may have come first; a lost cache is no excuse. Only the restarts count that
    the guest has not been answered since."""
    answered = max(entry.start for entry in handle.requests if entry.ok and entry.kind != "close")
    fatal = [fault for fault in restarts if fault.end >= answered]
    if not fatal:
        return False
    host = handle.opened.host
    faults = [(f.start, f.end) for f in history.faults_of(host) if f.path not in NO_SILENCE]
    silence = Spans([*faults, *history.overload(host)])
    # Such a takeover may find no key to preempt, and so leave no fence on record.
    return silence.amount_within(fatal[0].start, failure.end) > history.settings.window - HEARTBEAT


def was_written_elsewhere(history, export, start, end):
    rivals = CHANGES | {"unlink", "lock"} | ({"share"} if history.handles[export.id].taken else set())
    return any(
        entry.host != export.host
        and entry.kind in rivals
        and not history.took_no_lease(entry)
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
        # Only then is a guest disconnected, and could switch over without its daemon.
        cuts = [f for f in restarts if not (history.settings.keepers and f.path == "kill")]
        if not failure:
            history.tally["restarts that a guest outlived"] += len(restarts)
        elif failure.target == SWITCHOVER and any(failure.start < f.end + window for f in cuts):
            history.tally["switchovers that met a restart"] += 1
        elif failure.error == "ENOTCONN" and not any(fault.path == "abandon" for fault in faults):
            yield Violation("restart", "a guest found no export to go back to", (failure, *faults))
        elif (
            any(fault.path in ("evict", "abandon") for fault in faults)
            or any(map(history.may_fail_the_host, faults))
            or any(f.target == host and start < f.end < end + AUDIT_LAG for f in history.fences)
            or was_written_elsewhere(history, export, start, end)
        ):
            history.tally["exports ended by a takeover"] += 1
        elif history.met_failing_commands(failure):
            history.tally["guests that the array gave an error"] += 1
        elif may_cost_the_export(history, handle, restarts, failure):
            history.tally["exports ended by a restart, for a listed reason"] += 1
        else:
            yield Violation("restart", "an export died for no listed reason", (failure, *faults))
