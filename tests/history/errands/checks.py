"""Each check takes the guests' History and the errands' entries by kind, and yields Violations."""

import bisect
import collections
import itertools
import os

from history.checks import space
from history.checks.history import CHANGES, ENDS_THE_DAEMON, NO_SILENCE, Violation
from history.checks.leases import handles_of
from history.checks.spans import Spans
from history.errands.exports import check_exports
from history.errands.work import BOXES, LEDGERS
from history.mount import file_id
from history.record import NEVER, NO_ANSWER
from history.residents import RESUMED, UNANSWERED

DEAD = {"EIO", "ENOTCONN", "ECONNABORTED"}  # the last is for a call in flight as the daemon ends
PATH_FAILOVER = 5.0
HEARTBEAT = 1.0
RECEIPTS = 7  # so many other hosts can change a file, and its author still learns the outcome
NAMING = ("race", "build", "lodge", "demolish", "move")
ORDINARY = {
    "append": {"EBUSY"},
    "poke": {"EBUSY"},
    "race": {"EEXIST"},
    "build": {"EEXIST"},
    "clear": {"ENOENT"},
    "lodge": {"ENOENT"},
    "demolish": {"ENOENT", "ENOTEMPTY"},
    "walk": {"ENOENT"},
    "move": {"ENOENT", "EINVAL"},
}


def grouped(entries, key):
    groups = collections.defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def check_ledgers(history, errands):
    """Each synced line is there once, in its turn. A refused line is not."""
    appends = grouped(errands["append"], lambda entry: entry.path)
    for ledger in (entry for entry in errands["ledger"] if entry.ok):
        counts = collections.Counter(ledger.result)
        known = {entry.id: entry for entry in appends[ledger.path]}
        for entry in known.values():
            history.tally["synced appends"] += entry.ok
            if not entry.ok <= counts[entry.id] <= (entry.error != "EBUSY"):
                yield Violation("P1", f"an append is there {counts[entry.id]} times", (entry,))
        if counts.keys() - known.keys():
            yield Violation("P6", "a ledger holds another's lines", (ledger,))
        for first, second in itertools.pairwise(filter(None, map(known.get, ledger.result))):
            if second.ok and second.end < first.start:
                yield Violation("P4", "appends are out of order", (first, second))


def check_attributes(history, errands):
    """An attribute is a register. A change that failed may take effect at any later time."""
    changes = grouped(errands["set"], lambda entry: (entry.path, entry.target))
    for key, gets in grouped(errands["get"], lambda entry: (entry.path, entry.target)).items():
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


def check_races(history, errands):
    """A name has one winner and stays. EEXIST means that the name does exist."""
    for stock in errands["stock"]:
        names = set(stock.result["races"])
        for path, attempts in grouped(errands["race"], lambda entry: entry.path).items():
            history.tally["contested names"] += len(attempts) > 1
            winners = tuple(entry for entry in attempts if entry.ok)
            if len(winners) > 1:
                yield Violation("P10", "a name was given twice", winners)
            if path not in names and any(entry.error in ("", "EEXIST") for entry in attempts):
                yield Violation("P1", "a name that was taken is missing", tuple(attempts))


def check_rooms(history, errands):
    """A directory is removed only while it is empty, so every name made in one is still there."""
    history.tally["directories removed in a race"] = sum(entry.ok for entry in errands["demolish"])
    for stock in errands["stock"]:
        lodgers = set(stock.result["lodgers"])
        for entry in errands["lodge"]:
            history.tally["names made in such a race"] += entry.ok
            if entry.ok and entry.path not in lodgers:
                yield Violation("P10", "a name went with its directory", (entry,))
            elif entry.error == "ENOENT" and entry.path in lodgers:
                yield Violation("P10", "a name that was refused exists", (entry,))


def check_boxes(history, errands):
    history.tally["directories moved"] = sum(entry.ok for entry in errands["move"])
    for stock in errands["stock"]:
        if sorted(map(os.path.basename, stock.result["boxes"])) != BOXES:
            yield Violation("P10", "a directory was lost or doubled", (stock.result["boxes"],))


def check_sections(history, errands):
    """A section runs from the grant of a lock to the start of a write under it that succeeded."""
    for sections in grouped(errands["section"], lambda entry: entry.path).values():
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


def check_failed_handles(history, errands):
    """A handle that has failed has failed for good."""
    for pokes in grouped(errands["poke"], lambda entry: entry.handle).values():
        errors = (entry for entry in pokes if entry.error in DEAD)
        failure = next(itertools.filterfalse(history.met_failing_commands, errors), None)
        for entry in pokes[pokes.index(failure) + 1 :] if failure else ():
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


