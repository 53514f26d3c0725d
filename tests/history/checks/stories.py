"""Builds small records by hand, for the tests that show each check going red."""

import itertools

import pytest

from history.checks.history import History
from history.record import Entry
from history.settings import Settings

FILE = 0xF11E
PATH = f"pool0/{FILE:x}.1"
BLOCK = 4096


class Stories(list):
    """A test's parameters: how to tell each story, its check, and the promise that it breaks."""

    def of(self, promise, check):
        def register(tell):
            self.append(pytest.param(tell, check, promise, id=f"{promise}-{tell.__name__}"))
            return tell

        return register


class Story:
    """Each request takes a millisecond and follows the one before it."""

    def __init__(self, **settings):
        self.settings = Settings(**{"hosts": 2, "seconds": 200, "stale_window": 5, **settings})
        self.entries, self.time, self._ids = [], 0.0, itertools.count(1)
        self.small_file_calls = []

    def add(self, host, kind, seconds=0.001, error="", **fields):
        entry = Entry(
            next(self._ids),
            kind,
            host,
            self.time + 0.001,
            self.time + 0.001 + seconds,
            error,
            **fields,
        )
        self.entries.append(entry)
        self.time = entry.end
        return entry

    def small_file_call(self, host, kind, **fields):
        self.add(host, kind, **fields)
        self.small_file_calls.append(self.entries.pop())

    def wait(self, seconds):
        self.time += seconds

    def fault(self, kind, target, seconds=0.001):
        """Unlike a request, it goes on while the story does."""
        entry = self.add("nemesis", "fault", seconds, path=kind, target=target)
        self.time = entry.start + 0.001

    def open(self, host, kind="open", **fields):
        return Opened(self, self.add(host, kind, **{"file": FILE, "path": PATH, **fields}))

    def holder(self, host, kind="open"):
        opened = self.open(host, kind)
        opened.do("write", offset=100 * BLOCK, length=BLOCK)
        return opened

    def broken(self, check):
        entries = sorted(self.entries, key=lambda entry: entry.start)
        history = History(self.settings, entries, self.small_file_calls)
        return {violation.promise for violation in check(history)}


class Opened:
    def __init__(self, story, entry):
        self.story, self.entry = story, entry

    def do(self, kind, **fields):
        return self.story.add(
            self.entry.host, kind, file=self.entry.file, handle=self.entry.id, **fields
        )

    def write(self, **fields):
        return self.do("write", length=BLOCK, **fields).id

    def save(self):
        write = self.write()
        self.do("fsync")
        return write

    def read(self, content):
        self.do("read", length=BLOCK, result=[[BLOCK, content]])
