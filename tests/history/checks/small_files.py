"""Each check takes the guests' History and the small files' calls by kind, and yields Violations."""

import bisect
import collections
import itertools
import os

from history.checks import space
from history.checks.exports import check_exports
from history.checks.history import CHANGES, ENDS_THE_DAEMON, NO_SILENCE, Violation
from history.checks.leases import handles_of
from history.checks.spans import Spans
from history.clients.mount import file_id
from history.clients.resumed_guests import RESUMED, UNANSWERED
from history.clients.small_files import LOGS, MOVABLE
from history.record import NEVER, NO_ANSWER

DEAD = {"EIO", "ENOTCONN", "ECONNABORTED"}  # the last is for a call in flight as the daemon ends
PATH_FAILOVER = 5.0
HEARTBEAT = 1.0
RECEIPTS = 7  # so many other hosts can change a file, and its author still learns the outcome
NAMING = ("race", "mkdir", "create_inside", "rmdir", "move")
ORDINARY = {
    "append": {"EBUSY"},
    "use_open_file": {"EBUSY"},
    "race": {"EEXIST"},
    "mkdir": {"EEXIST"},
    "unlink_draft": {"ENOENT"},
    "create_inside": {"ENOENT"},
    "rmdir": {"ENOENT", "ENOTEMPTY"},
    "walk": {"ENOENT"},
    "move": {"ENOENT", "EINVAL"},
}


def grouped(entries, key):
    groups = collections.defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def check_logs(history, calls):
    """Each synced line is there once, in its turn. A refused line is not."""
    appends = grouped(calls["append"], lambda entry: entry.path)
    for log in (entry for entry in calls["read_log"] if entry.ok):
        counts = collections.Counter(log.result)
        known = {entry.id: entry for entry in appends[log.path]}
        for entry in known.values():
            history.tally["synced appends"] += entry.ok
            if not entry.ok <= counts[entry.id] <= (entry.error != "EBUSY"):
                yield Violation("P1", f"an append is there {counts[entry.id]} times", (entry,))
        if counts.keys() - known.keys():
            yield Violation("P6", "a log holds another's lines", (log,))
        for first, second in itertools.pairwise(filter(None, map(known.get, log.result))):
            if second.ok and second.end < first.start:
                yield Violation("P4", "appends are out of order", (first, second))


def check_attributes(history, calls):
    """An attribute is a register. A change that failed may take effect at any later time."""
    changes = grouped(calls["set"], lambda entry: (entry.path, entry.target))
    for key, gets in grouped(calls["get"], lambda entry: (entry.path, entry.target)).items():
        by_value = grouped(changes[key], lambda entry: entry.result)  # only modes repeat
        done = sorted((entry for entry in changes[key] if entry.ok), key=lambda entry: entry.end)
        newest = [None, *itertools.accumulate(done, lambda a, b: a if a.start > b.start else b)]
        for get in (entry for entry in gets if entry.ok):
            history.tally["attributes read"] += 1
            bound = newest[bisect.bisect_left(done, get.start, key=lambda entry: entry.end)]
            sources = [entry for entry in by_value[get.result] if entry.start <= get.end]
            source = max(sources, key=lambda entry: entry.end if entry.ok else NEVER, default=None)
            if get.result and not source:
                yield Violation("P1", "an attribute has a value that nobody gave it", (get,))
            elif bound and (not source or (source.ok and source.end < bound.start)):
                yield Violation("P1", "an attribute is out of date", (get, source, bound))


def check_races(history, calls):
    """A name has one winner and stays. EEXIST means that the name does exist."""
    for final in calls["final_names"]:
        names = set(final.result["races"])
        for path, attempts in grouped(calls["race"], lambda entry: entry.path).items():
            history.tally["contested names"] += len(attempts) > 1
            winners = tuple(entry for entry in attempts if entry.ok)
            if len(winners) > 1:
                yield Violation("P10", "a name was given twice", winners)
            if path not in names and any(entry.error in ("", "EEXIST") for entry in attempts):
                yield Violation("P1", "a name that was taken is missing", tuple(attempts))


def check_removed_directories(history, calls):
    """A directory is removed only while it is empty, so every name made in one is still there."""
    history.tally["directories removed in a race"] = sum(entry.ok for entry in calls["rmdir"])
    for final in calls["final_names"]:
        children = set(final.result["children"])
        for entry in calls["create_inside"]:
            history.tally["names made in such a race"] += entry.ok
            if entry.ok and entry.path not in children:
                yield Violation("P10", "a name went with its directory", (entry,))
            elif entry.error == "ENOENT" and entry.path in children:
                yield Violation("P10", "a name that was refused exists", (entry,))


def check_moved_directories(history, calls):
    history.tally["directories moved"] = sum(entry.ok for entry in calls["move"])
    for final in calls["final_names"]:
        if sorted(map(os.path.basename, final.result["movable"])) != MOVABLE:
            yield Violation("P10", "a directory was lost or doubled", (final.result["movable"],))