def is_in_doubt(history, entry, errands):
    """Its daemon died during the change, and so many other hosts changed that very file during the
    pause that its receipts ran out. No errand meets the other causes in docs/filesystem.md: a host
    makes one change to such a file at a time."""
    for fault in history.faults_of(entry.host) if entry.kind in NAMING else ():
        if fault.path == "kill" and entry.start < fault.end and fault.start < entry.end:
            changers = {
                other.host
                for kind in NAMING
                for other in errands[kind]
                if other.ok
                and os.path.basename(other.path) == os.path.basename(entry.path)
                and other.start < entry.end
                and entry.start < other.end
            }
            if len(changers - {entry.host}) > RECEIPTS:
                return True
    return False


def check_errors(history, errands):
    """Only the documented errors, and only on a host that had a reason to fail just then."""
    failed, last_worked = set(), {}
    renames = [*errands["move"], *history.by_kind["rename"], *history.by_kind["publish"]]
    renames += [entry for entry in errands["race"] if entry.target == "rename"]
    for entry in sorted(itertools.chain(*errands.values()), key=lambda entry: entry.start):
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
            history.met_failing_commands(entry) or is_in_doubt(history, entry, errands)
        ):
            continue
        if entry.handle:
            failed.add(entry.handle)
        if entry.error == NO_ANSWER:
            yield Violation("progress", "an errand was never answered", (entry,))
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


def check_space(history, errands):
    return space.judge_refusals(history, itertools.chain(*errands.values()))


def check_guests_errors(history, _):
    """EAGAIN comes only after the whole wait, and a failure has one of the documented codes."""
    for kind in CHANGES | {"read", "fsync"}:
        for entry in history.by_kind[kind]:
            if entry.error == "EAGAIN":
                if entry.end - entry.start < history.settings.reclaim_deadline - HEARTBEAT:
                    yield Violation("P7", "EAGAIN came without the wait", (entry,))
            elif entry.error not in DEAD | {"", "EBUSY", "ENOSPC", "ESTALE", NO_ANSWER}:
                yield Violation("P3", "an undocumented error", (entry,))


def check_surveys(history, errands):
    """`atsfs check` may fail to reach the array while hosts run, but must find nothing wrong."""
    for survey in errands["survey"]:
        report = survey.result
        history.tally["checks of the volume in use"] += report["exit_code"] == 0
        if report["exit_code"] < 0:
            yield Violation("P2", "atsfs check crashed on the volume in use", (report,))
        elif report["exit_code"] and report["output"]:
            yield Violation("P2", "atsfs check finds fault with the volume in use", (report,))


def check_rolls(history, errands):
    """`atsfs ls` names the host that wrote through one handle before it began and after it ended."""
    for roll in errands["roll"]:
        for name, holder in (roll.result or {}).items():
            for handle in handles_of(history, history.by_file.get(file_id(name), ())):
                if held_throughout(history, handle, roll):
                    history.tally["holders listed"] += 1
                    if holder != handle.opened.host:
                        yield Violation("ls", f"the holder is given as {holder}", (roll, handle.taken))


def held_throughout(history, handle, roll):
    """An export has no lease while its daemon restarts, nor has a guest that is yet to be resumed."""
    if not handle.taken or handle.taken.end > roll.start or handle.handoff:
        return False
    later = (e for e in handle.requests if e.kind == "write" and e.ok and e.start > roll.end)
    write = next(later, None)
    if not write or any(
        each.result["state"] in (RESUMED, UNANSWERED) and roll.start < each.end and each.start < write.end
        for each in handle.resumes
    ):
        return False
    return not any(
        fault.path in ENDS_THE_DAEMON and fault.start < write.end and handle.taken.start < fault.end
        for fault in history.faults_of(handle.opened.host)
    )


def check_completeness(_, errands):
    if not errands["stock"] or {e.path for e in errands["ledger"] if e.ok} != set(LEDGERS):
        yield Violation("test", "the errands' results were not all read in the end")


CHECKS = [
    check_ledgers,
    check_attributes,
    check_races,
    check_rooms,
    check_boxes,
    check_sections,
    check_open_files,
    check_failed_handles,
    check_errors,
    check_space,
    check_guests_errors,
    check_exports,
    check_surveys,
    check_rolls,
    check_completeness,
]
