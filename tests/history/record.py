"""The record: one file of JSON lines for each process, merged by the checker.

A request has two lines. The first is written before it is sent, so that a request whose client
died is still known; the second holds the answer. An event, such as a fault, has one.
"""

import contextlib
import dataclasses
import errno
import gzip
import itertools
import json
import math
import os
import secrets
import sys
from pathlib import Path

from history.settings import find

NEVER = math.inf
NO_ANSWER = "no answer"
SERIAL_BITS = 24
SMALL_FILES = "small_files/apart"  # their records lie deeper than load() looks
SNAPSHOTS = "snapshots/apart"  # likewise


class Recorder:
    def __init__(self, folder, host, clock):
        self.host, self.clock = host, clock
        source = secrets.randbits(63 - SERIAL_BITS)
        self._ids = itertools.count((source << SERIAL_BITS) + 1)
        path = Path(folder, "records", f"{host}.{source:x}.jsonl")
        path.parent.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)

    def new_id(self):
        return next(self._ids)

    def event(self, kind, **fields):
        now = self.clock.now()
        self._write({"id": self.new_id(), "kind": kind, "start": now, "end": now, **fields})

    @contextlib.contextmanager
    def request(self, kind, **fields):
        """Yields the answer's line, for the caller to add to. An OSError is noted and passed on."""
        answer = {"id": self.new_id()}
        self._write({**answer, "kind": kind, "start": self.clock.now(), **fields})
        try:
            yield answer
        except OSError as error:
            code = errno.errorcode.get(error.errno) or str(error)
            self._write({**answer, "end": self.clock.now(), "error": code})
            raise
        self._write({**answer, "end": self.clock.now()})

    def _write(self, line):
        os.write(self._descriptor, json.dumps(line, separators=(",", ":")).encode() + b"\n")


@dataclasses.dataclass(slots=True, eq=False)
class Entry:
    """A request with its answer, or an event."""

    id: int
    kind: str
    host: str
    start: float
    end: float = NEVER
    error: str = NO_ANSWER
    file: int = 0
    handle: int = 0  # the id of the open or create
    offset: int = 0
    length: int = 0
    path: str = ""
    target: str = ""
    result: object = None
    writable: bool = False  # of an open

    @property
    def ok(self):
        return not self.error

    @property
    def limit(self):
        return self.offset + self.length

    def __str__(self):
        words = [f"{self.host} {self.kind} {self.id:x} at {self.start:.3f}..{self.end:.3f}"]
        words += [
            f"{name} {getattr(self, name):x}" for name in ("file", "handle") if getattr(self, name)
        ]
        words += [f"bytes {self.offset}+{self.length}"] if self.offset or self.length else []
        return ", ".join(words + [word for word in (self.path, self.target, self.error) if word])


def read_file(path):
    host = sys.intern(path.name.split(".")[0])
    entries, shared = {}, {}
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        for line in lines:
            if not line.endswith("\n"):
                break  # its writer was killed
            fields = json.loads(line)
            if "end" in fields:
                fields.setdefault("error", "")
            for name in fields.keys() & {"kind", "file", "handle", "length"}:
                fields[name] = shared.setdefault(fields[name], fields[name])  # saves gigabytes
            if "kind" in fields:
                entries[fields["id"]] = Entry(**{"host": host, **fields})
            else:
                entry = entries[fields.pop("id")]
                for name, value in fields.items():
                    setattr(entry, name, value)
    return entries.values()


def load(folder):
    """Every entry in or below the folder, in the order of their starts."""
    paths = {path.name.removesuffix(".gz"): path for path in find(folder, "records/*.jsonl*")}
    entries = [entry for path in paths.values() for entry in read_file(path)]
    return sorted(entries, key=lambda entry: entry.start)
