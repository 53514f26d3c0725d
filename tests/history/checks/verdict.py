"""Runs every check over a folder of records."""

import collections
import dataclasses
import gc
from pathlib import Path

from history import record
from history.checks import (
    commands,
    contents,
    deadlines,
    leases,
    migrations,
    names,
    progress,
    resumes,
    small_files,
    snapshots,
    space,
)
from history.checks.history import History, Violation
from history.clients.file_export import THROUGH_A_FILE
from history.faults import array_profiles
from history.settings import Settings

SHOWN_PER_KIND = 5
RESET_SECONDS = 1.0

# Events that are violations as they stand.
ALARMS = {
    "late_write": ("P3", "the array carried out a write of a fenced incarnation"),
    "changed_read": ("P6", "a place that nobody changed was read with other bytes"),
    "failed_step": ("progress", "a step of the run failed"),
    "broken": ("test", "the test itself failed"),
}


def check_alarms(history):
    for kind, (promise, text) in ALARMS.items():
        for entry in history.by_kind[kind]:
            yield Violation(promise, text, (entry, entry.result))


def check_resets(history):
    """Where a preemption aborts nothing, only a reset makes a write late. So one must follow."""
    if "lio_preemption" in array_profiles.draw(history.settings):
        for write in history.by_kind["undrained_write"]:  # result: the time since the preemption
            preempted = write.end - write.result
            if history.untroubled_time(write.target, preempted, write.end) > RESET_SECONDS:
                yield Violation("P3", "a write outlived its key, and no reset had begun", (write,))


def check_volume(history):
    for entry in history.by_kind["volume_check"]:
        if entry.result["exit_code"] != 0:
            yield Violation(
                "P2", "atsfs check finds fault with the volume", (entry.result["output"],)
            )


def check_completeness(history):
    for kind in ("capacity", "final_listing", "filled", "volume_check", "audit"):
        if not history.by_kind[kind]:
            yield Violation("test", f"the record has no {kind} event, so the run is incomplete")
    for entry in history.by_kind["audit"]:
        history.tally.update(entry.result)


def check_workers(history):
    """A run that was meant to try the workers shows nothing about them if they stayed idle."""
    counts = history.by_kind["on_workers"]
    if counts:
        history.tally["requests on workers"] = sum(entry.result for entry in counts)
    for host in set(history.settings.hosts_with_workers) - {entry.target for entry in counts}:
        yield Violation("test", f"no worker of {host} was seen to serve a request")


def check_exports_were_used(history):
    """Nor does one show anything about exports if no exported guest got as far as a write."""
    history.tally["exported guests that wrote"] = count = sum(
        handle.opened.kind == "export" and bool(handle.taken) for handle in history.handles.values()
    )
    if history.settings.has_exports and not count:
        yield Violation("test", "no exported guest wrote anything")
    if history.settings.file_exports:
        history.tally["file exports that were written"] = count = sum(
            handle.opened.result == THROUGH_A_FILE and bool(handle.taken)
            for handle in history.handles.values()
        )
        if not count:
            yield Violation("test", "nothing was written through a file export")


CHECKS = [
    check_alarms,
    check_resets,
    check_volume,
    check_completeness,
    check_workers,
    check_exports_were_used,
    contents.check_contents,
    deadlines.check_early_takeovers,
    deadlines.check_needs,
    leases.check_one_writer,
    leases.check_locks,
    leases.check_handoffs,
    leases.check_refusals,
    names.check_names,
    names.check_publications,
    space.check_space,
    space.check_final_fill,
    progress.check_exits,
    progress.check_errors,
    progress.check_evictions,
    progress.check_isolation,
    progress.check_progress,
    *resumes.CHECKS,
    migrations.check_stale_guests,
    migrations.check_arrivals,
    migrations.check_rightful_guests,
    leases.check_read_only_guests,
    commands.check_copies,
    deadlines.check_takeovers,
    commands.check_caps,
    small_files.check_all,
    snapshots.check_snapshots,
]


@dataclasses.dataclass
class Verdict:
    history: History
    violations: list

    @property
    def broken(self):
        return {violation.promise for violation in self.violations}

    def __str__(self):
        history, shown = self.history, collections.Counter()
        lines = [
            f"FAILED: {len(self.violations)} violations of {', '.join(sorted(self.broken))}"
            if self.violations
            else "PASSED"
        ]
        for violation in self.violations:
            kind = violation.promise, violation.text[:12]
            shown[kind] += 1
            if shown[kind] <= SHOWN_PER_KIND:
                lines.append(str(violation))
        faults = collections.Counter(fault.path for fault in history.faults)
        errors = collections.Counter(entry.error[:40] for entry in history.entries if entry.error)
        overload = history.overload(history.settings.names[0]).amount_within(0, record.NEVER)
        lines += [
            str(history.settings),
            f"entries: {len(history.entries)}, files: {len(history.by_file)}",
            f"faults: {listed(faults)}",
            f"errors: {listed(errors)}",
            f"checked: {listed(history.tally)}",
            f"overloaded for {overload:.1f} s",
        ]
        return "\n".join(lines)


def listed(counts):
    return ", ".join(f"{count} {name}" for name, count in sorted(counts.items())) or "none"


def judge(history):
    return Verdict(history, [violation for check in CHECKS for violation in check(history)])


def judge_folder(folder):
    gc.disable()  # it would walk millions of entries again and again
    try:
        apart = [record.load(Path(folder, each)) for each in (record.SMALL_FILES, record.SNAPSHOTS)]
        verdict = judge(History(Settings.load(folder), record.load(folder), *apart))
    finally:
        gc.enable()
    Path(folder, "verdict.txt").write_text(f"{verdict}\n")
    return verdict
