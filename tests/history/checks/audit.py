"""P3 at the medium. Follows the array's audit log, whose own order is all the clock it needs, and
boils it down to fences, late writes, sessions and resets."""

import collections
import json
import os
import pickle
import threading

from history.clients.mount import KEEP_SIZE, PUNCH_HOLE, libc
from history.settings import MIB

CHANGING = {"write", "compare_and_write", "unmap", "write_same"}
FAILURES = ("03/", "04/", "07/")  # sense keys: medium error, hardware error, data protect
LEFT = 0xFF  # ends the key that stays behind when a host leaves. Its removal fences nobody.
KEPT_BYTES = 256 * MIB
POLL_SECONDS = 0.02
BACKLOG_LINES = 1000


def key_in(line, field):
    return int(line.get(field) or "0", 16)


class Auditor:
    def __init__(self):
        self.owners = {}  # key: host
        self.fenced_keys, self.fenced_hosts = set(), set()
        self.withdrawn_keys = set()  # a host may preempt a path of its own, and register it again
        self.undrained = {}  # key: the set that it joins once the preemption or a reset has drained
        self.resets = {}  # session: the keys that were undrained when its reset began
        self.unreset = {}  # key: its preemption by a peer, if no reset has begun since
        self.tally = collections.Counter()

    def digest(self, line):
        """Yields (kind, fields) for the record."""
        if line.get("host") == "qualify":
            return  # format's test of the LUN, which fences itself before there is a volume
        if line.get("event") in ("login", "disconnect"):
            yield line["event"], {"target": line["host"], "result": line["session"]}
        elif (line.get("op"), line.get("event")) == ("management", "executed"):
            self.resets[line["session"]] = set(self.undrained)
            self.unreset.clear()
        elif (line.get("op"), line.get("event")) == ("management", "drained"):
            for key in self.resets.pop(line["session"], set()) & self.undrained.keys():
                self._drained(key)
            yield "reset", {"result": line["host"]}
        elif line.get("op") == "reserve_out":
            yield from self._reservation(line)
        elif line.get("op") == "flush" and line.get("sense", "").startswith(FAILURES):
            yield "failed_flush", {"target": line["host"]}
        elif line.get("op") in CHANGING:
            key, sent_key = key_in(line, "key"), key_in(line, "sent_key")
            stale = (
                sent_key != key
                or key in self.fenced_keys
                or key in self.withdrawn_keys
                or (not key and line["host"] in self.fenced_hosts)
            )
            if line.get("changed"):
                self.tally["changes to the medium"] += 1
                if stale:
                    yield "late_write", {"target": line["host"], "result": line}
                elif preemption := self.unreset.get(key):
                    yield "undrained_write", {
                        "target": preemption["host"],
                        "result": line["time"] - preemption["time"],
                    }
            elif stale:
                self.tally["late writes stopped by the array"] += 1

    def _reservation(self, line):
        action, key = line.get("action", ""), key_in(line, "action_key")
        if line.get("status", "good") != "good" or line["event"] not in ("executed", "drained"):
            return
        if action.startswith("register") and key:
            self.owners[key] = line["host"]
            self.withdrawn_keys.discard(key)
            if self.undrained.get(key) is self.withdrawn_keys:
                del self.undrained[key]
        elif action.startswith("preempt") and key in self.owners and key not in self.fenced_keys:
            by_a_peer = self.owners[key] != line["host"]
            if by_a_peer and line["event"] == "executed":
                self.unreset[key] = line
                if key & LEFT != LEFT:
                    yield "fence", {"target": self.owners[key], "result": line["host"]}
            if by_a_peer or line["event"] == "executed":
                self.undrained[key] = self.fenced_keys if by_a_peer else self.withdrawn_keys
            if key in self.undrained and (line["event"] == "drained" or action == "preempt"):
                self._drained(key)

    def _drained(self, key):
        self.undrained.pop(key).add(key)
        self.unreset.pop(key, None)
        self.fenced_hosts.add(self.owners[key])


class AuditFollower(threading.Thread):
    """Keeps only the newest part of the log on disk, unless that shows a late write. It saves its
    place, and goes on from there after its machine has lost power."""

    def __init__(self, path, recorder):
        super().__init__(daemon=True)
        self.path, self.recorder = path, recorder
        self.on_fence = lambda victim, actor: None
        self._stopped, self._trims = threading.Event(), True
        self._place = path.with_suffix(".place")
        self._offset, self._sequence, self.auditor = (
            pickle.loads(self._place.read_bytes()) if self._place.exists() else (0, 0, Auditor())
        )

    def finish(self):
        self._stopped.set()
        self.join()

    def run(self):
        with open(self.path, "r+b") as log:
            while not self._stopped.is_set():
                if not self._advance(log.fileno()):
                    self._stopped.wait(POLL_SECONDS)
            while self._advance(log.fileno()):
                pass
        self.recorder.event("audit", result=self.auditor.tally)

    def _advance(self, log):
        lines = os.pread(log, MIB, self._offset).split(b"\n")[:-1]
        for line in lines:
            self._digest(line)
            self._offset += len(line) + 1
        if lines:
            draft = self.path.with_suffix(".draft")
            draft.write_bytes(pickle.dumps((self._offset, self._sequence, self.auditor)))
            draft.replace(self._place)
        if lines and self._trims and self._offset > KEPT_BYTES:
            libc.fallocate(log, PUNCH_HOLE | KEEP_SIZE, 0, self._offset - KEPT_BYTES)
        return len(lines) > BACKLOG_LINES or (lines and self._stopped.is_set())

    def _digest(self, text):
        try:
            line = json.loads(text)
        except ValueError:
            self.auditor.tally["audit lines cut short by a kill"] += 1
            return
        if line["seq"] != self._sequence + 1 and line["event"] != "start":
            self.recorder.event("broken", result=f"the audit log has a gap before {line}")
        self._sequence = line["seq"]
        for kind, fields in self.auditor.digest(line):
            self.recorder.event(kind, **fields)
            if kind == "fence":
                self.on_fence(fields["target"], fields["result"])
            elif kind == "late_write":
                self._trims = False
