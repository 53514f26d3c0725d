"""The merged record, arranged for the checks: by file, by handle, and by who was in trouble."""

import bisect
import collections
import dataclasses
import functools

from history.checks.spans import Spans
from history.clients.resumed_guests import RESUMED
from history.faults.schedule import EVERYONE
from history.record import NEVER, Entry

AUDIT_LAG = 2.0  # a fence is recorded when the audit log is read, a little after it happened
READER_LAG = 2.0
CHANGES = {"write", "discard", "zero", "truncate", "reserve"}
LOCKS = {"lock", "share"}
REFUSALS = {"EBUSY", "ENOSPC", "EAGAIN"}
ENDS_THE_DAEMON = {"kill", "restart", "abandon", "machine_down"}
NO_SILENCE = {"odd_answers", "odd_news", "feign_success"}  # a few commands, which are sent again
EMPTIES_THE_CACHE = {"kill_array", "power_cycle"}
MAY_EXPOSE_THE_CACHE = {"expose_cache", "reconfigure"}


@dataclasses.dataclass
class Violation:
    promise: str
    text: str
    evidence: tuple = ()

    def __str__(self):
        return "\n    ".join([f"{self.promise}: {self.text}", *map(str, self.evidence)])


@dataclasses.dataclass(eq=False)
class Handle:
    opened: Entry
    requests: list = dataclasses.field(default_factory=list)
    resumes: list = dataclasses.field(default_factory=list)  # each `atsfs resume` of its guest
    writes_through: bool = False  # its guest was shown no write cache, and so need never flush

    @functools.cached_property
    def taken(self):
        """The request that shows that this handle had the writer lease, if any does."""
        return next((entry for entry in self.requests if entry.kind == "write" and entry.ok), None)

    @functools.cached_property
    def leased(self):
        """The first request after which it had a lease of either kind."""
        return next(
            (entry for entry in self.requests if entry.kind in LOCKS and entry.ok), self.taken
        )

    @functools.cached_property
    def handoff(self):
        return next(
            (
                entry
                for entry in self.requests
                if entry.kind == "handoff" and entry.error != "ENOENT"
            ),
            None,
        )

    @functools.cached_property
    def closed_at(self):
        """When close() returned, if the client had been given no reason to doubt its writes."""
        if any(entry.error and entry.error not in REFUSALS for entry in self.requests):
            return NEVER
        closes = (
            entry for entry in self.requests if entry.kind == "close" and entry.error != "ENOSPC"
        )
        return next((entry.end for entry in closes), NEVER)

    @functools.cached_property
    def _fsyncs(self):
        return [entry for entry in self.requests if entry.kind == "fsync" and entry.ok]

    def resumed_before(self, entry):
        """When the latest resume began that had succeeded by the start of that request."""
        done = (each for each in self.resumes if each.result["state"] == RESUMED)
        return max((each.start for each in done if each.end < entry.start), default=-NEVER)

    def durable_at(self, change):
        if self.writes_through and change.ok:
            return change.end
        index = bisect.bisect_right(self._fsyncs, change.end, key=lambda fsync: fsync.start)
        return self._fsyncs[index].end if change.ok and index < len(self._fsyncs) else NEVER


