"""P3, P4 and P5 for who may write: one host at a time, and nobody is kept out without a reason."""

import dataclasses
import itertools

from history.checks.history import AUDIT_LAG, CHANGES, ENDS_THE_DAEMON, LOCKS, Violation
from history.record import NEVER

NEED_THE_LEASE = {"create", "unlink", "publish", "copy"}
CANCELS = {"cancel_handoff", "withdraw"}
HANDOFF_SECONDS = 55  # a minute, less a margin for clocks
RELEASE_SECONDS = 2.0  # close() returns before the lease is given up; a fault may come in between


def handles_of(history, entries):
    return [history.handles[entry.id] for entry in entries if entry.id in history.handles]


def check_one_writer(history):
    """Once another host has changed the file, an earlier handle can neither write nor confirm."""
    for entries in history.by_file.values():
        handles = [handle for handle in handles_of(history, entries) if handle.taken]
        rivals = [handle.taken for handle in handles]
        rivals += [entry for entry in entries if entry.kind == "unlink" and entry.ok]
        for handle in handles:
            last = [entry for entry in handle.requests if entry.kind == "write" and entry.ok][-1]
            for rival in rivals:
                if (
                    rival.host != last.host
                    and handle.taken.end < rival.start
                    and rival.end < last.start
                ):
                    fenced = any(
                        fence.target == last.host and handle.opened.start < fence.end < last.end
                        for fence in history.fences
                    )
                    yield Violation(
                        "P3" if fenced else "P4",
                        "a host wrote behind its successor",
                        (handle.taken, rival, last),
                    )
        handles.sort(key=lambda handle: handle.taken.end)
        for earlier, later in itertools.pairwise(handles):
            if earlier.opened.host != later.opened.host:
                yield from check_succession(history, earlier, later)


def check_locks(history):
    """No other host writes between a lock and a later read or write that its handle is allowed."""
    for lock in (*history.by_kind["lock"], *history.by_kind["share"]):
        uses = [
            entry
            for entry in history.handles[lock.handle].requests
            if entry.kind in ("read", "write") and entry.ok
        ]
        if not lock.ok or not uses:
            continue
        history.tally["leases taken by a lock"] += 1
        for entry in history.by_file[lock.file]:
            if entry.kind in CHANGES and entry.ok and entry.host != lock.host:
                if lock.end < entry.start and entry.end < uses[-1].start:
                    yield Violation(
                        "P4", "a host wrote under another's lock", (lock, entry, uses[-1])
                    )
                    break


def check_succession(history, earlier, later):
    host, handoff = earlier.opened.host, earlier.handoff
    released = handoff or next((entry for entry in earlier.requests if entry.kind == "close"), None)
    troubled = history.trouble(host).touching(earlier.opened.start, later.taken.end)
    if earlier.closed_at == NEVER and troubled and not handoff:
        history.tally["images taken from a failed host"] += 1
    elif handoff and handoff.ok and handoff.target == later.opened.host:
        history.tally["handoffs taken up"] += 1
    if (
        released
        and later.taken.end < released.start
        and earlier.taken.end < later.taken.start
        and not troubled
    ):
        yield Violation(
            "P4", "an image was taken from a healthy holder", (earlier.taken, later.taken)
        )


def gone_at(history, host, since):
    """When the incarnation that the host had at that time ended or was fenced. That may be long
    ago, if the host has not been mounted since: its slot then still shows the old one."""
    events = [fence for fence in history.fences if fence.target == host]
    events += [
        fault
        for fault in history.faults_of(host)
        if fault.path in ENDS_THE_DAEMON | {"evict"} or history.may_fail_the_host(fault)
    ]
    return min(
        (
            event.start - AUDIT_LAG
            for event in events
            if event.end + history.settings.window > since
            or not history.mounted(host).touching(event.end, since)
        ),
        default=NEVER,
    )


def resumes(entry, handoff):
    """The source may take its image back with a lock, as after a cancelled migration."""
    return (
        entry.kind == "lock"
        and entry.ok
        and entry.host == handoff.host
        and entry.start > handoff.end
    )


def names(history):
    """Each as a handoff by its source. A ticket names a host only while its guest holds the image."""
    yield from history.by_kind["handoff"]
    for vouch in history.by_kind["vouch"]:
        if vouch.end < gone_at(history, vouch.target, history.handles[vouch.result].opened.start):
            yield dataclasses.replace(vouch, host=vouch.target, target=vouch.host, handle=vouch.result)


def ends_of_idle_successors(history, handoff):
    """A target that has the ticket takes the image once its source has let go, without a write.
    It then keeps others out until it closes."""
    closes = [entry.start for entry in history.handles[handoff.handle].requests if entry.kind == "close"]
    let_go = min([*closes, gone_at(history, handoff.host, handoff.start)])
    for start in history.by_file[handoff.file]:
        if start.kind == "start_qemu" and start.host == handoff.target and handoff.end < start.start:
            for entry in history.handles[start.handle].requests:
                if entry.kind == "close" and let_go < entry.start:
                    yield entry.start


