"""What `atsfs cp` and `atsfs limit` promise."""

from history.checks.history import AUDIT_LAG, Violation
from history.checks.leases import handles_of
from history.checks.progress import setbacks
from history.checks.spans import Spans

CAP_LAG, CAP_BURST = 2.5, 0.1  # seconds
CAP_RUN, CAP_AHEAD = 60, 3  # requests: how many are timed, and how many may be ahead of the cap


def check_copies(history):
    """`atsfs cp` gives its copy a name only when it is whole, and has done so when it returns."""
    copies = {copy.path: copy for copy in history.by_kind["copy"]}
    for comparison in (entry for entry in history.by_kind["compare"] if entry.ok):
        copy = copies.get(comparison.path)
        history.tally["copies compared"] += comparison.result == "same"
        if comparison.result == "different" or (comparison.result == "missing" and copy and copy.ok):
            yield Violation("P1", f"a copy is {comparison.result}", (copy, comparison))


def check_caps(history):
    """Reads on the mount are left out, since the kernel may answer them."""
    for cap in (entry for entry in history.by_kind["cap"] if entry.ok):
        least = (CAP_RUN - CAP_AHEAD) / history.settings.cap - CAP_BURST
        for handle in handles_of(history, history.by_file[cap.file]):
            kinds = ("write", "read") if handle.opened.kind == "export" else ("write",)
            counted = [
                entry
                for entry in handle.requests
                if entry.kind in kinds and entry.ok and entry.start > cap.end + CAP_LAG
            ]
            events = setbacks(history, handle.opened.host)
            failed = Spans((each.start - AUDIT_LAG, each.end) for each in events)
            for index in range(len(counted) - CAP_RUN + 1):
                run = counted[index : index + CAP_RUN]
                start, end = run[0].start, max(entry.end for entry in run)
                if failed.touching(start - CAP_LAG, end):
                    continue
                history.tally["runs of requests at their cap"] += end - start < 1.5 * least
                if end - start < least:
                    text = f"{CAP_RUN} requests passed in {end - start:.3f} s"
                    yield Violation("limit", text, (cap, run[0], run[-1]))
                    break
