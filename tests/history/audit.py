"""P3 at the medium. Follows the array's audit log, whose own order is all the clock it needs, and
boils it down to fences and late writes."""

import collections
import json
import threading

from history.mount import KEEP_SIZE, PUNCH_HOLE, libc
from history.settings import MIB

CHANGING = {"write", "compare_and_write", "unmap", "write_same"}
KEPT_BYTES = 256 * MIB
POLL_SECONDS = 0.01


def key_in(line, field):
    return int(line.get(field) or "0", 16)


class Auditor:
    def __init__(self):
        self.owners = {}  # key: host
        self.fenced_keys, self.fenced_hosts = set(), set()
        self.tally = collections.Counter()

    def digest(self, line):
        """Yields (kind, fields) for the record."""
        if line.get("host") == "qualify":
            return  # format's test of the LUN, which fences itself before there is a volume
        if line.get("op") == "reserve_out":
            yield from self._reservation(line)
        elif line.get("op") in CHANGING:
            key, sent_key = key_in(line, "key"), key_in(line, "sent_key")
            stale = sent_key != key or key in self.fenced_keys or (not key and line["host"] in self.fenced_hosts)
            if line.get("changed"):
                self.tally["changes to the medium"] += 1
                if stale:
                    yield "late_write", {"target": line["host"], "result": line}
            elif stale:
                self.tally["late writes stopped by the array"] += 1

    def _reservation(self, line):
        action, key = line.get("action", ""), key_in(line, "action_key")
        if line.get("status", "good") != "good" or line["event"] not in ("executed", "drained"):
            return
        if action.startswith("register") and key:
            self.owners[key] = line["host"]
        elif action.startswith("preempt") and key in self.owners and key not in self.fenced_keys:
            if line["event"] == "executed":
                yield "fence", {"target": self.owners[key], "result": line["host"]}
            if line["event"] == "drained" or action == "preempt":
                self.fenced_keys.add(key)
                self.fenced_hosts.add(self.owners[key])


class AuditFollower(threading.Thread):
    """Keeps only the newest part of the log on disk, unless that shows a late write."""

    def __init__(self, path, recorder):
        super().__init__(daemon=True)
        self.path, self.recorder = path, recorder
        self.auditor, self.on_fence = Auditor(), lambda victim, actor: None
        self._stopped, self._trims, self._sequence = threading.Event(), True, 0

    def finish(self):
        self._stopped.set()
        self.join()

    def run(self):
        with open(self.path, "r+b") as log:
            rest = b""
            while True:
                last_round = self._stopped.is_set()
                chunk = log.read(MIB)
                *lines, rest = (rest + chunk).split(b"\n")
                for line in lines:
                    self._digest(line)
                if chunk and self._trims and log.tell() > KEPT_BYTES:
                    libc.fallocate(log.fileno(), PUNCH_HOLE | KEEP_SIZE, 0, log.tell() - KEPT_BYTES)
                if not chunk and last_round:
                    break
                if len(chunk) < MIB:
                    self._stopped.wait(POLL_SECONDS)
        self.recorder.event("audit", result=self.auditor.tally)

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
            else:
                self._trims = False
