"""Between the grace and the stale window, a silent host is taken over exactly if it is needed.
After the window it is taken over in any case."""

import itertools

from history.checks.history import AUDIT_LAG, ENDS_THE_DAEMON, Violation
from history.clients.small_files import TOP
from history.faults.schedule import EVERYONE

NO_NEED = {"read", "fsync", "close", "open", "size", "list", "fetch", "attach"}
NAMING = {"create", "rename", "unlink", "publish", "copy"}
NAMING_CALLS = {"race", "unlink_draft", "mkdir", "create_inside", "rmdir", "move", "hold"}
CLAIMING_CALLS = {"append", "wait_for_lock", "set"}
HEARTBEATS_TO_SPARE = 3.0  # seconds
ALIVE_SECONDS = 2.0
LAST_HEARTBEAT = 1.5  # a silence may begin this long before its fault


def changes_a_name(entry):
    is_draft = entry.kind == "open_path" and entry.path.startswith(f"{TOP}/own/")
    return entry.kind in NAMING | NAMING_CALLS or is_draft


def only_looks(call):
    if call.kind == "use_open_file":
        return call.target in NO_NEED
    return call.kind in ("get", "walk", "section", "open_path") and not changes_a_name(call)


def claim_of(call):
    """What of a file it keeps from other hosts. An attribute is apart from the lease and the locks."""
    if call.kind in CLAIMING_CALLS:
        return call.path, call.kind == "set" and call.target != "data"
    return None


def files_of(history, request):
    if request.kind == "resume_guest":
        return [history.handles[handle].opened.file for handle in history.disks[request.target]]
    return [request.file]


def may_need(history, request, victim, silent_since):
    """For space, for a file that the victim has had to do with, or for a name it may have locked."""
    if request.kind in NO_NEED or only_looks(request):
        return False
    if history.settings.fill or any(
        victim in (entry.host, entry.target) and entry.start < request.end
        for file in files_of(history, request)
        for entry in history.by_file.get(file, ())
    ):
        return True
    unfinished = (
        entry
        for entry in itertools.chain(
            history.small_file_calls, *(history.by_kind[kind] for kind in NAMING)
        )
        if entry.host == victim and entry.start < request.end and silent_since < entry.end
    )
    if changes_a_name(request):
        return any(map(changes_a_name, unfinished))
    return claim_of(request) is not None and claim_of(request) in map(claim_of, unfinished)


def check_early_takeovers(history):
    grace, window = history.settings.window, history.settings.last_deadline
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
        first = min([began, *(fault.start for fault in recent(EVERYONE))])
        if fence.end - first < grace - LAST_HEARTBEAT:
            yield Violation("P8", f"{recoverer} took {victim} over before the grace", (fence,))
        elif not any(
            entry.host == recoverer
            and entry.start < fence.end
            and max(began + grace / 2, fence.end - 2 * AUDIT_LAG) < entry.end
            and may_need(history, entry, victim, began - AUDIT_LAG)
            for entry in itertools.chain(history.entries, history.small_file_calls)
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
