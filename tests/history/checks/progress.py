"""P8, P9 and progress: errors, evictions and delays all need a cause. Without these checks a
system that refused everything would pass."""

import collections
import itertools

from history.checks.history import AUDIT_LAG, CHANGES, ENDS_THE_DAEMON, NO_SILENCE, Violation, met_a_full_array
from history.checks.spans import Spans
from history.faults.schedule import EVERYONE
from history.record import NEVER, NO_ANSWER

# Answers that other checks judge.
ORDINARY = {"", "EBUSY", "ENOSPC", "ENOENT"}
NEIGHBOUR_DELAY = 0.6  # of the stale window; waiting for a failed host would take about all of it


def saves(history):
    """By host: (opened, saved) for each fsync that confirmed a write."""
    found = collections.defaultdict(list)
    for fsync in history.by_kind["fsync"]:
        handle = history.handles[fsync.handle]
        if fsync.ok and handle.taken and handle.taken.end < fsync.start:
            found[fsync.host].append((handle.opened.start, fsync.end))
    return found


def setbacks(history, host):
    """The faults and fences that may cost a host its leases."""
    return [
        fault
        for fault in history.faults_of(host, EVERYONE)
        if fault.path in ENDS_THE_DAEMON | {"evict"} or history.may_fail_the_host(fault)
    ] + [fence for fence in history.fences if fence.target == host]


def outages(history, host, its_saves):
    """From each setback of a host until it has opened and saved an image again."""
    events = [
        (event.start - AUDIT_LAG * (event.kind == "fence"), event.end)
        for event in setbacks(history, host)
    ]
    return Spans(
        (start, next((saved for opened, saved in its_saves if opened > end), NEVER))
        for start, end in events
    )


def was_removed(history, entry):
    """A file that is deleted or replaced under a handle without a lease turns stale."""
    if entry.kind == "fetch":
        return any(
            other.target == entry.path and other.start < entry.end and entry.start < other.end
            for other in history.by_kind["publish"]
        )
    return any(
        other.kind in ("unlink", "rename")
        and other.start < entry.end
        and other.error != "EBUSY"
        and (other.kind == "unlink" or entry.start < other.end)
        for other in history.by_file.get(entry.file, ())
    )


def is_expected(history, entry):
    handle = history.handles.get(entry.handle)
    if handle and handle.handoff and handle.handoff.start < entry.start:
        return True
    if entry.kind == "vouch":  # the source may be silent, or have lost the image
        source = history.handles[entry.result].opened
        return bool(history.trouble(source.host).touching(source.start, entry.end))
    if entry.kind == "handoff":  # the successor may be down
        return bool(
            history.trouble(entry.target).touching(
                entry.start - history.settings.reclaim_deadline, entry.end
            )
        )
    if entry.error == "EAGAIN":
        since = entry.start - history.settings.reclaim_deadline
        return (
            history.settings.fill > 0
            or entry.host == "inspector"
            or any(fault.start < entry.end and since < fault.end for fault in history.faults)
        )
    holds = handle and handle.taken and handle.taken.end < entry.start
    return entry.error == "ESTALE" and not holds and was_removed(history, entry)


def is_a_guests(handle, entry):
    """The daemon forgets a guest whose process has ended, unless its lock on byte 101 stays."""
    earlier = {other.kind for other in handle.requests
               if other.ok and other.end <= entry.start and other.target != "ends_at_once"}
    return "start_qemu" in earlier or ("lock" in earlier and "close" not in earlier)


def was_synced(history, change, time):
    return change.kind in ("write", "truncate") and any(
        other.kind == "fsync" and other.ok and change.end <= other.start and other.end <= time
        for other in history.handles[change.handle].requests)


def may_have_changed_the_size(history, entry):
    """A full array may have taken a new size that it refused. The mount then says EIO, and not ENOSPC."""
    handle = history.handles.get(entry.handle)
    if entry.error != "EIO" or not met_a_full_array(history, entry) or (handle and handle.opened.kind == "export"):
        return False
    if entry.kind != "write":
        return entry.kind == "truncate"
    if handle and is_a_guests(handle, entry):  # it must get ENOSPC even then, so that it pauses
        return False
    size = 0  # the least that the file is sure to have
    for other in sorted(history.by_file[entry.file], key=lambda other: other.start):
        is_done = other.ok and other.end <= entry.start and (
            other.handle == entry.handle or was_synced(history, other, entry.start))
        if other.kind == "truncate" and other.start <= entry.end:
            size = other.offset if is_done else min(size, other.offset)
        elif other.kind == "write" and is_done:
            size = max(size, other.offset + other.length)
    return entry.offset + entry.length > size


