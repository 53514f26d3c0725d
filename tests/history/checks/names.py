"""P10 for names: what was confirmed is seen from every host, and a rename is atomic."""

import bisect
import collections
import dataclasses
import os

from history.checks.history import Violation
from history.record import NEVER

WITHOUT_EFFECT = {"EBUSY", "ENOENT", "ENOSPC", "EEXIST"}
LOOKUPS = {"open", "rename", "unlink"}


@dataclasses.dataclass
class Name:
    """A name is given once and taken away once. A request that failed may still do either."""

    given: object
    removals: list = dataclasses.field(default_factory=list)

    def must_exist(self, query):
        return (
            self.given.ok
            and self.given.end < query.start
            and not any(
                removal.start < query.end for removal in self.removals if removal is not query
            )
        )

    def cannot_exist(self, query):
        return self.given.start > query.end or any(
            removal.ok and removal.end < query.start for removal in self.removals
        )

    @property
    def gone_at(self):
        return min((removal.end for removal in self.removals if removal.ok), default=NEVER)


def gather_names(history):
    names = {}
    effective = [
        entry
        for kind in ("create", "rename", "publish", "unlink")
        for entry in history.by_kind[kind]
        if entry.error not in WITHOUT_EFFECT
    ]
    for entry in effective:
        if entry.kind in ("create", "rename"):
            names[entry.target or entry.path] = Name(entry)
    for entry in effective:
        if entry.kind != "create" and entry.path in names:
            names[entry.path].removals.append(entry)
    return names


def judge(name, path, query, found):
    if found and (name is None or name.cannot_exist(query)):
        yield Violation(
            "P10",
            f"{path} was found, but should not exist",
            (query, *(name.removals if name else ())),
        )
    elif not found and name and name.must_exist(query):
        yield Violation("P10", f"{path} is missing", (query, name.given))


def check_names(history):
    names = gather_names(history)
    for path, name in names.items():
        if sum(removal.ok for removal in name.removals) > 1:
            yield Violation("P10", f"{path} was taken away twice", tuple(name.removals))
    for kind in LOOKUPS:
        for entry in history.by_kind[kind]:
            if entry.error in ("", "ENOENT"):
                yield from judge(names.get(entry.path), entry.path, entry, found=entry.ok)
    yield from check_listings(history, names)
    yield from check_survivors(history)


def check_listings(history, names):
    waiting = sorted(names, key=lambda path: -names[path].given.start)
    current = collections.defaultdict(set)
    for listing in history.by_kind["list"]:
        if not listing.ok or listing.path.startswith(("inbox", "published")):
            continue
        while waiting and names[waiting[-1]].given.start < listing.start:
            current[os.path.dirname(waiting[-1])].add(waiting.pop())
        found = {f"{listing.path}/{name}" for name in listing.result}
        expected = current[listing.path]
        expected -= {path for path in expected if names[path].gone_at < listing.start}
        for path in found | expected:
            yield from judge(names.get(path), path, listing, found=path in found)
        history.tally["listings"] += 1


def check_survivors(history):
    """With the load over, each file has one name, even if a rename of it was cut short."""
    for listing in history.by_kind["final_listing"]:
        counts = collections.Counter(listing.result)
        for file, entries in history.by_file.items():
            made = entries[0].kind == "create" and entries[0].ok and entries[0].end < listing.start
            removable = any(
                entry.kind in ("unlink", "publish")
                and entry.error not in WITHOUT_EFFECT
                and entry.start < listing.start
                for entry in entries
            )
            if counts[file] > 1 or (made and not removable and not counts[file]):
                yield Violation("P10", f"the file ended with {counts[file]} names", (entries[0],))


def check_publications(history):
    """A name that is renamed over always leads to one whole file, and never to a replaced one."""
    publications = {
        entry.file: entry
        for entry in history.by_kind["publish"]
        if entry.error not in WITHOUT_EFFECT
    }
    confirmed = collections.defaultdict(list)  # by name: (end, the latest to start of those ended)
    for entry in sorted(
        (entry for entry in publications.values() if entry.ok), key=lambda entry: entry.end
    ):
        known = confirmed[entry.target]
        known.append(
            (entry.end, known[-1][1] if known and known[-1][1].start > entry.start else entry)
        )
    for fetch in history.by_kind["fetch"]:
        index = bisect.bisect_left(confirmed[fetch.path], fetch.start, key=lambda pair: pair[0])
        latest = confirmed[fetch.path][index - 1][1] if index else None
        if fetch.error == "ENOENT" and latest:
            yield Violation("P10", "a name vanished while it was renamed over", (fetch, latest))
        if not fetch.ok:
            continue
        history.tally["fetches"] += 1
        source = publications.get(fetch.file)
        whole = [
            [entry.length, entry.id]
            for entry in history.by_file.get(fetch.file, ())
            if entry.kind == "write"
        ]
        if (
            not source
            or source.target != fetch.path
            or source.start > fetch.end
            or fetch.result != whole
        ):
            yield Violation(
                "P6", f"a published file read as {fetch.result}, not {whole}", (fetch, source)
            )
        elif latest and source.ok and source.end < latest.start:
            yield Violation(
                "P10", "a name led to the file that had been replaced", (fetch, source, latest)
            )