class History:
    def __init__(self, settings, entries, small_file_calls=(), snapshot_calls=()):
        self.settings, self.entries, self.small_file_calls = settings, entries, small_file_calls
        self.snapshot_calls = snapshot_calls
        self.by_kind = collections.defaultdict(list)
        self.by_file = collections.defaultdict(list)
        self.handles = {}
        self.tally = collections.Counter()  # what the checks had to work on
        for entry in entries:
            self.by_kind[entry.kind].append(entry)
            if entry.file:
                self.by_file[entry.file].append(entry)
            if entry.kind in ("open", "create", "export") and entry.ok:
                self.handles[entry.id] = Handle(entry)
            elif entry.handle:
                self.handles[entry.handle].requests.append(entry)
        for entry in self.by_kind["no_write_cache"]:
            self.handles[entry.result].writes_through = True
        self.disks = {f"{boot.id:x}": boot.result for boot in self.by_kind["boot"]}  # as handles
        for resume in (entry for entry in self.by_kind["resume_guest"] if entry.ok):
            for handle in self.disks[resume.target]:
                self.handles[handle].resumes.append(resume)
        # Tools that have ended leave their keys behind, and a host sweeps them away later.
        self.fences = [fence for fence in self.by_kind["fence"] if fence.target in settings.names]
        self.faults = self.by_kind["fault"]  # target: a host or EVERYONE; path: which fault
        for fault in self.faults:
            if fault.end == NEVER:  # the nemesis went down with its machine
                fault.end = fault.start + fault.result
        exposures = (fault.start for fault in self.faults if fault.path in MAY_EXPOSE_THE_CACHE)
        volatile_from = -NEVER if settings.cache == "volatile" else min(exposures, default=NEVER)
        self.cache_losses = Spans(
            (fault.start, fault.end)
            for fault in self.faults
            if fault.path in EMPTIES_THE_CACHE and volatile_from < fault.end
        )
        self.faults_of = functools.cache(self._faults_of)
        self.overload = functools.cache(self._overload)
        self.trouble = functools.cache(self._trouble)
        self.mounted = functools.cache(self._mounted)

    def _faults_of(self, *targets):
        return [fault for fault in self.faults if fault.target in targets]

    def may_fail_the_host(self, fault):
        """A host fences itself if the array fails its flush, or the writes that it sends again
        after losing a session. Any other command that fails costs only its own request."""
        return fault.path == "fail_commands" and any(
            event.target == fault.target and fault.start < event.end < fault.end + AUDIT_LAG
            for event in (*self.by_kind["failed_flush"], *self.by_kind["disconnect"])
        )

    def met_failing_commands(self, request):
        return any(
            fault.path == "fail_commands"
            for fault in self.faults_of(request.host)
            if fault.start < request.end and request.start < fault.end
        )

    def met_a_shrink(self, request):
        """A descriptor may be refused once a peer has shrunk the file behind its back. Such a
        request has taken the lease."""
        handle = self.handles.get(request.handle)
        if not handle or handle.opened.kind == "export" or request.kind not in ("write", "truncate"):
            return False
        opened, size = handle.opened.start, 0
        for other in self.by_file[request.file]:
            if other.kind not in CHANGES or other.error in REFUSALS or other.start > request.end:
                continue
            if (
                other.kind == "truncate"
                and other.offset < size
                and other.host != request.host
                and not self._was_published(other, opened)
            ):
                return True
            size = max(size, other.offset + other.length)
        return False

    def _was_published(self, shrink, by):
        """A shrink publishes itself. If a fault stops that, a close or the next checkpoint does."""
        if shrink.end > by:
            return False
        return (
            (shrink.ok and not self.trouble(shrink.host).touching(shrink.start, shrink.end))
            or self.handles[shrink.handle].closed_at <= by
            or self.untroubled_time(shrink.host, shrink.end, by) >= READER_LAG
        )

    def took_no_lease(self, request):
        return request.error == "EBUSY" and not self.met_a_shrink(request)

    def _mounted(self, host):
        """The moments at which a client found the host's mount working."""
        attaches = self.by_kind["attach"]
        return Spans((each.end, each.end) for each in attaches if each.ok and each.host == host)

    def _overload(self, host):
        """When the machine of the host, or of the array, was too busy to run a sleeping thread."""
        return Spans(
            (entry.start, entry.end)
            for entry in self.by_kind["overload"]
            if host in entry.result or EVERYONE in entry.result
        )

    def _trouble(self, host):
        """When the host was not to be relied on: its faults and the array's, each with a stale
        window to get over it, its fencings, and overload."""
        events = [
            *self.faults_of(host, EVERYONE),
            *(fence for fence in self.fences if fence.target == host),
        ]
        return Spans(
            [
                *((event.start, event.end + self.settings.window) for event in events),
                *self.overload(host),
            ]
        )

    def untroubled_time(self, host, start, end):
        return end - start - self.trouble(host).amount_within(start, end)


def met_a_full_array(history, refusal):
    """Only while the array was full, and never a read that copies nothing. A request that begins a
    moment later must succeed. A handoff's command may have run on another host than its guest."""
    host = refusal.kind == "handoff" and refusal.result or refusal.host
    return (refusal.kind != "read" or refusal.target == "copy") and any(
        fault.path == "run_out_of_space" and fault.start < refusal.end and refusal.start < fault.end
        for fault in history.faults_of(host)
    )