def check_errors(history):
    saved = saves(history)
    known = {}
    for entry in history.entries:
        unexplained_absence = entry.error == "ENOENT" and entry.kind in CHANGES | {
            "read",
            "fsync",
            "create",
            "list",
        }
        if entry.kind == "fault" or (entry.error in ORDINARY and not unexplained_absence):
            continue
        if entry.host not in known:
            known[entry.host] = outages(history, entry.host, saved[entry.host])
        since = history.handles[entry.handle].opened.start if entry.handle else entry.start
        if entry.kind == "ticket":  # it asks about a descriptor, which a failure since its opening has ended
            since = history.handles[entry.result].opened.start
        if entry.error == NO_ANSWER:
            if not any(
                fault.path == "machine_down" and fault.end > entry.start
                for fault in history.faults_of(entry.host)
            ):
                yield Violation("progress", "a request was never answered", (entry,))
        elif is_expected(history, entry):
            continue
        elif known[entry.host].touching(since, entry.end):
            history.tally["errors on a failed host"] += 1
        elif history.met_failing_commands(entry):
            history.tally["errors from the array"] += 1
        elif may_have_changed_the_size(history, entry):
            history.tally["sizes in doubt"] += 1
        else:
            yield Violation(
                "P8", "an error on a host that was neither killed nor taken over", (entry,)
            )


def check_exits(history):
    """A daemon may fail to start while it cannot reach the array. Otherwise it must not end."""
    for entry in history.by_kind["exit"]:
        if entry.result["code"] < 0 or not history.trouble(entry.target).touching(
            entry.start, entry.end
        ):
            yield Violation("progress", "a daemon ended by itself", (entry, entry.result))


def check_evictions(history):
    """A host is fenced only if it died, was evicted, or was silent when others were not."""
    window = history.settings.window
    for fence in history.fences:
        history.tally["fences"] += 1
        since = fence.start - history.settings.last_deadline - 60
        recent = [
            fault
            for fault in history.faults_of(fence.target)
            if fault.start < fence.end and since < fault.end and fault.path not in NO_SILENCE
        ]
        if any(fault.path in ENDS_THE_DAEMON | {"evict"} for fault in recent):
            continue
        silence = Spans(
            [*((fault.start, fault.end) for fault in recent), *history.overload(fence.target)]
        )
        if silence.amount_within(since, fence.end) < window / 2:
            yield Violation(
                "P8", f"{fence.target} was fenced by {fence.result} without cause", (fence, *recent)
            )


def may_wait_for_space(entry, handle):
    """A write may, and on the mount so may what needs the inode lock that the kernel holds for it."""
    if entry.kind == "read":
        return entry.target == "seek"
    return entry.kind != "fsync" and (entry.kind, handle.opened.kind) != ("discard", "export")


def check_isolation(history):
    """A healthy host's I/O to an image that it holds never waits for a failed one."""
    limit = NEIGHBOUR_DELAY * history.settings.window
    for kind in {"read", "fsync"} | CHANGES - {"reserve"}:
        for entry in history.by_kind[kind]:
            handle = history.handles[entry.handle]
            if not entry.ok or entry.end - entry.start < limit or entry.host == "inspector":
                continue
            if history.settings.fill and may_wait_for_space(entry, handle):
                continue
            if handle.taken and handle.taken.end < entry.start and not handle.handoff:
                if history.untroubled_time(entry.host, entry.start, entry.end) > limit:
                    yield Violation(
                        "P9", f"a healthy host waited {entry.end - entry.start:.1f} s", (entry,)
                    )


def check_progress(history):
    """Each host saves data whenever it is left alone, and again after its last fault."""
    settings, saved = history.settings, saves(history)
    has_sockets = settings.exports or settings.migrating_guests
    for host in settings.names:
        times = sorted(time for _, time in saved[host])
        history.tally["fsyncs"] += len(times)
        for start, end in itertools.pairwise([settings.begin, *times, settings.end]):
            if settings.fill and has_sockets:  # their writes wait until the inspector makes room
                end = min(end, max(start, settings.end))
            if history.untroubled_time(host, start, end) > settings.reclaim_deadline:
                yield Violation("progress", f"{host} saved nothing from {start:.1f} to {end:.1f}")
        last_fault = max(
            (fault.start for fault in history.faults_of(host, EVERYONE) if fault.path != "abandon"),
            default=settings.begin,
        )
        if not times or times[-1] < last_fault:
            yield Violation(
                "progress", f"{host} saved nothing after its last fault, at {last_fault:.1f}"
            )
