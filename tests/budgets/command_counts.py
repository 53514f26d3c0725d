"""Counts what a request costs the array, from the array's own record.

No count depends on how long anything takes. Times serve only to put events in order.
"""

import contextlib
import time
from typing import NamedTuple

LATENCY_MS = 10  # of the array, so that commands which are sent together overlap
REPEATS = 24
# A host's work in the background adds to some requests' counts, and a busy machine can part commands
# that belong together. Neither lowers a count, so the request that is judged is the third cheapest.
JUDGED = 2


class Count(NamedTuple):
    commands: int
    round_trips: int  # the longest row of commands in which each was sent after the one before had ended

    def is_within(self, budget):
        return self.commands <= budget.commands and self.round_trips <= budget.round_trips


def count(commands):
    round_trips, last_end = 0, 0
    for command in sorted(commands, key=lambda command: command["time"]):
        if command["has_ended"] and command["sent_time"] >= last_end:
            round_trips, last_end = round_trips + 1, command["time"]
    return Count(len(commands), round_trips)


class Meter:
    """A lab of one host, whose array records every command."""

    def __init__(self, cast, cache, mount_options=()):
        self.lab = cast.lab(hosts=1, cache=cache, latency=f"{LATENCY_MS}ms", san_options={"audit": "all"},
                            format_options=["--skip-qualify"], mount_options=["--zero-ahead=0", *mount_options])
        (self.host,) = self.lab.hosts
        self._slots = range(self._first_sector_of("slot"), self._first_sector_of("events"))
        self._spans = {}

    @contextlib.contextmanager
    def request(self, kind):
        """The commands that are sent during this block belong to one request of that kind."""
        time.sleep(3 * LATENCY_MS / 1000)  # for what the last request has left to be done afterwards
        began = time.time()
        yield
        self._spans.setdefault(kind, []).append((began, time.time()))

    def commands(self):
        """For each kind of request, the commands of the one that is judged."""
        sent = list(filter(self._may_serve_a_request, self.lab.san.audit()))
        judged = {}
        for kind, spans in self._spans.items():
            # A command that outlasts its request costs the array, but nobody has waited for it.
            requests = [[command | {"has_ended": command["time"] <= ended}
                         for command in sent if began <= command["sent_time"] <= ended]
                        for began, ended in spans]
            judged[kind] = sorted(requests, key=count)[JUDGED]
        return judged

    def _first_sector_of(self, table):
        return self.lab.json("inspect", self.lab.url, table, 0)["records"][0]["sector"]

    def _may_serve_a_request(self, event):
        """Heartbeats do not, nor do the probes of idle sessions."""
        is_heartbeat = any(first in self._slots for first, _ in event.get("ranges", []))
        return event["event"] == "executed" and event["op"] != "other" and not is_heartbeat
