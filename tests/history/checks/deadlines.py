"""Between the grace and the stale window, a silent host is taken over exactly if it is needed."""

from history.checks.history import AUDIT_LAG, ENDS_THE_DAEMON, Violation

NO_NEED = {"read", "fsync", "close", "open", "size", "list", "fetch", "attach"}
NAMING = {"create", "rename", "unlink", "publish", "copy"}
HEARTBEATS_TO_SPARE = 3.0  # seconds


def may_need(history, request, victim, silent_since):
    """For space, for a file that the victim has had to do with, or for a name it may have locked."""
    if request.kind in NO_NEED:
        return False
    if history.settings.fill or any(
        victim in (entry.host, entry.target) and entry.start < request.end
        for entry in history.by_file.get(request.file, ())
    ):
        return True
    return request.kind in NAMING and any(
        entry.host == victim and entry.start < request.end and silent_since < entry.end
        for kind in NAMING
        for entry in history.by_kind[kind]
    )


def check_early_takeovers(history):
    grace, window = history.settings.window, history.settings.last_deadline
    if history.by_kind["errands"]:
        return  # their needs are in another record
    for fence in history.fences if grace < window else ():
        victim, recoverer, since = fence.target, fence.result, fence.start - window - AUDIT_LAG

        def recent(host):
            return [f for f in history.faults_of(host) if f.start < fence.end and since < f.end]

        # A key that was left behind is swept in the same way. A joiner needs a slot and a name,
        # and another takeover its recoverer.
        if (
            any(f.path in ENDS_THE_DAEMON | {"evict"} for f in recent(victim) + recent(recoverer))
            or any(
                since < other.end < fence.end and victim in (other.target, other.result)
                for other in history.fences
            )
            or history.overload(victim).touching(since, fence.end)
        ):
            continue
        began = min((fault.start for fault in recent(victim)), default=fence.end)
        if fence.end - began > window - HEARTBEATS_TO_SPARE:
            continue
        history.tally["takeovers before the window"] += 1
        if not any(
            entry.host == recoverer
            and entry.start < fence.end
            and max(began + grace / 2, fence.end - 2 * AUDIT_LAG) < entry.end
            and may_need(history, entry, victim, began - AUDIT_LAG)
            for entry in history.entries
        ):
            yield Violation("P8", f"{recoverer} took {victim} over, and needed nothing", (fence,))


def check_needs(history):
    """A host that has watched the holder's silence for the grace is not refused in its favour."""
    limit = history.settings.window + HEARTBEATS_TO_SPARE
    for handle in history.handles.values():
        holder = handle.opened.host
        for fault in history.faults_of(holder) if handle.taken and not handle.handoff else ():
            has_let_go = any(
                entry.start < fault.start and (entry.error or entry.kind not in ("read", "write", "fsync"))
                for entry in handle.requests
                if entry.start > handle.taken.end
            )
            if fault.path not in ("kill", "pause") or fault.start < handle.taken.end or has_let_go:
                continue
            for entry in history.by_file[handle.opened.file]:
                if entry.error != "EBUSY" or not fault.start < entry.start < entry.end < fault.end:
                    continue
                is_due = entry.start - fault.start > limit and not history.trouble(
                    entry.host
                ).touching(entry.start - limit, entry.end)
                has_ended = any(
                    other.target == holder and handle.opened.start < other.end < entry.end + AUDIT_LAG
                    for other in history.fences
                ) or any(
                    other.path in ENDS_THE_DAEMON and handle.opened.start < other.start < fault.start
                    for other in history.faults_of(holder)
                )
                if is_due and not has_ended:
                    yield Violation("P5", "a need after the grace was refused", (fault, entry))