def check_sections(history, calls):
    """A section runs from the grant of a lock to the start of a write under it that succeeded."""
    for sections in grouped(calls["section"], lambda entry: entry.path).values():
        history.tally["sections under a lock"] += len(sections)
        for first, second in itertools.pairwise(sections):
            if second.start < first.end:
                yield Violation("lock", "two hosts held one lock", (first, second))


def ends_the_mount(history, fault):
    return fault.path in ENDS_THE_DAEMON and not (history.settings.keepers and fault.path == "kill")


def is_still_starting(history, host, time):
    """Its daemon was ended, has not been mounted since, and has had no moment without a fault."""
    return any(
        ends_the_mount(history, fault)
        and fault.end < time
        and not history.mounted(host).touching(fault.end, time)
        and history.trouble(host).covers(fault.end, time)
        for fault in history.faults_of(host)
    )


def has_cause(history, host, start, end):
    """Whether the host was ended, evicted, or silent for nearly a window around that time. A fault
    of one path counts only for as long as a failover takes."""
    window = history.settings.window
    since, silence = start - 2 * window, list(history.overload(host))
    if is_still_starting(history, host, start):
        return True
    for fault in history.faults_of(host):
        if fault.start < end and since < fault.end and fault.path not in NO_SILENCE:
            if ends_the_mount(history, fault) or fault.path == "evict":
                return True
            if history.may_fail_the_host(fault):
                return True
            one_path = any(
                note.target == host and fault.start <= note.start <= fault.end
                for note in history.by_kind["one_path"]
            )
            limit = fault.start + PATH_FAILOVER if one_path else NEVER
            silence.append((fault.start, min(fault.end, limit)))
    return Spans(silence).amount_within(since, end) > window - 2 * HEARTBEAT


def check_failed_handles(history, calls):
    """A handle that has failed has failed for good."""
    for uses in grouped(calls["use_open_file"], lambda entry: entry.handle).values():
        errors = (entry for entry in uses if entry.error in DEAD)
        failure = next(itertools.filterfalse(history.met_failing_commands, errors), None)
        for entry in uses[uses.index(failure) + 1 :] if failure else ():
            history.tally["calls on a failed handle"] += 1
            if entry.error not in DEAD:
                yield Violation("P3", "a failed handle came back to life", (failure, entry))
                break


def met_a_rename(entry, renames):
    """Another host's move of a directory, or any rename on the same host."""
    return entry.kind in ("walk", "move") and any(
        rename.start < entry.end
        and entry.start < rename.end
        and rename is not entry
        and (rename.host == entry.host or rename.kind == "move")
        for rename in renames
    )


def is_in_doubt(history, entry, calls):
    """Its daemon died during the change, and so many other hosts changed that very file during the
    pause that its receipts ran out. No call meets the other causes in docs/filesystem.md: a host
    makes one change to such a file at a time."""
    for fault in history.faults_of(entry.host) if entry.kind in NAMING else ():
        if fault.path == "kill" and entry.start < fault.end and fault.start < entry.end:
            changers = {
                other.host
                for kind in NAMING
                for other in calls[kind]
                if other.ok
                and os.path.basename(other.path) == os.path.basename(entry.path)
                and other.start < entry.end
                and entry.start < other.end
            }
            if len(changers - {entry.host}) > RECEIPTS:
                return True
    return False


def resizes_or_unlocks(entry, calls):
    """An open file's write always ends at one place, and its truncate always gives one size, which is greater."""
    if entry.kind != "use_open_file":
        return entry.kind == "append" or (entry.kind, entry.target) == ("set", "data")
    done = {other.target for other in calls["use_open_file"]
            if other.handle == entry.handle and other.ok and other.end <= entry.start}
    return entry.target in ("write", "truncate") and not done & {entry.target, "truncate"}


def check_errors(history, calls):
    """Only the documented errors, and only on a host that had a reason to fail just then."""
    failed, last_worked = set(), {}
    renames = [*calls["move"], *history.by_kind["rename"], *history.by_kind["publish"]]
    renames += [entry for entry in calls["race"] if entry.target == "rename"]
    for entry in sorted(itertools.chain(*calls.values()), key=lambda entry: entry.start):
        if entry.ok and entry.handle:
            last_worked[entry.handle] = entry.start
        if entry.ok or entry.error in ORDINARY.get(entry.kind, ()) or entry.handle in failed:
            continue
        if entry.error == "ENOSPC":  # check_space judges it
            continue
        if entry.error == "ESTALE" and met_a_rename(entry, renames):
            history.tally["ESTALE beside a rename"] += 1
            continue
        if entry.error == "EIO" and (
            history.met_failing_commands(entry) or is_in_doubt(history, entry, calls)
        ):
            continue
        # A full array leaves a new size in doubt, and refuses the unlock that ends a turn.
        if entry.error == "EIO" and resizes_or_unlocks(entry, calls) and space.met_a_full_array(history, entry):
            continue
        if entry.handle:
            failed.add(entry.handle)
        if entry.error == NO_ANSWER:
            yield Violation("progress", "a call was never answered", (entry,))
        elif entry.error not in DEAD:
            yield Violation("P8", f"{entry.error} is not an answer to {entry.kind}", (entry,))
        elif not has_cause(
            history, entry.host, last_worked.get(entry.handle, entry.start), entry.end
        ):
            yield Violation("P8", "a host failed without enough cause", (entry,))