def check_handoffs(history):
    """No third host gets in before the successor has tried, has failed, or has had its minute."""
    for handoff in names(history):
        attempts = [
            entry
            for entry in history.by_file[handoff.file]
            if entry.kind in CHANGES | NEED_THE_LEASE | {"lock"} and entry.end > handoff.start
        ]
        open_at = min(
            [
                handoff.start + HANDOFF_SECONDS,
                gone_at(history, handoff.target, handoff.start),
                *ends_of_idle_successors(history, handoff),
                *(
                    entry.start
                    for entry in history.by_file[handoff.file]
                    if entry.kind in CANCELS and entry.end > handoff.start
                ),
                *(
                    entry.start
                    for entry in attempts
                    if entry.host == handoff.target or resumes(entry, handoff)
                ),
            ]
        )
        for entry in attempts:
            if (
                handoff.ok
                and entry.ok
                and entry.end < open_at
                and entry.host not in (handoff.host, "inspector")
            ):
                yield Violation("P4", "a third host slipped into a handoff", (handoff, entry))
                break


def claims(history, entries):
    """(first request, when it let go, whether in good order) for each possible holder."""
    for entry in entries:
        if entry.kind in NEED_THE_LEASE and entry.error not in ("EBUSY", "ENOENT"):
            yield entry, entry.start if entry.end == NEVER else entry.end, entry.ok
    for handle in handles_of(history, entries):
        attempts = [
            entry
            for entry in handle.requests
            if entry.kind in CHANGES | LOCKS and not history.took_no_lease(entry)
        ]
        if handle.opened.kind == "create":
            attempts.insert(0, handle.opened)
        if attempts:
            last = handle.requests[-1] if handle.requests else handle.opened
            orderly = handle.closed_at != NEVER and not handle.handoff
            yield attempts[0], last.start if last.end == NEVER else last.end, orderly


def explains(history, claim, refusal):
    first, let_go, orderly = claim
    if first.start > refusal.end:
        return False
    deadline = history.settings.reclaim_deadline
    for fault in history.faults_of(first.host):
        if first.end < fault.start and refusal.start < fault.end:  # silent ever since
            if history.untroubled_time(refusal.host, fault.start, refusal.start) > deadline:
                return False
    if refusal.start < let_go:
        return True
    if orderly and not history.trouble(first.host).touching(first.start, let_go + RELEASE_SECONDS):
        return False
    stuck_until = max(
        [let_go, *(end for _, end in history.overload(first.host).touching(let_go, let_go))]
    )
    return history.untroubled_time(refusal.host, stuck_until, refusal.start) < deadline


def is_kept_by_a_ticket(history, refusal):
    """Its name keeps third hosts out until it is taken up or cancelled, or its minute is over."""
    entries = [entry for entry in history.by_file[refusal.file] if entry.start < refusal.start]
    vouch = next((entry for entry in reversed(entries) if entry.kind == "vouch"), None)
    if not vouch or refusal.host == vouch.host or any(
        entry.ok
        and vouch.end < entry.start
        and (entry.kind in CANCELS or (entry.kind in ("lock", "write") and entry.host == vouch.host))
        for entry in entries
    ):
        return False
    let_go = max(vouch.end, history.handles[vouch.result].requests[-1].end)
    return history.untroubled_time(refusal.host, let_go, refusal.start) < history.settings.reclaim_deadline


def arrived_on_a_fenced_host(history, refusal):
    """An export that never got its lease shows as refused, also if its own host was fenced."""
    handle = history.handles.get(refusal.handle)
    return (
        handle
        and handle.opened.kind == "export"
        and any(
            fence.target == refusal.host
            and handle.opened.start < fence.end < refusal.end + AUDIT_LAG
            for fence in history.fences
        )
    )


def is_under_its_lock(history, refusal):
    """A write under QEMU's lock, which neither a handoff nor a fault can have ended."""
    handle = history.handles.get(refusal.handle)
    return (
        refusal.kind == "write"
        and any(each.kind == "lock" and each.ok and each.end < refusal.start for each in handle.requests)
        and not any(entry.kind == "handoff" for entry in history.by_file[refusal.file]
                    if handle.opened.start < entry.end and entry.start < refusal.end)
        and not history.trouble(refusal.host).touching(handle.opened.start, refusal.end)
    )


def check_refusals(history):
    """EBUSY needs a holder: one that has not closed yet, or has failed within the deadline."""
    for entries in history.by_file.values():
        refusals = [
            entry for entry in entries if entry.error == "EBUSY" and entry.kind != "publish"
        ]
        known = (
            sorted(claims(history, entries), key=lambda claim: -claim[0].start) if refusals else []
        )
        for refusal in refusals:
            if arrived_on_a_fenced_host(history, refusal):
                continue
            others = (claim for claim in known if claim[0] is not refusal)
            if is_under_its_lock(history, refusal):
                yield Violation("P5", "EBUSY for a write under its own lock", (refusal,))
            elif any(explains(history, claim, refusal) for claim in others):
                history.tally["refusals of a held image"] += 1
            elif is_kept_by_a_ticket(history, refusal):
                history.tally["refusals of an image that a ticket kept"] += 1
            elif history.met_a_shrink(refusal):
                history.tally["refusals after a peer's shrink"] += 1
            else:
                last = next((claim[0] for claim in known if claim[0].start < refusal.end), None)
                yield Violation("P5", "EBUSY although no live host held the image", (refusal, last))


def check_read_only_guests(history):
    for write in history.by_kind["forbidden_write"]:
        history.tally["writes tried by a read-only guest"] += 1
        if write.result == "written":
            yield Violation("P4", "a read-only guest wrote", (write,))
