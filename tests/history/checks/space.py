"""P7, and P5 for space: ENOSPC means full, and in the end no block has gone missing."""

import bisect
import itertools

from history.checks.contents import blocks
from history.checks.history import Violation, met_a_full_array
from history.record import NEVER
from history.settings import MIB

REACHABLE = 0.99
OVERHEAD_BLOCKS = 1  # allowed for the map of each file, and as much again for each GiB it touches
GIB_BLOCKS = 1024


def usage_changes(history):
    """(time, blocks) steps of an upper bound on the space in use. Only unlink gives space back."""
    replaced_at = {}
    for entries in itertools.groupby(
        sorted(history.by_kind["publish"], key=lambda entry: entry.target),
        key=lambda entry: entry.target,
    ):
        published = [entry for entry in entries[1] if entry.ok]
        for index, entry in enumerate(published):
            later = (
                other.end
                for other in itertools.islice(published, index, None)
                if other.start > entry.end
            )
            replaced_at[entry.file] = next(later, NEVER)
    for file, entries in history.by_file.items():
        gone_at = next(
            (entry.end for entry in entries if entry.kind == "unlink" and entry.ok),
            replaced_at.get(file, NEVER),
        )
        touched, areas, total = set(), set(), 0
        for entry in entries:
            if entry.kind in ("write", "zero", "reserve") and entry.start < gone_at:
                touched.update(blocks(entry.offset, entry.limit))
                areas.update((entry.offset // MIB // GIB_BLOCKS, entry.limit // MIB // GIB_BLOCKS))
                now = len(touched) + OVERHEAD_BLOCKS * (1 + len(areas))
                if now > total:
                    yield entry.start, now - total
                    total = now
        yield gone_at, -total


def capacity_at(history, time):
    grown = sum(grow.length for grow in history.by_kind["grow"] if grow.ok and grow.end < time)
    return history.by_kind["capacity"][0].result + grown


def check_space(history):
    return judge_refusals(history, history.entries)


def judge_refusals(history, entries):
    refusals = [entry for entry in entries if entry.error == "ENOSPC"]
    if not history.by_kind["capacity"] or not refusals:
        return
    steps = sorted(usage_changes(history))
    times = [time for time, _ in steps]
    usage = [0, *itertools.accumulate(change for _, change in steps)]
    for refusal in refusals:
        if met_a_full_array(history, refusal):
            history.tally["ENOSPC from the array"] += 1
            continue
        history.tally["ENOSPC"] += 1
        needed = REACHABLE * capacity_at(history, refusal.start) / MIB
        most = max(
            usage[
                bisect.bisect_left(times, refusal.start) : bisect.bisect_right(times, refusal.end)
                + 1
            ]
        )
        if refusal.kind in ("discard", "unlink", "read", "close", "handoff", "export"):
            yield Violation("P7", f"{refusal.kind} must work on a full volume", (refusal,))
        elif most < needed:
            yield Violation(
                "P7",
                f"ENOSPC with at most {most} of {needed / REACHABLE:.0f} MiB in use",
                (refusal,),
            )


def check_final_fill(history):
    """After all is deleted, one host gets the space of the idle and the dead as well."""
    for filled in history.by_kind["filled"]:
        capacity = capacity_at(history, filled.start)
        history.tally["per mille of the volume filled by one host"] = (
            1000 * filled.result // capacity
        )
        if filled.result < REACHABLE * capacity:
            yield Violation(
                "P7", f"one host reached {filled.result} of {capacity} free bytes", (filled,)
            )