def check_open_files(history, _):
    """A guest's open file outlives a daemon whose keeper is spared."""
    for handle in history.handles.values() if history.settings.keepers else ():
        host, since = handle.opened.host, handle.opened.start
        for entry in handle.requests if handle.opened.kind != "export" else ():
            if entry.error in DEAD and not history.met_failing_commands(entry):
                if not has_cause(history, host, since, entry.end):
                    yield Violation("restart", "an open file failed without enough cause", (entry,))
                break
            if entry.ok and entry.kind == "write":
                history.tally["kills that an open file outlived"] += sum(
                    fault.path == "kill" and since < fault.start < entry.start
                    for fault in history.faults_of(host)
                )
                since = entry.start


def check_space(history, calls):
    return space.judge_refusals(history, itertools.chain(*calls.values()))


def check_guests_errors(history, _):
    """EAGAIN comes only after the whole wait, and a failure has one of the documented codes."""
    for kind in CHANGES | {"read", "fsync"}:
        for entry in history.by_kind[kind]:
            if entry.error == "EAGAIN":
                if entry.end - entry.start < history.settings.reclaim_deadline - HEARTBEAT:
                    yield Violation("P7", "EAGAIN came without the wait", (entry,))
            elif entry.error not in DEAD | {"", "EBUSY", "ENOSPC", "ESTALE", NO_ANSWER}:
                yield Violation("P3", "an undocumented error", (entry,))


def check_volume_in_use(history, calls):
    """`atsfs check` may fail to reach the array while hosts run, but must find nothing wrong."""
    for check in calls["check_in_use"]:
        report = check.result
        history.tally["checks of the volume in use"] += report["exit_code"] == 0
        if report["exit_code"] < 0:
            yield Violation("P2", "atsfs check crashed on the volume in use", (report,))
        elif report["exit_code"] and report["output"]:
            yield Violation("P2", "atsfs check finds fault with the volume in use", (report,))


def check_listed_holders(history, calls):
    """`atsfs ls` names the host that wrote through one handle before it began and after it ended."""
    for listing in calls["ls"]:
        for name, holder in (listing.result or {}).items():
            for handle in handles_of(history, history.by_file.get(file_id(name), ())):
                if held_throughout(history, handle, listing):
                    history.tally["holders listed"] += 1
                    if holder != handle.opened.host:
                        text = f"the holder is given as {holder}"
                        yield Violation("ls", text, (listing, handle.taken))


def held_throughout(history, handle, listing):
    """An export has no lease while its daemon restarts, nor has a guest that is yet to be resumed."""
    if not handle.taken or handle.taken.end > listing.start or handle.handoff:
        return False
    later = (e for e in handle.requests if e.kind == "write" and e.ok and e.start > listing.end)
    write = next(later, None)
    if not write or any(
        each.result["state"] in (RESUMED, UNANSWERED)
        and listing.start < each.end
        and each.start < write.end
        for each in handle.resumes
    ):
        return False
    return not any(
        fault.path in ENDS_THE_DAEMON and fault.start < write.end and handle.taken.start < fault.end
        for fault in history.faults_of(handle.opened.host)
    )


def check_completeness(_, calls):
    if not calls["final_names"] or {e.path for e in calls["read_log"] if e.ok} != set(LOGS):
        yield Violation("test", "the small files' results were not all read in the end")


CHECKS = [
    check_logs,
    check_attributes,
    check_races,
    check_removed_directories,
    check_moved_directories,
    check_sections,
    check_open_files,
    check_failed_handles,
    check_errors,
    check_space,
    check_guests_errors,
    check_exports,
    check_volume_in_use,
    check_listed_holders,
    check_completeness,
]


def check_all(history):
    """Some of these judge the guests too, more narrowly than the other checks do."""
    if not history.settings.small_files:
        return []
    calls = grouped(history.small_file_calls, lambda entry: entry.kind)
    history.tally["calls on small files"] = len(history.small_file_calls)
    history.tally.update(
        f"small files ({entry.kind}) with {entry.error}"
        for entry in history.small_file_calls
        if entry.error
    )
    return [violation for check in CHECKS for violation in check(history, calls)]
